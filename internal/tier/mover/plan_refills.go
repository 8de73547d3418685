package mover

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

// maxUnplacedRefills bounds the searches of one pass for a disk of one tier when the disks are full.
const maxUnplacedRefills = 1024

// recordDownNodes updates p.downSince. Every node calls it, so that a new planner continues the delays.
func (p *planner) recordDownNodes() {
	state := p.Catalog.State()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	downSince := map[model.NodeID]time.Duration{}
	for _, node := range state.ListNodes() {
		if !node.Up || node.Lost {
			downSince[node.ID] = cmp.Or(p.downSince[node.ID], state.GetLeaseTime())
		}
	}
	p.downSince = downSince
}

// isAwaited reports whether node has been down or lost for less than RefillDelay, and is not being drained.
func (p *pass) isAwaited(node *catalog.Node) bool {
	return (!node.Up || node.Lost) && !node.Draining &&
		p.leaseTime-cmp.Or(p.downSince[node.ID], p.leaseTime) < p.options.RefillDelay
}

// refill is a part with an object that lacks a file in tier.
type refill struct {
	entry *catalog.Part
	tier  model.Tier
}

// planRefills adds files, from the newest part, to those that have lost one with its node, were evicted or were
// restored. They only make reads faster, so they take neither the space nor the bandwidth that other work needs.
func (p *pass) planRefills() {
	if p.policy.LastTier == model.Cold {
		p.coldHorizon.advanceTo(p.policy.NowNanos - int64(p.policy.WarmAge))
	}
	refills := p.listRefills()
	slices.SortFunc(refills, func(left, right refill) int {
		return cmp.Compare(right.entry.Times.End, left.entry.Times.End)
	})
	var unplacedCounts [model.TierCount]int
	for _, candidate := range refills {
		if p.isBudgetExhausted(reasonRefill) {
			return
		}
		if unplacedCounts[candidate.tier] >= maxUnplacedRefills || !p.isAvailable(partKey{candidate.entry.ID, true}) {
			continue
		}
		if plannedMove := p.chooseRefill(candidate); plannedMove == nil || !p.startMove(reasonRefill, plannedMove) {
			unplacedCounts[candidate.tier]++
		}
	}
}

func (p *pass) listRefills() (refills []refill) {
	if p.isBucketMissing {
		return nil
	}
	// A part gets no file in a tier that it is about to leave.
	futurePolicy := p.policy
	futurePolicy.NowNanos += int64(min(minRebalancedResidency, p.policy.ShortestAge/windowsPerAge))
	futurePolicy.LastTier = model.Cold
	coldThrough := p.coldHorizon.getTime()
	for _, entry := range p.parts {
		tier := futurePolicy.getTier(entry.Times)
		if p.policy.hasExtendedAges || entry.Times.End <= coldThrough {
			tier = max(tier, entry.GetTier())
		}
		if tier == model.Cold || tier > entry.GetTier() || !entry.IsWrittenThrough() || !entry.HasObject() {
			continue
		}
		files := p.classifyFiles(entry)
		lacksFile := tier < entry.GetTier() || files.durableCount+files.awaitedCount < p.getFileCount(entry, tier)
		if lacksFile && p.running[partKey{id: entry.ID}] == nil && !p.bucket.IsKnownLost(entry) {
			p.backlogBytes[reasonRefill] += entry.SizeBytes
			refills = append(refills, refill{entry, tier})
		}
	}
	return refills
}

// chooseRefill returns a move that adds one file, or nil. It keeps the files in the same tier that are or will be usable.
func (p *pass) chooseRefill(candidate refill) *move {
	entry := candidate.entry
	request := p.newRequest(entry, candidate.tier, placer.RefillFraction)
	request.Kept = slices.DeleteFunc(entry.ListFiles(), func(location catalog.Location) bool {
		node := p.placement.NodesByID[location.Node]
		return location.Tier != candidate.tier || node == nil || (node.Lost && !p.isAwaited(node))
	})
	request.Count, request.Preferred = len(request.Kept)+1, listNodeIDs(entry.Locations)
	request.RequiresRole = slices.ContainsFunc(p.placement.Nodes, func(node *catalog.Node) bool {
		return node.IsEligible(placer.GetRole(candidate.tier))
	})
	return p.completeRequest(entry, request)
}
