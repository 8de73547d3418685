package coverage

import (
	"iter"
	"slices"

	"github.com/epochstore/epochstore/internal/shard"
)

// bytesPerStream is the memory that a view adds for a stream. It shares the streams without a new batch.
const bytesPerStream = 200

// shardView is the stream table of one shard at one cut. It is immutable.
type shardView struct {
	table *shard.Table
	// streams is by tenant. It is sorted by key if the tenant has declarations, because those depend on all streams of
	// a source.
	streams map[string][]*shard.Stream
}

// newShardView reuses the order of previous, which can be nil.
func newShardView(table *shard.Table, previous *shardView) *shardView {
	view := &shardView{table: table, streams: map[string][]*shard.Stream{}}
	// Only a spill removes streams.
	if previous != nil && table.SpillIndex == previous.table.SpillIndex &&
		len(table.Streams) == len(previous.table.Streams) {
		for tenant, streams := range previous.streams {
			streams = slices.Clone(streams)
			for index, stream := range streams {
				streams[index] = table.Streams[stream.Key]
			}
			view.streams[tenant] = streams
		}
		return view
	}
	for key, stream := range table.Streams {
		view.streams[key.Tenant] = append(view.streams[key.Tenant], stream)
	}
	for _, streams := range view.streams {
		if slices.ContainsFunc(streams, func(stream *shard.Stream) bool { return stream.IsDeclared }) {
			slices.SortFunc(streams, shard.CompareStreams)
		}
	}
	return view
}

func (v *shardView) getSizeBytes() int64 {
	return int64((len(v.table.Streams)+1)*bytesPerStream + v.table.GetTransferredBytes())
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
