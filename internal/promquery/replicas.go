package promquery

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/block"
)

// maxReplicaSkew bounds the difference between the times that two replicas give to one value of a counter.
const maxReplicaSkew = int64(time.Minute)

func (c *chunk) getReplica() string { return c.output.family.replica }

// sortChunks sorts the chunks of a series by replica, in order of preference, and then by time.
func sortChunks(chunks []*chunk) {
	slices.SortFunc(chunks, func(a, b *chunk) int {
		return cmp.Or(strings.Compare(a.getReplica(), b.getReplica()), compareFirstTimes(a, b))
	})
}

// splitByReplica yields the elements of each replica. They must be sorted by replica.
func splitByReplica[Element any](elements []Element, getReplica func(Element) string) iter.Seq[[]Element] {
	return func(yield func([]Element) bool) {
		for first, end := 0, 1; first < len(elements); first, end = end, end+1 {
			for end < len(elements) && getReplica(elements[end]) == getReplica(elements[first]) {
				end++
			}
			if !yield(elements[first:end]) {
				return
			}
		}
	}
}

// hasReplicas reports whether the chunks of s come from several redundant Prometheus servers.
func (s *storedSeries) hasReplicas() bool {
	return s.chunks[0].getReplica() != s.chunks[len(s.chunks)-1].getReplica()
}

// scrapeTimes summarizes the times of one replica's samples. It proves for most series that the preferred replica has
// no gap, so that the values of the others need not be decoded.
type scrapeTimes struct {
	sampleCount                          int
	firstMillis, lastMillis              int64
	minIntervalMillis, maxIntervalMillis int64 // Bounds of the time between two samples.
}

// addSamples appends later samples, whose intervals are within 1/intervalJitterDivisor of the first.
func (t *scrapeTimes) addSamples(firstMillis, lastMillis int64, sampleCount int) {
	if t.sampleCount == 0 {
		t.firstMillis, t.minIntervalMillis = firstMillis, math.MaxInt32
	} else {
		t.addInterval(firstMillis-t.lastMillis, 0)
	}
	if sampleCount > 1 {
		meanMillis := (lastMillis - firstMillis) / int64(sampleCount-1)
		t.addInterval(meanMillis, 3*meanMillis/intervalJitterDivisor)
	}
	t.lastMillis, t.sampleCount = lastMillis, t.sampleCount+sampleCount
}

func (t *scrapeTimes) addInterval(intervalMillis, errorMillis int64) {
	const roundingMillis = 3
	t.minIntervalMillis = min(t.minIntervalMillis, intervalMillis-errorMillis-roundingMillis)
	t.maxIntervalMillis = max(t.maxIntervalMillis, intervalMillis+errorMillis+roundingMillis)
}

// covers is true only if block.FindReplicaGaps finds no gap in t for other.
func (t *scrapeTimes) covers(other scrapeTimes) bool {
	interval := min(t.minIntervalMillis, other.minIntervalMillis)
	return other.sampleCount == 0 || t.sampleCount > 0 && t.maxIntervalMillis <= block.GetMaxScrapeInterval(interval) &&
		max(t.firstMillis-other.firstMillis, other.lastMillis-t.lastMillis) < interval
}

// addSegment is addSamples for coversRange. It ignores the gaps that cannot affect that range.
func (t *scrapeTimes) addSegment(added *segment, startMillis, endMillis int64) {
	previous := *t
	t.addSamples(added.firstMillis, added.lastMillis, added.sampleCount)
	if added.lastMillis < startMillis-maxReplicaSkew/nanosPerMilli ||
		previous.sampleCount > 0 && previous.lastMillis > endMillis {
		t.maxIntervalMillis = previous.maxIntervalMillis
	}
}

// coversRange is covers for the samples in an inclusive range of milliseconds.
func (t *scrapeTimes) coversRange(other scrapeTimes, startMillis, endMillis int64) bool {
	if t.firstMillis < startMillis-maxReplicaSkew/nanosPerMilli {
		other.firstMillis = t.firstMillis
	}
	if t.lastMillis > endMillis {
		other.lastMillis = t.lastMillis
	}
	return t.covers(other)
}

// findCounterSelectors returns the first matcher of each selector whose decreases expression takes for resets.
func findCounterSelectors(expression parser.Expr) map[*labels.Matcher]bool {
	matchers := map[*labels.Matcher]bool{}
	parser.Inspect(expression, func(node parser.Node, path []parser.Node) error {
		selector, isSelector := node.(*parser.VectorSelector)
		if isSelector && len(selector.LabelMatchers) > 0 && slices.ContainsFunc(path, func(ancestor parser.Node) bool {
			call, isCall := ancestor.(*parser.Call)
			return isCall && slices.Contains([]string{"rate", "increase", "irate", "resets"}, call.Func.Name)
		}) {
			matchers[selector.LabelMatchers[0]] = true
		}
		return nil
	})
	return matchers
}

// mergeReplicas returns one sample for each scrape interval in which any replica has one, with times in nanoseconds.
func (s *storedSeries) mergeReplicas(decoder *sampleDecoder, merged []sample) (_ []sample, err error) {
	var replicas [][]sample
	for chunks := range splitByReplica(s.chunks, (*chunk).getReplica) {
		index := len(replicas)
		if index == len(decoder.replicaBuffers) {
			decoder.replicaBuffers = append(decoder.replicaBuffers, nil)
		}
		samples := decoder.replicaBuffers[index][:0]
		for _, source := range chunks {
			if samples, err = decoder.appendSamples(samples, source); err != nil {
				return nil, err
			}
		}
		decoder.replicaBuffers[index] = samples
		slices.SortFunc(samples, compareSamples)
		gaps := block.FindReplicaGaps(listValueTimes(merged), listValueTimes(samples))
		for _, current := range samples {
			if current.replicaIndex = uint16(index); !current.isMarker() && block.IsInGap(gaps, current.time) {
				merged = append(merged, current)
			}
		}
		slices.SortFunc(merged, compareSamples)
		replicas = append(replicas, samples)
	}
	merged = removeFalseResets(merged, replicas, s.isReadAsCounter || slices.ContainsFunc(s.chunks,
		func(source *chunk) bool { return source.output.family.series.Monotonic }))
	// A replica that fails to scrape a target sends a marker too, so the series ends only when no other has it.
	for _, samples := range replicas {
		for index, current := range samples {
			if !current.isMarker() {
				continue
			}
			var hasEnded bool
			if current.time, hasEnded = findEndTime(replicas, samples[:index+1]); hasEnded {
				merged = append(merged, current)
			}
		}
	}
	return merged, nil
}

// findEndTime returns the time at which the marker that ends markedSamples ends the series: that at which the next sample
// of each of replicas is overdue. It returns false if one has a sample until then.
func findEndTime(replicas [][]sample, markedSamples []sample) (endNanos int64, hasEnded bool) {
	markerNanos := markedSamples[len(markedSamples)-1].time
	endNanos = markerNanos
	nextNanos := int64(math.MaxInt64)
	for _, samples := range replicas {
		next := sort.Search(len(samples), func(index int) bool { return samples[index].time > markerNanos })
		dueNanos := findDueTime(samples, next, findMaxAge(markedSamples))
		if dueNanos >= markerNanos {
			if endNanos = max(endNanos, dueNanos+nanosPerMilli); next < len(samples) && samples[next].time <= dueNanos {
				return 0, false // If that is a marker, it decides.
			}
		}
		if index := slices.IndexFunc(samples[next:], func(other sample) bool { return !other.isMarker() }); index >= 0 {
			nextNanos = min(nextNanos, samples[next+index].time)
		}
	}
	return endNanos, endNanos < nextNanos
}

func (s *sample) isMarker() bool { return s.histogram == nil && value.IsStaleNaN(s.value) }

// listValueTimes returns the times of the samples other than staleness markers.
func listValueTimes(samples []sample) []int64 {
	times := make([]int64, 0, len(samples))
	for index := range samples {
		if !samples[index].isMarker() {
			times = append(times, samples[index].time)
		}
	}
	return times
}

// maxUnknownAge bounds the time between two samples of a replica whose earlier sample can be beyond the margin.
const maxUnknownAge = int64(block.ReplicaMargin) / 2

// findDueTime returns the time after which samples[next] is overdue, if its predecessor is a value. A replica that has
// sent only that since its start or a long outage shows no interval. It then has peerMaxAge, that of another replica.
func findDueTime(samples []sample, next int, peerMaxAge int64) (timeNanos int64) {
	if next == 0 || samples[next-1].isMarker() {
		return math.MinInt64
	}
	lastNanos, limit := samples[next-1].time, max(maxUnknownAge, peerMaxAge)
	switch maxAge := findMaxAge(samples[:next]); {
	case next > 1 && maxAge <= limit:
		return lastNanos + maxAge
	case next < len(samples) && samples[next].time <= lastNanos+limit:
		return samples[next].time
	default:
		return lastNanos + peerMaxAge
	}
}

// findMaxAge returns the nanoseconds after the last of the sorted samples within which the next is due.
func findMaxAge(samples []sample) int64 {
	if last := len(samples) - 1; last > 0 {
		return block.GetMaxScrapeInterval(samples[last].time - samples[last-1].time)
	}
	return maxUnknownAge
}

// removeFalseResets removes the samples of a counter that are below a recent one of another replica, whose clock can
// be behind. replicas has all samples of each.
func removeFalseResets(samples []sample, replicas [][]sample, isCounter bool) []sample {
	kept := samples[:min(len(samples), 1)]
	for _, current := range samples[len(kept):] {
		previous, canReset := &kept[len(kept)-1], isCounter
		if current.histogram != nil {
			canReset = current.histogram.CounterResetHint != histogram.GaugeType
		}
		if !canReset || current.replicaIndex == previous.replicaIndex ||
			!isClockSkew(previous, &current, replicas[current.replicaIndex]) {
			kept = append(kept, current)
		}
	}
	return kept
}

// isClockSkew reports whether a counter decreases from previous to current by less than half, although ownSamples, those
// of the replica of current, show no reset.
func isClockSkew(previous, current *sample, ownSamples []sample) bool {
	total := current.getTotal()
	if current.time-previous.time > maxReplicaSkew || !(previous.getTotal()/2 <= total && total < previous.getTotal()) {
		return false
	}
	end := sort.Search(len(ownSamples), func(index int) bool { return ownSamples[index].time >= current.time })
	for _, earlier := range slices.Backward(ownSamples[:end]) {
		if earlier.getTotal() > total {
			return false
		} else if earlier.time <= previous.time && !earlier.isMarker() {
			break
		}
	}
	return true
}

// getTotal returns the value of a float, or the count of a histogram.
func (s *sample) getTotal() float64 {
	if s.histogram != nil {
		return s.histogram.Count
	}
	return s.value
}
