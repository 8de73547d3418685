package investigate

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// From second -600, half of the requests fail. The first counter is the control.
func TestKnownBugOutcomesOfProxiesAreNoSymptom(t *testing.T) {
	t.Parallel()
	for index, counter := range []struct{ name, label, successValue, failureValue string }{
		{"response_total", "attr.code", "200", "502"},
		{"response_total", "attr.classification", "success", "failure"},
		{"envoy_http_downstream_rq_xx", "attr.envoy_response_code_class", "2", "5"},
		{"istio_requests_total", "attr.response_code", "200", "0"},
	} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		data.addGauge("up", 0, 0, func(float64) float64 { return 1 })
		data.addCounter(instance, -1800, blocktest.Row{"name": counter.name, counter.label: counter.successValue},
			func(seconds float64) float64 { return selectValue(seconds < -600, 400.0, 200) })
		data.addCounter(instance, -1800, blocktest.Row{"name": counter.name, counter.label: counter.failureValue},
			func(seconds float64) float64 { return selectValue(seconds < -600, 0.0, 200) })
		violation := compareFirstCause(data.analyze(t, Request{Service: "payments"}), "payments service")
		if index > 0 {
			knownbugtest.ExpectFailure(t, "investigation_unknown_outcome_metrics", violation)
		} else if violation != nil {
			t.Error(violation)
		}
	}
}
