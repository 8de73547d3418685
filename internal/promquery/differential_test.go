package promquery

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

var differentialSeedCount = flag.Uint64("differential-seeds", 2, "The number of data sets to compare with Prometheus.")

// grammar has the expansions of each symbol. The first ones of VECTOR do not recur. No expansion amplifies the last bit
// of a sum, or selects among equal values, because Prometheus's own result would then depend on map order.
var grammar = map[string][]string{
	"VECTOR": {
		"SELECTOR MODIFIER", "FUNCTION(SELECTOR[RANGE] MODIFIER)",
		"AGGREGATION GROUPING (RATE(COUNTER[RANGE] MODIFIER))",
		"RATE(COUNTER[RANGE] EXTENSION MODIFIER)", "ORDERED", "histogram_quantile(0.371, BUCKETS)",
		"histogram_fraction(0, 1.5, BUCKETS)", "histogram_count(sum GROUPING (RATE(size[RANGE] MODIFIER)))",
		"timestamp(SELECTOR MODIFIER)", `count_values("value", sent_total MODIFIER % 3)`, "vector(time())",
		"histogram_sum(OVER_TIME(size[RANGE] MODIFIER))",

		"AGGREGATION GROUPING (VECTOR)", "OVER_TIME((VECTOR)[RANGE:STEP] MODIFIER)", "info(VECTOR)", "(VECTOR) * 3",
		"(VECTOR) > 0.371", "(VECTOR) SET_OPERATOR (VECTOR)", "-(VECTOR)", "absent(VECTOR)", "timestamp(VECTOR)",
		"sum by (job, instance) (VECTOR) + on (job, instance) max by (job, instance) (VECTOR)",
		"info(sum by (job, instance) (VECTOR), INFO_SELECTOR)", `label_replace(VECTOR, "copy", "$1", "job", "(.*)")`,
	},
	"FURTHER": {
		"WINDOW_FUNCTION(SELECTOR[RANGE] MODIFIER)", "AGGREGATION GROUPING (WINDOW_FUNCTION(COUNTER[RANGE] MODIFIER))",
		"STATISTIC GROUPING (load MODIFIER)", "quantile GROUPING (0.371, RATE(COUNTER[RANGE] MODIFIER))",
		"quantile_over_time(0.371, SELECTOR[RANGE] MODIFIER)", "predict_linear(load[RANGE] MODIFIER, 60)",
		"AGGREGATION GROUPING (SELECTOR MODIFIER)", "clamp(load MODIFIER, 0.25, 0.75)", "load MODIFIER > bool 0.5",
		"load MODIFIER * on (job) group_left () count by (job) (SELECTOR MODIFIER)",
		"load MODIFIER * scalar(count(SELECTOR MODIFIER))", `label_join(VECTOR, "copy", "-", "job", "code")`,
		"count by (job, code) (SELECTOR MODIFIER) + fill (0) count by (job, code) (SELECTOR MODIFIER)",
		"histogram_quantile(QUANTILE, BUCKETS)", "histogram_avg(sum GROUPING (size MODIFIER) * 2)",
		"histogram_quantile(QUANTILE, sum by (le) (latency_bucket{le!~\"BOUND\"} MODIFIER))",
		"histogram_stddev(RATE(size[RANGE] MODIFIER))", "WINDOW_FUNCTION((COUNTER MODIFIER)[RANGE:STEP])",
		"RATE(sum by (job) (COUNTER MODIFIER)[RANGE:STEP])", "sum GROUPING (COUNTER EXTENSION MODIFIER)",
	},
	"WINDOW_FUNCTION": {
		"deriv", "min_over_time", "sum_over_time", "stddev_over_time", "stdvar_over_time", "first_over_time",
		"mad_over_time", "ts_of_max_over_time", "ts_of_last_over_time", "irate", "idelta", "delta", "resets", "changes",
	},
	"STATISTIC": {"stddev", "stdvar"},
	"QUANTILE":  {"0", "0.371", "1", "-1", "2", "NaN"},
	"BOUND":     {"2", ".Inf", "0.5|2"},
	// The order of these is specified in an evaluation of one step.
	"ORDERED": {
		"sort_desc(load MODIFIER)", "sort(load MODIFIER) or on () vector(0)", "topk(3, load MODIFIER * 2)",
		"sort_desc(max by (instance) (load MODIFIER)) or vector(0)", "bottomk(2, max_over_time(load[RANGE] MODIFIER))",
	},
	"BUCKETS": {
		"sum by (le, job) (RATE(latency_bucket[RANGE] MODIFIER))", "latency_bucket MODIFIER",
		"RATE(size[RANGE] MODIFIER)",
	},
	"SELECTOR": {
		"load", "COUNTER", "pause", `pause{quantile="0.99"}`, `load{instance=~"C:|h0"}`, `load{key_a="1e-7"}`,
		"target_info", `{job="s1",code=""}`, `{__name__=~"target.*|load"}`,
	},
	"COUNTER":       {"sent_total", `sent_total{job="s0"}`, "latency_count", `latency_bucket{le!="2"}`, "pause_count"},
	"INFO_SELECTOR": {`{release=~".+"}`, `{__name__=~".+_info"}`},
	"FUNCTION": {
		"RATE", "irate", "delta", "idelta", "resets", "changes", "avg_over_time", "count_over_time", "last_over_time",
		"max_over_time", "present_over_time", "absent_over_time",
	},
	"RATE":         {"rate", "increase"},
	"OVER_TIME":    {"last_over_time", "max_over_time", "count_over_time", "sum_over_time"},
	"AGGREGATION":  {"sum", "sum", "avg", "min", "max", "count", "group"},
	"GROUPING":     {"", "by (job, instance)", "by (release, __name__)", "without (code, instance)"},
	"SET_OPERATOR": {"or", "and on (job)", "unless on (instance)"},
	"MODIFIER":     {"", "", "", "", "offset 4m", "offset -70s", "@ 900", "@ end()", "@ 1300 offset 1m"},
	"EXTENSION":    {"anchored", "smoothed"},
	"RANGE":        {"30s", "1m", "150s", "4m"},
	"STEP":         {"20s", "1m", "4m", ""},
}

var grammarSymbol = regexp.MustCompile(`[A-Z_]{4,}`)

func drawExpression(random *rand.Rand, text string, depth int) string {
	const leafCount = 12
	return grammarSymbol.ReplaceAllStringFunc(text, func(symbol string) string {
		expansions := grammar[symbol]
		if symbol == "VECTOR" && depth <= 0 {
			expansions = expansions[:leafCount]
		} else if symbol == "VECTOR" {
			expansions = expansions[leafCount:]
		}
		return drawExpression(random, expansions[random.IntN(len(expansions))], depth-1)
	})
}

// drawSteps returns an instant, or a range whose end need not be a step, and which can have only one.
func drawSteps(random *rand.Rand) Steps {
	start := (firstExportSeconds + random.Int64N(endExportSeconds-firstExportSeconds)) * 1000
	return []Steps{
		{Start: start, End: start}, {Start: start, End: start, Interval: 1},
		{Start: start, End: start + 200_000, Interval: 300_000}, {Start: start, End: start + 200_000, Interval: 45_000},
	}[random.IntN(4)]
}

func evaluateInPrometheus(t *testing.T, engine *Engine, source storage.Queryable, text string, steps Steps) string {
	reference := promql.NewEngine(promql.EngineOpts{
		MaxSamples: maxSampleCount, Timeout: time.Hour, Parser: engine.parser, EnableAtModifier: true,
		EnableNegativeOffset: true, NoStepSubqueryIntervalFn: func(int64) int64 { return 60_000 },
	})
	start, end := time.UnixMilli(steps.Start), time.UnixMilli(steps.End)
	preparedQuery, err := reference.NewInstantQuery(t.Context(), source, nil, text, start)
	if steps.Interval > 0 {
		preparedQuery, err = reference.NewRangeQuery(t.Context(), source, nil, text, start, end,
			time.Duration(steps.Interval)*time.Millisecond)
	}
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return formatResult(preparedQuery.Exec(t.Context()))
}

// formatResult returns a line for each series, in their order, and for each kind of annotation.
func formatResult(result *promql.Result) string {
	if result.Err != nil {
		return "error"
	}
	notes := slices.Sorted(maps.Keys(result.Warnings))
	return strings.ReplaceAll(strings.ReplaceAll(result.Value.String(), "=>\n", "=> "), "]\n", "]\t") + "\t" +
		strings.Join(notes, "\t")
}

var decimalNumber = regexp.MustCompile(`-?\d+(\.\d+)?(e[-+]\d+)?`)

// areSimilar reports whether two texts differ only in the rounding of their numbers.
func areSimilar(a, b string) bool {
	return decimalNumber.ReplaceAllString(a, "0") == decimalNumber.ReplaceAllString(b, "0") &&
		slices.EqualFunc(decimalNumber.FindAllString(a, -1), decimalNumber.FindAllString(b, -1),
			func(a, b string) bool {
				first, _ := strconv.ParseFloat(a, 64)
				second, _ := strconv.ParseFloat(b, 64)
				return math.Abs(first-second) <= 1e-9*max(1, math.Abs(first))
			})
}

func sortLines(text string) string {
	return strings.Join(slices.Sorted(strings.SplitSeq(text, "\t")), "\n")
}

// The reference is Prometheus's translator, database and engine. All layouts must also agree in every bit.
func TestRandomQueriesAgreeWithPrometheus(t *testing.T) {
	for seed := range *differentialSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 6))
			exports := drawExports(t, random)
			reference, engines := newPrometheusStorage(t, exports), newLayoutEngines(t, random, exports)
			for index := range 900 {
				text, steps := drawExpression(random, "VECTOR", index%3), drawSteps(random)
				isOrdered := index%10 == 0
				if index >= 600 && !isOrdered {
					text, steps.Interval = drawExpression(random, "FURTHER", 1), steps.Interval/3*2
					steps.End = steps.Start + min(steps.End-steps.Start, 10*steps.Interval)
				} else if isOrdered {
					text = drawExpression(random, []string{"ORDERED", "limitk(1, (ORDERED) * 2)"}[index/10%2], 0)
					steps.End = steps.Start
				}
				var results []string
				for layout, engine := range engines {
					reader := newTestReader(engine)
					reader.compactsChunks = layout == index%4
					value, notes, err := reader.Evaluate(t.Context(), text, steps, 0)
					results = append(results, formatResult(&promql.Result{Value: value, Warnings: notes, Err: err}))
				}
				if results = slices.Compact(results); len(results) > 1 {
					t.Errorf("%s at %+v depends on the layout:\n%.600s\n%.600s", text, steps, results[0], results[1])
				}
				actual, expected := results[0], evaluateInPrometheus(t, engines[0], reference, text, steps)
				if !isOrdered && steps.Interval == 0 {
					actual, expected = sortLines(actual), sortLines(expected)
				}
				if !areSimilar(actual, expected) {
					t.Errorf("%s at %+v:\n%.600s\nexpected:\n%.600s", text, steps, actual, expected)
				}
			}
		})
	}
}

func TestListingsAgreeWithPrometheus(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 7))
	exports := drawExports(t, random)
	reference, engines := newPrometheusStorage(t, exports), newLayoutEngines(t, random, exports)
	for index := range 60 {
		selection := Selection{Start: drawSteps(random).Start}
		selection.End = selection.Start + random.Int64N(90_000)
		if index%4 == 0 {
			selection = Selection{End: 2 * endExportSeconds * 1000}
		}
		matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, nameLabel, "")}
		if index%3 > 0 {
			selection.Selectors, _ = engines[0].parser.ParseMetricSelectors(
				[]string{drawExpression(random, "SELECTOR", 0)})
			matchers = selection.Selectors[0]
		}
		querier, err := reference.Querier(selection.Start, selection.End)
		if err != nil {
			t.Fatal(err)
		}
		var expected []labels.Labels
		for set := querier.Select(t.Context(), true, nil, matchers...); set.Next(); {
			if set.At().Iterator(nil).Next() != chunkenc.ValNone { // Prometheus's own listings select whole chunks.
				expected = append(expected, set.At().Labels())
			}
		}
		querier.Close()
		for layout, engine := range engines {
			reader := newTestReader(engine)
			reader.compactsChunks = layout == index%4
			checkListings(t, reader, selection, expected)
		}
	}
}
