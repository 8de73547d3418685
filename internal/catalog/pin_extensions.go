package catalog

import (
	"math/bits"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// ExtendPinCommand keeps a live pin for at least Lease, in place of any earlier extension of Holder.
// A zero Lease only ends that.
type ExtendPinCommand struct {
	Tenant   string
	Pin      uint64
	Ordinal  uint8
	WallTime int64
	Lease    time.Duration
	MaxCount int // Of the tenant's extensions.
	Holder   string
}

// pinExtension has the times of a pinGroup and a pinBatch for one pin.
type pinExtension struct {
	Pin             uint64
	Ordinal         uint8
	ExpiresAt       int64
	Lease, Deadline time.Duration
	Holder          string
}

// matchExtensions returns a test for the extensions of a pin: those of holder, or all if that is empty.
func matchExtensions(pin uint64, ordinal uint8, holder string) func(pinExtension) bool {
	return func(entry pinExtension) bool {
		return entry.Pin == pin && entry.Ordinal == ordinal && (holder == "" || entry.Holder == holder)
	}
}

func (t *tenantPins) removeExtensions(pin uint64, ordinal uint8, holder string) {
	t.Extensions = slices.DeleteFunc(slices.Clone(t.Extensions), matchExtensions(pin, ordinal, holder))
}

// getExpiryTime returns Snapshot.ExpiresAt of a pin of batch.
func (t tenantPins) getExpiryTime(batch pinBatch, ordinal uint8) int64 {
	expiresAt, isMatch := batch.ExpiresAt, matchExtensions(batch.Index, ordinal, "")
	for _, extension := range t.Extensions {
		if isMatch(extension) {
			expiresAt = max(expiresAt, extension.ExpiresAt)
		}
	}
	return expiresAt
}

func (c *contents) extendPin(command *ExtendPinCommand) error {
	pins := c.pins[command.Tenant]
	if _, _, exists := pins.findPin(command.Pin, command.Ordinal); !exists {
		return errSnapshotGone
	}
	if pins.removeExtensions(command.Pin, command.Ordinal, command.Holder); command.Lease > 0 {
		if len(pins.Extensions) >= command.MaxCount {
			return model.Errorf(model.CodeConflict, "the tenant's incidents have reached max_held_snapshots=%d; end one hold first",
				command.MaxCount)
		}
		pins.Extensions = append(pins.Extensions, pinExtension{
			Pin: command.Pin, Ordinal: command.Ordinal, ExpiresAt: command.WallTime + int64(command.Lease), Lease: command.Lease,
			Holder: command.Holder,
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

// IsPinExtended reports whether an ExtendPinCommand of holder, or of any if that is empty, is in effect for a pin of tenant.
func (s *State) IsPinExtended(tenant string, reference SnapshotReference, holder string) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.ContainsFunc(s.pins[tenant].Extensions, matchExtensions(reference.CatalogIndex, reference.Ordinal, holder))
}
