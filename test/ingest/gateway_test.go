package ingest

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/waittest"
)

func convertToGzip(t *testing.T, request string) string {
	t.Helper()
	payload, err := otlp.ConvertJSON(model.Logs, []byte(request))
	if err != nil {
		t.Fatal(err)
	}
	var body bytes.Buffer
	writer := gzip.NewWriter(&body)
	if _, err := writer.Write(payload); err != nil || writer.Close() != nil {
		t.Fatal("the compression failed")
	}
	return body.String()
}

// waitForOrigins returns the origins of the first epoch in which count of them have state, or any state if that is
// empty.
func waitForOrigins(t *testing.T, connection *client.Client, state string, count int) []client.Origin {
	t.Helper()
	var page client.OriginPage
	waittest.WaitForSuccess(t, time.Minute, func() (err error) {
		page, err = connection.ListOrigins(t.Context(), client.OriginFilter{States: []string{state}, Limit: 1000})
		if err == nil && len(page.Origins) != count {
			return fmt.Errorf("origins have counts=%v, expected %d with state=%q", page.Counts, count, state)
		}
		return err
	})
	return page.Origins
}

// pinAllBatches returns the ID of a snapshot with all acknowledged batches.
func pinAllBatches(t *testing.T, connection *client.Client) string {
	t.Helper()
	if err := connection.Compact(t.Context()); err != nil {
		t.Fatal(err)
	}
	snapshot, err := connection.CreateSnapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return snapshot.ID
}

// obtainSpreadLease sends more records of the source "gateway" than a rate below the threshold of a lease permits. They
// are in one batch, so the machine's speed does not matter.
func obtainSpreadLease(t *testing.T, node *devcluster.Process, host string, headers ...string) {
	t.Helper()
	logs := plog.NewLogs()
	for range 2 {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", "ledger")
		group.Resource().Attributes().PutStr("host.name", host)
		records := group.ScopeLogs().AppendEmpty().LogRecords()
		for range 250_000 {
			records.AppendEmpty().SetTimestamp(pcommon.NewTimestampFromTime(startTime))
		}
	}
	body, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		t.Fatal(err)
	}
	headers = append(headers, "X-Source-Id", "gateway", "Content-Type", "application/x-protobuf")
	if status := sendLogs(t, node, string(body), headers...); !strings.HasPrefix(status, "200") {
		t.Fatalf("the large batch got status=%q, expected 200", status)
	}
}

func TestNamedGatewayIsSpreadOnlyAboveTheRateOfOneShard(t *testing.T) {
	t.Parallel()
	const batchCount = 10
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	sendBatches := func(expectedStatus string) {
		for number := range batchCount {
			payload := formatLogs(strings.Repeat("x", 20_000), fmt.Sprint("a-", number), "b")
			if status := sendLogs(t, cluster.Nodes[0], payload, "X-Source-Id", "gateway"); !strings.HasPrefix(status, expectedStatus) {
				t.Errorf("batch=%d got status=%q, expected %q", number, status, expectedStatus)
			}
		}
	}
	sendBatches("200")
	streams := readSnapshot(t, connection, pinAllBatches(t, connection)).Streams
	if len(streams) != 1 || streams[0].Sequence != batchCount {
		t.Errorf("the gateway has streams=%+v, expected one with sequence=%d", streams, batchCount)
	}
	obtainSpreadLease(t, cluster.Nodes[0], "b")
	sendBatches("200 duplicate")
}

func TestNamedGatewaySpansShards(t *testing.T) {
	t.Parallel()
	const batchCount = 20
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	obtainSpreadLease(t, cluster.Nodes[0], "a-0")
	for number := range batchCount {
		payload := formatLogs(strings.Repeat("x", 20_000), fmt.Sprint("a-", number), fmt.Sprint("b-", number))
		headers := []string{"X-Source-Id", "gateway"}
		if number == 0 { // A retry is recognized in another session.
			headers = append(headers, "X-Source-Session", "s")
		}
		sendLogs(t, cluster.Nodes[0], payload, headers...)
		status := sendLogs(t, cluster.Nodes[1], convertToGzip(t, payload),
			"X-Source-Id", "gateway", "Content-Type", "application/x-protobuf", "Content-Encoding", "gzip")
		if !strings.HasPrefix(status, "200 duplicate") {
			t.Errorf("the retry of batch %d in another encoding got %q, expected a duplicate", number, status)
		}
	}
	expected := waitForOrigins(t, connection, "", 2*batchCount)
	snapshot, err := connection.CreateSnapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	streams, err := connection.ListCoverage(t.Context(), snapshot.ID, client.CoverageFilter{Source: "gateway"})
	if err != nil || len(streams) < 4 {
		t.Errorf("the gateway has streams=%+v and error=%v, expected streams in at least 3 shards", streams, err)
	}
	// Every shard transfers its origins within this time.
	for deadline := time.Now().Add(16 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		page, err := connection.ListOrigins(t.Context(), client.OriginFilter{})
		ignoredFields := cmpopts.IgnoreFields(client.Origin{}, "DelaySeconds", "CoveredThrough", "State")
		// The order of the listing follows the states, which change with time.
		byInstance := cmpopts.SortSlices(func(a, b client.Origin) bool { return a.Instance < b.Instance })
		if difference := cmp.Diff(expected, page.Origins, ignoredFields, byInstance); err != nil || difference != "" {
			t.Fatalf("a transfer caused error=%v or changed the origins:\n%s", err, difference)
		}
	}
}

func TestClosedGatewayRetiresTheOriginsOfSpreadBatches(t *testing.T) {
	t.Parallel()
	const batchCount = 10
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	headers := []string{"X-Source-Id", "gateway", "X-Source-Session", "s"}
	obtainSpreadLease(t, cluster.Nodes[0], "host-0", headers...)
	for number := range batchCount {
		payload := formatLogs(strings.Repeat("x", 20_000), fmt.Sprint("host-", number), "")
		sendLogs(t, cluster.Nodes[0], payload, headers...)
	}
	sendLogs(t, cluster.Nodes[0], formatLogs("small", "host-0", "host-1"), headers...)
	waitForOrigins(t, connection, "", batchCount+1)
	waittest.WaitForSuccess(t, time.Minute, func() error {
		sendLogs(t, cluster.Nodes[0], formatLogs(""), append(headers, "X-Source-Closed", "true")...)
		page, err := connection.ListOrigins(t.Context(), client.OriginFilter{})
		if err == nil && page.Counts["ended"] != batchCount+1 {
			return fmt.Errorf("origins have counts=%v, expected retired_count=%d", page.Counts, batchCount+1)
		}
		return err
	})
}

func TestOperatorRetiresSourcesAndInstances(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	declaration := []string{"X-Source-Id", "agent", "X-Watermark", fmt.Sprint(startTime.UnixNano())}
	sendLogs(t, cluster.Nodes[0], formatLogs("1", "a"), declaration...)
	sendLogs(t, cluster.Nodes[0], formatLogs("1", "b", "c"))
	waitForOrigins(t, connection, "", 3)
	for name, expected := range map[string]client.Retirement{
		"agent": {StreamCount: 1, OriginCount: 1}, "b": {OriginCount: 1},
	} {
		if actual, err := connection.Retire(t.Context(), "", name); err != nil || actual != expected {
			t.Errorf("Retire(%q) = %+v, %v, expected %+v", name, actual, err, expected)
		}
	}
	if _, err := connection.Retire(t.Context(), "other", "c"); !client.HasStatus(err, http.StatusNotFound) {
		t.Errorf("Retire in another tenant returned error=%v, expected status 404", err)
	}
	compactAndRestart(t, cluster, connection)
	waitForOrigins(t, connection, "ended", 2)
	sendLogs(t, cluster.Nodes[0], formatLogs("2", "a"), declaration...)
	if origins := waitForOrigins(t, connection, "ended", 1); origins[0].Instance != "b" {
		t.Errorf("retired origins=%+v after a new batch of the agent, expected b", origins)
	}
}
