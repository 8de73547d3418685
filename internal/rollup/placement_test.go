package rollup

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func TestOwnersAreBalancedAndStandbysSucceedThem(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 24, 100} {
		random, members := rand.New(rand.NewPCG(uint64(nodeCount), 0)), make([]member, nodeCount)
		for index := range members {
			members[index].ID = model.NodeID(random.Uint64())
		}
		ranks, ownedCounts := rankNodes(members), map[model.NodeID]int{}
		members[0].isLost = true
		for partition, rankedPeers := range rankNodes(members) {
			ownedCounts[ranks[partition][0].ID]++
			expected := slices.DeleteFunc(ranks[partition], func(node model.Peer) bool {
				return node == members[0].Peer
			})
			if !slices.Equal(rankedPeers[:len(expected)], expected) {
				t.Fatalf("partition=%d has ranks=%v after a loss, expected the prefix %v",
					partition, rankedPeers, expected)
			}
		}
		actual, limit := slices.Max(slices.Collect(maps.Values(ownedCounts))), PartitionCount/nodeCount+2
		if actual > limit {
			t.Errorf("node_count=%d: a node owns partition_count=%d, expected at most %d", nodeCount, actual, limit)
		}
	}
}

func TestNewOwnerReadsEarlierEpochsFromThePreviousOwner(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestInOrder(30)
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	c.addNode()
	c.completeAll()
	grid := summary.NewGrid(model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos},
		summary.MinuteNanos)
	c.verifyRead(c.stores[1], snapshot,
		Request{Partitions: ListPartitions(), Grids: summary.Grids{grid}, Tables: summary.Health})
	if scanCount := c.countRowScans(); scanCount > 0 {
		t.Errorf("row_scans=%v, expected none", scanCount)
	}
}
