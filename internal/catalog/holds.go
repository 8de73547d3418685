package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// Layout identifies the files that held a tenant's rows when an epoch was sealed, and the later flushes of those rows.
type Layout struct {
	Tenant string
	Epoch  model.EpochNumber
}

// hold retains the files of a layout for a read in flight.
type hold struct {
	Layout   Layout
	Deadline time.Duration // Reading of the lease clock.
}

// holdLayout ignores a layout whose files may be gone: one that is neither recent nor held.
func (c *contents) holdLayout(layout Layout) {
	holds := slices.Clone(c.Holds)
	index, isHeld := slices.BinarySearchFunc(holds, layout, func(entry hold, layout Layout) int {
		return cmp.Or(cmp.Compare(entry.Layout.Epoch, layout.Epoch), cmp.Compare(entry.Layout.Tenant, layout.Tenant))
	})
	renewedHold := hold{layout, c.LeaseTime + RecentEpochLifetime}
	if isHeld {
		holds[index] = renewedHold
	} else if epoch := c.getEpoch(layout.Epoch); epoch != nil && c.isRecent(epoch) {
		holds = slices.Insert(holds, index, renewedHold)
	}
	c.Holds = holds
}

func (c *contents) expireHolds() {
	c.Holds = slices.DeleteFunc(slices.Clone(c.Holds), func(entry hold) bool { return c.LeaseTime > entry.Deadline })
}

// listHeldEpochs returns, by tenant, the ascending epochs of the held layouts.
func (c *contents) listHeldEpochs() map[string][]*Epoch {
	epochs := map[string][]*Epoch{}
	for _, entry := range c.Holds {
		epochs[entry.Layout.Tenant] = append(epochs[entry.Layout.Tenant], c.getEpoch(entry.Layout.Epoch))
	}
	return epochs
}

// isHeld reports whether a held layout includes an ended part. A read of a log range opens every flush of the range,
// also one without rows of its tenant.
func isHeld(heldEpochs map[string][]*Epoch, part *Part) bool {
	for tenant, epochs := range heldEpochs {
		hasRows := slices.ContainsFunc(part.Segments, func(segment model.Segment) bool {
			return segment.Tenant == tenant
		})
		if (hasRows || (part.IsOwnFlush() && part.BeginEpoch > epochs[0].Number)) && listsFile(epochs, part) {
			return true
		}
	}
	return false
}
