package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func newErrorHandler(body string, statusCode int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, body, statusCode) }
}

// foreignHandlers answer as a proxy or another service can.
var foreignHandlers = map[string]http.HandlerFunc{
	"redirect to a page": func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/maintenance" {
			http.Redirect(writer, request, "/maintenance", http.StatusFound)
		}
	},
	"page":       func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<html>Sign in</html>") },
	"status 400": newErrorHandler("wrong port", http.StatusBadRequest),
	"status 404": newErrorHandler(`{"message": "x"}`, http.StatusNotFound),
	"status 500": newErrorHandler("proxy error", http.StatusInternalServerError),
}

func TestForeignResponseConfirmsNothing(t *testing.T) {
	for name, handler := range foreignHandlers {
		c := newTestClient(t, Options{URLs: []string{startForeignServer(t, handler)}})
		_, err := c.SendBatch(t.Context(), Batch{StreamKey: StreamKey{Signal: Logs}})
		if !isForeign(err) {
			t.Errorf("%s: SendBatch returned error=%v, expected a foreign response", name, err)
		}
		if err := c.SetDraining(t.Context(), "node-1", true); !isForeign(err) {
			t.Errorf("%s: SetDraining returned error=%v, expected a foreign response", name, err)
		}
	}
}

func TestForeignResponseFailsOverToAnotherURL(t *testing.T) {
	for name, handler := range foreignHandlers {
		var storedCount atomic.Int64
		storeURL := startServer(t, func(http.ResponseWriter, *http.Request) { storedCount.Add(1) })
		c := newTestClient(t, Options{URLs: []string{startForeignServer(t, handler), storeURL}})
		c.updateAffinity("host", 0, nil)
		_, err := c.SendBatch(t.Context(), Batch{StreamKey: StreamKey{Signal: Logs, Source: "host"}})
		if err != nil || storedCount.Load() != 1 {
			t.Errorf("%s: error=%v stored_count=%d, expected 1", name, err, storedCount.Load())
		}
	}
}

func TestSourceLeavesANodeAfterItsRefusal(t *testing.T) {
	refusingURL := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", contentTypeProtobuf)
		writer.WriteHeader(http.StatusUnauthorized)
	})
	healthyURL := startServer(t, func(http.ResponseWriter, *http.Request) {})
	c := newTestClient(t, Options{URLs: []string{refusingURL, healthyURL}})
	c.updateAffinity("host", 0, nil)
	batch := Batch{StreamKey: StreamKey{Signal: Logs, Source: "host"}}
	if _, err := c.SendBatch(t.Context(), batch); !IsRefusal(err, http.StatusUnauthorized) {
		t.Fatalf("error=%v, expected the store's status=401", err)
	}
	if _, err := c.SendBatch(t.Context(), batch); err != nil {
		t.Errorf("the next call returned error=%v", err)
	}
}

func TestRedirectThatKeepsTheBodyIsFollowed(t *testing.T) {
	bodies := make(chan string, 1)
	storeURL := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
	})
	url := startForeignServer(t, http.RedirectHandler(storeURL+"/v1/logs", http.StatusPermanentRedirect).ServeHTTP)
	batch := Batch{StreamKey: StreamKey{Signal: Logs}, Payload: Payload{Body: []byte("records")}}
	if _, err := newTestClient(t, Options{URLs: []string{url}}).SendBatch(t.Context(), batch); err != nil {
		t.Fatal(err)
	}
	if body := <-bodies; body != "records" {
		t.Errorf("body=%q, expected %q", body, "records")
	}
}

func TestLargeBatchOutlastsTheIngestTimeout(t *testing.T) {
	const ingestTimeout = 50 * time.Millisecond
	url := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		time.Sleep(3 * ingestTimeout)
		_, _ = io.Copy(io.Discard, request.Body)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	batch := Batch{StreamKey: StreamKey{Signal: Logs}, Payload: Payload{Body: make([]byte, 1<<20)}}
	c := newTestClient(t, Options{URLs: []string{url}, IngestTimeout: ingestTimeout})
	if _, err := c.SendBatch(ctx, batch); err != nil {
		t.Error(err)
	}
}
