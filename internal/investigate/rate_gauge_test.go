package investigate

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAGaugeThatIsNamedAsARateShowsALoss(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"requests_per_second", "http.requests.per_sec"} {
		for _, testCase := range []struct {
			laterRate      float64
			laterHostCount int
			expected       string
		}{{6, 2, paymentsLoss}, {20, 2, ""}, {20, 8, ""}, {80, 2, ""}} {
			data := newTelemetry()
			for seconds := -1799.0; seconds < 0; seconds += 15 {
				hostCount := selectValue(seconds > -400, testCase.laterHostCount, 2)
				count := 15 * newStep(-400, 20, testCase.laterRate)(seconds) / float64(hostCount)
				for index := range hostCount {
					data.addRow(model.Metrics, testInstance{service: "payments", index: index}, seconds,
						blocktest.Row{"name": name, "value": (count + math.Sqrt(count)*data.NormFloat64()) / 15})
				}
			}
			checkCauses(t, data.analyzeAt(t, 0, Request{Service: "payments"}), testCase.expected)
		}
	}
}

func TestAGaugeThatIsNamedAsARateNeverOverridesOtherRequestCounts(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		source, gaugeName, expected string
		laterRate, laterGaugeValue  float64
	}{
		{"counter", "requests_per_second", paymentsLoss, 0.1, 500},
		{"counter", "max_requests_per_second", paymentsLoss, 0.1, 500},
		{"counter", "requests_per_second", "", 2, 10},
		{"spans", "requests_per_second", paymentsLoss, 0.3, 500},
		{"spans", "requests_per_second", "", 2, 10},
		{"none", "deferred_requests_per_second", "", 2, 10},
		{"none", "hedged_http_calls_per_sec", "", 2, 5000},
	} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		data.addHealthyServices(2, -1800)
		getRate := newStep(-600, 2, testCase.laterRate)
		switch testCase.source {
		case "counter":
			data.addCounter(instance, -1800, blocktest.Row{"name": "http_requests_total"}, func(seconds float64) float64 {
				return 15 * getRate(seconds)
			})
		case "spans":
			for seconds := range data.generateTimes(-1800, -1, 2) {
				if 2*data.Float64() < getRate(seconds) {
					data.addRequest(seconds, data.drawHop("payments", 1, 0))
				}
			}
		}
		for seconds := -1799.0; seconds < 0; seconds += 15 {
			value := newStep(-600, 500, testCase.laterGaugeValue)(seconds)
			data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": testCase.gaugeName, "value": value})
		}
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			checkCauses(t, data.analyzeAt(t, 0, Request{}), testCase.expected)
		})
	}
}

func TestAPartialLossInACounterIsNotHealthyUnlessItIsOfProbes(t *testing.T) {
	t.Parallel()
	for _, loss := range []struct {
		route       string
		onset, rate float64
	}{{"/pay", -60, 110}, {"/healthz", -60, 110}, {"/pay", -70, 80}, {"/healthz", -70, 80}} {
		data, lostRoute := newTelemetry(), loss.route
		data.addHealthyServices(3, -900)
		for _, route := range []string{"/pay", "/healthz"} {
			labels := blocktest.Row{"name": "http_requests_total", "attr.code": "200", "attr.handler": route}
			data.addCounter(testInstance{service: "payments"}, -900, labels, func(seconds float64) float64 {
				mean := selectValue(route == lostRoute, newStep(loss.onset, 200, loss.rate)(seconds), 20)
				return mean + math.Sqrt(mean)*data.NormFloat64()
			})
		}
		result := data.analyze(t, Request{Service: "payments"})
		if (result.Verdict == report.VerdictNoAnomaly) != (lostRoute == "/healthz") {
			t.Errorf("lost_route=%s: summary=%q, expected no_anomaly only for the probes", lostRoute, result.Summary)
		}
	}
}

func TestTheShareOfFailedCallsInAGaugeCountsByItsCalls(t *testing.T) {
	t.Parallel()
	for callRate, isHealthy := range map[float64]bool{1.0 / 30: true, 10: false} {
		data := newTelemetry()
		for seconds := -1171.0; seconds < 0; seconds += 30 {
			for name, value := range map[string]float64{
				"client_requests_per_second": callRate, "client_error_rate": selectValue(seconds > -40, 1, 0.0),
			} {
				data.addRow(model.Metrics, testInstance{service: "payments"}, seconds,
					blocktest.Row{"name": name, "attr.peer.service": "ledger", "value": value})
			}
		}
		if result := data.analyzeAt(t, 0, Request{}); (result.Verdict == report.VerdictNoAnomaly) != isHealthy {
			t.Errorf("call_rate=%g: summary=%q, expected is_healthy=%t", callRate, result.Summary, isHealthy)
		}
	}
}

// addGauge adds a point of payments every 15 s. Its value has the relative standard deviation noise.
func (d *testTelemetry) addGauge(name string, hostIndex int, noise float64, getValue func(seconds float64) float64) {
	for seconds := -1799.0 + float64(7*hostIndex%15); seconds < 0; seconds += 15 {
		d.addRow(model.Metrics, testInstance{service: "payments", index: hostIndex}, seconds,
			blocktest.Row{"name": name, "value": getValue(seconds) * (1 + noise*d.NormFloat64())})
	}
}

func TestARateGaugeIsTheTrafficOnlyIfItMeasuresMoreRequests(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		laterRate, gaugeValue, laterGaugeValue, noise float64 // The rate is 3 at first.
		expected                                      string
	}{
		"setting beside a loss":         {0.1, 500, 500, 0, report.VerdictCauseFound},
		"lowered setting":               {3, 500, 10, 0, report.VerdictNoAnomaly},
		"long average beside a loss":    {0.1, 3, 3, 0.02, report.VerdictCauseFound},
		"loss beside a part":            {3, 500, 10, 0.02, report.VerdictCauseFound},
		"measurement beside a part":     {3, 500, 500, 0.02, report.VerdictNoAnomaly},
		"varying setting beside a loss": {0.1, 500, 500, 0.02, report.VerdictCauseFound},
	} {
		for _, variant := range []struct {
			gaugeName string
			hasSpans  bool
		}{{"shop_rps", false}, {"shop_rps", true}, {"requests_per_second", false}, {"requests_per_second", true}} {
			hasSpans := variant.hasSpans
			data, getRate := newTelemetry(), newStep(-600, 3, testCase.laterRate)
			for index := range 2 {
				data.addGauge(variant.gaugeName, index, testCase.noise, func(seconds float64) float64 {
					return newStep(-600, testCase.gaugeValue, testCase.laterGaugeValue)(seconds) * (1 + 0.1*float64(index))
				})
			}
			if !hasSpans {
				data.addCounter(testInstance{service: "payments"}, -1800, blocktest.Row{"name": "http_requests_total"},
					func(seconds float64) float64 { return 10 * getRate(seconds) })
			}
			for seconds := range data.generateTimes(-1800, -1, 3) {
				if hasSpans && 3*data.Float64() < getRate(seconds) {
					data.addRequest(seconds, data.drawHop("payments", 2, 0))
				}
			}
			// Fewer spans beside a steady measurement can be a change of the sampling.
			isDecided := !hasSpans || testCase.noise == 0 || testCase.laterRate == 3
			result := data.analyzeAt(t, 0, Request{})
			var violation error
			if isDecided && result.Verdict != testCase.expected || !isDecided && result.Verdict == report.VerdictNoAnomaly {
				violation = fmt.Errorf("%s, %+v: verdict=%s summary=%q, expected %q", name, variant, result.Verdict, result.Summary, testCase.expected)
			}
			if name == "varying setting beside a loss" && !hasSpans {
				knownbugtest.ExpectFailure(t, "investigation_qualified_rate_gauge", violation)
			} else if violation != nil {
				t.Error(violation)
			}
		}
	}
}

func TestAGaugeOfFailuresPerSecondCountsLikeACounter(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                          string
		hostCount                     int
		requestRate, laterRequestRate float64 // Of each host, as are the others. Zero omits the counter.
		failureRate, laterFailureRate float64
		expected                      string
	}{
		{"failed_requests_per_second", 1, 0, 0, 0.01, 8, paymentsCause},
		{"errors_per_sec", 3, 20, 20, 0, 8, paymentsCause},
		{"failed_requests_per_second", 30, 20, 20, 0.01, 2, paymentsCause},
		{"failed_requests_per_second", 3, 20, 20, 2, 2, ""},
		{"failed_requests_per_second", 3, 2000, 2000, 0.1, 1, ""},
		{"failed_requests_per_second", 3, 20, 100, 1, 5, ""},
		{"max_errors_per_second", 3, 20, 20, 1, 100, ""},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addHealthyServices(2, -1800)
			for index := range testCase.hostCount {
				data.addGauge(testCase.name, index, 0.1, newStep(-600, testCase.failureRate, testCase.laterFailureRate))
				if testCase.requestRate > 0 {
					data.addCounter(testInstance{service: "payments", index: index}, -1800, blocktest.Row{"name": "http_requests_total"},
						newStep(-600, 10*testCase.requestRate, 10*testCase.laterRequestRate))
				}
			}
			checkCauses(t, data.analyzeAt(t, 0, Request{}), testCase.expected)
		})
	}
}

func TestTheLossOfASmallCounterBesideAMeasuredRateIsNoCause(t *testing.T) {
	t.Parallel()
	for name, laterGaugeValues := range map[string]map[float64]string{"http_rps": {300: "", 10: paymentsLoss}, "max_rps": {300: paymentsLoss}} {
		for laterGaugeValue, expected := range laterGaugeValues {
			data := newTelemetry()
			data.addGauge(name, 0, 0.02, newStep(-600, 300, laterGaugeValue))
			data.addCounter(testInstance{service: "payments"}, -1800, blocktest.Row{"name": "http_requests_total"}, newStep(-600, 30, 1))
			if result := data.analyzeAt(t, 0, Request{}); name == "max_rps" {
				knownbugtest.ExpectFailure(t, "investigation_qualified_rate_gauge", compareCauses(result, expected))
			} else {
				checkCauses(t, result, expected)
			}
		}
	}
}
