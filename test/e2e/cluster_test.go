package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

func newSmallFleet(t *testing.T) *loadgen.Fleet {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 7, ServiceCount: 6, SeriesPerHost: 60, LogsPerSecond: 600})
	requireNoError(t, err)
	return fleet
}

func TestPinnedReadsAndCountsSurviveKillsAndTierMoves(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 4},
		fastObjectStore+"tiers: {hot: 40s, warm: 80s}")
	ctx := t.Context()
	options := loadgen.RunOptions{
		Client: client.Options{URLs: cluster.ListURLs()}, FreshnessInterval: 200 * time.Millisecond,
	}
	options.Times = model.TimeRange{Start: time.Now().Add(-3 * time.Minute).UnixNano(), End: math.MaxInt64}
	runner, err := loadgen.NewRunner(newSmallFleet(t), options)
	requireNoError(t, err)
	runResult := make(chan error, 1)
	go func() { runResult <- runner.Run(ctx) }()
	requireNoError(t, runner.WaitUntilLive(ctx))

	snapshot, err := connection.CreateSnapshot(ctx, runner.ListCommitTokens()...)
	requireNoError(t, err)
	readPinned := func() (bodies []byte) {
		for _, signal := range []client.Signal{client.Metrics, client.Traces, client.Logs} {
			for _, request := range []client.QueryRequest{
				{Order: "desc"}, {GroupBy: []string{"source"}, Aggregates: []client.Aggregate{{Op: "count"}}},
			} {
				request.Snapshot, request.Signal = snapshot.ID, signal
				result, err := connection.Query(ctx, request)
				if err != nil || len(result.Rows) == 0 {
					t.Fatalf("request=%+v: row_count=%d, error=%v", request, len(result.Rows), err)
				}
				bodies = append(bodies, result.Body...)
			}
		}
		return bodies
	}
	expected := readPinned()
	for _, node := range cluster.Nodes {
		node.Kill()
		if !bytes.Equal(readPinned(), expected) {
			t.Fatalf("the pinned reads changed while %s was down", node.Name)
		}
		requireNoError(t, node.Start())
		requireNoError(t, cluster.WaitUntilReady(ctx))
		requireNoError(t, connection.Compact(ctx))
	}
	runner.Stop()
	requireNoError(t, <-runResult)
	requireNoError(t, runner.VerifyCounts(ctx))
	status, err := connection.GetStatus(ctx)
	requireNoError(t, err)
	if !bytes.Equal(readPinned(), expected) || status.Tiers["cold"].Files == 0 {
		t.Errorf("the pinned reads changed, or tiers=%v has no cold file", status.Tiers)
	}
}

func TestInvalidRequestsGetClearErrorsAndNodeKeepsServing(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 3}, "")
	compressor, err := zstd.NewWriter(nil)
	requireNoError(t, err)
	const protobuf, json, oversizedBytes = "application/x-protobuf", "application/json", 65 << 20
	for _, testCase := range []struct {
		name, path, contentType, encoding string
		body                              []byte
		expectedStatus                    int
	}{
		{"truncated protobuf", "/v1/logs", protobuf, "", []byte{0x0a, 0x7f, 0x01}, 400},
		{"truncated JSON", "/v1/traces", json, "", []byte(`{"resourceSpans": [`), 400},
		{"truncated zstd", "/v1/metrics", protobuf, "zstd", compressor.EncodeAll(make([]byte, 1000), nil)[:8], 400},
		{"oversized body", "/v1/logs", protobuf, "", make([]byte, oversizedBytes), 413},
		{"compression bomb", "/v1/logs", protobuf,
			"zstd", compressor.EncodeAll(make([]byte, oversizedBytes), nil), 413},
		{"unknown content type", "/v1/logs", "text/csv", "", []byte("a,b"), 415},
		{"unknown signal", "/api/v1/query", json, "", []byte(`{"signal": "events"}`), 400},
		{"reversed window", "/api/v1/investigations", json,
			"", []byte(`{"current": {"start": "20", "end": "10"}}`), 400},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Nodes[0].URL+testCase.path,
			bytes.NewReader(testCase.body))
		requireNoError(t, err)
		request.Header = http.Header{"Content-Type": {testCase.contentType}, "Content-Encoding": {testCase.encoding}}
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode != testCase.expectedStatus || len(strings.Fields(string(body))) < 3 {
			t.Errorf("%s: status=%d, body=%q, error=%v; expected %d with a message",
				testCase.name, response.StatusCode, body, err, testCase.expectedStatus)
		}
	}
	acknowledgement, err := connection.SendBatch(t.Context(),
		client.Batch{StreamKey: client.StreamKey{Signal: client.Logs, Source: "host"}})
	if err != nil || acknowledgement.Sequence != 1 {
		t.Errorf("acknowledgement=%+v, error=%v; expected sequence 1", acknowledgement, err)
	}
}

// The application sends each request to the agent until it is acknowledged, as an OpenTelemetry exporter does.
func TestAgentDeliversEachRecordOnceAcrossCrashesAndOutage(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 3}, "")
	ctx, address := t.Context(), fmt.Sprint("127.0.0.1:", reserveBasePort(t))
	agent := startProcess(t, "agent", "--data-dir", t.TempDir(), "--http-address", address,
		"--grpc-address", "", "--source", "agent-1",
		"--url", strings.Join(cluster.ListURLs(), ","), "--heartbeat-interval", "50ms", "--close-on-exit")
	application, err := client.New(client.Options{
		URLs: []string{"http://" + address}, MaxBackoff: 50 * time.Millisecond, RetryTimeout: waitTimeout,
	})
	requireNoError(t, err)

	var sentCounts [model.SignalCount]int64
	progress, sendResult, now := make(chan struct{}, 1), make(chan error, 1), time.Now().UnixNano()
	fleet := newSmallFleet(t)
	go func() {
		defer close(progress)
		options := loadgen.GenerateOptions{
			Times: model.TimeRange{Start: now - int64(10*time.Second), End: now}, WorkerCount: 1,
		}
		_, err := fleet.Generate(ctx, options, func(batch *loadgen.Batch) error {
			sentCounts[batch.Signal] += int64(batch.RecordCount)
			progress <- struct{}{}
			_, err := application.SendBatch(ctx, client.Batch{
				StreamKey: client.StreamKey{Signal: client.Signal(batch.Signal.String())},
				Payload:   client.Payload{Body: batch.Payload},
			})
			return err
		})
		sendResult <- err
	}()
	requestCount := 0
	for range progress {
		switch requestCount++; {
		case requestCount%37 == 0:
			// Varies the step at which the agent dies.
			time.Sleep(time.Duration(requestCount%11) * 200 * time.Microsecond)
			agent.Kill()
			requireNoError(t, agent.Start())
		case requestCount == 200 || requestCount == 300:
			cluster.Nodes[requestCount/100-2].Kill()
		case requestCount == 500:
			requireNoError(t, errors.Join(cluster.Nodes[0].Start(), cluster.Nodes[1].Start()))
		}
	}
	requireNoError(t, <-sendResult)
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		for _, signal := range model.Signals {
			storedCount, err := connection.CountRecords(ctx,
				client.QueryRequest{Signal: client.Signal(signal.String())})
			if err != nil || storedCount < sentCounts[signal] {
				return fmt.Errorf("%s: stored_count=%d, sent_count=%d, error=%w",
					signal, storedCount, sentCounts[signal], err)
			}
		}
		return nil
	})
	agent.Stop(waitTimeout)
	var snapshot client.Snapshot
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		snapshot, err = connection.CreateSnapshot(ctx)
		requireNoError(t, err)
		streams, err := connection.ListCoverage(ctx, snapshot.ID, client.CoverageFilter{})
		for _, stream := range streams {
			if len(streams) != model.SignalCount || stream.State != "closed" || stream.WatermarkKind != "declared" ||
				stream.Source != "agent-1" {
				return fmt.Errorf("streams=%+v, expected one closed stream per signal", streams)
			}
		}
		return err
	})
	for _, signal := range model.Signals {
		storedCount, err := connection.CountRecords(ctx,
			client.QueryRequest{Snapshot: snapshot.ID, Signal: client.Signal(signal.String())})
		if err != nil || storedCount != sentCounts[signal] {
			t.Errorf("%s: stored_count=%d, sent_count=%d, error=%v", signal, storedCount, sentCounts[signal], err)
		}
	}
}
