package loadgen

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

func TestRunnerSendsStreamsInOrderThroughRefusalsWithinBacklogLimit(t *testing.T) {
	const maxBacklogBytes = 64 << 10
	var runner *Runner
	var mutex sync.Mutex
	requestCount, closedCount, sequences := 0, 0, map[string]int{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Batch-Status", "stored")
		_, _ = io.Copy(io.Discard, request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		if backlogBytes := runner.GetReport().BacklogBytes; backlogBytes > maxBacklogBytes {
			t.Errorf("backlog_bytes=%d exceeds the limit", backlogBytes)
		}
		requestCount++
		if requestCount%7 == 0 {
			writer.Header().Set("X-Expected-Sequence", "1")
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		key := request.Header.Get("X-Source-Id") + request.URL.Path
		sequences[key]++
		if request.Header.Get("X-Batch-Sequence") != strconv.Itoa(sequences[key]) {
			t.Errorf("%s: sequence=%s, expected %d", key, request.Header.Get("X-Batch-Sequence"), sequences[key])
		}
		if request.Header.Get("X-Source-Closed") == "true" {
			closedCount++
		}
	}))
	defer server.Close()
	fleet := newTestFleet(t, Config{ServiceCount: 4, SeriesPerHost: 100})
	options := RunOptions{Client: client.Options{URLs: []string{server.URL}, MaxBackoff: time.Millisecond},
		MaxBacklogBytes: maxBacklogBytes}
	end := time.Now().UnixNano()
	options.Times, options.CloseStreams = model.TimeRange{Start: end - int64(20*time.Second), End: end}, true
	mutex.Lock()
	runner, err := NewRunner(fleet, options)
	mutex.Unlock()
	requireNoError(t, err)
	requireNoError(t, runner.Run(t.Context()))

	var expectedCounts [model.SignalCount]int64
	for _, batches := range collectBatches(t, fleet, options.GenerateOptions) {
		for _, batch := range batches {
			expectedCounts[batch.Signal] += int64(batch.RecordCount)
		}
	}
	report := runner.GetReport()
	for _, signal := range model.Signals {
		if report.Signals[signal].Records != expectedCounts[signal] {
			t.Errorf("%s: acknowledged_count=%d, expected %d",
				signal, report.Signals[signal].Records, expectedCounts[signal])
		}
	}
	if closedCount != 60*model.SignalCount || report.BacklogBatches != 0 || report.Retries != int64(requestCount/7) {
		t.Errorf("closed_count=%d, request_count=%d, report=%+v", closedCount, requestCount, report)
	}
}

func TestRunnerRequiresResentBatchesToBeDuplicates(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Batch-Status", "stored")
		_, _ = io.Copy(io.Discard, request.Body)
	}))
	defer server.Close()
	end := time.Now()
	options := RunOptions{Client: client.Options{URLs: []string{server.URL}}, ResendTime: end}
	options.Times = model.TimeRange{Start: end.Add(-5 * time.Second).UnixNano(), End: end.UnixNano()}
	runner, err := NewRunner(newTestFleet(t, Config{ServiceCount: 4, SeriesPerHost: 100}), options)
	requireNoError(t, err)
	if err := runner.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("error=%v from a store without deduplication, expected a batch that was accepted twice", err)
	}
}

func TestGracePeriodStartsAtTheEndOfItsParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent, cancelParent := context.WithTimeout(t.Context(), time.Hour)
		defer cancelParent()
		startTime := time.Now()
		ctx, cancel := withGracePeriod(parent, time.Minute)
		defer cancel()
		<-ctx.Done()
		if elapsedTime := time.Since(startTime); elapsedTime != time.Hour+time.Minute {
			t.Errorf("the context ended after elapsed_time=%s, expected 1h1m", elapsedTime)
		}
	})
}

// slowStore acknowledges each batch after its duration.
type slowStore time.Duration

func (s slowStore) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(time.Duration(s))
	header := http.Header{"X-Batch-Status": {"stored"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: http.NoBody}, nil
}

func TestRunnerDoesNotBlameItselfForTheDelayOfAFullBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := RunOptions{
			Client: client.Options{
				URLs: []string{"http://store.invalid"}, Transport: slowStore(400 * time.Millisecond),
			},
			MaxBacklogBytes: 1,
		}
		options.WorkerCount = 1
		options.Times = model.TimeRange{Start: time.Now().UnixNano(), End: time.Now().Add(30 * time.Second).UnixNano()}
		runner, err := NewRunner(newTestFleet(t, Config{ServiceCount: 4, SeriesPerHost: 40}), options)
		requireNoError(t, err)
		requireNoError(t, runner.Run(t.Context()))
		if delay := runner.TakeRecentDelay(); delay.Own != 0 || delay.AfterFullBacklog < time.Second {
			t.Errorf("delay=%+v, expected none of its own, and over 1 s after a full backlog", delay)
		}
	})
}
