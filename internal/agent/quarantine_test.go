package agent

import (
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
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

func TestRejectedBatchesAreKeptUntilPendingOnesNeedTheSpace(t *testing.T) {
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
	h.appendBodies("last")
	h.requireQuarantinedBodies("invalid")
	if count := h.spool.getEvictionCount(); count != 1 {
		t.Errorf("eviction_count=%d, expected 1", count)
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
