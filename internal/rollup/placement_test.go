package rollup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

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

func TestReplicasAreInDifferentZones(t *testing.T) {
	random, members := rand.New(rand.NewPCG(1, 0)), make([]member, 24)
	zones := map[model.Peer]string{}
	for index := range members {
		members[index].ID, members[index].zone = model.NodeID(random.Uint64()), fmt.Sprint(index%3)
		zones[members[index].Peer] = members[index].zone
	}
	for changedCount := range 12 {
		for partition, nodes := range rankNodes(members) {
			if zones[nodes[0]] == zones[nodes[1]] {
				t.Fatalf("changed_count=%d: partition=%d has both replicas in one zone", changedCount, partition)
			}
		}
		members[changedCount].isLost, members[changedCount].isDraining = changedCount%2 == 0, changedCount%2 == 1
	}
}

func TestZonesApplyOnlyAfterTheUpgradeIsFinalized(t *testing.T) {
	c := newTestClusterAtVersion(t, 6, model.Version040)
	var members []member
	for _, store := range c.stores {
		members = append(members, member{Peer: store.self})
	}
	if !reflect.DeepEqual(c.stores[0].placement.getAssignment().ranks, rankNodes(members)) {
		t.Fatal("the ranks at model.Version040 depend on zones")
	}
	c.ingestInOrder(10)
	c.applyCommand(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	if reflect.DeepEqual(c.stores[0].placement.getAssignment().ranks, rankNodes(members)) {
		t.Fatal("the ranks at model.Version050 do not depend on zones")
	}
	c.updateOwners()
	c.verifyStoredReads()
}

func (c *testCluster) updateOwners() {
	renewReports := func(store *Store, ctx context.Context) error {
		store.renewReports(ctx, nil)
		return nil
	}
	c.runOnAll(renewReports)
	c.runOnAll((*Store).updateReplicas)
	c.runOnAll(renewReports)
}

func TestReturnedZoneOwnsOnlyCompleteReplicas(t *testing.T) {
	c := newTestCluster(t, 6)
	c.ingestInOrder(10)
	c.updateOwners()
	observer := c.stores[0]
	initialOwners := observer.FindPartitionOwners(ListPartitions())
	c.downNodes[2], c.downNodes[2+testZoneCount] = true, true
	c.sealEpoch()
	c.verifyStoredReads()
	c.completeAll()
	for range 3 {
		c.ingestWhileStopped(maxFollowLag)
		c.runOnAll((*Store).followEpochs)
	}
	clear(c.downNodes)
	c.sealEpoch()
	c.runOnAll((*Store).followEpochs)
	c.updateOwners()
	c.updateOwners()
	for partition, owner := range observer.FindPartitionOwners(ListPartitions()) {
		var completeNodes []model.Peer
		for _, store := range c.stores {
			if r := store.replicas[partition].Load(); r != nil && store.assessReplica(r) == replicaReady {
				completeNodes = append(completeNodes, store.self)
			}
		}
		if len(completeNodes) != replicaCount || !slices.Contains(completeNodes, owner) {
			t.Fatalf("partition=%d has owner=%v and complete replicas on %v, expected it and one more",
				partition, owner, completeNodes)
		}
	}
	c.ingestWhileStopped(time.Second)
	c.completeAll()
	c.updateOwners()
	if slices.Equal(observer.FindPartitionOwners(ListPartitions()), initialOwners) {
		t.Error("replicas have become owners although they lack the epochs of running investigations")
	}
	for _, store := range c.stores {
		for _, r := range store.listReplicas() {
			for index := range r.views {
				r.views[index].addedAt = r.views[index].addedAt.Add(-minCompleteTime)
			}
		}
	}
	c.updateOwners()
	if !slices.Equal(observer.FindPartitionOwners(ListPartitions()), initialOwners) {
		t.Error("the complete replicas of the returned zone have not become owners again")
	}
	c.verifyStoredReads()
}

func TestBusyOwnerLeavesPartitionsToStandbysGradually(t *testing.T) {
	c := newTestCluster(t, 3)
	c.updateOwners()
	var ownedCounts []int
	for _, load := range []float64{0, minLoadDifference / 2, (minLoadDifference + maxLoadDifference) / 2, maxLoadDifference} {
		for _, store := range c.stores {
			store.placement.avoided.SetLoads(map[model.NodeID]float64{c.stores[0].self.ID: load})
		}
		c.updateOwners()
		owners := c.stores[1].FindPartitionOwners(ListPartitions())
		ownedCounts = append(ownedCounts, len(slices.DeleteFunc(owners, func(owner model.Peer) bool { return owner != c.stores[0].self })))
	}
	if all := ownedCounts[0]; ownedCounts[1] != all || ownedCounts[2] < all/4 || ownedCounts[2] > all*3/4 || ownedCounts[3] != 0 {
		t.Errorf("owned_counts=%v, expected all twice, about half and none", ownedCounts)
	}
}
