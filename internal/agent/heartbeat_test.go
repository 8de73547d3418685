package agent

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// RoundTrip serves a request without a socket, so that it works in virtual time.
func (m *mockStore) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
	m.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestDefaultExportsOfSpansNeedNoHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// An SDK restarts its timer of 5 s after each export.
		const exportInterval, exportCount = 5*time.Second + 20*time.Millisecond, 10
		h := &harness{T: t, directory: t.TempDir(), store: &mockStore{}, source: "host"}
		h.reopen()
		connection, err := client.New(client.Options{URLs: []string{"http://store"}, Transport: h.store})
		h.requireNoError(err)
		options := &Options{Source: "host", HTTPAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}
		h.requireNoError(options.applyDefaults())
		ctx, stop := context.WithCancel(t.Context())
		isDraining := make(chan struct{})
		defer close(isDraining)
		defer stop()
		go newSender(options, connection, h.tenant, model.Traces, h.spool, prometheus.NewRegistry()).run(ctx, isDraining)
		synctest.Wait() // The first heartbeat has fetched the time of the store.
		for range exportCount {
			time.Sleep(exportInterval)
			h.requireNoError(h.spool.append(batchHeader{}, []byte("spans"), nil))
		}
		synctest.Wait()
		if requestCount := len(h.store.headers); requestCount != 1+exportCount {
			t.Errorf("the store has request_count=%d, expected %d", requestCount, 1+exportCount)
		}
	})
}
