package investigate

import (
	"context"
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeTakesNoPauseOfChronicFailuresForTheBaseline(t *testing.T) {
	for _, pauseStart := range []float64{-960, -780, -660, -420} {
		t.Run(fmt.Sprint(pauseStart), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(pauseStart-600, 0, 10) {
				isPaused := pauseStart < seconds && seconds < pauseStart+100
				data.addRequest(seconds, data.drawHop("payments", 1, selectValue(isPaused, 0, 0.04)))
			}
			checkCauses(t, data.analyze(t, Request{Service: "payments"}), "")
		})
	}
}

func TestAnalyzeFindsARelapseOfAFewFailures(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3600, 0, 5) {
		isOutage := -1800 < seconds && seconds < -600 || seconds > -420
		data.addRequest(seconds, data.drawHop("payments", 1, selectValue(isOutage, 0.06, 0)))
	}
	checkCauses(t, data.analyze(t, Request{Service: "payments"}), paymentsCause)
}

func TestAnalyzeTakesNoBackoffForARecovery(t *testing.T) {
	for idleSeconds, expected := range map[float64]string{50: paymentsCause, 150: paymentsCause, 600: ""} {
		t.Run(fmt.Sprint(idleSeconds), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1500, 0, 8) {
				hop := data.drawHop("payments", 1, selectValue(seconds > -idleSeconds-60, 1.0, 0))
				if data.IntN(4) > 0 {
					hop.name, hop.status = "GET /status", 200
				} else if seconds > -idleSeconds {
					continue
				}
				data.addRequest(seconds, hop)
			}
			checkCauses(t, data.analyze(t, Request{Service: "payments"}), expected)
		})
	}
}

func TestAnalyzeDistinguishesABackoffFromAFailover(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1200, 0, 2) {
			hop := data.drawHop("payments", 1, 0)
			request, isIdle := data.addRequest(seconds, hop), seconds > -100
			call := newHTTPSpan("POST", semconv.KindClient, selectValue(seconds > -220 && !isIdle, 500, 200))
			call["attr.server.address"] = selectValue(isIdle, "b.example.com", "a.example.com")
			if hasFailover || !isIdle {
				data.addSpan(hop.testInstance, request, call, seconds+0.001, seconds+0.005)
			}
		}
		if result := data.analyze(t, Request{}); (result.Verdict == report.VerdictNoAnomaly) != hasFailover {
			t.Errorf("has_failover=%t has verdict=%s and summary=%q", hasFailover, result.Verdict, result.Summary)
		}
	}
}

// analyzeWithCoverage investigates entry.Service, and returns the verdict.
func (d *testTelemetry) analyzeWithCoverage(t *testing.T, entry coverage.Coverage) string {
	t.Helper()
	engine := d.newEngine()
	engine.GetCoverage = func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage, error) {
		return []coverage.Coverage{entry}, nil
	}
	result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), Request{Service: entry.Service})
	if err != nil {
		t.Fatal(err)
	}
	return result.Verdict
}

func TestPauseBetweenRunsOfAJobIsNoLossOfRequests(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index, start := range []float64{-1350, -750, -150} {
		for seconds := range data.generateTimes(start, min(start+400, 0), 2) {
			data.addRequest(seconds, testHop{testInstance: testInstance{service: "job", index: index}})
		}
	}
	entry := coverage.Coverage{Service: "job", Signal: model.Traces, Complete: true}
	entry.ReplacedTimes = model.TimeRange{Start: convertSeconds(-950), End: convertSeconds(-350)}
	if verdict := data.analyzeWithCoverage(t, entry); verdict != report.VerdictNoAnomaly {
		t.Errorf("verdict=%s, expected %s", verdict, report.VerdictNoAnomaly)
	}
}

func TestScaleDownDuringRisingDemandIsRetired(t *testing.T) {
	const hostCount, stopSeconds = 10, -300
	for expected, isCutOff := range map[string]bool{report.VerdictNoAnomaly: false, report.VerdictInconclusive: true} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data, stopTime := newTelemetry(), convertSeconds(stopSeconds)
			for seconds := -1500.0; seconds < 0; seconds += data.ExpFloat64() / (30 * math.Pow(1.06, seconds/300)) {
				hop := data.drawHop("tax", selectValue(seconds < stopSeconds || isCutOff, hostCount, hostCount-1), 0)
				if seconds < stopSeconds || hop.index < hostCount-1 {
					data.addRequest(seconds, hop)
				}
			}
			verdict := data.analyzeWithCoverage(t, coverage.Coverage{
				Service: "tax", Signal: model.Traces, Status: coverage.StatusSilent, SilentCount: 1,
				CoveredThrough: stopTime, DeliveredThrough: stopTime, LastSilentTime: stopTime,
				CoveredWithoutSilent: math.MaxInt64, DeliveredWithoutSilent: math.MaxInt64,
				Silent: []coverage.SourceProgress{{Source: "tax-9", Host: "tax-9", Watermark: stopTime}},
			})
			if verdict != expected {
				t.Errorf("is_cut_off=%t has verdict=%s, expected %s", isCutOff, verdict, expected)
			}
		})
	}
}

func TestSlowerRunOfAJobIsNoLossOfRequests(t *testing.T) {
	for _, runSeconds := range []float64{150, 400} {
		t.Run(fmt.Sprint(runSeconds), func(t *testing.T) {
			t.Parallel()
			data, period := newTelemetry(), runSeconds+200
			for index, rate := range []float64{10, 10, 10, 6} {
				start := -140 - period*float64(3-index)
				for seconds := range data.generateTimes(start, min(start+runSeconds, 0), rate) {
					data.addRequest(seconds, testHop{testInstance: testInstance{service: "job", index: index}})
				}
			}
			entry := coverage.Coverage{Service: "job", Signal: model.Traces, Complete: true}
			entry.ReplacedTimes = model.TimeRange{Start: convertSeconds(-340 - period), End: convertSeconds(-340)}
			if verdict := data.analyzeWithCoverage(t, entry); verdict != report.VerdictNoAnomaly {
				t.Errorf("verdict=%s, expected %s", verdict, report.VerdictNoAnomaly)
			}
		})
	}
}
