// Package placer chooses the nodes for the files of a part, by role, zone and disk load.
package placer

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Thresholds, as fractions of a disk's capacity.
const (
	SpareFraction = 0.50 // A disk takes copies from fuller disks only up to this load.
	// A disk takes refills, and copies that gain its role or zone, up to this load. An eviction ends at the same load,
	// so that neither undoes the other.
	RefillFraction   = 0.60
	EvictionFraction = 0.65 // Above it, copies move elsewhere until the load is RefillFraction.
	// OutageMarginFraction is added to both thresholds of an eviction while a node is expected to return.
	OutageMarginFraction = 0.15
	PressureFraction     = 0.85 // Above it, the node reports disk pressure.
)

// MinFileCount is the number of files that a part without an object needs.
const MinFileCount = 2

// GetFileCountWithObject returns the number of files that a part keeps beside its object in a disk tier. A batch index
// keeps two, so that ingest survives a node's failure during a bucket outage.
func GetFileCountWithObject(kind catalog.PartKind, tier model.Tier) int {
	if tier == model.Warm && kind != catalog.BatchIndex {
		return 1
	}
	return MinFileCount
}

// Placer chooses the nodes for new copies.
type Placer struct {
	Nodes     []*catalog.Node // The hot and warm nodes.
	NodesByID map[model.NodeID]*catalog.Node
	UsedBytes map[model.NodeID]int64

	isBehind map[model.NodeID]bool
}

// Request describes a part that needs files in a tier.
type Request struct {
	Tier      model.Tier
	SizeBytes int64
	Count     int // The number of files that it needs, including kept.
	// OptionalCount is the number of further files that it gets if nodes qualify.
	OptionalCount int
	// IsOptionalSpare confines those files to spare capacity: to nodes with the tier's role that have not failed, are
	// not degraded and stay below RefillFraction.
	IsOptionalSpare bool
	// IsSmall exempts the file from the load limit of IsOptionalSpare.
	IsSmall   bool
	Kept      []catalog.Location // The files that it has already.
	Preferred []model.NodeID
	Excluded  []model.NodeID
	// FailureCounts has the nodes on which earlier attempts have failed. Those with the fewest failures are chosen.
	FailureCounts map[model.NodeID]int
	MaxLoad       float64 // The load that a chosen node may reach.
	// RequiresRole forbids the fallback to nodes without the tier's role.
	RequiresRole bool
}

// New starts from the usage and the admission.Load that nodes have reported.
func New(ctx context.Context, nodes []*catalog.Node) *Placer {
	result := &Placer{
		NodesByID: map[model.NodeID]*catalog.Node{}, UsedBytes: map[model.NodeID]int64{},
		isBehind: map[model.NodeID]bool{},
	}
	for _, node := range nodes {
		if admission.GetPeerLoad(ctx, node.ID).IsBehind() {
			result.isBehind[node.ID] = true
		}
		if node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0 {
			result.Nodes = append(result.Nodes, node)
		}
		result.NodesByID[node.ID], result.UsedBytes[node.ID] = node, node.Disk.UsedBytes
	}
	return result
}

// IsBehind returns admission.Load.IsBehind of a node, as of New.
func (p *Placer) IsBehind(id model.NodeID) bool { return p.isBehind[id] }

// GetRole returns the role of the nodes for a disk tier.
func GetRole(tier model.Tier) catalog.Roles {
	if tier == model.Hot {
		return catalog.RoleHot
	}
	return catalog.RoleWarm
}

// GetLoad returns the used fraction of a node's disk after adding addedBytes. It is 0 before the node's first report.
func (p *Placer) GetLoad(node *catalog.Node, addedBytes int64) float64 {
	if node.Disk.CapacityBytes == 0 {
		return 0
	}
	return float64(p.UsedBytes[node.ID]+addedBytes) / float64(node.Disk.CapacityBytes)
}

// GetTargetLoad is GetLoad for a node that is to receive a copy. Its own report also counts uncommitted copies and
// garbage.
func (p *Placer) GetTargetLoad(node *catalog.Node, sizeBytes int64) float64 {
	return p.GetLoad(node, sizeBytes+max(0, node.Disk.UsedBytes-p.UsedBytes[node.ID]))
}

// ComputeFreeBytes returns the size of the parts for whose two copies the disks have space, up to ReserveFraction.
func (p *Placer) ComputeFreeBytes() int64 {
	var totalBytes, maxBytes int64
	for _, node := range p.Nodes {
		if node.IsEligible(catalog.RoleHot | catalog.RoleWarm) {
			freeBytes := max(node.Disk.CapacityBytes-node.Disk.UsedBytes, 0)
			totalBytes, maxBytes = totalBytes+freeBytes, max(maxBytes, freeBytes)
		}
	}
	return min(totalBytes/MinFileCount, totalBytes-maxBytes)
}

// ScoreNode ranks a node for a copy beside others: first by having the tier's role, then by being in another zone.
func (p *Placer) ScoreNode(node *catalog.Node, tier model.Tier, others []catalog.Location) (score int) {
	if node.Roles&GetRole(tier) != 0 {
		score += 2
	}
	sharesZone := slices.ContainsFunc(others, func(other catalog.Location) bool {
		holder := p.NodesByID[other.Node]
		return holder != nil && holder.Zone == node.Zone
	})
	if !sharesZone {
		score++
	}
	return score
}

// ChooseLocations returns the locations that complete request.kept, or nil if too few nodes qualify.
func (p *Placer) ChooseLocations(request Request) []catalog.Location {
	locations := slices.Clone(request.Kept)
	for len(locations) < request.Count+request.OptionalCount {
		var node *catalog.Node
		if len(locations) >= request.Count && request.IsOptionalSpare {
			node = p.chooseSpareNode(request, locations)
		} else {
			node = p.ChooseNode(request, locations)
		}
		if node == nil && len(locations) < request.Count {
			return nil
		}
		if node == nil {
			break
		}
		locations = append(locations, catalog.Location{Tier: request.Tier, Node: node.ID})
	}
	return locations[len(request.Kept):]
}

// chooseSpareNode is ChooseNode under the conditions of Request.IsOptionalSpare.
func (p *Placer) chooseSpareNode(request Request, others []catalog.Location) *catalog.Node {
	if request.RequiresRole = true; !request.IsSmall {
		request.MaxLoad = min(request.MaxLoad, RefillFraction)
	}
	request.Excluded = slices.Clone(request.Excluded)
	for _, node := range p.Nodes {
		if node.IsDegraded() || request.FailureCounts[node.ID] > 0 {
			request.Excluded = append(request.Excluded, node.ID)
		}
	}
	return p.ChooseNode(request, others)
}

// ChooseNode ranks by failures, by fitness, by staying below EvictionFraction, by not being degraded, by
// preference and by not being behind: a preferred node needs no transfer. It breaks ties at random, in proportion to
// free space.
func (p *Placer) ChooseNode(request Request, others []catalog.Location) (best *catalog.Node) {
	var bestRank int
	var bestWeight float64
	for _, node := range p.Nodes {
		load := p.GetTargetLoad(node, request.SizeBytes)
		_, holdsCopy := FindLocation(others, node.ID)
		if !node.Up || node.Lost || node.Draining || holdsCopy || load > request.MaxLoad ||
			slices.Contains(request.Excluded, node.ID) ||
			(request.RequiresRole && node.Roles&GetRole(request.Tier) == 0) {
			continue
		}
		rank := 16*p.ScoreNode(node, request.Tier, others) - 64*request.FailureCounts[node.ID]
		if load <= EvictionFraction {
			rank += 8
		}
		if !node.IsDegraded() {
			rank += 4
		}
		if slices.Contains(request.Preferred, node.ID) {
			rank += 2
		}
		if !p.isBehind[node.ID] {
			rank++
		}
		weight := (1 - load) * float64(max(node.Disk.CapacityBytes, 1)) / rand.ExpFloat64()
		if best == nil || rank > bestRank || (rank == bestRank && weight > bestWeight) {
			best, bestRank, bestWeight = node, rank, weight
		}
	}
	return best
}

// ListCopyIDs returns the ID of each of locations.
func ListCopyIDs(locations []catalog.Location) []model.CopyID {
	ids := make([]model.CopyID, len(locations))
	for index, location := range locations {
		ids[index] = location.Copy
	}
	return ids
}

// FindLocation returns the first of the locations that is on a node.
func FindLocation(locations []catalog.Location, node model.NodeID) (catalog.Location, bool) {
	for _, location := range locations {
		if location.Node == node {
			return location, true
		}
	}
	return catalog.Location{}, false
}
