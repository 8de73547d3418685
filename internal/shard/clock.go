package shard

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/progress"
)

// maxExtrapolation bounds how far a deliveryClock runs ahead. A node cannot tell whether it is cut off from the
// catalog, or whether the lease clock has stopped. In the second case, coverage is delayed by as much afterwards.
const maxExtrapolation = 2 * time.Minute

// deliveryClock follows the lease clock of the newest epoch.
type deliveryClock struct {
	tick           atomic.Int32
	minTick        atomic.Int32 // The catalog's time at the first synchronization.
	isSynchronized atomic.Bool
	leaseTime      time.Duration
	observedAt     time.Time // Of leaseTime.
}

// update must be called from one goroutine.
func (c *deliveryClock) update(now time.Time, leaseTime time.Duration) {
	if leaseTime != c.leaseTime || c.observedAt.IsZero() {
		c.leaseTime, c.observedAt = leaseTime, now
	}
	c.tick.Store(int32(progress.ToTick(leaseTime + min(now.Sub(c.observedAt), maxExtrapolation))))
}

func (c *deliveryClock) getTick() progress.Tick {
	return progress.Tick(max(c.tick.Load(), c.minTick.Load()))
}

// waitForClock returns once this process has had the catalog's current time. A restarted node can lead a shard before
// it has the catalog. An early delivery time would end the wait for the batches that batch has overtaken.
func (m *Manager) waitForClock(ctx context.Context, batch *Batch) error {
	if m.clock.isSynchronized.Load() || batch.entry.header.DeclaresStream() {
		return nil
	}
	if batch.BeforeWait != nil {
		batch.BeforeWait()
	}
	return m.synchronizeClock(ctx)
}

// WaitForCatalog returns once this process has had a current copy of the catalog.
func (m *Manager) WaitForCatalog(ctx context.Context) error {
	if m.clock.isSynchronized.Load() {
		return nil
	}
	return m.synchronizeClock(ctx)
}

func (m *Manager) synchronizeClock(ctx context.Context) error {
	if err := m.options.Catalog.Sync(ctx); err != nil {
		return err
	}
	if epoch := m.options.Catalog.State().GetNewestEpoch(); epoch != nil {
		m.clock.minTick.Store(int32(progress.ToTick(epoch.LeaseTime)))
	}
	m.clock.isSynchronized.Store(true)
	return nil
}
