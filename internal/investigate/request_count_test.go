package investigate

import (
	"math"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// checkRequestCount expects a cause with rate requests a second, of which 30% fail.
func checkRequestCount(t *testing.T, data *testTelemetry, rate, tolerance float64) {
	t.Helper()
	snapshot := getTelemetrySnapshot()
	snapshot.Epoch.ClusterVersion = model.Version060
	result, err := data.newEngine().Analyze(t.Context(), snapshot, Request{})
	if err != nil || len(result.Causes) != 1 {
		t.Fatalf("result=%+v err=%v, expected one cause", result, err)
	}
	chain := result.Causes[0].Chain
	count, share := chain[len(chain)-1].Requests, result.Symptoms[0].Figure.Current
	expected := rate * count.Window.End.Sub(count.Window.Start).Seconds()
	for _, ratio := range []float64{float64(count.Total) / expected, float64(count.Failed) / (0.3 * expected), share / 0.3} {
		if math.Abs(ratio-1) > tolerance {
			t.Fatalf("count=%+v share=%v, expected total=%.0f, of which 30%% fail", count, share, expected)
		}
	}
}

func TestRequestCountsRespectCounterResets(t *testing.T) {
	for name, isReset := range map[string]func(hostIndex, scrapeIndex int) bool{
		"no reset":   func(int, int) bool { return false },
		"crash loop": func(_, scrapeIndex int) bool { return scrapeIndex%8 == 7 },
		"one reset":  func(hostIndex, scrapeIndex int) bool { return hostIndex == 0 && scrapeIndex == 30 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for index := range 3 {
				totals := map[string]float64{"200": 5_000_000, "500": 4000}
				for seconds := -1800 + index; seconds < 0; seconds += 15 {
					if seconds > -600 && isReset(index, (seconds+600)/15) {
						clear(totals)
					}
					failureCount := selectValue(seconds > -600, 90.0, 0)
					totals["200"], totals["500"] = totals["200"]+300-failureCount, totals["500"]+failureCount
					for _, code := range []string{"200", "500"} {
						data.addRow(model.Metrics, testInstance{service: "ledger", index: index}, float64(seconds), blocktest.Row{
							"name": "http_requests_total", "attr.code": code, "value": totals[code],
							"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true,
						})
					}
				}
			}
			checkRequestCount(t, data, 60, 0.05)
		})
	}
}

func TestRequestCountsRespectEachSamplingWeight(t *testing.T) {
	for name, getWeight := range map[string]func(hop testHop) int{
		"uniform":           func(testHop) int { return 8 },
		"by host":           func(hop testHop) int { return selectValue(hop.index == 0, 1, 8) },
		"all failures kept": func(hop testHop) int { return selectValue(hop.status == 500, 1, 8) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1500, 0, 40) {
				hop := data.drawHop("payments", 3, selectValue(seconds > -600, 0.3, 0))
				data.addSampledRequest(seconds, hop, getWeight(hop))
			}
			checkRequestCount(t, data, 40, 0.12)
		})
	}
}

func TestImpactHasTheLatestLevelOfAGrowingFailure(t *testing.T) {
	for name, hostIntervalSeconds := range map[string]float64{"release to all hosts": 0, "rolling release": 1200} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-17000, 0, 1) { // An evidence query covers about an hour.
				hop := data.drawHop("payments", 10, 0.002)
				if seconds >= -14000+hostIntervalSeconds*float64(hop.index) {
					hop.version, hop.status = "v2", selectValue(data.Float64() < 0.4, 500, 200)
				}
				data.addRequest(seconds, data.drawHop("shop", 4, 0), hop)
			}
			result := data.analyze(t, Request{Current: newTestWindow(-14000, 0), Baseline: newTestWindow(-17000, -14500)})
			if len(result.Symptoms) == 0 || math.Abs(result.Symptoms[0].Figure.Current-0.4) > 0.03 ||
				strings.Contains(result.Summary, ", and was ") != (hostIntervalSeconds > 0) {
				t.Errorf("summary=%q, expected a share of 40%%, and the earlier one only if that differs", result.Summary)
			}
		})
	}
}
