package investigate

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeFindsASlowdownThatEndsChronicFailures(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 8) {
		hop := data.drawHop("payments", 1, selectValue(seconds > -400, 0, 0.3))
		hop.ownMillis = selectValue(seconds > -400, 320.0, 20)
		data.addRequest(seconds, hop)
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeTakesNoScheduledConsumerForAStoppedOne(t *testing.T) {
	// A run starts every 900 s, and processes the messages of that time at speed times their rate.
	for _, test := range []struct{ runAge, speed float64 }{{500, 3}, {840, 2}, {880, 1.2}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-7200, -1, 1) {
				producer := data.addSpan(testInstance{service: "orders"}, data.addRequest(seconds, data.drawHop("orders", 1, 0)),
					blocktest.Row{"name": "publish", "kind": semconv.KindProducer}, seconds, seconds+0.002)
				runStart := 900*math.Ceil((seconds+test.runAge)/900) - test.runAge
				if start := runStart + (seconds-runStart+900)/test.speed; start < 0 {
					data.addSpan(testInstance{service: "mailer"}, producer,
						blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, start, start+0.02)
				}
			}
			if result := data.analyze(t, Request{}); len(result.Causes) > 0 {
				t.Errorf("summary=%q, expected no cause", result.Summary)
			}
		})
	}
}

func TestAnalyzeTakesNoQuietHostThatWasAlwaysSlowForACause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 4 {
		getCount := func(seconds float64) float64 { return selectValue(index == 0 && seconds < -400, 1.0, 20) }
		instance := testInstance{service: "gateway", index: index}
		data.addCounter(instance, -1800, blocktest.Row{"name": "http_request_duration_milliseconds_count"},
			func(seconds float64) float64 { return getCount(seconds) * selectValue(index == 0, 1.0, 3) })
		data.addCounter(instance, -1800, blocktest.Row{"name": "http_request_duration_milliseconds_sum"},
			func(seconds float64) float64 { return getCount(seconds) * selectValue(index == 0, 300.0, 150) })
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoHealthyTimeAfterASlowdownForFastFailures(t *testing.T) {
	t.Parallel()
	// A tail sampler keeps every slow request, so its failures are a small share of those during a slowdown.
	data := newTelemetry()
	for seconds := range data.generateTimes(-2400, 0, 3) {
		isSlow := seconds > -320 || -2100 < seconds && seconds < -1800
		hop := data.drawHop("payments", 1, selectValue(isSlow, 0.03, 0.33))
		hop.ownMillis = selectValue(isSlow, 320.0, 20)
		data.addRequest(seconds, hop)
	}
	result := data.analyze(t, Request{})
	checkCauses(t, result, paymentsCause)
	if len(result.Causes) > 0 && result.Causes[0].Onset.UnixNano() < convertSeconds(-340) {
		t.Errorf("summary=%q, expected the onset of the second slowdown", result.Summary)
	}
}

func TestAnalyzeTakesNoCacheOfACallerForLostRequests(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 6) {
		hops := []testHop{data.drawHop("payments", 2, 0), data.drawHop("fraud", 2, 0)}
		data.addRequest(seconds, hops[:selectValue(seconds > -300 && data.IntN(2) == 0, 1, 2)]...)
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeBlamesNoSlowRolloutForFallingDemand(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-2400, 0, 16) {
		if hop := data.drawHop("gateway", 10, 0); data.Float64() < 0.4-seconds/2000 {
			if seconds > -1000+90*float64(hop.index) {
				hop.index, hop.version = hop.index+10, "v2"
			}
			data.addRequest(seconds, hop)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoPeriodicJobOfAHostForExhaustion(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 6 {
		for seconds := -3000.0; seconds < 0; seconds += 15 {
			isBusy := index == 2 && math.Mod(seconds+3800, 900) < 240
			data.addRow(model.Metrics, testInstance{service: "payments", index: index}, seconds,
				blocktest.Row{"name": "process.cpu.utilization", "value": selectValue(isBusy, 0.97, 0.3)})
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeComparesAPartlySkippedStepWithTheOtherStatements(t *testing.T) {
	for shares, expected := range map[[2]float64]string{{0, 0.55}: paymentsCause, {0.5, 0.5}: ""} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data, instance := newTelemetry(), testInstance{service: "payments"}
			for seconds := range data.generateTimes(-1200, 0, 6) {
				data.addRequest(seconds, testHop{testInstance: instance})
				for index, body := range []string{"transaction completed", "took the fast path"} {
					if seconds < -200 || data.Float64() < shares[index] {
						data.addLog(instance, seconds, body, false)
					}
				}
			}
			for seconds := -1200.0; seconds < 0 && expected == ""; seconds += 1 {
				data.addLog(instance, seconds, "heartbeat", false)
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeTakesNoLowerDemandOfUnseenCallersForLostRequests(t *testing.T) {
	t.Parallel()
	spans, counters := newTelemetry(), newTelemetry()
	for seconds := range spans.generateTimes(-1200, 0, 6) {
		hops := []testHop{spans.drawHop("payments", 2, 0), spans.drawHop("fraud", 2, 0)}
		spans.addRequest(seconds, hops[:selectValue(seconds > -300 && spans.IntN(2) == 0, 1, 2)]...)
	}
	checkCauses(t, spans.analyze(t, Request{Service: "fraud"}), "")
	for _, service := range []string{"gateway", "payments", "fraud"} {
		counters.addCounter(testInstance{service: service}, -1200, blocktest.Row{"name": "http_requests_total"},
			func(seconds float64) float64 { return selectValue(service == "fraud" && seconds > -300, 100.0, 200) })
	}
	checkCauses(t, counters.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoStartOfADelayedQueueForItsBaseline(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-7200, 0, 1) {
		producer := data.addSpan(testInstance{service: "orders"}, nil,
			blocktest.Row{"name": "publish", "kind": semconv.KindProducer}, seconds, seconds+0.002)
		if start := seconds + 1500*data.Float64(); start < -1 {
			data.addSpan(testInstance{service: "mailer"}, producer,
				blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, start, start+0.02)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeFindsTheRelapseOfALossOfNearlyAllRequests(t *testing.T) {
	t.Parallel()
	data := newVaryingTraffic(false, -5400, func(seconds float64) float64 {
		return selectValue(-1300 < seconds && seconds < -400, 1, 0.05)
	})
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}
