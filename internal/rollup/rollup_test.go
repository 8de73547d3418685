package rollup

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

var seedCount = flag.Uint64("seeds", 16, "the number of histories of TestResultsDoNotDependOnRollups")

var (
	testTenants  = []string{"payments", "search"}
	testServices = []string{"api", "ledger", "fraud", "queue", findColocatedService("payments", "api")}
)

// findColocatedService returns another service in the partition of service.
func findColocatedService(tenant, service string) string {
	for index := 0; ; index++ {
		if other := fmt.Sprint("worker-", index); GetPartition(tenant, other) == GetPartition(tenant, service) {
			return other
		}
	}
}

func generateBatch(random *rand.Rand, timeNanos int64) *block.Block {
	signal, rows := model.Signals[random.IntN(model.SignalCount)], make([]blocktest.Row, 1+random.IntN(12))
	for index := range rows {
		switch signal {
		case model.Traces:
			rows[index] = blocktest.Row{
				"name": "GET /orders", "kind": 2 + random.IntN(2), "status": random.IntN(3),
				"duration_ns": random.Int64N(1e9), "attr.peer.service": testServices[random.IntN(2)],
			}
		case model.Logs:
			rows[index] = blocktest.Row{"body": []string{"started", "failed"}[index%2],
				"severity_number": random.IntN(22)}
		case model.Metrics:
			rows[index] = blocktest.Row{
				"name": []string{"errors_total", "process_cpu_seconds_total", "widgets_total"}[random.IntN(3)],
				"kind": block.Sum, "monotonic": index%4 != 3, "temporality": block.Cumulative,
				"value": float64(timeNanos/1e9%3000) / 8,
			}
		}
		rows[index]["time"], rows[index]["host"] = timeNanos, fmt.Sprint("host-", random.IntN(2))
		rows[index]["service"] = testServices[random.IntN(len(testServices))]
	}
	return blocktest.Build(testTenants[random.IntN(4)/3], signal, rows...)
}

func generateRequest(random *rand.Rand, nowNanos int64) Request {
	request := Request{Tables: summary.Tables(1 + random.IntN(int(summary.AllTables))), Partitions: ListPartitions()}
	if random.IntN(4) > 0 {
		request.Tables = request.Tables&storedTables | summary.HealthMetrics
	}
	if random.IntN(2) == 0 {
		request.Partitions, request.Services = nil, testServices[random.IntN(len(testServices)):]
	}
	request.MetricName = []string{"", "widgets_total"}[request.Tables%2]
	for range 1 + random.IntN(3) {
		step := []time.Duration{10, 30, 60, 300, 600, 3600}[random.IntN(6)] * time.Second
		end := nowNanos + int64(step)*(2-random.Int64N(6))
		times := model.TimeRange{Start: end - int64(step)*random.Int64N(60), End: end}
		request.Grids = append(request.Grids, summary.NewGrid(times, int64(step)))
	}
	return request
}

// verifyRead compares the result of store with one from the rows alone.
func (c *testCluster) verifyRead(store *Store, snapshot catalog.Snapshot, request Request) {
	c.t.Helper()
	expected, err := NewMemoryReader(store.queries).Read(c.t.Context(), snapshot, request)
	c.requireSuccess(err)
	// The second cached read stores chunks, which later calls find under other epochs.
	for _, request.IsCached = range []bool{false, true, true} {
		actual, err := store.Read(c.t.Context(), snapshot, request)
		c.requireSuccess(err)
		if !reflect.DeepEqual(actual, expected) {
			c.t.Fatalf(
				"node=%s epoch=%d services=%v grids=%+v tables=%b is_cached=%t: the summaries differ from the rows",
				store.self.ID, snapshot.Epoch.Number, request.Services, request.Grids, request.Tables, request.IsCached)
		}
	}
}

// verifyLimitedRead repeats a read under a memory limit that its summaries fit in, so that scans are divided.
func (c *testCluster) verifyLimitedRead(t *testing.T, store *Store, snapshot catalog.Snapshot, request Request) {
	t.Helper()
	ctx, measuredRequest := admission.NewController(admission.Options{}).Start(t.Context(), admission.Read, "")
	expected, err := NewMemoryReader(store.queries).Read(ctx, snapshot, request)
	c.requireSuccess(err)
	store.scans.Clear()
	limitBytes := measuredRequest.GetReservedBytes() + 64<<10
	actual, err := store.Read(startLimitedRead(t, limitBytes), snapshot, request)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("epoch=%d request=%+v limit_bytes=%d: err=%v, or the summaries differ from the rows",
			snapshot.Epoch.Number, request.Grids, limitBytes, err)
	}
}

func (c *testCluster) countRowScans() (count float64) {
	for _, store := range c.stores {
		count += testutil.ToFloat64(store.metrics.rowScans)
	}
	return count
}

// verifyStoredReads checks that the first node answers for the newest epoch without any node reading rows.
func (c *testCluster) verifyStoredReads() {
	c.t.Helper()
	scanCount := c.countRowScans()
	times := model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos + 1}
	for _, step := range []int64{summary.BucketNanos, summary.MinuteNanos, summary.FiveMinuteNanos, summary.HourNanos} {
		request := Request{Partitions: ListPartitions(), Grids: summary.Grids{summary.NewGrid(times, step)}}
		request.Tables = storedTables
		c.verifyRead(c.stores[0], catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}, request)
	}
	if addedCount := c.countRowScans() - scanCount; addedCount > 0 {
		c.t.Fatalf("the reads caused row_scans=%v, expected none", addedCount)
	}
}

// ingestInOrder seals epochs of 10 seconds each.
func (c *testCluster) ingestInOrder(epochCount int) {
	random := rand.New(rand.NewPCG(uint64(c.nowNanos), 0))
	for range epochCount {
		for shardID := range 10 {
			c.nowNanos += int64(time.Second)
			c.appendBatch(shardID%testShardCount, generateBatch(random, c.nowNanos))
		}
		c.sealEpoch()
		c.runOnAll((*Store).followEpochs)
	}
}

func (c *testCluster) completeAll() {
	c.t.Helper()
	c.sealEpoch()
	c.requireSuccess(c.stores[0].CompleteAll(c.t.Context()))
}

func (c *testCluster) restartAll() {
	for index, store := range c.stores {
		c.startStore(index, store.options)
	}
}

func (c *testCluster) flushAndMerge() {
	for shardID := range model.ShardID(testShardCount) {
		c.flushShard(shardID)
	}
	c.mergeFlushes()
}

func (c *testCluster) expireParts(isExpired func(*catalog.Part) bool) {
	for _, entry := range c.state.ListParts((*catalog.Part).IsLive) {
		if entry.Kind == catalog.Rewritten && isExpired(entry) {
			c.applyCommand(catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: []model.PartID{entry.ID}}})
		}
	}
}

func (c *testCluster) damageFile(random *rand.Rand, store *Store) {
	paths, err := filepath.Glob(filepath.Join(store.options.Directory, "*"))
	c.requireSuccess(err)
	if len(paths) == 0 {
		return
	}
	path := paths[random.IntN(len(paths))]
	data, err := os.ReadFile(path)
	c.requireSuccess(err)
	switch offset := random.IntN(len(data) + 1); {
	case offset == len(data) || offset%3 == 0:
		err = os.Remove(path)
	case offset%3 == 1:
		err = os.Truncate(path, int64(offset))
	default:
		data[offset] ^= 1
		err = os.WriteFile(path, data, 0o600)
	}
	c.requireSuccess(err)
	store.ClearCaches()
}

func TestResultsDoNotDependOnRollups(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, random := newTestCluster(t, 3), rand.New(rand.NewPCG(seed, 0))
			epochs, knownCells := []*catalog.Epoch{c.sealEpoch()}, versionedCells{}
			// Rebuilds and checkpoints overlap the following steps.
			background := make(chan error, 1)
			background <- nil
			runInBackground := func(task func() error) {
				c.requireSuccess(<-background)
				go func() { background <- task() }()
			}
			deliveryRandom, preparedIndexes := rand.New(rand.NewPCG(seed, 1)), new([testShardCount]uint64)
			for range 600 {
				if deliveryRandom.Uint64N(4) < seed%5 { // From no delivery to one for each entry.
					c.prepareCuts(preparedIndexes)
				}
				index := random.IntN(len(c.stores))
				switch store, choice := c.stores[index], random.IntN(100); {
				case choice < 35:
					c.nowNanos += random.Int64N(int64(12 * time.Second))
					c.appendBatch(random.IntN(testShardCount), generateBatch(random, c.nowNanos))
				case choice < 39: // Late, or from a clock that is ahead.
					c.appendBatch(0, generateBatch(random,
						c.nowNanos+int64(time.Minute)-random.Int64N(int64(15*time.Minute))))
					if seed%4 == 1 { // One epoch then has records that are hours apart.
						c.appendBatch(0, generateBatch(random, c.nowNanos-random.Int64N(int64(20*time.Hour))))
					}
				case choice < 42 && seed >= 12: // Sealing stalls, so that replicas lag and are attached again.
					c.requireSuccess(<-background)
					background <- nil
					epochs = append(epochs, c.sealEpochAfter(time.Duration(random.Int64N(int64(100*time.Second)))))
					epochs = slices.DeleteFunc(epochs, func(epoch *catalog.Epoch) bool {
						return c.state.GetEpoch(epoch.Number) == nil
					})
				case choice < 54:
					epochs = append(epochs, c.sealEpoch())
				case choice < 57:
					c.flushShard(model.ShardID(random.IntN(testShardCount)))
				case choice < 59:
					c.mergeFlushes()
				case choice < 60 && seed%2 == 0:
					c.expireParts(func(entry *catalog.Part) bool {
						return entry.Times.End < c.nowNanos-int64(8*time.Minute) && random.IntN(2) == 0
					})
				case choice < 65:
					c.runOnAll((*Store).updateReplicas)
				case choice < 68:
					_, err := store.mergeInMemory(t.Context())
					c.requireSuccess(err)
				case choice < 72:
					runInBackground(func() error { return store.writeCheckpoint(t.Context()) })
				case choice < 77:
					runInBackground(func() error { return store.rebuildGaps(t.Context(), choice%2 == 0) })
				case choice < 79:
					for _, r := range store.listReplicas() {
						r.forgetViews(time.Now())
					}
				case choice < 82:
					c.requireSuccess(<-background)
					background <- nil
					if choice == 79 {
						c.startStore(index, store.options)
					} else {
						c.damageFile(random, store)
					}
					if seed%3 == 0 {
						c.diskBytes = random.Int64N(2) << 30
					}
				case choice < 83 && len(c.stores) < 5:
					c.addNode()
				default:
					epoch := epochs[max(len(epochs)-1-random.IntN(1<<random.IntN(6)), 0)]
					snapshot := catalog.Snapshot{Tenant: testTenants[random.IntN(4)/3], Epoch: epoch}
					c.verifyRead(store, snapshot, generateRequest(random, c.nowNanos))
					if choice%4 == 0 {
						c.verifyLimitedRead(t, store, snapshot, generateRequest(random, c.nowNanos))
					}
					c.verifyCount(random, store, snapshot)
					c.verifyRowCount(store, snapshot)
					c.verifyVersions(knownCells, store, snapshot)
				}
			}
			c.requireSuccess(<-background)
		})
	}
}

func TestOrderedRecordsNeedNoRows(t *testing.T) {
	c := newTestCluster(t, 3)
	c.ingestInOrder(50)
	c.verifyStoredReads()
	c.runOnAll((*Store).writeCheckpoint)
	c.ingestInOrder(50)
	c.verifyStoredReads()
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	services, err := c.stores[0].ListServices(t.Context(), snapshot, model.AllTime)
	if expected := slices.Sorted(slices.Values(testServices)); err != nil || !slices.Equal(services, expected) {
		t.Errorf("ListServices = %v, %v, expected %v", services, err, expected)
	}
}

func TestStandbyAnswersAndIsCopiedAfterALoss(t *testing.T) {
	c := newTestCluster(t, 4)
	c.ingestInOrder(60)
	c.flushAndMerge()
	dataNanos := c.nowNanos
	for _, lostStore := range c.stores[1:] {
		c.downNodes[lostStore.self.ID] = false
		c.requireSuccess(lostStore.options.Transport.Close())
		c.sealEpoch()
		c.verifyStoredReads()
		// At this age nothing is rebuilt from rows, so the new replicas must be copies.
		c.downNodes[lostStore.self.ID], c.nowNanos = true, dataNanos+2*eagerRebuildNanos
		c.completeAll()
		c.nowNanos = dataNanos
	}
	c.verifyStoredReads()
}

func TestOldRowsWithoutRollupsAreRebuiltAfterARead(t *testing.T) {
	c := newTestCluster(t, 2)
	c.ingestInOrder(60)
	c.flushAndMerge()
	c.restartAll()
	dataNanos := c.nowNanos
	c.nowNanos += 2 * eagerRebuildNanos
	c.completeAll()
	grid := summary.NewGrid(model.TimeRange{Start: dataNanos - summary.HourNanos, End: dataNanos + 1},
		summary.HourNanos)
	request := Request{Partitions: ListPartitions(), Grids: summary.Grids{grid}, Tables: summary.Health}
	c.verifyRead(c.stores[0], catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}, request)
	if c.countRowScans() == 0 {
		t.Fatal("rows older than eagerRebuildNanos were summarized before any read")
	}
	c.completeAll()
	c.nowNanos = dataNanos
	c.verifyStoredReads()
}

func TestDiskLimitAndRetentionShrinkTheFiles(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestInOrder(120)
	c.flushAndMerge()
	c.completeAll()
	store, dataNanos := c.stores[0], c.nowNanos
	c.diskBytes, c.nowNanos = store.measureSegments().diskBytes*3/4, dataNanos+3*summary.HourNanos
	c.completeAll()
	if actual := store.measureSegments().diskBytes; actual == 0 || actual > c.diskBytes {
		t.Errorf("disk_bytes=%d, expected a positive size up to %d", actual, c.diskBytes)
	}
	snapshot, random := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}, rand.New(rand.NewPCG(1, 1))
	for range 20 {
		c.verifyRead(store, snapshot, generateRequest(random, dataNanos))
	}
	c.diskBytes = math.MaxInt64
	c.completeAll()
	c.completeAll()
	c.nowNanos = dataNanos
	c.verifyStoredReads()
	c.expireParts(func(*catalog.Part) bool { return true })
	c.completeAll()
	if actual := store.measureSegments().diskBytes; actual != 0 {
		t.Errorf("disk_bytes=%d after the expiry of all rows, expected 0", actual)
	}
	c.verifyRead(store, snapshot, generateRequest(random, dataNanos))
}

// verifyCount compares a count query that can use the rollups of store with the same query on the rows alone.
func (c *testCluster) verifyCount(random *rand.Rand, store *Store, snapshot catalog.Snapshot) {
	c.t.Helper()
	request := query.Request{
		Signal: model.Signals[random.IntN(model.SignalCount)], Aggregates: []query.Aggregate{{Op: query.OpCount}},
		Start: model.Time(c.nowNanos - random.Int64N(2*summary.HourNanos)), End: math.MaxInt64,
		Step: []string{"", "20s", "45s", "10m"}[random.IntN(4)],
	}
	if random.IntN(2) == 0 {
		request.End = request.Start + 1 + model.Time(random.Int64N(2*summary.HourNanos))
	}
	fields := [...][]string{model.Traces: {"service"}, model.Logs: {"template", "host"},
		model.Metrics: {"host", "service"}}
	request.GroupBy = fields[request.Signal][random.IntN(2):][:random.IntN(2)*min(len(fields[request.Signal])-1, 1)]
	if request.Signal == model.Traces {
		request.Filter = []query.Filter{{Field: "status", Op: query.OpNotEqual, Value: "error"}}[:random.IntN(2)]
	}
	if random.IntN(2) == 0 {
		request.Filter = append(request.Filter, query.Filter{Field: "service", Op: query.OpIn, Value: testServices[:2]})
	}
	store.queries.SetCountIndex(nil, 0)
	expected, err := store.queries.Execute(c.t.Context(), snapshot, request)
	c.requireSuccess(err)
	store.queries.SetCountIndex(store, 0)
	limitBytes := []int64{256 << 10, 1 << 30}[random.IntN(2)]
	actual, err := store.queries.Execute(startLimitedRead(c.t, limitBytes), snapshot, request)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		c.t.Fatalf("request=%+v: result=%+v err=%v, expected %+v", request, actual, err, expected)
	}
}

func TestCountsReadOnlyTheEdgesFromRows(t *testing.T) {
	c := newTestCluster(t, 3)
	c.ingestInOrder(60)
	c.flushAndMerge()
	store, statistics := c.stores[0], new(dispatch.Statistics)
	store.queries.SetCountIndex(store, 0)
	request := query.Request{
		Signal: model.Logs, Start: math.MinInt64, End: math.MaxInt64, GroupBy: []string{"service"},
		Aggregates: []query.Aggregate{{Op: query.OpCount}},
	}
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	result, err := store.queries.Execute(dispatch.WithStatistics(t.Context(), statistics), snapshot, request)
	c.requireSuccess(err)
	if rowCount := statistics.Get(dispatch.CounterScannedRows); len(result.Rows) != len(testServices) || rowCount > 0 {
		t.Errorf("group_count=%d scanned_rows=%d, expected %d and 0", len(result.Rows), rowCount, len(testServices))
	}
}

func TestLaggingReplicasCatchUpFromFlushes(t *testing.T) {
	c, random := newTestCluster(t, 2), rand.New(rand.NewPCG(1, 1))
	var epochs []*catalog.Epoch
	for index := range 5 * catchUpStride {
		c.nowNanos += int64(time.Second)
		c.appendBatch(index%testShardCount, generateBatch(random, c.nowNanos))
		epochs = append(epochs, c.sealEpoch())
		if index%25 == 24 {
			c.flushAndMerge()
		}
	}
	c.verifyStoredReads()
	for _, epoch := range epochs {
		snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: epoch}
		c.verifyRead(c.stores[0], snapshot, generateRequest(random, c.nowNanos))
	}
}
