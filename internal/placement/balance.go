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
	zoneGain                int     // The decrease of the pairs of members that share a zone.
	loadGain                float64 // Positive if the replicas per core of the two nodes become closer.
}

func compareMoves(a, b move) int {
	// Among equal moves, that of a follower needs no election.
	return cmp.Or(a.zoneGain-b.zoneGain, cmp.Compare(a.loadGain, b.loadGain), min(a.memberIndex, 1)-min(b.memberIndex, 1))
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
				loadGain: member.getReplicasPerCore(0) - target.getReplicasPerCore(1),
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

// leadership is a group and the load of its leader.
type leadership struct {
	members group
	load    float64
}

// leaderships has the groups that each node leads, the lightest first.
type leaderships map[*plannedNode][]leadership

// getUtilization returns the load of node, plus addedLoad, for each unit of its capacity.
func (l leaderships) getUtilization(node *plannedNode, addedLoad float64) float64 {
	for _, led := range l[node] {
		addedLoad += led.load
	}
	return addedLoad / node.capacity
}

// balanceLeaders moves leaderships along chains of groups to less utilized nodes. Each chain lowers the highest
// utilization among the nodes that it changes, so the loop ends.
func (p *planner) balanceLeaders(hasFinalMembers bool) {
	var lightestFirst []leadership
	for index, members := range p.groups {
		if len(members) > 0 {
			lightestFirst = append(lightestFirst, leadership{members, p.options.Weights.GetShardLoad(model.ShardID(index))})
		}
	}
	slices.SortStableFunc(lightestFirst, func(a, b leadership) int { return cmp.Compare(a.load, b.load) })
	for isChanged := true; isChanged; {
		ledGroups := leaderships{}
		for _, led := range lightestFirst {
			ledGroups[led.members[0]] = append(ledGroups[led.members[0]], led)
		}
		busiestFirst := slices.SortedStableFunc(slices.Values(p.candidates), func(a, b *plannedNode) int {
			return cmp.Compare(ledGroups.getUtilization(b, 0), ledGroups.getUtilization(a, 0))
		})
		isChanged = slices.ContainsFunc(busiestFirst, func(node *plannedNode) bool {
			return ledGroups.shiftLeadership(node, hasFinalMembers)
		})
	}
}

// shiftLeadership moves one leadership of source to a node that stays less utilized than source was. Each step of the
// chain is an election, so it takes the shortest, to the least utilized node. A change of the members could move a leader
// again, so until hasFinalMembers it makes only single steps that correct a larger difference.
func (l leaderships) shiftLeadership(source *plannedNode, hasFinalMembers bool) bool {
	const minGainedLoad = 0.25 // A smaller gain is not worth an election.
	limit, maxStepCount := l.getUtilization(source, -1-minGainedLoad), 1
	if hasFinalMembers {
		limit, maxStepCount = l.getUtilization(source, -minGainedLoad), math.MaxInt
	}
	received := map[*plannedNode]leadership{source: {}}
	getNewUtilization := func(node *plannedNode) float64 { return l.getUtilization(node, received[node].load) }
	for frontier, stepCount := []*plannedNode{source}, 0; len(frontier) > 0 && stepCount <= maxStepCount; stepCount++ {
		target := slices.MinFunc(frontier, func(a, b *plannedNode) int {
			return cmp.Compare(getNewUtilization(a), getNewUtilization(b))
		})
		if getNewUtilization(target) <= limit {
			for target != source {
				members := received[target].members
				previousLeader := members[0]
				members[slices.Index(members, target)], members[0] = previousLeader, target
				target = previousLeader
			}
			return true
		}
		frontier = l.extendChains(frontier, received, limit)
	}
	return false
}

// extendChains adds to received, and returns, the nodes to which those of frontier can pass a leadership without rising
// above the utilization limit.
func (l leaderships) extendChains(frontier []*plannedNode, received map[*plannedNode]leadership, limit float64) (next []*plannedNode) {
	for _, leader := range frontier {
		for _, led := range l[leader] {
			if addedLoad := received[leader].load - led.load; addedLoad > 0 && l.getUtilization(leader, addedLoad) > limit {
				continue
			}
			for _, member := range led.members {
				if _, isReached := received[member]; !isReached && member.isEligible {
					received[member], next = led, append(next, member)
				}
			}
		}
	}
	return next
}
