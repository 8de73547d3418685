package shard

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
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
		index := &cluster.leader.replica.manager.batchIndex
		index.files.Clear()
		index.store = storeWithLoss{index.store, false}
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
		receipt, err := cluster.leader.replica.manager.Append(t.Context(), 0,
			func() (*Batch, error) { return decodedBatch, nil })
		if err != nil || !receipt.IsDuplicate || decodedBatch.Counts.RejectedCount != 1 {
			t.Fatalf("receipt=%+v, counts=%+v, error=%v, expected a duplicate with 1 rejected record",
				receipt, decodedBatch.Counts, err)
		}
		cluster.requireOneMoreCopy(t, batch)
	})
}

// resendWithUntimedRecord expires and resends a batch with one record without a time, and others at offsets. It returns
// how many records the response stores or rejects.
func resendWithUntimedRecord(t *testing.T, storedCount int, offsets ...time.Duration) int64 {
	cluster, source := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", offsets...)
	source.recordTimes = append(source.recordTimes, 0)
	cluster.mustSend(t, source)
	cluster.flushAndRelease(t)
	cluster.expireFlushedPart(t)
	cluster.setStoredRowCount(storedCount)
	source.receiveTime += int64(model.Day)
	batch := cluster.decodeBatch(source)
	receipt, err := cluster.leader.replica.manager.Append(t.Context(), 0, func() (*Batch, error) { return batch, nil })
	if err != nil {
		t.Fatal(err)
	}
	if receipt.IsDuplicate {
		return batch.Counts.RejectedCount
	}
	return batch.Counts.RecordCount
}

func TestDuplicateWithAnUntimedRecordReportsItsOtherExpiredRecords(t *testing.T) {
	for storedCount, expected := range []int64{2, 1, 0} {
		if actual := resendWithUntimedRecord(t, storedCount, time.Second, 2*time.Second); actual != expected {
			t.Errorf("stored_count=%d: rejected_count=%d, expected %d", storedCount, actual, expected)
		}
	}
}

func TestExpiredUntimedRecordIsStoredAgainOrReported(t *testing.T) {
	var violation error
	if count := resendWithUntimedRecord(t, 0); count != 1 {
		violation = fmt.Errorf("the resend stores or rejects record_count=%d, expected 1", count)
	}
	knownbugtest.ExpectFailure(t, "expired_untimed_record_is_duplicate", violation)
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
