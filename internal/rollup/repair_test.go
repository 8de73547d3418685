package rollup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// startSaturatedIngest returns a context on a node whose CPU slots all have batches waiting, until the test ends.
func startSaturatedIngest(t *testing.T) context.Context {
	controller := admission.NewController(admission.Options{ProcessorCount: 2})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	t.Cleanup(cancel)
	started := make(chan struct{}, 2)
	for _, tenant := range []string{"first", "second"} {
		senders.Go(func() {
			ctx, _ := controller.Start(ctx, admission.Ingest, tenant)
			_ = admission.Run(ctx, func(ctx context.Context) error {
				for started <- struct{}{}; admission.Yield(ctx) == nil; {
					time.Sleep(time.Millisecond)
				}
				return nil
			})
		})
		<-started
	}
	backgroundContext, _ := controller.Start(ctx, admission.Merge, "")
	return backgroundContext
}

// newClusterWithReturnedNode returns two nodes, of which the one at returnedIndex has missed outageDuration.
func newClusterWithReturnedNode(t *testing.T, returnedIndex int, outageDuration time.Duration) *testCluster {
	c := newTestCluster(t, 2)
	c.ingestInOrder(20)
	c.runOnAll((*Store).repairRecentGaps)
	for range outageDuration / maxResumeLag {
		c.ingestWhileStopped(maxResumeLag)
		c.requireSuccess(c.stores[1-returnedIndex].followEpochs(t.Context()))
	}
	c.flushAndMerge()
	return c
}

func TestReturnedNodeRepairsUnderSaturation(t *testing.T) {
	for _, outageDuration := range []time.Duration{2 * maxResumeLag, 3 * time.Minute} {
		t.Run(outageDuration.String(), func(t *testing.T) {
			c := newClusterWithReturnedNode(t, 0, outageDuration)
			returned, ctx := c.stores[0], startSaturatedIngest(t)
			initialBytes := testutil.ToFloat64(returned.metrics.receivedBytes)
			c.setOpenHook(func() error {
				t.Error("a part was read, expected only copies of cells")
				return nil
			})
			for index, step := range []func(context.Context) error{
				returned.followEpochs, returned.updateReplicas, returned.repairRecentGaps, returned.repairRecentGaps,
			} {
				if !returned.IsCatchingUp() || c.stores[1].IsCatchingUp() {
					t.Fatalf("before step=%d, expected only the returned node to be catching up", index)
				}
				c.requireSuccess(step(ctx))
			}
			c.openHook.Store(nil)
			c.requireNoGaps()
			if addedBytes := testutil.ToFloat64(returned.metrics.receivedBytes) - initialBytes; returned.IsCatchingUp() || addedBytes > 0 {
				t.Errorf("is_catching_up=%t partial_bytes=%v, expected false and 0", returned.IsCatchingUp(), addedBytes)
			}
			c.verifyStoredReads()
		})
	}
}

func TestReplicasThatAllLagCopyNothing(t *testing.T) {
	c := newTestCluster(t, 2)
	c.ingestInOrder(5)
	c.ingestWhileStopped(2 * maxResumeLag)
	c.flushShard(0)
	c.requireSuccess(c.stores[0].followEpochs(t.Context()))
	c.runOnAll((*Store).updateReplicas)
	c.requireNoGaps()
}

func TestSurvivorRebuildsTheServiceThatBlocksARepair(t *testing.T) {
	for returnedIndex := range 2 { // Either of the two is the preferred replica.
		c := newClusterWithReturnedNode(t, returnedIndex, 3*time.Minute)
		returned, survivor := c.stores[returnedIndex], c.stores[1-returnedIndex]
		tenant, service := testTenants[0], testServices[0]
		times := segment.TimeSet{{Start: c.nowNanos - summary.MinuteNanos, End: c.nowNanos}}
		survivor.replicas[GetPartition(tenant, service)].Load().addGapsLocked(newGap(tenant, service, summary.HealthMetrics, times))
		c.requireSuccess(returned.followEpochs(t.Context()))
		c.requireSuccess(returned.updateReplicas(t.Context()))
		c.requireSuccess(survivor.rebuildGaps(t.Context(), false))
		c.requireSuccess(returned.repairRecentGaps(t.Context()))
		c.requireNoGaps()
	}
}

func TestQueryDoesNotWaitForALaggingReplica(t *testing.T) {
	c := newTestCluster(t, 2)
	c.ingestInOrder(5)
	c.stores[0].followMutex.Lock()
	defer c.stores[0].followMutex.Unlock()
	c.ingestWhileStopped(time.Second)
	c.requireSuccess(c.stores[1].followEpochs(t.Context()))
	ctx, cancel := context.WithTimeout(startLimitedRead(t, 1<<30), maxEpochWait-time.Second)
	defer cancel()
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
	services, err := c.stores[0].ListServices(ctx, snapshot, model.AllTime)
	if err != nil || len(services) != len(testServices) {
		t.Errorf("services=%v error=%v, expected %v", services, err, testServices)
	}
}
