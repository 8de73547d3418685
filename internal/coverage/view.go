package coverage

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/shard"
)

// shardView indexes the stream table of one shard at one cut. It is immutable.
type shardView struct {
	table   *shard.Table
	tenants map[string]tenantView
}

type tenantView struct {
	streams []*shard.Stream // Sorted by key.
	// sourcesByService has the ranges of streams that belong to the sources of a service. Successive views share it.
	sourcesByService map[string][]streamRange
}

type streamRange struct{ start, end int }

// source is the streams of one source, of every session and signal. They are all in one shard.
type source []*shard.Stream

// newShardView indexes table. It reuses the index of previous, which can be nil, if no stream or service was added.
func newShardView(table *shard.Table, previous *shardView) *shardView {
	view := &shardView{table: table, tenants: map[string]tenantView{}}
	if previous != nil && view.reuseIndex(previous) {
		return view
	}
	clear(view.tenants)
	streams := slices.SortedFunc(maps.Values(table.Streams), shard.CompareStreams)
	for len(streams) > 0 {
		tenant := streams[0].Key.Tenant
		count := countLeading(streams, func(stream *shard.Stream) bool { return stream.Key.Tenant == tenant })
		view.tenants[tenant], streams = newTenantView(streams[:count]), streams[count:]
	}
	return view
}

func (v *shardView) reuseIndex(previous *shardView) bool {
	if len(v.table.Streams) != len(previous.table.Streams) {
		return false
	}
	for name, tenant := range previous.tenants {
		tenant.streams = slices.Clone(tenant.streams)
		for index, old := range tenant.streams {
			// The services of a stream only grow, until it is spilled and starts again at a later index.
			stream := v.table.Streams[old.Key]
			if stream == nil || stream.FirstIndex != old.FirstIndex || len(stream.Services) != len(old.Services) {
				return false
			}
			tenant.streams[index] = stream
		}
		v.tenants[name] = tenant
	}
	return true
}

func newTenantView(streams []*shard.Stream) tenantView {
	view := tenantView{streams: streams, sourcesByService: map[string][]streamRange{}}
	for source := (streamRange{}); source.end < len(streams); {
		name := streams[source.end].Key.Source
		source.start = source.end
		source.end += countLeading(streams[source.start:], func(stream *shard.Stream) bool { return stream.Key.Source == name })
		for _, stream := range streams[source.start:source.end] {
			for _, service := range stream.Services {
				if sources := view.sourcesByService[service.Name]; len(sources) == 0 || sources[len(sources)-1] != source {
					view.sourcesByService[service.Name] = append(sources, source)
				}
			}
		}
	}
	return view
}

func countLeading(streams []*shard.Stream, matches func(*shard.Stream) bool) int {
	count := 0
	for count < len(streams) && matches(streams[count]) {
		count++
	}
	return count
}

// hasEnded reports whether a stream of the source is closed, or belongs to a superseded session that is silent.
func (s source) hasEnded(stream *shard.Stream, reportedAt int64) bool {
	if stream.IsClosed {
		return true
	}
	return reportedAt-stream.ReceiveTime >= int64(silenceTimeout) && slices.ContainsFunc(s, func(other *shard.Stream) bool {
		return other.Key.Session != stream.Key.Session && other.FirstIndex > stream.FirstIndex
	})
}
