package tierrace

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/simtest"
)

var leaseFlag = flag.Duration("lease", 3*time.Minute, "the snapshot lease of TestLease, in virtual time")

const (
	// leaseTolerance allows for the lease clock, which advances once per epoch.
	leaseTolerance = 5 * time.Second
	// quietPeriod exceeds the time for which unpinned epochs stay readable, so that at expiry only the pin holds space.
	quietPeriod = 3 * time.Minute
)

// TestLease reads one snapshot for its whole lease while its parts are rewritten and moved through all tiers, and
// then expects status 410 and the space back.
func TestLease(t *testing.T) { simtest.Run(t, checkLease) }

func checkLease(t *testing.T) {
	configuration := fmt.Sprintf("tiers: {hot: 1m, warm: 3m, merge_delay: 10s}\ncluster: {flush_interval: 10s}\n"+
		"snapshots: {lease: %s}\n", *leaseFlag)
	h := startSimulatedHarness(t, configuration, loadgen.Config{
		Seed: 1, ServiceCount: 4, HostCount: 12, SpansPerSecond: 20, LogsPerSecond: 40, SeriesPerHost: 60,
	})
	stopLoad := h.startLoad()
	// The snapshot then has rows in rewritten parts, flushed parts and memtables.
	time.Sleep(28 * time.Second)
	snapshot, err := h.client.CreateSnapshot(t.Context())
	requireSuccess(t, err)
	expectedDigest, err := h.readSnapshot(snapshot)
	requireSuccess(t, err)
	t.Logf("pinned %+v: digest=%s %s", snapshot, expectedDigest, h.getStatus())

	var comparisonCount int
	var heldStatus status
	for nextReport := time.Now(); ; time.Sleep(min(*leaseFlag/60, 2*time.Second)) {
		digest, err := h.readSnapshot(snapshot)
		remaining := time.Until(snapshot.ExpiresAt)
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.StatusCode == http.StatusGone {
			if remaining > 0 {
				t.Fatalf("status 410 came %s before expires_at", remaining)
			}
			t.Logf("status 410 came %s after expires_at, following %d identical reads", -remaining, comparisonCount)
			break
		}
		if err != nil || digest != expectedDigest {
			t.Errorf("with %s remaining: digest=%s error=%v, expected digest=%s",
				remaining, digest, err, expectedDigest)
		} else {
			comparisonCount++
		}
		if -remaining > leaseTolerance+*leaseFlag/100 {
			t.Fatalf("the snapshot is still readable %s after expires_at", -remaining)
		}
		if remaining < min(quietPeriod, *leaseFlag/2) && heldStatus.Epoch == 0 {
			stopLoad()
			h.verifyRecordCounts()
			heldStatus = h.getStatus()
		}
		if time.Now().After(nextReport) {
			nextReport = time.Now().Add(min(time.Minute, remaining/2))
			t.Logf("remaining=%s identical_reads=%d stored_bytes=%d %s", remaining.Round(time.Second), comparisonCount,
				h.measureStoredBytes(), h.getStatus())
		}
	}
	if heldStatus.PinnedOnlyBytes == 0 {
		t.Errorf("the pin held no superseded part, so the test shows nothing: %s", heldStatus)
	}
	h.waitUntilReclaimed()
}
