package shard

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/progress"
)

const (
	checkpointInterval      = 2 * time.Second
	tableMaintenanceTimeout = 30 * time.Second
	factLookupInterval      = time.Minute
)

// tableSchedule is the timers of maintainTable, which owns all fields but dueAt while isRunning is set.
type tableSchedule struct {
	dueAt        time.Time
	isRunning    atomic.Bool
	transferAt   time.Time
	factLookupAt time.Time
	spillPeriod  progress.Tick // Of the last spill, in units of spillInterval.
	previousCut  uint64        // The next checkpoint. The epochs that requests are starting on are not before it.
}

func (r *replica) maintainTableIfDue(ctx context.Context, tasks *sync.WaitGroup, now time.Time) {
	schedule := &r.schedule.table
	if now.Before(schedule.dueAt) {
		return
	}
	schedule.dueAt = now.Add(checkpointInterval)
	if _, err := r.manager.getLeadingReplica(r.shard); err != nil || !schedule.isRunning.CompareAndSwap(false, true) {
		return
	}
	tasks.Go(func() {
		defer schedule.isRunning.Store(false)
		ctx, cancel := context.WithTimeout(ctx, tableMaintenanceTimeout)
		defer cancel()
		if err := r.maintainTable(ctx, now); err != nil {
			r.manager.options.Logger.Debug(
				"the maintenance of a stream table is postponed",
				"shard",
				r.shard,
				"error",
				err,
			)
		}
	})
}

// maintainTable updates the checkpoint of a leader, and spills, transfers and looks up facts when those are due.
func (r *replica) maintainTable(ctx context.Context, now time.Time) error {
	schedule, epoch := &r.schedule.table, r.manager.options.Catalog.State().GetNewestEpoch()
	if epoch == nil {
		return nil
	}
	err := r.updateCheckpoint(ctx, schedule.previousCut)
	schedule.previousCut = epoch.Cuts.GetIndex(r.shard)
	r.mutex.Lock()
	isTransferDue, isOversized := !now.Before(schedule.transferAt), r.base.GetTransferredBytes() > maxTransferredBytes
	r.mutex.Unlock()
	period := progress.ToTick(epoch.LeaseTime) / progress.ToTick(spillInterval)
	if period != schedule.spillPeriod || (isTransferDue && (isOversized || len(r.listTenantsOverTableLimit()) > 0)) {
		schedule.spillPeriod, err = period, errors.Join(err, r.spill(ctx))
	}
	if isTransferDue {
		schedule.transferAt = now.Add(transferInterval - rand.N(2*checkpointInterval))
		err = errors.Join(err, r.transferOrigins(ctx, epoch.Cuts.GetIndex(r.shard)))
	}
	if !now.Before(schedule.factLookupAt) {
		schedule.factLookupAt = now.Add(factLookupInterval)
		err = errors.Join(err, r.applyEarlierFacts(ctx))
	}
	return err
}
