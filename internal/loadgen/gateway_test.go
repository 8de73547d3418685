package loadgen

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

func TestGatewaysSendEveryPayloadWithoutBatchHeaders(t *testing.T) {
	var receivedBytes, requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Batch-Status", "stored")
		reader, err := gzip.NewReader(request.Body)
		if err != nil || request.Header.Get("X-Source-Id")+request.Header.Get("X-Watermark") != "" {
			t.Errorf("header=%v, gzip error=%v", request.Header, err)
			return
		}
		byteCount, _ := io.Copy(io.Discard, reader)
		receivedBytes.Add(byteCount)
		requestCount.Add(1)
	}))
	defer server.Close()
	fleet := newTestFleet(t, Config{ServiceCount: 4})
	options := RunOptions{Client: client.Options{URLs: []string{server.URL}}, GatewayCount: 2}
	end := time.Now().UnixNano()
	options.Times = model.TimeRange{Start: end - int64(20*time.Second), End: end}
	runner, err := NewRunner(fleet, options)
	requireNoError(t, err)
	requireNoError(t, runner.Run(t.Context()))

	var expectedBytes, hostBatchCount int64
	for _, batches := range collectBatches(t, fleet, options.GenerateOptions) {
		for _, batch := range batches {
			expectedBytes += int64(len(batch.Payload))
			hostBatchCount++
		}
	}
	if receivedBytes.Load() != expectedBytes || requestCount.Load() >= hostBatchCount {
		t.Errorf("received_bytes=%d in request_count=%d, expected %d in fewer than %d",
			receivedBytes.Load(), requestCount.Load(), expectedBytes, hostBatchCount)
	}
}

func TestGatewaysDelayLaggingSignals(t *testing.T) {
	const delay = time.Second
	start := time.Now().Add(-100 * time.Millisecond)
	var logRequestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Batch-Status", "stored")
		if request.URL.Path == "/v1/logs" {
			logRequestCount.Add(1)
			if age := time.Since(start); age < delay {
				t.Errorf("logs arrived after %s, expected at least delay=%s", age, delay)
			}
		}
	}))
	defer server.Close()
	options := RunOptions{Client: client.Options{URLs: []string{server.URL}}, GatewayCount: 1}
	options.Times = model.TimeRange{Start: start.UnixNano(), End: time.Now().UnixNano()}
	options.Lag = Lag{Signals: []model.Signal{model.Logs}, Delay: delay}
	runner, err := NewRunner(newTestFleet(t, Config{ServiceCount: 4}), options)
	requireNoError(t, err)
	requireNoError(t, runner.Run(t.Context()))
	if logRequestCount.Load() == 0 {
		t.Error("no logs were sent")
	}
}
