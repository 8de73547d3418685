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
	"github.com/epochstore/epochstore/internal/tier"
)

// storeWithRows has the first storedCount rows of every batch.
type storeWithRows struct {
	FileStore
	storedCount int
}

func (s storeWithRows) FindStoredRows(_ context.Context, rows *block.Block, _ tier.RowQuery) ([]uint32, error) {
	return listRowIndexes(min(s.storedCount, rows.RowCount)), nil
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

// requireOneMoreCopy checks that the first resend stores the rows after the first storedCount, and that no retry
// before or after the next flush stores any.
func (c *fakeCluster) requireOneMoreCopy(t *testing.T, batch testBatch, storedCount int) {
	t.Helper()
	c.setStoredRowCount(storedCount)
	if receipt := c.mustSend(t, batch); receipt.IsDuplicate || (batch.Sequence != 0 && receipt.Sequence != 1) {
		t.Fatalf("a batch with missing rows has receipt=%+v, expected it to be stored", receipt)
	}
	if actual, expected := c.listLastEntryTimes(t), batch.recordTimes[storedCount:]; !slices.Equal(actual, expected) {
		t.Errorf("the resend has stored times=%v, expected %v", actual, expected)
	}
	if c.isStoreDown = false; storedCount > 0 {
		c.setStoredRowCount(len(batch.recordTimes))
	}
	if !c.mustSend(t, batch).IsDuplicate {
		t.Error("an unflushed resend is stored again")
	}
	c.flushAndRelease(t)
	c.setStoredRowCount(len(batch.recordTimes))
	if !c.mustSend(t, batch).IsDuplicate {
		t.Error("a flushed resend is stored again")
	}
}

// listLastEntryTimes returns the times of the rows that a follower decodes from the last log entry.
func (c *fakeCluster) listLastEntryTimes(t *testing.T) []int64 {
	logEntry, err := decodeEntry(c.log[len(c.log)-1].data)
	if err != nil {
		t.Fatal(err)
	}
	replayed, err := logEntry.payload.decode()
	if err != nil {
		t.Fatal(err)
	}
	if replayed.Records.RowCount() > 0 && logEntry.header.Times != replayed.Times {
		t.Errorf("the header has times=%v, expected %v", logEntry.header.Times, replayed.Times)
	}
	return replayed.Records.Times
}

func TestRowsDecideWhetherABatchOfALostIndexIsStored(t *testing.T) {
	for storedCount := range 3 {
		testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
			cluster.moveIndexesToBucket(t)
			cluster.leader.replica.manager.loseIndexObjects(false)
			if storedCount < len(batch.recordTimes) {
				cluster.requireOneMoreCopy(t, batch, storedCount)
				return
			}
			if logLength := len(cluster.log); !cluster.mustSend(t, batch).IsDuplicate ||
				len(cluster.log) > logLength && len(cluster.listLastEntryTimes(t)) > 0 {
				t.Error("a batch whose rows have survived is stored again")
			}
		})
	}
}

func TestRepeatableLineBesideALostIndexIsRefusedUnlessNumbered(t *testing.T) {
	for _, metadata := range []Metadata{{BatchID: "a"}, {Sequence: 1}} {
		cluster, batch := newTestCluster(t), newTestBatch(metadata, "body", -1)
		cluster.mustSend(t, batch)
		cluster.flushAndRelease(t)
		cluster.moveIndexesToBucket(t)
		cluster.leader.replica.manager.loseIndexObjects(false)
		receipt, err := cluster.send(t, batch)
		if receipt.IsDuplicate != (metadata.Sequence != 0) || model.HasCode(err, model.CodeConflict) == receipt.IsDuplicate {
			t.Errorf("%+v: receipt=%+v error=%v", metadata, receipt, err)
		}
	}
}

func TestRetryOfExpiredRowsStoresThem(t *testing.T) {
	for storedCount := range 2 {
		testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
			cluster.setStoredRowCount(0)
			if !cluster.mustSend(t, batch).IsDuplicate {
				t.Fatal("before any expiry, the batch index alone must decide")
			}
			cluster.expireFlushedPart(t)
			cluster.requireOneMoreCopy(t, batch, storedCount)
		})
	}
}

// storeWithTimes has each row whose time is in times.
type storeWithTimes struct {
	FileStore
	times []int64
}

func (s storeWithTimes) FindStoredRows(_ context.Context, rows *block.Block, _ tier.RowQuery) ([]uint32, error) {
	return slices.DeleteFunc(listRowIndexes(rows.RowCount), func(row uint32) bool {
		return !slices.Contains(s.times, rows.GetTimes()[row])
	}), nil
}

func TestExpiredUntimedRecordIsStoredAgainOrReported(t *testing.T) {
	for _, testCase := range []struct {
		name                             string
		offsets                          []time.Duration // Of the records with a time.
		isUntimedRowStored, isOldRelease bool
		expectsDuplicate                 bool
		expectedRejectedCount            int64
		expectedRowCount                 int
	}{
		{name: "expired", expectedRowCount: 1},
		{name: "expired beside a timed record", offsets: []time.Duration{time.Second}, expectedRowCount: 2},
		{name: "retained", isUntimedRowStored: true, expectsDuplicate: true},
		{
			name: "retained beside an expired record", offsets: []time.Duration{time.Second}, isUntimedRowStored: true,
			expectedRowCount: 1,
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
				batch.Counts.RejectedCount != testCase.expectedRejectedCount ||
				!receipt.IsDuplicate && len(cluster.listLastEntryTimes(t)) != testCase.expectedRowCount {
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

func (s storeWithLaterRows) FindStoredRows(
	_ context.Context, rows *block.Block, query tier.RowQuery,
) ([]uint32, error) {
	if query.LastEpoch != 0 && query.LastEpoch <= s.epoch {
		return nil, nil
	}
	return listRowIndexes(rows.RowCount), nil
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

func TestRepeatableLineBesideALostPartIsReportedAsRejected(t *testing.T) {
	for _, testCase := range []struct {
		offset                time.Duration
		isPartLost            bool
		expectedRejectedCount int64
	}{{-1, true, 1}, {12345, true, 0}, {-1, false, 0}} {
		cluster, source := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", testCase.offset)
		cluster.raiseVersion()
		cluster.mustSend(t, source)
		cluster.flushAndRelease(t)
		cluster.setStoredRowCount(1) // The row can be that of another batch.
		state := cluster.leader.state
		rows := state.ListParts(func(entry *catalog.Part) bool { return entry.Kind == catalog.Flushed })[0]
		if rows.Locations = []catalog.Location{{Copy: 1, Tier: model.Cold}}; testCase.isPartLost {
			cluster.applyCommand(catalog.Command{Absence: &catalog.AbsenceCommand{Lost: []model.PartID{rows.ID}}})
			cluster.leader.followCatalog()
		}
		batch := cluster.decodeBatch(source)
		_, err := cluster.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
		if err != nil || batch.Counts.RejectedCount != testCase.expectedRejectedCount {
			t.Errorf("%+v: counts=%+v error=%v", testCase, batch.Counts, err)
		}
	}
}
