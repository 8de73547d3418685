// Package placement chooses the nodes and the leaders of Raft groups. It performs no I/O and reads no clock.
package placement

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// nodesPerZoneRepair paces the replacement of a failed zone: each call repairs one group per this many candidates.
const nodesPerZoneRepair = 4

// Options configures PlaceGroups.
type Options struct {
	Role       catalog.Roles
	VoterCount int // See ComputeVoterCount.
	// MoveLimit is the number of healthy replicas that may move to improve zone diversity or balance.
	MoveLimit        int
	FailedZones      []string // See ZoneMonitor.
	DelaysZoneRepair bool     // See ZoneMonitor.ShouldDelayRepair.
	// Leaders has the elected leader of each group, which moves last. It is optional.
	Leaders []model.NodeID
	// Weights has the cores of the nodes. It is optional.
	Weights catalog.Weights
}

type plannedNode struct {
	*catalog.Node
	zoneIndex    int
	replicaCount int
	coreCount    float64
	isEligible   bool
	mustLeave    bool
	// isInFailedZone is set if the node must leave only because it is lost together with its zone.
	isInFailedZone bool
}

func (n *plannedNode) getReplicasPerCore(addedCount int) float64 {
	return float64(n.replicaCount+addedCount) / n.coreCount
}

// group is the members of a Raft group.
type group []*plannedNode

type planner struct {
	options         Options
	candidates      []*plannedNode
	groups          []group
	zoneRepairLimit int
	zoneLimit       int // See getZoneLimit.
}

// PlaceGroups returns the desired members of each group, given the current ones. It replaces
// every lost, draining or removed member for which a candidate exists, except as repairGroup says for a failed zone. A
// balanced input is returned unchanged.
func PlaceGroups(nodes []*catalog.Node, groups [][]model.NodeID, options Options) [][]model.NodeID {
	p := newPlanner(nodes, groups, options)
	var newGroups []group
	for index, members := range p.groups {
		if p.setGroup(index, p.repairGroup(members)); len(members) == 0 && len(p.groups[index]) > 0 {
			newGroups = append(newGroups, p.groups[index])
		}
	}
	p.orderNewGroups(newGroups)
	if p.zoneRepairLimit > 0 {
		p.moveReplicas()
	}
	desiredGroups := make([][]model.NodeID, len(groups))
	for index, members := range p.groups {
		for _, member := range members {
			desiredGroups[index] = append(desiredGroups[index], member.ID)
		}
	}
	return desiredGroups
}

func newPlanner(nodes []*catalog.Node, groups [][]model.NodeID, options Options) *planner {
	p, nodesByID := &planner{options: options, groups: make([]group, len(groups))}, map[model.NodeID]*plannedNode{}
	for _, node := range nodes {
		nodesByID[node.ID] = &plannedNode{
			Node: node, isEligible: node.IsEligible(options.Role), mustLeave: !canStay(node, options.Role),
			coreCount:      float64(options.Weights.GetCoreCount(node.ID)),
			zoneIndex:      slices.IndexFunc(nodes, func(other *catalog.Node) bool { return other.Zone == node.Zone }),
			isInFailedZone: node.Lost && !node.Draining && slices.Contains(options.FailedZones, node.Zone),
		}
		if node.IsEligible(options.Role) {
			p.candidates = append(p.candidates, nodesByID[node.ID])
		}
	}
	p.zoneRepairLimit = 1 + len(p.candidates)/nodesPerZoneRepair
	p.zoneLimit = getZoneLimit(len(countNodesByZone(nodes, options.Role)), options.VoterCount)
	for index, ids := range groups {
		var members group
		for _, id := range ids {
			if node := nodesByID[id]; node != nil {
				members = append(members, node)
			}
		}
		p.setGroup(index, members)
	}
	return p
}

func canStay(node *catalog.Node, role catalog.Roles) bool {
	return !node.Lost && !node.Draining && node.Roles&role != 0
}

func (p *planner) setGroup(index int, members group) {
	for _, member := range p.groups[index] {
		member.replicaCount--
	}
	for _, member := range members {
		member.replicaCount++
	}
	p.groups[index] = members
}

// countZonePeers returns the number of other members in the zone of node.
func (g group) countZonePeers(node *plannedNode) (count int) {
	for _, member := range g {
		if member != node && member.zoneIndex == node.zoneIndex {
			count++
		}
	}
	return count
}

// compareCosts orders nodes by their suitability as a member of g, best first.
func (g group) compareCosts(a, b *plannedNode) int {
	return cmp.Or(g.countZonePeers(a)-g.countZonePeers(b), cmp.Compare(a.getReplicasPerCore(1), b.getReplicasPerCore(1)))
}

func (g group) omitMembers(isOmitted func(*plannedNode) bool) group {
	return slices.DeleteFunc(slices.Clone(g), isOmitted)
}

func (g group) omitMember(node *plannedNode) group {
	return g.omitMembers(func(member *plannedNode) bool { return member == node })
}

// chooseCandidate returns the best node that is not in excludedNodes, and whose zone has room, to join peers, or nil.
func (p *planner) chooseCandidate(peers, excludedNodes group) (best *plannedNode) {
	for _, node := range p.candidates {
		if !slices.Contains(excludedNodes, node) && peers.countZonePeers(node) < p.zoneLimit &&
			(best == nil || peers.compareCosts(node, best) < 0) {
			best = node
		}
	}
	return best
}

// repairGroup returns members with options.VoterCount usable nodes, as far as they exist.
//
// A group of five keeps one member in a failed zone. Its four other voters tolerate another failure, no zone gets a
// majority, and the zone's return needs no urgent move.
func (p *planner) repairGroup(members group) group {
	voterCount := p.options.VoterCount
	newMembers := members.omitMembers(func(member *plannedNode) bool { return member.mustLeave })
	for len(newMembers) > voterCount {
		newMembers = newMembers.omitMember(newMembers.chooseSurplusMember())
	}
	failedMembers := members.omitMembers(func(member *plannedNode) bool { return !member.isInFailedZone })
	usableCount := voterCount
	if len(failedMembers) > 0 && voterCount == catalog.MaxVoterCount {
		usableCount--
	}
	isZoneRepair := len(newMembers) < usableCount && len(newMembers)+len(failedMembers) == voterCount &&
		len(members) == voterCount && p.chooseCandidate(newMembers, newMembers) != nil
	if isZoneRepair {
		if p.zoneRepairLimit == 0 || p.options.DelaysZoneRepair {
			return members
		}
		p.zoneRepairLimit--
	}
	for len(newMembers) < usableCount {
		candidate := p.chooseCandidate(newMembers, newMembers)
		if candidate == nil {
			break
		}
		newMembers = append(newMembers, candidate)
	}
	return newMembers.keepMembers(members, voterCount)
}

// keepMembers completes g with the former members that have no replacement: first those that still vote, and then those
// that can restart, in the zones with the fewest members.
func (g group) keepMembers(formerMembers group, voterCount int) group {
	for len(g) < voterCount {
		remaining := formerMembers.omitMembers(func(member *plannedNode) bool { return slices.Contains(g, member) })
		if len(remaining) == 0 {
			break
		}
		g = append(g, slices.MinFunc(remaining, func(a, b *plannedNode) int {
			return cmp.Or(a.getRemovalRank()-b.getRemovalRank(), g.countZonePeers(a)-g.countZonePeers(b))
		}))
	}
	return g
}

// getRemovalRank orders the members that must leave. The lowest rank leaves last.
func (n *plannedNode) getRemovalRank() int {
	switch {
	case !n.Lost:
		return 0
	case !n.Draining:
		return 1
	default:
		return 2
	}
}

// chooseSurplusMember returns a member that is down, or else the least suitable one.
func (g group) chooseSurplusMember() (worst *plannedNode) {
	for _, member := range slices.Backward(g) {
		if !member.isEligible {
			return member
		}
		if worst == nil || g.compareCosts(member, worst) > 0 {
			worst = member
		}
	}
	return worst
}
