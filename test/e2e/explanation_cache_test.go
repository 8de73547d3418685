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

// Each snapshot adds late records to times whose samples, searches and evidence are already cached.
func TestExplanationsDoNotDependOnCaches(t *testing.T) {
	t.Parallel()
	const service, revision, statusError = "service-cart", "3fa9c1d", 2
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 3}, "")
	sendAndPin := func(path, body string) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Nodes[0].URL+path, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		snapshot, err := connection.CreateSnapshot(t.Context(), response.Header.Get("X-Commit-Token"))
		requireNoError(t, err)
		return snapshot.ID
	}
	var connections []*client.Client
	for _, node := range cluster.Nodes {
		nodeConnection, err := client.New(client.Options{URLs: []string{node.URL}})
		requireNoError(t, err)
		connections = append(connections, nodeConnection)
	}
	investigate := func(nodeIndex int, request client.InvestigationRequest) []byte {
		result, err := connections[nodeIndex%len(connections)].Investigate(t.Context(), request)
		if requireNoError(t, err); len(result.Causes) != 1 {
			t.Fatalf("result=%s, expected one cause", result.Body)
		}
		return bytes.ReplaceAll(result.Body, []byte(result.ID), nil)
	}
	end := time.Now().Add(-time.Minute).Truncate(time.Minute)
	onset := end.Add(-4 * time.Minute)
	formatSpans := func(start time.Time, statusCode int) string {
		return `{"resourceSpans": [` + formatRequestSpans(service, client.Window{Start: start, End: end}, time.Second, statusCode) + `]}`
	}
	sendAndPin("/v1/traces", formatSpans(end.Add(-20*time.Minute), 0))
	var requests []client.InvestigationRequest
	var cachedBodies [][]byte
	for batchIndex, batch := range [...][2]string{
		{"/v1/traces", formatSpans(onset, statusError)},
		{"/v1/logs", fmt.Sprintf(`{"resourceLogs": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "settings"}}]}, `+
			`"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d", "body": {"stringValue": "published revision %s for %s"}}]}]}]}`,
			onset.Add(-2*time.Second).UnixNano(), revision, service)},
		{"/v1/traces", formatSpans(onset.Add(time.Second/2), statusError)},
	} {
		snapshot := sendAndPin(batch[0], batch[1])
		for _, shift := range [...]time.Duration{0, 20 * time.Second} {
			request := client.InvestigationRequest{
				Snapshot: snapshot, Current: client.Window{Start: onset.Add(-time.Minute - shift), End: end.Add(-shift)},
				Baseline: client.Window{Start: end.Add(-18*time.Minute - shift), End: end.Add(-12 * time.Minute)},
			}
			body := investigate(len(requests), request)
			if bytes.Contains(body, []byte(revision)) != (batchIndex > 0) {
				t.Fatalf("batch_index=%d: result=%s, expected revision=%s only once it has arrived", batchIndex, body, revision)
			}
			requests, cachedBodies = append(requests, request), append(cachedBodies, body)
		}
	}
	for index, request := range requests {
		for _, nodeConnection := range connections {
			_, err := nodeConnection.Call(t.Context(), http.MethodDelete, "/api/v1/admin/caches", nil, nil)
			requireNoError(t, err)
		}
		if body := investigate(index+1, request); !bytes.Equal(body, cachedBodies[index]) {
			t.Errorf("request_index=%d: result=%s without caches, expected %s", index, body, cachedBodies[index])
		}
	}
}
