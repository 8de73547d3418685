package promquery

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/epochstore/epochstore/internal/block"
)

// maxReplicaSkew bounds the difference between the times that two replicas give to one value of a counter.
const maxReplicaSkew = int64(time.Minute)

// hasReplicas reports whether the chunks of s come from several redundant Prometheus servers.
func (s *storedSeries) hasReplicas() bool {
	return slices.ContainsFunc(s.chunks[1:], func(other *chunk) bool {
		return other.output.family.replica != s.chunks[0].output.family.replica
	})
}

// mergeReplicas returns one sample for each scrape interval in which any replica has one, with times in nanoseconds.
func (s *storedSeries) mergeReplicas(decoder *sampleDecoder) (merged []sample, err error) {
	samplesByName := map[string][]sample{}
	for _, source := range s.chunks {
		name := source.output.family.replica
		if samplesByName[name], err = decoder.appendSamples(samplesByName[name], source); err != nil {
			return nil, err
		}
	}
	var replicas [][]sample
	for index, name := range slices.Sorted(maps.Keys(samplesByName)) {
		samples := samplesByName[name]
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
	merged = removeFalseResets(merged, slices.ContainsFunc(s.chunks, func(source *chunk) bool {
		return source.output.family.series.Monotonic
	}))
	// A replica that fails to scrape a target sends a marker too, so only that of the last one ends the series.
	for _, samples := range replicas {
		for _, current := range samples {
			if current.isMarker() &&
				!slices.ContainsFunc(replicas, func(other []sample) bool { return isCurrentAt(other, current.time) }) {
				merged = append(merged, current)
			}
		}
	}
	return merged, nil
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

// isCurrentAt reports whether the last of the sorted samples up to timeNanos is a value whose successor is not overdue.
func isCurrentAt(samples []sample, timeNanos int64) bool {
	last := sort.Search(len(samples), func(index int) bool { return samples[index].time > timeNanos }) - 1
	return last >= 0 && !samples[last].isMarker() &&
		(last == 0 || timeNanos-samples[last].time <= (samples[last].time-samples[last-1].time)*3/2)
}

// removeFalseResets removes the samples of a counter that are below a recent one of another replica, whose clock can
// be behind.
func removeFalseResets(samples []sample, isCounter bool) []sample {
	kept := samples[:min(len(samples), 1)]
	for _, current := range samples[len(kept):] {
		previous := &kept[len(kept)-1]
		isDecrease := isCounter && current.value < previous.value
		if current.histogram != nil && previous.histogram != nil {
			isDecrease = current.histogram.CounterResetHint != histogram.GaugeType &&
				current.histogram.Count < previous.histogram.Count
		}
		if !isDecrease || current.replicaIndex == previous.replicaIndex || current.time-previous.time > maxReplicaSkew {
			kept = append(kept, current)
		}
	}
	return kept
}
