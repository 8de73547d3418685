package investigate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

var adjacentWindows = Request{Current: newTestWindow(-900, 0), Baseline: newTestWindow(-1800, -900)}

func TestAnalyzeFindsLostThroughputAgainstADistantBaseline(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		offsetHours, onset float64
		expected           string
	}{{24, -7200, "payments traffic map[]"}, {9, -1200, "payments traffic map[]"}, {9, -7200, ""}} {
		data, offset := newTelemetry(), 3600*testCase.offsetHours
		for _, times := range [][2]float64{{-offset - 900, -offset}, {-2400, 0}} {
			for seconds := range data.generateTimes(times[0], times[1], 4) {
				if seconds < testCase.onset || data.Float64() < 0.15 {
					data.addRequest(seconds, data.drawHop("payments", 4, 0))
				}
			}
		}
		result := data.analyze(t, Request{Current: newTestWindow(-900, 0),
			BaselineOffset: fmt.Sprint(testCase.offsetHours, "h")})
		if testCase.expected == "" { // The loss can be the time of day, or have begun before the recent records.
			checkInconclusive(t, result)
			if len(result.Causes) > 0 || len(result.Gaps) != 1 ||
				!strings.Contains(result.Gaps[0], "the rate of successful requests of payments was") {
				t.Errorf("causes=%q gaps=%q, expected no cause and only the gap of the rate", formatCauses(result), result.Gaps)
			}
		} else {
			checkCauses(t, result, testCase.expected)
		}
	}
}

func TestAnalyzeFindsAnEndedOrPartialLossInARequestCounter(t *testing.T) {
	t.Parallel()
	for remainingShare, end := range map[float64]float64{0: -120, 0.25: 0} {
		data := newTelemetry()
		data.addCounter(testInstance{service: "payments"}, -1800, requestCounter, func(seconds float64) float64 {
			return (600 + 25*data.NormFloat64()) * selectValue(-600 <= seconds && seconds < end, remainingShare, 1)
		})
		checkCauses(t, data.analyze(t, adjacentWindows), "payments traffic map[]")
	}
}

func TestAnalyzeFindsAnExhaustedResourceThatHasEndedOrWasNearItsLimit(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name             string
		usual, peak, end float64
		expected         string
	}{
		{"process.cpu.utilization", 0.5, 0.99, -120, "payments resource map[]"},
		{"process.cpu.utilization", 0.76, 0.99, 0, "payments resource map[]"},
		{"system.filesystem.utilization", 0.93, 1, 0, "payments resource map[]"},
		{"system.filesystem.utilization", 0.93, 0.94, 0, ""},
	} {
		data := newTelemetry()
		for seconds := -1791.0; seconds < 0; seconds += 10 {
			level := selectValue(-600 <= seconds && seconds < testCase.end, testCase.peak, testCase.usual)
			data.addRow(model.Metrics, testInstance{service: "payments"}, seconds,
				blocktest.Row{"name": testCase.name, "value": level - data.Float64()/1000})
		}
		checkCauses(t, data.analyze(t, adjacentWindows), testCase.expected)
	}
}

func TestAnalyzeFindsABacklogThatEndedInTheCurrentWindow(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addMessages("settlement", -1900, func(seconds float64) float64 {
		return selectValue(-780 < seconds && seconds < -420, 120, 0.05)
	})
	checkCauses(t, data.analyze(t, adjacentWindows), "settlement service map[]")
}

func TestAnalyzeFindsANamedSymptomWhoseFieldNoOtherRecordHas(t *testing.T) {
	t.Parallel()
	for _, usualShare := range []float64{0, 0.02} {
		data, request := newTelemetry(), adjacentWindows
		for seconds := range data.generateTimes(-1800, 0, 2) {
			hop := data.drawHop("payments", 2, 0)
			if data.Float64() < selectValue(seconds > -600, 0.4, usualShare) {
				hop.attributes = blocktest.Row{"attr.decline_code": "do_not_honor"}
			}
			data.addRequest(seconds, hop)
		}
		request.Symptom.Filter = []query.Filter{report.FilterEqual("attr.decline_code", "do_not_honor")}
		result := data.analyze(t, request)
		checkCauses(t, result, paymentsCause)
		checkFigure(t, result, usualShare, 0.4)
	}
}

// checkFigure compares the first figure of the first cause with the true levels.
func checkFigure(t *testing.T, result *report.Result, baseline, current float64) {
	t.Helper()
	if len(result.Causes) == 0 {
		t.Fatalf("summary=%q has no cause", result.Summary)
	}
	figure, tolerance := result.Causes[0].Figures[0], math.Abs(current-baseline)/4
	if math.Abs(figure.Baseline-baseline) > tolerance || math.Abs(figure.Current-current) > tolerance {
		t.Errorf("figure=%+v, expected baseline=%g current=%g", figure, baseline, current)
	}
}

func TestAnalyzeTestsTheTotalRateOfANamedCounter(t *testing.T) {
	t.Parallel()
	request := Request{Symptom: client.NamedSymptom{Metric: "captured_total"}}
	for finalCount, finalRate := range map[int]float64{8: 2000, 1: 1000} {
		data := newTelemetry()
		for index := range max(2, finalCount) {
			data.addCounter(testInstance{service: "payments", index: index}, selectValue(index < 2, -1800.0, -310),
				blocktest.Row{"name": "captured_total"}, func(seconds float64) float64 {
					if seconds < -300 {
						return 1000 + 30*data.NormFloat64()
					}
					return selectValue(index < finalCount, finalRate/float64(finalCount), 0)
				})
		}
		if result := data.analyze(t, request); (len(result.Causes) > 0) != (finalRate != 2000) {
			t.Errorf("final_count=%d final_rate=%g: summary=%q", finalCount, finalRate, result.Summary)
		}
	}
}

func TestAnalyzeTakesNoRareSeriesOfANamedCounterForAChange(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for currency, seconds := range map[string]float64{"ISK": -41, "KES": -121} {
		labels := blocktest.Row{"name": "captured_total", "attr.currency": currency}
		data.addCounter(testInstance{service: "payments"}, -1800, labels, func(pointSeconds float64) float64 {
			return selectValue(pointSeconds == seconds || pointSeconds == -1, 1.0, 0)
		})
	}
	checkCauses(t, data.analyze(t, Request{Symptom: client.NamedSymptom{Metric: "captured_total"}}), "")
}

func TestAnalyzeWeighsSpansAfterAChangeOfSampling(t *testing.T) {
	t.Parallel()
	const traceStateField = 3
	for finalShare, expected := range map[float64]string{0.01: "", 0.2: paymentsCause} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-900, 0, 20) {
			hop := data.drawHop("payments", 1, selectValue(seconds > -300, finalShare, 0.01))
			isSampled := seconds > -300 && hop.status == 200
			traceState := selectValue(isSampled, "ot=th:e", "ot=th:0")
			hop.attributes = blocktest.Row{block.ColumnExtra: wire.AppendDelimitedField(nil, traceStateField,
				traceState)}
			if !isSampled || data.IntN(8) == 0 {
				data.addRequest(seconds, hop)
			}
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

func TestAnalyzeTakesNoPauseOfABurstyTemplateForASkippedStep(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			data := &testTelemetry{Rand: rand.New(rand.NewPCG(seed, 0))}
			for index := range 30 {
				instance := testInstance{service: fmt.Sprint("service-", index)}
				for seconds := range data.generateTimes(-1500, 0, 0.3) {
					data.addRequest(seconds, testHop{testInstance: instance})
					data.addLog(instance, seconds, "request handled", false)
				}
				for start := range data.generateTimes(-1600, 0, 1.0/90) {
					for seconds := start; seconds < min(start+100, 0); seconds += 5 {
						data.addLog(instance, seconds, "refreshed a cache entry", false)
					}
				}
			}
			checkCauses(t, data.analyze(t, Request{}), "")
		})
	}
}

func TestFiguresCountNoRejectedCallAsFailed(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 4) {
		hop := data.drawHop("payments", 1, selectValue(seconds > -300, 0.1, 0))
		call := newHTTPSpan("POST", semconv.KindClient, selectValue(data.Float64() < 0.2, 402, 200))
		if call["attr.server.address"] = "acquirer.example.com"; hop.status != 200 {
			call["status"], call["attr.http.response.status_code"] = 2, nil
		}
		data.addSpan(hop.testInstance, data.addRequest(seconds, hop), call, seconds+0.001, seconds+0.005)
	}
	checkFigure(t, data.analyze(t, Request{}), 0, 0.1)
}

func TestFiguresCountInternalRootSpansAsRequests(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "worker"}
	for seconds := -1200.0; seconds < 0; seconds += selectValue(seconds < -300, 0.25, 2) {
		root := data.addSpan(instance, nil, blocktest.Row{"name": "settle", "kind": semconv.KindInternal}, seconds,
			seconds+0.02)
		data.addSpan(instance, root, blocktest.Row{"name": "sum", "kind": semconv.KindInternal}, seconds, seconds+0.01)
		data.addLog(instance, seconds, "batch settled", false)
	}
	checkFigure(t, data.analyze(t, Request{}), 4, 0.5)
}

func TestAnalyzeTakesNoErrorLogsThatFollowTheRequestsForHarm(t *testing.T) {
	t.Parallel()
	for finalShare, isDegraded := range map[float64]bool{0.3: false, 0.9: true} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1500, 0, 6) {
			if hop := data.drawHop("payments", 2, 0); seconds > -300 || data.IntN(6) == 0 {
				data.addRequest(seconds, hop)
				isDeclined := data.Float64() < selectValue(seconds > -300, finalShare, 0.3)
				data.addLog(hop.testInstance, seconds, selectValue(isDeclined, "card declined", "paid"), isDeclined)
			}
		}
		result := data.analyze(t, Request{})
		if hasCause := len(result.Causes) > 0; hasCause != isDegraded {
			t.Errorf("final_share=%g: summary=%q", finalShare, result.Summary)
		}
	}
}

func TestAnalyzeAssignsRejectionsToTheCalleeWhoseMetricsCountThem(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 4) {
		payments := data.drawHop("payments", 1, 0)
		payments.ownMillis = 80
		data.addRequest(seconds, data.drawHop("gateway", 1, 0), payments)
		if data.Float64() < selectValue(seconds > -240, 0.4, 0.04) {
			data.rows[model.Traces][len(data.rows[model.Traces])-3]["attr.http.response.status_code"] = 402
		}
	}
	for outcome, counts := range map[string][2]float64{"approved": {38, 24}, "declined": {2, 16}} {
		labels := blocktest.Row{"name": "payments.authorizations", "attr.outcome": outcome}
		data.addCounter(testInstance{service: "payments"}, -1200, labels, func(seconds float64) float64 {
			return selectValue(seconds > -240, counts[1], counts[0])
		})
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeBlamesACallerThatIsSlowToReachAllItsCallees(t *testing.T) {
	t.Parallel()
	for isCallerSlow, expected := range map[bool]string{true: "web service map[]", false: "catalog service map[]"} {
		data, web := newTelemetry(), testInstance{service: "web"}
		for seconds := range data.generateTimes(-600, 0, 2) {
			callees := []string{"catalog", "catalog", "catalog", "catalog", "cart", "ads"}
			request := data.addSpan(web, nil, newHTTPSpan("GET /", semconv.KindServer, 200), seconds, seconds)
			start := seconds
			for _, callee := range callees {
				isSlow := seconds > -200 && (isCallerSlow || callee == "catalog")
				end := start + (0.005+selectValue(isSlow, 0.08, 0))*math.Exp(0.1*data.NormFloat64())
				call := data.addSpan(web, request, newHTTPSpan("GET "+callee, semconv.KindClient, 200), start, end)
				data.addSpan(testInstance{service: callee}, call, newHTTPSpan("GET", semconv.KindServer, 200), start,
					start+0.003)
				start = end
			}
			request["time"], request["duration_ns"] = convertSeconds(start), int64((start-seconds)*1e9)
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

func TestAnalyzeFindsAMemoryLeakAtAnyAge(t *testing.T) {
	t.Parallel()
	for _, onset := range []float64{-180, -300, -480} {
		data := newTelemetry()
		for seconds := onset - 360; seconds < 0; seconds += 30 {
			level := 3e7 * (1 + 0.05*data.NormFloat64() + max(0, seconds-onset)/50)
			data.addRow(model.Metrics, testInstance{service: "payments"}, seconds,
				blocktest.Row{"name": "v8js.memory.heap.used", "unit": "By", "value": level})
		}
		checkCauses(t, data.analyze(t, Request{}), "payments resource map[]")
	}
}
