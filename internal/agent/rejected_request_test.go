package agent

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// The store would take the same records for a retry once the limits admit them.
func TestRequestWithoutAValidRecordIsNotSpooled(t *testing.T) {
	h := newHarness(t)
	h.store.tenant = "cards"
	h.contactStore()
	var attributes []string
	for index := range testMaxAttributes + 1 {
		attributes = append(attributes, fmt.Sprintf(`{"key": "%d", "value": {"boolValue": true}}`, index))
	}
	rejected := `{"attributes": [` + strings.Join(attributes, ",") + `]}`
	for records, expected := range map[string]bool{rejected: false, rejected + ", {}": true} {
		output, err := h.receiveRequests().encodeRequest(ingest.Request{
			Signal: model.Logs, Syntax: otlp.SyntaxJSON, BatchID: "1",
			Body: []byte(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [` + records + `]}]}]}`),
		})
		hasDigest := output.header.digest != batchHeader{}.digest
		if err != nil || output.result.RejectedCount != 1 || len(output.compressed) > 0 != expected || hasDigest != expected {
			t.Errorf("output=%+v error=%v, expected one rejection and is_spooled=%t", output, err, expected)
		}
	}
}

func TestRetryUnderOtherLimitsRepeatsTheFirstRejections(t *testing.T) {
	body := `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{}, {"attributes": [` +
		`{"key": "a", "value": {"boolValue": true}}, {"key": "b", "value": {"boolValue": true}}]}]}]}]}`
	for expectedCount, limits := range [][2]int{{2, 1}, {1, 2}} {
		h := newHarness(t)
		h.contactStore()
		ingester := h.receiveRequests()
		for index, batchID := range []string{"first", "first", "second"} {
			h.tenant.description.MaxAttributes = limits[min(index, 1)]
			result, err := ingester.Write(t.Context(),
				ingest.Request{Signal: model.Logs, Syntax: otlp.SyntaxJSON, BatchID: batchID, Body: []byte(body)})
			if err != nil || (result.RejectedCount == int64(expectedCount)) != (batchID == "first") {
				t.Errorf("limits=%v index=%d: result=%+v error=%v", limits, index, result, err)
			}
		}
	}
}
