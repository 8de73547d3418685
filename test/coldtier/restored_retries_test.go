package coldtier

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestRestoredClusterLosesNoBatchThatResemblesARetry(t *testing.T) {
	for _, hasRestorePoint := range []bool{true, false} {
		t.Run(fmt.Sprint("has_restore_point=", hasRestorePoint), func(t *testing.T) {
			t.Parallel()
			verifyRetriesAfterRestore(t, hasRestorePoint)
		})
	}
}

// removeRestorePoints replaces each backup by the one that release 0.4.0 would have written: a list of the cold parts.
func removeRestorePoints(t *testing.T, url string) {
	objects, err := objstore.New(objstore.Options{URL: url})
	requireSuccess(t, err)
	var backups []objstore.Object
	requireSuccess(t, objects.List(t.Context(), "backups/", func(object objstore.Object) { backups = append(backups, object) }))
	for _, backup := range backups {
		data, err := objects.ReadRange(t.Context(), backup.Key, 0, backup.SizeBytes)
		requireSuccess(t, err)
		reader := wire.NewReader(bytes.TrimPrefix(data, []byte("ESRP\x01")))
		reader.ReadBytes() // The streams and the other metadata.
		entries, _, err := archive.DecodeBackup(reader.Remaining())
		requireSuccess(t, err)
		var coldParts []*catalog.Part
		for _, entry := range entries {
			if entry.Kind == catalog.Rewritten && time.Since(time.Unix(0, entry.Times.End)) > 14*model.Day {
				coldParts = append(coldParts, &entry)
			}
		}
		data = archive.EncodeManifest(coldParts)
		keyPrefix, _, _ := strings.Cut(backup.Key, "-")
		requireSuccess(t, objects.Put(t.Context(), fmt.Sprintf("%s-%016x", keyPrefix, xxh3.Hash(data)), data))
		requireSuccess(t, objects.Delete(t.Context(), backup.Key))
	}
}

func verifyRetriesAfterRestore(t *testing.T, hasRestorePoint bool) {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	start := time.Now().Add(-100 * model.Day).Truncate(time.Hour)
	var commitTokens []string
	// expectRejections applies to the next batch. A backup without batch identities cannot tell a retry from a new
	// batch.
	var expectedRejectedCount int64
	expectRejections := func(countWithoutRestorePoint int64) {
		if !hasRestorePoint {
			expectedRejectedCount = countWithoutRestorePoint
		}
	}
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
		if acknowledgement.RejectedCount != expectedRejectedCount {
			t.Errorf("batch_id=%s has rejected_count=%d, expected %d", id, acknowledgement.RejectedCount,
				expectedRejectedCount)
		}
		commitTokens, expectedRejectedCount = append(commitTokens, acknowledgement.CommitToken), 0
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
	if !hasRestorePoint {
		removeRestorePoints(t, server.URL+"/telemetry")
	}
	_, connection = startCluster(t, server.URL+"/telemetry")
	_, err = connection.Call(t.Context(), http.MethodPost, "/api/v1/admin/restore", struct{}{}, nil)
	requireSuccess(t, err)

	commitTokens = nil
	for _, isDuplicate := range []bool{hasRestorePoint, true} {
		if expectRejections(2); sendLogs(connection, "3", "xy", partlyColdOffsets...) != isDuplicate {
			t.Error("a partly cold batch is not stored once")
		}
	}
	for _, rowTime := range []time.Time{start, start.Add(partlyColdOffsets[1])} {
		rows := readRows(t, connection, rowTime, commitTokens...)
		if count := strings.Count(strings.Join(rows, ""), `"x"`); count != 1 {
			t.Errorf("the partly cold batch has row_count=%d for one record from time=%s", count, rowTime)
		}
	}
	if expectRejections(3); !sendLogs(connection, "1", "aab", time.Nanosecond) {
		t.Error("the retry of a restored batch is stored again")
	}
	newIDPrefix := ""
	if !hasRestorePoint {
		newIDPrefix = "accept-duplicates-"
	}
	for _, accounts := range []string{"c", "abc", "aaab", "aab"} {
		if sendLogs(connection, newIDPrefix+accounts, accounts, time.Nanosecond) {
			t.Errorf("the new batch with accounts=%s is a duplicate", accounts)
		}
	}
	requireSuccess(t, connection.Compact(t.Context()))
	if sendLogs(connection, newIDPrefix+"second c", "c", time.Nanosecond) {
		t.Error("a new batch is a duplicate of cold rows that no backup had")
	}
	expectRejections(1)
	if !sendLogs(connection, "2", "a", time.Second) ||
		sendLogs(connection, newIDPrefix+"equal to 2", "a", time.Second) {
		t.Error("the ID does not decide whether a batch with times in whole seconds is a retry")
	}
}
