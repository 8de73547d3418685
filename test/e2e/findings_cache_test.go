package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

// formatRequestSpans returns the OTLP JSON of a resource with a server span at each interval of window.
func formatRequestSpans(service string, window client.Window, interval time.Duration, statusCode int) string {
	var spans []string
	for start := window.Start.UnixNano(); start < window.End.UnixNano(); start += int64(interval) {
		spans = append(spans, fmt.Sprintf(`{"traceId": "%016x%016x", "spanId": "%016[2]x", "name": "GET", "kind": 2, `+
			`"startTimeUnixNano": "%[2]d", "endTimeUnixNano": "%d", "status": {"code": %d}}`,
			service[len(service)-8:], start+int64(statusCode), start+int64(time.Millisecond), statusCode))
	}
	return fmt.Sprintf(`{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": %q}}]}, "scopeSpans": [{"spans": [%s]}]}`,
		service, strings.Join(spans, ","))
}

func TestResultsDoNotDependOnCachedFindings(t *testing.T) {
	t.Parallel()
	const serviceCount, failingService, statusError = 400, "service-007", 2
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 3}, "")
	call := func(method, url, body string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		if requireNoError(t, err); response.StatusCode >= http.StatusMultipleChoices {
			t.Fatalf("url=%s: status=%s", url, response.Status)
		}
		return response
	}
	sendAndPin := func(resources ...string) string {
		response := call(http.MethodPost, cluster.Nodes[0].URL+"/v1/traces", `{"resourceSpans": [`+strings.Join(resources, ",")+`]}`)
		defer response.Body.Close()
		snapshot, err := connection.CreateSnapshot(t.Context(), response.Header.Get("X-Commit-Token"))
		requireNoError(t, err)
		return snapshot.ID
	}
	end := time.Now().Add(-time.Minute).Truncate(time.Minute)
	current := client.Window{Start: end.Add(-4 * time.Minute), End: end}
	var resources []string
	for index := range serviceCount {
		history := client.Window{Start: end.Add(-12 * time.Minute), End: end}
		resources = append(resources, formatRequestSpans(fmt.Sprintf("service-%03d", index), history, 10*time.Second, 0))
	}
	snapshots := []string{sendAndPin(resources...)}
	expectedBodies := map[string][]byte{}
	verifyResults := func(node *devcluster.Process) {
		nodeConnection, err := client.New(client.Options{URLs: []string{node.URL}})
		requireNoError(t, err)
		for causeCount, snapshot := range snapshots {
			result, err := nodeConnection.Investigate(t.Context(), client.InvestigationRequest{Snapshot: snapshot, Current: current})
			if requireNoError(t, err); len(result.Causes) != causeCount || causeCount > 0 && result.Causes[0].Service != failingService {
				t.Fatalf("node=%s: causes=%+v, expected %d in %s", node.Name, result.Causes, causeCount, failingService)
			}
			body := bytes.ReplaceAll(result.Body, []byte(result.ID), nil)
			if expected := expectedBodies[snapshot]; expected != nil && !bytes.Equal(body, expected) {
				t.Fatalf("node=%s: result=%s, expected %s", node.Name, body, expected)
			}
			expectedBodies[snapshot] = body
		}
	}
	verifyResults(cluster.Nodes[0])
	snapshots = append(snapshots, sendAndPin(formatRequestSpans(failingService, current, time.Second, statusError)))
	for _, node := range cluster.Nodes {
		verifyResults(node)
		for _, other := range cluster.Nodes {
			requireNoError(t, call(http.MethodDelete, other.URL+"/api/v1/admin/caches", "").Body.Close())
		}
	}
}
