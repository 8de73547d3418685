package promquery

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// The rate of one window depends only on the number of its samples, on the first and the last, and on those around
// each decrease. A digest divides a run into segments without a decrease, and has the ends of each. It covers all
// Prometheus series of the run, such as the buckets of a histogram. docs/formats/query-tasks.md describes the encoding.

// segment is consecutive samples of a run, in ascending milliseconds, among which no output decreases. A staleness
// marker is a segment without samples, because it can replace a sample of another segment.
type segment struct {
	sampleCount             int
	firstMillis, lastMillis int64
	// A little-endian float for each output at the first time and, if it differs, the last.
	values []byte
	source *chunk // Set by the coordinator.
}

// columnBucketDecrease has a value in each row whose histogram does not continue that of the row before.
const columnBucketDecrease = "bucket_decrease"

// markBucketDecreases returns points with columnBucketDecrease. Between unmarked rows, no sum of buckets decreases.
func markBucketDecreases(points *block.Block) *block.Block {
	buckets := points.FindColumn(block.ColumnBuckets, block.IntList)
	if buckets == nil || points.FindColumn(columnBucketDecrease, block.Int) != nil {
		return points
	}
	rows, counts := []uint32{}, newCursor(points.FindColumn(block.ColumnCount, block.Int), 0)
	var previous []int64
	var previousTotal int64
	for index := range buckets.Len() {
		row, current := uint32(buckets.GetRow(index)), buckets.GetList(index)
		total := counts.getInt(row)
		// A negative or huge term sets a high bit. Without one, no sum overflows.
		changes := total | previousTotal | (total - previousTotal)
		for position := range min(len(current), len(previous)) {
			changes |= current[position] | previous[position] | (current[position] - previous[position])
		}
		if len(current) != len(previous) || uint64(changes) > math.MaxInt64/uint64(len(current)+1) {
			rows = append(rows, row)
		}
		previous, previousTotal = current, total
	}
	result := *points
	result.Columns = slices.Concat(points.Columns,
		[]block.Column{{Name: columnBucketDecrease, Type: block.Int, Rows: rows, Ints: make([]int64, len(rows))}})
	result.SortColumns()
	return &result
}

// digestEncoder computes the digests of the runs of one block. It reuses its buffers.
type digestEncoder struct {
	extractor sampleExtractor
	decreases *block.Column
	cuts      digestCuts
	isStart   []bool // By time: whether the sample cannot continue the segment of the one before.
	times     []int64
	samples   floatBits // By output, then by time.
	segments  []byte
}

// encodeDigests returns a chunk for each run that has a sample. That of a run without a digest has no segments.
func (s *selector) encodeDigests(table *block.RunTable, points *block.Block) []byte {
	writer, e := s.newChunkWriter(table), digestEncoder{extractor: sampleExtractor{points: newPointColumns(points)}}
	e.decreases = markBucketDecreases(points).FindColumn(columnBucketDecrease, block.Int)
	e.cuts = s.cuts
	var payload, outputIndexes []byte
	s.visitDividedRuns(table, e.extractor.points, func(run block.SeriesRun, metricFamily *selectedFamily) {
		e.segments, outputIndexes = slices.Grow(e.segments[:0], 32*len(metricFamily.matching)), outputIndexes[:0]
		if e.appendSegments(run, metricFamily) && len(e.segments) == 0 {
			return
		}
		for _, o := range metricFamily.matching {
			outputIndexes = binary.AppendUvarint(outputIndexes, uint64(o.index))
		}
		payload = wire.AppendBytes(wire.AppendBytes(slices.Grow(payload[:0], cap(e.segments)), outputIndexes),
			e.segments)
		writer.addChunk(run, metricFamily.matching[0], nil, payload)
	})
	return writer.finish()
}

// appendSegments appends nothing and returns false unless the outputs of run are floats without start times that differ
// only in le, and have their samples at the same times.
func (e *digestEncoder) appendSegments(run block.SeriesRun, metricFamily *selectedFamily) bool {
	outputs := metricFamily.matching
	if metricFamily.canHaveMetadataLabels || metricFamily.hasUnsortedBounds ||
		metricFamily.series.Temporality == block.Delta ||
		outputs[0].component == componentQuantile || outputs[0].component == componentNativeHistogram {
		return false
	}
	hasReplica := metricFamily.withoutReplica != nil
	if !hasReplica && e.appendWholeHistogram(run, outputs) {
		return true
	}
	if !e.extractOutputs(run, outputs) {
		return false
	}
	count, isSplit := len(e.times), mayBeInterleaved(e.times)
	e.markSegmentStarts()
	for first, end := 0, 1; first < count; first, end = end, end+1 {
		times, isStart, endNanos := e.times, e.isStart, e.cuts.findEndNanos(e.times[first])
		for !isSplit && end < count && !isStart[end] && times[end] < endNanos &&
			(!hasReplica || e.repeatsInterval(first, end)) {
			end++
		}
		if isAbsent(e.samples.get(first)) {
			e.appendTimes(e.times[first:end], 0)
			continue
		}
		e.appendTimes(e.times[first:end], end-first)
		for _, index := range slices.Compact([]int{first, end - 1}) {
			for position := index; position < len(e.samples); position += count {
				e.segments = binary.LittleEndian.AppendUint64(e.segments, uint64(e.samples[position]))
			}
		}
	}
	return true
}

// mayBeInterleaved reports whether other runs are likely to have samples between times, as when the batches of a
// gateway spread over the shards. Each sample is then a segment, so that the segments of the series do not overlap.
func mayBeInterleaved(times []int64) bool {
	const minRegularCount, maxSplitCount = 8, 64
	if len(times) < minRegularCount || len(times) > maxSplitCount {
		return len(times) < minRegularCount
	}
	minGap, maxGap := int64(math.MaxInt64), int64(0)
	for index := 1; index < len(times); index++ {
		gap := times[index] - times[index-1]
		minGap, maxGap = min(minGap, gap), max(maxGap, gap)
	}
	return maxGap-minGap > minGap/8
}

// markSegmentStarts marks each sample that is not later than the one before, or at which an output decreases or is NaN.
func (e *digestEncoder) markSegmentStarts() {
	e.isStart = block.Resize(e.isStart, len(e.times))
	times, isStart := e.times, e.isStart
	for index := 1; index < len(times); index++ {
		isStart[index] = times[index]-times[index-1] < nanosPerMilli
	}
	for samples := e.samples; len(samples) > 0; samples = samples[len(times):] {
		previous := samples.get(0)
		for index, bits := range samples[:len(times)] {
			current := math.Float64frombits(uint64(bits))
			if !(current >= previous) {
				isStart[index] = true
			}
			previous = current
		}
	}
}

// intervalJitterDivisor bounds the relative variation of the intervals in a segment of a replica, so that its ends and
// its sample count show that it has no gap.
const intervalJitterDivisor = 128

// repeatsInterval reports whether the interval before the sample at index is that after the sample at firstIndex.
func (e *digestEncoder) repeatsInterval(firstIndex, index int) bool {
	expected, actual := e.times[firstIndex+1]-e.times[firstIndex], e.times[index]-e.times[index-1]
	return max(actual-expected, expected-actual) <= expected/intervalJitterDivisor
}

// appendTimes starts a segment.
func (e *digestEncoder) appendTimes(times []int64, sampleCount int) {
	firstMillis, lastMillis := floorMillis(times[0]), floorMillis(times[len(times)-1])
	e.segments = binary.LittleEndian.AppendUint64(binary.AppendUvarint(e.segments, uint64(sampleCount)),
		uint64(firstMillis))
	e.segments = binary.AppendUvarint(e.segments, uint64(lastMillis-firstMillis))
}

// appendDecodedSegments appends the encoded segments of a digest with outputCount outputs.
func appendDecodedSegments(segments []segment, data []byte, outputCount int) ([]segment, error) {
	reader := wire.NewReader(data)
	for len(reader.Remaining()) > 0 {
		next := segment{sampleCount: int(uint32(reader.ReadUvarint())), firstMillis: int64(reader.ReadUint64())}
		next.lastMillis = next.firstMillis + int64(reader.ReadUvarint())
		next.values = reader.ReadFixed(8 * outputCount * min(next.sampleCount, 2))
		segments = append(segments, next)
	}
	return segments, reader.Err()
}

// extractOutputs sets e.times and e.samples. It fails at a start time, and if the outputs differ in their times.
func (e *digestEncoder) extractOutputs(run block.SeriesRun, outputs []*output) bool {
	e.samples = e.samples[:0]
	for position, o := range outputs {
		if e.extractor.extractSamples(o, run); position == 0 {
			e.times = append(e.times[:0], e.extractor.times...)
		}
		if !slices.Equal(e.extractor.times, e.times) || len(e.extractor.startTimes) > 0 {
			return false
		}
		e.samples = append(e.samples, e.extractor.values...)
	}
	return true
}

// appendWholeHistogram appends the only segment of run, if outputs are buckets and it has one. It adds up the buckets
// of just two points.
func (e *digestEncoder) appendWholeHistogram(run block.SeriesRun, outputs []*output) bool {
	if outputs[0].component != componentBucket || outputs[0].family.usesStartTimes() {
		return false
	}
	points := e.extractor.points
	times, flags := points.getTimes(run), newCursor(points.flags, run.FirstRow)
	buckets, counts := newCursor(points.buckets, run.FirstRow), newCursor(points.counts, run.FirstRow)
	later := block.SeriesRun{FirstRow: run.FirstRow + 1, RowCount: run.RowCount - 1}
	decreases := newCursor(e.decreases, later.FirstRow)
	if flags.countValues(run)+decreases.countValues(later) > 0 || (len(times) > 1 && mayBeInterleaved(times)) ||
		times[len(times)-1] >= e.cuts.findEndNanos(times[0]) ||
		min(buckets.countValues(run), counts.countValues(run)) < len(times) {
		return false
	}
	for index := 1; index < len(times); index++ {
		if times[index]-times[index-1] < nanosPerMilli {
			return false
		}
	}
	e.appendTimes(times, len(times))
	for _, offset := range slices.Compact([]int{0, len(times) - 1}) {
		e.appendBuckets(outputs, buckets.column.GetList(buckets.index+offset), counts.column.Ints[counts.index+offset])
	}
	return true
}

// appendBuckets appends the values of outputs in one point.
func (e *digestEncoder) appendBuckets(outputs []*output, counts []int64, total int64) {
	sum, summedCount, data := uint64(0), 0, e.segments
	for _, o := range outputs {
		if o.component == componentCount { // The last output.
			sum, summedCount = uint64(total), len(counts)
		}
		for ; summedCount < min(o.bucketIndex+1, len(counts)); summedCount++ {
			sum += uint64(counts[summedCount])
		}
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(float64(sum)))
	}
	e.segments = data
}
