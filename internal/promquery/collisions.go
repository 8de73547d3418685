package promquery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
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

// hasSameStream reports whether two chunks with the same labels also have the same optional labels.
func (c *chunk) hasSameStream(other *chunk) bool {
	return c.hasSameOrigin(other) || labels.Equal(c.listOptionalLabels(), other.listOptionalLabels())
}

// stream is the chunks of one series that have the same optional labels.
type stream struct {
	labels labels.Labels
	chunks []*chunk
}

// splitCollisions calls visit with the chunks of each series among members, which have the same labels so far.
// The chunks are in the order of sortChunks.
func splitCollisions(members []*chunk, visit func(members []*chunk)) {
	names := findCollisionLabels(members, true)
	if len(names) == 0 {
		visit(members)
		return
	}
	adder := labelAdder{names: names}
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

// findCollisionLabels sorts members, and returns the sorted names of the labels that their streams get.
// Without includesUndecided, it ignores the streams that only can be concurrent.
func findCollisionLabels(members []*chunk, includesUndecided bool) []string {
	var names []string
	sortChunks(members)
	for copies := range splitByReplica(members, (*chunk).getReplica) {
		if !slices.ContainsFunc(copies[1:], func(other *chunk) bool { return !other.hasSameOrigin(copies[0]) }) {
			continue
		}
		var streams []stream
		splitByLabels(slices.Clone(copies), (*chunk).listOptionalLabels, func(chunks []*chunk) {
			streams = append(streams, stream{chunks[0].listOptionalLabels(), chunks})
		})
		names = append(names, listDistinguishingLabels(streams, includesUndecided)...)
	}
	if slices.Contains(names, scopeNameLabel) { // With the version too, each upgrade would start a series.
		return []string{scopeNameLabel}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listDistinguishingLabels returns the sorted names of the labels in which concurrent streams differ.
func listDistinguishingLabels(streams []stream, includesUndecided bool) []string {
	names := map[string]bool{}
	// In doubt, counters are separated, because a wrong merge makes their difference an increase. Gauges stay one series,
	// because a wrong separation counts the value of a restarted process twice.
	series := streams[0].chunks[0].output.family.series
	isCumulative := series.Monotonic || series.Kind > block.Sum
	for pair, isCertain := range findConcurrentPairs(listStreamSamples(streams), len(streams), isCumulative) {
		for side, index := range pair {
			streams[index].labels.Range(func(label labels.Label) {
				// A new version suggests that one stream has replaced the other.
				if streams[pair[1-side]].labels.Get(label.Name) != label.Value &&
					(isCertain || includesUndecided && !semconv.DescribesBuild(label.Name)) {
					names[label.Name] = true
				}
			})
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// findConcurrentPairs returns the indexes of the streams that are concurrent, with true, or that can be, with false.
// samples is in order of time. Streams are concurrent if they have samples in one export, if their samples alternate,
// or if one keeps its interval around a sample of the other. They can be if the samples end before that can show.
// For the newest samples, that needs separatesNewStreams.
func findConcurrentPairs(samples []streamSample, streamCount int, separatesNewStreams bool) map[[2]int]bool {
	timesByStream, positions := make([][]int64, streamCount), make([]int, len(samples))
	for index, current := range samples {
		positions[index] = len(timesByStream[current.streamIndex])
		timesByStream[current.streamIndex] = append(timesByStream[current.streamIndex], current.timeMillis)
	}
	// measureInterval returns the time from the sample at index to its neighbor in its stream, or 0 if it has none.
	measureInterval := func(index, direction int) int64 {
		times, position := timesByStream[samples[index].streamIndex], positions[index]+direction
		if position < 0 || position >= len(times) {
			return 0
		}
		return int64(direction) * (times[position] - samples[index].timeMillis)
	}
	// testInterval examines the interval of the sample at index in direction, in which boundIndex is the last.
	testInterval := func(index, direction, boundIndex int) (isKept, isUndecided bool) {
		const jitterDivisor = 16
		expected, actual := measureInterval(index, -direction), measureInterval(index, direction)
		remaining := int64(direction) * (samples[boundIndex].timeMillis - samples[index].timeMillis)
		return 0 < actual && actual <= block.GetMaxScrapeInterval(expected),
			actual == 0 && remaining < expected-expected/jitterDivisor && !samples[index+direction].isMargin
	}
	pairs := map[[2]int]bool{}
	for index := 1; index < len(samples); index++ {
		previous, current := samples[index-1], samples[index]
		if previous.streamIndex == current.streamIndex {
			continue
		}
		// A process in a crash loop has one sample for each start, and never resumes.
		isAlternating := index+1 < len(samples) && samples[index+1].streamIndex != current.streamIndex &&
			(len(samples) == streamCount || measureInterval(index-1, 1) > 0)
		hasContinued, canContinue := testInterval(index-1, 1, len(samples)-1)
		hadStarted, canHaveStarted := testInterval(index, -1, 0)
		pair := [2]int{previous.streamIndex, current.streamIndex}
		if current.timeMillis-previous.timeMillis < maxExportMillis || isAlternating || hasContinued || hadStarted {
			pairs[pair] = true
		} else if !pairs[pair] && (canContinue && separatesNewStreams || canHaveStarted || len(samples) == 2) {
			pairs[pair] = false
		}
	}
	return pairs
}

type streamSample struct {
	timeMillis  int64
	streamIndex int
	isMargin    bool
}

// listStreamSamples returns the samples of all streams in order of time.
func listStreamSamples(streams []stream) (samples []streamSample) {
	var decoder sampleDecoder
	for index := range streams {
		for _, source := range streams[index].chunks {
			if source.times == nil { // It is from a listing.
				continue
			}
			_ = decoder.decodeTimes(source.times) // The evaluation of the series reports the error.
			for _, timeNanos := range decoder.times {
				samples = append(samples, streamSample{floorMillis(timeNanos), index, source.isMargin})
			}
		}
	}
	slices.SortFunc(samples, func(a, b streamSample) int {
		return cmp.Or(cmp.Compare(a.timeMillis, b.timeMillis), cmp.Compare(a.streamIndex, b.streamIndex))
	})
	return samples
}

// hasSeveralStreams reports whether splitCollisions can split a series with these segments.
func hasSeveralStreams(segments []segment) bool {
	return slices.ContainsFunc(segments, func(s segment) bool { return !s.source.hasSameStream(segments[0].source) })
}
