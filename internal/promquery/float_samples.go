package promquery

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/epochstore/epochstore/internal/block"
)

// floatBits is floats as frames decode them, in IEEE 754 bits.
type floatBits []int64

func (f floatBits) get(index int) float64 { return math.Float64frombits(uint64(f[index])) }

// floatSamples is the samples of a series without native histograms, in columns. It reuses its buffers.
type floatSamples struct {
	keepsStaleMarkers bool

	millis []int64 // Strictly ascending.
	values floatBits
	// failoverMillis is the result of listFailoverTimes.
	failoverMillis []int64

	timeLists []*timeList // If not empty, millis is their concatenation.
	iterator  sampleIterator

	otherReplica *floatSamples // For decodePreferredReplica.
}

// decodeSeries sets millis and values. It returns false at a native histogram, a malformed chunk, or, if
// rejectsStartTimes is true, a start time or a delta.
func (f *floatSamples) decodeSeries(series *storedSeries, rejectsStartTimes bool) bool {
	if f.failoverMillis = f.failoverMillis[:0]; series.hasReplicas() {
		if f.decodePreferredReplica(series.chunks) {
			return true
		}
	} else if f.concatenateValues(series.chunks) && f.concatenateTimes(series.chunks) {
		return true
	}
	if series.Iterator(&f.iterator); series.hasReplicas() {
		f.failoverMillis = listFailoverTimes(f.failoverMillis, f.iterator.samples)
	}
	f.millis, f.values, f.timeLists = f.millis[:0], f.values[:0], f.timeLists[:0]
	for _, current := range f.iterator.samples {
		if current.histogram != nil || (rejectsStartTimes && (current.startTime != 0 || current.isDelta)) {
			return false
		}
		if f.keepsStaleMarkers || !value.IsStaleNaN(current.value) {
			f.millis, f.values = append(f.millis, current.time),
				append(f.values, int64(math.Float64bits(current.value)))
		}
	}
	return f.iterator.err == nil
}

// decodePreferredReplica reports whether the chunks of the first replica can be concatenated, and need no other.
func (f *floatSamples) decodePreferredReplica(chunks []*chunk) bool {
	var preferred scrapeTimes
	for copies := range splitByReplica(chunks, (*chunk).getReplica) {
		if preferred.sampleCount == 0 {
			if !f.concatenateValues(copies) || !f.concatenateTimes(copies) {
				return false
			}
			preferred = f.summarizeTimes()
			continue
		}
		if f.otherReplica == nil {
			f.otherReplica = new(floatSamples)
		}
		hasFlags := slices.ContainsFunc(copies, func(source *chunk) bool {
			flags, _ := source.openPayload()
			return flags != 0
		})
		if hasFlags || !f.otherReplica.concatenateTimes(copies) || !preferred.covers(f.otherReplica.summarizeTimes()) {
			return false
		}
	}
	return true
}

func (f *floatSamples) summarizeTimes() (times scrapeTimes) {
	for _, millis := range f.millis {
		times.addSamples(millis, millis, 1)
	}
	return times
}

// concatenateValues reports whether the chunks have only floats that need no conversion.
func (f *floatSamples) concatenateValues(chunks []*chunk) bool {
	f.values = f.values[:0]
	for _, source := range chunks {
		flags, frames := source.openPayload()
		if flags != 0 || source.output.component == componentNativeHistogram ||
			source.output.family.series.Temporality == block.Delta {
			return false
		}
		start := len(f.values)
		f.values = slices.Grow(f.values, source.times.count)[:start+source.times.count]
		if frames.Read(f.values[start:]); frames.Err() != nil {
			return false
		}
	}
	return true
}

// concatenateTimes reports whether the samples of the chunks are in distinct and ascending milliseconds.
func (f *floatSamples) concatenateTimes(chunks []*chunk) bool {
	if slices.EqualFunc(f.timeLists, chunks, func(times *timeList, source *chunk) bool {
		return times == source.times
	}) {
		return true
	}
	decoder, previous := &f.iterator.decoder, int64(math.MinInt64)
	f.millis, f.timeLists = f.millis[:0], f.timeLists[:0]
	for _, source := range chunks {
		if decoder.decodeTimes(source.times) != nil {
			return false
		}
		for _, timeNanos := range decoder.times {
			millis := floorMillis(timeNanos)
			if millis <= previous {
				return false
			}
			f.millis, previous = append(f.millis, millis), millis
		}
		f.timeLists = append(f.timeLists, source.times)
	}
	return true
}
