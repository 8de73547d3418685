package client

import (
	"net/http"
	"sync/atomic"
	"testing"
)

func TestRequestLeavesASilentNode(t *testing.T) {
	silentURL := startServer(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	healthyURL := startServer(t, func(http.ResponseWriter, *http.Request) {})
	c := newTestClient(t, Options{URLs: []string{silentURL, healthyURL}})
	for range c.nodes {
		if _, err := c.Call(t.Context(), http.MethodGet, "/api/v1/status", nil, nil); err != nil {
			t.Fatal(err)
		}
	}
	if !c.nodes[0].isDown.Load() {
		t.Error("the silent node is not marked as down")
	}
}

func TestSlowRequestStaysOnANodeThatAnswersProbes(t *testing.T) {
	const expectedProbeCount = 2
	var attemptCount atomic.Int64
	probes := make(chan struct{}, 100)
	handler := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ready" {
			probes <- struct{}{}
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		attemptCount.Add(1)
		for range expectedProbeCount {
			<-probes
		}
	}
	c := newTestClient(t, Options{URLs: []string{startServer(t, handler), startServer(t, handler)}})
	_, err := c.Call(t.Context(), http.MethodGet, "/api/v1/status", nil, nil)
	if err != nil || attemptCount.Load() != 1 {
		t.Errorf("err=%v attempt_count=%d, expected one successful attempt", err, attemptCount.Load())
	}
}
