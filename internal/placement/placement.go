// Package placement chooses the nodes of Raft groups. Its functions are pure.
package placement

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

type planner struct {
	nodes         map[model.NodeID]*catalog.Node
	candidates    []model.NodeID
	role          catalog.Roles
	groups        [][]model.NodeID
	replicaCounts map[model.NodeID]int
}

// PlaceGroups returns the desired members of each group, preferred leader first, given the current ones.
// It replaces every lost, draining or removed member for which a candidate exists, and moves at most
// moveLimit healthy replicas to improve zone diversity or balance. A balanced input is returned unchanged.
func PlaceGroups(nodes []*catalog.Node, role catalog.Roles, groups [][]model.NodeID, moveLimit int) [][]model.NodeID {
	p := planner{nodes: map[model.NodeID]*catalog.Node{}, role: role, replicaCounts: map[model.NodeID]int{}}
	for _, node := range nodes {
		p.nodes[node.ID] = node
		if node.IsEligible(role) {
			p.candidates = append(p.candidates, node.ID)
		}
	}
	for _, members := range groups {
		p.groups = append(p.groups,
			slices.DeleteFunc(slices.Clone(members), func(id model.NodeID) bool { return p.nodes[id] == nil }))
		for _, id := range members {
			p.replicaCounts[id]++
		}
	}
	for index := range p.groups {
		p.repairGroup(index)
	}
	for index := 0; index < len(p.groups) && moveLimit > 0; index++ {
		if p.improveGroup(index) {
			moveLimit--
		}
	}
	p.balanceLeaders()
	return p.groups
}

func (p *planner) mustLeave(id model.NodeID) bool {
	node := p.nodes[id]
	return node.Lost || node.Draining || node.Roles&p.role == 0
}

func (p *planner) countInZone(members []model.NodeID, id model.NodeID) (count int) {
	for _, member := range members {
		if member != id && p.nodes[member].Zone == p.nodes[id].Zone {
			count++
		}
	}
	return count
}

// chooseCandidate returns the best node that is not in excludedNodes to join peers, or zero.
func (p *planner) chooseCandidate(peers, excludedNodes []model.NodeID) (best model.NodeID) {
	for _, id := range p.candidates {
		if !slices.Contains(excludedNodes, id) && (best == 0 || cmp.Or(
			cmp.Compare(p.countInZone(peers, id), p.countInZone(peers, best)),
			cmp.Compare(p.replicaCounts[id], p.replicaCounts[best])) < 0) {
			best = id
		}
	}
	return best
}

func (p *planner) repairGroup(index int) {
	members := p.groups[index]
	newMembers := slices.DeleteFunc(slices.Clone(members), p.mustLeave)
	for len(newMembers) < catalog.ReplicaCount {
		candidate := p.chooseCandidate(newMembers, newMembers)
		if candidate == 0 {
			break
		}
		newMembers = append(newMembers, candidate)
		p.replicaCounts[candidate]++
	}
	// An element of members without a replacement stays, because its node can restart.
	for _, id := range members {
		if len(newMembers) < catalog.ReplicaCount && p.mustLeave(id) {
			newMembers = append(newMembers, id)
		}
	}
	p.groups[index] = newMembers
}

func (p *planner) improveGroup(index int) bool {
	members := p.groups[index]
	if slices.ContainsFunc(members, func(id model.NodeID) bool { return !p.nodes[id].IsEligible(p.role) }) {
		return false
	}
	for position, member := range slices.Backward(members) {
		peers := slices.Delete(slices.Clone(members), position, position+1)
		candidate := p.chooseCandidate(peers, members)
		if candidate != 0 && cmp.Or(
			cmp.Compare(p.countInZone(peers, candidate), p.countInZone(peers, member)),
			cmp.Compare(p.replicaCounts[candidate]+1, p.replicaCounts[member])) < 0 {
			members[position] = candidate
			p.replicaCounts[member]--
			p.replicaCounts[candidate]++
			return true
		}
	}
	return false
}

// balanceLeaders moves leaderships along chains of groups from a node to one that leads at least two fewer.
func (p *planner) balanceLeaders() {
	for isChanged := true; isChanged; {
		isChanged = false
		ledGroups := map[model.NodeID][]int{}
		for index, members := range p.groups {
			if len(members) > 0 {
				ledGroups[members[0]] = append(ledGroups[members[0]], index)
			}
		}
		for _, id := range p.candidates {
			isChanged = p.shiftLeadership(ledGroups, id, len(ledGroups[id])-2, map[model.NodeID]bool{id: true})
			if isChanged {
				break
			}
		}
	}
}

// shiftLeadership moves one leadership of from, directly or through other nodes, to a node that leads at most maxCount
// groups.
func (p *planner) shiftLeadership(
	ledGroups map[model.NodeID][]int, from model.NodeID, maxCount int, visitedNodes map[model.NodeID]bool,
) bool {
	for _, index := range ledGroups[from] {
		members := p.groups[index]
		for position, member := range members {
			if visitedNodes[member] || !p.nodes[member].IsEligible(p.role) {
				continue
			}
			visitedNodes[member] = true
			if len(ledGroups[member]) <= maxCount || p.shiftLeadership(ledGroups, member, maxCount, visitedNodes) {
				members[0], members[position] = member, members[0]
				return true
			}
		}
	}
	return false
}
