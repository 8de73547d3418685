package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// The node that serves the requests is killed during an export, while the cluster can store nothing.
func TestAuditSurvivesALostMajorityAndACrash(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, fastObjectStore+"security: {audit: {enabled: true}}")
	sendRequest := func(method, path, body string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), method, cluster.Nodes[0].URL+path, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		return response
	}
	runCommand(t, "loadgen", "--url", cluster.Nodes[0].URL, "--start", "-3m", "--duration", "1m", "--scale", "0.001")
	snapshot, err := connection.CreateSnapshot(t.Context())
	requireNoError(t, err)
	export := sendRequest(http.MethodPost, "/api/v1/export", fmt.Sprintf(`{"signal": "logs", "snapshot": %q}`, snapshot.ID))
	defer export.Body.Close()
	_, err = io.CopyN(io.Discard, export.Body, 2<<20)
	requireNoError(t, err)

	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	const changeCount = 20
	for range changeCount {
		requireNoError(t, sendRequest(http.MethodPost, "/api/v1/admin/shards", "invalid").Body.Close())
	}
	cluster.Nodes[0].Kill()
	for _, node := range cluster.Nodes {
		requireNoError(t, node.Start())
	}
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		changes, err := connection.ListAuditRecords(t.Context(), client.AuditRequest{Route: "admin/shards"})
		requireNoError(t, err)
		exports, err := connection.ListAuditRecords(t.Context(), client.AuditRequest{Route: "export"})
		requireNoError(t, err)
		if len(changes.Records) != changeCount || len(exports.Records) != 1 || exports.Records[0].Snapshot != snapshot.ID {
			return fmt.Errorf("change_count=%d and exports=%+v, expected %d and one of snapshot=%s",
				len(changes.Records), exports.Records, changeCount, snapshot.ID)
		}
		return nil
	})
}
