package mover

import (
	"time"

	"github.com/epochstore/epochstore/internal/health"
)

// GetFailures returns what only this node knows about copies, objects and backups.
func (m *Mover) GetFailures() health.StorageFailures {
	failures := health.StorageFailures{
		UnverifiedBytes: m.unverifiedBytes.Load(), TierAges: [2]time.Duration{m.options.HotAge, m.options.WarmAge},
		LacksBucketMajority: m.bucket.LacksMajority(), DamagedCopies: m.disk.ListDamagedCopies(),
	}
	if err := m.backupFailure.Load(); err != nil {
		failures.Backup = (*err).Error()
	}
	failures.DamagedObjects, failures.ObjectScrubDelay = m.objectScrubber.getStatus()
	return failures
}
