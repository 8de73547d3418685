package promquery

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// drawCounterRows returns 5 minutes of counters and histograms with resets, gaps and staleness markers, in time order.
func drawCounterRows(random *rand.Rand, modifyRow func(*rand.Rand, blocktest.Row)) (rows []blocktest.Row) {
	totals := make([]float64, 24)
	for seconds := 10; seconds <= 300; seconds += 10 {
		for series := range totals {
			totals[series] = math.Mod(totals[series]+50*random.Float64(), float64(200+100*series))
			total := int64(totals[series])
			row := blocktest.Row{
				"time": seconds*1e9 + series*123_456, "host": fmt.Sprint("h", series/4), "attr.code": series % 4,
				"name": "sent", "kind": block.Sum, "monotonic": true, "value": totals[series],
			}
			if series%2 == 0 {
				delete(row, "value")
				delete(row, "monotonic")
				row["name"], row["kind"], row["count"], row["sum"] = "latency", block.Histogram, 2*total, totals[series]
				row["bounds"], row["buckets"] = []float64{1, 2}, []int64{total, total % 700 / 2, total / 2}
			}
			if random.IntN(60) == 0 {
				row["flags"] = block.FlagNoRecordedValue
			}
			modifyRow(random, row)
			if random.IntN(60) > 0 {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

// evaluateInstant streams an aggregation of a rate, and reports whether it needed the samples.
func evaluateInstant(t *testing.T, engine *Engine, text string, steps Steps, loadsSamples bool) (string, bool) {
	t.Helper()
	e := newTestReader(engine).newEvaluation(0)
	expression, err := engine.parser.ParseExpr(text)
	if err != nil {
		t.Fatal(err)
	}
	aggregate := expression.(*parser.AggregateExpr)
	if call := aggregate.Expr.(*parser.Call); loadsSamples {
		_, err = e.loadRange(t.Context(), call, findPartitionableSelector(call), steps)
	}
	matrix, streamErr := e.streamAggregation(t.Context(), aggregate, steps)
	if err != nil || streamErr != nil {
		t.Fatalf("%s: %v, %v", text, err, streamErr)
	}
	return fmt.Sprint(matrix, e.annotations), len(e.loaded) > 0
}

func TestDigestsGiveTheResultsOfSamples(t *testing.T) {
	isLate := func(row blocktest.Row) bool { return row["time"].(int) > 150e9 }
	testCases := []struct {
		name         string
		needsSamples bool
		modifyRow    func(*rand.Rand, blocktest.Row)
	}{
		{"one source", false, func(*rand.Rand, blocktest.Row) {}},
		{"restarted process", true, func(_ *rand.Rand, row blocktest.Row) { row["resource.pid"] = isLate(row) }},
		{"spread over shards", false, func(random *rand.Rand, row blocktest.Row) {
			row["source"] = fmt.Sprint("@shared-", random.IntN(8))
		}},
		{"negative and NaN values", false, func(random *rand.Rand, row blocktest.Row) {
			if _, hasValue := row["value"]; hasValue && random.IntN(12) == 0 {
				row["value"] = []float64{math.NaN(), -5}[random.IntN(2)]
			} else if !hasValue && random.IntN(40) == 0 {
				row["buckets"] = []int64{-1, 5, math.MaxInt64}
			}
		}},
		{"repeated times", true, func(random *rand.Rand, row blocktest.Row) {
			row["time"] = row["time"].(int) - random.IntN(20)/19*10e9
		}},
		{"staleness marker in the millisecond of a sample", true, func(_ *rand.Rand, row blocktest.Row) {
			if timeNanos := row["time"].(int); timeNanos/1e9%70 == 0 {
				row["time"], row["flags"] = timeNanos-10e9+1, block.FlagNoRecordedValue
			}
		}},
		{"repeated bound", true, func(_ *rand.Rand, row blocktest.Row) {
			if row["bounds"] != nil {
				row["bounds"] = []float64{2, 2}
			}
		}},
		{"changed bounds", true, func(_ *rand.Rand, row blocktest.Row) {
			if row["bounds"] != nil && isLate(row) {
				row["bounds"] = []float64{0.5, 2}
			}
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			rows := blocktest.Build(testTenant, model.Metrics, drawCounterRows(random, testCase.modifyRow)...)
			mergedStore, mixedStore := newTestStore(), newTestStore(rows.Slice(rows.RowCount/2, rows.RowCount))
			if err := errors.Join(mergedStore.AddPart(false, rows),
				mixedStore.AddPart(false, rows.Slice(0, rows.RowCount/2))); err != nil {
				t.Fatal(err)
			}
			engines, neededSamples := []*Engine{newTestEngine(newTestStore(rows)), newTestEngine(mergedStore),
				newTestEngine(mixedStore)}, false
			for index := range 300 {
				text := fmt.Sprintf([]string{
					"sum by (instance, le) (rate(latency_bucket[%ds]))", `min(increase(latency_bucket{le!="1"}[%ds]))`,
					"sum by (instance, code) (increase(sent_total[%ds] offset 7s))", "max(rate(sent_total[%ds]))",
					"avg without (code) (rate(latency_sum[%ds]))", `count(rate(latency_bucket{le="+Inf"}[%ds]))`,
				}[index%6], 1+random.IntN(300))
				timeMillis := random.Int64N(400) * 1000
				steps := Steps{Start: timeMillis, End: timeMillis}
				if index >= 150 && index%6 != 4 { // A graph of a mean always reads samples.
					steps.Interval = 45_000 + random.Int64N(3)*random.Int64N(20)*5000
					steps.Start -= (1 + random.Int64N(8)) * steps.Interval
				}
				expected, _ := evaluateInstant(t, engines[0], text, steps, true)
				for engineIndex, engine := range engines {
					actual, hasLoaded := evaluateInstant(t, engine, text, steps, false)
					neededSamples = neededSamples || hasLoaded
					if actual != expected {
						t.Fatalf("%s at %d ms on engine_index=%d is\n%s\nexpected\n%s",
							text, timeMillis, engineIndex, actual, expected)
					}
				}
			}
			if neededSamples != testCase.needsSamples {
				t.Errorf("needed_samples=%t, expected %t", neededSamples, testCase.needsSamples)
			}
		})
	}
}

func TestSamplesReplaceDigestsThatExceedTheMemoryLimit(t *testing.T) {
	var rows []blocktest.Row
	for index := range 60 * 1000 { // Irregular times make each sample a segment.
		rows = append(rows, blocktest.Row{"time": (index/1000*3 + index/1000%2) * 1e9,
			"attr.code": index % 1000,
			"name":      "sent", "kind": block.Sum, "monotonic": true, "value": 1})
	}
	reader := newLimitedReader(t, newRowEngine(rows))
	actual, _, err := reader.Evaluate(t.Context(), "count(rate(sent_total[5m]))",
		Steps{Start: 200_000, End: 200_000}, 0)
	if expected := "{} => 1000 @[200000]"; err != nil || actual.String() != expected {
		t.Errorf("result=%v, error=%v; expected %s", actual, err, expected)
	}
}
