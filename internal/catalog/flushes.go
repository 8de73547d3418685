package catalog

import (
	"sort"

	"github.com/epochstore/epochstore/internal/model"
)

// FlushBoundary divides the rows of an epoch into the stored rows, which were in parts when it was sealed, and the rest of
// each shard's log up to the cut. It is a function of the epoch alone.
type FlushBoundary struct {
	Epoch   model.EpochNumber
	Indexes []uint64 // By shard: the flushed index at the seal.
}

// removalRecord tells which changes other than flushes may have altered the stored rows. It is not replicated, and
// only caches depend on it.
type removalRecord struct {
	firstEpoch model.EpochNumber // Nothing is known of the changes before this epoch.
}

// GetFlushBoundary returns the boundary of an epoch that this State has sealed. It returns CodeGone if the epoch is no
// longer recent.
func (s *State) GetFlushBoundary(epoch *Epoch) (*FlushBoundary, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.isRecent(epoch) {
		return nil, errSnapshotGone
	}
	boundary := &FlushBoundary{Epoch: epoch.Number, Indexes: make([]uint64, len(epoch.Cuts))}
	for index := range boundary.Indexes {
		// The first later flush has rows or the coverage of the epoch, so it is retained.
		parts := s.parts.flushed[model.ShardID(index)]
		if later := sort.Search(len(parts), func(index int) bool { return parts[index].BeginEpoch > epoch.Number }); later < len(parts) {
			boundary.Indexes[index] = parts[later].Log.After
		} else {
			boundary.Indexes[index] = s.shards[index].FlushedIndex
		}
	}
	return boundary, nil
}

// ListFlushes returns the flushed parts that hold stored rows of epoch.
func (s *State) ListFlushes(epoch *Epoch) (flushes []*Part) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, parts := range s.parts.flushed {
		for _, part := range parts {
			if part.BeginEpoch <= epoch.Number && isVisible(part, epoch, epoch.Number) {
				flushes = append(flushes, part)
			}
		}
	}
	return flushes
}

// ListAddedFlushes returns the parts that were flushed between two boundaries, of which from is not the later. If ok, the
// stored rows of tenant from startNanos on are those of from and of these parts. Some may have been merged since.
func (s *State) ListAddedFlushes(from, to *FlushBoundary, tenant string, startNanos int64) (flushes []*Part, ok bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if from.Epoch < s.removals.firstEpoch || startNanos < s.getExpiredThrough(tenant) || len(from.Indexes) != len(to.Indexes) {
		return nil, false
	}
	for shard, after := range from.Indexes {
		parts := s.parts.flushed[model.ShardID(shard)]
		parts = parts[sort.Search(len(parts), func(index int) bool { return parts[index].Log.After >= after }):]
		for ; after < to.Indexes[shard]; after, parts = parts[0].Log.Through, parts[1:] {
			if len(parts) == 0 || parts[0].Log.After != after {
				return nil, false
			}
			flushes = append(flushes, parts[0])
		}
	}
	return flushes, true
}
