package tier

import (
	"math/rand/v2"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Thresholds, as fractions of a disk's capacity.
const (
	spareFraction = 0.50 // A disk takes copies from fuller disks only up to this load.
	// A disk takes refills, and copies that gain its role or zone, up to this load. An eviction ends at the same load,
	// so that neither undoes the other.
	refillFraction   = 0.60
	evictionFraction = 0.65 // Above it, copies move elsewhere until the load is refillFraction.
	// outageMarginFraction is added to both thresholds of an eviction while a node is expected to return.
	outageMarginFraction = 0.15
	pressureFraction     = 0.85 // Above it, the node reports disk pressure.
	fullFraction         = 0.95 // A disk refuses writes beyond it.
	// reserveFraction is the limit for a merge that has no other place, because its inputs are deleted only after it.
	reserveFraction = 1.00
)

// placement chooses the nodes for new copies.
type placement struct {
	nodes     []*catalog.Node // The hot and warm nodes.
	nodesByID map[model.NodeID]*catalog.Node
	usedBytes map[model.NodeID]int64
}

// placementRequest describes a part that needs files in a tier.
type placementRequest struct {
	tier      model.Tier
	sizeBytes int64
	count     int // The number of files that it needs, including kept.
	// optionalCount is the number of further files that it gets if nodes qualify.
	optionalCount int
	kept          []catalog.Location // The files that it has already.
	preferred     []model.NodeID
	excluded      []model.NodeID
	// failureCounts has the nodes on which earlier attempts have failed. Those with the fewest failures are chosen.
	failureCounts map[model.NodeID]int
	maxLoad       float64 // The load that a chosen node may reach.
	// requiresRole forbids the fallback to nodes without the tier's role.
	requiresRole bool
}

func newPlacement(nodes []*catalog.Node) *placement {
	result := &placement{nodesByID: map[model.NodeID]*catalog.Node{}, usedBytes: map[model.NodeID]int64{}}
	for _, node := range nodes {
		if node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0 {
			result.nodes = append(result.nodes, node)
		}
		result.nodesByID[node.ID], result.usedBytes[node.ID] = node, node.Disk.UsedBytes
	}
	return result
}

func getRole(tier model.Tier) catalog.Roles {
	if tier == model.Hot {
		return catalog.RoleHot
	}
	return catalog.RoleWarm
}

// getLoad returns the used fraction of a node's disk after adding addedBytes. It is 0 before the node's first report.
func (p *placement) getLoad(node *catalog.Node, addedBytes int64) float64 {
	if node.Disk.CapacityBytes == 0 {
		return 0
	}
	return float64(p.usedBytes[node.ID]+addedBytes) / float64(node.Disk.CapacityBytes)
}

// getTargetLoad is getLoad for a node that is to receive a copy. Its own report also counts uncommitted copies and
// garbage.
func (p *placement) getTargetLoad(node *catalog.Node, sizeBytes int64) float64 {
	return p.getLoad(node, sizeBytes+max(0, node.Disk.UsedBytes-p.usedBytes[node.ID]))
}

// computeFreeBytes returns the size of the parts for whose two copies the disks have space, up to reserveFraction.
func (p *placement) computeFreeBytes() int64 {
	var totalBytes, maxBytes int64
	for _, node := range p.nodes {
		if node.IsEligible(catalog.RoleHot | catalog.RoleWarm) {
			freeBytes := max(node.Disk.CapacityBytes-node.Disk.UsedBytes, 0)
			totalBytes, maxBytes = totalBytes+freeBytes, max(maxBytes, freeBytes)
		}
	}
	return min(totalBytes/copyCount, totalBytes-maxBytes)
}

// scoreNode ranks a node for a copy beside others: first by having the tier's role, then by being in another zone.
func (p *placement) scoreNode(node *catalog.Node, tier model.Tier, others []catalog.Location) (score int) {
	if node.Roles&getRole(tier) != 0 {
		score += 2
	}
	sharesZone := slices.ContainsFunc(others, func(other catalog.Location) bool {
		holder := p.nodesByID[other.Node]
		return holder != nil && holder.Zone == node.Zone
	})
	if !sharesZone {
		score++
	}
	return score
}

// chooseLocations returns the locations that complete request.kept, or nil if too few nodes qualify.
func (p *placement) chooseLocations(request placementRequest) []catalog.Location {
	locations := slices.Clone(request.kept)
	for len(locations) < request.count+request.optionalCount {
		node := p.chooseNode(request, locations)
		if node == nil && len(locations) < request.count {
			return nil
		}
		if node == nil {
			break
		}
		locations = append(locations, catalog.Location{Tier: request.tier, Node: node.ID})
	}
	return locations[len(request.kept):]
}

// chooseNode ranks by failures, by fitness, by staying below evictionFraction and by preference. It breaks ties at
// random, in proportion to free space.
func (p *placement) chooseNode(request placementRequest, others []catalog.Location) (best *catalog.Node) {
	var bestRank int
	var bestWeight float64
	for _, node := range p.nodes {
		load := p.getTargetLoad(node, request.sizeBytes)
		_, holdsCopy := findLocation(others, node.ID)
		if !node.Up || node.Lost || node.Draining || holdsCopy || load > request.maxLoad ||
			slices.Contains(request.excluded, node.ID) ||
			(request.requiresRole && node.Roles&getRole(request.tier) == 0) {
			continue
		}
		rank := 4*p.scoreNode(node, request.tier, others) - 16*request.failureCounts[node.ID]
		if load <= evictionFraction {
			rank += 2
		}
		if slices.Contains(request.preferred, node.ID) {
			rank++
		}
		weight := (1 - load) * float64(max(node.Disk.CapacityBytes, 1)) / rand.ExpFloat64()
		if best == nil || rank > bestRank || (rank == bestRank && weight > bestWeight) {
			best, bestRank, bestWeight = node, rank, weight
		}
	}
	return best
}
