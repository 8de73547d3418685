package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/model"
)

// FindCoveragePart returns the flushed part with Log.After <= cut < Log.Through. For the cut of a recent or held
// epoch it returns nil only if cut is at least the flushed index.
func (s *State) FindCoveragePart(shard model.ShardID, cut uint64) *Part {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return findCut(s.parts.flushed[shard], cut)
}

// FindHistoryPart returns a part whose coverage section yields the stream table at cut. For the cut of a readable
// epoch it returns nil only if cut is at least the flushed index, in which case a replica has the stream table.
func (s *State) FindHistoryPart(shard model.ShardID, cut uint64) *Part {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return cmp.Or(findCut(s.parts.histories[shard], cut), findCut(s.parts.flushed[shard], cut))
}

// findCut returns the part with Log.After <= cut < Log.Through from a list in log order, or nil.
func findCut(parts partList, cut uint64) *Part {
	index := sort.Search(len(parts), func(index int) bool { return parts[index].Log.Through > cut })
	if index == len(parts) || parts[index].Log.After > cut {
		return nil
	}
	return parts[index]
}

// ListBatchIndexes returns the batch index files that overlap times, and can have batches that are routed to shard.
func (s *State) ListBatchIndexes(shard model.ShardID, times model.TimeRange) []*Part {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if int(shard) >= len(s.shards) { // A restarted node can have a replica before it has the catalog.
		return nil
	}
	result := s.listInheritedIndexes(s.shards[shard], times)
	for _, key := range s.listOverlappingShards(s.shards[shard]) {
		for _, part := range s.parts.batchIndexes[key] {
			if part.Times.Overlaps(times) {
				result = append(result, part)
			}
		}
	}
	return result
}

// GetPart returns the part with the given ID, or nil if it is deleted or listed in a manifest file.
func (s *State) GetPart(id model.PartID) *Part {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.parts.get(id)
}

// ListParts returns the live and the retained parts for which isSelected is true, sorted by ID.
func (s *State) ListParts(isSelected func(*Part) bool) []*Part {
	s.mutex.Lock()
	parts := s.parts.byID.Copy()
	s.mutex.Unlock()
	return selectParts(parts, isSelected)
}

// ListMergeCandidates returns the live parts that are flushed, or rewritten and below both MaxSmallPartBytes and
// HourLevel, sorted by ID. It visits no others.
func (s *State) ListMergeCandidates() []*Part {
	s.mutex.Lock()
	parts := s.parts.mergeable.Copy()
	s.mutex.Unlock()
	return parts.Values()
}

// ListLocalParts returns the live and the retained parts that are not only in the cold tier, sorted by ID.
func (s *State) ListLocalParts() []*Part { return s.ListParts((*Part).isLocal) }

// ListPartsOnNode returns the live and the retained parts with a copy on a node, sorted by ID.
func (s *State) ListPartsOnNode(id model.NodeID) []*Part {
	return s.ListParts(func(part *Part) bool { return part.isLocal() && hasCopyOn(part, id) })
}

func selectParts(parts *partTree, isSelected func(*Part) bool) (selectedParts []*Part) {
	for _, part := range parts.Scan {
		if isSelected(part) {
			selectedParts = append(selectedParts, part)
		}
	}
	return selectedParts
}

// ListGarbage returns the copies that await deletion, sorted by copy ID.
func (s *State) ListGarbage() []Garbage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(s.garbage), func(a, b Garbage) int { return cmp.Compare(a.Copy, b.Copy) })
}

// IsCopyKnown reports whether a copy on a node is reserved, in use or garbage, or is newer than this state.
// The file of any other copy is an orphan. The result does not cover objects that a manifest file lists.
func (s *State) IsCopyKnown(id model.CopyID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.hasCopy(id) || id >= s.NextCopyID || s.isCopyOfLostCommand(id)
}

// HasCopy reports whether a copy is reserved, in use or garbage. That excludes the objects that a manifest file lists.
func (s *State) HasCopy(id model.CopyID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.hasCopy(id)
}

func (c *contents) hasCopy(id model.CopyID) bool {
	isUsed := c.parts.copies.contains(id)
	_, isReserved := c.reservations[id]
	_, isGarbage := c.garbage[id]
	return isUsed || isReserved || isGarbage || c.hasRemovedRows(id)
}

// GetNextCopyID returns an ID above that of every issued copy.
func (s *State) GetNextCopyID() model.CopyID { return s.getScalars().NextCopyID }

// IsCopyIssued reports whether the copy ID has been assigned. An issued copy that is not known never becomes known
// again, so even an outdated State can tell an orphan file from one whose reservation it has yet to apply.
func (s *State) IsCopyIssued(id model.CopyID) bool { return id < s.getScalars().NextCopyID }
