package health

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const epochPollInterval = 500 * time.Millisecond

// EpochMonitor measures the age of the newest epoch on the monotonic clock, so that a wrong wall clock neither hides
// nor simulates a stall. It is safe for concurrent use.
type EpochMonitor struct {
	GetNewestEpoch func() *catalog.Epoch // Returns nil before the first seal.

	mutex      sync.Mutex
	number     model.EpochNumber
	observedAt time.Time // Of the first observation of number.
}

// Run observes the newest epoch every epochPollInterval until ctx ends.
func (m *EpochMonitor) Run(ctx context.Context) {
	for admission.Sleep(ctx, epochPollInterval) == nil {
		m.GetAge()
	}
}

// GetAge returns the time since the first observation of the newest epoch, or 0 if there is no epoch.
func (m *EpochMonitor) GetAge() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	epoch := m.GetNewestEpoch()
	if epoch == nil {
		return 0
	}
	if epoch.Number != m.number || m.observedAt.IsZero() {
		m.number, m.observedAt = epoch.Number, time.Now()
	}
	return time.Since(m.observedAt)
}
