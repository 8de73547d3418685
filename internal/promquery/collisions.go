package promquery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/semconv"
)

// Chunks with the same labels can belong to several streams, which differ in optional labels. Streams that follow each
// other, as after the upgrade of an SDK, are one series. Concurrent ones collide, and get the labels in which they
// differ.

// maxExportMillis bounds the time between the points of one export.
const maxExportMillis = 1000

// listOptionalLabels returns the optional labels of c, which identify its stream.
func (c *chunk) listOptionalLabels() labels.Labels {
	source := c.output.family
	if source == targetInfoFamily || source.series.RemoteWrite {
		return labels.EmptyLabels()
	}
	list := slices.DeleteFunc(slices.Clone(c.target.listResourceLabels()), func(label labels.Label) bool {
		return isScopeLabel(label.Name)
	})
	return labels.New(slices.DeleteFunc(append(list, c.scope.labels...), func(label labels.Label) bool {
		return !source.isOptionalLabel(label.Name)
	})...)
}

// hasSameOrigin reports whether two chunks have the same resource and scope.
func (c *chunk) hasSameOrigin(other *chunk) bool {
	return (c.target == other.target || slices.Equal(c.target.resource, other.target.resource)) &&
		(c.scope == other.scope || slices.Equal(c.scope.labels, other.scope.labels))
}

// stream is the chunks of one series that have the same optional labels.
type stream struct {
	labels labels.Labels
	chunks []*chunk
}

// splitCollisions calls visit with the chunks of each series among members, which have the same labels so far.
// The chunks are in the order of sortChunks.
func splitCollisions(members []*chunk, visit func(members []*chunk)) {
	var names []string
	sortChunks(members)
	for copies := range splitByReplica(members, (*chunk).getReplica) {
		isListing := copies[0].times == nil
		if isListing || !slices.ContainsFunc(copies[1:], func(other *chunk) bool { return !other.hasSameOrigin(copies[0]) }) {
			continue
		}
		var streams []stream
		splitByLabels(slices.Clone(copies), (*chunk).listOptionalLabels, func(chunks []*chunk) {
			streams = append(streams, stream{chunks[0].listOptionalLabels(), chunks})
		})
		names = append(names, listDistinguishingLabels(streams)...)
	}
	if len(names) == 0 {
		visit(members)
		return
	}
	if slices.Contains(names, scopeNameLabel) { // With the version too, each upgrade would start a series.
		names = []string{scopeNameLabel}
	}
	slices.Sort(names)
	adder := labelAdder{names: slices.Compact(names)}
	for _, member := range members {
		adder.addLabels(member)
	}
	splitByLabels(members, (*chunk).buildLabels, func(subset []*chunk) {
		if len(subset) < len(members) {
			splitCollisions(subset, visit)
		} else { // The label is a point attribute of some.
			visit(subset)
		}
	})
}

// listDistinguishingLabels returns the sorted names of the labels in which concurrent streams differ.
func listDistinguishingLabels(streams []stream) []string {
	names, samples := map[string]bool{}, listStreamSamples(streams)
	// Two separate samples do not show whether one stream has replaced the other, but a new version suggests it.
	isAmbiguous := len(samples) == 2 && samples[1].timeMillis-samples[0].timeMillis >= maxExportMillis
	lastIndexes := make([]int, len(streams))
	for index, current := range samples {
		lastIndexes[current.streamIndex] = index
	}
	canResume := func(index int) bool {
		return len(samples) == len(streams) || lastIndexes[samples[index].streamIndex] > index
	}
	for pair := range findConcurrentPairs(samples, canResume) {
		for side, index := range pair {
			streams[index].labels.Range(func(label labels.Label) {
				if streams[pair[1-side]].labels.Get(label.Name) != label.Value &&
					(!isAmbiguous || !semconv.DescribesBuild(label.Name)) {
					names[label.Name] = true
				}
			})
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// findConcurrentPairs returns the indexes of streams that have samples in one export, or whose samples alternate.
// Two samples alone count as alternating. samples is in order of time. canResume is false for the index of a sample
// that ends its stream, as that of a process in a crash loop does.
func findConcurrentPairs(samples []streamSample, canResume func(index int) bool) map[[2]int]bool {
	pairs := map[[2]int]bool{}
	for index := 1; index < len(samples); index++ {
		previous, current := samples[index-1], samples[index]
		if previous.streamIndex != current.streamIndex && (len(samples) == 2 ||
			current.timeMillis-previous.timeMillis < maxExportMillis ||
			index+1 < len(samples) && samples[index+1].streamIndex != current.streamIndex && canResume(index-1)) {
			pairs[[2]int{previous.streamIndex, current.streamIndex}] = true
		}
	}
	return pairs
}

type streamSample struct {
	timeMillis  int64
	streamIndex int
}

// listStreamSamples returns the samples of all streams in order of time.
func listStreamSamples(streams []stream) (samples []streamSample) {
	var decoder sampleDecoder
	for index := range streams {
		for _, source := range streams[index].chunks {
			_ = decoder.decodeTimes(source.times) // The evaluation of the series reports the error.
			for _, timeNanos := range decoder.times {
				samples = append(samples, streamSample{floorMillis(timeNanos), index})
			}
		}
	}
	slices.SortFunc(samples, func(a, b streamSample) int {
		return cmp.Or(cmp.Compare(a.timeMillis, b.timeMillis), cmp.Compare(a.streamIndex, b.streamIndex))
	})
	return samples
}

// hasConcurrentStreams reports whether splitCollisions can split a series with these sorted, disjoint segments.
func hasConcurrentStreams(segments []segment) bool {
	if !slices.ContainsFunc(segments, func(s segment) bool { return !s.source.hasSameOrigin(segments[0].source) }) {
		return false
	}
	var samples []streamSample
	streamIndex := 0
	for index, current := range segments {
		if index > 0 && !current.source.hasSameOrigin(segments[index-1].source) {
			streamIndex++
		}
		samples = append(samples, streamSample{current.firstMillis, streamIndex})
		if current.sampleCount > 1 {
			samples = append(samples, streamSample{current.lastMillis, streamIndex})
		}
	}
	return len(findConcurrentPairs(samples, func(int) bool { return true })) > 0
}
