package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// move replaces one member of a group.
type move struct {
	groupIndex, memberIndex int
	target                  *plannedNode
	zoneGain                int // The decrease of the pairs of members that share a zone.
	loadGain                int // Positive if the replica counts of the two nodes become closer.
}

func compareMoves(a, b move) int {
	// Among equal moves, that of a follower needs no election.
	return cmp.Or(a.zoneGain-b.zoneGain, a.loadGain-b.loadGain, min(a.memberIndex, 1)-min(b.memberIndex, 1))
}

// moveReplicas makes the best moves, at most one per group, and reports whether none was possible. Each goes from the
// most to the least loaded nodes, so that no later move has to correct it.
func (p *planner) moveReplicas() (isBalanced bool) {
	for isMoved := map[int]bool{}; ; {
		best := move{memberIndex: 1} // Any move without a gain is no better than this.
		for groupIndex := range p.groups {
			if !isMoved[groupIndex] {
				best = slices.MaxFunc(append([]move{best}, p.listMoves(groupIndex)...), compareMoves)
			}
		}
		if best.target == nil || len(isMoved) >= p.options.MoveLimit {
			return best.target == nil && len(isMoved) == 0
		}
		members := slices.Clone(p.groups[best.groupIndex])
		members[best.memberIndex], isMoved[best.groupIndex] = best.target, true
		p.setGroup(best.groupIndex, members)
	}
}

// listMoves returns the best move of each member, if all members are healthy.
func (p *planner) listMoves(groupIndex int) (moves []move) {
	members := p.groups[groupIndex]
	if slices.ContainsFunc(members, func(member *plannedNode) bool { return !member.isEligible }) {
		return nil
	}
	for memberIndex, member := range members {
		peers := members.omitMember(member)
		if target := p.chooseCandidate(peers, members); target != nil {
			moves = append(moves, move{
				groupIndex: groupIndex, memberIndex: memberIndex, target: target,
				zoneGain: peers.countZonePeers(member) - peers.countZonePeers(target),
				loadGain: member.replicaCount - target.replicaCount - 1,
			})
		}
	}
	return moves
}

// adoptLeader makes the elected leader of members the preferred one, if that is lost or its zone has failed. After the
// failure of one node, its few leaderships need no balancing.
func (p *planner) adoptLeader(members group, leader model.NodeID) {
	index := slices.IndexFunc(members, func(member *plannedNode) bool { return member.ID == leader && member.isEligible })
	if index > 0 && (members[0].Lost || !members[0].Up && slices.Contains(p.options.FailedZones, members[0].Zone)) {
		members[0], members[index] = members[index], members[0]
	}
}

// leaderships has the groups that each node leads.
type leaderships map[*plannedNode][]group

// getWeight returns the number of groups of node, plus enough to make it shed shedCount of them although a difference
// of one is balanced.
func (l leaderships) getWeight(node *plannedNode) int {
	return len(l[node]) + node.shedCount + min(node.shedCount, 1)
}

func (l leaderships) compareWeights(a, b *plannedNode) int { return l.getWeight(a) - l.getWeight(b) }

// balanceLeaders moves leaderships along chains of groups from a node to one with a lower weight.
func (p *planner) balanceLeaders(hasFinalMembers bool) {
	for isChanged := true; isChanged; {
		ledGroups := leaderships{}
		for _, members := range p.groups {
			if len(members) > 0 {
				ledGroups[members[0]] = append(ledGroups[members[0]], members)
			}
		}
		busiestFirst := slices.SortedStableFunc(slices.Values(p.candidates), func(a, b *plannedNode) int {
			return ledGroups.compareWeights(b, a)
		})
		isChanged = slices.ContainsFunc(busiestFirst, func(node *plannedNode) bool {
			return shiftLeadership(ledGroups, node, hasFinalMembers)
		})
	}
}

// shiftLeadership moves one leadership of source to a node whose weight is at least two less. Each step of the chain
// is an election, so it takes the shortest, to the node with the least weight. A change of the members could move a leader
// again, so until hasFinalMembers it makes only single steps that correct a larger difference.
func shiftLeadership(ledGroups leaderships, source *plannedNode, hasFinalMembers bool) bool {
	minDifference, maxStepCount := 3, 1
	if hasFinalMembers {
		minDifference, maxStepCount = 2, math.MaxInt
	}
	reachedThrough := map[*plannedNode]group{source: nil}
	for frontier, stepCount := []*plannedNode{source}, 0; len(frontier) > 0 && stepCount <= maxStepCount; stepCount++ {
		target := slices.MinFunc(frontier, ledGroups.compareWeights)
		if ledGroups.compareWeights(source, target) >= minDifference {
			for target != source {
				members := reachedThrough[target]
				previousLeader := members[0]
				members[slices.Index(members, target)], members[0] = previousLeader, target
				target = previousLeader
			}
			return true
		}
		var nextFrontier []*plannedNode
		for _, leader := range frontier {
			for _, members := range ledGroups[leader] {
				for _, member := range members {
					if _, isReached := reachedThrough[member]; !isReached && member.isEligible {
						reachedThrough[member], nextFrontier = members, append(nextFrontier, member)
					}
				}
			}
		}
		frontier = nextFrontier
	}
	return false
}
