package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func (c *fakeCluster) mustCommit(t *testing.T, command catalog.Command) {
	t.Helper()
	if err := c.leader.commitCommand(command); err != nil {
		t.Fatal(err)
	}
}

func (c *fakeCluster) listLiveParts(kind catalog.PartKind) []*catalog.Part {
	return c.catalog.ListParts(func(entry *catalog.Part) bool { return entry.Kind == kind && entry.IsLive() })
}

// divideFlush merges the live flush into one cold part for each of rowTimes that is not empty, and returns their IDs.
func (c *fakeCluster) divideFlush(t *testing.T, rowTimes ...[]int64) (ids []model.PartID) {
	seal := catalog.Command{Seal: &catalog.SealCommand{
		WallTime: testStartTime, Shards: []catalog.ShardReport{{AppliedIndex: uint64(len(c.log))}},
	}}
	c.mustCommit(t, seal)
	inputs := c.listLiveParts(catalog.Flushed)
	command := catalog.RewriteCommand{
		Inputs: []model.PartID{inputs[0].ID}, Horizon: c.catalog.PlanMerge(inputs).Horizon,
	}
	segment := inputs[0].Segments[0]
	for _, times := range rowTimes {
		if segment.Times = getTimeRange(times); len(times) > 0 {
			reservation := catalog.ReserveCommand{Locations: []catalog.Location{{Tier: model.Cold}}}
			locations := c.applyCommand(catalog.Command{Reserve: &reservation}).Locations
			command.Outputs = append(command.Outputs,
				catalog.Part{Segments: []model.Segment{segment}, Locations: locations})
			segment.RowCount = 0 // The catalog checks only the sum.
		}
	}
	c.mustCommit(t, catalog.Command{Rewrite: &command})
	c.mustCommit(t, seal)
	for _, entry := range c.listLiveParts(catalog.Rewritten) {
		ids = append(ids, entry.ID)
	}
	return ids
}

// expireRows leaves of the live flush only a part with retainedTimes, as retention does before it is raised.
func (c *fakeCluster) expireRows(t *testing.T, expiredTimes, retainedTimes []int64) {
	if ids := c.divideFlush(t, expiredTimes, retainedTimes); len(expiredTimes) > 0 {
		c.mustCommit(t, catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: ids[:1]}})
	}
}

// giveUpParts commits a recovery that loses all copies of parts.
func (c *fakeCluster) giveUpParts(t *testing.T, parts ...*catalog.Part) {
	c.mustCommit(t, catalog.Command{Seal: &catalog.SealCommand{
		WallTime: testStartTime, Shards: []catalog.ShardReport{{AppliedIndex: uint64(len(c.log))}},
	}})
	command := catalog.RecoverCommand{WallTime: testStartTime}
	for _, entry := range parts {
		for _, location := range entry.Locations {
			command.DeletedObjects = append(command.DeletedObjects, location.Copy)
		}
	}
	c.mustCommit(t, catalog.Command{Recover: &command})
}

// requireResult sends source, and checks the times of the rows that it stores and the count of its rejections.
func (c *fakeCluster) requireResult(
	t *testing.T, source testBatch, expectedTimes []int64, expectedRejectedCount int64,
) {
	t.Helper()
	batch, logLength := c.decodeBatch(source), len(c.log)
	receipt, err := c.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
	var storedTimes []int64
	if len(c.log) > logLength {
		storedTimes = c.listLastEntryTimes(t)
	}
	if err != nil || receipt.IsDuplicate != (len(expectedTimes) == 0) || !slices.Equal(storedTimes, expectedTimes) ||
		batch.Counts.RejectedCount != expectedRejectedCount ||
		source.Sequence != 0 && receipt.Sequence != source.Sequence {
		t.Fatalf("receipt=%+v stored_times=%v counts=%+v error=%v, expected stored_times=%v rejected_count=%d",
			receipt, storedTimes, batch.Counts, err, expectedTimes, expectedRejectedCount)
	}
}

// expireFlushedPart removes the first flushed part as retention does.
func (c *fakeCluster) expireFlushedPart(t *testing.T) {
	rows := c.catalog.ListParts(func(entry *catalog.Part) bool { return entry.Kind == catalog.Flushed })[0]
	if err := c.leader.CommitRewrite(t.Context(), []model.PartID{rows.ID}, nil); err != nil {
		t.Fatal(err)
	}
}

// testResentBatches calls run for each kind of identity, with a flushed batch of two records.
func testResentBatches(t *testing.T, run func(*testing.T, *fakeCluster, testBatch)) {
	for name, metadata := range map[string]Metadata{"content": {}, "ID": {BatchID: "a"}, "number": {Sequence: 1}} {
		t.Run(name, func(t *testing.T) {
			cluster, batch := newTestCluster(t), newTestBatch(metadata, "body", time.Second, 2*time.Second)
			cluster.raiseVersion()
			cluster.mustSend(t, batch)
			cluster.flushAndRelease(t)
			run(t, cluster, batch)
		})
	}
}

// requireOneResend is requireResult. Each retry before or after the next flush must store nothing, and report the same.
func (c *fakeCluster) requireOneResend(
	t *testing.T, batch testBatch, expectedTimes []int64, expectedRejectedCount int64,
) {
	t.Helper()
	c.requireResult(t, batch, expectedTimes, expectedRejectedCount)
	c.isStoreDown = false
	c.requireResult(t, batch, nil, expectedRejectedCount)
	c.flushAndRelease(t)
	c.requireResult(t, batch, nil, expectedRejectedCount)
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

func TestRecoveryRemovesTheKeysOfALostFlush(t *testing.T) {
	for _, losesIndex := range []bool{false, true} {
		testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
			lostParts := cluster.listLiveParts(catalog.Flushed)
			if losesIndex {
				lostParts = append(lostParts, cluster.listLiveParts(catalog.BatchIndex)...)
			}
			neighbor := batch                   // Its flush has the same times, and survives.
			for index := range 2 * mergeFanIn { // The index of the lost flush must not be merged meanwhile.
				neighbor.Stream.Source = fmt.Sprint("neighbor-", index)
				cluster.mustSend(t, neighbor)
				cluster.flushAndRelease(t)
			}
			cluster.giveUpParts(t, lostParts...)
			cluster.requireOneResend(t, batch, batch.recordTimes, 0)
			cluster.requireResult(t, neighbor, nil, 0)
		})
	}
}

func TestRecoveryKeepsTheSpilledStreamsOfALostFlush(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.raiseVersion()
	first := newTestBatch(Metadata{Sequence: 1}, "body", time.Second)
	cluster.mustSend(t, first)
	cluster.flushAndRelease(t)
	cluster.spillStreams(t)
	cluster.flushAndRelease(t)
	cluster.giveUpParts(t, cluster.listLiveParts(catalog.Flushed)[1])
	second := newTestBatch(Metadata{Sequence: 2}, "body", 2*time.Second)
	cluster.requireResult(t, second, second.recordTimes, 0)
}

func TestLostIndexMakesOnlyTheRecordsBesideASurvivingPartUncertain(t *testing.T) {
	for survivingCount := range 3 {
		testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
			lostParts := cluster.listLiveParts(catalog.BatchIndex)
			for _, id := range cluster.divideFlush(t, batch.recordTimes[:1], batch.recordTimes[1:])[survivingCount:] {
				lostParts = append(lostParts, cluster.catalog.GetPart(id))
			}
			cluster.giveUpParts(t, lostParts...)
			cluster.replaceLeader()
			cluster.requireOneResend(t, batch, batch.recordTimes[survivingCount:], int64(survivingCount))
			batch.Sequence, batch.BatchID = 0, newBatchIDPrefix+"a"
			cluster.requireOneResend(t, batch, batch.recordTimes, 0)
		})
	}
}

func TestNextSequenceIsNewBesideALostIndex(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.raiseVersion()
	cluster.mustSend(t, newTestBatch(Metadata{Sequence: 1}, "body", time.Second))
	cluster.flushAndRelease(t)
	cluster.giveUpParts(t, cluster.listLiveParts(catalog.BatchIndex)...)
	next := newTestBatch(Metadata{Sequence: 2}, "body", time.Second)
	cluster.requireOneResend(t, next, next.recordTimes, 0)
}

func TestRetryOfExpiredRowsStoresThem(t *testing.T) {
	for expiredCount := range 3 {
		testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
			cluster.expireRows(t, batch.recordTimes[:expiredCount], batch.recordTimes[expiredCount:])
			cluster.requireOneResend(t, batch, batch.recordTimes[:expiredCount], 0)
		})
	}
}

func TestResendIsStoredAgainAfterASecondExpiry(t *testing.T) {
	testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
		for days := range time.Duration(2) {
			cluster.expireRows(t, batch.recordTimes, nil)
			cluster.mustCommit(t,
				catalog.Command{SetRetention: &catalog.RetentionPolicy{Default: (400 + days) * model.Day}})
			cluster.requireOneResend(t, batch, batch.recordTimes, 0)
		}
	})
}

func TestResendMakesOnlyTheAbsenceOfItsMissingRowsFinal(t *testing.T) {
	testResentBatches(t, func(t *testing.T, cluster *fakeCluster, batch testBatch) {
		// The first time is in a lost part alone, and the second in a lost and a surviving one.
		ids := cluster.divideFlush(t, batch.recordTimes[:1], batch.recordTimes[1:], batch.recordTimes[1:])
		cluster.mustCommit(t, catalog.Command{Absence: &catalog.AbsenceCommand{Lost: ids[:2]}})
		cluster.requireOneResend(t, batch, batch.recordTimes[:1], 1)
		cluster.mustCommit(t, catalog.Command{Absence: &catalog.AbsenceCommand{Returned: ids[:2]}})
		first, second := cluster.catalog.GetPart(ids[0]), cluster.catalog.GetPart(ids[1])
		if !first.IsAbsent() || second.IsAbsent() {
			t.Errorf("absences=%+v and %+v, expected that only the second part returns", first.GetAbsence(),
				second.GetAbsence())
		}
	})
}

func TestExpiredUntimedRecordIsStoredAgainOrReported(t *testing.T) {
	for name, testCase := range map[string]struct {
		isUntimedRowExpired, isOldRelease bool
		expectedRejectedCount             int64
	}{
		"expired": {isUntimedRowExpired: true}, "retained": {},
		"flushed by 0.4.0": {isOldRelease: true, expectedRejectedCount: 1},
	} {
		for _, metadata := range []Metadata{{BatchID: "a"}, {Sequence: 1}} {
			t.Run(name, func(t *testing.T) {
				cluster, source := newTestCluster(t), newTestBatch(metadata, "body", time.Second)
				cluster.raiseVersion()
				source.recordTimes = append(source.recordTimes, 0)
				cluster.mustSend(t, source)
				if leader := cluster.leader.replica; testCase.isOldRelease {
					leader.records = leader.records[:len(leader.records)-2]
				}
				cluster.flushAndRelease(t)
				firstTimes := []int64{source.recordTimes[0], source.receiveTime}
				source.receiveTime += int64(model.Day)
				expectedTimes := []int64{source.recordTimes[0], source.receiveTime}
				if !testCase.isUntimedRowExpired {
					expectedTimes = expectedTimes[:1]
				}
				cluster.expireRows(t, firstTimes[:len(expectedTimes)], firstTimes[len(expectedTimes):])
				cluster.requireOneResend(t, source, expectedTimes, testCase.expectedRejectedCount)
			})
		}
	}
}

func TestExpiredBatchIsStoredAgainDespiteLaterRowsAndInvalidRecords(t *testing.T) {
	cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", 0, 2*time.Second)
	batch.minTime = testStartTime + int64(time.Second)
	cluster.raiseVersion()
	cluster.mustSend(t, batch)
	cluster.flushAndRelease(t)
	cluster.expireRows(t, batch.recordTimes[1:], nil)
	cluster.mustSend(t, newTestBatch(Metadata{BatchID: "later"}, "body", 2*time.Second))
	cluster.flushAndRelease(t)
	cluster.requireOneResend(t, batch, batch.recordTimes[1:], 1)
}

func TestExpiredBatchIsStoredAgainAfterIndexFilesOfItsDayAreMerged(t *testing.T) {
	cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", time.Second)
	cluster.mustSend(t, batch)
	cluster.flushAndRelease(t)
	cluster.expireRows(t, batch.recordTimes, nil)
	for index := range 2 * maxSmallFileCount {
		cluster.mustSend(t, newTestBatch(Metadata{BatchID: fmt.Sprint(index)}, "body", time.Second))
		cluster.flushAndRelease(t)
	}
	if fileCount := len(cluster.catalog.ListBatchIndexes(0, model.AllTime)); fileCount > maxSmallFileCount+mergeFanIn {
		t.Errorf("file_count=%d, expected merges of the later files", fileCount)
	}
	cluster.requireResult(t, batch, batch.recordTimes, 0)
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
