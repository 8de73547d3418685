package promquery

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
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
		times:  source.GetTimes(),
		floats: source.FindColumn(block.ColumnValue, block.Float), ints: source.FindColumn(block.ColumnValue, block.Int),
		flags: source.FindColumn(block.ColumnFlags, block.Int), startTimes: source.FindColumn(block.ColumnStartTime, block.Int),
		counts: source.FindColumn(block.ColumnCount, block.Int), sums: source.FindColumn(block.ColumnSum, block.Float),
		buckets: source.FindColumn(block.ColumnBuckets, block.IntList), extra: source.FindColumn(block.ColumnExtra, block.Bytes),
	}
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

// appendSamples appends the samples of o in rows. Their times are in nanoseconds.
func appendSamples(samples []sample, o *output, rows *run) []sample {
	points, series := rows.points, o.family.series
	var flags, startTimes, values, others cursor
	flags = newCursor(points.flags, rows.firstRow)
	if o.family.usesStartTimes() {
		startTimes = newCursor(points.startTimes, rows.firstRow)
	}
	switch o.component {
	case componentValue:
		values, others = newCursor(points.floats, rows.firstRow), newCursor(points.ints, rows.firstRow)
	case componentCount:
		values = newCursor(points.counts, rows.firstRow)
	case componentSum:
		values = newCursor(points.sums, rows.firstRow)
	case componentBucket:
		values = newCursor(points.buckets, rows.firstRow)
	case componentQuantile, componentNativeHistogram, componentTargetInfo:
	}
	if flags.column == nil && startTimes.column == nil {
		if extended, isAppended := appendPlainSamples(samples, o, rows, &values, &others); isAppended {
			return extended
		}
	}
	for row := rows.firstRow; row < rows.endRow; row++ {
		added := sample{time: points.times[row], startTime: startTimes.getInt(row)}
		index, hasValue := values.find(row), true
		switch {
		case o.component == componentTargetInfo:
			added.value = 1
		case flags.getInt(row)&block.FlagNoRecordedValue != 0:
			added.value = staleMarker
		case index >= 0 && values.column.Type == block.Float:
			added.value = math.Float64frombits(uint64(values.column.Ints[index]))
		case index >= 0 && o.component == componentCount:
			added.value = float64(uint64(values.column.Ints[index]))
		case index >= 0:
			added.value = o.sumBuckets(values.column.GetList(index))
		case o.component == componentValue:
			added.value, hasValue = float64(others.getInt(row)), others.find(row) >= 0
		case o.component == componentQuantile:
			hasValue = false
			visitQuantiles(points.extra.GetRowBytes(int(row)), func(quantile, value float64) {
				if quantile == o.quantile {
					added.value, hasValue = value, true
				}
			})
		case o.component == componentNativeHistogram:
			added.histogram = convertHistogram(points, int(row), series)
			hasValue = added.histogram != nil
		default:
			hasValue = false
		}
		if hasValue {
			samples = append(samples, added)
		}
	}
	return samples
}

// appendPlainSamples is appendSamples for the common case: no flags or start times, and one column with every value.
func appendPlainSamples(samples []sample, o *output, rows *run, values, others *cursor) (extended []sample, isAppended bool) {
	times := rows.points.times[rows.firstRow:rows.endRow]
	if !values.hasAllRows(rows) {
		if values = others; !values.hasAllRows(rows) {
			return samples, false
		}
	}
	extended = slices.Grow(samples, len(times))[:len(samples)+len(times)]
	for offset, timeNanos := range times {
		added := &extended[len(samples)+offset]
		added.time, added.startTime = timeNanos, 0
		switch index := values.index + offset; {
		case values.column.Type == block.Float:
			added.value = math.Float64frombits(uint64(values.column.Ints[index]))
		case o.component == componentValue:
			added.value = float64(values.column.Ints[index])
		case o.component == componentCount:
			added.value = float64(uint64(values.column.Ints[index]))
		default:
			added.value = o.sumBuckets(values.column.GetList(index))
		}
		if added.histogram != nil {
			added.histogram = nil
		}
	}
	return extended, true
}

// hasAllRows reports whether each of rows has a value. c must be at their first row.
func (c *cursor) hasAllRows(rows *run) bool {
	last := c.index + int(rows.endRow-rows.firstRow) - 1
	return c.column != nil && (c.column.Rows == nil || (last < len(c.column.Rows) && c.column.Rows[last] == rows.endRow-1))
}

// sumBuckets returns the cumulative count of the bucket of o.
func (o *output) sumBuckets(counts []int64) float64 {
	var sum uint64
	for _, count := range counts[:min(o.bucketIndex+1, len(counts))] {
		sum += uint64(count)
	}
	return float64(sum)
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

// The tags of ExponentialHistogramDataPoint and its Buckets.
const (
	tagScale         = 6<<3 | wire.Varint
	tagZeroCount     = 7<<3 | wire.Fixed64
	tagPositive      = 8<<3 | wire.Delimited
	tagNegative      = 9<<3 | wire.Delimited
	tagZeroThreshold = 14<<3 | wire.Fixed64

	tagBucketOffset   = 1<<3 | wire.Varint
	tagBucketCounts   = 2<<3 | wire.Delimited
	tagUnpackedBucket = 2<<3 | wire.Varint
)

// defaultZeroThreshold is Prometheus's for an OTLP histogram.
const defaultZeroThreshold = 1e-128

// convertHistogram returns the native histogram of an exponential histogram point, or nil if it is malformed.
func convertHistogram(points *pointColumns, row int, series *block.Series) *histogram.FloatHistogram {
	result := &histogram.FloatHistogram{
		Count: float64(uint64(points.counts.GetRowInt(row))), Sum: math.Float64frombits(uint64(points.sums.GetRowInt(row))),
		ZeroThreshold: defaultZeroThreshold,
	}
	var scale int32
	var positive, negative []byte
	for message := wire.NewMessage(points.extra.GetRowBytes(row)); message.Next(); {
		switch message.Tag {
		case otlp.NativeHistogramField<<3 | wire.Delimited:
			if series.RemoteWrite {
				result, _ = otlp.ParseNativeHistogram(message.Bytes()) // The decoder has validated it.
				return result
			}
		case tagScale:
			scale = decodeSint32(message.Scalar)
		case tagZeroCount:
			result.ZeroCount = float64(message.Scalar)
		case tagZeroThreshold:
			if threshold := math.Float64frombits(message.Scalar); threshold > 0 {
				result.ZeroThreshold = threshold
			}
		case tagPositive:
			positive = message.Bytes()
		case tagNegative:
			negative = message.Bytes()
		}
	}
	result.Schema = min(max(scale, histogram.ExponentialSchemaMin), histogram.ExponentialSchemaMax)
	result.PositiveSpans, result.PositiveBuckets = convertBuckets(positive, scale, result.Schema)
	result.NegativeSpans, result.NegativeBuckets = convertBuckets(negative, scale, result.Schema)
	return result
}

func decodeSint32(value uint64) int32 { return int32(uint32(value)>>1) ^ -int32(value&1) }

// convertBuckets converts OTLP Buckets to a schema. A bucket that is wider than the schema's widest keeps its upper bound.
func convertBuckets(encoded []byte, scale, schema int32) (spans []histogram.Span, counts []float64) {
	var index, previous int64
	for message := wire.NewMessage(encoded); message.Next(); {
		if message.Tag == tagBucketOffset {
			index = int64(decodeSint32(message.Scalar))
		}
	}
	addBucket := func(count uint64) {
		// OTLP's bucket i ends at base^(i+1), and Prometheus's at base^i. The limit exceeds the range of a float64.
		converted := (index>>max(0, scale-schema) + 1) << max(0, schema-scale)
		converted = min(max(converted, -1<<20), 1<<20)
		switch index++; {
		case count == 0:
			return
		case len(spans) > 0 && converted == previous:
			counts[len(counts)-1] += float64(count)
			return
		case len(spans) == 0:
			spans = append(spans, histogram.Span{Offset: int32(converted)})
		case converted > previous+1:
			spans = append(spans, histogram.Span{Offset: int32(converted - previous - 1)})
		}
		spans[len(spans)-1].Length++
		counts, previous = append(counts, float64(count)), converted
	}
	for message := wire.NewMessage(encoded); message.Next(); {
		switch message.Tag {
		case tagUnpackedBucket:
			addBucket(message.Scalar)
		case tagBucketCounts:
			packed := message.Bytes()
			for count, size := binary.Uvarint(packed); size > 0; count, size = binary.Uvarint(packed) {
				addBucket(count)
				packed = packed[size:]
			}
		}
	}
	return spans, counts
}
