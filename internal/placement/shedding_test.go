package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// electLeaders gives each group its first member that is up, and returns the number of groups of each node that is up.
func (s *simulation) electLeaders() map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for _, node := range s.nodes {
		if node.Up {
			counts[node.ID] = 0
		}
	}
	s.leaders = nil
	for _, members := range s.groups {
		leader := members[slices.IndexFunc(members, func(id model.NodeID) bool { return s.nodes[id-1].Up })]
		s.leaders = append(s.leaders, leader)
		counts[leader]++
	}
	return counts
}

func (s *simulation) setFirstZone(isUp, isLost bool) {
	for index := 0; index < len(s.nodes); index += 3 {
		s.nodes[index].Up, s.nodes[index].Lost = isUp, isLost
	}
}

func TestLeadersAreBalancedThroughoutAZoneOutage(t *testing.T) {
	s := &simulation{nodes: newNodes(24, 3), groups: make([][]model.NodeID, 96), maxVoterCount: 5}
	s.converge(t)
	s.setFirstZone(false, false)
	s.electLeaders()
	s.converge(t)
	if counts := s.electLeaders(); computeSpread(counts) > 1 {
		t.Errorf("before the replacement, leader_counts=%v", counts)
	}
	s.setFirstZone(false, true)
	if changes := s.converge(t); changes.electionCount > 0 {
		t.Errorf("the replacement has changes=%+v, expected no election", changes)
	}
	s.setFirstZone(true, false)
	s.groups = PlaceGroups(s.nodes, s.groups, Options{Role: catalog.RoleHot, VoterCount: 5, MoveLimit: 2})
	if counts := s.electLeaders(); computeSpread(counts) > 2 {
		t.Errorf("at the zone's return, leader_counts=%v", counts)
	}
}

func TestOverloadedNodeShedsLeadershipsAndTakesThemBack(t *testing.T) {
	s := &simulation{nodes: newNodes(6, 3), groups: make([][]model.NodeID, 36), maxVoterCount: 5, now: time.Unix(1, 0)}
	s.converge(t)
	var shedder LeaderShedder
	for _, phase := range []struct {
		name                            string
		shardLoad, slowdown             float64
		seconds                         int
		expectedCount, maxElectionCount int
	}{
		{"a slow node with spare capacity", 0.01, 2, 60, 6, 0},
		{"equally overloaded nodes", 0.2, 1, 60, 6, 0},
		{"a short peak", 0.05, 2, 3, 6, 0},
		{"a slow node under load", 0.05, 2, 60, 4, 3},
		{"a steady state", 0.05, 2, 600, 4, 0},
		{"a recovered node", 0.05, 1, 180, 6, 3},
	} {
		electionCount := 0
		for range phase.seconds {
			loads := map[model.NodeID]float64{}
			for id, count := range s.electLeaders() {
				loads[id] = phase.shardLoad * float64(count)
			}
			loads[1] *= phase.slowdown
			s.now = s.now.Add(time.Second)
			s.shedCounts = shedder.UpdateShedCounts(admission.ComputeOverloads(loads), s.leaders, s.now)
			electionCount += s.converge(t).electionCount
		}
		if counts := s.electLeaders(); counts[1] != phase.expectedCount || electionCount > phase.maxElectionCount {
			t.Errorf("%+v: leader_counts=%v after election_count=%d", phase, counts, electionCount)
		}
	}
}
