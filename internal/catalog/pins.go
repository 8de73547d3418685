package catalog

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

type pin struct {
	Tenant    string
	Epoch     model.EpochNumber
	ExpiresAt int64
	Lease     time.Duration
	// Deadline is a reading of the lease clock. The first seal after the pin sets it, because that seal's
	// elapsed time began before the pin and would shorten the lease.
	Deadline time.Duration
}

func (c *contents) pinEpoch(command *PinCommand) error {
	epoch := c.getNewestEpoch()
	if epoch == nil {
		return errNoEpoch
	}
	if count := c.tenantPins[command.Tenant]; count >= command.MaxPins {
		return model.Errorf(model.CodeRateLimited, "tenant=%q holds %d snapshots, and max_snapshots=%d; release one or wait for an expiry",
			command.Tenant, count, command.MaxPins)
	}
	for _, node := range c.nodes {
		if node.Up && node.Disk.Pressure {
			return model.Errorf(model.CodeRateLimited, "pinned parts fill the disk of a node; release snapshots or wait for their expiry")
		}
	}
	c.addPin(c.Index, pin{Tenant: command.Tenant, Epoch: epoch.Number, ExpiresAt: command.WallTime + int64(command.Lease), Lease: command.Lease})
	return nil
}

func (c *contents) addPin(id uint64, entry pin) {
	c.pins[id] = entry
	c.epochPins[entry.Epoch]++
	delete(c.unpinnedEpochs, entry.Epoch)
	c.tenantPins[entry.Tenant]++
}

func (c *contents) releasePin(id uint64) error {
	entry, found := c.pins[id]
	if !found {
		return errSnapshotGone
	}
	c.deletePin(id, entry)
	return nil
}

func (c *contents) deletePin(id uint64, entry pin) {
	delete(c.pins, id)
	if decrementCount(c.epochPins, entry.Epoch); c.epochPins[entry.Epoch] == 0 {
		c.unpinnedEpochs[entry.Epoch] = c.getEpoch(entry.Epoch).LeaseTime
	}
	decrementCount(c.tenantPins, entry.Tenant)
}

func decrementCount[Key comparable](counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

func (c *contents) expirePins() {
	for id, entry := range c.pins {
		if entry.Deadline == 0 {
			entry.Deadline = c.LeaseTime + entry.Lease
			c.pins[id] = entry
		} else if c.LeaseTime >= entry.Deadline {
			c.deletePin(id, entry)
		}
	}
}
