package redaction

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestRulesApplyToTheTextsOfIncidents(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 3})
	c.runCommand("admin", "redaction", "add", "default", "--cards")
	created, err := c.connection.CreateIncident(c.Context(), client.IncidentUpdate{Title: "title " + card, Note: "first note " + card})
	c.requireNoError(err)
	_, err = c.connection.UpdateIncident(c.Context(), created.ID, client.IncidentUpdate{Note: "second note " + card, ConfirmedCause: "cause " + card})
	c.requireNoError(err)
	_, err = c.connection.Call(c.Context(), http.MethodPost, "/api/v1/alertmanager", map[string]any{"alerts": []map[string]any{{
		"status": "firing", "labels": map[string]string{"alertname": "Declines", "pan": card},
		"annotations": map[string]string{"summary": "summary " + card},
	}}}, nil)
	c.requireNoError(err)

	summaries, err := c.connection.ListIncidents(c.Context(), 0, 10)
	c.requireNoError(err)
	var text string
	for _, summary := range summaries {
		incident, err := c.connection.GetIncident(c.Context(), summary.ID)
		c.requireNoError(err)
		encodedIncident, _ := json.Marshal(incident)
		text += string(encodedIncident)
	}
	for _, prefix := range []string{"title ", "first note ", "second note ", "cause ", "summary "} {
		if !strings.Contains(text, prefix+redact.Mask) {
			t.Errorf("incidents=%s, expected text=%q", text, prefix+redact.Mask)
		}
	}
	if strings.Contains(text, card) {
		t.Errorf("incidents=%s have the card number", text)
	}
}
