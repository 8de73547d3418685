package mover

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

// planEvictions tolerates fuller disks while a node is expected to return, because the others then take its share of the
// new parts.
func (p *pass) planEvictions(diskParts []*catalog.Part) {
	var margin float64
	if p.bucket.IsWriteThrough() && slices.ContainsFunc(p.placement.Nodes, p.isAwaited) {
		margin = placer.OutageMarginFraction
	}
	for _, node := range p.placement.Nodes {
		if node.Up && p.placement.GetLoad(node, 0) > placer.EvictionFraction+margin {
			p.planEviction(node, diskParts, placer.RefillFraction+margin)
		}
	}
}

// planEviction moves copies off a nearly full node: superseded parts first, and then live parts from the oldest.
func (p *pass) planEviction(node *catalog.Node, diskParts []*catalog.Part, endLoad float64) {
	p.backlogBytes[reasonEviction] += p.placement.UsedBytes[node.ID] - int64(endLoad*float64(node.Disk.CapacityBytes))
	var candidates []*catalog.Part
	for _, entry := range diskParts {
		if _, exists := placer.FindLocation(entry.Locations, node.ID); exists && p.isAvailable(partKey{entry.ID, true}) {
			candidates = append(candidates, entry)
		}
	}
	slices.SortFunc(candidates, func(left, right *catalog.Part) int {
		// The subtraction wraps the zero EndEpoch of a live part around to the maximum.
		return cmp.Or(cmp.Compare(left.EndEpoch-1, right.EndEpoch-1), cmp.Compare(left.Times.End, right.Times.End))
	})
	for _, entry := range candidates {
		if p.placement.GetLoad(node, 0) <= endLoad {
			return
		}
		if eviction := p.chooseEviction(node, entry); eviction != nil {
			p.startMove(reasonEviction, eviction)
		}
	}
}

// chooseEviction prefers spare space in the part's own tier, then in the warm tier, and then the object store. A
// spare third file is dropped if its tier has no space.
func (p *pass) chooseEviction(node *catalog.Node, entry *catalog.Part) *move {
	files := p.classifyFiles(entry)
	otherFiles := slices.DeleteFunc(files.listRetained(), func(location catalog.Location) bool {
		return location.Node == node.ID
	})
	for tier := entry.GetTier(); tier < model.Cold; tier++ {
		request := p.newRequest(entry, tier, placer.SpareFraction)
		request.Excluded, request.RequiresRole = []model.NodeID{node.ID}, true
		if !request.IsOptionalSpare { // Only an object replaces a required file.
			request.Count, request.OptionalCount = request.Count+request.OptionalCount, 0
		}
		if tier == entry.GetTier() {
			request.Kept = otherFiles
		}
		if eviction := p.completeRequest(entry, request); eviction != nil {
			return eviction
		}
	}
	switch {
	case entry.HasObject():
		return newMoveToObject(entry, otherFiles)
	case p.policy.LastTier == model.Cold:
		return newMoveToObject(entry, nil)
	default:
		return nil
	}
}
