package investigate

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const paymentsLoss = "payments traffic map[]"

// A hypothesis of added requests predicts that the usual ones go on. Each fault has its harmless opposite, in which
// they do.
func TestAHarmlessHypothesisMustPredictTheUsualRequests(t *testing.T) {
	for name, otherHops := range map[string][]testHop{
		"retried rejections": {{status: 401}, {status: 401}, {status: 401}},
		"unmatched route":    {{status: 404, name: "POST"}},
		"new operations":     {{name: "POST /refund", ownMillis: 600}, {name: "POST /capture", ownMillis: 600}},
	} {
		for _, replacesUsual := range []bool{false, true} {
			isReleased := replacesUsual && otherHops[0].status == 0 // See TestDisplacingOperationsAloneAreInconclusive.
			t.Run(fmt.Sprint(name, " ", replacesUsual), func(t *testing.T) {
				t.Parallel()
				data, instance := newTelemetry(), testInstance{service: "payments"}
				for seconds := range data.generateTimes(-1500, 0, 5) {
					hasOthers := seconds > -500 && data.Float64() < selectValue(otherHops[0].status == 0 &&
						!replacesUsual, 0.2, 0.6)
					for _, hop := range selectValue(hasOthers, otherHops, nil) {
						hop.testInstance = instance
						hop.version = selectValue(isReleased, "v2", "v1")
						data.addRequest(seconds, hop)
					}
					if !hasOthers || !replacesUsual {
						data.addRequest(seconds, selectValue(data.IntN(100) == 0, testHop{testInstance: instance,
							status: 404, name: "POST"},
							testHop{testInstance: instance}))
					}
				}
				checkCauses(t, data.analyze(t, Request{}),
					selectValue(isReleased, "payments release map[service.version:v2]", selectValue(replacesUsual, paymentsCause, "")))
			})
		}
	}
}

// A shift of the demand to a slow route gives the same data as a slow handler under a new name.
func TestDisplacingOperationsAloneAreInconclusive(t *testing.T) {
	t.Parallel()
	for _, usualMillis := range []float64{20, 200} {
		data := newTelemetry()
		data.addOperation("GET /item", -2400, newStep(-400, 6, 3), func(seconds float64, hop *testHop) {
			hop.ownMillis = selectValue(seconds > -400, usualMillis, 20)
		})
		data.addOperation("GET /export", -400, newStep(0, 3, 3), func(_ float64, hop *testHop) { hop.ownMillis = 800 })
		if result := data.analyze(t, Request{}); usualMillis > 20 {
			checkCauses(t, result, "payments traffic map[]")
		} else if checkInconclusive(t, result); !strings.Contains(strings.Join(result.Gaps, " "), "change of the demand") {
			t.Errorf("gaps=%q, expected both readings", result.Gaps)
		}
	}
}

// Logs that go on fit both a change of sampling and a loss beside background work.
func TestLogsThatKeepTheirRateCastDoubtOnLostSpans(t *testing.T) {
	for _, logShare := range []float64{0.2, 1} {
		for _, losesLogs := range []bool{false, true} {
			t.Run(fmt.Sprint(logShare, losesLogs), func(t *testing.T) {
				t.Parallel()
				data, instance := newTelemetry(), testInstance{service: "payments"}
				for seconds := range data.generateTimes(-1500, 0, 8) {
					hasSpan := seconds < -500 || data.Float64() < 0.45
					if hasSpan {
						data.addRequest(seconds, testHop{testInstance: instance})
					}
					if data.Float64() < logShare && (hasSpan || !losesLogs) {
						data.addLog(instance, seconds, "order placed", false)
					}
				}
				if result := data.analyze(t, Request{}); losesLogs {
					checkCauses(t, result, paymentsLoss)
				} else {
					checkInconclusive(t, result)
				}
			})
		}
	}
}

func TestAFewSpansDoNotReplaceTheMetricsOfRequests(t *testing.T) {
	for _, testCase := range []struct {
		spanName                 string
		countRatio, latencyRatio float64
		expected                 string
	}{
		{"GET /healthz", 1, 30, paymentsCause}, {"GET /admin/stats", 1, 3, paymentsCause},
		{"POST /pay", 0.05, 1, paymentsLoss}, {"GET /admin/stats", 1, 1, ""},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			data, instance := newTelemetry(), testInstance{service: "payments"}
			getCount := func(seconds float64) float64 {
				return 200 * selectValue(seconds > -600, testCase.countRatio,
					1)
			}
			data.addCounter(instance, -1800, blocktest.Row{"name": "http_request_duration_milliseconds_count"},
				getCount)
			data.addCounter(instance, -1800, blocktest.Row{"name": "http_request_duration_milliseconds_sum"},
				func(seconds float64) float64 {
					return getCount(seconds) * (50 + data.NormFloat64()) * selectValue(seconds > -600,
						testCase.latencyRatio, 1)
				})
			for seconds := -1800.0; seconds < 0; seconds += 5 {
				data.addRequest(seconds, testHop{testInstance: instance, name: testCase.spanName})
			}
			checkCauses(t, data.analyze(t, Request{}), testCase.expected)
		})
	}
}

func TestALargeFleetFindsALossAgainstAShortBaseline(t *testing.T) {
	for _, otherServiceCount := range []int{smallScopeSize + 16, largeTenantSize} {
		for lostShare, expected := range map[float64]string{0: "", 0.55: paymentsLoss} {
			t.Run(fmt.Sprint(otherServiceCount, " ", lostShare), func(t *testing.T) {
				t.Parallel()
				data := newTelemetry()
				data.addHealthyServices(otherServiceCount, -1500)
				for seconds := range data.generateTimes(-5400, 0, 4) {
					if seconds < -480 || data.Float64() >= lostShare {
						data.addRequest(seconds, data.drawHop("payments", 3, 0))
					}
				}
				checkCauses(t, data.analyze(t, Request{Current: newTestWindow(-300, 0), BaselineOffset: "20m"}),
					expected)
			})
		}
	}
}

func TestALongWindowDoesNotDiluteAnOutage(t *testing.T) {
	hourStart := float64(model.FloorTime(telemetryEnd, hour)-telemetryEnd) / 1e9
	for _, testCase := range []struct {
		windowHours, lostShare, failureShare float64
		otherServiceCount                    int
		expected                             string
	}{
		{12, 0.9, 0.04, 0, paymentsLoss}, {12, 0, 0.25, 0, paymentsCause}, {12, 0, 0.04, 0, ""},
		{2.6, 0.9, 0.04, largeTenantSize, paymentsLoss},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			data, onset := newTelemetry(), hourStart-2*3600+1200
			for index := range testCase.otherServiceCount {
				for seconds := -3.0; seconds > -4*3600; seconds -= 1200 {
					data.addRequest(seconds, data.drawHop(fmt.Sprint("healthy-", index), 1, 0))
				}
			}
			for seconds := range data.generateTimes(-(testCase.windowHours+2)*3600, 0, 0.7) {
				if isActive := onset <= seconds && seconds < onset+600; !isActive ||
					data.Float64() >= testCase.lostShare {
					data.addRequest(seconds, data.drawHop("payments", 3, selectValue(isActive, testCase.failureShare,
						0.04)))
				}
			}
			checkCauses(t, data.analyze(t, Request{Current: newTestWindow(-3600*testCase.windowHours, 0)}),
				testCase.expected)
		})
	}
}

func TestOldDeclinesAreFound(t *testing.T) {
	symptom := client.NamedSymptom{Filter: []query.Filter{{Field: "attr.payment.outcome", Op: "=", Value: "declined"}}}
	for ageHours, expected := range map[float64]string{0: "", 1.3: paymentsCause, 7: paymentsCause} {
		t.Run(fmt.Sprint(ageHours), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-12*3600, 0, 0.5) {
				hop, isDeclined := data.drawHop("payments", 3, 0),
					data.Float64() < selectValue(seconds > -3600*ageHours, 0.6, 0.03)
				hop.attributes = blocktest.Row{"attr.payment.outcome": selectValue(isDeclined, "declined", "approved")}
				data.addRequest(seconds, hop)
			}
			engine := data.newEngine()
			checkCauses(t, analyzeWith(t, engine, Request{Service: "payments", Symptom: symptom}), expected)
			checkCauses(t, analyzeWith(t, engine, Request{Service: "payments"}), expected)
		})
	}
}

func TestTheHistoryOfABusySourceIsSampledInEachCell(t *testing.T) {
	const rate = 50_000
	windows := windowPair{current: model.TimeRange{Start: telemetryEnd - 5*minute, End: telemetryEnd}}
	a := scopeReader{windows: windows, layout: detailPrecision.extendTo(day).layOutCells(windows),
		followUp: followUp{readsHistory: true}}
	reads, oldSeconds := a.planShareReads(rate), 0.0
	for _, times := range a.layout.buildTimeline().Cells {
		readCount := 0
		for _, read := range reads {
			if part := read.times.Intersect(times); !part.IsEmpty() {
				readCount++
				oldSeconds += selectValue(times.End <= a.getRawLookbackStart(), float64(part.End-part.Start)/1e9, 0)
			}
		}
		if readCount != 1 {
			t.Errorf("cell=%v has read_count=%d, expected 1", times, readCount)
		}
	}
	if math.Abs(oldSeconds*rate/maxRawRecordCount-1) > 0.1 {
		t.Errorf("old_record_count=%g, expected about %d", oldSeconds*rate, maxRawRecordCount)
	}
}

func TestABacklogEarlyInALongWindowIsFound(t *testing.T) {
	t.Parallel()
	for delay, expected := range map[float64]string{0.05: "", 120: "mailer service map[]"} {
		data := newTelemetry()
		data.addDelayedMessages(-4*3600, func(seconds float64) float64 {
			return selectValue(-7200 < seconds &&
				seconds < -5400, delay, 0.05)
		})
		checkCauses(t, data.analyze(t, Request{Current: newTestWindow(-7800, 0)}), expected)
	}
}
