package shard

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	mirrorInterval      = time.Second
	flushRetryDelay     = time.Second
	// releaseDelay keeps flushed rows in memory for the queries that were planned before the flush committed.
	releaseDelay = 2 * time.Second
	// restorePointFlushDelay is the longest wait of a restore point for a flush. The default FlushInterval is shorter, so
	// the shards stay staggered.
	restorePointFlushDelay = 45 * time.Second
)

// Backlog is the memory that the unflushed batches of a node occupy. It is immutable.
type Backlog struct {
	LimitBytes    int64
	TotalBytes    int64
	BytesByTenant map[string]int64
	FlushedBytes  int64 // The part of TotalBytes that awaits its release, and so needs no more disk space.

	tableBytes   int64 // See tableUsage.
	replicaCount int
}

// schedule is the timers of a replica. Only Run uses them, except for the atomic fields.
type schedule struct {
	flushAt                             time.Time // Zero while nothing is unflushed.
	table                               tableSchedule
	releaseAt                           time.Time
	releaseIndex                        uint64 // The flushed index to release at releaseAt.
	buildIndex                          uint64 // The last queued entry of a leader, or zero.
	isReleaseDue                        bool
	isFlushing, isBuilding, isReleasing atomic.Bool

	repairAt    time.Time // See loggedFlushCheckInterval.
	isRepairing atomic.Bool
}

// Run builds and flushes the memtables of the shards that this node leads, and releases flushed entries on all
// replicas, until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { _ = m.synchronizeClock(ctx) }) // After a failure, the next batch repeats it.
	tasks.Go(func() { m.runMirror(ctx) })
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			for _, r := range m.maintainReplicas(now) {
				r.schedule.flushAt = time.Time{}
				r.schedule.isFlushing.Store(true)
				tasks.Go(func() { m.runFlush(ctx, r) })
			}
			for _, r := range m.listReplicas() {
				r.startReleaseIfDue(ctx, &tasks)
				r.compactLog()
				r.startFlushRepairIfDue(ctx, &tasks, now)
				r.startSplitIfDue(ctx, &tasks)
				r.maintainTableIfDue(ctx, &tasks, now)
				if through := r.schedule.buildIndex; through != 0 && r.schedule.isBuilding.CompareAndSwap(false, true) {
					tasks.Go(func() {
						defer r.schedule.isBuilding.Store(false)
						// A read or the flush repeats a failed build, and reports the error.
						_ = r.memtable.build(ctx, getFlushedIndex(m.options.Catalog, r.shard), through)
					})
				}
			}
		}
	}
}

func (m *Manager) runMirror(ctx context.Context) {
	for m.options.IndexDirectory != "" && admission.Sleep(ctx, mirrorInterval) == nil {
		if err := m.updateMirror(ctx); err != nil {
			m.options.Logger.Debug("the local copy of the batch index is incomplete", "error", err)
		}
	}
}

func (m *Manager) updateMirror(ctx context.Context) error {
	var shards []model.ShardID
	for _, r := range m.listReplicas() {
		shards = append(shards, r.shard)
	}
	return m.batchIndex.UpdateMirror(ctx, shards)
}

// maintainReplicas schedules releases, publishes the backlog, and returns the replicas that are due to flush.
func (m *Manager) maintainReplicas(now time.Time) (due []*replica) {
	if epoch := m.options.Catalog.State().GetNewestEpoch(); epoch != nil {
		m.clock.update(now, epoch.LeaseTime)
	}
	backlog := &Backlog{LimitBytes: m.options.MemtableBytes, BytesByTenant: map[string]int64{}}
	isUnderPressure := m.GetBacklog().TotalBytes > backlog.LimitBytes/2
	var largest *replica
	var largestBytes, idleBytes int64
	for _, r := range m.listReplicas() {
		flushedIndex := getFlushedIndex(m.options.Catalog, r.shard)
		r.scheduleRelease(now, flushedIndex, isUnderPressure)
		rowBytesByTenant := map[string]int64{}
		usage, isNeeded := r.memtable.measure(flushedIndex, rowBytesByTenant), r.isFlushNeeded(now, flushedIndex)
		for tenant, sizeBytes := range rowBytesByTenant {
			backlog.BytesByTenant[tenant] += sizeBytes
			backlog.FlushedBytes += sizeBytes
		}
		backlog.FlushedBytes -= usage.unflushedBytes
		headerBytes := r.measureHistory(backlog, rowBytesByTenant)
		r.schedule.buildIndex = 0
		if isNeeded {
			r.schedule.buildIndex = usage.lastQueued
		}
		switch unflushedBytes := usage.unflushedBytes + headerBytes; {
		case r.schedule.isFlushing.Load():
		// A follower has built rows for reads, or as an earlier leader. If a slow leader flushed them late, this node would
		// refuse the batches of its own shards.
		case !isNeeded && (!isUnderPressure || usage.unflushedBytes == 0):
		case isNeeded && (unflushedBytes >= m.options.FlushBytes || !now.Before(r.schedule.flushAt)):
			due = append(due, r)
		default:
			idleBytes += unflushedBytes
			if unflushedBytes > largestBytes {
				largest, largestBytes = r, unflushedBytes
			}
		}
	}
	// idleBytes may be a third of backlog.LimitBytes. The rest is for the rows that are being flushed.
	if idleBytes > backlog.LimitBytes/3 {
		due = append(due, largest)
	}
	for _, sizeBytes := range backlog.BytesByTenant {
		backlog.TotalBytes += sizeBytes
	}
	m.backlog.Store(backlog)
	return due
}

// measureHistory adds to backlog the table, the headers, the index records, and on a leader what the payloads in the log
// have beyond rowBytesByTenant: rejected records, and entries of earlier leaders that are not built yet. It returns the
// size of all but the table, unless a release is pending.
func (r *replica) measureHistory(backlog *Backlog, rowBytesByTenant map[string]int64) (unflushedBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	backlog.tableBytes += r.baseUsage.totalBytes
	backlog.replicaCount++
	commandBytes, unflushedBytes := r.headerBytes, r.headerBytes
	for tenant, sizeBytes := range r.headerBytesByTenant {
		backlog.BytesByTenant[tenant] += sizeBytes
		commandBytes -= sizeBytes
		if excessBytes := r.bodyBytesByTenant[tenant] - rowBytesByTenant[tenant]; excessBytes > 0 && r.leader != nil {
			backlog.BytesByTenant[tenant] += excessBytes
			unflushedBytes += excessBytes
		}
	}
	backlog.TotalBytes += commandBytes
	if r.schedule.releaseIndex > r.base.Index {
		return 0
	}
	return unflushedBytes
}

func (m *Manager) runFlush(ctx context.Context, r *replica) {
	defer r.schedule.isFlushing.Store(false)
	err := r.flush(ctx)
	if err == nil {
		err = m.batchIndex.MergeFiles(ctx, r.shard)
	}
	if err == nil || ctx.Err() != nil {
		return
	}
	m.metrics.flushFailures.Inc()
	m.options.Logger.Warn("flush failed", "shard", r.shard, "error", err)
	select {
	case <-ctx.Done():
	case <-time.After(flushRetryDelay):
	}
}

// isFlushNeeded reports whether the replica leads and has unflushed batches. It sets the deadline of their flush,
// with jitter that staggers the shards. A follower keeps a deadline too, so that elections cannot postpone it.
func (r *replica) isFlushNeeded(now time.Time, flushedIndex uint64) bool {
	state := r.manager.options.Catalog.State()
	point, leaseTime := state.GetRestorePoint(), state.GetLeaseTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isIdle := len(r.headers) == 0 || r.headers[len(r.headers)-1].Index <= flushedIndex
	isPointDue := point.HasWaited(restorePointFlushDelay, leaseTime) || isIdle && r.leader != nil
	if cut := point.GetCut(r.shard); isPointDue && flushedIndex < cut && cut <= r.table.Index {
		r.schedule.flushAt = now
		// Otherwise a shard without a quorum would stop the backups of all.
		return r.leader != nil || r.log.Status().Leader.ID == 0
	}
	if isIdle {
		r.schedule.flushAt = time.Time{}
		return false
	}
	if r.schedule.flushAt.IsZero() {
		interval := r.manager.options.FlushInterval
		r.schedule.flushAt = now.Add(interval*3/4 + rand.N(interval/2+1))
	}
	return r.leader != nil
}

func (r *replica) scheduleRelease(now time.Time, flushedIndex uint64, isUnderPressure bool) {
	r.mutex.Lock()
	baseIndex, appliedIndex := r.base.Index, r.table.Index
	r.mutex.Unlock()
	schedule := &r.schedule
	if schedule.releaseIndex <= baseIndex && flushedIndex > baseIndex {
		schedule.releaseIndex, schedule.releaseAt = flushedIndex, now.Add(releaseDelay)
		schedule.flushAt = time.Time{}
	}
	schedule.isReleaseDue = baseIndex < schedule.releaseIndex && schedule.releaseIndex <= appliedIndex &&
		(isUnderPressure || !now.Before(schedule.releaseAt))
}

// startReleaseIfDue releases in the background, so that one large table delays no flush and no refusal.
func (r *replica) startReleaseIfDue(ctx context.Context, tasks *sync.WaitGroup) {
	schedule, slots := &r.schedule, r.manager.tableSlots
	if !schedule.isReleaseDue || !schedule.isReleasing.CompareAndSwap(false, true) {
		return
	}
	flushedIndex := schedule.releaseIndex
	tasks.Go(func() {
		defer schedule.isReleasing.Store(false)
		if slots.Acquire(ctx, 1) == nil {
			defer slots.Release(1)
			r.release(flushedIndex)
		}
	})
}
