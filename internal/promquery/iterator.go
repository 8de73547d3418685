package promquery

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/epochstore/epochstore/internal/block"
)

type sample struct {
	time, startTime int64
	value           float64
	histogram       *histogram.FloatHistogram // Nil for a float sample.
	isDelta         bool
	replicaIndex    uint16 // Only in a result of mergeReplicas.
}

// Iterator implements storage.Series.
func (s *storedSeries) Iterator(buffer chunkenc.Iterator) chunkenc.Iterator {
	iterator := resetIterator(buffer)
	samples, hasHistograms, hasReplicas := iterator.samples, false, s.hasReplicas()
	if hasReplicas {
		samples, iterator.err = s.mergeReplicas(&iterator.decoder, samples)
	}
	for _, source := range s.chunks {
		iterator.hasDeltas = iterator.hasDeltas || source.output.family.series.Temporality == block.Delta
		hasHistograms = hasHistograms || source.output.component == componentNativeHistogram
		if !hasReplicas {
			samples, iterator.err = iterator.decoder.appendSamples(samples, source)
		}
		if iterator.err != nil {
			return iterator
		}
	}
	for index := 1; index < len(samples); index++ {
		if samples[index-1].time >= samples[index].time {
			slices.SortFunc(samples, compareSamples)
			break
		}
	}
	if iterator.coincidentDeltas = nil; iterator.hasDeltas {
		iterator.coincidentDeltas = findCoincidentDeltas(samples)
	}
	var conflictCount int64
	iterator.samples, conflictCount = mergeMilliseconds(samples)
	if conflictCount > 0 && !s.hasCountedConflicts {
		s.hasCountedConflicts = true // An expression that turns out not to be streamed reads a series again.
		s.reader.conflictCount.Add(conflictCount)
	}
	if hasHistograms {
		setCounterResetHints(iterator.samples)
	}
	return iterator
}

// compareSamples is a total order by time, in which the last sample of each millisecond is the one to keep.
func compareSamples(a, b sample) int {
	if a.time != b.time {
		return cmp.Compare(a.time, b.time)
	}
	if order := cmp.Compare(a.getPrecedence(), b.getPrecedence()); order != 0 {
		return order
	}
	if a.histogram != nil && !a.histogram.Equals(b.histogram) {
		return cmp.Or(cmp.Compare(a.histogram.Count, b.histogram.Count), cmp.Compare(a.histogram.Sum, b.histogram.Sum),
			strings.Compare(a.histogram.TestExpression(), b.histogram.TestExpression()))
	}
	if a.histogram != nil && a.histogram.CounterResetHint != b.histogram.CounterResetHint {
		return cmp.Compare(a.histogram.CounterResetHint, b.histogram.CounterResetHint)
	}
	return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(math.Float64bits(b.value), math.Float64bits(a.value)),
		cmp.Compare(a.startTime, b.startTime))
}

const floatDeltaPrecedence, histogramDeltaPrecedence = 1, 3

// getPrecedence ranks a staleness marker below a float, a float below a histogram, and a delta below other samples of
// its type.
func (s *sample) getPrecedence() (precedence int) {
	switch {
	case s.histogram != nil:
		precedence = histogramDeltaPrecedence
	case value.IsStaleNaN(s.value):
		return 0
	default:
		precedence = floatDeltaPrecedence
	}
	if !s.isDelta {
		precedence++
	}
	return precedence
}

// mergeMilliseconds converts sorted samples to milliseconds and keeps one per millisecond: the sum of deltas, or else
// the last. It also returns the number of samples that it replaced with a different value.
func mergeMilliseconds(samples []sample) (result []sample, conflictCount int64) {
	count := 0
	for _, current := range samples {
		current.time, current.startTime = floorMillis(current.time), floorMillis(current.startTime)
		if count == 0 || samples[count-1].time != current.time {
			samples[count] = current
			count++
			continue
		}
		previous := &samples[count-1]
		if current.isDelta && previous.isDelta && previous.startTime != 0 { // Their sum covers the longer interval.
			current.startTime = min(cmp.Or(current.startTime, previous.startTime), previous.startTime)
		}
		switch precedence := current.getPrecedence(); {
		case precedence != previous.getPrecedence():
			conflictCount++
		case precedence == floatDeltaPrecedence:
			current.value += previous.value
		case precedence == histogramDeltaPrecedence:
			if sum, _, _, err := current.histogram.Add(previous.histogram); err == nil {
				current.histogram = sum
			}
		case math.Float64bits(current.value) != math.Float64bits(previous.value) ||
			(current.histogram != nil && !current.histogram.Equals(previous.histogram)):
			conflictCount++
		}
		*previous = current
	}
	return samples[:count], conflictCount
}

// setCounterResetHints derives the hints of counter histograms from the stored samples, as Prometheus's own storage
// does. A sender's "no reset" refers to its previous sample, which need not be the previous one here.
func setCounterResetHints(samples []sample) {
	var previous *histogram.FloatHistogram
	for _, current := range samples {
		if counter := current.histogram; counter != nil && counter.CounterResetHint != histogram.GaugeType {
			isReset := counter.CounterResetHint == histogram.CounterReset
			counter.CounterResetHint = histogram.UnknownCounterReset
			if !isReset && previous != nil && previous.CounterResetHint != histogram.GaugeType &&
				!counter.DetectReset(previous) {
				counter.CounterResetHint = histogram.NotCounterReset
			}
		}
		previous = current.histogram
	}
}

// unixMillis keeps go vet from taking sampleIterator.Seek for a faulty io.Seeker.
type unixMillis = int64

// sampleIterator implements chunkenc.Iterator over samples with times in milliseconds.
type sampleIterator struct {
	samples []sample
	// coincidentDeltas is the result of findCoincidentDeltas.
	coincidentDeltas map[int64][]sample
	index            int
	decoder          sampleDecoder
	err              error

	hasDeltas bool
	// yieldContext is set for a smoothed selector, whose steps each read all earlier samples and call no hook.
	yieldContext context.Context
	callCount    int
}

// yieldPeriodically is called by a method for each value type, and so in every step.
func (i *sampleIterator) yieldPeriodically() {
	const callsPerYield = 32
	if i.callCount++; i.yieldContext != nil && i.callCount%callsPerYield == 0 {
		yieldInEngine(i.yieldContext)
	}
}

// resetIterator returns an iterator without samples, with the buffer of reused if possible.
func resetIterator(buffer chunkenc.Iterator) *sampleIterator {
	iterator, isReusable := buffer.(*sampleIterator)
	if !isReusable {
		iterator = &sampleIterator{}
	}
	iterator.samples, iterator.index, iterator.err = iterator.samples[:0], -1, nil
	iterator.hasDeltas, iterator.yieldContext = false, nil
	return iterator
}

func (i *sampleIterator) getValueType() chunkenc.ValueType {
	switch {
	case i.index >= len(i.samples):
		return chunkenc.ValNone
	case i.samples[i.index].histogram != nil:
		return chunkenc.ValFloatHistogram
	default:
		return chunkenc.ValFloat
	}
}

func (i *sampleIterator) Next() chunkenc.ValueType {
	i.index++
	return i.getValueType()
}

func (i *sampleIterator) Seek(timeMillis unixMillis) chunkenc.ValueType {
	for i.index = max(i.index, 0); i.index < len(i.samples) && i.samples[i.index].time < timeMillis; {
		i.index++
	}
	return i.getValueType()
}

func (i *sampleIterator) At() (int64, float64) {
	i.yieldPeriodically()
	return i.samples[i.index].time, i.samples[i.index].value
}

func (i *sampleIterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("AtHistogram was called on an iterator that never returns ValHistogram")
}

func (i *sampleIterator) AtFloatHistogram(buffer *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	current := &i.samples[i.index]
	if buffer == nil {
		return current.time, current.histogram.Copy()
	}
	current.histogram.CopyTo(buffer)
	return current.time, buffer
}

func (i *sampleIterator) AtT() int64 {
	i.yieldPeriodically()
	return i.samples[i.index].time
}

func (i *sampleIterator) AtST() int64 { return i.samples[i.index].startTime }

func (i *sampleIterator) Err() error {
	i.yieldPeriodically()
	return i.err
}
