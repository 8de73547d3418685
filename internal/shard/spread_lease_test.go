package shard

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// spreadFixture has both routes of a source in one shard. Their sources differ, so only a lookup finds the other's batch.
type spreadFixture struct {
	*fakeCluster
	t           *testing.T
	manager     *Manager
	storedCount int
}

var testHomeRoute, testSpreadRoute = Route{Source: "home", Hash: 1}, Route{Source: "spread", Hash: 2}

func newSpreadFixture(t *testing.T) *spreadFixture {
	f := &spreadFixture{fakeCluster: newTestCluster(t), t: t}
	if err := f.leader.commitCommand(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}}); err != nil {
		t.Fatal(err)
	}
	f.manager, f.onCommit = f.leader.replica.manager, func(*fakeEntry, Receipt) { f.storedCount++ }
	f.manager.setLeaderHint(0, f.transport.Self())
	rpc.Register(f.transport, lookupMethod, f.manager.handleLookup)
	return f
}

func (f *spreadFixture) sendAttempt(route Route, offset time.Duration, payloadBytes int) (Receipt, error) {
	source := newTestBatch(Metadata{}, "body", offset)
	source.Stream.Source, source.receiveTime = route.Source, testStartTime
	batch := f.decodeBatch(source)
	if batch.payloadBytes = payloadBytes; route == testHomeRoute {
		batch.SpreadRoute = &testSpreadRoute
	} else {
		batch.HomeRoute = &testHomeRoute
	}
	return f.manager.Append(f.t.Context(), route, func() (*Batch, error) { return batch, nil })
}

const leasedPayloadBytes = int(spreadBytesPerSecond * spreadRateWindow / time.Second)

func TestOnlyALargeSourceIsSpreadAndItsRetriesAreDuplicates(t *testing.T) {
	f := newSpreadFixture(t)
	for _, step := range []struct {
		name         string
		route        Route
		offset       time.Duration
		payloadBytes int
		expected     string
	}{
		{"small source", testHomeRoute, 1, 1 << 20, "stored"},
		{"no lease", testSpreadRoute, 2, 1 << 20, "refused"},
		{"large source", testHomeRoute, 3, leasedPayloadBytes, "stored"},
		{"lease", testSpreadRoute, 2, 0, "stored"},
		{"retry in the home shard", testHomeRoute, 2, 0, "duplicate"},
		{"spread retry", testSpreadRoute, 1, 0, "duplicate"},
		{"records after the lease", testSpreadRoute, 2 * spreadLeaseDuration, 0, "refused"},
	} {
		actual := "stored"
		switch receipt, err := f.sendAttempt(step.route, step.offset, step.payloadBytes); {
		case model.HasCode(err, model.CodeMoved):
			actual = "refused"
		case err != nil:
			t.Fatal(err)
		case receipt.IsDuplicate:
			actual = "duplicate"
		}
		if actual != step.expected {
			t.Errorf("%s: result=%s, expected %s", step.name, actual, step.expected)
		}
	}
	f.flushAndRelease(t)
	f.replaceLeader()
	if !f.leader.replica.table.SpreadLeases.coversBatch(testHomeRoute.Hash, testStartTime) {
		t.Error("a leader that was restored from a snapshot lacks the lease")
	}
}

func TestBatchInFlightWhenALeaseBeginsIsStoredOnce(t *testing.T) {
	f := newSpreadFixture(t)
	f.beforeCommit = func() { // The lease and then the batch are proposed.
		f.beforeCommit = nil
		f.commitNext()
		inFlight := f.proposed
		f.proposed = nil
		_, _ = f.sendAttempt(testSpreadRoute, 1, 0) // It may be refused.
		f.proposed = inFlight
	}
	if _, err := f.sendAttempt(testHomeRoute, 1, leasedPayloadBytes); err != nil || f.storedCount != 1 {
		t.Errorf("error=%v stored_count=%d, expected 1", err, f.storedCount)
	}
}

func TestMergedSpreadLeasesCoverEverySource(t *testing.T) {
	var leases SpreadLeases
	for hash := range uint64(2 * maxSpreadLeaseCount) {
		leases = mergeSpreadLeases(leases, SpreadLeases{hash + 1: 10})
	}
	if len(leases) > maxSpreadLeaseCount || !leases.coversBatch(1, 10) || leases.coversBatch(1, 11) {
		t.Errorf("lease_count=%d all_sources=%d, expected at most %d and 10", len(leases), leases[allSources], maxSpreadLeaseCount)
	}
}
