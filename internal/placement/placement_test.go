package placement

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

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

func TestGrowthConvergesToBalanceAcrossZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := newNodes(3*rapid.IntRange(1, 8).Draw(t, "nodes_per_zone"),
			rapid.SampledFrom([]int{1, 3}).Draw(t, "zone_count"))
		groups := PlaceGroups(nodes[:3], catalog.RoleHot, make([][]model.NodeID, 4*len(nodes)), 0)
		for round := 0; ; round++ {
			next := PlaceGroups(nodes, catalog.RoleHot, groups, 2)
			if reflect.DeepEqual(next, groups) {
				break
			}
			groups = next
			if round > 1000 {
				t.Fatal("the placement does not converge")
			}
		}
		replicaCounts, leaderCounts := map[model.NodeID]int{}, map[model.NodeID]int{}
		for _, node := range nodes {
			replicaCounts[node.ID], leaderCounts[node.ID] = 0, 0
		}
		for _, members := range groups {
			zones := map[string]bool{}
			for _, id := range members {
				replicaCounts[id]++
				zones[nodes[id-1].Zone] = true
			}
			leaderCounts[members[0]]++
			if len(slices.Compact(slices.Sorted(slices.Values(members)))) != 3 ||
				(nodes[0].Zone != nodes[1].Zone && len(zones) != 3) {
				t.Fatalf("members=%v repeat a node or a zone", members)
			}
		}
		if computeSpread(replicaCounts) > 1 || computeSpread(leaderCounts) > 1 {
			t.Fatalf("replicas=%v and leaders=%v are unbalanced", replicaCounts, leaderCounts)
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
		actual := PlaceGroups(nodes, catalog.RoleHot, [][]model.NodeID{{1, 2, 3}}, 2)[0]
		if slices.Sort(actual); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: members=%v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
