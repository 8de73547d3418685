package shard

import (
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/progress"
)

// maxExtrapolation bounds how far a deliveryClock runs ahead. A node cannot tell whether it is cut off from the
// catalog, or whether the lease clock has stopped. In the second case, coverage is delayed by as much afterwards.
const maxExtrapolation = 2 * time.Minute

// deliveryClock follows the lease clock of the newest epoch.
type deliveryClock struct {
	tick       atomic.Int32
	leaseTime  time.Duration
	observedAt time.Time // Of leaseTime.
}

// update must be called from one goroutine.
func (c *deliveryClock) update(now time.Time, leaseTime time.Duration) {
	if leaseTime != c.leaseTime || c.observedAt.IsZero() {
		c.leaseTime, c.observedAt = leaseTime, now
	}
	c.tick.Store(int32(progress.ToTick(leaseTime + min(now.Sub(c.observedAt), maxExtrapolation))))
}

func (c *deliveryClock) getTick() progress.Tick { return progress.Tick(c.tick.Load()) }
