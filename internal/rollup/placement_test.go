package rollup

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestOwnersAreBalancedAndStandbysSucceedThem(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 24, 100} {
		random, members := rand.New(rand.NewPCG(uint64(nodeCount), 0)), make([]member, nodeCount)
		for index := range members {
			members[index].ID = model.NodeID(random.Uint64())
		}
		ranks, ownedCounts := rankNodes(members), map[model.NodeID]int{}
		members[0].isLost = true
		for partition, ranked := range rankNodes(members) {
			ownedCounts[ranks[partition][0].ID]++
			expected := slices.DeleteFunc(ranks[partition], func(node model.Peer) bool { return node == members[0].Peer })
			if !slices.Equal(ranked[:len(expected)], expected) {
				t.Fatalf("partition=%d has ranks=%v after a loss, expected the prefix %v", partition, ranked, expected)
			}
		}
		actual, limit := slices.Max(slices.Collect(maps.Values(ownedCounts))), PartitionCount/nodeCount+2
		if actual > limit {
			t.Errorf("node_count=%d: a node owns partition_count=%d, expected at most %d", nodeCount, actual, limit)
		}
	}
}
