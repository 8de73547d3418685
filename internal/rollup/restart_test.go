package rollup

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// ingestWhileStopped seals an epoch that no replica follows.
func (c *testCluster) ingestWhileStopped(elapsedTime time.Duration) {
	random := rand.New(rand.NewPCG(uint64(c.nowNanos), 0))
	for shardID := range 30 {
		c.nowNanos += int64(time.Second)
		c.appendBatch(shardID%testShardCount, generateBatch(random, c.nowNanos))
	}
	c.sealEpochAfter(elapsedTime)
}

func (c *testCluster) requireNoGaps() {
	c.t.Helper()
	for _, store := range c.stores {
		for _, r := range store.listReplicas() {
			if gaps := r.getNewestView().gaps; len(gaps) > 0 {
				c.t.Fatalf("node=%s partition=%d has gap=%+v, expected none", store.self.ID, r.partition, *gaps[0])
			}
		}
	}
}

func TestRestartLeavesNoGap(t *testing.T) {
	testCases := []struct {
		name           string
		prepareRestart func(*testCluster)
		expectsCatchUp bool
	}{
		{"shutdown", func(c *testCluster) { c.runOnAll((*Store).writeCheckpoint) }, false},
		{"crash", func(*testCluster) {}, false},
		{"two crashes", func(c *testCluster) {
			c.restartAll()
			c.runOnAll((*Store).updateReplicas)
			c.ingestInOrder(5)
		}, false},
		{"crash with missed epochs", func(c *testCluster) { c.ingestWhileStopped(maxFollowLag + time.Second) }, true},
		{"crash with a truncated journal", func(c *testCluster) {
			for _, store := range c.stores {
				path := store.journal.listFiles()[0]
				info, err := os.Stat(path)
				c.requireSuccess(err)
				c.requireSuccess(os.Truncate(path, info.Size()/2))
			}
		}, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.ingestInOrder(20)
			c.runOnAll((*Store).writeCheckpoint)
			c.ingestInOrder(20)
			c.flushAndMerge()
			testCase.prepareRestart(c)
			c.restartAll()
			c.runOnAll((*Store).updateReplicas)
			receivedBytes := testutil.ToFloat64(c.stores[0].metrics.receivedBytes)
			if (receivedBytes > 0) != testCase.expectsCatchUp {
				t.Errorf("received_bytes=%v, expected catch_up=%t", receivedBytes, testCase.expectsCatchUp)
			}
			c.ingestInOrder(10) // The first point of each counter needs its predecessor from before the restart.
			c.requireNoGaps()
			c.verifyStoredReads()
		})
	}
}

func TestCheckpointDeletesTheJournal(t *testing.T) {
	c := newTestCluster(t, 1)
	for range 3 {
		c.ingestInOrder(2)
		c.runOnAll((*Store).writeCheckpoint)
	}
	if paths := c.stores[0].journal.listFiles(); len(paths) != 1 {
		t.Errorf("journal files=%v, expected one", paths)
	}
}

func TestLongStoppedNodeCopiesInsteadOfSummarizing(t *testing.T) {
	c := newTestCluster(t, 2)
	c.ingestInOrder(20)
	c.runOnAll((*Store).writeCheckpoint)
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
	c.ingestWhileStopped(2 * maxResumeLag)
	c.requireSuccess(c.stores[1].followEpochs(t.Context()))
	c.startStore(0, c.stores[0].options)
	c.runOnAll((*Store).updateReplicas)
	if receivedBytes := testutil.ToFloat64(c.stores[0].metrics.receivedBytes); receivedBytes > 0 {
		t.Errorf("received_bytes=%v, expected 0", receivedBytes)
	}
	c.verifyStoredReads()
	c.completeAll()
	c.requireNoGaps()
	// The copied cells have the rows of the epoch after snapshot.
	grid := summary.NewGrid(model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos},
		summary.MinuteNanos)
	c.verifyRead(c.stores[0], snapshot, Request{
		Services: testServices, Grids: summary.Grids{grid}, Tables: storedTables,
	})
}

func TestMergedFilesAreDeletedAfterTheirViews(t *testing.T) {
	c := newTestCluster(t, 1)
	store := c.stores[0]
	for range 4 {
		c.ingestInOrder(10)
		c.runOnAll((*Store).writeCheckpoint)
	}
	for _, deadline := range []time.Time{{}, time.Now()} {
		var expected []uint64
		for _, r := range store.listReplicas() {
			r.forgetViews(deadline)
			for _, retainedView := range r.views {
				for _, storedSegment := range slices.DeleteFunc(slices.Clone(retainedView.segments), isInMemory) {
					expected = append(expected, storedSegment.FileID)
				}
			}
		}
		store.deleteObsoleteFiles()
		actual, err := store.directory.ListFiles()
		expected = slices.Compact(slices.Sorted(slices.Values(expected)))
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("file_count=%d error=%v, expected the %d files of the views", len(actual), err, len(expected))
		}
	}
}

func TestSlowReadKeepsTheFilesOfItsPlan(t *testing.T) {
	c := newTestCluster(t, 1)
	store := c.stores[0]
	c.ingestInOrder(10)
	c.runOnAll((*Store).writeCheckpoint)
	times := summary.AlignTimes(model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos}, summary.HourNanos)
	read := pieceRead{
		Reader: store.Reader, snapshot: catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()},
		ranges: []layerRange{{segment.FinestLayers, times}},
		visit:  func(*workspace, servicePieces) error { return nil },
	}
	references := read.openReferences()
	plans := read.planScope(scope{Partition: GetPartition(testTenants[0], testServices[0])}, references)
	for range 6 {
		c.ingestInOrder(10)
		c.runOnAll((*Store).writeCheckpoint)
	}
	for _, r := range store.listReplicas() {
		r.forgetViews(time.Now())
	}
	store.deleteObsoleteFiles()
	c.requireSuccess(computeEach(t.Context(), 1, func(ctx context.Context, tools *workspace, _ int) error {
		return read.readPlans(ctx, tools, plans, nil)
	}))
	retainedCount := len(store.obsoleteFiles)
	references.Close()
	store.deleteObsoleteFiles()
	if retainedCount == 0 || len(store.obsoleteFiles) > 0 {
		t.Errorf("%d obsolete files during the read and %d after it, expected some and none",
			retainedCount, len(store.obsoleteFiles))
	}
}

func TestStaggeredRestartResumesBesideEmptyReplicas(t *testing.T) {
	c := newTestCluster(t, 2)
	c.ingestInOrder(20)
	c.runOnAll((*Store).writeCheckpoint)
	c.ingestWhileStopped(2 * maxResumeLag)
	emptyOptions := c.stores[1].options
	emptyOptions.Directory = t.TempDir()
	c.startStore(1, emptyOptions)
	c.startStore(0, c.stores[0].options)
	c.requireSuccess(c.stores[1].updateReplicas(t.Context()))
	c.stores[1].renewReports(t.Context(), nil)
	if slices.Contains(c.stores[1].FindOwners(testTenants[0], testServices), c.stores[1].self) {
		t.Error("the empty replica is the owner while the complete one resumes")
	}
	c.requireSuccess(c.stores[0].updateReplicas(t.Context()))
	c.verifyStoredReads()
}
