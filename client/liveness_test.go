package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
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

func TestRequestLeavesASilentNodeOnceADownNodeReturns(t *testing.T) {
	silentURL := startServer(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	var isReady atomic.Bool
	returningURL := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		if !isReady.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	c := newTestClient(t, Options{URLs: []string{silentURL, returningURL}})
	c.nodes[1].isDown.Store(true)
	time.AfterFunc(2*maxSilence, func() { isReady.Store(true) })
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := c.Call(ctx, http.MethodGet, "/api/v1/status", nil, nil); err != nil {
		t.Error(err)
	}
}

func TestRequestToTheOnlyNodeEndsIfItIsSilentAfterTheRetryTimeout(t *testing.T) {
	silentURL := startServer(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	c := newTestClient(t, Options{URLs: []string{silentURL}, RetryTimeout: time.Millisecond})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := c.Call(ctx, http.MethodGet, "/api/v1/status", nil, nil); err == nil || ctx.Err() != nil {
		t.Errorf("error=%v, expected a failure before the end of the context", err)
	}
}
