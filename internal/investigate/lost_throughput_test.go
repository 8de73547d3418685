package investigate

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// newVaryingTraffic returns the requests of payments from start, as spans or as a counter, at up to 8 a second.
func newVaryingTraffic(isCounter bool, start float64, getShare func(seconds float64) float64) *testTelemetry {
	const maxRate = 8
	data := newTelemetry()
	if isCounter {
		data.addCounter(testInstance{service: "payments"}, start, blocktest.Row{"name": "http_requests_total"},
			func(seconds float64) float64 {
				mean := 10 * maxRate * getShare(seconds)
				return mean + math.Sqrt(mean)*data.NormFloat64()
			})
		return data
	}
	for seconds := range data.generateTimes(start, 0, maxRate) {
		if data.Float64() < getShare(seconds) {
			data.addRequest(seconds, data.drawHop("payments", 2, 0))
		}
	}
	return data
}

func TestAnalyzeFindsTheLossOfAThirdOfTheRequests(t *testing.T) {
	for _, isCounter := range []bool{false, true} {
		for onset, share := range map[float64]float64{-120: 0.5, -300: 0.62, -900: 0.6, -2400: 0.55} {
			t.Run(fmt.Sprint(isCounter, onset), func(t *testing.T) {
				t.Parallel()
				data := newVaryingTraffic(isCounter, 2*onset-900, func(seconds float64) float64 {
					return selectValue(seconds > onset, share, 1)
				})
				checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
			})
		}
	}
}

func TestAnalyzeTakesNoChangeOfDemandForLostRequests(t *testing.T) {
	for name, getShare := range map[string]func(seconds float64) float64{
		"ramp over an hour":    func(seconds float64) float64 { return 0.4 - seconds/6000 },
		"ramp over 10 minutes": func(seconds float64) float64 { return min(1, max(0.5, 0.5-(seconds+180)/1200)) },
		"end of a surge": func(seconds float64) float64 {
			return selectValue(-1900 < seconds && seconds < -200, 1, 0.5)
		},
		"periodic load":   func(seconds float64) float64 { return selectValue(int(-seconds/240)%2 == 1, 1, 0.5) },
		"fall by a fifth": func(seconds float64) float64 { return selectValue(seconds > -300, 0.8, 1) },
	} {
		for _, isCounter := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isCounter), func(t *testing.T) {
				t.Parallel()
				checkCauses(t, newVaryingTraffic(isCounter, -3600, getShare).analyze(t, Request{}), "")
			})
		}
	}
}

func TestAnalyzeTakesNoPendingRequestsForLostDemand(t *testing.T) {
	for _, test := range []struct {
		onset, delay, share float64
		peers               []string
	}{
		{-50, 30, 1, []string{"auth", "bank"}}, {-100, 120, 0.55, []string{"auth", "bank"}},
		{-45, 40, 1, []string{"bank"}}, {-60, 30, 1, []string{"bank"}},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			data, gateway := newTelemetry(), testInstance{service: "gateway"}
			for seconds := range data.generateTimes(-1200, -1, 6) {
				end := seconds + selectValue(seconds > test.onset && data.Float64() < test.share, test.delay, 0.05)
				request := data.addSpan(gateway, nil, newHTTPSpan("POST /pay", semconv.KindServer, 200), seconds, end)
				for _, peer := range test.peers {
					call := newHTTPSpan("POST", semconv.KindClient, 200)
					call["attr.server.address"] = peer
					data.addSpan(gateway, request, call, seconds+0.001, selectValue(peer == "auth", seconds+0.01, end-0.001))
				}
			}
			data.rows[model.Traces] = slices.DeleteFunc(data.rows[model.Traces], func(row blocktest.Row) bool {
				return row["time"].(int64) >= telemetryEnd
			})
			if result := data.analyze(t, Request{}); formatCauses(result) != "bank dependency map[]" {
				checkInconclusive(t, result)
			}
		})
	}
}

func TestAnalyzeTakesNoIdleConsumerForLostRequests(t *testing.T) {
	t.Parallel()
	data, instance, previous := newTelemetry(), testInstance{service: "mailer"}, -1200.0
	for seconds := range data.generateTimes(previous, -1, 6) {
		if seconds < -300 || data.IntN(2) == 0 {
			data.addSpan(instance, nil, blocktest.Row{
				"name": "receive", "kind": semconv.KindClient, "attr.messaging.system": "aws_sqs",
				"attr.messaging.operation.type": "receive",
			}, previous, seconds)
			data.addSpan(instance, nil, blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, seconds, seconds+0.002)
			previous = seconds
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeFindsAnOldLossOfOverHalfOfTheRequests(t *testing.T) {
	t.Parallel()
	data := newVaryingTraffic(true, -8*3600, func(seconds float64) float64 { return selectValue(seconds > -7000, 0.4, 1) })
	result := data.analyze(t, Request{})
	checkCauses(t, result, "payments traffic map[]")
	checkAlternative(t, result, "fall of the demand, or sampling", true)
}

func TestAnalyzeFindsLostRequestsInStaggeredScrapes(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	// Every third cell has the points of only one instance.
	for index, offset := range []float64{1, 1, 1, 1, 1, 1, 1, 7} {
		for total, seconds := 0.0, offset-1800; seconds < 0; seconds += 15 {
			total += math.Round(300 * min(1, max(0.06, (-120-seconds)/180)))
			data.addRow(model.Metrics, testInstance{service: "payments", index: index}, seconds, blocktest.Row{
				"name": "http_requests_total", "value": total,
				"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true,
			})
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}

func TestAnalyzeBlamesNoCalleeForTheLostRequestsOfItsCaller(t *testing.T) {
	for name, test := range map[string]struct {
		gatewayDelay, gatewayShare float64
		expected                   string
	}{"late caller": {100, 0.06, ""}, "steady caller": {0, 1, "auth service map[]"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, 0, 5) {
				if draw := data.Float64(); seconds < -110 || draw < 0.06 {
					data.addRequest(seconds, data.drawHop("gateway", 2, 0), data.drawHop("auth", 2, 0))
				} else if draw < test.gatewayShare {
					data.addRequest(seconds, data.drawHop("gateway", 2, 0))
				}
			}
			data.getDelay = func(_ model.Signal, _, host string) float64 {
				return selectValue(host == "gateway-0", test.gatewayDelay, 0)
			}
			if result := data.analyze(t, Request{}); test.expected == "" {
				checkInconclusive(t, result)
			} else {
				checkCauses(t, result, test.expected)
			}
		})
	}
}

func TestAnalyzeBlamesGradualGrowthOnlyForGradualHarm(t *testing.T) {
	for expected, getMillis := range map[string]func(seconds float64) float64{
		paymentsCause:           func(seconds float64) float64 { return selectValue(seconds > -300, 320.0, 20) },
		"gateway traffic map[]": func(seconds float64) float64 { return 20 * math.Pow(20, max(0, 1+seconds/900)) },
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-2400, 0, 9) {
				if payments := data.drawHop("payments", 2, 0); data.Float64() < max(0.28, 1+seconds/1600) {
					payments.ownMillis = getMillis(seconds)
					data.addRequest(seconds, data.drawHop("gateway", 2, 0), payments)
				}
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeFindsALossBesideTheLossOfACaller(t *testing.T) {
	for name, countHops := range map[string]func(seconds, draw float64) int{
		"callback": func(seconds, draw float64) int {
			return selectValue(seconds > -200 && draw > 0.1, 0, selectValue(int(draw*1000)%4 == 0, 3, 2))
		},
		"skipped calls during a decline": func(seconds, draw float64) int {
			return selectValue(draw > max(0.4, 0.4-(seconds+200)/700), 0, selectValue(seconds > -200 && int(draw*1000)%20 < 9, 1, 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1500, 0, 12) {
				hops := []testHop{data.drawHop("gateway", 2, 0), data.drawHop("payments", 2, 0), data.drawHop("gateway", 2, 0)}
				hops[2].name = "POST /webhook"
				data.addRequest(seconds, hops[:countHops(seconds, data.Float64())]...)
			}
			if result := data.analyze(t, Request{}); len(result.Causes) == 0 {
				t.Errorf("verdict=%s summary=%q, expected a cause", result.Verdict, result.Summary)
			}
		})
	}
}
