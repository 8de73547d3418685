package control

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

// holdRenewalInterval permits several failed renewals within catalog.MinPlanLifetime.
const holdRenewalInterval = catalog.MinPlanLifetime / 6

// holdTable counts the reads in flight on this node by the layout of their plans.
type holdTable struct {
	mutex    sync.Mutex
	byLayout map[catalog.Layout]*layoutHold
}

type layoutHold struct {
	readCount int
	renewal   *time.Timer
}

// HoldLayout keeps the files of a catalog.Plan until release is called. Only a read that outlasts holdRenewalInterval
// costs catalog commands.
func (c *snapshotService) HoldLayout(layout catalog.Layout) (release func()) {
	c.holds.mutex.Lock()
	defer c.holds.mutex.Unlock()
	hold := c.holds.byLayout[layout]
	if hold == nil {
		hold = &layoutHold{}
		hold.renewal = time.AfterFunc(holdRenewalInterval, func() { c.renewHold(layout, hold) })
		c.holds.byLayout[layout] = hold
	}
	hold.readCount++
	return func() {
		c.holds.mutex.Lock()
		defer c.holds.mutex.Unlock()
		hold.readCount--
		if hold.readCount == 0 {
			hold.renewal.Stop()
			delete(c.holds.byLayout, layout)
		}
	}
}

func (c *snapshotService) renewHold(layout catalog.Layout, hold *layoutHold) {
	delay := holdRenewalInterval
	if err := c.commit(context.Background(), catalog.Command{Hold: &layout}); err != nil {
		delay = time.Second
	}
	c.holds.mutex.Lock()
	defer c.holds.mutex.Unlock()
	if hold.readCount > 0 {
		hold.renewal.Reset(delay)
	}
}
