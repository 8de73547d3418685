package agent

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func (h *harness) requireQuarantinedBodies(expected ...string) {
	h.Helper()
	paths, err := filepath.Glob(filepath.Join(h.directory, "*"+rejectedSuffix))
	h.requireNoError(err)
	var bodies []string
	for _, path := range paths {
		_, body, err := readBatchFile(path)
		h.requireNoError(err)
		bodies = append(bodies, string(body))
	}
	if !slices.Equal(bodies, expected) {
		h.Fatalf("quarantined_bodies=%q, expected %q", bodies, expected)
	}
}

func TestRejectedBatchesAreKeptUntilAnOperatorRemovesThem(t *testing.T) {
	h := newHarness(t)
	for _, body := range []string{"rejected", "invalid"} {
		h.appendBodies(body)
		if count := testutil.ToFloat64(h.deliver().quarantinedBatches); count != 1 {
			t.Errorf("body=%q: quarantined_batches=%v, expected 1", body, count)
		}
		h.reopen()
	}
	for index := range testLimitBytes/fileBlockBytes - 2 {
		h.appendBodies(strconv.Itoa(index))
	}
	h.requireQuarantinedBodies("rejected", "invalid")
	if err := h.spool.append(batchHeader{}, []byte("last"), nil); !model.HasCode(err, model.CodeRateLimited) {
		t.Errorf("error=%v, expected rate_limited", err)
	}
	h.requireQuarantinedBodies("rejected", "invalid")
	h.requireNoError(os.Remove(h.spool.quarantine.files[0].path))
	h.appendBodies("last")
}

func TestResentFileIsRefusedIfItIsCorrupt(t *testing.T) {
	h := newHarness(t)
	const body = "charged 1500 EUR"
	h.receiveRequests(ingest.Request{Signal: model.Logs, Syntax: otlp.SyntaxJSON, Body: []byte(
		`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "` + body + `"}}]}]}]}`)})
	content, err := os.ReadFile(h.spool.getPath(0))
	h.requireNoError(err)
	resentBody := content[batchHeaderBytes:]
	payload, err := otlp.Decompress(nil, otlp.EncodingZstd, resentBody, otlp.MaxPayloadBytes)
	if err != nil || !bytes.Contains(payload, []byte(body)) {
		t.Fatalf("the intact file has payload=%q and error=%v", payload, err)
	}
	resentBody[bytes.Index(resentBody, []byte(body))+8] ^= 8
	if payload, err := otlp.Decompress(nil, otlp.EncodingZstd, resentBody, otlp.MaxPayloadBytes); err == nil {
		t.Errorf("the corrupt file yields payload=%q", payload)
	}
}

func TestBatchThatCannotBeDeletedDoesNotBlockLaterOnes(t *testing.T) {
	h := newHarness(t)
	h.appendBodies("a", "b")
	path := h.spool.getPath(0) // Like a file of a read-only file system, a directory with a file cannot be removed.
	h.requireNoError(errors.Join(os.Remove(path), os.MkdirAll(filepath.Join(path, "file"), 0o700)))
	h.spool.deleteOldest()
	if index, _ := h.spool.getOldestPending(); index != 1 {
		t.Errorf("the next batch has index=%d, expected 1", index)
	}
}

func TestRejectionsThatTheApplicationReceivedAreNotQuarantined(t *testing.T) {
	h := newHarness(t)
	h.requireNoError(h.spool.append(batchHeader{reportedRejections: 3}, []byte("rejected"), nil))
	h.deliver()
	h.requireQuarantinedBodies()
	h.requireNoError(h.spool.append(batchHeader{reportedRejections: 2}, []byte("rejected"), nil))
	h.deliver()
	h.requireQuarantinedBodies("rejected")
}

func TestSeriesLimitDoesNotFillTheSpool(t *testing.T) {
	const batchCount = 4
	for message, expectedCount := range map[string]int{
		`metric="a" has a new series, and tenant="b" has active_series=5 with max_series=5`: 1, // An eighth of the spool.
		"the record is older than the retention":                                            batchCount,
	} {
		h := newHarness(t)
		h.store.rejectedCount, h.store.rejectedMessage = 1, message
		for index := range batchCount {
			h.receiveRequests(newLogRequest(1e18+1+int64(index), ""))
		}
		rejectedCount := testutil.ToFloat64(h.deliver().rejectedRecords)
		if keptCount := len(h.spool.quarantine.files); keptCount != expectedCount || rejectedCount != batchCount {
			t.Errorf("message=%q: kept_count=%d rejected_count=%v, expected %d and %d",
				message, keptCount, rejectedCount, expectedCount, batchCount)
		}
	}
}
