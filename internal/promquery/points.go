package promquery

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

var staleMarker = math.Float64frombits(otlp.StaleNaN)

// pointColumns is the columns of a block of metrics. Any column can be nil.
type pointColumns struct {
	times                                                  []int64
	floats, ints, flags, startTimes, counts, sums, buckets *block.Column
	extra                                                  *block.Column
}

func newPointColumns(source *block.Block) *pointColumns {
	return &pointColumns{
		times:      source.GetTimes(),
		floats:     source.FindColumn(block.ColumnValue, block.Float),
		ints:       source.FindColumn(block.ColumnValue, block.Int),
		flags:      source.FindColumn(block.ColumnFlags, block.Int),
		startTimes: source.FindColumn(block.ColumnStartTime, block.Int),
		counts:     source.FindColumn(block.ColumnCount, block.Int),
		sums:       source.FindColumn(block.ColumnSum, block.Float),
		buckets:    source.FindColumn(block.ColumnBuckets, block.IntList),
		extra:      source.FindColumn(block.ColumnExtra, block.Bytes),
	}
}

func (p *pointColumns) getTimes(run block.SeriesRun) []int64 {
	return p.times[run.FirstRow:][:run.RowCount]
}

// cursor finds the values of ascending rows of a column in constant time.
type cursor struct {
	column *block.Column
	index  int
}

func newCursor(column *block.Column, firstRow uint32) cursor {
	index, _ := column.FindValueIndex(int(firstRow))
	return cursor{column, index}
}

// find returns the value index of row, or -1.
func (c *cursor) find(row uint32) int {
	if c.column == nil {
		return -1
	}
	rows := c.column.Rows
	if rows == nil {
		return int(row)
	}
	for c.index < len(rows) && rows[c.index] < row {
		c.index++
	}
	if c.index == len(rows) || rows[c.index] != row {
		return -1
	}
	return c.index
}

func (c *cursor) getInt(row uint32) int64 {
	if index := c.find(row); index >= 0 {
		return c.column.Ints[index]
	}
	return 0
}

// countValues returns how many rows of run have a value. c must be at its first row.
func (c *cursor) countValues(run block.SeriesRun) int {
	switch {
	case c.column == nil:
		return 0
	case c.column.Rows == nil:
		return int(run.RowCount)
	default:
		rows := c.column.Rows[c.index:]
		count, _ := slices.BinarySearch(rows[:min(len(rows), int(run.RowCount))], run.FirstRow+run.RowCount)
		return count
	}
}

// sampleExtractor converts points to the samples of outputs. Its results are valid until its next call.
type sampleExtractor struct {
	points *pointColumns

	times, values, startTimes []int64  // Values are IEEE 754 bits. startTimes is empty if all are zero.
	rows                      []uint32 // Of each sample of a componentNativeHistogram.

	timeBuffer, valueBuffer []int64
	// bucketSums has, for each row of summedRun, the sum of its first summedBucketCount buckets.
	bucketSums        []uint64
	summedRun         block.SeriesRun
	summedBucketCount int
}

// extractSamples sets the results to the samples of o in run. The value of a native histogram is its sum.
func (e *sampleExtractor) extractSamples(o *output, run block.SeriesRun) {
	var values, others cursor
	switch o.component {
	case componentValue:
		values, others = newCursor(e.points.floats, run.FirstRow), newCursor(e.points.ints, run.FirstRow)
	case componentCount:
		values = newCursor(e.points.counts, run.FirstRow)
	case componentSum, componentNativeHistogram:
		values = newCursor(e.points.sums, run.FirstRow)
	case componentBucket:
		values = newCursor(e.points.buckets, run.FirstRow)
		e.sumBuckets(values, run, o.bucketIndex+1)
	case componentQuantile, componentTargetInfo:
	}
	var startTimes cursor
	if o.family.usesStartTimes() {
		startTimes = newCursor(e.points.startTimes, run.FirstRow)
	}
	flags := newCursor(e.points.flags, run.FirstRow)
	e.startTimes, e.rows = e.startTimes[:0], e.rows[:0]
	if flags.countValues(run) == 0 && startTimes.countValues(run) == 0 && o.component != componentNativeHistogram {
		for _, source := range [...]cursor{values, others} {
			if source.countValues(run) == int(run.RowCount) {
				e.convertValues(o, run, source)
				return
			}
		}
	}
	e.times, e.values = e.timeBuffer[:0], e.valueBuffer[:0]
	for row := run.FirstRow; row < run.FirstRow+run.RowCount; row++ {
		var value float64
		index, hasValue := values.find(row), true
		switch {
		case o.component == componentTargetInfo:
			value = 1
		case o.component == componentQuantile: // As in Prometheus, a marker ends only the quantiles that it lists.
			value, hasValue = findQuantile(e.points.extra.GetRowBytes(int(row)), o.quantile)
			if flags.getInt(row)&block.FlagNoRecordedValue != 0 {
				value = staleMarker
			}
		case flags.getInt(row)&block.FlagNoRecordedValue != 0:
			value = staleMarker
		case index >= 0 && values.column.Type == block.Float:
			value = math.Float64frombits(uint64(values.column.Ints[index]))
		case index >= 0 && o.component == componentCount:
			value = float64(uint64(values.column.Ints[index]))
		case index >= 0:
			value = float64(e.bucketSums[row-run.FirstRow])
		case o.component == componentValue:
			value, hasValue = float64(others.getInt(row)), others.find(row) >= 0
		default:
			hasValue = o.component == componentNativeHistogram
		}
		if hasValue {
			e.times, e.values = append(e.times, e.points.times[row]), append(e.values, int64(math.Float64bits(value)))
			e.startTimes, e.rows = append(e.startTimes, startTimes.getInt(row)), append(e.rows, row)
		}
	}
	e.timeBuffer, e.valueBuffer = e.times, e.values
	if !slices.ContainsFunc(e.startTimes, func(startTime int64) bool { return startTime != 0 }) {
		e.startTimes = e.startTimes[:0]
	}
}

// appendHistograms appends, for each extracted sample of a componentNativeHistogram, 0 for a staleness marker, or else
// 1, the count and the extra fields.
func (e *sampleExtractor) appendHistograms(frames *pack.FrameWriter) {
	for _, row := range e.rows {
		if e.points.flags.GetRowInt(int(row))&block.FlagNoRecordedValue != 0 {
			frames.Bits = append(frames.Bits, 0)
			continue
		}
		frames.Bits = binary.AppendUvarint(append(frames.Bits, 1), uint64(e.points.counts.GetRowInt(int(row))))
		frames.Bits = wire.AppendBytes(frames.Bits, e.points.extra.GetRowBytes(int(row)))
	}
}

// convertValues is extractSamples for the common case: no flags or start times, and one column with every value.
func (e *sampleExtractor) convertValues(o *output, run block.SeriesRun, source cursor) {
	e.times = e.points.getTimes(run)
	if source.column.Type == block.Float {
		e.values = source.column.Ints[source.index:][:run.RowCount]
		return
	}
	e.valueBuffer = block.Resize(e.valueBuffer, int(run.RowCount))
	switch e.values = e.valueBuffer; o.component {
	case componentBucket:
		convertToFloats[uint64](e.values, e.bucketSums)
	case componentCount:
		convertToFloats[uint64](e.values, source.column.Ints[source.index:])
	default:
		convertToFloats[int64](e.values, source.column.Ints[source.index:])
	}
}

// convertToFloats fills floats with the IEEE 754 bits of the integers, which it interprets as Actual.
func convertToFloats[Actual, Stored int64 | uint64](floats []int64, integers []Stored) {
	for index, integer := range integers[:len(floats)] {
		floats[index] = int64(math.Float64bits(float64(Actual(integer))))
	}
}

// sumBuckets updates bucketSums. The outputs of a run come in ascending order, so each bucket is added once.
func (e *sampleExtractor) sumBuckets(buckets cursor, run block.SeriesRun, bucketCount int) {
	if run != e.summedRun || bucketCount < e.summedBucketCount {
		e.bucketSums, e.summedRun, e.summedBucketCount = block.Resize(e.bucketSums, int(run.RowCount)), run, 0
		clear(e.bucketSums)
	}
	for offset := range e.bucketSums {
		if index := buckets.find(run.FirstRow + uint32(offset)); index >= 0 {
			counts := buckets.column.GetList(index)
			for position := e.summedBucketCount; position < min(bucketCount, len(counts)); position++ {
				e.bucketSums[offset] += uint64(counts[position])
			}
		}
	}
	e.summedBucketCount = bucketCount
}

// listQuantiles returns the sorted quantiles that any summary point of run has.
func (p *pointColumns) listQuantiles(run block.SeriesRun) (quantiles []float64) {
	for row := run.FirstRow; row < run.FirstRow+run.RowCount; row++ {
		visitQuantiles(p.extra.GetRowBytes(int(row)), func(quantile, _ float64) {
			if !math.IsNaN(quantile) {
				quantiles = append(quantiles, quantile)
			}
		})
	}
	slices.Sort(quantiles)
	return slices.Compact(quantiles)
}

func findQuantile(extra []byte, quantile float64) (value float64, exists bool) {
	visitQuantiles(extra, func(candidate, candidateValue float64) {
		if candidate == quantile {
			value, exists = candidateValue, true
		}
	})
	return value, exists
}

// visitQuantiles visits the quantile_values in the extra fields of a SummaryDataPoint.
func visitQuantiles(extra []byte, visit func(quantile, value float64)) {
	for point := wire.NewMessage(extra); point.Next(); {
		if point.Tag != 6<<3|wire.Delimited {
			continue
		}
		var quantile, value float64
		for message := wire.NewMessage(point.Bytes()); message.Next(); {
			switch message.Tag {
			case 1<<3 | wire.Fixed64:
				quantile = math.Float64frombits(message.Scalar) + 0 // Adding zero turns -0 into 0.
			case 2<<3 | wire.Fixed64:
				value = math.Float64frombits(message.Scalar)
			}
		}
		visit(quantile, value)
	}
}
