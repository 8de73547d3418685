// Package tierrace checks that pinned reads do not change while parts are rewritten, moved and
// deleted, and that pins neither fill the disks nor keep space after their lease.
package tierrace

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

// harness is a running cluster with a fleet that sends to it.
type harness struct {
	t           *testing.T
	cluster     *devcluster.Cluster // Nil in virtual time.
	directories []string            // Of the nodes and of the object store.
	fleet       *loadgen.Fleet
	proxy       objectProxy
	startTime   time.Time
	client      *client.Client   // Retries and fails over.
	readers     []*client.Client // One per node, without retries, so that every failed read is seen.

	acknowledgedRecords [model.SignalCount]atomic.Int64
	readCount           atomic.Int64
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startHarness(t *testing.T, configuration string, fleetConfig loadgen.Config) *harness {
	t.Helper()
	directory := t.TempDir()
	h := &harness{t: t, directories: []string{directory}}
	installProxy := func(cluster *devcluster.Cluster) error {
		server, err := h.proxy.install(cluster)
		if err == nil {
			t.Cleanup(server.Close)
		}
		return err
	}
	h.cluster, h.client = devclustertest.Start(t, devcluster.Options{Directory: directory, BeforeStart: installProxy},
		configuration)
	var err error
	h.fleet, err = loadgen.NewFleet(fleetConfig)
	requireSuccess(t, err)
	for _, node := range h.cluster.Nodes {
		reader, err := client.New(client.Options{URLs: []string{node.URL}, RetryTimeout: -1})
		requireSuccess(t, err)
		h.readers = append(h.readers, reader)
		t.Logf("node %s: pid=%d url=%s data_dir=%s", node.Name, node.PID, node.URL, node.DataDirectory)
	}
	return h
}

// startSimulatedHarness is startHarness inside simtest.Run, without the proxy.
func startSimulatedHarness(t *testing.T, configuration string, fleetConfig loadgen.Config) *harness {
	cluster := simtest.Start(t, simtest.Options{Config: configuration})
	fleet, err := loadgen.NewFleet(fleetConfig)
	requireSuccess(t, err)
	h := &harness{t: t, client: cluster.Client, fleet: fleet, directories: []string{cluster.Bucket.Directory}}
	for _, node := range cluster.Nodes {
		h.readers = append(h.readers, cluster.NewClient(client.Options{URLs: []string{node.URL}, RetryTimeout: -1}))
		h.directories = append(h.directories, node.GetDataDirectory())
	}
	return h
}

// startLoad sends the fleet's telemetry in real time until stop is called.
func (h *harness) startLoad(incidents ...*loadgen.Incident) (stop func()) {
	h.startTime = time.Now()
	var isStopping atomic.Bool
	var group sync.WaitGroup
	var streams sync.Map
	options := loadgen.GenerateOptions{
		Times:        model.TimeRange{Start: h.startTime.UnixNano(), End: h.startTime.Add(24 * time.Hour).UnixNano()},
		ConstantRate: true, WorkerCount: 4, Incidents: incidents,
		BeforeTick: func(endNanos int64) bool {
			time.Sleep(time.Until(time.Unix(0, endNanos)))
			return !isStopping.Load()
		},
	}
	ctx := context.WithoutCancel(h.t.Context())
	group.Go(func() {
		_, err := h.fleet.Generate(ctx, options, func(batch *loadgen.Batch) error {
			key := client.StreamKey{Signal: client.Signal(batch.Signal.String()), Source: batch.Source, Session: "1"}
			stream, _ := streams.LoadOrStore(key, h.client.NewStream(key))
			_, err := stream.(*client.Stream).Send(ctx,
				client.Payload{Body: batch.Payload, Watermark: time.Unix(0, batch.Watermark)})
			h.acknowledgedRecords[batch.Signal].Add(int64(batch.RecordCount))
			return err
		})
		if err != nil {
			h.t.Errorf("ingest failed: %v", err)
		}
	})
	stop = func() {
		isStopping.Store(true)
		group.Wait()
	}
	h.t.Cleanup(stop)
	return stop
}

// readSnapshot returns a digest of the response bodies of aggregate and record queries on every signal, and of the
// coverage. Successive calls use successive nodes.
func (h *harness) readSnapshot(snapshot client.Snapshot) (string, error) {
	reader, digest := h.readers[int(h.readCount.Add(1))%len(h.readers)], sha256.New()
	for _, request := range []client.QueryRequest{
		{Signal: client.Metrics, GroupBy: []string{"service"}, Step: "10s", Aggregates: []client.Aggregate{
			{Op: "count"}, {Op: "sum", Field: "value"},
		}},
		{Signal: client.Traces, GroupBy: []string{"host", "status"}, Aggregates: []client.Aggregate{
			{Op: "count"}, {Op: "sum", Field: "duration_ns"},
		}},
		{Signal: client.Logs, GroupBy: []string{"source", "severity"}, Aggregates: []client.Aggregate{{Op: "count"}}},
		{Signal: client.Metrics, Limit: 100, Order: "desc"},
		{Signal: client.Traces, Limit: 100},
		{Signal: client.Logs, Limit: 100, Order: "desc"},
	} {
		request.Snapshot, request.Start, request.End = snapshot.ID, h.startTime.Add(-time.Hour),
			h.startTime.Add(24*time.Hour)
		result, err := reader.Query(h.t.Context(), request)
		if err != nil {
			return "", fmt.Errorf("query %+v: %w", request, err)
		}
		digest.Write(result.Body)
	}
	coverage, err := reader.ListCoverage(h.t.Context(), snapshot.ID, client.CoverageFilter{})
	if err != nil {
		return "", fmt.Errorf("coverage: %w", err)
	}
	err = json.NewEncoder(digest).Encode(coverage)
	return fmt.Sprintf("%x", digest.Sum(nil)[:8]), err
}

func (h *harness) clearCaches() error {
	for _, reader := range h.readers {
		if _, err := reader.Call(h.t.Context(), http.MethodDelete, "/api/v1/admin/caches", nil, nil); err != nil {
			return err
		}
	}
	return nil
}

// verifyRecordCounts checks that a new snapshot has each acknowledged record once. The load must have stopped.
func (h *harness) verifyRecordCounts() {
	h.t.Helper()
	requireSuccess(h.t, h.client.Compact(h.t.Context()))
	for _, signal := range model.Signals {
		count, err := h.client.CountRecords(h.t.Context(), client.QueryRequest{
			Signal: client.Signal(signal.String()), Start: h.startTime.Add(-time.Hour), End: time.Now().Add(time.Hour),
		})
		requireSuccess(h.t, err)
		if expected := h.acknowledgedRecords[signal].Load(); count != expected {
			h.t.Errorf("signal=%s has count=%d, expected %d", signal, count, expected)
		}
		h.t.Logf("signal=%s: count=%d", signal, count)
	}
}

type status struct{ client.Status }

func (h *harness) getStatus() status {
	h.t.Helper()
	response, err := h.client.GetStatus(h.t.Context())
	requireSuccess(h.t, err)
	return status{response}
}

func (s status) String() string {
	return fmt.Sprintf("epoch=%d tiers=%v pinned_only_bytes=%d superseded_bytes=%d snapshots=%d",
		s.Epoch, s.Tiers, s.PinnedOnlyBytes, s.SupersededBytes, s.Snapshots)
}

// getLiveBytes returns the size of all copies of the live parts. The allowance covers the simulator's per-object
// digest.
func (s status) getLiveBytes() int64 {
	const objectAllowanceBytes = 16
	return 2*(s.Tiers["hot"].Bytes+s.BatchIndexes.Bytes) + s.Tiers["warm"].Bytes + s.ObjectStore.Objects.Bytes +
		objectAllowanceBytes*int64(s.ObjectStore.Objects.Files)
}

// measurePartBytes returns the size of the part files and objects under directory, complete or not.
func measurePartBytes(directory string) (sizeBytes int64) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (strings.HasSuffix(path, ".part") || filepath.Base(filepath.Dir(path)) == "parts") {
			if info, err := entry.Info(); err == nil { // A file can be deleted during the walk.
				sizeBytes += info.Size()
			}
		}
		return nil
	})
	return sizeBytes
}

func (h *harness) measureStoredBytes() (sizeBytes int64) {
	for _, directory := range h.directories {
		sizeBytes += measurePartBytes(directory)
	}
	return sizeBytes
}

// waitUntilReclaimed waits until the disks and the object store hold nothing but the copies of live parts.
func (h *harness) waitUntilReclaimed() {
	h.t.Helper()
	startTime := time.Now()
	waittest.WaitForSuccess(h.t, 5*time.Minute, func() error {
		current, storedBytes := h.getStatus(), h.measureStoredBytes()
		if current.SupersededBytes != 0 || storedBytes > current.getLiveBytes() {
			return fmt.Errorf("stored_bytes=%d exceeds live_bytes=%d: %s", storedBytes, current.getLiveBytes(), current)
		}
		h.t.Logf("reclaimed after %s: stored_bytes=%d %s", time.Since(startTime), storedBytes, current)
		return nil
	})
}
