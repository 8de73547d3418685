package mover

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/health"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// GetFailures returns what only this node knows about copies, objects and backups.
func (m *Mover) GetFailures() health.StorageFailures {
	failures := health.StorageFailures{
		UnverifiedBytes: m.unverifiedBytes.Load(), TierAges: [2]time.Duration{m.options.HotAge, m.options.WarmAge},
		LacksBucketMajority: m.bucket.LacksMajority(), DamagedCopies: m.listDamagedCopies(),
		LacksObjects: m.bucket.LacksObjects(), IsRestoringObjects: m.objectScrubber.isRestoring.Load(),
	}
	if err := m.backupFailure.Load(); err != nil {
		failures.Backup = (*err).Error()
	}
	failures.DamagedObjects, failures.ObjectScrubDelay = m.objectScrubber.getStatus()
	for _, entry := range m.listOmittedParts() {
		failures.OmittedObjects = append(failures.OmittedObjects, bucket.GetObjectKey(bucket.GetObjectID(entry)))
		failures.AcceptDuplicatesKey = m.bucket.FormatClusterKey(bucket.AcceptDuplicatesKeyFormat)
	}
	return failures
}

// ReportMissingObjects makes the next round of the scrub look up the objects of all local files.
func (m *Mover) ReportMissingObjects() { m.objectScrubber.isRestoring.Store(true) }

// listDamagedCopies omits the copies that failed their verification because they were obsolete and deleted.
func (m *Mover) listDamagedCopies() (ids []model.CopyID) {
	failedIDs := m.disk.ListDamagedCopies()
	if len(failedIDs) == 0 {
		return nil
	}
	slices.Sort(failedIDs)
	for _, local := range m.listLocalCopies() {
		if _, hasFailed := slices.BinarySearch(failedIDs, local.location.Copy); hasFailed {
			ids = append(ids, local.location.Copy)
		}
	}
	return ids
}
