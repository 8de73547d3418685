package shard

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// storeWithRows has storedCount rows of every batch.
type storeWithRows struct {
	FileStore
	storedCount int
}

func (s storeWithRows) CountStoredRows(context.Context, *block.Block, model.EpochNumber) (int, error) {
	return s.storedCount, nil
}

func (c *fakeCluster) setStoredRowCount(count int) {
	options := &c.leader.replica.manager.options
	options.Store = storeWithRows{options.Store, count}
}

// expireFlushedPart removes the first flushed part as retention does, and returns it.
func (c *fakeCluster) expireFlushedPart(t *testing.T) *catalog.Part {
	rows := c.catalog.ListParts(func(entry *catalog.Part) bool { return entry.Kind == catalog.Flushed })[0]
	if err := c.leader.CommitRewrite(t.Context(), []model.PartID{rows.ID}, nil); err != nil {
		t.Fatal(err)
	}
	return rows
}

// testResentBatches calls run for each kind of identity, with a flushed batch of two records.
func testResentBatches(t *testing.T, run func(*testing.T, *fakeCluster, testBatch)) {
	for name, metadata := range map[string]Metadata{"content": {}, "ID": {BatchID: "a"}, "number": {Sequence: 1}} {
		t.Run(name, func(t *testing.T) {
			cluster, batch := newTestCluster(t), newTestBatch(metadata, "body", time.Second, 2*time.Second)
			cluster.mustSend(t, batch)
			cluster.flushAndRelease(t)
			run(t, cluster, batch)
		})
	}
}

// requireOneMoreCopy checks that the first resend is stored, and no retry before or after the next flush.
func (c *fakeCluster) requireOneMoreCopy(t *testing.T, batch testBatch) {
	t.Helper()
	c.setStoredRowCount(0)
	if receipt := c.mustSend(t, batch); receipt.IsDuplicate || (batch.Sequence != 0 && receipt.Sequence != 1) {
		t.Fatalf("a batch without stored rows has receipt=%+v, expected it to be stored", receipt)
	}
	if !c.mustSend(t, batch).IsDuplicate {
		t.Error("an unflushed resend is stored again")
	}
	c.isStoreDown = false
	c.flushAndRelease(t)
	c.setStoredRowCount(len(batch.recordTimes))
	if !c.mustSend(t, batch).IsDuplicate {
		t.Error("a flushed resend is stored again")
	}
}

func TestRowsDecideWhetherABatchOfALostIndexIsStored(t *testing.T) {
	testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
		cluster.moveIndexesToBucket(t)
		manager := cluster.leader.replica.manager
		manager.loseIndexObjects(false)
		cluster.setStoredRowCount(1)
		if _, err := cluster.send(t, batch); !model.HasCode(err, model.CodeConflict) {
			t.Fatalf("a batch with a surviving row got error=%v, expected code=%s", err, model.CodeConflict)
		}
		cluster.requireOneMoreCopy(t, batch)
	})
}

func TestRetryOfExpiredRowsIsStoredOrReportsThem(t *testing.T) {
	testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
		cluster.setStoredRowCount(0)
		if !cluster.mustSend(t, batch).IsDuplicate {
			t.Fatal("before any expiry, the batch index alone must decide")
		}
		cluster.expireFlushedPart(t)
		cluster.setStoredRowCount(1)
		decodedBatch := cluster.decodeBatch(batch)
		receipt, err := cluster.leader.replica.manager.Append(t.Context(), Route{},
			func() (*Batch, error) { return decodedBatch, nil })
		if err != nil || !receipt.IsDuplicate || decodedBatch.Counts.RejectedCount != 2 {
			t.Fatalf("receipt=%+v, counts=%+v, error=%v, expected 2 rejected records, since the row can be another batch's",
				receipt, decodedBatch.Counts, err)
		}
		cluster.requireOneMoreCopy(t, batch)
	})
}

// storeWithTimes has each row whose time is in times.
type storeWithTimes struct {
	FileStore
	times []int64
}

func (s storeWithTimes) CountStoredRows(_ context.Context, rows *block.Block, _ model.EpochNumber) (count int, _ error) {
	for _, rowTime := range rows.GetTimes() {
		if slices.Contains(s.times, rowTime) {
			count++
		}
	}
	return count, nil
}

func TestExpiredUntimedRecordIsStoredAgainOrReported(t *testing.T) {
	for _, testCase := range []struct {
		name                             string
		offsets                          []time.Duration // Of the records with a time.
		isUntimedRowStored, isOldRelease bool
		expectsDuplicate                 bool
		expectedRejectedCount            int64
	}{
		{name: "expired"},
		{name: "expired beside a timed record", offsets: []time.Duration{time.Second}},
		{name: "retained", isUntimedRowStored: true, expectsDuplicate: true},
		{
			name: "retained beside an expired record", offsets: []time.Duration{time.Second}, isUntimedRowStored: true,
			expectsDuplicate: true, expectedRejectedCount: 1,
		},
		{name: "flushed by 0.4.0", isOldRelease: true, expectsDuplicate: true, expectedRejectedCount: 1},
	} {
		for _, metadata := range []Metadata{{BatchID: "a"}, {Sequence: 1}} {
			cluster, source := newTestCluster(t), newTestBatch(metadata, "body", testCase.offsets...)
			source.recordTimes = append(source.recordTimes, 0)
			source.receiveTime += 12345
			cluster.mustSend(t, source)
			leader := cluster.leader.replica
			if testCase.isOldRelease {
				leader.records = leader.records[:len(leader.records)-2]
			}
			cluster.flushAndRelease(t)
			cluster.expireFlushedPart(t)
			store := storeWithTimes{FileStore: leader.manager.options.Store}
			if testCase.isUntimedRowStored {
				store.times = []int64{source.receiveTime}
			}
			leader.manager.options.Store = store
			source.receiveTime += int64(model.Day)
			batch := cluster.decodeBatch(source)
			receipt, err := leader.manager.Append(t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
			if err != nil || receipt.IsDuplicate != testCase.expectsDuplicate ||
				batch.Counts.RejectedCount != testCase.expectedRejectedCount {
				t.Errorf("%+v, %+v: receipt=%+v, counts=%+v, error=%v", testCase, metadata, receipt, batch.Counts, err)
			}
		}
	}
}

// storeWithLaterRows has only rows that were committed after epoch.
type storeWithLaterRows struct {
	FileStore
	epoch model.EpochNumber
}

func (s storeWithLaterRows) CountStoredRows(
	_ context.Context, rows *block.Block, lastEpoch model.EpochNumber,
) (int, error) {
	if lastEpoch != 0 && lastEpoch <= s.epoch {
		return 0, nil
	}
	return rows.RowCount, nil
}

func TestExpiredBatchIsStoredAgainDespiteLaterRowsAndInvalidRecords(t *testing.T) {
	for _, minTime := range []int64{0, testStartTime + int64(time.Second)} {
		cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", 0, 2*time.Second)
		batch.minTime = minTime
		cluster.raiseVersion()
		cluster.mustSend(t, batch)
		cluster.flushAndRelease(t)
		rows := cluster.expireFlushedPart(t)
		options := &cluster.leader.replica.manager.options
		options.Store = storeWithLaterRows{options.Store, rows.BeginEpoch}
		if cluster.mustSend(t, batch).IsDuplicate {
			t.Errorf("min_time=%d: the resend is a duplicate, although none of its rows is stored", minTime)
		}
	}
}

func TestExpiredBatchIsStoredAgainAfterIndexFilesOfItsDayAreMerged(t *testing.T) {
	cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", time.Second)
	cluster.mustSend(t, batch)
	cluster.flushAndRelease(t)
	rows := cluster.expireFlushedPart(t)
	for index := range 2 * maxSmallFileCount {
		cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{}})
		cluster.mustSend(t, newTestBatch(Metadata{BatchID: fmt.Sprint(index)}, "body", time.Second))
		cluster.flushAndRelease(t)
	}
	if fileCount := len(cluster.catalog.ListBatchIndexes(0, model.AllTime)); fileCount > maxSmallFileCount+mergeFanIn {
		t.Errorf("file_count=%d, expected merges of the later files", fileCount)
	}
	options := &cluster.leader.replica.manager.options
	options.Store = storeWithLaterRows{options.Store, rows.BeginEpoch}
	if cluster.mustSend(t, batch).IsDuplicate {
		t.Error("the resend is a duplicate, although only other batches have its rows")
	}
}

func TestIndexFilesOfExpiredRowsAreMergedWhileTheRetentionRejectsResends(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.applyCommand(catalog.Command{SetRetention: &catalog.RetentionPolicy{Default: time.Hour}})
	cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{
		WallTime: testStartTime + int64(2*time.Hour), Elapsed: time.Duration(testStartTime),
	}})
	for index := range mergeFanIn {
		cluster.mustSend(t, newTestBatch(Metadata{}, fmt.Sprint(index), time.Second))
		cluster.flushAndRelease(t)
		if index == 0 {
			cluster.expireFlushedPart(t)
		}
	}
	if fileCount := len(cluster.catalog.ListBatchIndexes(0, model.AllTime)); fileCount != 1 {
		t.Errorf("file_count=%d, expected 1", fileCount)
	}
}
