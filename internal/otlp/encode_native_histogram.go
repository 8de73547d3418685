package otlp

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxEncodedBucketRange covers every float64 at the finest schema. A wider histogram is encoded at a coarser one.
const maxEncodedBucketRange = 1 << 20

// findNativeHistogram returns the remote write histogram in the block.ColumnExtra of a point, or nil, and
// its exemplars.
func findNativeHistogram(extra []byte) (result *histogram.FloatHistogram, exemplars [][]byte) {
	for message := wire.NewMessage(extra); message.Next(); {
		switch message.Tag {
		case NativeHistogramField<<3 | wire.Delimited:
			if parsed, err := ParseNativeHistogram(message.Bytes()); err == nil && parsed.Validate() == nil {
				result = parsed
			}
		case GetExemplarTag(block.ExponentialHistogram):
			exemplars = append(exemplars, message.Bytes())
		}
	}
	return result, exemplars
}

// roundCount converts a count of a float histogram. OTLP has only whole counts.
func roundCount(count float64) uint64 {
	if count > 0 {
		return uint64(min(math.Round(count), 1<<62))
	}
	return 0
}

// bucketRounder carries the rounding error of each bucket to the next, so that their sum is rounded only once.
type bucketRounder struct {
	carry      float64
	totalCount uint64
}

func (r *bucketRounder) roundBucket(count float64) uint64 {
	if !(count > 0) { // Also NaN.
		return 0
	}
	rounded := roundCount(count + r.carry)
	r.carry, r.totalCount = r.carry+(count-float64(rounded)), r.totalCount+rounded
	return rounded
}

// appendNativePoint appends the fields of an OTLP point of kind for a remote write histogram.
func (e *rowEncoder) appendNativePoint(
	series *block.Series, kind block.MetricKind, native *histogram.FloatHistogram, exemplars [][]byte,
) {
	const scaleField, zeroCountField, positiveField, negativeField, zeroThresholdField = 6, 7, 8, 9, 14
	layout := &pointLayouts[kind]
	e.appendColumn(block.ColumnStartTime, pointStartTime, wire.Fixed64)
	e.appendColumn(block.ColumnTime, pointTime, wire.Fixed64)
	e.appendColumn(block.ColumnFlags, int(layout.flags), wire.Varint)
	e.appendColumn(block.ColumnSum, distributionSum, wire.Fixed64)
	var rounder bucketRounder
	if kind == block.Histogram {
		counts := make([]uint64, len(native.CustomValues)+1)
		for buckets := native.PositiveBucketIterator(); buckets.Next(); {
			counts[buckets.At().Index] = rounder.roundBucket(buckets.At().Count)
		}
		for _, count := range counts {
			e.buffer = wire.AppendFixed64Field(e.buffer, histogramBuckets, count)
		}
		for _, bound := range native.CustomValues {
			e.buffer = wire.AppendFixed64Field(e.buffer, histogramBounds, math.Float64bits(bound))
		}
	} else {
		for max(measureRange(native.PositiveSpans), measureRange(native.NegativeSpans)) > maxEncodedBucketRange {
			if native.ReduceResolution(native.Schema-1) != nil {
				break
			}
		}
		e.buffer = wire.AppendVarintField(e.buffer, scaleField, protowire.EncodeZigZag(int64(native.Schema)))
		e.buffer = wire.AppendFixed64Field(e.buffer, zeroCountField, rounder.roundBucket(native.ZeroCount))
		e.appendDenseBuckets(positiveField, native.PositiveBucketIterator(), &rounder)
		e.appendDenseBuckets(negativeField, native.NegativeBucketIterator(), &rounder)
		e.buffer = wire.AppendFixed64Field(e.buffer, zeroThresholdField, math.Float64bits(native.ZeroThreshold))
	}
	if math.Abs(native.Count-float64(rounder.totalCount)) < 1 && native.Count != math.Trunc(native.Count) {
		e.buffer = wire.AppendFixed64Field(e.buffer, distributionCount, rounder.totalCount)
	} else {
		e.appendColumn(block.ColumnCount, distributionCount, wire.Fixed64)
	}
	for _, attribute := range series.Attributes {
		e.buffer = block.AppendKeyValue(e.buffer, int(layout.attributes), attribute.Key, attribute.Value)
	}
	for _, exemplar := range exemplars {
		e.buffer = wire.AppendDelimitedField(e.buffer, int(layout.exemplars), exemplar)
	}
}

func measureRange(spans []histogram.Span) (bucketCount int64) {
	for index, span := range spans {
		if bucketCount += int64(span.Length); index > 0 {
			bucketCount += int64(span.Offset)
		}
	}
	return bucketCount
}

// appendDenseBuckets appends an OTLP Buckets message. Its indexes are lower by one than those of Prometheus.
func (e *rowEncoder) appendDenseBuckets(number int, buckets histogram.BucketIterator[float64], rounder *bucketRounder) {
	const offsetField, countsField = 1, 2
	var firstIndex int64
	var counts []byte
	for position := int64(0); buckets.Next(); position++ {
		bucket := buckets.At()
		if position == 0 {
			firstIndex = int64(bucket.Index)
		}
		for ; position < min(int64(bucket.Index)-firstIndex, maxEncodedBucketRange); position++ {
			counts = append(counts, 0)
		}
		counts = protowire.AppendVarint(counts, rounder.roundBucket(bucket.Count))
	}
	if counts != nil {
		content := wire.AppendVarintField(nil, offsetField, protowire.EncodeZigZag(firstIndex-1))
		e.buffer = wire.AppendDelimitedField(e.buffer, number, wire.AppendDelimitedField(content, countsField, counts))
	}
}
