package mover

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// garbageDelayPolls is the number of poll intervals for which an obsolete copy stays, so that reads in flight
	// finish. A read that is later still fails over to the part's current copies.
	garbageDelayPolls  = 4
	maxDeleteBatch     = 1024
	deleteConcurrency  = 16
	backupRetryDivisor = 10
	// restoreNoticeFactor multiplies the retry timeout. A listing can lag by two, first that from which a restore takes a
	// backup, and then that which shows this cluster the restore's marker.
	restoreNoticeFactor = 4
	// maxAbsenceRetention is how long an obsolete object stays for a member that is down. It bounds the delay of
	// retention.
	maxAbsenceRetention = 24 * time.Hour
)

// deleteGarbage calls remove for the selected garbage, and confirms the copies for which it succeeds.
func (m *Mover) deleteGarbage(
	ctx context.Context, isSelected func(catalog.Garbage) bool, remove func(catalog.Garbage) error,
) error {
	state := m.Catalog.State()
	maxObsoleteAt := state.GetLeaseTime() - garbageDelayPolls*m.options.PollInterval
	selectedGarbage := slices.DeleteFunc(state.ListGarbage(), func(garbage catalog.Garbage) bool {
		return garbage.ObsoleteAt > maxObsoleteAt || !isSelected(garbage)
	})
	for batch := range slices.Chunk(selectedGarbage, maxDeleteBatch) {
		var mutex sync.Mutex
		var deletedIDs []model.CopyID
		group, _ := admission.NewGroup(ctx)
		group.SetLimit(deleteConcurrency)
		for _, garbage := range batch {
			group.Go(func() error {
				if err := remove(garbage); err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				deletedIDs = append(deletedIDs, garbage.Copy)
				return nil
			})
		}
		err := group.Wait()
		if len(deletedIDs) > 0 {
			m.metrics.deletedCopies.Add(float64(len(deletedIDs)))
			err = errors.Join(err, m.Catalog.ConfirmDeleted(ctx, deletedIDs))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteGarbageFiles deletes this node's garbage. The planner also confirms the garbage of lost nodes, which delete
// those files as orphans if they return.
func (m *Mover) deleteGarbageFiles(ctx context.Context) error {
	isPlanner := m.isPlanner()
	return m.deleteGarbage(ctx, func(garbage catalog.Garbage) bool {
		if garbage.Tier == model.Cold {
			return false
		}
		node := m.Catalog.State().GetNode(garbage.Node)
		return m.IsLocal(garbage.Location) || (isPlanner && (node == nil || node.Lost))
	}, func(garbage catalog.Garbage) error {
		return m.disk.Remove(garbage.Copy)
	})
}

func (m *Mover) deleteGarbageObjects(ctx context.Context) error {
	m.recordAbsentMembers()
	if m.bucket.Client == nil || !m.isPlanner() {
		return nil
	}
	isListedByAbsentMember := m.newAbsenceFilter()
	// The inputs of a merge become garbage RecentEpochLifetime after they have left the backups.
	delay := max(restoreNoticeFactor*m.bucket.Client.GetRetryTimeout()-catalog.RecentEpochLifetime, 0)
	return m.deleteGarbage(ctx, func(garbage catalog.Garbage) bool {
		isBackedUp := m.options.WriteBackup == nil || int64(garbage.ObsoleteAt+delay) < m.backupLeaseTime.Load()
		return garbage.Tier == model.Cold && garbage.Manifest == nil && isBackedUp &&
			!isListedByAbsentMember(garbage) &&
			(m.options.IsObjectRetained == nil || !m.options.IsObjectRetained(garbage.Copy))
	}, func(garbage catalog.Garbage) error {
		return m.store.DeleteObject(ctx, garbage.Copy)
	})
}

// recordAbsentMembers updates m.firstUnknownCopies. Every node calls it, so that a new planner retains no more objects.
func (m *Mover) recordAbsentMembers() {
	state, copies := m.Catalog.State(), map[model.NodeID]model.CopyID{}
	for _, node := range state.ListNodes() {
		if !node.Up {
			copies[node.ID] = cmp.Or(m.firstUnknownCopies[node.ID], state.GetNextCopyID())
		}
	}
	m.firstUnknownCopies = copies
}

// newAbsenceFilter returns a function that reports whether an obsolete object must stay because a member that is down
// can list it. That member can be behind a partition, where an operator recovers the cluster from its state. An erasure
// takes precedence.
func (m *Mover) newAbsenceFilter() func(catalog.Garbage) bool {
	var firstUnknownCopy model.CopyID
	for _, id := range m.firstUnknownCopies {
		firstUnknownCopy = max(firstUnknownCopy, id)
	}
	state := m.Catalog.State()
	releaseTime := state.GetLeaseTime() - maxAbsenceRetention
	for _, erasure := range state.ListErasures() {
		if erasure.IsRunning() && erasure.WritesEndedAt != 0 {
			releaseTime = max(releaseTime, erasure.WritesEndedAt)
		}
	}
	return func(garbage catalog.Garbage) bool {
		return garbage.Copy < firstUnknownCopy && garbage.ObsoleteAt > releaseTime
	}
}

// runBackups retries a failed backup early, so that the status does not report a fault long after its end. A
// new planner starts as early, because that of its predecessor can be overdue.
func (m *Mover) runBackups(ctx context.Context) {
	delay := m.options.BackupInterval
	if m.Catalog.State().GetBackupState().NextDueAt != 0 {
		delay /= backupRetryDivisor
	}
	for admission.Sleep(ctx, delay) == nil {
		delay = m.options.BackupInterval / backupRetryDivisor
		if err := m.writeBackup(ctx); err != nil && ctx.Err() == nil {
			m.Logger.Warn("cannot back up the catalog", "error", err)
		} else if m.lastBackupLeaseTime.Load() != 0 {
			delay = m.options.BackupInterval
		}
	}
}

// writeBackup releases garbage only at the second success in a row. A backup learns from one listing whether another
// cluster or backup needs the objects, and that can be stale.
func (m *Mover) writeBackup(ctx context.Context) error {
	previousLeaseTime := m.lastBackupLeaseTime.Swap(0)
	if m.options.WriteBackup == nil || !m.isPlanner() {
		m.setBackupFailure(nil)
		return nil
	}
	leaseTime := m.Catalog.State().GetLeaseTime()
	err := m.options.WriteBackup(ctx)
	m.setBackupFailure(err)
	if err != nil {
		return err
	}
	m.lastBackupLeaseTime.Store(int64(leaseTime))
	m.backupLeaseTime.Store(max(m.backupLeaseTime.Load(), previousLeaseTime))
	m.metrics.backups.Inc()
	return nil
}

func (m *Mover) setBackupFailure(err error) {
	if err == nil {
		m.backupFailure.Store(nil)
		m.metrics.isBackupFailing.Set(0)
	} else {
		m.backupFailure.Store(&err)
		m.metrics.isBackupFailing.Set(1)
	}
}

// DeleteOrphanFiles deletes the files that the catalog does not know: those written after their reservation expired,
// and those marked obsolete while this node was lost.
func (m *Mover) DeleteOrphanFiles(context.Context) error {
	state := m.Catalog.State()
	for _, id := range m.disk.ListCopies() {
		if state.IsCopyIssued(id) && !state.IsCopyKnown(id) {
			if err := m.disk.Remove(id); err != nil {
				return err
			}
			m.metrics.deletedCopies.Inc()
		}
	}
	return nil
}
