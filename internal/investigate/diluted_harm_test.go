package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAnalyzeTakesNoScaleOutForLostThroughputOfAGauge(t *testing.T) {
	t.Parallel()
	for finalRate, expected := range map[float64]string{80: "", 8: "gateway traffic map[]"} {
		data := newTelemetry()
		for seconds := -1800.0; seconds < 0; seconds += 15 {
			hostCount, rate := selectValue(seconds < -300, 2, 8), selectValue(seconds < -300, 80, finalRate)
			for index := range hostCount {
				data.addRow(model.Metrics, testInstance{service: "gateway", index: index}, seconds,
					blocktest.Row{"name": "rps", "value": rate / float64(hostCount) * (1 + 0.03*data.NormFloat64())})
			}
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

func TestAnalyzeTakesNoChangeOfTheOperationMixForFailures(t *testing.T) {
	for finalShare, expected := range map[float64]string{0.08: "", 0.3: "payments traffic map[]"} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1500, 0, 16) {
				hop := data.drawHop("payments", 4, 0)
				if data.IntN(2) == 0 {
					hop = data.drawHop("payments", 4, selectValue(seconds > -300, finalShare, 0.08))
					hop.name = "POST /upi"
				}
				if hop.name == "" || seconds > -300 || data.IntN(8) == 0 {
					data.addRequest(seconds, hop)
				}
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeFindsTheFirstErrorsOfAQuietServiceInItsOwnScope(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(1, -7200)
	for seconds := range data.generateTimes(-600, 0, 5) {
		data.addLog(testInstance{service: "payments"}, seconds, "cannot parse row", true)
	}
	checkCauses(t, data.analyze(t, Request{Service: "payments"}), paymentsCause)
}

func TestAnalyzeFindsOneBadHostOfManyByItsMetrics(t *testing.T) {
	const hostCause, requestCount = "payments host map[host.name:payments-1]", 50
	for _, test := range []struct {
		hostCount, badCount   int
		failureShare, seconds float64
		expected              string
	}{{40, 1, 0.3, 0.05, hostCause}, {20, 1, 0.01, 0.4, hostCause}, {20, 20, 0.016, 0.07, ""}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for index := range test.hostCount {
				isBad := func(seconds float64) bool { return seconds > -400 && (index == 1 || test.badCount > 1) }
				addCounter := func(name string, code any, getIncrease func(seconds float64) float64) {
					data.addCounter(testInstance{service: "payments", index: index}, -1500,
						blocktest.Row{"name": name, "attr.code": code}, getIncrease)
				}
				addCounter("http_requests_total", 200, func(float64) float64 { return requestCount })
				addCounter("http_requests_total", 500, func(seconds float64) (failureCount float64) {
					for range requestCount {
						failureCount += selectValue(data.Float64() < selectValue(isBad(seconds), test.failureShare, 0.01), 1.0, 0)
					}
					return failureCount
				})
				addCounter("http_request_duration_milliseconds_count", nil, func(float64) float64 { return requestCount })
				addCounter("http_request_duration_milliseconds_sum", nil, func(seconds float64) float64 {
					return 1000 * requestCount * selectValue(isBad(seconds), test.seconds, 0.05) * (1 + 0.1*data.NormFloat64())
				})
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

// addFaultAfterRelease adds a release of payments at releaseTime, and a slow callee from -600 s.
func (d *testTelemetry) addFaultAfterRelease(releaseTime, releasedMillis float64) {
	for seconds := range d.generateTimes(-1800, 0, 3) {
		payments, fraud := d.drawHop("payments", 4, 0), d.drawHop("fraud", 4, 0)
		if fraud.ownMillis = selectValue(seconds > -600, 1000.0, 20); seconds > releaseTime {
			payments.version, payments.ownMillis = "v2", releasedMillis
		}
		d.addRequest(seconds, payments, fraud)
	}
}

func TestAnalyzeClearsTheReleaseOfACallerOnlyIfItServedBeforeTheFault(t *testing.T) {
	for releaseTime, expected := range map[float64]bool{-900: true, -600: false, -200: false} {
		t.Run(fmt.Sprint(releaseTime), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addFaultAfterRelease(releaseTime, 20)
			result := data.analyze(t, Request{})
			if checkCauses(t, result, "fraud service map[]"); isReleaseRuledOut(result) != expected {
				t.Errorf("ruled_out=%v, expected is_release_ruled_out=%t", result.RuledOut, expected)
			}
		})
	}
}
