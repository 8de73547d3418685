package rollup

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestConcurrentReadsDeriveAGapOnce(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestInOrder(60)
	c.flushAndMerge()
	c.restartAll() // Without a checkpoint, all rows become a gap.
	c.sealEpoch()
	c.runOnAll((*Store).updateReplicas)
	var reads sync.WaitGroup
	for index := range int64(20) {
		snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
		times := model.TimeRange{Start: c.nowNanos - (20+index)*summary.MinuteNanos, End: c.nowNanos}
		request := Request{
			Partitions: ListPartitions(), Grids: summary.Grids{summary.NewGrid(times, summary.MinuteNanos)},
			Tables: summary.Health,
		}
		reads.Go(func() { c.verifyRead(c.stores[0], snapshot, request) })
	}
	reads.Wait()
	if scanCount := c.countRowScans(); scanCount != 1 {
		t.Errorf("row_scans=%v, expected 1", scanCount)
	}
}

func TestUnorderedBackfillIsRebuiltWithoutARead(t *testing.T) {
	const age = time.Duration(2 * eagerRebuildNanos)
	c := newTestCluster(t, 2)
	for _, offset := range []time.Duration{0, 2 * time.Minute, time.Minute} {
		c.appendPoint("api", offset-age)
		c.sealEpoch()
		c.runOnAll((*Store).followEpochs)
	}
	c.completeAll()
	c.requireNoGaps()
}

func TestOlderEpochCountsCellsThatWereRebuiltLater(t *testing.T) {
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 1))
	c.ingestInOrder(60)
	c.flushAndMerge()
	c.restartAll()
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	c.runOnAll((*Store).updateReplicas)
	c.ingestInOrder(3)
	c.completeAll()
	for range 30 {
		c.verifyCount(random, c.stores[0], snapshot)
		c.verifyRead(c.stores[0], snapshot, generateRequest(random, c.nowNanos))
	}
}

func TestOwnersShareTheSummariesOfBlocks(t *testing.T) {
	c := newTestCluster(t, 2)
	c.ingestInOrder(30)
	c.flushAndMerge()
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	times := model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos}
	for index, store := range c.stores {
		scan := rowScan{
			Tables: storedTables, Times: times, StepNanos: summary.BucketNanos,
			Partitions: []Partition{GetPartition(snapshot.Tenant, testServices[index])},
		}
		expected, err := store.scanRows(t.Context(), snapshot, scan)
		c.requireSuccess(err)
		scan.IsShared = true
		statistics := new(dispatch.Statistics)
		actual, err := store.scanRows(dispatch.WithStatistics(t.Context(), statistics), snapshot, scan)
		if err != nil || len(actual) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the shared scan of node=%d differs from its own, with error=%v", index, err)
		}
		if rowCount := statistics.Get(dispatch.CounterScannedRows); (rowCount > 0) != (index == 0) {
			t.Errorf("node=%d has scanned_rows=%d, expected only the first node to scan rows", index, rowCount)
		}
	}
}

func TestBackgroundRebuildPausesWhileReplicasLag(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestInOrder(10)
	c.restartAll()
	c.runOnAll((*Store).updateReplicas)
	c.sealEpochAfter(2 * maxRebuildLag)
	store := c.stores[0]
	if lag := store.GetFollowLag(); lag != 2*maxRebuildLag {
		t.Errorf("lag=%s, expected %s", lag, 2*maxRebuildLag)
	}
	c.requireSuccess(store.rebuildGaps(t.Context(), false))
	if memoryBytes := store.measureSegments().memoryBytes; memoryBytes > 0 {
		t.Errorf("a lagging node rebuilt memory_bytes=%d, expected 0", memoryBytes)
	}
	c.runOnAll((*Store).followEpochs)
	c.requireSuccess(store.rebuildGaps(t.Context(), false))
	c.requireNoGaps()
}

// newClusterWithGaps returns a cluster whose replicas lack all rows, and a request that needs a rebuild.
func newClusterWithGaps(t *testing.T, nodeCount int) (*testCluster, Request) {
	c := newTestCluster(t, nodeCount)
	c.ingestInOrder(60)
	c.flushAndMerge()
	c.restartAll()
	c.sealEpoch()
	c.runOnAll((*Store).updateReplicas)
	times := model.TimeRange{Start: c.nowNanos - 20*summary.MinuteNanos, End: c.nowNanos}
	return c, Request{
		Partitions: ListPartitions(), Grids: summary.Grids{summary.NewGrid(times, summary.MinuteNanos)},
		Tables: summary.Health,
	}
}

func (c *testCluster) setOpenHook(hook func() error) { c.openHook.Store(&hook) }

func TestStandbyFillsTheGapWhoseRowsTheOwnerCannotReach(t *testing.T) {
	c, request := newClusterWithGaps(t, 2)
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
	request.Partitions, request.Services = nil, testServices[:1]
	owner := c.stores[c.stores[0].FindOwners(snapshot.Tenant, request.Services)[0].ID-1]
	expected, err := NewMemoryReader(owner.queries).Read(t.Context(), snapshot, request)
	c.requireSuccess(err)
	closedTransport := rpctest.NewTransport(t, 9)
	c.requireSuccess(closedTransport.Close())
	owner.queries = query.NewEngine(query.Options{
		Transport: closedTransport, Catalog: c, Logs: c, Parts: c, RetryTimeout: time.Millisecond,
	})
	owner.queries.RegisterSelector(selectorName, compileSelector)
	waittest.WaitUntil(t, time.Minute, "the owner returns the summaries of the rows", func() bool {
		actual, err := owner.Read(t.Context(), snapshot, request)
		return err == nil && reflect.DeepEqual(actual, expected)
	})
}

func TestRebuildOutlastsTheReadThatStartedIt(t *testing.T) {
	c, request := newClusterWithGaps(t, 1)
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
	ctx, cancel := context.WithCancel(t.Context())
	c.setOpenHook(func() error {
		cancel()
		return nil
	})
	if _, err := c.stores[0].Read(ctx, snapshot, request); !errors.Is(err, context.Canceled) {
		t.Fatalf("error=%v, expected the cancellation", err)
	}
	c.verifyRead(c.stores[0], snapshot, request)
	if scanCount := c.countRowScans(); scanCount != 1 {
		t.Errorf("row_scans=%v, expected 1", scanCount)
	}
}

func TestWaitingReadsDoNotRepeatAFailedRebuildInTurn(t *testing.T) {
	t.Parallel()
	const readCount = 4
	for tenantCount := 1; tenantCount <= len(testTenants); tenantCount++ {
		c, request := newClusterWithGaps(t, 1)
		store := c.stores[0]
		c.setOpenHook(func() error { return model.Errorf(model.CodeUnavailable, "no copy is reachable") })
		c.requireSuccess(store.rebuildTurn.Acquire(t.Context(), "", 1))
		var reads sync.WaitGroup
		var failureTimes [readCount]time.Time
		for index := range readCount {
			snapshot := catalog.Snapshot{Tenant: testTenants[index%tenantCount], Epoch: c.state.GetNewestEpoch()}
			reads.Go(func() {
				if _, err := store.Read(t.Context(), snapshot, request); !dispatch.IsUnreadable(err) {
					t.Errorf("error=%v, expected unreadable rows", err)
				}
				c.requireSuccess(store.rebuildTurn.Acquire(t.Context(), "", 1))
				defer store.rebuildTurn.Release("", 1)
				failureTimes[index] = store.lastFillFailure.time
			})
		}
		waittest.WaitUntil(t, time.Minute, "all reads wait", func() bool { return store.fillingCount.Load() == readCount })
		store.rebuildTurn.Release("", 1)
		reads.Wait()
		if failureCount := len(slices.Compact(failureTimes[:])); failureCount > 1 {
			t.Errorf("tenant_count=%d: several rebuilds have failed, expected one", tenantCount)
		}
		if scanCount := c.countRowScans(); tenantCount == 1 && scanCount != 1 {
			t.Errorf("row_scans=%v, expected 1", scanCount)
		}
		c.openHook.Store(nil)
		c.verifyRead(store, catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}, request)
	}
}
