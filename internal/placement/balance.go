package placement

import (
	"cmp"
	"slices"
)

// move replaces one member of a group.
type move struct {
	groupIndex, memberIndex int
	target                  *plannedNode
	zoneGain                int     // The decrease of the pairs of members that share a zone.
	loadGain                float64 // Positive if the replicas per core of the two nodes become closer.
	isFollower              bool    // It needs no election.
}

func compareMoves(a, b move) int {
	return cmp.Or(a.zoneGain-b.zoneGain, cmp.Compare(a.loadGain, b.loadGain), compareFlags(a.isFollower, b.isFollower))
}

// moveReplicas makes the best moves, at most one per group. Each goes from the most to the least loaded nodes, so that
// no later move has to correct it.
func (p *planner) moveReplicas() {
	for isMoved := map[int]bool{}; ; {
		best := move{isFollower: true} // Any move without a gain is no better than this.
		for groupIndex := range p.groups {
			if !isMoved[groupIndex] {
				best = slices.MaxFunc(append([]move{best}, p.listMoves(groupIndex)...), compareMoves)
			}
		}
		if best.target == nil || len(isMoved) >= p.options.MoveLimit {
			return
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
				zoneGain:   peers.countZonePeers(member) - peers.countZonePeers(target),
				loadGain:   member.getReplicasPerCore(0) - target.getReplicasPerCore(1),
				isFollower: groupIndex >= len(p.options.Leaders) || p.options.Leaders[groupIndex] != member.ID,
			})
		}
	}
	return moves
}

// orderNewGroups puts first, in each of newGroups, the member that is first in the fewest groups per core. That one wins the
// first election.
func (p *planner) orderNewGroups(newGroups []group) {
	const maxPassCount = 16
	firstCounts := map[*plannedNode]int{}
	for _, members := range p.groups {
		if len(members) > 0 {
			firstCounts[members[0]]++
		}
	}
	getCountPerCore := func(node *plannedNode, addedCount int) float64 {
		return float64(firstCounts[node]+addedCount) / node.coreCount
	}
	compareNodes := func(a, b *plannedNode) int { return cmp.Compare(getCountPerCore(a, 1), getCountPerCore(b, 1)) }
	for _, members := range slices.Repeat(newGroups, maxPassCount) {
		lowestCount := getCountPerCore(slices.MinFunc(p.candidates, compareNodes), 1)
		hasSurplus := func(node *plannedNode) bool { return getCountPerCore(node, 0) > lowestCount }
		if !slices.ContainsFunc(p.candidates, hasSurplus) {
			return
		}
		firstCounts[members[0]]--
		// Among equal members, another than the first is chosen, so that a surplus can travel to a node with a deficit.
		best := slices.MinFunc(slices.Concat(members[1:], members[:1]), compareNodes)
		members[slices.Index(members, best)], members[0] = members[0], best
		firstCounts[best]++
	}
}
