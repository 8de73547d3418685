package investigate

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// newRecurringOutage returns an hour with six outages of 2 minutes and, if isOngoing, a seventh in the last 150 s. With
// keepsSuccesses, the bad records of form are additional ones.
func newRecurringOutage(form string, isOngoing, keepsSuccesses bool) *testTelemetry {
	data, instance := newTelemetry(), testInstance{service: "payments"}
	isDown := func(seconds float64) bool {
		return isOngoing && seconds >= -150 || -3300 <= seconds && seconds < -300 && math.Mod(seconds+3300, 500) < 120
	}
	addCounter := func(labels blocktest.Row, usualCount, outageCount float64) {
		data.addCounter(instance, -3600, labels, func(seconds float64) float64 {
			mean := selectValue(isDown(seconds), outageCount, usualCount)
			return mean + math.Sqrt(mean)*data.NormFloat64()
		})
	}
	switch form {
	case "error counter":
		addCounter(blocktest.Row{"name": "http_requests_total"}, 200, 200)
		addCounter(blocktest.Row{"name": "http_request_errors_total"}, 0, 200)
	case "rejections in a counter":
		addCounter(blocktest.Row{"name": "http_requests_total", "attr.code": "200"}, 200,
			selectValue(keepsSuccesses, 200.0, 0))
		addCounter(blocktest.Row{"name": "http_requests_total", "attr.code": "401"}, 0,
			selectValue(keepsSuccesses, 1600.0, 200))
	case "stopped counter":
		addCounter(blocktest.Row{"name": "http_requests_total", "attr.code": "200"}, 200, 0)
	default:
		addRecord := func(seconds float64, isBad bool) {
			if form == "logs" {
				data.addLog(instance, seconds, selectValue(isBad, "payment failed", "payment accepted"), isBad)
			} else {
				data.addRequest(seconds, testHop{testInstance: instance, status: selectValue(isBad, 401, 200)})
			}
		}
		for seconds := range data.generateTimes(-3600, 0, 2) {
			addRecord(seconds, isDown(seconds) && !keepsSuccesses)
			for range selectValue(isDown(seconds) && keepsSuccesses, 8, 0) {
				addRecord(seconds, true)
			}
		}
	}
	return data
}

func TestARecurringOutageInAnyFormIsNotHealthy(t *testing.T) {
	for _, form := range []string{"error counter", "rejections in a counter", "rejections in spans", "logs"} {
		for _, testCase := range []struct{ isOngoing, keepsSuccesses bool }{{true, false}, {false, false}, {true, true}} {
			if testCase.keepsSuccesses && form == "error counter" {
				continue
			}
			t.Run(fmt.Sprint(form, testCase), func(t *testing.T) {
				t.Parallel()
				result := newRecurringOutage(form, testCase.isOngoing, testCase.keepsSuccesses).analyze(t, Request{})
				if isHealthy := !testCase.isOngoing || testCase.keepsSuccesses; isHealthy !=
					(result.Verdict == report.VerdictNoAnomaly) {
					t.Errorf("summary=%q, expected is_healthy=%t", result.Summary, isHealthy)
				}
			})
		}
	}
}

func TestTargetsThatHaveLongBeenDownAreNotHealthy(t *testing.T) {
	t.Parallel()
	for _, value := range []float64{0, 1} {
		data := newTelemetry()
		for seconds := -3600.0; seconds < 0; seconds += 15 {
			data.addRow(model.Metrics, testInstance{service: "payments"}, seconds,
				blocktest.Row{"name": "up", "value": newStep(-3500, 1, value)(seconds)})
		}
		if result := data.analyze(t, Request{}); (result.Verdict == report.VerdictNoAnomaly) != (value == 1) {
			t.Errorf("up=%g: summary=%q, expected no_anomaly only for up=1", value, result.Summary)
		}
	}
}

func TestARecurringStopIsADoubt(t *testing.T) {
	t.Parallel()
	for _, isOngoing := range []bool{false, true} {
		for _, service := range []string{"", "payments"} {
			result := newRecurringOutage("stopped counter", isOngoing, false).analyze(t, Request{Service: service})
			expected := selectValue(isOngoing && service != "", report.VerdictInconclusive, report.VerdictNoAnomaly)
			if result.Verdict != expected || strings.Contains(fmt.Sprint(result.Gaps), "pause or an outage") != isOngoing {
				t.Errorf("is_ongoing=%t service=%q: verdict=%s gaps=%q, expected verdict=%s and a gap only if is_ongoing",
					isOngoing, service, result.Verdict, result.Gaps, expected)
			}
		}
	}
}

func TestARecurringStopInAGivenWindowIsADoubt(t *testing.T) {
	t.Parallel()
	for currentEnd, hasStop := range map[float64]bool{0: true, -500: true, -200: false} {
		for _, service := range []string{"", "payments"} {
			result := newRecurringOutage("stopped counter", true, false).analyze(t, Request{
				Service: service, Current: newTestWindow(currentEnd-400, currentEnd), Baseline: newTestWindow(-3500, -1000),
			})
			expected := selectValue(hasStop && service != "", report.VerdictInconclusive, report.VerdictNoAnomaly)
			if result.Verdict != expected || strings.Contains(fmt.Sprint(result.Gaps), "pause or an outage") != hasStop {
				t.Errorf("current_end=%g service=%q: verdict=%s gaps=%q, expected verdict=%s and has_gap=%t",
					currentEnd, service, result.Verdict, result.Gaps, expected, hasStop)
			}
		}
	}
}
