package coverage

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/shard"
)

// shardView indexes the stream table of one shard at one cut. It is immutable.
type shardView struct {
	tenants map[string]tenantView
}

type tenantView struct {
	streams          []*shard.Stream // Sorted by key.
	sourcesByService map[string][]source
}

// source is the streams of one source, of every session and signal. They are all in one shard.
type source []*shard.Stream

func newShardView(table *shard.Table) *shardView {
	view := &shardView{tenants: map[string]tenantView{}}
	streams := slices.SortedFunc(maps.Values(table.Streams), shard.CompareStreams)
	for len(streams) > 0 {
		tenant := streams[0].Key.Tenant
		count := countLeading(streams, func(stream *shard.Stream) bool { return stream.Key.Tenant == tenant })
		view.tenants[tenant], streams = newTenantView(streams[:count]), streams[count:]
	}
	return view
}

func newTenantView(streams []*shard.Stream) tenantView {
	view := tenantView{streams: streams, sourcesByService: map[string][]source{}}
	for len(streams) > 0 {
		first := streams[0]
		count := countLeading(streams, func(stream *shard.Stream) bool { return stream.Key.Source == first.Key.Source })
		for _, stream := range streams[:count] {
			for _, service := range stream.Services {
				if sources := view.sourcesByService[service.Name]; len(sources) == 0 || sources[len(sources)-1][0] != first {
					view.sourcesByService[service.Name] = append(sources, streams[:count])
				}
			}
		}
		streams = streams[count:]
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
