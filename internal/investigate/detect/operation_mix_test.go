package detect

import "testing"

func TestIsHealthCheckName(t *testing.T) {
	for name, expected := range map[string]bool{
		"GET /healthz": true, "/actuator/health/liveness": true, "grpc.health.v1.Health/Check": true, "GET /-/ready": true,
		"GET /api/health-check/": true, "GET /metrics": true, "/actuator/prometheus": true,
		"POST /orders/{id}/ready": false, "GET /driver/ping": false, "POST /ping": false, "process order.ready": false,
		"POST /metrics": false, "GET /health/records": false, "GET /shipping": false, "POST /deliver": false, "": false,
	} {
		if IsHealthCheckName(name) != expected {
			t.Errorf("IsHealthCheckName(%q)=%t, expected %t", name, !expected, expected)
		}
	}
}
