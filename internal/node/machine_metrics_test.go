package node

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestMachineMetricsAreServedWithoutTheOthers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs /proc")
	}
	n := &node{registry: prometheus.NewRegistry()}
	n.registry.MustRegister(prometheus.NewCounter(prometheus.CounterOpts{Name: "other_total"}))
	response := httptest.NewRecorder()
	n.newMetricsHandler()(response, httptest.NewRequest(http.MethodGet, "/metrics?collect=machine", http.NoBody))
	for name, isExpected := range map[string]bool{
		`epochstore_process_cpu_seconds_total{mode="system"}`: true,
		`epochstore_machine_cpu_seconds_total{mode="steal"}`:  true,
		"other_total": false,
	} {
		if body := response.Body.String(); strings.Contains(body, name) != isExpected {
			t.Errorf("metric=%s has is_expected=%t, but the body is:\n%s", name, isExpected, body)
		}
	}
}
