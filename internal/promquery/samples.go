package promquery

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
)

// The first byte of the payload of a chunk of samples.
const (
	withoutStartTimes = iota
	withStartTimes
)

// encodeSamples returns a chunk for each matching Prometheus series of each run. Its frames have the values, then any
// start times, and then the result of appendHistograms for a native histogram.
func (s *selector) encodeSamples(table *block.RunTable, points *block.Block) []byte {
	writer, extractor := newChunkWriter(table), sampleExtractor{points: newPointColumns(points)}
	var frames pack.FrameWriter
	var payload []byte
	var previous block.SeriesRun
	s.visitRuns(table, func(run block.SeriesRun, selected *selectedFamily) {
		if selected.family == targetInfoFamily {
			if run.Resource == previous.Resource && slices.Equal(extractor.points.getTimes(run), extractor.points.getTimes(previous)) {
				return
			}
			previous = run
		}
		for _, o := range s.listOutputs(run, selected, extractor.points) {
			if extractor.extractSamples(o, run); len(extractor.times) == 0 {
				continue
			}
			frames.Reset()
			frames.AppendFloats(extractor.values)
			frames.AppendInts(extractor.startTimes)
			if o.component == componentNativeHistogram {
				extractor.appendHistograms(&frames)
			}
			payload = append(payload[:0], byte(min(len(extractor.startTimes), withStartTimes)))
			payload = appendFrames(payload, &frames)
			writer.addChunk(run, o, extractor.times, payload)
		}
	})
	return writer.finish()
}

// sampleDecoder reverses encodeSamples. It reuses its buffers.
type sampleDecoder struct {
	decodedTimes       *timeList // Of times and millis.
	times, millis      []int64
	isAscending        bool // Strictly, in millis.
	values, startTimes []int64
}

// decodeChunk sets the buffers, and returns the frames after the values and start times.
func (d *sampleDecoder) decodeChunk(source *chunk) (pack.FrameReader, error) {
	if d.decodedTimes != source.times {
		frames := openFrames(source.times.frames)
		d.times, d.millis, d.isAscending = pack.Resize(d.times, source.times.count), pack.Resize(d.millis, source.times.count), true
		if frames.Read(d.times); frames.Err() != nil {
			d.decodedTimes = nil
			return frames, frames.Err()
		}
		previous := int64(math.MinInt64)
		for index, timeNanos := range d.times {
			millis := floorMillis(timeNanos)
			d.millis[index], d.isAscending, previous = millis, d.isAscending && millis > previous, millis
		}
		d.decodedTimes = source.times
	}
	frames := openFrames(source.payload[min(1, len(source.payload)):])
	d.values, d.startTimes = pack.Resize(d.values, len(d.times)), d.startTimes[:0]
	if frames.Read(d.values); frames.Err() == nil && source.payload[0] == withStartTimes {
		d.startTimes = pack.Resize(d.startTimes, len(d.times))
		frames.Read(d.startTimes)
	}
	return frames, frames.Err()
}

// appendSamples appends the samples of a chunk. Their times are in nanoseconds.
func (d *sampleDecoder) appendSamples(samples []sample, source *chunk) ([]sample, error) {
	frames, err := d.decodeChunk(source)
	if err != nil {
		return samples, err
	}
	start := len(samples)
	samples = slices.Grow(samples, len(d.times))[:start+len(d.times)]
	added := samples[start:]
	for index, timeNanos := range d.times {
		current := &added[index]
		current.time, current.startTime, current.value = timeNanos, 0, math.Float64frombits(uint64(d.values[index]))
		if current.histogram != nil { // An unconditional store would need a write barrier.
			current.histogram = nil
		}
	}
	for index, startTime := range d.startTimes {
		added[index].startTime = startTime
	}
	if source.output.component != componentNativeHistogram {
		return samples, nil
	}
	samples = samples[:start]
	for _, current := range added {
		if isHistogram := frames.Bits.ReadUvarint() != 0; isHistogram {
			current.histogram = convertHistogram(frames.Bits.ReadUvarint(), current.value, frames.Bits.ReadBytes(), source.output.family.series)
			if current.value = 0; current.histogram == nil {
				continue
			}
		}
		samples = append(samples, current)
	}
	return samples, frames.Err()
}

// appendPlainPoints is the Iterator of series for the common case: floats without start times, in distinct and
// ascending milliseconds. It omits staleness markers, and reports false for any other series.
func (d *sampleDecoder) appendPlainPoints(points []promql.FPoint, series *storedSeries) (extended []promql.FPoint, isPlain bool) {
	lastMillis := int64(math.MinInt64)
	for _, source := range series.chunks {
		if source.output.component == componentNativeHistogram || source.output.family.series.Temporality == block.Delta {
			return points, false
		}
		if _, err := d.decodeChunk(source); err != nil || len(d.startTimes) > 0 || !d.isAscending || d.millis[0] <= lastMillis {
			return points, false
		}
		points, lastMillis = slices.Grow(points, len(d.millis)), d.millis[len(d.millis)-1]
		for index, bits := range d.values {
			if uint64(bits) != value.StaleNaN {
				points = append(points, promql.FPoint{T: d.millis[index], F: math.Float64frombits(uint64(bits))})
			}
		}
	}
	return points, true
}

// compareFirstTimes orders the chunks of a series so that its samples are usually sorted.
func compareFirstTimes(a, b *chunk) int {
	if a.times == nil || b.times == nil {
		return 0
	}
	return cmp.Compare(a.times.first, b.times.first)
}
