package catalog

import (
	"maps"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// MaxPinBatchSize is the highest PinCommand.Count.
	MaxPinBatchSize = 64
	// MaxLease is the highest PinCommand.Lease. The end of a much longer one would overflow.
	MaxLease = 100 * 365 * model.Day
)

// pinBatch is the pins of one PinCommand.
type pinBatch struct {
	_         struct{} `cbor:",toarray"`
	Index     uint64   // Of the command's entry.
	ExpiresAt int64
	Live      uint64        // Bit i is set until the pin with ordinal i is released. Zero for a held epoch.
	Delay     time.Duration // See Snapshot.Delay.
}

// pinGroup is consecutive batches of one tenant that expire together.
type pinGroup struct {
	_     struct{} `cbor:",toarray"`
	Epoch model.EpochNumber
	Lease time.Duration
	// Deadline is a reading of the lease clock. The first seal after the pins sets it, because that seal's
	// elapsed time began before them and would shorten the lease.
	Deadline time.Duration
	Batches  []pinBatch // Not empty. Checkpoints share the elements, so a release copies the slice.
}

// tenantPins is the pins of one tenant. Indexes and epochs ascend through the groups.
type tenantPins struct {
	Count  int
	Groups []pinGroup
	// Creators has PinCommand.Creators by pinBatch.Index, for the batches that have any.
	Creators   map[uint64][]auth.KeyID `cbor:",omitempty"`
	Extensions []pinExtension          `cbor:",omitempty"` // Of live pins.
}

// findPin returns the indexes of the group and the batch of a live pin.
func (t tenantPins) findPin(index uint64, ordinal uint8) (groupIndex, batchIndex int, exists bool) {
	groupIndex = sort.Search(len(t.Groups), func(i int) bool { return t.Groups[i].Batches[0].Index > index }) - 1
	if groupIndex < 0 {
		return 0, 0, false
	}
	batches := t.Groups[groupIndex].Batches
	batchIndex = sort.Search(len(batches), func(i int) bool { return batches[i].Index > index }) - 1
	return groupIndex, batchIndex, batches[batchIndex].Index == index && batches[batchIndex].Live>>ordinal&1 != 0
}

// hasEpochIn reports whether a pinned epoch is in [first, end).
func (t tenantPins) hasEpochIn(first, end model.EpochNumber) bool {
	index := sort.Search(len(t.Groups), func(index int) bool { return t.Groups[index].Epoch >= first })
	return index < len(t.Groups) && t.Groups[index].Epoch < end
}

func (c *contents) isPinned(tenant string, epoch model.EpochNumber) bool {
	return c.pins[tenant].hasEpochIn(epoch, epoch+1)
}

// pinEpoch creates as many of the requested pins as the quota permits.
func (c *contents) pinEpoch(command *PinCommand, result *Result) error {
	epoch := c.getVisibleEpoch(command.Tenant)
	if epoch == nil {
		return errNoEpoch
	}
	heldCount := c.pins[command.Tenant].Count
	pinCount := min(max(command.Count, 1), MaxPinBatchSize, command.MaxPins-heldCount)
	// The logged commands of version 1 failed under disk pressure, and must do so when they are replayed.
	hasPressure := func(node *Node) bool { return node.Up && node.Disk.Pressure }
	if pinCount <= 0 || (c.ClusterVersion < model.Version030 && slices.ContainsFunc(c.listNodes(), hasPressure)) {
		return model.Errorf(model.CodeRateLimited,
			"tenant=%q holds %d snapshots, and max_snapshots=%d; release one or wait for an expiry",
			command.Tenant, heldCount, command.MaxPins)
	}
	var requestTime int64
	if c.ClusterVersion >= model.Version060 {
		requestTime = command.WallTime
	}
	delay := epoch.getDelay(c.getNewestEpoch(), requestTime)
	c.addPins(command.Tenant, pinGroup{Epoch: epoch.Number, Lease: command.Lease}, pinBatch{
		Index: c.Index, ExpiresAt: command.WallTime + int64(command.Lease), Live: 1<<pinCount - 1,
		Delay: delay,
	})
	if pins := c.pins[command.Tenant]; len(command.Creators) > 0 {
		if pins.Creators == nil {
			pins.Creators = map[uint64][]auth.KeyID{}
		}
		pins.Creators[c.Index] = command.Creators
		c.pins[command.Tenant] = pins
	}
	if result.PinCount = pinCount; c.ClusterVersion >= model.Version070 {
		result.PinEpoch, result.PinDelay = epoch.Number, delay
	}
	return nil
}

// addPins appends batch to the tenant's last group if that expires with group, and else to group.
func (c *contents) addPins(tenant string, group pinGroup, batch pinBatch) {
	pins := c.pins[tenant]
	last := len(pins.Groups) - 1
	if last < 0 || pins.Groups[last].Epoch != group.Epoch || pins.Groups[last].Lease != group.Lease ||
		pins.Groups[last].Deadline != group.Deadline {
		pins.Groups, last = append(pins.Groups, group), last+1
		c.pinGroupCounts[group.Epoch]++
		delete(c.unpinnedEpochs, group.Epoch)
	}
	pins.Groups[last].Batches = append(pins.Groups[last].Batches, batch)
	pins.Count += bits.OnesCount64(batch.Live)
	c.pins[tenant] = pins
}

func (c *contents) releasePin(command *ReleaseCommand) error {
	for tenant, pins := range c.pins {
		groupIndex, batchIndex, exists := pins.findPin(command.Pin, command.Ordinal)
		if !exists {
			continue
		}
		group := &pins.Groups[groupIndex]
		group.Batches = slices.Clone(group.Batches)
		group.Batches[batchIndex].Live &^= 1 << command.Ordinal
		if group.Batches[batchIndex].Live == 0 {
			delete(pins.Creators, command.Pin)
		}
		group.Batches = slices.DeleteFunc(group.Batches, func(batch pinBatch) bool { return batch.Live == 0 })
		if len(group.Batches) == 0 {
			c.unpinEpoch(group.Epoch)
			pins.Groups = slices.Delete(pins.Groups, groupIndex, groupIndex+1)
		}
		pins.Count--
		pins.removeExtensions(command.Pin, command.Ordinal, "")
		c.setPins(tenant, pins)
		return nil
	}
	return errSnapshotGone
}

func (c *contents) setPins(tenant string, pins tenantPins) {
	if len(pins.Groups) == 0 {
		delete(c.pins, tenant)
	} else {
		c.pins[tenant] = pins
	}
}

// unpinEpoch accounts for the removal of a pinGroup.
func (c *contents) unpinEpoch(number model.EpochNumber) {
	c.pinGroupCounts[number]--
	if c.pinGroupCounts[number] == 0 {
		delete(c.pinGroupCounts, number)
		c.unpinnedEpochs[number] = c.getEpoch(number)
	}
}

func (c *contents) expirePins() {
	for tenant, pins := range c.pins {
		for index := len(pins.Groups) - 1; index >= 0 && pins.Groups[index].Deadline == 0; index-- {
			pins.Groups[index].Deadline = c.LeaseTime + pins.Groups[index].Lease
		}
		hasOutdatedPins := c.predatesUpgrade(pins.Groups[0].Epoch)
		pins.expireExtensions(c.LeaseTime)
		for index := range pins.Groups {
			group := &pins.Groups[index]
			if c.LeaseTime < group.Deadline && (!hasOutdatedPins || !c.predatesUpgrade(group.Epoch)) {
				continue
			}
			if group.Batches = pins.expireBatches(group.Batches); len(group.Batches) == 0 {
				c.unpinEpoch(group.Epoch)
			}
		}
		pins.Groups = slices.DeleteFunc(pins.Groups, func(group pinGroup) bool { return len(group.Batches) == 0 })
		c.setPins(tenant, pins)
	}
}

// predatesUpgrade reports whether a pinned epoch was sealed before the upgrade to 0.3.0, which made it unreadable.
func (c *contents) predatesUpgrade(number model.EpochNumber) bool {
	return c.ClusterVersion >= model.Version030 && c.getEpoch(number).ClusterVersion < model.Version030
}

func clonePins(pinsByTenant map[string]tenantPins) map[string]tenantPins {
	clone := make(map[string]tenantPins, len(pinsByTenant))
	for tenant, pins := range pinsByTenant {
		clone[tenant] = tenantPins{pins.Count, slices.Clone(pins.Groups), maps.Clone(pins.Creators), slices.Clone(pins.Extensions)}
	}
	return clone
}

// GetPinCreator returns the API key that created a live pin of tenant. It is zero in a cluster without keys, and for a
// pin from before model.Version050.
func (s *State) GetPinCreator(tenant string, reference SnapshotReference) auth.KeyID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	pins := s.pins[tenant]
	creators := pins.Creators[reference.CatalogIndex]
	if _, _, isLive := pins.findPin(reference.CatalogIndex, reference.Ordinal); !isLive || len(creators) == 0 {
		return 0
	}
	return creators[reference.Ordinal]
}

// HasPins reports whether any tenant has pinned epoch.
func (s *State) HasPins(epoch model.EpochNumber) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pinGroupCounts[epoch] > 0
}

// ListPinningTenants returns the sorted tenants that have pins.
func (s *State) ListPinningTenants() []string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Sorted(maps.Keys(s.pins))
}

// ListSnapshots returns the first limit pinned snapshots of tenant that were created after the pin after, oldest first.
// That pin need not be live, and the zero reference precedes all.
func (s *State) ListSnapshots(tenant string, after SnapshotReference, limit int) (snapshots []Snapshot) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	pins := s.pins[tenant]
	firstGroup, _, _ := pins.findPin(after.CatalogIndex, after.Ordinal)
	for _, group := range pins.Groups[firstGroup:] {
		for _, batch := range group.Batches {
			if batch.Index == after.CatalogIndex {
				batch.Live &^= 2<<after.Ordinal - 1
			}
			for ; batch.Live != 0 && batch.Index >= after.CatalogIndex; batch.Live &= batch.Live - 1 {
				if len(snapshots) == limit {
					return snapshots
				}
				reference := SnapshotReference{
					CatalogIndex: batch.Index, Ordinal: uint8(bits.TrailingZeros64(batch.Live)),
				}
				id := formatSnapshotID(s.Cluster.Secret, tenant, reference, s.getEpoch(group.Epoch))
				snapshots = append(snapshots, Snapshot{
					ID: id, Tenant: tenant, Epoch: s.getEpoch(group.Epoch), Delay: batch.Delay,
					ExpiresAt: pins.getExpiryTime(batch, reference.Ordinal),
				})
			}
		}
	}
	return snapshots
}
