package rollup

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// startLimitedRead returns the context of a read that may reserve limitBytes.
func startLimitedRead(tb testing.TB, limitBytes int64) context.Context {
	tb.Helper()
	controller := admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes, ProcessorCount: 1})
	ctx, request := controller.Start(tb.Context(), admission.Read, testTenants[0])
	tb.Cleanup(request.Finish)
	return ctx
}

func (c *testCluster) appendLogs(times ...int64) {
	var rows []blocktest.Row
	for index, timeNanos := range times {
		rows = append(rows, blocktest.Row{"service": "api", "host": fmt.Sprint("host-", index), "time": timeNanos})
	}
	c.appendBatch(0, blocktest.Build(testTenants[0], model.Logs, rows...))
}

// ingestCounters stores hourCount hours of the counters of one service, whose partials take about 130 KB an hour.
func (c *testCluster) ingestCounters(hourCount int64) (snapshot catalog.Snapshot, times model.TimeRange) {
	times = model.TimeRange{Start: c.nowNanos - hourCount*summary.HourNanos, End: c.nowNanos}
	for start := times.Start; start < times.End; start += summary.FiveMinuteNanos {
		var rows []blocktest.Row
		for timeNanos := start; timeNanos < start+summary.FiveMinuteNanos; timeNanos += summary.BucketNanos {
			for host := range int64(12) {
				rows = append(rows, blocktest.Row{
					"service": "api", "host": fmt.Sprint("host-", host), "time": timeNanos + host, "name": "errors_total",
					"kind": block.Sum, "monotonic": true, "temporality": block.Cumulative,
					"value": float64(timeNanos-times.Start) / 7e9,
				})
			}
		}
		c.appendBatch(0, blocktest.Build(testTenants[0], model.Metrics, rows...))
		c.flushShard(0)
	}
	return catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}, times
}

func TestLongGapIsReadAndRebuiltWithinTheMemoryLimit(t *testing.T) {
	const limitBytes = 256 << 10
	c := newTestCluster(t, 1)
	snapshot, times := c.ingestCounters(6)
	c.restartAll() // Without a checkpoint, all rows become a gap.
	c.runOnAll((*Store).updateReplicas)
	store := c.stores[0]
	for _, request := range []Request{
		{Services: []string{"api"}, Tables: summary.Health}, {Services: []string{"api"}, Tables: summary.Metrics},
	} {
		request.Grids = summary.Grids{summary.NewGrid(times, summary.HourNanos)}
		expected, err := NewMemoryReader(store.queries).Read(t.Context(), snapshot, request)
		c.requireSuccess(err)
		actual, err := store.Read(startLimitedRead(t, limitBytes), snapshot, request)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("tables=%b: err=%v, or the summaries differ from those without a limit", request.Tables, err)
		}
	}
	c.requireSuccess(store.rebuildGaps(startLimitedRead(t, limitBytes), true))
	c.requireNoGaps()
	c.verifyStoredReads()
}

func TestDistantRecordsOfOneEpochInvalidateOnlyTheirOwnTimes(t *testing.T) {
	c := newTestCluster(t, 1)
	c.appendPoint("api", 0)
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	c.runOnAll((*Store).followEpochs)
	c.appendLogs(c.nowNanos-6*dayNanos, c.nowNanos)
	c.appendPoint("api", -5*24*time.Hour)
	c.appendPoint("api", -time.Hour)
	c.sealEpoch()
	c.runOnAll((*Store).followEpochs)
	for _, r := range c.stores[0].listReplicas() {
		r.forgetViews(time.Now())
	}
	between := model.TimeRange{Start: c.nowNanos - 4*dayNanos, End: c.nowNanos - dayNanos}
	request := Request{Services: []string{"api"}, Tables: summary.Health}
	request.Grids = summary.Grids{summary.NewGrid(between, summary.HourNanos)}
	for _, snapshot.Epoch = range []*catalog.Epoch{snapshot.Epoch, c.state.GetNewestEpoch()} {
		if c.verifyRead(c.stores[0], snapshot, request); c.countRowScans() > 0 {
			t.Fatalf("epoch=%d: the days between the records were derived from rows", snapshot.Epoch.Number)
		}
	}
}

// ingestShortLivedHosts returns a count by minute whose decoded rollups take about 18 MB.
func (c *testCluster) ingestShortLivedHosts() (catalog.Snapshot, query.Request) {
	var times []int64
	for index := range int64(100) {
		times = append(times, c.nowNanos-index*29*summary.MinuteNanos)
	}
	c.appendLogs(times...)
	c.stores[0].queries.SetCountIndex(c.stores[0], 0)
	return catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}, query.Request{
		Signal: model.Logs, Start: model.Time(c.nowNanos - 2*dayNanos), End: model.Time(c.nowNanos), Step: "1m",
		Filter:     []query.Filter{{Field: "host", Op: query.OpEqual, Value: "host-7"}},
		Aggregates: []query.Aggregate{{Op: query.OpCount}},
	}
}

func TestCountUsesRowsIfRollupsExceedTheMemoryLimit(t *testing.T) {
	c := newTestCluster(t, 1)
	snapshot, request := c.ingestShortLivedHosts()
	result, err := c.stores[0].queries.Execute(startLimitedRead(t, 1<<20), snapshot, request)
	if err != nil || len(result.Rows) != 1 || result.Rows[0].Values[0] != 1 {
		t.Errorf("result=%+v err=%v, expected one step with count=1", result, err)
	}
}

func TestMemoryRefusalDoesNotDependOnPooledBuffers(t *testing.T) {
	c := newTestCluster(t, 1)
	snapshot, _ := c.ingestShortLivedHosts()
	times := model.TimeRange{Start: c.nowNanos - dayNanos, End: c.nowNanos}
	request := Request{Services: []string{"api"}, Tables: summary.Instances}
	request.Grids = summary.Grids{summary.NewGrid(times, summary.MinuteNanos)}
	ignoreSummary := func(*summary.Summary) error { return nil }
	for range 10 {
		c.requireSuccess(c.stores[0].Visit(t.Context(), snapshot, request, ignoreSummary))
		err := c.stores[0].Visit(startLimitedRead(t, 1<<20), snapshot, request, ignoreSummary)
		if !admission.IsOverRequestLimit(err) {
			t.Fatalf("err=%v after an unlimited read, expected the limit of the request", err)
		}
	}
}

func TestLargeResponseOfAReplicaIsDivided(t *testing.T) {
	const serviceCount = 300
	c := newTestCluster(t, 3)
	var rows []blocktest.Row
	for index := range serviceCount {
		rows = append(rows, blocktest.Row{"service": fmt.Sprintf("%0200d", index), "time": c.nowNanos})
	}
	c.appendBatch(0, blocktest.Build(testTenants[0], model.Logs, rows...))
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	services, err := c.stores[0].ListServices(startLimitedRead(t, 8<<10), snapshot, model.AllTime)
	if err != nil || len(services) != serviceCount {
		t.Errorf("service_count=%d err=%v, expected %d", len(services), err, serviceCount)
	}
}

func TestEndOfAnEvictionKeepsUnflushedRows(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestInOrder(3)
	c.flushAndMerge()
	c.appendBatch(0, blocktest.Build("new", model.Logs,
		blocktest.Row{"service": "api", "time": c.nowNanos + 2*summary.BucketNanos}))
	c.completeAll()
	for _, c.diskBytes = range []int64{0, math.MaxInt64} {
		c.completeAll()
	}
	grid := summary.NewGrid(model.TimeRange{Start: c.nowNanos, End: c.nowNanos + 1}, summary.HourNanos)
	c.verifyRead(c.stores[0], catalog.Snapshot{Tenant: "new", Epoch: c.sealEpoch()},
		Request{Services: []string{"api"}, Grids: summary.Grids{grid}, Tables: summary.Activity})
}

func TestEvictedCellsAreNotRebuiltUnderTheSameLimit(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestInOrder(120)
	c.flushAndMerge()
	c.completeAll()
	store := c.stores[0]
	c.nowNanos += 3 * summary.HourNanos
	c.diskBytes = 1
	c.completeAll()
	c.diskBytes = 20 * store.manifestBytes
	store.lastEviction.limitBytes = c.diskBytes
	for _, expectsFloors := range []bool{true, false} {
		c.completeAll()
		if hasFloors := *store.floors.Load() != *newLayerFloors(); hasFloors != expectsFloors {
			t.Fatalf("has_floors=%t, expected %t", hasFloors, expectsFloors)
		}
		c.nowNanos += dayNanos
	}
}

func TestJournalStaysWithinItsShareOfTheDiskLimit(t *testing.T) {
	c := newTestCluster(t, 1)
	c.diskBytes = 64 << 10
	c.runOnAll((*Store).writeCheckpoint)
	c.ingestInOrder(30)
	info, err := os.Stat(c.stores[0].journal.listFiles()[0])
	c.requireSuccess(err)
	if info.Size() > c.diskBytes/journalLimitDivisor || !c.stores[0].isCheckpointRequested.Load() {
		t.Errorf("journal_bytes=%d with disk_bytes=%d, or no checkpoint is requested", info.Size(), c.diskBytes)
	}
	c.restartAll()
	c.verifyRead(c.stores[0], catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()},
		generateRequest(rand.New(rand.NewPCG(1, 1)), c.nowNanos))
}

func TestSmallTenantsGetGapsOnlyInTheirPartitions(t *testing.T) {
	const tenantCount = 3 * maxUnlistedTenantCount
	c := newTestCluster(t, 1)
	for index := range tenantCount {
		var rows []blocktest.Row
		for _, service := range []string{"api", "fraud", "worker"} {
			rows = append(rows, blocktest.Row{"service": service, "time": c.nowNanos, "name": "errors_total", "value": 1})
		}
		c.appendBatch(index%2, blocktest.Build(fmt.Sprint("tenant-", index), model.Metrics, rows...))
	}
	c.flushShard(0)
	c.sealEpoch()
	c.restartAll()
	c.runOnAll((*Store).updateReplicas)
	var gapCount, horizonCount int
	for _, r := range c.stores[0].listReplicas() {
		gapCount, horizonCount = gapCount+len(r.getNewestView().gaps), horizonCount+len(r.counters.horizons)
	}
	if limit := maxUnlistedTenantCount*PartitionCount + 3*tenantCount; max(gapCount, horizonCount) > limit {
		t.Errorf("gap_count=%d horizon_count=%d, expected at most %d", gapCount, horizonCount, limit)
	}
	grid := summary.NewGrid(model.TimeRange{Start: c.nowNanos, End: c.nowNanos + 1}, summary.MinuteNanos)
	request := Request{Services: []string{"api", "fraud", "worker"}, Grids: summary.Grids{grid}, Tables: summary.Health}
	for index := range tenantCount {
		snapshot := catalog.Snapshot{Tenant: fmt.Sprint("tenant-", index), Epoch: c.state.GetNewestEpoch()}
		c.verifyRead(c.stores[0], snapshot, request)
	}
}

func TestTenantsOfAPartitionShareItsChanges(t *testing.T) {
	const tenantCount, epochCount = 50, 1001
	r := newReplica(0)
	for epoch := range int64(epochCount) {
		for tenant := range tenantCount {
			times := segment.TimeSet{{Start: epoch, End: epoch + 1}}
			r.addChangeLocked(fmt.Sprint(tenant), change{model.EpochNumber(epoch + 1), times})
		}
	}
	changedTimes := r.findChangesLocked("0", model.AllTime, 0)
	if count := tenantCount * len(r.changes["0"]); count > 2048 ||
		!slices.Equal(changedTimes, segment.TimeSet{{End: epochCount}}) {
		t.Errorf("change_count=%d changed_times=%v, expected at most 2048 that cover all epochs", count, changedTimes)
	}
}
