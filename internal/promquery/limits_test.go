package promquery

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
	"github.com/epochstore/epochstore/internal/wire"
)

// countingContext counts the calls of Err, which admission.Yield makes.
type countingContext struct {
	context.Context
	callCount atomic.Int64
}

func (c *countingContext) Err() error {
	c.callCount.Add(1)
	return c.Context.Err()
}

// newLongSeriesEngine has one gauge with a random sample in each of its first seconds.
func newLongSeriesEngine(sampleCount int) *Engine {
	random, rows := rand.New(rand.NewPCG(1, 9)), make([]blocktest.Row, sampleCount)
	for index := range rows {
		rows[index] = blocktest.Row{"time": (index + 1) * 1e9, "name": "m", "value": random.Float64()}
	}
	return newRowEngine(rows)
}

func TestWorkOnOneSeriesYieldsBetweenSteps(t *testing.T) {
	engine, steps := newLongSeriesEngine(2000), Steps{Start: 2_000_000, End: 2_199_000, Interval: 1000}
	for text, minYieldCount := range map[string]int64{
		"stddev_over_time(m[1h])": 200, "sum(rate(m[1h]))": 200, "quantile_over_time(0.9, m[1h])": 200,
		"quantile_over_time(time(), m[1h] @ 2000)": 400,
		"max_over_time(m[1h:1s])":                  200, "m + m": 200, "m or m": 200,
		"stddev(m)": 200, "abs(m)": 200, "m smoothed": 4,
	} {
		ctx, e := &countingContext{Context: t.Context()}, newTestReader(engine).newEvaluation(0)
		preparedQuery, statement, err := e.prepareQuery(ctx, &e.queryable, text, steps)
		if err != nil {
			t.Fatal(err)
		}
		for _, matchers := range parser.ExtractSelectors(statement.Expr) { // A scan yields too.
			e.loaded[matchers[0]], _ = e.reader.loadSeries(t.Context(), matchers, 0, steps.End, false)
		}
		_, err = e.computeValue(ctx, preparedQuery, statement, steps)
		if err != nil || ctx.callCount.Load() < minYieldCount {
			t.Errorf("%s: yield_count=%d, error=%v; expected at least %d",
				text, ctx.callCount.Load(), err, minYieldCount)
		}
	}
}

// expectReturn fails unless evaluate, which would otherwise run for many minutes, returns.
func expectReturn(t *testing.T, text string, evaluate func()) {
	t.Helper()
	done := make(chan struct{})
	go func() {
		defer close(done)
		evaluate()
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatalf("%s has not returned", text)
	}
}

func TestLongWindowEndsWithItsContext(t *testing.T) {
	engine := newLongSeriesEngine(50_000)
	for _, text := range []string{"quantile_over_time(0.99, m[28d])", "mad_over_time(m[14h:1s])"} {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		expectReturn(t, text, func() {
			steps := Steps{Start: 50_000_000, End: 50_000_000 + 60_000*10, Interval: 10}
			if _, _, err := newTestReader(engine).Evaluate(ctx, text, steps, 0); err == nil {
				t.Errorf("%s succeeded, expected a timeout", text)
			}
		})
		cancel()
	}
}

func TestOneTenantLeavesSlotsToOthers(t *testing.T) {
	engine := newTestEngine(newTestStore())
	synctest.Test(t, func(t *testing.T) {
		for number := range 2 * minTenantCount {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			for err := error(nil); err == nil; {
				_, err = engine.NewReader(ctx, catalog.Snapshot{Tenant: fmt.Sprint("busy-", number)})
			}
			cancel()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := engine.NewReader(ctx, catalog.Snapshot{Tenant: "quiet"}); err != nil {
			t.Errorf("another tenant got error=%v", err)
		}
	})
}

func TestStoredHistogramsWithAnyZeroThresholdAreAdded(t *testing.T) {
	source := &remoteWriteStorage{store: newTestStore()}
	thresholds := []float64{math.NaN(), math.NaN(), -1, 0.7, math.Inf(1)}
	appender := source.AppenderV2(t.Context())
	for index, threshold := range thresholds {
		for _, timeMillis := range []int64{1000, 2000} {
			_, _ = appender.Append(0, labels.FromStrings(nameLabel, "m", "index", fmt.Sprint(index)),
				0, timeMillis, 0, nil,
				&histogram.FloatHistogram{ZeroThreshold: threshold, ZeroCount: 1, Count: 2,
					PositiveBuckets: []float64{1}, PositiveSpans: []histogram.Span{{Length: 1}}},
				storage.AppendV2Options{})
		}
	}
	if err := appender.Commit(); err != nil {
		t.Fatal(err)
	}
	for text, expected := range map[string]float64{
		"sum(m)": 10, "avg(m)": 2, "sum(m + m)": 20, "sum(sum_over_time(m[1m]))": 20, "sum(rate(m[1m]))": 0,
	} {
		expectReturn(t, text, func() {
			actual, _, err := source.newReader().Evaluate(t.Context(), "histogram_count("+text+")",
				Steps{Start: 2000, End: 2000}, 0)
			if err != nil || !areSimilar(actual.String(), fmt.Sprint("{} => ", expected, " @[2000]")) {
				t.Errorf("%s = %v, error=%v; expected a count of %v", text, actual, err, expected)
			}
			_, _, _ = source.newReader().Evaluate(t.Context(), text, Steps{Start: 2000, End: 2000}, 0)
		})
	}
}

func TestMemoryOfFewStepsDoesNotDependOnTheirInterval(t *testing.T) {
	var rows []blocktest.Row
	for index := range 20 * 60 {
		rows = append(rows, blocktest.Row{
			"time": index / 20 * 15e9, "host": fmt.Sprint(index % 20), "name": "m", "kind": block.Sum, "value": index,
		})
	}
	engine := newRowEngine(rows)
	for _, text := range []string{"sum(rate(m[5m] smoothed) * 60)", "sum(rate(m[5m] anchored) * 60)",
		"sum(-m smoothed)"} {
		for _, steps := range []Steps{{Start: 600_000, End: 600_000}, {Start: 600_000, End: 600_010, Interval: 1}} {
			reader := newTestReader(engine)
			if _, _, err := reader.Evaluate(t.Context(), text, steps, 0); err != nil || reader.chargedBytes > 1<<20 {
				t.Errorf("%s at %+v: charged_bytes=%d, error=%v", text, steps, reader.chargedBytes, err)
			}
		}
	}
}

// newLimitedReader returns a reader that may reserve 1 MiB.
func newLimitedReader(t *testing.T, engine *Engine) *Reader {
	controller, reader := admission.NewController(admission.Options{MemoryBytes: 4 << 20}), newTestReader(engine)
	ctx, request := controller.Start(t.Context(), admission.Read, testTenant)
	t.Cleanup(request.Finish)
	reader.memory = admission.NewAccount(ctx)
	return reader
}

// evaluateInLayouts is readInLayouts for an instant query.
func evaluateInLayouts(t *testing.T, rows []blocktest.Row, getPart func(row int) int, text string) [2]string {
	t.Helper()
	return readInLayouts(t, rows, getPart, func(ctx context.Context, reader *Reader) (string, error) {
		value, _, err := reader.Evaluate(ctx, text, Steps{Start: 1e6, End: 1e6}, time.Hour)
		return formatResult(&promql.Result{Value: value, Err: err}), err
	})
}

// readInLayouts calls read with 1 MiB on merged rows, and on one part for each index that getPart returns.
func readInLayouts(
	t *testing.T, rows []blocktest.Row, getPart func(row int) int, read func(context.Context, *Reader) (string, error),
) (results [2]string) {
	t.Helper()
	splitStore, rowsByPart := newTestStore(), map[int][]blocktest.Row{}
	for index, row := range rows {
		rowsByPart[getPart(index)] = append(rowsByPart[getPart(index)], row)
	}
	for _, partRows := range rowsByPart {
		if err := splitStore.AddPart(false, blocktest.Build(testTenant, model.Metrics, partRows...)); err != nil {
			t.Fatal(err)
		}
	}
	for layout, engine := range []*Engine{newRowEngine(rows), newTestEngine(splitStore)} {
		controller := admission.NewController(admission.Options{MemoryBytes: 4 << 20, ProcessorCount: 1})
		ctx, request := controller.Start(t.Context(), admission.Read, testTenant)
		reader := newTestReader(engine)
		reader.memory = admission.NewAccount(ctx)
		err := reader.Run(func() (err error) {
			results[layout], err = read(ctx, reader)
			return err
		})
		if err != nil && !model.HasCode(err, model.CodeTooLarge) {
			t.Fatal(err)
		}
		request.Finish()
	}
	return results
}

func buildScrapes(scrapeCount, seriesCount int) (rows []blocktest.Row) {
	random := rand.New(rand.NewPCG(1, 10))
	for index := range scrapeCount * seriesCount {
		rows = append(rows, blocktest.Row{
			"time": 1e9 + index/seriesCount*1e9, "name": "m", "attr.code": index % seriesCount,
			"value": float64(index) + random.Float64(),
		})
	}
	return rows
}

func TestMemoryRefusalDoesNotDependOnTheLayout(t *testing.T) {
	for text, seriesCounts := range map[string][]int{
		"sum(m)": {500, 1100, 1200, 1300}, "max(m) + min(m)": {300, 550, 600, 650},
	} {
		outcomes := map[bool]bool{}
		for _, seriesCount := range seriesCounts {
			results := evaluateInLayouts(t, buildScrapes(20, seriesCount), func(row int) int { return row / seriesCount },
				text)
			if outcomes[results[0] == "error"] = true; results[0] != results[1] {
				t.Errorf("%s with series_count=%d gives %q, and in 20 parts %q", text, seriesCount, results[0], results[1])
			}
		}
		if len(outcomes) != 2 {
			t.Errorf("%s: refusals=%v, expected both outcomes", text, outcomes)
		}
	}
}

// Digests need less memory than samples, but the digests of parts that overlap in time cannot be combined.
func TestRefusalOfARateDoesNotDependOnTheLayout(t *testing.T) {
	for _, testCase := range []struct {
		text        string
		seriesCount int
		isRefused   bool
	}{
		{"sum(rate(m[1h]))", 1400, false},
		{"avg(increase(m[1h])) / max(rate(m[1h]))", 2500, false},
		{"sum by (code) (rate(m[1h]))", 1400, false},
		{"sum by (code) (rate(m[1h])) + max by (code) (rate(m[1h])) + min by (code) (rate(m[1h]))", 1400, true},
	} {
		rows := buildScrapes(28_000/testCase.seriesCount, testCase.seriesCount)
		results := evaluateInLayouts(t, rows, func(row int) int { return row / testCase.seriesCount % 2 }, testCase.text)
		expected := "error"
		if !testCase.isRefused {
			value, _, err := newTestReader(newRowEngine(rows)).Evaluate(t.Context(), testCase.text,
				Steps{Start: 1e6, End: 1e6}, time.Hour)
			expected = formatResult(&promql.Result{Value: value, Err: err})
		}
		if results != [2]string{expected, expected} {
			t.Errorf("%+v gives %.80q, and in overlapping parts %.80q; expected %.80q",
				testCase, results[0], results[1], expected)
		}
	}
}

func TestRefusalOfExemplarsDoesNotDependOnTheLayout(t *testing.T) {
	const scrapeCount = 20
	for seriesCount, isRefused := range map[int]bool{500: false, 1500: true} {
		rows := buildScrapes(scrapeCount, seriesCount)
		for _, row := range rows {
			message := binary.LittleEndian.AppendUint64([]byte{2<<3 | wire.Fixed64}, uint64(row["time"].(int)))
			row[block.ColumnExtra] = wire.AppendBytes([]byte{byte(otlp.GetExemplarTag(block.Gauge))}, message)
			row["kind"] = block.Gauge
		}
		results := readInLayouts(t, rows, func(row int) int { return row / seriesCount },
			func(ctx context.Context, reader *Reader) (string, error) {
				matcher := labels.MustNewMatcher(labels.MatchEqual, nameLabel, "m")
				found, err := reader.ListExemplars(ctx, Selection{Selectors: [][]*labels.Matcher{{matcher}}, End: 1e6})
				if (err != nil) != isRefused && reader.compactsChunks || err == nil && len(found[0].Exemplars) != scrapeCount {
					t.Errorf("series_count=%d gives err=%v, or too few exemplars", seriesCount, err)
				}
				return fmt.Sprint(found), err
			})
		if results[0] != results[1] || (results[0] == "[]") != isRefused {
			t.Errorf("series_count=%d gives %.80q, and in 20 parts %.80q", seriesCount, results[0], results[1])
		}
	}
}

// Counters with a steady rate pack into almost nothing, but a random half of their samples does not.
func TestRefusalOfRegularSamplesDoesNotDependOnTheLayout(t *testing.T) {
	const scrapeCount, seriesCount = 2000, 200
	random, partIndexes := rand.New(rand.NewPCG(1, 11)), make([]int, scrapeCount)
	for index := range partIndexes {
		partIndexes[index] = random.IntN(8)
	}
	rows := buildScrapes(scrapeCount, seriesCount)
	for index, row := range rows {
		row["value"] = index / seriesCount * 1_234_567_890_123
	}
	evaluate := func(maxSelectedSampleCount int) [2]string {
		return readInLayouts(t, rows, func(row int) int { return partIndexes[row/seriesCount] },
			func(ctx context.Context, reader *Reader) (string, error) {
				reader.engine.maxSelectedSampleCount = maxSelectedSampleCount
				value, _, err := reader.Evaluate(ctx, "sum(sum_over_time(m[1h]))", Steps{Start: 3e6, End: 3e6}, 0)
				return formatResult(&promql.Result{Value: value, Err: err}), err
			})
	}
	if results := evaluate(len(rows)); results[0] == "error" || results[0] != results[1] {
		t.Errorf("the result is %q, and in interleaved parts %q", results[0], results[1])
	}
	if results := evaluate(len(rows) - 1); results != [2]string{"error", "error"} {
		t.Errorf("above the sample limit, the result is %q, and in parts %q", results[0], results[1])
	}
}

// A read that lacks memory takes other paths: compaction, passes and divided scans.
func TestRandomQueriesUnderAMemoryLimit(t *testing.T) {
	for seed := range *differentialSeedCount {
		random := rand.New(rand.NewPCG(seed, 14))
		engines := newLayoutEngines(t, random, drawExports(t, random))
		for index := range 100 {
			text, steps := drawExpression(random, "VECTOR", index%3), drawSteps(random)
			value, notes, err := newTestReader(engines[0]).Evaluate(t.Context(), text, steps, 0)
			expected := formatResult(&promql.Result{Value: value, Warnings: notes, Err: err})
			limitBytes := int64(2+random.IntN(2)) * reservationStepBytes
			var outcomes []string
			for _, engine := range engines {
				controller := admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes, ProcessorCount: 4})
				ctx, request := controller.Start(t.Context(), admission.Read, testTenant)
				reader := newTestReader(engine)
				reader.memory = admission.NewAccount(ctx)
				var actual string
				err := reader.Run(func() error {
					value, notes, err := reader.Evaluate(ctx, text, steps, 0)
					actual = formatResult(&promql.Result{Value: value, Warnings: notes, Err: err})
					return err
				})
				request.Finish()
				if model.HasCode(err, model.CodeTooLarge) {
					actual = "refusal"
				}
				outcomes = append(outcomes, actual)
			}
			if outcomes = slices.Compact(outcomes); len(outcomes) > 1 || outcomes[0] != expected && outcomes[0] != "refusal" {
				t.Errorf("seed=%d %s at %+v gives\n%.600q\nexpected:\n%.600s", seed, text, steps, outcomes, expected)
			}
		}
	}
}

func TestScanReservesItsRegularExpressions(t *testing.T) {
	controller, engine := querytest.NewBusyController(t), newRowEngine(buildScrapes(1, 1))
	for pattern, isRefused := range map[string]bool{"a.": false, querytest.LargePattern: true} {
		ctx, read := controller.Start(t.Context(), admission.Read, testTenant)
		_, _, err := newTestReader(engine).Evaluate(ctx, fmt.Sprintf("m{code!~%q}", pattern), Steps{}, 0)
		if read.Finish(); model.HasCode(err, model.CodeRateLimited) != isRefused || !isRefused && err != nil {
			t.Errorf("pattern=%q gives err=%v, expected is_refused=%t", pattern, err, isRefused)
		}
	}
}

// A task that lacks memory waits 2 s for it, in vain if its own request holds that memory.
func TestPassesWaitForNoMemoryOfTheirOwnRequest(t *testing.T) {
	store, rows := newTestStore(), buildScrapes(4000, 100)
	for partRows := range slices.Chunk(rows, 1500) {
		if err := store.AddPart(false, blocktest.Build(testTenant, model.Metrics, partRows...)); err != nil {
			t.Fatal(err)
		}
	}
	ctx, request := scantest.NewControllerWithoutRefusals(t, 1<<20).Start(t.Context(), admission.Read, testTenant)
	defer request.Finish()
	uncached := query.NewEngine(query.Options{
		Transport: store, Catalog: store, Logs: store, Parts: store, CacheBytes: 1,
	})
	reader := newTestReader(NewEngine(uncached, Options{}))
	reader.memory, reader.compactsChunks = admission.NewAccount(ctx), true
	var statistics dispatch.Statistics
	_, _, err := reader.Evaluate(dispatch.WithStatistics(ctx, &statistics), "sum(sum_over_time(m[2h]))",
		Steps{Start: 5e6, End: 5e6}, 0)
	if rowCount := statistics.Get(dispatch.CounterScannedRows); !model.HasCode(err, model.CodeTooLarge) ||
		rowCount > 2*int64(len(rows)) {
		t.Errorf("err=%v after row_count=%d, expected CodeTooLarge within two scans of %d rows", err, rowCount, len(rows))
	}
}

// Interleaved parts of regular series need several passes, and merged ones one. Irregular series fill the rest.
func TestPassesGiveEachSeriesOnce(t *testing.T) {
	const text = "sum_over_time(m[2h])"
	answerCount := 0
	for seed := range *differentialSeedCount {
		random := rand.New(rand.NewPCG(seed, 15))
		var rows []blocktest.Row
		for series, irregularCount := 0, random.IntN(15_000); len(rows) < 40_000; series++ {
			isIrregular := len(rows) < irregularCount
			for scrape := range 1 + random.IntN(2000) {
				row := blocktest.Row{"time": (1 + scrape) * 1e9, "name": "m", "attr.code": series,
					"value": float64(scrape * 1_234_567_890_123)}
				if isIrregular {
					row["value"] = random.Float64()
				}
				rows = append(rows, row)
			}
		}
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		store := newTestStore()
		for partRows := range slices.Chunk(rows, 400) {
			if err := store.AddPart(false, blocktest.Build(testTenant, model.Metrics, partRows...)); err != nil {
				t.Fatal(err)
			}
		}
		var results []string
		for _, engine := range []*Engine{newRowEngine(rows), newTestEngine(store)} {
			controller := admission.NewController(admission.Options{MemoryBytes: 4 * 2 * reservationStepBytes})
			ctx, request := controller.Start(t.Context(), admission.Read, testTenant)
			reader := newTestReader(engine)
			reader.memory, reader.compactsChunks = admission.NewAccount(ctx), true
			value, _, err := reader.Evaluate(ctx, text, Steps{Start: 5e6, End: 5e6}, 0)
			results = append(results, formatResult(&promql.Result{Value: value, Err: err}))
			request.Finish()
		}
		if results[0] != results[1] {
			t.Errorf("seed=%d gives %.200q, and in interleaved parts %.200q", seed, results[0], results[1])
		} else if results[0] != "error" {
			answerCount++
		}
	}
	if answerCount == 0 {
		t.Error("every seed gives an error")
	}
}
