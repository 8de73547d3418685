package investigate

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
)

// From second -600, half of the requests have laterValue. Remote write without metadata stores some counters as gauges.
func TestOutcomesOfProxiesAreSymptoms(t *testing.T) {
	t.Parallel()
	checkProxyOutcomes(t, false)
	checkProxyOutcomes(t, true)
}

func checkProxyOutcomes(t *testing.T, isRemoteWrite bool) {
	t.Helper()
	for _, counter := range []struct{ name, label, usualValue, laterValue, expected string }{
		{"response_total", "code", "200", "502", paymentsCause},
		{"response_total", "classification", "success", "failure", paymentsCause},
		{"tcp_close_total", "classification", "success", "failure", ""},
		{"envoy_http_downstream_rq_xx", "envoy_response_code_class", "2", "5", paymentsCause},
		{"envoy_http_downstream_rq_xx", "envoy_response_code_class", "2", "3", ""},
		{"envoy_http_downstream_rq_xx_total", "envoy_response_code_class", "2", "5", paymentsCause},
		{"nginx_ingress_controller_requests", "status", "200", "502", paymentsCause},
		{"nginx_ingress_controller_requests", "status", "200", "304", ""},
		{"istio_requests_total", "response_code", "200", "0", paymentsCause},
		{"gateway_requests_total", "response_code", "200", "0", ""},
	} {
		data := newTelemetry()
		data.addGauge("up", 0, 0, func(float64) float64 { return 1 })
		for value, increases := range map[string][2]float64{counter.usualValue: {400, 200}, counter.laterValue: {0, 200}} {
			row := blocktest.Row{"name": counter.name, "attr." + counter.label: value}
			if isRemoteWrite {
				row["remote_write"] = true
			}
			if isRemoteWrite && !strings.HasSuffix(counter.name, "_total") {
				row["kind"], row["temporality"], row["monotonic"] = block.Gauge, block.Temporality(0), false
			}
			data.addCounter(testInstance{service: "payments"}, -1800, row, newStep(-600, increases[0], increases[1]))
		}
		result := data.analyzeAt(t, 0, Request{Service: "payments"})
		if err := compareCauses(result, counter.expected); err != nil {
			t.Errorf("%+v remote_write=%t: %v", counter, isRemoteWrite, err)
		} else if counter.expected != "" && !strings.Contains(result.Summary, "50%") {
			t.Errorf("%+v remote_write=%t: summary=%q, expected a share of 50%%", counter, isRemoteWrite, result.Summary)
		}
	}
}
