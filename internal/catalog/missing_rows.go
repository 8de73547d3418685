package catalog

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// A batch index file and the rows of its batches have separate copies and lifetimes. This file tells a shard where
// either can exist without the other.

// LostIndex stands for batch index files that a recovery has given up. It exists from model.Version060.
type LostIndex struct {
	Times model.TimeRange   // Of their entries. It starts at zero for untimed files.
	Epoch model.EpochNumber // No row of their batches was committed later.
}

// addLostIndex must precede the deletion of a part without copies.
func (c *contents) addLostIndex(part *Part) {
	if part.Kind == BatchIndex && c.ClusterVersion >= model.Version060 {
		c.mergeLostIndex(LostIndex{part.Times, part.BeginEpoch})
	}
}

// importLostIndexes dates those of a backup like its parts.
func (c *contents) importLostIndexes(indexes []LostIndex) {
	for _, index := range indexes {
		c.mergeLostIndex(LostIndex{index.Times, c.getNextEpochNumber()})
	}
}

func (c *contents) mergeLostIndex(added LostIndex) {
	var kept []LostIndex
	for _, index := range c.LostIndexes {
		if index.overlaps(added.Times) {
			added = LostIndex{added.Times.Union(index.Times), max(added.Epoch, index.Epoch)}
		} else {
			kept = append(kept, index)
		}
	}
	c.LostIndexes = slices.Concat(kept, []LostIndex{added})
}

func (l LostIndex) overlaps(times model.TimeRange) bool {
	return l.Times.Overlaps(times) && (l.Times.Start == 0) == (times.Start == 0)
}

// FindLostIndexEpoch returns the highest LostIndex.Epoch for the index times in times, or zero.
func (s *State) FindLostIndexEpoch(times model.TimeRange) (epoch model.EpochNumber) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, index := range slices.Concat(s.LostIndexes, s.listUnrecordedLostIndexes()) {
		if index.overlaps(times) {
			epoch = max(epoch, index.Epoch)
		}
	}
	return epoch
}

// listUnrecordedLostIndexes returns the timed files that the recoveries before model.Version060 can have given up. The
// end of the losses of such a recovery stands for its time.
func (s *scalars) listUnrecordedLostIndexes() (indexes []LostIndex) {
	for _, record := range s.Recoveries {
		if record.WallTime != 0 {
			continue
		}
		index := LostIndex{Times: model.TimeRange{Start: 1}, Epoch: record.Epoch - recoveryEpochGap + 1}
		for _, loss := range s.Losses {
			if loss.FirstEpoch == index.Epoch {
				index.Times.End = max(index.Times.End, loss.Times.End)
			}
		}
		if !index.Times.IsEmpty() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// HasOnlyFiles reports whether no selected row can have been removed, or can have only an object, whose damage or loss
// only a request shows. rows must have one signal.
func (s *State) HasOnlyFiles(rows Selector) bool {
	return rows.Times.IsEmpty() || s.GetRemovalStamp(rows.Tenant, rows.Signals[0], rows.Times) == 0 &&
		!slices.ContainsFunc(s.ListLiveParts(rows), func(part *Part) bool {
			return len(part.Locations) == 0 || part.IsAbsent() || part.GetTier() == model.Cold
		})
}

// RemovalStamp changes with each loss in a time range, and with each change of the retention that can admit its expired
// rows again. It is zero for a range without a loss or an expiry, and differs between clusters.
type RemovalStamp uint64

// GetRemovalStamp returns that of a signal of tenant within times.
func (s *State) GetRemovalStamp(tenant string, signal model.Signal, times model.TimeRange) RemovalStamp {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var lastLossNumber, retentionCount uint64 // Losses are only appended, so a new one has a higher number.
	for index, loss := range s.Losses {
		if loss.overlaps(tenant, times) {
			lastLossNumber = uint64(index) + 1
		}
	}
	if !times.IsEmpty() && times.Start < s.getExpiredTimes(tenant)[signal] {
		retentionCount = s.RetentionChangeCount + 1
	}
	if lastLossNumber+retentionCount == 0 {
		return 0
	}
	return RemovalStamp(xxh3.Hash(wire.AppendUvarints(nil, s.Cluster.ID, lastLossNumber, retentionCount)) | 1)
}

// RowInventory is where the selected rows of a signal can be, and where they can have been removed while their keys
// remain.
type RowInventory struct {
	AbsentParts      []*Part
	survivingParts   []*Part
	rows             Selector
	removedTimes     []model.TimeRange
	timesWithoutKeys []model.TimeRange // Of the losses with HasNoKeys.
}

// BuildRowInventory returns that of the rows that were committed through lastEpoch. rows must have one signal. It must
// have no services, because a mask or another decoder version can have changed the service of a stored row.
func (s *State) BuildRowInventory(rows Selector, lastEpoch model.EpochNumber) RowInventory {
	inventory := RowInventory{rows: rows}
	for _, part := range s.ListLiveParts(rows) {
		switch {
		case !part.CanHaveRowsThrough(lastEpoch):
		case part.IsAbsent():
			inventory.AbsentParts = append(inventory.AbsentParts, part)
		default:
			inventory.survivingParts = append(inventory.survivingParts, part)
			if len(part.Locations) == 0 {
				inventory.removedTimes = append(inventory.removedTimes, part.Times)
			}
		}
	}
	current := s.getScalars() // After the parts, so that it has the removal of each that the list lacks.
	inventory.removedTimes = append(inventory.removedTimes,
		model.TimeRange{Start: math.MinInt64, End: current.getExpiredTimes(rows.Tenant)[rows.Signals[0]]})
	for _, loss := range current.Losses {
		switch {
		case !loss.overlaps(rows.Tenant, rows.Times):
		case loss.HasNoKeys:
			inventory.timesWithoutKeys = append(inventory.timesWithoutKeys, loss.Times)
		default:
			inventory.removedTimes = append(inventory.removedTimes, loss.Times)
		}
	}
	return inventory
}

// AddLossesWithoutKeys makes every loss count for CanBeRemoved, as a key requires whose rows are in another flush.
func (i *RowInventory) AddLossesWithoutKeys() {
	i.removedTimes = append(i.removedTimes, i.timesWithoutKeys...)
}

// KeepRestoredParts removes the parts that cannot be from a backup.
func (i *RowInventory) KeepRestoredParts() {
	// A merge gives FinalLevel to the outputs of an imported flush, and any manifest file can list restored parts.
	isOwn := func(part *Part) bool {
		return part.Level != FinalLevel && part.Kind != Manifest && !part.IsImportedFlush()
	}
	i.AbsentParts = slices.DeleteFunc(i.AbsentParts, isOwn)
	i.survivingParts = slices.DeleteFunc(i.survivingParts, isOwn)
}

// CanSurvive reports whether a part that is not lost can have a row within times.
func (i *RowInventory) CanSurvive(times model.TimeRange) bool {
	return i.matchesAny(i.survivingParts, times)
}

// CanBeRemoved reports whether a row within times can be expired or lost, although a batch index file has its key.
func (i *RowInventory) CanBeRemoved(times model.TimeRange) bool {
	return slices.ContainsFunc(i.removedTimes, times.Overlaps) || i.matchesAny(i.AbsentParts, times)
}

func (i *RowInventory) matchesAny(parts []*Part, times model.TimeRange) bool {
	rows := i.rows
	rows.Times = times
	return slices.ContainsFunc(parts, rows.Matches)
}

// ListLiveParts returns the live parts and manifest files that can have selected rows.
func (s *State) ListLiveParts(selector Selector) (parts []*Part) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for part := range s.parts.selectByTime(selector.Times) {
		if part.IsLive() && selector.Matches(part) {
			parts = append(parts, part)
		}
	}
	return parts
}

// CanHaveRowsThrough reports whether p, or a part that it lists, can have rows that were committed up to epoch.
func (p *Part) CanHaveRowsThrough(epoch model.EpochNumber) bool {
	return p.Kind == Manifest || p.GetFirstCommitEpoch() <= epoch
}

// HasLosses reports whether any tenant has a Loss.
func (s *State) HasLosses() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.Losses) > 0
}

// PrecedesLoss reports whether a loss within the times of a batch index file was stated after its commit.
func (s *State) PrecedesLoss(file *Part) bool {
	return slices.ContainsFunc(s.getScalars().Losses, func(loss Loss) bool {
		return file.BeginEpoch <= loss.FirstEpoch && loss.Times.Overlaps(file.Times)
	})
}

// CanHaveDiscardedFlush reports whether a recovery can have removed the key of a batch together with its rows in times,
// although its stream has passed its sequence number. A backup has the losses of its cluster, but not their causes.
func (s *State) CanHaveDiscardedFlush(tenant string, times model.TimeRange) bool {
	current := s.getScalars()
	hasDiscardedRows := slices.ContainsFunc(current.Recoveries, func(record recovery) bool {
		return slices.ContainsFunc(record.DiscardedTimes, times.Overlaps)
	})
	return slices.ContainsFunc(current.Losses, func(loss Loss) bool {
		return loss.overlaps(tenant, times) && (hasDiscardedRows || loss.IsImported)
	})
}

// IsImportedFlush reports whether p is a flushed part of a restored backup.
func (p *Part) IsImportedFlush() bool { return p.Kind == Flushed && !p.IsOwnFlush() }
