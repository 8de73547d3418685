package promquery

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// The bits of the first byte of the payload of a chunk of samples.
const (
	hasStartTimes = 1 << iota
	hasStaleMarkers
)

// encodeSamples returns a chunk for each matching Prometheus series of each run. Its frames have the values, then any
// start times, and then the result of appendHistograms for a native histogram.
func (s *selector) encodeSamples(table *block.RunTable, points *block.Block) []byte {
	writer := s.newChunkWriter(table)
	extractor := sampleExtractor{points: newPointColumns(points)}
	var frames pack.FrameWriter
	var payload []byte
	var previous block.SeriesRun
	s.visitDividedRuns(table, extractor.points, func(run block.SeriesRun, metricFamily *selectedFamily) {
		if metricFamily.family == targetInfoFamily {
			if run.Resource == previous.Resource &&
				slices.Equal(extractor.points.getTimes(run), extractor.points.getTimes(previous)) {
				return
			}
			previous = run
		}
		for _, o := range s.listOutputs(run, metricFamily, extractor.points) {
			if extractor.extractSamples(o, run); len(extractor.times) == 0 {
				continue
			}
			frames.Reset()
			frames.AppendFloats(extractor.values)
			frames.AppendInts(extractor.startTimes)
			if o.component == componentNativeHistogram {
				extractor.appendHistograms(&frames)
			}
			var flags byte
			if len(extractor.startTimes) > 0 {
				flags |= hasStartTimes
			}
			if slices.Contains(extractor.values, int64(otlp.StaleNaN)) {
				flags |= hasStaleMarkers
			}
			payload = appendFrames(append(payload[:0], flags), &frames)
			writer.addChunk(run, o, extractor.times, payload)
		}
	})
	return writer.finish()
}

// sampleDecoder reverses encodeSamples. It reuses its buffers.
type sampleDecoder struct {
	replicaBuffers [][]sample // For mergeReplicas.

	decodedTimes              *timeList // Of times.
	times, values, startTimes []int64
}

// decodeTimes sets d.times.
func (d *sampleDecoder) decodeTimes(source *timeList) error {
	if d.decodedTimes == source {
		return nil
	}
	frames := openFrames(source.frames)
	d.times, d.decodedTimes = block.Resize(d.times, source.count), nil
	if frames.Read(d.times); frames.Err() == nil {
		d.decodedTimes = source
	}
	return frames.Err()
}

// openPayload returns the flags and the frames of a chunk of samples.
func (c *chunk) openPayload() (flags byte, frames pack.FrameReader) {
	if len(c.payload) == 0 {
		return 0, frames // Any read fails.
	}
	return c.payload[0], openFrames(c.payload[1:])
}

// decodeColumns sets d.times, d.values and d.startTimes, and returns the result of appendHistograms.
func (d *sampleDecoder) decodeColumns(source *chunk) (histograms wire.Reader, err error) {
	flags, frames := source.openPayload()
	d.values, d.startTimes = block.Resize(d.values, source.times.count), d.startTimes[:0]
	if frames.Read(d.values); flags&hasStartTimes != 0 {
		d.startTimes = block.Resize(d.startTimes, source.times.count)
		frames.Read(d.startTimes)
	}
	return frames.Bits, cmp.Or(frames.Err(), d.decodeTimes(source.times))
}

// appendSamples appends the samples of a chunk. Their times are in nanoseconds.
func (d *sampleDecoder) appendSamples(samples []sample, source *chunk) ([]sample, error) {
	histograms, err := d.decodeColumns(source)
	if err != nil {
		return samples, err
	}
	start := len(samples)
	samples = slices.Grow(samples, len(d.times))[:start+len(d.times)]
	newSamples, isDelta := samples[start:], source.output.family.series.Temporality == block.Delta
	for index, timeNanos := range d.times {
		current := &newSamples[index]
		current.time, current.startTime, current.value = timeNanos, 0, math.Float64frombits(uint64(d.values[index]))
		current.isDelta = isDelta
		if current.histogram != nil { // An unconditional store would need a write barrier.
			current.histogram = nil
		}
	}
	for index, startTime := range d.startTimes {
		newSamples[index].startTime = startTime
	}
	if source.output.component != componentNativeHistogram {
		return samples, nil
	}
	samples = samples[:start]
	for _, current := range newSamples {
		if isHistogram := histograms.ReadUvarint() != 0; isHistogram {
			current.histogram = convertHistogram(histograms.ReadUvarint(), current.value, histograms.ReadBytes(),
				source.output.family.series)
			current.value = 0
			if current.histogram == nil {
				continue
			}
		}
		samples = append(samples, current)
	}
	return samples, histograms.Err()
}

// compareFirstTimes orders the chunks of a series so that its samples are usually sorted.
func compareFirstTimes(a, b *chunk) int {
	if a.times == nil || b.times == nil {
		return 0
	}
	return cmp.Compare(a.times.first, b.times.first)
}
