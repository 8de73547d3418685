package coverage

import (
	"context"
	"iter"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// bytesPerStream is the memory that a cached table adds for a stream. It shares the streams without a new batch.
	bytesPerStream = 200
	maxRecentCuts  = 8
)

// getTable returns the streams at position, which is a cut of epoch.
func (s *Service) getTable(
	ctx context.Context, epoch model.EpochNumber, position model.LogPosition,
) (*shard.Table, error) {
	return s.tables.GetOrCompute(ctx, position, func(ctx context.Context) (*shard.Table, int64, error) {
		history, err := s.readHistory(ctx, epoch, position, s.findPrecedingTable(position))
		if err != nil {
			return nil, 0, err
		}
		table := history.Base.Advance(history.Headers, position.Index)
		s.addRecentCut(position.Shard, position.Index)
		return table, int64((len(table.Streams)+1)*bytesPerStream + table.GetTransferredBytes()), nil
	})
}

func (s *Service) addRecentCut(id model.ShardID, cut uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cuts := s.recentCuts[id]
	if index, exists := slices.BinarySearch(cuts, cut); !exists {
		cuts = slices.Insert(cuts, index, cut)
		s.recentCuts[id] = cuts[max(len(cuts)-maxRecentCuts, 0):]
	}
}

// findPrecedingTable returns the cached table of the shard with the highest recent cut up to position, or an empty one.
func (s *Service) findPrecedingTable(position model.LogPosition) *shard.Table {
	recoveryIndex := s.options.Catalog.State().GetShard(position.Shard).Recovery.Index
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cut := range slices.Backward(s.recentCuts[position.Shard]) {
		if cut > position.Index || cut < recoveryIndex { // The latter table can have batches that are lost.
			continue
		}
		if table, exists := s.tables.Get(model.LogPosition{Shard: position.Shard, Index: cut}); exists {
			return table
		}
	}
	return shard.NewTable()
}

// source is the streams of one source in one shard, of every session and signal.
type source []*shard.Stream

// groupBySource iterates over the runs of adjacent streams that have one source.
func groupBySource(all []*shard.Stream) iter.Seq[source] {
	return func(yield func(source) bool) {
		for streams := all; len(streams) > 0; {
			count := 1
			for count < len(streams) && streams[count].Key.Source == streams[0].Key.Source {
				count++
			}
			if !yield(streams[:count]) {
				return
			}
			streams = streams[count:]
		}
	}
}

func (s source) isSuperseded(stream *shard.Stream) bool {
	return slices.ContainsFunc(s, func(other *shard.Stream) bool { return other.Supersedes(stream) })
}
