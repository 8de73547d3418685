package coldtier

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestRestoredClusterLosesNoBatchThatResemblesARetry(t *testing.T) {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	start := time.Now().Add(-100 * model.Day).Truncate(time.Hour)
	var commitTokens []string
	// Each character of accounts is the attribute of one log record at each of offsets.
	sendLogs := func(connection *client.Client, id, accounts string, offsets ...time.Duration) (isDuplicate bool) {
		var records []string
		for _, offset := range offsets {
			for _, account := range accounts {
				records = append(records, fmt.Sprintf(`{"timeUnixNano":"%d","body":{"stringValue":"paid"},`+
					`"attributes":[{"key":"account","value":{"stringValue":"%c"}}]}`, start.Add(offset).UnixNano(), account))
			}
		}
		body, err := otlp.ConvertJSON(model.Logs,
			[]byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[`+strings.Join(records, ",")+`]}]}]}`))
		requireSuccess(t, err)
		acknowledgement, err := connection.SendBatch(t.Context(), client.Batch{
			StreamKey: client.StreamKey{Signal: client.Logs, Source: "host"}, ID: id, Payload: client.Payload{Body: body},
		})
		requireSuccess(t, err)
		if acknowledgement.RejectedCount != 0 {
			t.Errorf("batch_id=%s has rejected_count=%d", id, acknowledgement.RejectedCount)
		}
		commitTokens = append(commitTokens, acknowledgement.CommitToken)
		return acknowledgement.IsDuplicate
	}
	original, connection := startCluster(t, server.URL+"/telemetry")
	sendLogs(connection, "1", "aab", time.Nanosecond)
	sendLogs(connection, "2", "a", time.Second)
	// Only the first rows of this batch become cold.
	partlyColdOffsets := []time.Duration{time.Minute + 1, time.Since(start) - time.Minute}
	sendLogs(connection, "3", "xy", partlyColdOffsets...)
	requireSuccess(t, connection.Compact(t.Context()))
	_, err = connection.Call(t.Context(), http.MethodPost, "/api/v1/admin/backup", nil, nil)
	requireSuccess(t, err)
	for _, node := range original.Nodes {
		node.Kill()
	}
	_, connection = startCluster(t, server.URL+"/telemetry")
	_, err = connection.Call(t.Context(), http.MethodPost, "/api/v1/admin/restore", struct{}{}, nil)
	requireSuccess(t, err)

	commitTokens = nil
	if !sendLogs(connection, "3", "xy", partlyColdOffsets...) {
		t.Error("the retry of a partly cold batch is stored again")
	}
	for _, rowTime := range []time.Time{start, start.Add(partlyColdOffsets[1])} {
		rows := readRows(t, connection, rowTime, commitTokens...)
		if count := strings.Count(strings.Join(rows, ""), `"x"`); count != 1 {
			t.Errorf("the partly cold batch has row_count=%d for one record from time=%s", count, rowTime)
		}
	}
	if !sendLogs(connection, "1", "aab", time.Nanosecond) {
		t.Error("the retry of a restored batch is stored again")
	}
	for _, accounts := range []string{"c", "abc", "aaab"} {
		if sendLogs(connection, accounts, accounts, time.Nanosecond) {
			t.Errorf("the new batch with accounts=%s is a duplicate", accounts)
		}
	}
	requireSuccess(t, connection.Compact(t.Context()))
	if sendLogs(connection, "second c", "c", time.Nanosecond) {
		t.Error("a new batch is a duplicate of cold rows that no backup had")
	}
	if !sendLogs(connection, "2", "a", time.Second) || sendLogs(connection, "equal to 2", "a", time.Second) {
		t.Error("the ID does not decide whether a batch with times in whole seconds is a retry")
	}
}
