package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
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

// The other nodes could be running, and have acknowledged a rule that selects the value.
func TestIsolatedNodeSpoolsNoAuditText(t *testing.T) {
	t.Parallel()
	const value = "acct-123456"
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, fastObjectStore+"security: {audit: {enabled: true}}")
	isolatedNode, otherNodes := cluster.Nodes[0], cluster.Nodes[1:]
	isolatedConnection, err := client.New(client.Options{URLs: []string{isolatedNode.URL}, RetryTimeout: -1})
	requireNoError(t, err)
	defer isolatedConnection.Close()
	for _, node := range otherNodes {
		node.Kill()
	}
	waittest.WaitUntil(t, waitTimeout, "the node is isolated", func() bool {
		return strings.Contains(fmt.Sprint(isolatedConnection.CheckReady(t.Context())), "reaches neither the catalog")
	})
	if _, err := isolatedConnection.Call(t.Context(), http.MethodPost, "/api/v1/query", map[string]string{"signal": value}, nil); err == nil {
		t.Fatalf("the query of signal=%s has succeeded", value)
	}
	var spool []byte
	waittest.WaitUntil(t, waitTimeout, "the spool has the query", func() bool {
		paths, _ := filepath.Glob(filepath.Join(isolatedNode.DataDirectory, "audit", "*"))
		for _, path := range paths {
			content, _ := os.ReadFile(path) // The next attempt reads it again.
			spool = append(spool, content...)
		}
		return bytes.Contains(spool, []byte("POST /api/v1/query"))
	})
	if bytes.Contains(spool, []byte(value)) {
		t.Errorf("spool=%s has value=%s", spool, value)
	}
	for _, node := range otherNodes {
		requireNoError(t, node.Start())
	}
	waittest.WaitUntil(t, waitTimeout, "the stored record has the body", func() bool {
		page, err := connection.ListAuditRecords(t.Context(), client.AuditRequest{Route: "POST /api/v1/query"})
		return err == nil && len(page.Records) == 1 && strings.Contains(page.Records[0].Body, value)
	})
}
