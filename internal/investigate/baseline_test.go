package investigate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

const paymentsCause = "payments service map[]"

// addOutages adds requests to payments from start, which fail, are slow or log an error during outages.
func (d *testTelemetry) addOutages(kind string, start, rate float64, outages ...[2]float64) *testTelemetry {
	for seconds := range d.generateTimes(start, 0, rate) {
		isOutage := slices.ContainsFunc(outages, func(outage [2]float64) bool {
			return outage[0] <= seconds && seconds < outage[1]
		})
		hop := d.drawHop("payments", 2, selectValue(isOutage && kind == "failures", 0.5, 0.001))
		hop.ownMillis = selectValue(isOutage && kind == "latency", 400.0, 20)
		d.addRequest(seconds, hop)
		if kind == "logs" {
			d.addLog(hop.testInstance, seconds, selectValue(isOutage, "payment lost", "payment done"), isOutage)
		}
	}
	return d
}

func TestAnalyzeExcludesAnOutageFromTheBaseline(t *testing.T) {
	for _, kind := range []string{"failures", "latency", "logs"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			relapse := newTelemetry().addOutages(kind, -7200, 1, [2]float64{-3180, -780}, [2]float64{-600, 0})
			checkCauses(t, relapse.analyze(t, Request{}), paymentsCause)
			ended := newTelemetry().addOutages(kind, -7200, 1, [2]float64{-3600, -300})
			checkCauses(t, ended.analyze(t, Request{Current: newTestWindow(-900, 0)}), paymentsCause)
		})
	}
}

func TestAnalyzeExcludesAnOutageThatFillsMostOfAGivenBaseline(t *testing.T) {
	t.Parallel()
	data := newTelemetry().addOutages("failures", -1800, 2, [2]float64{-1800, -1000}, [2]float64{-600, 0})
	checkCauses(t, data.analyze(t, Request{Current: newTestWindow(-600, 0), Baseline: newTestWindow(-1800, -900)}),
		paymentsCause)
}

func TestAnalyzeFindsFailuresThatAlsoOccurredADayEarlier(t *testing.T) {
	t.Parallel()
	data := newTelemetry().addOutages("failures", -48*3600, 0.05, [2]float64{-25 * 3600, -23 * 3600},
		[2]float64{-7200, 0})
	checkCauses(t, data.analyze(t, Request{Service: "payments"}), paymentsCause)
}

func TestAnalyzeFindsFailuresThatBegan25HoursAgo(t *testing.T) {
	t.Parallel()
	data := newTelemetry().addOutages("failures", -48*3600, 0.05, [2]float64{-25 * 3600, 0})
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeFindsHarmToOneOperationThatBeganOverAnHourAgo(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-4*3600, 0, 1) {
		hop := data.drawHop("payments", 4, 0.05)
		if data.Float64() < 0.02 {
			hop.name, hop.status = "POST /refund", selectValue(seconds > -5400, 500, 200)
		}
		data.addRequest(seconds, hop)
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeKeepsTheLogsOfACalleeDuringAnIncidentInAnotherNamespace(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 2) {
		ledger, staging := data.drawHop("ledger", 1, 0), data.drawHop("ledger", 1, selectValue(seconds > -500, 0.3, 0))
		ledger.resource = blocktest.Row{"resource.service.namespace": "production"}
		staging.index, staging.resource = 1, blocktest.Row{"resource.service.namespace": "staging"}
		data.addRequest(seconds, data.drawHop("gateway", 1, 0), ledger)
		data.addRequest(seconds, staging)
		data.addLog(ledger.testInstance, seconds, selectValue(seconds > -300, "cannot post", "posted"), seconds > -300)
	}
	if result := data.analyze(t, Request{Service: "gateway"}); !strings.Contains(result.Summary, "cannot post") {
		t.Errorf("verdict=%s summary=%q, expected the error logs of ledger", result.Verdict, result.Summary)
	}
}

func TestAnalyzeFindsAnErrorFloodOfAQuietService(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	data.addHealthyServices(2, -1800)
	data.addLog(instance, -7200, "retrying the upload", true)
	for seconds := range data.generateTimes(-300, 0, 5) {
		data.addLog(instance, seconds, "cannot write the settlement file", true)
	}
	for _, request := range []Request{{}, {Current: newTestWindow(-900, 0), Baseline: newTestWindow(-1800, -900)}} {
		checkCauses(t, data.analyze(t, request), paymentsCause)
	}
}

func TestAnalyzeTakesNoSteadyErrorsOfANewTenantForAFlood(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 2) {
		data.addLog(testInstance{service: "payments"}, seconds, "card declined", true)
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeFindsAnErrorFloodWhileOneHostLags(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 3) {
		instance := data.drawHop("payments", 8, 0).testInstance
		data.addLog(instance, seconds, selectValue(seconds > -240, "payment lost", "payment done"), seconds > -240)
	}
	data.getDelay = func(_ model.Signal, _, host string) float64 { return selectValue(host == "payments-0", 1790.0, 0) }
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeNamesNoCauseAfterAFailover(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-5400, 0, 1) {
		hop := data.drawHop("payments", 4, selectValue(-3000 < seconds && seconds < -2700, 0.6, 0))
		call := newHTTPSpan("POST", semconv.KindClient, hop.status)
		call["attr.server.address"] = fmt.Sprint("acquirer-", selectValue(seconds < -2700, "a", "b"), ".example.com")
		data.addSpan(hop.testInstance, data.addRequest(seconds, hop), call, seconds+0.001, seconds+0.005)
	}
	for _, request := range []Request{{}, {Current: newTestWindow(-300, 0)}} {
		checkCauses(t, data.analyze(t, request), "")
	}
}

func TestAnalyzeNamesNoCauseAfterARollback(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 3) {
		isNew := -360 < seconds && seconds < -120
		hop := data.drawHop("payments", 6, selectValue(isNew, 0.3, 0.001))
		hop.version = selectValue(isNew, "v2", "v1")
		data.addRequest(seconds, hop)
	}
	result := data.analyze(t, Request{})
	if checkCauses(t, result, ""); !strings.Contains(result.Summary, "Earlier, payments fails requests") {
		t.Errorf("summary=%q, expected the ended degradation", result.Summary)
	}
}

func TestAnalyzeIsInconclusiveIfTheTenantHasStopped(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-2400, -900, 1) {
		data.addRequest(seconds, data.drawHop("gateway", 2, 0))
	}
	checkInconclusive(t, data.analyze(t, Request{Service: "gateway"}))
}

func TestAnalyzeFindsTheCauseInAWindowThatIsLongerThanTheData(t *testing.T) {
	t.Parallel()
	data := newTelemetry().addOutages("failures", -900, 3, [2]float64{-780, 0})
	for _, seconds := range []float64{3600, 24 * 3600, 7 * 24 * 3600} {
		result := data.analyze(t, Request{Current: newTestWindow(-seconds, 0)})
		if checkCauses(t, result, paymentsCause); strings.Contains(strings.Join(result.Gaps, " "), "traces") {
			t.Errorf("gaps=%q, expected none about the traces of the baseline", result.Gaps)
		}
	}
}

func TestAnalyzeStatesNoSilenceInTheFuture(t *testing.T) {
	t.Parallel()
	data := newTelemetry().addOutages("failures", -900, 3)
	data.addCounter(testInstance{service: "vault"}, -900, blocktest.Row{"name": "seals"}, func(float64) float64 {
		return 1
	})
	data.getDelay = func(model.Signal, string, string) float64 { return 0.001 }
	for _, start := range []float64{-300, 600} {
		result := data.analyze(t, Request{Current: newTestWindow(start, 1200)})
		if checkInconclusive(t, result); strings.Contains(result.Summary, "stopped") {
			t.Errorf("start=%g: summary=%q, expected no silence", start, result.Summary)
		}
	}
}

func TestOverviewMarksAnIncidentAfterAShortHealthyStart(t *testing.T) {
	t.Parallel()
	for _, onset := range []float64{-420, -1200, -2700} {
		engine := newTelemetry().addOutages("failures", onset-120, 2, [2]float64{onset, 0}).newEngine()
		overview, err := engine.GetOverview(t.Context(), getTelemetrySnapshot(),
			OverviewRequest{Times: model.TimeRange{Start: convertSeconds(-900), End: telemetryEnd}})
		if err != nil || overview.UnhealthyCount != 1 {
			t.Fatalf("onset=%g: err=%v overview=%+v, expected one unhealthy service", onset, err, overview)
		}
		if offset := int64(overview.Services[0].Symptoms[0].Onset) - convertSeconds(onset); max(offset,
			-offset) > 5*minute {
			t.Errorf("onset=%g is dated with offset_ns=%d", onset, offset)
		}
	}
}

func TestAnalyzeTakesNoUsualFailuresOfAHostForAnOngoingOutage(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			data := &testTelemetry{Rand: rand.New(rand.NewPCG(seed, 0))}
			for seconds := range data.generateTimes(-1800, 0, 8) {
				isOutage := -780 < seconds && seconds < -600
				data.addRequest(seconds, data.drawHop("payments", 15, selectValue(isOutage, 0.9, 0.003)))
			}
			for _, request := range []Request{{}, {Current: newTestWindow(-300, 0)}} {
				checkCauses(t, data.analyze(t, request), "")
			}
		})
	}
}

func TestAnalyzeFindsTheRemainderOfAnOutage(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 5) {
		failureShare := selectValue(seconds > -600, 0.04, selectValue(seconds > -780, 0.9, 0.003))
		data.addRequest(seconds, data.drawHop("payments", 15, failureShare))
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeFindsTheRelapseOfASkippedStep(t *testing.T) {
	for _, absence := range [][2]float64{{-1500, -1200}, {-3200, -2900}, {-3600, -1800}} {
		t.Run(fmt.Sprint(absence), func(t *testing.T) {
			t.Parallel()
			data, instance := newTelemetry(), testInstance{service: "payments"}
			for seconds := range data.generateTimes(-3600, 0, 3) {
				data.addLog(instance, seconds, "request received", false)
				if seconds < -300 && (seconds < absence[0] || seconds > absence[1]) && data.IntN(2) == 0 {
					data.addLog(instance, seconds, "ledger entry written", false)
				}
			}
			checkCauses(t, data.analyze(t, Request{}), paymentsCause)
		})
	}
}

func TestAnalyzeTakesNoFastFailuresForTheBaselineOfLatency(t *testing.T) {
	for _, test := range []struct {
		start, end, failureShare, finalMillis float64
		expected                              string
	}{
		{-480, -180, 1, 60, ""}, {-2400, -900, 1, 60, ""}, {-1500, -900, 0.4, 60, ""},
		{-3600, -400, 0.5, 60, ""},
		{-1500, -900, 1, 200, "fraud service map[]"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-3600, 0, 1.5) {
				fraud := data.drawHop("fraud", 3, selectValue(test.start < seconds && seconds < test.end, test.failureShare, 0))
				fraud.ownMillis = selectValue(fraud.status != 200, 1, selectValue(seconds > -150, test.finalMillis, 60))
				data.addRequest(seconds, data.drawHop("payments", 3, 0), fraud)
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

func TestAnalyzeTakesNoFastFailuresForTheBaselineOfALatencyMetric(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "fraud"}
	for code, millis := range map[int]float64{200: 60, 503: 1} {
		for suffix, increase := range map[string]float64{"_count": 1000, "_sum": millis} {
			labels := blocktest.Row{"name": "http_request_duration_seconds" + suffix, "attr.code": code}
			data.addCounter(instance, -3600, labels, func(seconds float64) float64 {
				return selectValue((-2400 < seconds && seconds < -600) == (code == 503), increase, 0)
			})
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoFailuresOfDrainedHostsForOngoingHarm(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			data := &testTelemetry{Rand: rand.New(rand.NewPCG(seed, 0))}
			for seconds := range data.generateTimes(-1800, 0, 8) {
				hop := data.drawHop("payments", 15, 0.004)
				if age := seconds + 700 - 20*float64(hop.index); age > 0 {
					hop.index, hop.version = hop.index+15, "v2"
				} else if age > -5 {
					hop.status = 500
				}
				data.addRequest(seconds, hop)
			}
			checkCauses(t, data.analyze(t, Request{}), "")
		})
	}
}
