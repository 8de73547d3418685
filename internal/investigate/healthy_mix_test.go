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

// addOperation adds requests of payments on 3 hosts, from start. getRate must not exceed 6 a second.
func (d *testTelemetry) addOperation(
	name string, start float64, getRate func(seconds float64) float64, setOutcome func(seconds float64, hop *testHop),
) {
	const maxRate = 6
	for seconds := range d.generateTimes(start, 0, maxRate) {
		if maxRate*d.Float64() < getRate(seconds) {
			hop := d.drawHop("payments", 3, 0)
			hop.name = name
			setOutcome(seconds, &hop)
			d.addRequest(seconds, hop)
		}
	}
}

// newStep returns a function of the time that changes from before to after at onset.
func newStep(onset, before, after float64) func(float64) float64 {
	return func(seconds float64) float64 { return selectValue(seconds > onset, after, before) }
}

func TestMoreRequestsOfASlowOperationAreHealthy(t *testing.T) {
	for name, getRate := range map[string]func(float64) float64{
		"periodic": func(seconds float64) float64 { return selectValue(math.Mod(-seconds, 1800) < 300, 3.0, 0) },
		"busier":   newStep(-300, 0.1, 3), "new": newStep(-300, 0, 3),
	} {
		for slowdown, expected := range map[float64]string{1: "", 30: "payments traffic map[]"} {
			t.Run(fmt.Sprint(name, slowdown), func(t *testing.T) {
				t.Parallel()
				data := newTelemetry()
				data.addOperation("GET /item", -3600, newStep(0, 1, 1), func(seconds float64, hop *testHop) {
					hop.ownMillis = newStep(-300, 5, 5*slowdown)(seconds)
				})
				data.addOperation("POST /batch", -3600, getRate, func(_ float64, hop *testHop) { hop.ownMillis = 800 })
				checkCauses(t, data.analyze(t, Request{Service: "payments"}), expected)
			})
		}
	}
}

func TestAReplacedHostOfASlowOperationIsHealthy(t *testing.T) {
	t.Parallel()
	for _, millis := range []float64{900, 9000} {
		data := newTelemetry()
		data.addOperation("GET /item", -1800, newStep(0, 3, 3), func(_ float64, hop *testHop) { hop.ownMillis = 10 })
		data.addOperation("POST /report", -1800, newStep(0, 0.5, 0.5), func(seconds float64, hop *testHop) {
			hop.index, hop.ownMillis = selectValue(seconds > -280, 11, 10), newStep(-280, 900, millis)(seconds)
		})
		result := data.analyze(t, Request{Service: "payments"})
		if (result.Verdict == report.VerdictNoAnomaly) != (millis == 900) {
			t.Errorf("millis=%g: summary=%q, expected no_anomaly only at the usual latency", millis, result.Summary)
		}
	}
}

func TestAnOperationThatKeepsItsShareOfBadOutcomesIsANewMix(t *testing.T) {
	for _, status := range []int{404, 500} {
		for badShare, expected := range map[float64]string{0.5: "", 1: paymentsCause} {
			t.Run(fmt.Sprint(status, badShare), func(t *testing.T) {
				t.Parallel()
				data := newTelemetry()
				data.addOperation("GET /item", -2400, newStep(-400, 5.4, 1.8), func(float64, *testHop) {})
				data.addOperation("GET /lookup", -2400, newStep(-400, 0.6, 4.2), func(seconds float64, hop *testHop) {
					hop.status = selectValue(data.Float64() < newStep(-400, 0.5, badShare)(seconds), status, 200)
				})
				checkCauses(t, data.analyze(t, Request{Service: "payments"}), expected)
			})
		}
	}
}

func TestSampledSpansShowTheMixOfAMetricWithoutRoutes(t *testing.T) {
	t.Parallel()
	for seed, slowdown := range []float64{1, 1, 1, 1, 10, 10} {
		data, getExportRate := newSeededTelemetry(uint64(seed)), newStep(-400, 0.03, 0.3)
		data.addOperation("GET /item", -3600, newStep(0, 0.5, 0.5), func(_ float64, hop *testHop) { hop.ownMillis = 10 })
		data.addOperation("GET /export", -3600, getExportRate, func(_ float64, hop *testHop) { hop.ownMillis = 500 })
		instance, getSlowdown := testInstance{service: "payments"}, newStep(-400, 1, slowdown)
		data.addCounter(instance, -3600, blocktest.Row{"name": "http_request_duration_milliseconds_count"},
			func(seconds float64) float64 { return 1000 * (0.5 + getExportRate(seconds)) })
		data.addCounter(instance, -3600, blocktest.Row{"name": "http_request_duration_milliseconds_sum"},
			func(seconds float64) float64 {
				return (1000 + 20*data.NormFloat64()) * (5 + 500*getExportRate(seconds)) * getSlowdown(seconds)
			})
		result := data.analyze(t, Request{Service: "payments"})
		if (result.Verdict == report.VerdictNoAnomaly) != (slowdown == 1) {
			t.Errorf("seed=%d slowdown=%g: summary=%q, expected no_anomaly only for slowdown=1", seed, slowdown,
				result.Summary)
		}
	}
}

func TestFewerReplicasBesideHealthyRequestsAreADoubt(t *testing.T) {
	t.Parallel()
	for _, hasRequests := range []bool{false, true} {
		data := newTelemetry()
		if hasRequests {
			data.addOperation("GET /item", -3600, newStep(0, 1, 1), func(float64, *testHop) {})
		}
		for seconds := -3600.0; seconds < 0; seconds += 15 {
			data.addRow(model.Metrics, testInstance{service: "payments"}, seconds, blocktest.Row{
				"name": "kube_deployment_status_replicas_available", "value": newStep(-2000, 20, 5)(seconds),
			})
		}
		result := data.analyze(t, Request{Service: "payments"})
		if result.Verdict != selectValue(hasRequests, report.VerdictNoAnomaly, report.VerdictInconclusive) ||
			!strings.Contains(fmt.Sprint(result.Gaps), "availability of payments") {
			t.Errorf("has_requests=%t: verdict=%s gaps=%q, expected a gap, and no_anomaly only with requests",
				hasRequests, result.Verdict, result.Gaps)
		}
	}
}
