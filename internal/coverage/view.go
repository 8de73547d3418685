package coverage

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// bytesPerStream is the memory of a stream and its table entry.
	bytesPerStream = 448
	// bytesPerServiceSource is the memory of one service of one source, in its streams and in the index.
	bytesPerServiceSource = 208
)

// shardView indexes the stream table of one shard at one cut. It is immutable.
type shardView struct {
	table   *shard.Table
	tenants map[string]tenantView
}

// tenantView is laid out for sequential reads. Most sources are past a window, which it shows without reading a stream.
type tenantView struct {
	streams  []*shard.Stream // Sorted by key.
	services []serviceIndex  // Sorted by name. Successive views share it.
	sources  []sourceRange   // Grouped by service. Successive views share it.
	covered  []coveredTimes  // For each of sources, and its service.
}

// signalSet has one bit for each model.Signal.
type signalSet uint8

const allSignals signalSet = 1<<model.SignalCount - 1

func (s signalSet) contains(signal model.Signal) bool { return s&(1<<signal) != 0 }

// serviceIndex locates in tenantView.sources those that have carried a service.
type serviceIndex struct {
	name       string
	start, end int32
	signals    signalSet // On which any of them carried it.
}

// sourceRange locates a source in tenantView.streams.
type sourceRange struct{ start, end int32 }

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

func (v *shardView) getSizeBytes() int64 {
	sizeBytes := int64(len(v.table.Streams)+1) * bytesPerStream
	for _, tenant := range v.tenants {
		sizeBytes += int64(len(tenant.sources)) * bytesPerServiceSource
	}
	return sizeBytes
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
		tenant.computeCoveredTimes()
		v.tenants[name] = tenant
	}
	return true
}

func newTenantView(streams []*shard.Stream) tenantView {
	type carrier struct {
		service string
		source  sourceRange
		signal  model.Signal
	}
	carriers := make([]carrier, 0, len(streams))
	for start := 0; start < len(streams); {
		name := streams[start].Key.Source
		end := start + countLeading(streams[start:], func(stream *shard.Stream) bool { return stream.Key.Source == name })
		for _, stream := range streams[start:end] {
			for _, service := range stream.Services {
				carriers = append(carriers, carrier{service.Name, sourceRange{int32(start), int32(end)}, stream.Key.Signal})
			}
		}
		start = end
	}
	slices.SortFunc(carriers, func(a, b carrier) int {
		return cmp.Or(strings.Compare(a.service, b.service), cmp.Compare(a.source.start, b.source.start))
	})
	view := tenantView{streams: streams}
	for index, current := range carriers {
		isNewService := index == 0 || current.service != carriers[index-1].service
		if isNewService {
			// The copies of the names are adjacent in memory.
			view.services = append(view.services, serviceIndex{name: strings.Clone(current.service), start: int32(len(view.sources))})
		}
		if isNewService || current.source != carriers[index-1].source {
			view.sources = append(view.sources, current.source)
		}
		service := &view.services[len(view.services)-1]
		service.end, service.signals = int32(len(view.sources)), service.signals|1<<current.signal
	}
	view.computeCoveredTimes()
	return view
}

func (v *tenantView) computeCoveredTimes() {
	v.covered = make([]coveredTimes, len(v.sources))
	for _, service := range v.services {
		for index := service.start; index < service.end; index++ {
			v.covered[index] = v.getSource(index).getCoveredTimes(service.name)
		}
	}
}

func (v *tenantView) getSource(index int32) source {
	return v.streams[v.sources[index].start:v.sources[index].end]
}

// selectServices iterates over the services with one of the sorted names, or over all if names is empty.
func (v *tenantView) selectServices(names []string) iter.Seq[serviceIndex] {
	if len(names) == 0 {
		return slices.Values(v.services)
	}
	return func(yield func(serviceIndex) bool) {
		for services := v.services; len(names) > 0 && len(services) > 0; {
			order := strings.Compare(names[0], services[0].name)
			if order == 0 && !yield(services[0]) {
				return
			}
			if order <= 0 {
				names = names[1:]
			} else {
				services = services[1:]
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
