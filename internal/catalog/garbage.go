package catalog

import (
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/model"
)

// listsFile reports whether one of the ascending epochs reads the rows or the stream history of an ended part when it
// reads its own layout.
func listsFile(epochs []*Epoch, part *Part) bool {
	index := sort.Search(len(epochs), func(index int) bool { return epochs[index].Number >= part.EndEpoch })
	if index == 0 {
		return false
	}
	if part.hasHistory() {
		// An epoch whose cut equals Log.After reads no row, but reads the stream table at that index.
		return epochs[index-1].Cuts.GetIndex(part.Log.Shard) >= part.Log.After
	}
	return epochs[index-1].Number >= part.BeginEpoch
}

// isNeededByPins reports whether a pin reads an ended part. pinnedEpochs are the ascending epochs of pins.
func isNeededByPins(pins map[string]tenantPins, pinnedEpochs []*Epoch, part *Part) bool {
	if part.IsMerged {
		return false
	}
	if part.hasHistory() {
		return listsFile(pinnedEpochs, part)
	}
	return hasPinIn(pins, part, part.FirstRowEpoch, part.EndEpoch)
}

// hasPinIn reports whether a tenant with rows in part has pinned an epoch in [first, end).
func hasPinIn(pins map[string]tenantPins, part *Part, first, end model.EpochNumber) bool {
	return slices.ContainsFunc(part.Segments, func(segment model.Segment) bool {
		return pins[segment.Tenant].hasEpochIn(first, end)
	})
}

func (c *contents) listPinnedEpochs() []*Epoch {
	return slices.DeleteFunc(slices.Clone(c.epochs), func(epoch *Epoch) bool {
		return c.unpinnedEpochs[epoch.Number] != nil
	})
}

func (c *contents) collectGarbage() {
	recentEpochs := c.epochs[sort.Search(len(c.epochs), func(index int) bool { return c.isRecent(c.epochs[index]) }):]
	if c.ClusterVersion < model.Version030 { // The logged commands of version 1 assume that a pin retains a layout.
		recentEpochs = c.epochs
	}
	pinnedEpochs, heldEpochs := c.listPinnedEpochs(), c.listHeldEpochs()
	for _, part := range c.parts.ended {
		if !listsFile(recentEpochs, part) && !isNeededByPins(c.pins, pinnedEpochs, part) && !isHeld(heldEpochs, part) {
			c.deletePart(part)
		}
	}
	for id, entry := range c.reservations {
		if c.LeaseTime-entry.ReservedAt > ReservationLifetime {
			c.abandonCopy(id)
		}
	}
}
