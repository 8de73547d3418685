package catalog

import (
	"math/bits"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// ExtendPinCommand keeps a live pin for at least Lease, in place of any earlier extension. A zero Lease only ends that.
type ExtendPinCommand struct {
	Tenant   string
	Pin      uint64
	Ordinal  uint8
	WallTime int64
	Lease    time.Duration
	MaxCount int // Of the tenant's extended pins.
}

// pinExtension has the times of a pinGroup and a pinBatch for one pin.
type pinExtension struct {
	Pin             uint64
	Ordinal         uint8
	ExpiresAt       int64
	Lease, Deadline time.Duration
}

func (t tenantPins) findExtension(pin uint64, ordinal uint8) int {
	return slices.IndexFunc(t.Extensions, func(entry pinExtension) bool { return entry.Pin == pin && entry.Ordinal == ordinal })
}

func (t *tenantPins) removeExtension(pin uint64, ordinal uint8) {
	if index := t.findExtension(pin, ordinal); index >= 0 {
		t.Extensions = slices.Delete(slices.Clone(t.Extensions), index, index+1)
	}
}

// getExpiryTime returns Snapshot.ExpiresAt of a pin of batch.
func (t tenantPins) getExpiryTime(batch pinBatch, ordinal uint8) int64 {
	if index := t.findExtension(batch.Index, ordinal); index >= 0 {
		return max(batch.ExpiresAt, t.Extensions[index].ExpiresAt)
	}
	return batch.ExpiresAt
}

func (c *contents) extendPin(command *ExtendPinCommand) error {
	pins := c.pins[command.Tenant]
	if _, _, exists := pins.findPin(command.Pin, command.Ordinal); !exists {
		return errSnapshotGone
	}
	if pins.removeExtension(command.Pin, command.Ordinal); command.Lease > 0 {
		if len(pins.Extensions) >= command.MaxCount {
			return model.Errorf(model.CodeConflict, "the tenant's incidents have reached max_held_snapshots=%d; end one hold first",
				command.MaxCount)
		}
		pins.Extensions = append(pins.Extensions, pinExtension{
			Pin: command.Pin, Ordinal: command.Ordinal, ExpiresAt: command.WallTime + int64(command.Lease), Lease: command.Lease,
		})
	}
	c.pins[command.Tenant] = pins
	return nil
}

func (t *tenantPins) expireExtensions(leaseTime time.Duration) {
	for index := range t.Extensions {
		if extension := &t.Extensions[index]; extension.Deadline == 0 {
			extension.Deadline = leaseTime + extension.Lease
		}
	}
	t.Extensions = slices.DeleteFunc(t.Extensions, func(entry pinExtension) bool { return leaseTime >= entry.Deadline })
}

// expireBatches ends the pins of batches that have no extension, and returns the others.
func (t *tenantPins) expireBatches(batches []pinBatch) (remaining []pinBatch) {
	for _, batch := range batches {
		var extended uint64
		for _, extension := range t.Extensions {
			if extension.Pin == batch.Index {
				extended |= 1 << extension.Ordinal
			}
		}
		t.Count -= bits.OnesCount64(batch.Live &^ extended)
		if batch.Live &= extended; batch.Live != 0 {
			remaining = append(remaining, batch)
		} else {
			delete(t.Creators, batch.Index)
		}
	}
	return remaining
}

// IsPinExtended reports whether an ExtendPinCommand is in effect for a pin of tenant.
func (s *State) IsPinExtended(tenant string, reference SnapshotReference) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pins[tenant].findExtension(reference.CatalogIndex, reference.Ordinal) >= 0
}
