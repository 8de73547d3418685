package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestKnownBugsOfDeduplication(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	// checkCount sends requests, and returns an error unless the signal then has expectedCount records.
	checkCount := func(t *testing.T, signal model.Signal, expectedCount int64, requests ...string) error {
		var tokens []string
		for _, request := range requests {
			batch := client.Batch{StreamKey: client.StreamKey{Signal: client.Signal(signal.String()), Source: "gateway"}}
			var err error
			if batch.Body, err = otlp.ConvertJSON(signal, []byte(request)); err != nil {
				t.Fatal(err)
			}
			acknowledgement, err := connection.SendBatch(t.Context(), batch)
			if err != nil || acknowledgement.RejectedCount > 0 {
				t.Fatalf("acknowledgement=%+v error=%v", acknowledgement, err)
			}
			tokens = append(tokens, acknowledgement.CommitToken)
		}
		snapshot, err := connection.CreateSnapshot(t.Context(), tokens...)
		if err != nil {
			t.Fatal(err)
		}
		count, err := connection.CountRecords(t.Context(),
			client.QueryRequest{Signal: client.Signal(signal.String()), Snapshot: snapshot.ID})
		if err != nil || count < expectedCount {
			t.Fatalf("record_count=%d error=%v, expected at least %d", count, err, expectedCount)
		}
		if count > expectedCount {
			return fmt.Errorf("record_count=%d, expected %d", count, expectedCount)
		}
		return nil
	}
	t.Run("span in two batches", func(t *testing.T) {
		formatSpans := func(numbers ...int) string {
			var spans []string
			for _, number := range numbers {
				spans = append(spans, fmt.Sprintf(
					`{"traceId":"%032d","spanId":"%016[1]d","startTimeUnixNano":"%d","endTimeUnixNano":"%[2]d"}`,
					number, startTime.UnixNano()))
			}
			return `{"resourceSpans":[{"scopeSpans":[{"spans":[` + strings.Join(spans, ",") + `]}]}]}`
		}
		knownbugtest.ExpectFailure(t, "rebatched_span_counts_twice",
			checkCount(t, model.Traces, 2, formatSpans(1), formatSpans(1, 2)))
	})
	t.Run("retry without any identity", func(t *testing.T) {
		const request = `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"paid"}}]}]}]}`
		knownbugtest.ExpectFailure(t, "retry_without_identity_is_stored_twice",
			checkCount(t, model.Logs, 1, request, request))
	})
	t.Run("numbered batches of changing hosts", func(t *testing.T) {
		headers := []string{"X-Scope-OrgID", "numbered", "X-Batch-Sequence"}
		sendLogs(t, cluster.Nodes[0], formatLogs("1", "a"), append(headers, "1")...)
		var violation error
		status := sendLogs(t, cluster.Nodes[0], formatLogs("2", "b"), append(headers, "2")...)
		if strings.HasPrefix(status, "503") {
			violation = fmt.Errorf("sequence=2 got status=%q, expected 200 or a permanent refusal", status)
		}
		knownbugtest.ExpectFailure(t, "numbered_batches_of_changing_hosts_need_a_source", violation)
	})
}
