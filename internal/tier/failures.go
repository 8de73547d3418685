package tier

import (
	"time"

	"github.com/epochstore/epochstore/internal/health"
	"github.com/epochstore/epochstore/internal/model"
)

// GetFailures returns what only this node knows about copies, objects and backups.
func (m *Mover) GetFailures() health.StorageFailures {
	failures := health.StorageFailures{
		UnverifiedBytes: m.unverifiedBytes.Load(), TierAges: [2]time.Duration{m.options.HotAge, m.options.WarmAge},
		LacksBucketMajority: m.store.bucket.lacksMajority.Load(),
	}
	if err := m.backupFailure.Load(); err != nil {
		failures.Backup = (*err).Error()
	}
	for id := range m.store.damagedCopies.Range {
		failures.DamagedCopies = append(failures.DamagedCopies, id.(model.CopyID))
	}
	failures.DamagedObjects, failures.ObjectScrubDelay = m.objectScrubber.getStatus()
	return failures
}
