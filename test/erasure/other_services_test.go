package erasure_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/simtest"
)

const unnamedService = "unknown_service" // That of sendTokens.

// sendAlert returns the incident of an alert of the service gateway.
func (c *testCluster) sendAlert(summary string) (incidentID int) {
	t := c.t
	var result struct{ Incidents []int }
	_, err := c.Call(t.Context(), http.MethodPost, "/api/v1/alertmanager", map[string]any{"version": "4", "alerts": []any{map[string]any{
		"status": "firing", "startsAt": time.Now().Add(-time.Minute), "annotations": map[string]string{"summary": summary},
		"labels": map[string]string{"alertname": "Declines", "service": "gateway", "severity": "page"},
	}}}, &result)
	if requireSuccess(t, err); len(result.Incidents) != 1 {
		t.Fatalf("incidents=%v, expected one", result.Incidents)
	}
	return result.Incidents[0]
}

func TestAlertOfAnotherServiceLosesOnlyTheMatchesOfTheErasedRows(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		testCases := []struct {
			prefix, alertValue string
			valueCount         int
			isMasked           bool
			expectedState, id  string
		}{
			{prefix: "few", alertValue: "few1", valueCount: 2, isMasked: true, expectedState: client.ErasureComplete},
			{prefix: "own", alertValue: "own7", valueCount: 2, expectedState: client.ErasureComplete},
			{prefix: "many", alertValue: "none", valueCount: redact.MaxQuotedValueCount + 1, expectedState: client.ErasureComplete},
			{prefix: "over", alertValue: "over99999", valueCount: redact.MaxQuotedValueCount + 1, expectedState: client.ErasureIncomplete},
		}
		var summary string
		for _, testCase := range testCases {
			c.sendTokens(testCase.prefix, testCase.prefix, testCase.valueCount)
			summary += " " + testCase.alertValue
		}
		incidentID := c.sendAlert(summary)
		for index, testCase := range testCases {
			erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
				ErasureFilter: client.ErasureFilter{Tenant: "default", Services: []string{unnamedService}},
				Rules:         []client.ErasureRule{{Pattern: testCase.prefix + `\d+`}}, RevokeSnapshots: true,
			})
			requireSuccess(t, err)
			testCases[index].id = erasure.ID
		}
		for _, testCase := range testCases {
			erasure := c.waitForErasure(testCase.id, "its end", func(erasure client.Erasure) bool { return !erasure.IsRunning() })
			response, err := c.Call(t.Context(), http.MethodGet, fmt.Sprint("/api/v1/incidents/", incidentID), nil, nil)
			requireSuccess(t, err)
			if erasure.State != testCase.expectedState || strings.Contains(string(response.Body), testCase.alertValue) == testCase.isMasked {
				t.Errorf("case=%+v has erasure=%+v and incident=%s", testCase, erasure, response.Body)
			}
		}
	})
}

func TestRepeatOfACanceledErasureReportsTheMatchesThatAlertsKeep(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendTokens("kept", "kept", 1)
		c.sendTokens("rows", "rows", 1)
		c.sendAlert("kept0")
		_, err := c.CreateSnapshot(t.Context()) // The first erasure waits for it, so the cancel precedes the masks of the alert.
		requireSuccess(t, err)
		startErasure := func(pattern string, revokesSnapshots bool) string {
			erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
				ErasureFilter: client.ErasureFilter{Tenant: "default", Services: []string{unnamedService}},
				Rules:         []client.ErasureRule{{Pattern: pattern}}, RevokeSnapshots: revokesSnapshots,
			})
			requireSuccess(t, err)
			return erasure.ID
		}
		id := startErasure(`(kept|rows)\d`, false)
		c.waitForErasure(id, "masked rows", func(erasure client.Erasure) bool { return erasure.MaskedRows == 2 })
		for range 2 { // The second also ends the later phases.
			_, err = c.CancelErasure(t.Context(), id)
			requireSuccess(t, err)
		}
		keptID, rowsID := startErasure(`kept\d`, true), startErasure(`rows\d`, true)
		c.waitForState(keptID, client.ErasureIncomplete)
		c.waitForState(rowsID, client.ErasureComplete)
	})
}
