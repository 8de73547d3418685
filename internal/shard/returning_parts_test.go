package shard

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier"
)

// storeWithoutRows finds no rows, and records the calls of RecordUntimedResend.
type storeWithoutRows struct {
	FileStore
	beforeSearch  func()
	recordedTimes *[]model.TimeRange
}

func (s storeWithoutRows) FindStoredRows(context.Context, *block.Block, tier.RowQuery) ([]uint32, error) {
	s.beforeSearch()
	return nil, nil
}

func (s storeWithoutRows) RecordUntimedResend(_ context.Context, _ *block.Block, times model.TimeRange, _ model.EpochNumber) error {
	*s.recordedTimes = append(*s.recordedTimes, times)
	return nil
}

// loseBatch stores batch, and loses its rows with its index. The result has the later calls of RecordUntimedResend.
func (c *fakeCluster) loseBatch(t *testing.T, batch testBatch, beforeSearch func()) (recordedTimes *[]model.TimeRange) {
	c.mustSend(t, batch)
	c.flushAndRelease(t)
	c.moveIndexesToBucket(t)
	manager, recordedTimes := c.leader.replica.manager, new([]model.TimeRange)
	manager.setIndexDirectory("")
	manager.loseIndexObjects(true)
	manager.options.Store = storeWithoutRows{manager.options.Store, beforeSearch, recordedTimes}
	return recordedTimes
}

func TestOnlyAResendWithoutTimesIsRecordedAsUntimed(t *testing.T) {
	for isTimed, batch := range map[bool]testBatch{
		true: newTestBatch(Metadata{BatchID: "a"}, "body", time.Second), false: newUntimedTestBatch("a"),
	} {
		cluster := newTestCluster(t)
		recordedTimes := cluster.loseBatch(t, batch, func() {})
		isDuplicate := cluster.mustSend(t, batch).IsDuplicate
		hasFirstTime := slices.ContainsFunc(*recordedTimes, func(times model.TimeRange) bool { return times.Contains(testStartTime) })
		if isDuplicate || hasFirstTime == isTimed {
			t.Errorf("is_timed=%t: is_duplicate=%t recorded_times=%v", isTimed, isDuplicate, *recordedTimes)
		}
	}
}

func TestFlushOfResendsAwaitsARunningSearch(t *testing.T) {
	cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", time.Second)
	manager, searchCount := cluster.leader.replica.manager, 0
	awaitComparisons := func() error { // A canceled context fails only a call that must wait.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := manager.handleAwaitComparisons(ctx, 0)
		return err
	}
	cluster.loseBatch(t, batch, func() {
		if searchCount++; !errors.Is(awaitComparisons(), context.Canceled) {
			t.Error("the call does not wait for the search")
		}
	})
	cluster.mustSend(t, batch)
	if err := awaitComparisons(); err != nil || searchCount == 0 {
		t.Errorf("error=%v search_count=%d after the commit, expected no error and a search", err, searchCount)
	}
}
