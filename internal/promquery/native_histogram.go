package promquery

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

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
func convertHistogram(count uint64, sum float64, extra []byte, series *block.Series) *histogram.FloatHistogram {
	result := &histogram.FloatHistogram{Count: float64(count), Sum: sum, ZeroThreshold: defaultZeroThreshold}
	var scale int32
	var positive, negative []byte
	for message := wire.NewMessage(extra); message.Next(); {
		switch message.Tag {
		case otlp.NativeHistogramField<<3 | wire.Delimited:
			if series.RemoteWrite {
				result, _ = otlp.ParseNativeHistogram(message.Bytes()) // The decoder has validated it.
				if result != nil && math.IsNaN(result.ZeroThreshold) { // An addition would never end.
					result.ZeroThreshold = 0
				}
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
	if series.Temporality == block.Delta {
		result.CounterResetHint = histogram.GaugeType
	}
	result.Schema = min(max(scale, histogram.ExponentialSchemaMin), histogram.ExponentialSchemaMax)
	result.PositiveSpans, result.PositiveBuckets = convertBuckets(positive, scale, result.Schema)
	result.NegativeSpans, result.NegativeBuckets = convertBuckets(negative, scale, result.Schema)
	return result
}

func decodeSint32(value uint64) int32 { return int32(uint32(value)>>1) ^ -int32(value&1) }

// convertBuckets converts OTLP Buckets to a schema. A bucket that is wider than the schema's widest keeps its upper
// bound.
func convertBuckets(data []byte, scale, schema int32) (spans []histogram.Span, counts []float64) {
	var index, previous int64
	for message := wire.NewMessage(data); message.Next(); {
		if message.Tag == tagBucketOffset {
			index = int64(decodeSint32(message.Scalar))
		}
	}
	addBucket := func(count uint64) {
		// OTLP's bucket i ends at base^(i+1), and Prometheus's at base^i. The limit exceeds the range of a float64.
		result := (index>>max(0, scale-schema) + 1) << max(0, schema-scale)
		result = min(max(result, -1<<20), 1<<20)
		switch index++; {
		case count == 0:
			return
		case len(spans) > 0 && result == previous:
			counts[len(counts)-1] += float64(count)
			return
		case len(spans) == 0:
			spans = append(spans, histogram.Span{Offset: int32(result)})
		case result > previous+1:
			spans = append(spans, histogram.Span{Offset: int32(result - previous - 1)})
		}
		spans[len(spans)-1].Length++
		counts, previous = append(counts, float64(count)), result
	}
	for message := wire.NewMessage(data); message.Next(); {
		switch message.Tag {
		case tagUnpackedBucket:
			addBucket(message.Scalar)
		case tagBucketCounts:
			packedBytes := message.Bytes()
			for count, size := binary.Uvarint(packedBytes); size > 0; count, size = binary.Uvarint(packedBytes) {
				addBucket(count)
				packedBytes = packedBytes[size:]
			}
		}
	}
	return spans, counts
}
