package placement

import (
	"cmp"
	"slices"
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

// balanceLeaders moves leaderships along chains of groups from a node to one that leads at least two fewer.
func (p *planner) balanceLeaders() {
	for isChanged := true; isChanged; {
		ledGroups := map[*plannedNode][]group{}
		for _, members := range p.groups {
			if len(members) > 0 {
				ledGroups[members[0]] = append(ledGroups[members[0]], members)
			}
		}
		busiestFirst := slices.SortedStableFunc(slices.Values(p.candidates), func(a, b *plannedNode) int {
			return len(ledGroups[b]) - len(ledGroups[a])
		})
		isChanged = slices.ContainsFunc(busiestFirst, func(node *plannedNode) bool {
			return shiftLeadership(ledGroups, node)
		})
	}
}

// shiftLeadership moves one leadership of source to a node that leads at least two fewer groups. Each step of the chain
// is an election, so it takes the shortest, to the node with the fewest leaderships.
func shiftLeadership(ledGroups map[*plannedNode][]group, source *plannedNode) bool {
	reachedThrough := map[*plannedNode]group{source: nil}
	for frontier := []*plannedNode{source}; len(frontier) > 0; {
		target := slices.MinFunc(frontier, func(a, b *plannedNode) int { return len(ledGroups[a]) - len(ledGroups[b]) })
		if len(ledGroups[target]) <= len(ledGroups[source])-2 {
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
