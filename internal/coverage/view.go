package coverage

import (
	"iter"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// shardView indexes the stream table of one shard at one cut. It is immutable.
type shardView struct {
	table   *shard.Table
	tenants map[string]tenantView
}

type tenantView struct {
	streams    []*shard.Stream          // Sorted by key.
	watermarks []int64                  // Of streams. Most sources are past a window, which this shows without a pointer dereference.
	services   map[string]*serviceIndex // Successive views share it.
}

// signalSet has one bit for each model.Signal.
type signalSet uint8

const allSignals signalSet = 1<<model.SignalCount - 1

func (s signalSet) contains(signal model.Signal) bool { return s&(1<<signal) != 0 }

// serviceIndex lists the sources that have carried a service, and the signals on which any of them did.
type serviceIndex struct {
	signals signalSet
	sources []sourceRange
}

// sourceRange locates a source in tenantView.streams.
type sourceRange struct {
	start, end int
	signals    signalSet // Of its streams.
	isShared   bool
}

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
		tenant.streams, tenant.watermarks = slices.Clone(tenant.streams), make([]int64, len(tenant.streams))
		for index, old := range tenant.streams {
			// The services of a stream only grow, until it is spilled and starts again at a later index.
			stream := v.table.Streams[old.Key]
			if stream == nil || stream.FirstIndex != old.FirstIndex || stream.IsShared != old.IsShared || len(stream.Services) != len(old.Services) {
				return false
			}
			tenant.streams[index], tenant.watermarks[index] = stream, stream.Watermark
		}
		v.tenants[name] = tenant
	}
	return true
}

func newTenantView(streams []*shard.Stream) tenantView {
	view := tenantView{streams: streams, services: map[string]*serviceIndex{}}
	for start := 0; start < len(streams); {
		first := streams[start]
		source := sourceRange{start: start, isShared: first.IsShared}
		source.end = start + countLeading(streams[start:], func(stream *shard.Stream) bool { return stream.Key.Source == first.Key.Source })
		for _, stream := range streams[start:source.end] {
			source.signals |= 1 << stream.Key.Signal
			view.watermarks = append(view.watermarks, stream.Watermark)
		}
		for _, stream := range streams[start:source.end] {
			for _, service := range stream.Services {
				view.addSource(service.Name, stream.Key.Signal, source)
			}
		}
		start = source.end
	}
	return view
}

func (v *tenantView) addSource(service string, signal model.Signal, source sourceRange) {
	index := v.services[service]
	if index == nil {
		index = &serviceIndex{}
		v.services[service] = index
	}
	index.signals |= 1 << signal
	if count := len(index.sources); count == 0 || index.sources[count-1] != source {
		index.sources = append(index.sources, source)
	}
}

// selectServices iterates over those of services that the view has, or over all if services is empty.
func (v *tenantView) selectServices(services []string) iter.Seq2[string, *serviceIndex] {
	if len(services) == 0 {
		return maps.All(v.services)
	}
	return func(yield func(string, *serviceIndex) bool) {
		for _, service := range services {
			if index := v.services[service]; index != nil && !yield(service, index) {
				return
			}
		}
	}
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
