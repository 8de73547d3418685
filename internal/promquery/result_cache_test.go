package promquery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// newPartReader returns a Reader under an epoch whose log has no row of any test.
func newPartReader(engine *Engine) *Reader {
	reader, epoch := newTestReader(engine), *scantest.Epoch
	epoch.OldestUnflushed = []int64{1 << 62}
	reader.snapshot, reader.releaseSlot = catalog.Snapshot{Tenant: testTenant, Epoch: &epoch}, func() {}
	return reader
}

func formatOutcome(reader *Reader, value parser.Value, warnings, infos []string, err error) string {
	defer reader.Close()
	if err != nil {
		return "error"
	}
	return fmt.Sprint(value, slices.Sorted(slices.Values(slices.Concat(warnings, infos))), reader.GetConflictCount())
}

// checkCachedResult compares EvaluateCached with Evaluate, and reports whether it has reused steps or a whole result.
func checkCachedResult(t *testing.T, engine *Engine, text string, steps Steps) (isReused bool) {
	t.Helper()
	reader := newPartReader(engine)
	reader.compactsChunks = steps.Start%7 == 0
	result, err := reader.EvaluateCached(t.Context(), text, steps, 0)
	isReused = err == nil &&
		(len(reader.queries) == 0 || reader.queries[0].Statement().(*parser.EvalStmt).Start.UnixMilli() > steps.Start)
	actual := formatOutcome(reader, result.Value, result.Warnings, result.Infos, err)
	reader = newPartReader(engine)
	value, notes, err := reader.Evaluate(t.Context(), text, steps, 0)
	warnings, infos := notes.AsStrings(text, 0, 0)
	if expected := formatOutcome(reader, value, warnings, infos, err); actual != expected {
		t.Fatalf("%s at %+v:\n%.900s\nexpected:\n%.900s", text, steps, actual, expected)
	}
	return isReused
}

func addRowPart(t *testing.T, store *scantest.Store, rows []blocktest.Row) {
	t.Helper()
	if err := store.AddPart(false, blocktest.Build(testTenant, model.Metrics, rows...)); err != nil {
		t.Fatal(err)
	}
}

// Parts come and go at any time, as with late data, erasures, expiry and pins, while each graph moves.
func TestCachedResultsEqualEvaluations(t *testing.T) {
	for seed := range *differentialSeedCount {
		random := rand.New(rand.NewPCG(seed, 9))
		var blocks []*block.Block
		for exports := range slices.Chunk(drawExports(t, random), 5) {
			builder := block.NewBuilder(testTenant, model.Metrics)
			for _, request := range exports {
				if seed%2 == 0 { // Otherwise each process has two streams.
					request.ResourceMetrics().At(0).Resource().Attributes().Remove("release")
				}
				payload, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(request)
				batch, err := otlp.Decode(payload, otlp.Options{Tenant: testTenant})
				if err != nil {
					t.Fatal(err)
				}
				builder.AppendBlock(batch.Records.ToBlock())
			}
			blocks = append(blocks, builder.Snapshot())
		}
		store, reusedCount := newTestStore(), 0
		engine := newTestEngine(store)
		var stored, removed []*block.Block
		addPart := func(source *block.Block) {
			if err := store.AddPart(false, source); err != nil {
				t.Fatal(err)
			}
			stored = append(stored, source)
		}
		for _, source := range blocks {
			addPart(source)
		}
		for index := range 60 {
			text := drawExpression(random,
				[]string{"VECTOR", "FURTHER", "sum GROUPING (RATE(COUNTER[RANGE]))"}[index%3], index%2)
			steps := Steps{Start: firstExportSeconds * 1000, Interval: []int64{15_000, 45_000}[random.IntN(2)]}
			for range 6 {
				steps.Start += (random.Int64N(5) - 1) * steps.Interval
				steps.End = steps.Start + 800_000 + random.Int64N(2)*random.Int64N(50_000)
				if action, position := random.IntN(4), random.IntN(len(stored)); action == 0 && len(removed) < 3 {
					store.RemovePart(position)
					removed = append(removed, stored[position])
					stored = slices.Delete(stored, position, position+1)
				} else if action == 1 && len(removed) > 0 {
					addPart(removed[0])
					removed = removed[1:]
				}
				if checkCachedResult(t, engine, text, steps) {
					reusedCount++
				}
			}
		}
		if reusedCount == 0 {
			t.Errorf("seed=%d: no request has reused a result", seed)
		}
	}
}

func TestRefreshEvaluatesOnlyTheStepsWithChangedRows(t *testing.T) {
	const text = `sum(rate(m_total[1m]))`
	store := newTestStore()
	engine, counter := newTestEngine(store), blocktest.Row{"name": "m_total"}
	for minute := range 30 {
		addRowPart(t, store, buildCounter(counter, minute, 60*minute, 60*minute+60))
		steps := Steps{Start: int64(minute-20) * 60_000, End: int64(minute+1) * 60_000, Interval: 15_000}
		if isReused := checkCachedResult(t, engine, text, steps); isReused != (minute > 0) {
			t.Errorf("minute=%d: is_reused=%t", minute, isReused)
		}
	}
}

// Each range has one stream of the label set, but the stream of one sample makes their union a collision.
func TestStreamsOfDifferentRangesCollide(t *testing.T) {
	store := newTestStore()
	engine := newTestEngine(store)
	addRowPart(t, store, buildCounter(blocktest.Row{"resource.process": "a"}, 1, 60, 75))
	checkCachedResult(t, engine, "m", Steps{End: 3_000_000, Interval: 60_000})
	addRowPart(t, store, buildCounter(blocktest.Row{"resource.process": "b"}, 1, 3030, 3045))
	checkCachedResult(t, engine, "m", Steps{End: 3_060_000, Interval: 60_000})
}

func TestEqualConcurrentRequestsShareOneEvaluation(t *testing.T) {
	store := newTestStore()
	addRowPart(t, store, buildCounter(nil, 1, 0, 3600))
	engine := newTestEngine(store)
	var requests sync.WaitGroup
	var evaluationCount atomic.Int64
	for range 10 {
		requests.Go(func() {
			reader := newPartReader(engine)
			defer reader.Close()
			result, err := reader.EvaluateCached(t.Context(), "avg(m)", Steps{Start: 900_000, End: 900_000}, 0)
			if expected := "{} => 900 @[900000]"; err != nil || result.Value.String() != expected {
				t.Errorf("result=%v err=%v, expected %q", result.Value, err, expected)
			}
			if reader.hasScanned.Load() {
				evaluationCount.Add(1)
			}
		})
	}
	if requests.Wait(); evaluationCount.Load() != 1 {
		t.Errorf("evaluation_count=%d, expected 1", evaluationCount.Load())
	}
}

func TestListingOfNamesStopsAtTheFirstHit(t *testing.T) {
	var rows []blocktest.Row
	for host := range 100 {
		origin, endSeconds := blocktest.Row{"host": fmt.Sprintf("%03d", host)}, min(60+host/5*600, 600)
		rows = append(rows, buildCounter(origin, 1, 0, endSeconds)...) // The first five end before the range.
		origin["name"] = "ended"
		rows = append(rows, buildCounter(origin, 1, 0, 15)...)
	}
	store := newTestStore()
	addRowPart(t, store, rows)
	var statistics dispatch.Statistics
	names, err := newPartReader(newTestEngine(store)).ListLabelValues(dispatch.WithStatistics(t.Context(), &statistics),
		Selection{Start: 100_000, End: 200_000}, nameLabel)
	if expected := []string{"m", targetInfo}; err != nil || !slices.Equal(names, expected) {
		t.Errorf("names=%v err=%v, expected %v", names, err, expected)
	}
	if scannedCount := statistics.Get(dispatch.CounterScannedRows); scannedCount > int64(len(rows)/4) {
		t.Errorf("scanned_row_count=%d, expected at most a quarter of %d", scannedCount, len(rows))
	}
}
