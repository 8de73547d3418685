package query

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// sealedRows is a snapshot and the rows that it must show.
type sealedRows struct {
	snapshot catalog.Snapshot
	rows     [model.SignalCount][]blocktest.Row
	blocks   []*block.Block
}

// TestResultsAreIndependentOfSchedule reads old and new snapshots while batches arrive, logs are flushed, parts are
// merged and deleted, leaders move, caches are cleared and nodes fail.
func TestResultsAreIndependentOfSchedule(t *testing.T) {
	const seedCount, stepCount = 24, 160
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			c := newTestCluster(t, random, Options{
				CacheBytes: pickOne[int64](random, 1<<16, 1<<28),
				HedgeDelay: pickOne(random, time.Microsecond, time.Second),
			})
			for _, node := range c.nodes {
				node.engine.maxStepPartCount = pickOne[int64](random, 1, 3, maxStepPartCount)
			}
			var current sealedRows
			var history []sealedRows
			for step := range int64(stepCount) {
				shardID := model.ShardID(random.IntN(testShardCount))
				switch action := random.IntN(23); {
				case action >= 21:
					c.flush(shardID)
					c.rewrite()
				case action == 20:
					c.deleteMergedParts(func() {})
					if count := c.countMergedParts(); count > 0 {
						t.Fatalf("pins retain %d merged parts", count)
					}
				case action < 7:
					tenant, signal := pickOne(random, "tenant", "tenant", "tenant", "other"), pickOne(random,
						model.Signals[:]...)
					rows := generateRows(random, signal,
						pickOne(random, step, step, step/2)*(testSpanNanos/second)/stepCount*second)
					batch := blocktest.Build(tenant, signal, rows...)
					if c.appendBatch(shardID, batch); tenant == "tenant" {
						current.rows[signal], current.blocks = append(current.rows[signal],
							rows...), append(current.blocks, batch)
					}
				case action < 9:
					c.flush(shardID)
				case action < 10:
					c.rewrite()
				case action < 13 || len(history) == 0:
					current.snapshot = c.sealAndPin()
					history = append(history, current)
				case action < 14:
					pickOne(random, c.nodes...).engine.ClearCaches()
				default:
					failing := pickOne(random, c.nodes...)
					failing.isFailing.Store(random.IntN(3) == 0)
					if random.IntN(3) == 0 {
						c.afterPlan.Store(new(func() { c.flush(shardID) }))
					}
					checkSnapshot(t, c, pickOne(random, history[len(history)-1], pickOne(random, history...)))
					failing.isFailing.Store(false)
				}
			}
		})
	}
}

func checkSnapshot(t *testing.T, c *testCluster, epochRows sealedRows) {
	t.Helper()
	for _, check := range pickOne(c.random, [][]func(*testing.T, *testCluster, sealedRows, Request){
		{checkQuery, checkScan, checkServices}, {checkServices, checkQuery}, {checkScan, checkQuery},
		{checkCounts, checkCounts},
	}...) {
		check(t, c, epochRows, generateRequest(c.random))
	}
}

// readAllPages asks a random node for each page.
func readAllPages(
	t *testing.T, engines []*Engine, random *rand.Rand, snapshot catalog.Snapshot, request Request,
) (rows []Row) {
	t.Helper()
	for {
		engine, ctx := pickOne(random, engines...), t.Context()
		if request.Limit <= 50 && !slices.ContainsFunc(request.Filter, func(f Filter) bool { return f.Field == "trace_id" }) {
			ctx = startLimitedRead(t, 128<<10) // The page fits, but not everything that is offered for it.
		}
		result, err := engine.Execute(ctx, snapshot, request)
		if err != nil {
			t.Fatalf("request=%+v: %v", request, err)
		}
		rows = append(rows, result.Rows...)
		if result.NextCursor == "" {
			return rows
		}
		if len(result.Rows) != request.Limit {
			t.Fatalf("request=%+v: a page before the last has row_count=%d", request, len(result.Rows))
		}
		request.Cursor, request.Limit = result.NextCursor, request.Limit+random.IntN(request.Limit+1)
	}
}

func checkQuery(t *testing.T, c *testCluster, epochRows sealedRows, request Request) {
	t.Helper()
	var engines []*Engine
	for _, node := range c.nodes {
		engines = append(engines, node.engine)
	}
	request.Limit = pickOne(c.random, 1, 3, 50, 5000)
	actual := readAllPages(t, engines, c.random, epochRows.snapshot, request)
	var descriptions []string
	for _, row := range actual {
		descriptions = append(descriptions, describeRow(row))
	}
	difference := cmp.Diff(describeReference(epochRows.rows[request.Signal], request), descriptions)
	if difference != "" {
		t.Fatalf("request=%+v differs from the reference (-expected +actual):\n%s", request, difference)
	}
	compareWithMemoryEngine(t, c, epochRows, request, actual)
}

// checkCounts makes a request whose aggregates have filters of their own.
func checkCounts(t *testing.T, c *testCluster, epochRows sealedRows, request Request) {
	t.Helper()
	request.Limit, request.Step = MaxLimit, pickOne(c.random, "", "20s", "2m")
	request.Filter = pickOne(c.random, nil, []Filter{{Field: "service", Op: OpEqual, Value: "a"}})
	request.GroupBy, request.Aggregates = pickOne(c.random, nil, []string{"service"}), []Aggregate{
		{Op: OpCount}, {Op: OpCount},
	}
	if request.OrderBy != nil {
		*request.OrderBy %= len(request.Aggregates)
	}
	switch {
	case request.Signal == model.Traces:
		request.Aggregates[1].Filter = []Filter{
			{Field: "status", Op: pickOne(c.random, OpEqual, OpNotEqual), Value: "error"},
		}
	case request.Signal == model.Logs && c.random.IntN(2) == 0:
		request.GroupBy, request.Filter = append(request.GroupBy, "template"), append(request.Filter,
			Filter{Field: "template", Op: OpContains, Value: "paid"})
	default:
		request.GroupBy, request.Aggregates[1].Filter = append(request.GroupBy, "host"), []Filter{
			{Field: "host", Op: OpEqual, Value: "h1"},
		}
	}
	compareWithMemoryEngine(t, c, epochRows, request,
		readAllPages(t, []*Engine{c.nodes[0].engine}, c.random, epochRows.snapshot, request))
}

func compareWithMemoryEngine(t *testing.T, c *testCluster, epochRows sealedRows, request Request, actual []Row) {
	t.Helper()
	request.Limit = MaxLimit
	expected := readAllPages(t, []*Engine{newMemoryEngine(epochRows.blocks)}, c.random, memorySnapshot, request)
	if !slices.EqualFunc(actual, expected, func(a, b Row) bool { return bytes.Equal(a.JSON, b.JSON) }) {
		t.Fatalf("request=%+v differs from one page of the memory engine (-expected +actual):\n%s",
			request, cmp.Diff(expected, actual))
	}
}

func checkScan(t *testing.T, c *testCluster, epochRows sealedRows, request Request) {
	t.Helper()
	scan := ScanRequest{
		Signal: request.Signal, Times: model.TimeRange{Start: int64(request.Start), End: int64(request.End)},
		Filter: request.Filter,
		Limit:  pickOne(c.random, 0, 1, 20), Descending: request.Order == OrderDescending,
	}
	var actual []string
	err := pickOne(c.random, c.nodes...).engine.Scan(t.Context(), epochRows.snapshot, scan,
		func(scannedBlock *block.Block) error {
			actual = append(actual, blocktest.FormatRows(scannedBlock)...)
			return nil
		})
	rows := selectReference(epochRows.rows[request.Signal], request)
	requestedPage := kernel.Page{Descending: scan.Descending}
	getRank := func(row blocktest.Row) int64 { return requestedPage.ToRank(row["time"].(int64)) }
	if slices.SortFunc(rows, func(a, b blocktest.Row) int { return int(getRank(a) - getRank(b)) }); scan.Limit > 0 &&
		len(rows) > scan.Limit {
		lastRank := getRank(rows[scan.Limit-1])
		rows = slices.DeleteFunc(rows, func(row blocktest.Row) bool { return getRank(row) > lastRank })
	}
	expected := blocktest.FormatRows(blocktest.Build("tenant", request.Signal, rows...))
	slices.Sort(expected)
	if slices.Sort(actual); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("scan=%+v: err=%v row_count=%d, expected %d", scan, err, len(actual), len(expected))
	}
}

func checkServices(t *testing.T, c *testCluster, epochRows sealedRows, request Request) {
	t.Helper()
	start := c.random.Int64N(testSpanNanos)
	times := model.TimeRange{Start: start, End: start + 1 + c.random.Int64N(testSpanNanos>>c.random.IntN(8))}
	request, expected := Request{Signal: request.Signal}, map[string]bool{}
	request.Start, request.End = model.Time(times.Start), model.Time(times.End)
	for _, row := range selectReference(epochRows.rows[request.Signal], request) {
		expected[row["service"].(string)] = true
	}
	engine := pickOne(c.random, c.nodes...).engine
	actual, err := engine.ListServices(t.Context(), epochRows.snapshot, times, request.Signal)
	if err != nil || !slices.Equal(actual, slices.Sorted(maps.Keys(expected))) {
		t.Fatalf("times=%v signal=%s: services=%q err=%v, expected %v", times, request.Signal, actual, err, expected)
	}
}
