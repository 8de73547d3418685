package investigate

import (
	"fmt"
	"math"
	"math/rand/v2"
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
		checkCauses(t, data.analyze(t, Request{
			Current: newTestWindow(-900, 0), BaselineOffset: fmt.Sprint(testCase.offsetHours, "h"),
		}), testCase.expected)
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
	for index := range 40 {
		labels := blocktest.Row{"name": "captured_total", "attr.currency": formatWord(index)}
		data.addCounter(testInstance{service: "payments"}, -1800, labels, func(float64) float64 {
			return selectValue(data.Float64() < 0.01, 1.0, 0)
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
