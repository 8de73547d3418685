package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/model"
)

// Matches reports whether a segment of part can hold selected rows.
func (s *Selector) Matches(part *Part) bool {
	for index := range part.Segments {
		segment := &part.Segments[index]
		if segment.Tenant != s.Tenant || !segment.Times.Overlaps(s.Times) || (len(s.Signals) > 0 && !slices.Contains(s.Signals, segment.Signal)) {
			continue
		}
		first, _ := slices.BinarySearch(s.Services, segment.FirstService)
		if len(s.Services) == 0 || (first < len(s.Services) && s.Services[first] <= segment.LastService) {
			return true
		}
	}
	return false
}

func isVisible(part *Part, epoch *Epoch) bool {
	if !part.IsLive() && part.EndEpoch <= epoch.Number {
		return false
	}
	if part.Kind == Flushed {
		return part.Log.After < epoch.Cuts[part.Log.Shard]
	}
	return part.BeginEpoch <= epoch.Number
}

// BuildPlan returns the parts, manifest files and log ranges that hold the selected rows of epoch.
// It returns CodeGone if the epoch is no longer readable.
func (s *State) BuildPlan(epoch *Epoch, selector Selector) (Plan, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.getEpoch(epoch.Number) == nil {
		if epoch.CatalogIndex > s.Index {
			return Plan{}, model.Errorf(model.CodeUnavailable, "this node has not received epoch=%d yet", epoch.Number)
		}
		return Plan{}, errSnapshotGone
	}
	var plan Plan
	for _, bucket := range s.parts.byTime {
		if !bucket.times.Overlaps(selector.Times) {
			continue
		}
		for _, part := range bucket.parts {
			switch {
			case !isVisible(part, epoch) || !selector.Matches(part):
			case part.Kind == Manifest:
				plan.Manifests = append(plan.Manifests, part)
			case part.Kind == Flushed && epoch.Cuts[part.Log.Shard] < part.Log.Through:
				plan.Parts = append(plan.Parts, PlannedPart{Part: part, MaxLogIndex: epoch.Cuts[part.Log.Shard]})
			default:
				plan.Parts = append(plan.Parts, PlannedPart{Part: part})
			}
		}
	}
	plan.SortParts()
	for index, shard := range s.shards {
		if shard.FlushedIndex < epoch.Cuts[index] && epoch.OldestUnflushed[index] < selector.Times.End {
			plan.LogRanges = append(plan.LogRanges, model.LogRange{Shard: shard.ID, After: shard.FlushedIndex, Through: epoch.Cuts[index]})
		}
	}
	return plan, nil
}

// SortParts sorts p.Parts by ID.
func (p *Plan) SortParts() {
	slices.SortFunc(p.Parts, func(a, b PlannedPart) int { return cmp.Compare(a.ID, b.ID) })
}

// FindCoveragePart returns the flushed part with Log.After <= cut < Log.Through. For the cut of a readable
// epoch it returns nil only if cut is at least the flushed index, in which case a replica has the stream table.
func (s *State) FindCoveragePart(shard model.ShardID, cut uint64) *Part {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	parts := s.parts.flushed[shard]
	index := sort.Search(len(parts), func(index int) bool { return parts[index].Log.Through > cut })
	if index == len(parts) || parts[index].Log.After > cut {
		return nil
	}
	return parts[index]
}

// ListBatchIndexes returns the batch index files of shard that overlap times, sorted by ID.
func (s *State) ListBatchIndexes(shard model.ShardID, times model.TimeRange) []*Part {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var result []*Part
	for _, part := range s.parts.batchIndexes[shard] {
		if part.Times.Overlaps(times) {
			result = append(result, part)
		}
	}
	return result
}

// GetPart returns the part with the given ID, or nil if it is deleted or listed in a manifest file.
func (s *State) GetPart(id model.PartID) *Part {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.parts.byID[id]
}

// ListParts returns the live and the retained parts for which isSelected is true, sorted by ID.
func (s *State) ListParts(isSelected func(*Part) bool) []*Part {
	s.mutex.RLock()
	parts := slices.Collect(maps.Values(s.parts.byID))
	s.mutex.RUnlock()
	return sortByID(slices.DeleteFunc(parts, func(part *Part) bool { return !isSelected(part) }))
}

// ListLocalParts returns the live and the retained parts that are not only in the cold tier, sorted by ID.
func (s *State) ListLocalParts() []*Part {
	s.mutex.RLock()
	parts := slices.Collect(maps.Values(s.parts.local))
	s.mutex.RUnlock()
	return sortByID(parts)
}

// ListPartsOnNode returns the live and the retained parts with a copy on a node, sorted by ID.
func (s *State) ListPartsOnNode(id model.NodeID) []*Part {
	return slices.DeleteFunc(s.ListLocalParts(), func(part *Part) bool {
		return !slices.ContainsFunc(part.Locations, func(location Location) bool { return location.Node == id })
	})
}

func sortByID(parts []*Part) []*Part {
	slices.SortFunc(parts, func(a, b *Part) int { return cmp.Compare(a.ID, b.ID) })
	return parts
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
	_, isUsed := s.parts.copies[id]
	_, isReserved := s.reservations[id]
	_, isGarbage := s.garbage[id]
	return isUsed || isReserved || isGarbage || id >= s.NextCopyID
}
