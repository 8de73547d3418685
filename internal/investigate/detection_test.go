package investigate

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeFindsADependencyWhoseDelayTheRequestsDilute(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for seconds := range data.generateTimes(-600, 0, 5) {
		callSeconds := selectValue(seconds > -150, 0.05, 0.02) * math.Exp(0.4*data.NormFloat64()) * float64(data.IntN(2))
		request := data.addSpan(instance, nil, newHTTPSpan("POST /pay", semconv.KindServer, 200), seconds, seconds+callSeconds+0.006)
		if callSeconds > 0 {
			call := newHTTPSpan("POST", semconv.KindClient, 200)
			call["attr.peer.service"] = "mail-relay"
			data.addSpan(instance, request, call, seconds, seconds+callSeconds)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "mail-relay dependency map[]")
}

func TestAnalyzeTakesOnlyAdditionalInvalidRequestsForHarmless(t *testing.T) {
	for name, testCase := range map[string]struct {
		status       int
		isAdditional bool
	}{"crawler": {404, true}, "rate limit": {429, true}, "usual requests": {401, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, 0, 4) {
				hop, isSelected := data.drawHop("payments", 2, 0), data.IntN(2) == 0
				if isSelected && seconds > -200 {
					hop.status = testCase.status
				} else if isSelected && testCase.isAdditional {
					continue
				}
				data.addRequest(seconds, hop)
			}
			if result := data.analyze(t, Request{}); (result.Verdict == report.VerdictNoAnomaly) != (name == "crawler") {
				t.Errorf("verdict=%s summary=%q", result.Verdict, result.Summary)
			}
		})
	}
}

func TestAnalyzeTakesNoRewordedErrorForANewOne(t *testing.T) {
	t.Parallel()
	for _, isReworded := range []bool{true, false} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1200, 0, 1) {
			instance := testInstance{service: "payments", version: selectValue(seconds > -300, "v2", "v1")}
			if data.addRequest(seconds, testHop{testInstance: instance}); seconds > -300 {
				data.addLog(instance, seconds, "geocoder returned no match", true)
			}
			if seconds <= -300 || !isReworded {
				data.addLog(instance, seconds, "address could not be normalized", true)
			}
		}
		if result := data.analyze(t, Request{}); (result.Verdict == report.VerdictNoAnomaly) != isReworded {
			t.Errorf("is_reworded=%t: summary=%q", isReworded, result.Summary)
		}
	}
}

func TestAnalyzeTakesASlowOperationForHarmlessOnlyIfItIsAnAddition(t *testing.T) {
	t.Parallel()
	for earlierName, expected := range map[string]string{"POST /pay": "", "POST /v1/export": paymentsCause} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-900, 0, 3) {
			hop := data.drawHop("payments", 2, 0)
			if isExport := data.IntN(4) == 0; isExport && seconds > -300 {
				hop.name, hop.ownMillis = "POST /exports", 400
			} else if isExport {
				hop.name = earlierName
			}
			data.addRequest(seconds, hop)
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

func TestAnalyzeTakesNoErrorLogsThatFollowARequestCounterForHarm(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	data.addCounter(instance, -1500, requestCounter, func(seconds float64) float64 { return selectValue(seconds > -300, 500.0, 100) })
	for seconds := range data.generateTimes(-1500, 0, 2) {
		if seconds > -300 || data.IntN(5) == 0 {
			data.addLog(instance, seconds, "coupon lookup failed", true)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeEndsTheDilutedFailuresOfACallerWithThoseOfItsCallee(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for service, failureInterval := range map[string]int{"payments": 1, "gateway": 3} {
		for _, status := range []string{"200", "500"} {
			labels := blocktest.Row{"name": "http_requests_total", "attr.code": status}
			data.addCounter(testInstance{service: service}, -1500, labels, func(seconds float64) float64 {
				hasFailure := -600 < seconds && seconds < -70 && int(-seconds/10)%failureInterval == 0
				return selectValue(status == "200", 20, selectValue(hasFailure, selectValue(service == "payments", 10.0, 1), 0))
			})
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

// The data of each case is also that of a harmless change, so the report names no cause, but must state its doubt.
func TestAnalyzeStatesWhatTheDataCannotDecide(t *testing.T) {
	for expected, generate := range map[string]func() *testTelemetry{
		"too few to tell a fault from chance": func() *testTelemetry { return newFewBadRequests(3) },
		"can be skipping a step":              newOldPartlySkippedStep,
		"a fault that has recurred":           newRelapseOfALongLoss,
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			if result := generate().analyze(t, Request{}); !strings.Contains(strings.Join(result.Gaps, " "), expected) {
				t.Errorf("gaps=%q summary=%q", result.Gaps, result.Summary)
			}
		})
	}
}

func TestAnalyzeFindsAChangeAsLargeAsTheStatedLimit(t *testing.T) {
	const caseCount, minFoundCount = 6, 5
	limits := regexp.MustCompile(
		`payments had at most .* change was ([0-9.]+) points more failures(?:,| or) ([0-9.]+) times the latency`)
	for _, rate := range []float64{0.2, 3} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			analyze := func(seed uint64, addedShare, latencyRatio float64) *report.Result {
				data := newSeededTelemetry(seed)
				for seconds := range data.generateTimes(-1200, 0, rate) {
					hop := data.drawHop("payments", 2, 0.01+selectValue(seconds > -300, addedShare, 0))
					hop.ownMillis = 200 * math.Exp(0.6*data.NormFloat64()) * selectValue(seconds > -300, latencyRatio, 1)
					data.addRequest(seconds, hop)
				}
				return data.analyze(t, Request{})
			}
			var foundCounts [2]int
			for seed := range uint64(caseCount) {
				var points, ratio float64
				summary := analyze(seed, 0, 1).Summary
				if _, err := fmt.Sscan(limits.ReplaceAllString(limits.FindString(summary), "$1 $2"), &points,
					&ratio); err != nil {
					t.Fatalf("summary=%q states no limits", summary)
				}
				foundCounts[0] += len(analyze(seed, points/100, 1).Causes)
				foundCounts[1] += len(analyze(seed, 0, ratio).Causes)
			}
			if min(foundCounts[0], foundCounts[1]) < minFoundCount {
				t.Errorf("found_counts=%v of %d failures and delays, expected at least %d", foundCounts, caseCount, minFoundCount)
			}
		})
	}
}

func TestAnalyzeFindsTheRelapseOfALongLossThatBeganInTheData(t *testing.T) {
	t.Parallel()
	data := newVaryingTraffic(true, -9000, func(seconds float64) float64 {
		return selectValue(seconds < -6600 || -1200 < seconds && seconds < -300, 1, 0.2)
	})
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}

func TestAnalyzeTakesNoPauseOfARareOperationForASkippedStep(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	addRequest := func(seconds float64, name string, recordCount int) {
		span := data.addRequest(seconds, testHop{testInstance: instance, name: name})
		for range recordCount {
			data.addRow(model.Logs, instance, seconds, blocktest.Row{"body": name + " step done", "trace_id": span["trace_id"]})
		}
	}
	for seconds := range data.generateTimes(-600, 0, 2) {
		addRequest(seconds, "pay", 1)
	}
	for seconds := -595.0; seconds < -100; seconds += 10 {
		addRequest(seconds, "refund", 6)
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoIntervalBetweenRarePointsForASilence(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(1, -1800)
	for seconds := -1700.0; seconds < 0; seconds += 300 {
		for index := range 4 {
			data.addRow(model.Metrics, testInstance{service: "payments", index: index}, seconds+10*float64(index),
				blocktest.Row{"name": "process.cpu.utilization", "value": 0.1})
		}
	}
	if result := data.analyze(t, Request{}); result.Verdict != report.VerdictNoAnomaly {
		t.Errorf("verdict=%s summary=%q", result.Verdict, result.Summary)
	}
}

func TestAnalyzeFindsFourFailuresAfterAFewSuccessfulRequests(t *testing.T) {
	t.Parallel()
	checkCauses(t, newFewBadRequests(4).analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeTakesNoErrorLogsThatRoughlyFollowSampledRequestsForHarm(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for seconds := -1500.0; seconds < 0; seconds += selectValue(seconds > -300, 1.0, 3) {
		data.addRequest(seconds, testHop{testInstance: instance})
	}
	for seconds := -1500.0; seconds < 0; seconds += selectValue(seconds > -300, 0.18, 1) {
		data.addLog(instance, seconds, "coupon lookup failed", true)
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

// The detectors reuse their memory, so each service is examined before and after the others.
func TestFindingsDependOnlyOnTheCellsOfTheirService(t *testing.T) {
	t.Parallel()
	data := newFlappingCallee(1, -600, 30)
	data.addCounter(testInstance{service: "orders"}, -1500, requestCounter, func(seconds float64) float64 { return selectValue(seconds > -200, 10.0, 100) })
	for seconds := range data.generateTimes(-1500, 0, 1) {
		data.addLog(testInstance{service: "fraud"}, seconds, "model was loaded", seconds > -200)
	}
	r := reader{data.newEngine(), getTelemetrySnapshot()}
	task := servicesTask{Layout: detailPrecision.layOutCells(windowPair{current: model.TimeRange{Start: convertSeconds(-300), End: telemetryEnd}})}
	encodedFindings := map[string]string{}
	for _, service := range []string{"payments", "fraud", "orders", "fraud", "payments", "orders"} {
		task.Services = []string{service}
		err := r.Rollups.Visit(t.Context(), r.snapshot, task.buildRequest(summary.Health|optionalTables), func(rollups *summary.Summary) error {
			cells := fmt.Sprint(*rollups)
			findings := reader{snapshot: r.snapshot}.findSymptoms(task.Layout.buildTimeline(), task, rollups)
			encoded, err := cbor.Marshal(findings)
			if expected := cmp.Or(encodedFindings[service], string(encoded)); string(encoded) != expected ||
				len(findings.Symptoms) == 0 || fmt.Sprint(*rollups) != cells {
				t.Errorf("service=%s has symptom_count=%d, other findings than before, or changed cells", service, len(findings.Symptoms))
			}
			encodedFindings[service] = string(encoded)
			return err
		})
		if err != nil || encodedFindings[service] == "" {
			t.Fatalf("service=%s has no findings: %v", service, err)
		}
	}
}
