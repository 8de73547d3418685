package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

const (
	cardNumber    = "4111111111111111"
	pushedService = "worker" // It follows the services of senderKinds in a sorted result.
)

// storeState adds a note, a stream with watermarks, its lifecycle fact and a card number through one node. Every node
// must then return all notes so far, and no card number.
func (c *mixedCluster) storeState(nodeIndex, incidentID, noteCount int) {
	ctx, connection, source := c.t.Context(), c.clients[nodeIndex], fmt.Sprint("pod-", noteCount)
	_, err := connection.UpdateIncident(ctx, incidentID, client.IncidentUpdate{Note: "note of " + source})
	requireSuccess(c.t, err)
	batch := senderKind{source: source, hostCount: 1, bodyBytes: len(cardNumber), isSequenced: true}.buildBatch(pushedService, 1)
	batch.Body = bytes.Replace(batch.Body, bytes.Repeat([]byte("x "), len(cardNumber)/2), []byte(cardNumber), 1)
	batch.Watermark = time.Now()
	acknowledgement, err := connection.SendBatch(ctx, batch)
	requireSuccess(c.t, err)
	_, err = connection.Call(ctx, http.MethodPost, "/api/v1/lifecycle",
		json.RawMessage(fmt.Sprintf(`{"facts": [{"instance": %q, "state": "ended"}]}`, source)), nil)
	requireSuccess(c.t, err)
	for index, reader := range c.clients {
		page, err := reader.ExportIncident(ctx, incidentID)
		requireSuccess(c.t, err)
		snapshot, err := reader.CreateSnapshot(ctx, acknowledgement.CommitToken)
		requireSuccess(c.t, err)
		result, err := reader.Query(ctx, client.QueryRequest{
			Snapshot: snapshot.ID, Signal: client.Logs, Filter: []client.Filter{{Field: "service", Op: "=", Value: pushedService}},
		})
		requireSuccess(c.t, err)
		rows := fmt.Sprintf("%s", result.Rows)
		if strings.Count(page, "note of pod") != noteCount || len(result.Rows) != noteCount || strings.Contains(rows, cardNumber) {
			c.t.Fatalf("%s has rows=%s and incident=%s, expected %d masked rows and notes", c.Nodes[index].Name, rows, page, noteCount)
		}
		requireSuccess(c.t, reader.ReleaseSnapshot(ctx, snapshot.ID))
	}
}

func TestPreviousReleaseRollsToThisOneAndBack(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	_, err := c.store.Call(t.Context(), http.MethodPut, "/api/v1/admin/tenants/default/redaction",
		json.RawMessage(`{"rules": [{"luhn": true}]}`), nil)
	requireSuccess(t, err)
	incident, err := c.store.CreateIncident(t.Context(), client.IncidentUpdate{Title: "upgrade"})
	requireSuccess(t, err)
	noteCount := 0
	storeState := func(index int) {
		noteCount++
		c.storeState(index, incident.ID, noteCount)
	}
	c.rollForwardAndBack(storeState)
	c.runUnderLoad(func() {
		requireSuccess(t, c.store.FinalizeUpgrade(t.Context()))
		c.restartNode(0, devclustertest.GetExecutable())
		requireSuccess(t, c.store.Compact(t.Context()))
	})
	storeState(0)
	c.runUnderLoad(func() { requireSuccess(t, c.store.BackUpCatalog(t.Context())) })
	c.checkSnapshots(0)
	c.checkReinterpretedMetrics()
	for id := range c.pinnedReads {
		requireSuccess(t, c.store.ReleaseSnapshot(t.Context(), id))
	}
	requireNoRetiredState(t, filepath.Dir(c.Nodes[0].DataDirectory))
}
