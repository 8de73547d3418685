package placement

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func newNodes(count, zoneCount int) []*catalog.Node {
	nodes := make([]*catalog.Node, count)
	for index := range nodes {
		nodes[index] = &catalog.Node{Peer: model.Peer{ID: model.NodeID(index + 1)}, Zone: fmt.Sprint(index % zoneCount),
			Roles: catalog.RoleHot, Up: true}
	}
	return nodes
}

func computeSpread(counts map[model.NodeID]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

type simulation struct {
	nodes         []*catalog.Node
	groups        [][]model.NodeID
	maxVoterCount int
	zones         ZoneMonitor
	now           time.Time
	meanLoad      float64
}

type changeCounts struct{ roundCount, moveCount int }

// converge calls PlaceGroups until nothing changes.
func (s *simulation) converge(t rapid.TB) (changes changeCounts) {
	for ; changes.roundCount < 1000; changes.roundCount++ {
		next := PlaceGroups(s.nodes, s.groups, Options{
			Role: catalog.RoleHot, VoterCount: min(ComputeVoterCount(s.nodes, catalog.RoleHot), s.maxVoterCount),
			MoveLimit: 2, FailedZones: s.zones.ListFailedZones(s.nodes, s.now),
			DelaysZoneRepair: s.zones.ShouldDelayRepair(s.meanLoad, s.now),
		})
		if reflect.DeepEqual(next, s.groups) {
			return changes
		}
		for index, previous := range s.groups {
			for _, id := range next[index] {
				if !slices.Contains(previous, id) {
					changes.moveCount++
				}
			}
		}
		s.groups = next
	}
	t.Fatal("the placement does not converge")
	return changes
}

func (s *simulation) checkZones(t rapid.TB, maxMembersPerZone int) {
	for _, members := range s.groups {
		counts := map[string]int{}
		for _, id := range members {
			if counts[s.nodes[id-1].Zone]++; counts[s.nodes[id-1].Zone] > maxMembersPerZone {
				t.Fatalf("members=%v have over %d in one zone", members, maxMembersPerZone)
			}
		}
	}
}

func TestGrowthConvergesToBalanceAcrossZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.SampledFrom([]int{1, 3}).Draw(t, "zone_count")
		nodes := newNodes(3*rapid.IntRange(1, 8).Draw(t, "nodes_per_zone"), zoneCount)
		s := simulation{
			nodes: nodes[:3], groups: make([][]model.NodeID, 4*len(nodes)),
			maxVoterCount: rapid.SampledFrom([]int{3, 5}).Draw(t, "max_voter_count"),
		}
		s.converge(t)
		s.nodes = nodes
		s.converge(t)
		expectedVoterCount := min(len(nodes), s.maxVoterCount)
		if zoneCount == 3 {
			s.checkZones(t, expectedVoterCount/2)
		}
		replicaCounts := map[model.NodeID]int{}
		for _, node := range nodes {
			replicaCounts[node.ID] = 0
		}
		for _, members := range s.groups {
			for _, id := range members {
				replicaCounts[id]++
			}
			if len(slices.Compact(slices.Sorted(slices.Values(members)))) != expectedVoterCount {
				t.Fatalf("members=%v, expected %d distinct nodes", members, expectedVoterCount)
			}
		}
		if computeSpread(replicaCounts) > 1 {
			t.Fatalf("replicas=%v are unbalanced", replicaCounts)
		}
	})
}

func TestMemberIsReplacedOnlyIfLostAndACandidateExists(t *testing.T) {
	testCases := []struct {
		name      string
		nodeCount int
		isLost    bool
		expected  []model.NodeID
	}{
		{"down", 4, false, []model.NodeID{1, 2, 3}},
		{"lost", 4, true, []model.NodeID{2, 3, 4}},
		{"lost without a spare", 3, true, []model.NodeID{1, 2, 3}},
	}
	for _, testCase := range testCases {
		nodes := newNodes(testCase.nodeCount, 1)
		nodes[0].Up, nodes[0].Lost = false, testCase.isLost
		actual := PlaceGroups(nodes, [][]model.NodeID{{1, 2, 3}},
			Options{Role: catalog.RoleHot, VoterCount: 3, MoveLimit: 2})[0]
		if slices.Sort(actual); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: members=%v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func BenchmarkPlaceGroups(b *testing.B) {
	for _, nodeCount := range []int{9, 99} {
		b.Run(fmt.Sprint("node_count=", nodeCount), func(b *testing.B) {
			s := simulation{nodes: newNodes(nodeCount, 3), groups: make([][]model.NodeID, 4*nodeCount), maxVoterCount: 5}
			s.converge(b)
			for b.Loop() {
				s.converge(b)
			}
		})
	}
}

func TestFirstPlacementBalancesLeaders(t *testing.T) {
	for nodeCount := 3; nodeCount <= 30; nodeCount++ {
		nodes, leaderCounts := newNodes(nodeCount, 3), map[model.NodeID]int{}
		options := Options{Role: catalog.RoleHot, VoterCount: ComputeVoterCount(nodes, catalog.RoleHot)}
		for _, members := range PlaceGroups(nodes, make([][]model.NodeID, 2*nodeCount), options) {
			leaderCounts[members[0]]++
		}
		if len(leaderCounts) != nodeCount || computeSpread(leaderCounts) != 0 {
			t.Errorf("node_count=%d: leaders=%v, expected 2 on each node", nodeCount, leaderCounts)
		}
	}
}
