package query

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// generateMeasuredRows returns rows whose times tie, as those of a scrape do, or are unique, and whose attr.value has
// another range and type for each attr.kind.
func generateMeasuredRows(random *rand.Rand, rowCount int) []blocktest.Row {
	rows, timeUnit := make([]blocktest.Row, rowCount), pickOne[int64](random, 1, 10*second)
	for index := range rows {
		kind := random.IntN(7)
		rows[index] = blocktest.Row{
			"time": random.Int64N(testSpanNanos/timeUnit) * timeUnit, "host": fmt.Sprint("h", random.IntN(5)),
			"service":   pickOne(random, "a", "a", "a", "a", "a", "a", "b", pickOne(random, "a", "c", "d")),
			"attr.kind": kind, "attr.id": fmt.Sprint("id", random.IntN(900)), "attr.user": random.IntN(1100),
		}
		if kind > 0 {
			rows[index]["attr.value"] = []any{
				random.Int64N(1e9), int64(random.Uint64()), random.NormFloat64(), math.Float64frombits(random.Uint64()),
				pickOne[any](random, 0, 0.0, 7, -2.5, "text", 1e-9, 5e-324),
				pickOne(random, 0.1, 1e12, math.Inf(1), math.NaN()),
			}[kind-1]
		}
	}
	return rows
}

func generateGrouping(random *rand.Rand) Request {
	return Request{
		Signal: model.Logs, Limit: MaxLimit,
		GroupBy: pickOne(random, nil, []string{"attr.kind"}, []string{"service", "attr.kind", "host"},
			[]string{"attr.kind", "service"}, []string{"attr.id", "attr.user"}, []string{"attr.*"}),
		Filter: pickOne(random, nil, []Filter{{Field: "attr.user", Op: OpLess, Value: 20}},
			[]Filter{{Field: "host", Op: OpNotEqual, Value: "h1"}}),
		Aggregates: []Aggregate{
			{Op: OpCount}, {Op: OpCount, Field: "attr.value"}, {Op: OpSum, Field: "attr.value"},
			{Op: OpAvg, Field: "attr.value", Filter: []Filter{{Field: "host", Op: OpEqual, Value: "h2"}}},
			{Op: OpMin, Field: "attr.value"}, {Op: OpMax, Field: "attr.value"},
			{Op: OpCountDistinct, Field: "attr.user"}, {Op: OpCountDistinct, Field: "attr.value"},
			{Op: OpQuantile, Field: "attr.value", Q: new(0.1)}, {Op: OpQuantile, Field: "attr.value", Q: new(0.9)},
		},
	}
}

// TestIndexedAggregatesEqualScans varies the range, the step and the services of one grouping on parts, whose indexes
// and partial results the requests share, and on a memtable, which is always scanned.
func TestIndexedAggregatesEqualScans(t *testing.T) {
	for seed, rowCount := range []int{1, 50, 3000, 3000, 20_000, 20_000, 100_000, 100_000} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			rows := blocktest.Build("tenant", model.Logs, generateMeasuredRows(random, rowCount)...)
			scanning, indexedEngine := newMemoryEngine([]*block.Block{rows}), newPartEngine(t, rows)
			var grouping Request
			for index := range 20 {
				if index%4 == 0 {
					grouping = generateGrouping(random)
				}
				request, timeUnit := grouping, pickOne[int64](random, 1, 10*second, testSpanNanos)
				request.Start = model.Time(random.Int64N(testSpanNanos/timeUnit) * timeUnit)
				request.End = request.Start + model.Time((1+random.Int64N(testSpanNanos/timeUnit))*timeUnit)
				request.Filter = slices.Concat(request.Filter, pickOne(random, nil,
					[]Filter{{Field: "service", Op: OpIn, Value: []any{"a", "c"}}},
					[]Filter{{Field: "service", Op: OpNotEqual, Value: "c"}}))
				if !slices.Contains(request.GroupBy, "attr.*") {
					request.Step = pickOne(random, "", "7s", "1m")
				}
				listRows := func(engine *Engine) (encodedRows []string) {
					for _, row := range readAllPages(t, []*Engine{engine}, random, memorySnapshot, request) {
						encodedRows = append(encodedRows, string(row.JSON))
					}
					return encodedRows
				}
				if expected, actual := listRows(scanning), listRows(indexedEngine); !slices.Equal(expected, actual) {
					t.Fatalf("request=%+v (-scanned +indexed):\n%s", request, cmp.Diff(expected, actual))
				}
			}
		})
	}
}

func newPartEngine(t *testing.T, rows *block.Block) *Engine {
	t.Helper()
	store := scantest.NewStore(nil)
	if err := store.AddPart(false, rows); err != nil {
		t.Fatal(err)
	}
	return NewEngine(Options{Transport: store, Catalog: store, Logs: store, Parts: store})
}

func TestSecondRequestBuildsTheIndexForOtherRangesAndSteps(t *testing.T) {
	rows := generateMeasuredRows(rand.New(rand.NewPCG(1, 0)), 1000)
	engine := newPartEngine(t, blocktest.Build("tenant", model.Logs, rows...))
	for index, expectedCount := range []int64{1000, 1000, 0} {
		request := countRequest
		request.Start, request.Step = model.Time(int64(61+index)*second), fmt.Sprint(10+index, "s")
		var statistics dispatch.Statistics
		_, err := engine.Execute(dispatch.WithStatistics(t.Context(), &statistics), memorySnapshot, request)
		if actual := statistics.Get(dispatch.CounterScannedRows); err != nil || actual != expectedCount {
			t.Errorf("request %d: err=%v scanned_rows=%d, expected %d", index, err, actual, expectedCount)
		}
	}
}
