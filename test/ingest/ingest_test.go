// Package ingest tests batch IDs, coverage and rate limits through the HTTP API of real processes.
package ingest

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

// startTime has a fraction of a millisecond, so that payload hashes identify the batches.
var startTime = time.Now().Add(-time.Minute).Truncate(time.Second).Add(time.Microsecond)

// formatLogs returns an OTLP JSON request with one record per host.
func formatLogs(body string, hosts ...string) string {
	var resources []string
	for _, host := range hosts {
		resources = append(resources,
			fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"ledger"}},
			{"key":"host.name","value":{"stringValue":%q}}]},
			"scopeLogs":[{"logRecords":[{"timeUnixNano":"%d","body":{"stringValue":%q}}]}]}`,
				host, startTime.UnixNano(), body))
	}
	return `{"resourceLogs":[` + strings.Join(resources, ",") + `]}`
}

// sendLogs returns the status and the batch headers of the first response that is not a transient fault.
func sendLogs(t *testing.T, node *devcluster.Process, payload string, headers ...string) string {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+"/v1/logs",
			strings.NewReader(payload))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Content-Type", "application/json")
		for index := 0; index < len(headers); index += 2 {
			request.Header.Set(headers[index], headers[index+1])
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		header := response.Header
		if isRetryable := response.StatusCode == http.StatusTooManyRequests ||
			response.StatusCode == http.StatusServiceUnavailable; isRetryable == (header.Get("Retry-After") == "") {
			t.Errorf("status=%d has Retry-After=%q", response.StatusCode, header.Get("Retry-After"))
		}
		if response.StatusCode != http.StatusServiceUnavailable || header.Get("X-Expected-Sequence") != "" {
			return strings.Join(strings.Fields(fmt.Sprintln(
				response.StatusCode, header.Get("X-Batch-Status"), header.Get("X-Batch-Sequence"),
				header.Get("X-Expected-Sequence"))), " ")
		}
		if time.Now().After(deadline) {
			t.Fatalf("the node still answers 503: %s", body)
		}
	}
}

func TestBatchIDsAndCoverageSurviveFlushAndRestart(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	watermark := startTime.Add(time.Second).UTC().Format(time.RFC3339Nano)
	steps := []struct {
		name, payload                string
		headers                      []string
		expectedFirst, expectedRetry string
	}{
		{"sequence", formatLogs("1", "a"), []string{"X-Batch-Sequence", "1", "X-Watermark", watermark},
			"200 stored 1", "200 duplicate 1"},
		{"reused sequence", formatLogs("2", "a"), []string{"X-Batch-Sequence", "1"}, "409", "409"},
		{"malformed", "{", []string{"X-Source-Id", "a", "X-Batch-Sequence", "2"}, "400", "400"},
		{"future watermark", "{}",
			[]string{"X-Source-Id", "a", "X-Batch-Sequence", "2", "X-Watermark", "2200-01-01T00:00:00Z"}, "400", "400"},
		{"late record", formatLogs("2", "a"), []string{"X-Batch-Sequence", "2", "X-Source-Closed", "true"},
			"200 stored 2", "200 duplicate 2"},
		{"gap", formatLogs("4", "a"), []string{"X-Batch-Sequence", "4"}, "503 3", "503 3"},
		{"opaque ID", formatLogs("1", "b"), []string{"X-Source-Id", "b", "X-Batch-Id", "x"},
			"200 stored 1", "200 duplicate 1"},
		{"opaque ID in another session", formatLogs("1", "b"), []string{"X-Batch-Id", "x", "X-Source-Session", "s"},
			"200 duplicate 1", "200 duplicate 1"},
		{"reused opaque ID", formatLogs("2", "b"), []string{"X-Source-Id", "b", "X-Batch-Id", "x"}, "409", "409"},
		{"payload hash", formatLogs("3", "b"), nil, "200 stored 2", "200 duplicate 2"},
		{"opaque ID of another sender", formatLogs("4", "b"), []string{"X-Batch-Id", "x"},
			"200 stored 3", "200 duplicate 3"},
		{"mixed hosts", formatLogs("1", "c", "d"), nil, "200 stored 1", "200 duplicate 1"},
	}
	for index, step := range steps {
		// A node that repeats the forwarding across an election reports its own first attempt as a duplicate.
		actual := sendLogs(t, cluster.Nodes[index%3], step.payload, step.headers...)
		if actual != step.expectedFirst && actual != step.expectedRetry {
			t.Errorf("%s got %q, expected %q", step.name, actual, step.expectedFirst)
		}
	}
	expectedStreams := []string{"@shared 1 estimated late=0", "a 2 declared late=1", "b 3 estimated late=0"}
	var snapshot client.Snapshot
	for deadline := time.Now().Add(time.Minute); snapshot.ID == "" ||
		!cmp.Equal(listStreams(t, connection, snapshot.ID, 1), expectedStreams); {
		var err error
		snapshot, err = connection.CreateSnapshot(t.Context())
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("no snapshot has streams=%q, error=%v", expectedStreams, err)
		}
	}
	before := readCoverage(t, connection, snapshot.ID, "")

	sendLogs(t, cluster.Nodes[0], formatLogs("after the snapshot", "b"))
	compactAndRestart(t, cluster, connection)
	for index, step := range steps {
		actual := sendLogs(t, cluster.Nodes[(index+1)%3], step.payload, step.headers...)
		if actual != step.expectedRetry {
			t.Errorf("retry of %s got %q, expected %q", step.name, actual, step.expectedRetry)
		}
	}
	if difference := cmp.Diff(before, readCoverage(t, connection, snapshot.ID, "")); difference != "" {
		t.Errorf("the pinned coverage changed:\n%s", difference)
	}
	for _, stream := range before.Streams {
		sourceStreams := readCoverage(t, connection, snapshot.ID, "source="+stream.Source).Streams
		if len(sourceStreams) != 1 || !cmp.Equal(sourceStreams[0], stream) {
			t.Errorf("source=%s selects %+v, expected %+v", stream.Source, sourceStreams, stream)
		}
	}
	if count, err := connection.CountRecords(t.Context(), client.QueryRequest{Signal: "logs"}); count != 8 {
		t.Errorf("the store has record_count=%d and error=%v, expected 8", count, err)
	}
}

func readCoverage(t *testing.T, connection *client.Client, snapshotID, parameters string) (page client.CoveragePage) {
	t.Helper()
	if _, err := connection.Call(t.Context(), http.MethodGet, "/api/v1/snapshots/"+snapshotID+"/coverage?"+parameters,
		nil, &page); err != nil {
		t.Fatal(err)
	}
	return page
}

func listStreams(t *testing.T, connection *client.Client, snapshotID string, pageSize int) (streams []string) {
	for cursor := ""; ; {
		page := readCoverage(t, connection, snapshotID,
			fmt.Sprintf("service=ledger&signal=logs&limit=%d&cursor=%s", pageSize, cursor))
		for _, stream := range page.Streams {
			source, _, _ := strings.Cut(stream.Source, "-")
			streams = append(streams,
				fmt.Sprintf("%s %d %s late=%d", source, stream.Sequence, stream.WatermarkKind, stream.LateRecords))
		}
		cursor = page.NextCursor
		if cursor == "" {
			return streams
		}
	}
}

func TestRateLimitAppliesOnEveryNodeAndToOneTenant(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3},
		"tenants: {limited: {ingest_bytes_per_second: 1000}}")
	// The first batch is above the burst, so it leaves a debt of over 15 minutes.
	if actual := sendLogs(t, cluster.Nodes[0], formatLogs(strings.Repeat("x", 1<<20), "a"),
		"X-Scope-OrgID", "limited"); !strings.HasPrefix(actual, "200") {
		t.Fatalf("the first batch got %q, expected 200", actual)
	}
	for index, node := range cluster.Nodes {
		// Until the usage report arrives, a node can accept at most its own burst.
		for number := 0; sendLogs(t, node, formatLogs(fmt.Sprint(number), fmt.Sprint("host-", index)),
			"X-Scope-OrgID", "limited") != "429"; number++ {
			if number == 20 {
				t.Fatalf("%s accepts the limited tenant beyond its burst", node.Name)
			}
		}
		actual := sendLogs(t, node, formatLogs("quiet", fmt.Sprint("host-", index)))
		if !strings.HasPrefix(actual, "200") {
			t.Errorf("another tenant got %q on %s, expected 200", actual, node.Name)
		}
	}
}

func compactAndRestart(t *testing.T, cluster *devcluster.Cluster, connection *client.Client) {
	t.Helper()
	if err := connection.Compact(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, node := range cluster.Nodes {
		node.Kill()
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
	}
	if err := cluster.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}
}
