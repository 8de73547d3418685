package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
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

// RowPresence is what the catalog knows about the flushed rows of a time range.
type RowPresence uint8

// The values ascend with the risk.
const (
	RowsHaveFiles RowPresence = iota
	// RowsCanBeDamaged means that some have only an object, whose damage or loss only a read shows.
	RowsCanBeDamaged
	// RowsCanBeRemoved means that retention, a recovery or an abandoned node has removed rows of that range.
	RowsCanBeRemoved
)

// GetRowPresence returns the RowPresence of a signal of tenant within times.
func (s *State) GetRowPresence(tenant string, signal model.Signal, times model.TimeRange) (presence RowPresence) {
	if times.IsEmpty() {
		return RowsHaveFiles
	}
	if current := s.getScalars(); times.Start < current.getExpiredTimes(tenant)[signal] || current.hasLoss(tenant, times) {
		return RowsCanBeRemoved
	}
	for _, part := range s.ListLiveParts(Selector{Tenant: tenant, Signals: []model.Signal{signal}, Times: times}) {
		if len(part.Locations) == 0 || part.IsAbsent() {
			return RowsCanBeRemoved
		}
		if part.GetTier() == model.Cold {
			presence = RowsCanBeDamaged
		}
	}
	return presence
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

func (s *scalars) hasLoss(tenant string, times model.TimeRange) bool {
	return slices.ContainsFunc(s.Losses, func(loss Loss) bool {
		return (loss.Tenant == "" || loss.Tenant == tenant) && loss.Times.Overlaps(times)
	})
}

// CanLackBatch reports whether the key of a batch with rows in times can be gone together with those rows, although its
// stream has passed its sequence number: both have expired, or a recovery has discarded their flush.
func (s *State) CanLackBatch(tenant string, signal model.Signal, times model.TimeRange) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return !times.IsEmpty() && times.Start < s.getExpiredTimes(tenant)[signal] ||
		s.hasDiscardedRows(times) && s.hasLoss(tenant, times)
}

// CanHaveLostParts reports whether a recovery or an accepted loss has given up flushed rows of a signal of tenant in times.
func (s *State) CanHaveLostParts(tenant string, signal model.Signal, times model.TimeRange) bool {
	current := s.getScalars()
	return current.hasLoss(tenant, times) && (current.hasDiscardedRows(times) || slices.ContainsFunc(
		s.ListLiveParts(Selector{Tenant: tenant, Signals: []model.Signal{signal}, Times: times}), (*Part).IsAbsent))
}

func (s *scalars) hasDiscardedRows(times model.TimeRange) bool {
	return slices.ContainsFunc(s.Recoveries, func(record recovery) bool {
		return slices.ContainsFunc(record.DiscardedTimes, times.Overlaps)
	})
}

// IsImportedFlush reports whether p is a flushed part of a restored backup.
func (p *Part) IsImportedFlush() bool { return p.Kind == Flushed && !p.IsOwnFlush() }
