package semconv

import "testing"

func TestIsProbe(t *testing.T) {
	for name, expected := range map[string]bool{
		"GET /healthz": true, "/actuator/health/liveness": true, "grpc.health.v1.Health/Check": true, "GET /-/ready": true,
		"GET /api/health-check/": true, "GET /metrics": true, "/actuator/prometheus": true,
		"POST /orders/{id}/ready": false, "GET /driver/ping": false, "POST /ping": false, "process order.ready": false,
		"POST /metrics": false, "GET /health/records": false, "GET /shipping": false, "POST /deliver": false, "": false,
	} {
		if IsProbe(name) != expected {
			t.Errorf("IsProbe(%q)=%t, expected %t", name, !expected, expected)
		}
	}
}
