package shard

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
)

// loggedFlushCheckInterval is the interval at which a leader checks that each of its logged flushes has a readable file.
// See catalog.Part.IsInLog.
const loggedFlushCheckInterval = time.Second

// logSnapshot is the encoded table at an index through which the log can be compacted.
type logSnapshot struct {
	index uint64
	data  []byte // Nil for the empty table at index 0.
}

// compactLog discards the entries that no logged flush needs, through the newest release that permits it.
func (r *replica) compactLog() {
	r.mutex.Lock()
	hasPendingSnapshots := len(r.pendingSnapshots) > 0
	r.mutex.Unlock()
	if !hasPendingSnapshots {
		return
	}
	releasedIndex := r.manager.options.Catalog.State().GetReleasedIndex(r.shard)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousIndex := r.logStart.index
	for len(r.pendingSnapshots) > 0 && r.pendingSnapshots[0].index <= releasedIndex {
		r.logStart, r.pendingSnapshots[0], r.pendingSnapshots = r.pendingSnapshots[0], logSnapshot{}, r.pendingSnapshots[1:]
	}
	if r.logStart.index > previousIndex && !r.isClosed {
		r.log.Compact(r.logStart.index, r.logStart.data)
	}
}

// startFlushRepairIfDue calls repairLoggedFlushes in the background on a leader.
func (r *replica) startFlushRepairIfDue(ctx context.Context, tasks *sync.WaitGroup, now time.Time) {
	schedule := &r.schedule
	if now.Before(schedule.repairAt) || !r.log.Status().IsLeader || !schedule.isRepairing.CompareAndSwap(false, true) {
		return
	}
	schedule.repairAt = now.Add(loggedFlushCheckInterval)
	tasks.Go(func() {
		defer schedule.isRepairing.Store(false)
		if err := r.repairLoggedFlushes(ctx); err != nil && ctx.Err() == nil {
			r.manager.metrics.flushFailures.Inc()
			r.manager.options.Logger.Warn("the repetition of a flush failed", "shard", r.shard, "error", err)
		}
	})
}

// repairLoggedFlushes writes those again that have no readable file.
func (r *replica) repairLoggedFlushes(ctx context.Context) error {
	options := &r.manager.options
	for _, entry := range options.Catalog.State().ListLoggedFlushes(r.shard) {
		if options.Store.HasReadableCopy(ctx, entry) {
			continue
		}
		if err := options.Catalog.Sync(ctx); err != nil { // The part can have been moved or merged.
			return err
		}
		if current := options.Catalog.State().GetPart(entry.ID); current == nil || !current.IsInLog ||
			options.Store.HasReadableCopy(ctx, current) {
			continue
		}
		if err := r.repeatFlush(ctx, entry); err != nil {
			return fmt.Errorf("flush part=%d again: %w", entry.ID, err)
		}
		options.Logger.Warn("a flushed part without a readable file was written again from the log",
			"shard", r.shard, "part", entry.ID)
	}
	return nil
}

// repeatFlush replaces a logged flush by a part with three files.
func (r *replica) repeatFlush(ctx context.Context, entry *catalog.Part) error {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	if err := r.manager.flushSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.manager.flushSlots.Release(1)
	logRange := entry.Log
	replay, err := r.replayLog(logRange.Through)
	if err != nil {
		return err
	}
	history, _, err := replay.getFlushInput(ctx, logRange)
	if err != nil {
		return err
	}
	endFlush, err := replay.memtable.buildForFlush(ctx, logRange.After, logRange.Through)
	defer endFlush()
	if err != nil {
		return err
	}
	command := catalog.FlushCommand{Log: logRange, Part: &catalog.Part{}, Replaces: entry.ID}
	err = replay.memtable.visitAll(ctx, logRange.After, logRange.Through, func(ranges []Rows) (err error) {
		*command.Part, err = r.writePart(ctx, ranges, history, partOptions{})
		return err
	})
	if err == nil {
		err = r.manager.options.Catalog.CommitFlush(ctx, command)
	}
	if err != nil {
		r.manager.options.Store.Abandon(ctx, command.Part.Locations)
	}
	return err
}

// replayLog returns a separate state machine that has applied the log from its start through an index.
func (r *replica) replayLog(through uint64) (*replica, error) {
	r.mutex.Lock()
	start := r.logStart
	r.mutex.Unlock()
	replay := newReplica(r.manager, r.shard, r.log)
	if start.data != nil {
		replay.Restore(start.index, start.data)
	}
	return replay, r.log.ReadEntries(start.index, through, func(index, term uint64, data []byte) error {
		replay.Apply(index, term, data, nil)
		return nil
	})
}
