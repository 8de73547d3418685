package investigate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

func drawOne[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// drawIrregularRow returns a record with repeated and cyclic IDs, extreme numbers and unusual text. isLate changes the
// distributions, so that every step has anomalies to work on.
func drawIrregularRow(random *rand.Rand, signal model.Signal, isLate bool) blocktest.Row {
	row := blocktest.Row{
		"service": drawOne(random, "a", "b", "c"), "host": drawOne(random, "", "h1", "h2"),
		"version": drawOne(random, "", "v1"),
	}
	if isLate {
		row["version"] = drawOne(random, "v1", "v2")
	}
	switch signal {
	case model.Traces:
		row["trace_id"], row["span_id"], row["parent_span_id"] = bytes.Repeat([]byte{byte(random.IntN(200))}, 16),
			random.IntN(6), random.IntN(6)
		row["kind"], row["name"], row["attr.peer.service"] = random.IntN(6), drawOne(random, "", "(\xff", "GET /1"),
			drawOne[any](random, "a", "b", "", "db", 7)
		row["duration_ns"], row["attr.merchant"] = drawOne[int64](random, 0, -5, 1e6),
			drawOne[any](random, "m", 1<<60, true, 1.5, []any{1})
		if isLate {
			row["status"], row["duration_ns"] = random.IntN(3), drawOne[int64](random, 1e9, math.MaxInt64)
		}
	case model.Logs:
		row["body"] = drawOne[any](random, "", "ready", map[string]any{"key": 1}, nil)
		if isLate {
			row["body"], row["severity_number"] = drawOne[any](random, "call to b failed \xff", 5, "\x00"),
				random.IntN(24)
		}
	case model.Metrics:
		row["name"], row["kind"], row["temporality"] = drawOne(random, "cpu", "errors", "", "latency"),
			block.MetricKind(random.IntN(3)), block.Temporality(random.IntN(3))
		row["monotonic"], row["value"], row["count"] = true, drawOne[any](random, 0, 1.5, math.NaN()), random.IntN(3)
		if isLate {
			row["value"] = drawOne[any](random, math.MaxFloat64, -math.MaxFloat64, math.Inf(1), int64(math.MaxInt64),
				1e6)
		}
	}
	return row
}

func TestAnalyzeIsDeterministicOnIrregularData(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			fleet := testFleet{window: drawOne(random, time.Nanosecond, 3*time.Second, 40*time.Second, 4*time.Minute,
				20*time.Minute, 30*time.Hour)}
			for _, signal := range model.Signals {
				for range drawOne(random, 0, 3, 1000, 1000) {
					timeNanos := testStart + random.Int64N(2*int64(fleet.window))
					row := drawIrregularRow(random, signal, timeNanos >= fleet.getOnset())
					row["time"] = timeNanos
					fleet.rows[signal] = append(fleet.rows[signal], row)
				}
			}
			request := fleet.newRequest(drawOne(random, "", "a"))
			request = drawOne(random, request, request, request, Request{Service: request.Service},
				Request{Current: request.Baseline, Baseline: request.Current},
				Request{Current: request.Current, Baseline: request.Current})
			var encodings [2][]byte
			for index, blockRowCount := range []int{math.MaxInt32, 61} {
				result, err := fleet.newEngine(blockRowCount).Analyze(t.Context(), fleet.getSnapshot(), request)
				if err == nil {
					encodings[index], err = json.Marshal(result)
				}
				if err != nil {
					t.Fatal(err)
				}
				for _, rows := range fleet.rows {
					random.Shuffle(len(rows), func(left, right int) {
						rows[left], rows[right] = rows[right], rows[left]
					})
				}
			}
			if !bytes.Equal(encodings[0], encodings[1]) {
				t.Errorf("the result depends on the order of the rows:\n%s\n%s", encodings[0], encodings[1])
			}
		})
	}
}

func TestAHighCardinalityMetricDoesNotHideAnExhaustedResource(t *testing.T) {
	fleet := testFleet{window: time.Minute, signals: []model.Signal{model.Metrics}}
	fleet.getGauges = changeGauge("cart", "cpu_percent", func(time.Duration) float64 { return 98 })
	fleet.generateRows()
	for index := range 10_000 {
		fleet.rows[model.Metrics] = append(fleet.rows[model.Metrics],
			blocktest.Row{
				"time": testStart + 10*second, "service": "cart", "name": "balance", "attr.account": index, "value": 1,
			})
	}
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), "cart resource map[]")
}

func TestFormatMarkdownEscapesTelemetryText(t *testing.T) {
	result := report.Result{Summary: "<script>|[link](x)\n# heading"}
	markdown, expected := string(report.FormatMarkdown(&result)), `&lt;script&gt;\|\[link\](x) # heading`
	if !strings.Contains(markdown, expected) {
		t.Errorf("markdown=%q lacks %q", markdown, expected)
	}
}
