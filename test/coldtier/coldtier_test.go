// Package coldtier tests the cold tier, and the restore of a backup into a new cluster, on real processes against the
// simulator and against SeaweedFS.
package coldtier

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/test/fault/replay"
)

const (
	accessKeyID     = "test-key"
	secretAccessKey = "test-secret"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestColdTierOnSimulator(t *testing.T) {
	faults := objsim.DefaultFaults
	faults.VisibilityDelay, faults.ErrorRate = 500*time.Millisecond, 0.05
	simulator, err := objsim.NewServer(t.TempDir(), faults)
	requireSuccess(t, err)
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	verifyBackfillAndRestore(t, server.URL+"/telemetry/prefix")
}

func TestColdTierOnSeaweedFS(t *testing.T) {
	t.Parallel()
	url := startSeaweedFS(t, "telemetry") + "/telemetry/prefix"
	connection := verifyBackfillAndRestore(t, url)
	// The restore need not have left an unlisted object, so this one stands for an upload that has ended after its timeout.
	requireSuccess(t, connectBucket(t, url).Put(t.Context(), bucket.GetObjectKey(1), []byte("late")))
	// The merged objects are deleted once the epochs that list them have expired, which takes minutes.
	waittest.WaitForSuccess(t, 5*time.Minute, func() error {
		status, err := connection.GetStatus(t.Context())
		if objectCount := countPartObjects(t, url); err == nil && objectCount != status.ObjectStore.Objects.Files {
			return fmt.Errorf("%d objects exist, expected %d", objectCount, status.ObjectStore.Objects.Files)
		}
		return err
	})
}

func TestRestoreUnderLoadOnSeaweedFS(t *testing.T) {
	t.Parallel()
	url, load := startSeaweedFS(t, "telemetry")+"/telemetry", replay.NewLoad(t)
	original, connection := startCluster(t, url)
	stopLoad := load.Start(original.ListURLs())
	time.Sleep(10 * time.Second)
	requireSuccess(t, connection.BackUpCatalog(t.Context()))
	time.Sleep(5 * time.Second)
	lossTime := time.Now()
	for _, node := range original.Nodes {
		node.Kill()
	}
	stopLoad()
	restored, _ := startCluster(t, url)
	load.Restore(restored.ListURLs(), lossTime)
}

// verifyBackfillAndRestore returns a client of the restored cluster.
func verifyBackfillAndRestore(t *testing.T, url string) *client.Client {
	original, connection := startCluster(t, url)
	start := time.Now().Add(-100 * 24 * time.Hour).Truncate(time.Hour)
	recordCounts, commitTokens := sendBackfill(t, connection, start)
	expectedRows := readRows(t, connection, start, commitTokens...)
	requireSuccess(t, connection.Compact(t.Context()))
	verifyColdRecords(t, connection, start, recordCounts, 1)
	if !slices.Equal(readRows(t, connection, start), expectedRows) {
		t.Error("the rows in the cold tier differ from those before the compaction")
	}
	_, err := connection.Call(t.Context(), http.MethodPost, "/api/v1/admin/backup", nil, nil)
	requireSuccess(t, err)
	for _, node := range original.Nodes {
		node.Kill()
		requireSuccess(t, os.RemoveAll(node.DataDirectory))
	}

	restored, connection := startCluster(t, url)
	verifyWritesAwaitRestore(t, restored.ListURLs()[0])
	var result client.RestoreResult
	restore := func() error {
		_, err := connection.Call(t.Context(), http.MethodPost, "/api/v1/admin/restore", struct{}{}, &result)
		return err
	}
	// An earlier backup is the newest one in a listing until the listing has settled.
	time.Sleep(time.Second)
	originalCount := countPartObjects(t, url)
	requireSuccess(t, restore())
	t.Logf("the backup lists %d of %d objects", result.Files, originalCount)
	verifyColdRecords(t, connection, start, recordCounts, 1)
	if !slices.Equal(readRows(t, connection, start), expectedRows) {
		t.Error("the restored rows differ from the original ones")
	}
	refusal, isRefusal := errors.AsType[*client.Error](restore())
	if !isRefusal || (refusal.StatusCode != http.StatusConflict && refusal.StatusCode != http.StatusNotFound) {
		t.Errorf("a second restore returned %v, expected status 409 or 404", refusal)
	}

	sendBackfill(t, connection, start) // Each batch of this replay is a duplicate.
	requireSuccess(t, connection.Compact(t.Context()))
	verifyColdRecords(t, connection, start, recordCounts, 1)

	// The new cluster merges its own objects, but not the adopted ones, which the original cluster may still list.
	for _, offset := range []time.Duration{time.Minute, 2 * time.Minute} {
		addedCounts, _ := sendBackfill(t, connection, start.Add(offset))
		for signal, count := range addedCounts {
			recordCounts[signal] += count
		}
		requireSuccess(t, connection.Compact(t.Context()))
		verifyColdRecords(t, connection, start, recordCounts, 2)
	}
	return connection
}

// verifyWritesAwaitRestore checks that a new cluster takes no state, and tells an agent nothing about redaction rules.
func verifyWritesAwaitRestore(t *testing.T, nodeURL string) {
	for route, body := range map[string]string{
		"POST /v1/logs":                                `{}`,
		"POST /api/v1/incidents":                       `{"title": "outage"}`,
		"GET /api/v1/redaction":                        ``,
		"PUT /api/v1/admin/tenants/payments/redaction": `{"rules": [{"luhn": true}]}`,
	} {
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequestWithContext(t.Context(), method, nodeURL+path, strings.NewReader(body))
		requireSuccess(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		message, err := io.ReadAll(response.Body)
		requireSuccess(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(message), "admin restore") {
			t.Errorf("%s has status=%d and body=%s, expected 503", route, response.StatusCode, message)
		}
	}
}

// startCluster starts three nodes that use the object store at url instead of the cluster's own simulator.
func startCluster(t *testing.T, url string) (*devcluster.Cluster, *client.Client) {
	return devclustertest.Start(t, devcluster.Options{NodeCount: 3}, fmt.Sprintf(
		"object_store: {url: %q, access_key_id: %s, secret_access_key: %s}\ntiers: {retention_grace: 1s}\n",
		url, accessKeyID, secretAccessKey))
}

// sendBackfill sends 30 s of a small fleet's telemetry, and returns the record counts and the commit tokens.
func sendBackfill(
	t *testing.T, connection *client.Client, start time.Time,
) (recordCounts [model.SignalCount]int64, commitTokens []string) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 1, ServiceCount: 4, HostCount: 12})
	requireSuccess(t, err)
	var mutex sync.Mutex
	var streams sync.Map
	session := fmt.Sprint(start.UnixNano()) // A repeated call is an exact retry.
	times := model.TimeRange{Start: start.UnixNano(), End: start.Add(30 * time.Second).UnixNano()}
	_, err = fleet.Generate(t.Context(), loadgen.GenerateOptions{Times: times, CloseStreams: true},
		func(batch *loadgen.Batch) error {
			key := client.StreamKey{
				Signal: client.Signal(batch.Signal.String()), Source: batch.Source, Session: session,
			}
			stream, _ := streams.LoadOrStore(key, connection.NewStream(key))
			acknowledgement, err := stream.(*client.Stream).Send(t.Context(),
				client.Payload{Body: batch.Payload, Watermark: time.Unix(0, batch.Watermark), Closed: batch.Closed})
			mutex.Lock()
			defer mutex.Unlock()
			recordCounts[batch.Signal] += int64(batch.RecordCount)
			commitTokens = append(commitTokens, acknowledgement.CommitToken)
			return err
		})
	requireSuccess(t, err)
	return recordCounts, commitTokens
}

// readRows returns the first records of each signal, in a snapshot that includes the commit tokens.
func readRows(t *testing.T, connection *client.Client, start time.Time, commitTokens ...string) (rows []string) {
	snapshot, err := connection.CreateSnapshot(t.Context(), commitTokens...)
	requireSuccess(t, err)
	for _, signal := range model.Signals {
		result, err := connection.Query(t.Context(), client.QueryRequest{
			Snapshot: snapshot.ID, Signal: client.Signal(signal.String()), Start: start, End: start.Add(time.Hour),
		})
		requireSuccess(t, err)
		for _, row := range result.Rows {
			rows = append(rows, string(row))
		}
	}
	requireSuccess(t, connection.ReleaseSnapshot(t.Context(), snapshot.ID))
	return rows
}

func verifyColdRecords(
	t *testing.T, connection *client.Client, start time.Time, expectedCounts [model.SignalCount]int64,
	filesPerSignal int,
) {
	t.Helper()
	status, err := connection.GetStatus(t.Context())
	requireSuccess(t, err)
	if status.Tiers["cold"].Files != filesPerSignal*model.SignalCount || status.Tiers["warm"].Files != 0 {
		t.Errorf("tiers=%v, expected %d cold files per signal", status.Tiers, filesPerSignal)
	}
	for _, signal := range model.Signals {
		count, err := connection.CountRecords(t.Context(),
			client.QueryRequest{Signal: client.Signal(signal.String()), Start: start, End: start.Add(time.Hour)})
		if err != nil || count != expectedCounts[signal] {
			t.Errorf("signal=%s has count=%d, error=%v, expected %d", signal, count, err, expectedCounts[signal])
		}
	}
}

func connectBucket(t *testing.T, url string) *objstore.Client {
	objects, err := objstore.New(objstore.Options{URL: url, AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey})
	requireSuccess(t, err)
	return objects
}

func countPartObjects(t *testing.T, url string) (objectCount int) {
	requireSuccess(t, connectBucket(t, url).List(t.Context(), "parts/", func(objstore.Object) { objectCount++ }))
	return objectCount
}
