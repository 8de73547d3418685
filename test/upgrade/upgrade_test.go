// Package upgrade_test opens the data directories that released versions wrote.
//
// Each release adds a fixture, and no fixture is ever rewritten:
//
//	go test ./test/upgrade -run TestWriteFixture -timeout 30m -release 0.1.0
//
// 0.2.0-gateway.tar.gz has only the batches of sendGatewayBatches, which 0.2.0.tar.gz lacks.
package upgrade_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

var release = flag.String("release", "", "write testdata/RELEASE.tar.gz")

const (
	// configuration puts the years 2001, 2010 and 2026 in the cold, warm and hot tier, and keeps the pin.
	configuration = `
tiers: {hot: 100000h, warm: 200000h, retention: 900000h, merge_delay: 1h, signal_retention: {logs: 800000h}}
security: {audit: {enabled: true}}
snapshots: {lease: 900000h}
cluster: {flush_interval: 1h}
object_store_sim: {latency: 0s, tail_latency: 0s, visibility_delay: 0s, error_rate: 0}`
	expectationsFileName = "expectations.json"
	// basePort is fixed, because the Raft logs hold the addresses of the nodes. No other test uses its range.
	basePort = 9601
)

// expectations is what the cluster of a fixture had acknowledged and returned.
type expectations struct {
	Batches []client.Batch
	Reads   []read
}

type read struct {
	Method, Path string
	Request      json.RawMessage `json:",omitempty"`
	Response     []byte
}

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runTar(t *testing.T, arguments ...string) {
	if output, err := exec.CommandContext(t.Context(), "tar", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("tar %v: %v: %s", arguments, err, output)
	}
}

func (r read) send(t *testing.T, store *client.Client) ([]byte, error) {
	var request any
	if r.Request != nil {
		request = r.Request
	}
	response, err := store.Call(t.Context(), r.Method, r.Path, request, nil)
	return response.Body, err
}

var snapshotIDPattern = regexp.MustCompile(`(/snapshots/|"snapshot": ?")[0-9a-f]+`)

// releasesWithOtherRules wrote snapshots that this release must refuse, because it lacks their query rules.
var releasesWithOtherRules = regexp.MustCompile(`^0\.[1-5]\.0\b`)

// check expects the stored response or, if isRefused, the refusal of the stored snapshot. The snapshot newID must have the
// same data. It returns the response under newID.
func (r read) check(t *testing.T, store *client.Client, isRefused bool, newID string) []byte {
	hasSnapshot := snapshotIDPattern.MatchString(r.Path + string(r.Request))
	requireResponse := func(actual, expected []byte, err error) {
		if err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s %s %s returned %.300s and error=%v, expected %.300s", r.Method, r.Path, r.Request, actual, err, expected)
		}
	}
	response, err := r.send(t, store)
	if !isRefused || !hasSnapshot {
		requireResponse(response, r.Response, err)
	} else if !client.HasStatus(err, http.StatusGone) || !strings.Contains(err.Error(), "predates an upgrade") {
		t.Errorf("%s %s %s returned error=%v, expected status=410", r.Method, r.Path, r.Request, err)
	}
	if hasSnapshot {
		r.Path = snapshotIDPattern.ReplaceAllString(r.Path, "${1}"+newID)
		r.Request = snapshotIDPattern.ReplaceAll(r.Request, []byte("${1}"+newID))
		response, err = r.send(t, store)
		requireResponse(extractData(t, response), extractData(t, r.Response), err)
	}
	return response
}

// extractData returns a response without the ID of its snapshot and the states of its streams, which depend on the time
// of the seal.
func extractData(t *testing.T, response []byte) []byte {
	var fields map[string]json.RawMessage
	if json.Unmarshal(response, &fields) != nil {
		return response
	}
	var streams []map[string]json.RawMessage
	if fields["streams"] != nil {
		requireSuccess(t, json.Unmarshal(fields["streams"], &streams))
	}
	if len(fields["rows"]) == 0 && len(streams) == 0 {
		t.Errorf("response=%.300s has no rows and no streams", response)
	}
	for _, stream := range streams {
		delete(stream, "state")
	}
	delete(fields, "snapshot")
	delete(fields, "streams")
	content, err := json.Marshal([]any{streams, fields})
	requireSuccess(t, err)
	return content
}

func TestFixturesOpenWhole(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.tar.gz")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no fixture was found, error=%v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

// lockFixturePorts waits until no other run of this package uses the ports from basePort, and holds them until t ends.
func lockFixturePorts(t *testing.T) {
	const lockPort = basePort + 200
	waittest.WaitForSuccess(t, 10*time.Minute, func() error {
		lock, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", lockPort))
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err
	})
}

func checkFixture(t *testing.T, path string) {
	lockFixturePorts(t)
	directory := t.TempDir()
	runTar(t, "-xzf", path, "-C", directory)
	data, err := os.ReadFile(filepath.Join(directory, expectationsFileName))
	requireSuccess(t, err)
	var expected expectations
	requireSuccess(t, json.Unmarshal(data, &expected))
	_, store := devclustertest.Start(t, devcluster.Options{Directory: directory}, configuration)

	var commitTokens []string
	for _, batch := range expected.Batches {
		acknowledgement, err := store.SendBatch(t.Context(), batch)
		if err != nil || !acknowledgement.IsDuplicate {
			t.Errorf("the retry of stream=%+v sequence=%d batch_id=%q returned %+v, error=%v",
				batch.StreamKey, batch.Sequence, batch.ID, acknowledgement, err)
		}
		commitTokens = append(commitTokens, acknowledgement.CommitToken)
	}
	pinSnapshot := func() string {
		snapshot, err := store.CreateSnapshot(t.Context(), commitTokens...)
		requireSuccess(t, err)
		return snapshot.ID
	}
	checkReads := func(newID string) (responses [][]byte) {
		for _, storedRead := range expected.Reads {
			isRefused := releasesWithOtherRules.MatchString(filepath.Base(path)) || changedReads.MatchString(storedRead.Path)
			responses = append(responses, storedRead.check(t, store, isRefused, newID))
		}
		return responses
	}
	firstID := pinSnapshot()
	firstResponses := checkReads(firstID)
	finalizeUpgrade := func(ctx context.Context) error { // It gets 409 until every node has reported its release.
		waittest.WaitForSuccess(t, time.Minute, func() error { return store.FinalizeUpgrade(ctx) })
		return store.Compact(ctx)
	}
	for index, step := range []func(context.Context) error{store.Compact, finalizeUpgrade} {
		requireSuccess(t, step(t.Context()))
		if !slices.EqualFunc(checkReads(firstID), firstResponses, bytes.Equal) {
			t.Errorf("step_index=%d changed a response under snapshot=%q", index, firstID)
		}
		checkReads(pinSnapshot())
	}
	requireNoRetiredState(t, directory)
}

// sendRange sends 10 s of a small fleet, starting in the given year.
func (e *expectations) sendRange(t *testing.T, store *client.Client, year int, session string) (commitTokens []string) {
	fleet, err := loadgen.NewFleet(loadgen.Config{
		Seed: 1, ServiceCount: 4, HostCount: 12, SpansPerSecond: 10, LogsPerSecond: 10, SeriesPerHost: 1,
	})
	requireSuccess(t, err)
	start := time.Date(year, time.March, 2, 0, 0, 0, 0, time.UTC)
	sequences := map[client.StreamKey]uint64{}
	options := loadgen.GenerateOptions{
		Times: model.TimeRange{Start: start.UnixNano(), End: start.Add(10 * time.Second).UnixNano()}, WorkerCount: 1,
	}
	_, err = fleet.Generate(t.Context(), options, func(generatedBatch *loadgen.Batch) error {
		key := client.StreamKey{
			Source: generatedBatch.Source, Session: session, Signal: client.Signal(generatedBatch.Signal.String()),
		}
		sequences[key]++
		batch := client.Batch{StreamKey: key, Sequence: sequences[key], Payload: client.Payload{
			Body: slices.Clone(generatedBatch.Payload),
		}}
		acknowledgement, err := store.SendBatch(t.Context(), batch)
		e.Batches, commitTokens = append(e.Batches, batch), append(commitTokens, acknowledgement.CommitToken)
		return err
	})
	requireSuccess(t, err)
	return commitTokens
}

// TestWriteFixture stores rows in each tier and in the log, a pin, an investigation, and the state of
// fixture_state_test.go.
func TestWriteFixture(t *testing.T) {
	if *release == "" {
		t.Skip("needs -release")
	}
	lockFixturePorts(t)
	directory := t.TempDir()
	cluster, store := devclustertest.Start(t,
		devcluster.Options{Directory: directory, NodeCount: 3, ShardCount: 2, BasePort: basePort}, configuration)
	expected := expectations{Reads: []read{expireOldLogs(t, cluster, store), eraseValue(t, store)}}
	expected.sendGatewayBatches(t, store)
	for _, year := range []int{2001, 2010, 2026} {
		expected.sendRange(t, store, year, fmt.Sprint(year))
	}
	requireSuccess(t, store.Compact(t.Context()))
	investigation, err := store.Investigate(t.Context(), client.InvestigationRequest{})
	requireSuccess(t, err)
	expected.Reads = append(expected.Reads, storeSettingsAndIncident(t, store, investigation.ID)...)
	snapshot, err := store.CreateSnapshot(t.Context(), expected.sendRange(t, store, 2025, "unflushed")...)
	requireSuccess(t, err)
	status, err := store.GetStatus(t.Context())
	if err != nil || status.Tiers["hot"].Files == 0 || status.Tiers["warm"].Files == 0 ||
		status.Tiers["cold"].Files == 0 {
		t.Fatalf("a tier is empty: %+v, error=%v", status.Tiers, err)
	}

	expected.Reads = append(expected.Reads,
		read{Method: http.MethodGet, Path: "/api/v1/snapshots/" + snapshot.ID + "/coverage"},
		read{Method: http.MethodGet, Path: "/api/v1/investigations/" + investigation.ID})
	for _, signal := range model.Signals {
		for path, fields := range map[string]string{
			"/api/v1/export?format=otlp": "",
			"/api/v1/query":              `, "group_by": ["service"], "step": "1m", "aggregates": [{"op": "count"}]`,
		} {
			request := fmt.Appendf(nil, `{"snapshot": %q, "signal": "%s"%s}`, snapshot.ID, signal, fields)
			expected.Reads = append(expected.Reads, read{Method: http.MethodPost, Path: path, Request: request})
		}
	}
	for index, storedRead := range expected.Reads {
		expected.Reads[index].Response, err = storedRead.send(t, store)
		requireSuccess(t, err)
	}
	cluster.Stop()
	data, err := json.Marshal(expected)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(filepath.Join(directory, expectationsFileName), data, 0o600))
	runTar(t, "-czf", filepath.Join("testdata", *release+".tar.gz"),
		"--sparse", "--owner=0", "--group=0", "--exclude=*.log", "--exclude=cluster.json", "-C", directory, ".")
}
