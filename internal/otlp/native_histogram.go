package otlp

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// NativeHistogramField is the number of a private field in the block.ColumnExtra of a remote write histogram. It holds
// the prompb.Histogram without its timestamps, because OTLP has no form for float counts, custom buckets or reset
// hints.
const NativeHistogramField = 1000

// The field numbers of the timestamps of a remote write Histogram. The other fields are equal in both versions.
const (
	nativeHistogramTime      = 15
	nativeHistogramStartTime = 17
)

func (d *decoder) decodeNativeHistogram(data []byte) {
	var timeMillis, startMillis int64
	var fieldStart int
	d.extra, fieldStart = wire.BeginDelimitedField(d.extra, NativeHistogramField)
	message := wire.NewMessage(data)
	for message.Next() {
		switch message.Tag {
		case nativeHistogramTime<<3 | wire.Varint:
			timeMillis = int64(message.Scalar)
		case nativeHistogramStartTime<<3 | wire.Varint:
			startMillis = int64(message.Scalar)
		default:
			d.extra = append(d.extra, message.Raw()...)
		}
	}
	// Unmarshal expands each byte of a packed varint to at most 8 bytes, and the conversion copies them.
	if d.chargeBytes(16 * len(data)); d.err != nil {
		return
	}
	parsedHistogram, err := ParseNativeHistogram(d.extra[fieldStart:])
	if err != nil || message.IsMalformed() {
		d.rejectMalformed("Histogram")
		d.countRejection()
		return
	}
	d.extra = wire.EndDelimitedField(d.extra, fieldStart)
	isStale := math.Float64bits(parsedHistogram.Sum) == StaleNaN
	if err := parsedHistogram.Validate(); err != nil && !isStale {
		d.reject("metric=%.200q has an invalid native histogram: %v", d.metric.descriptor.Name, err)
	}
	if d.beginSample(block.ExponentialHistogram, convertMillis(timeMillis), convertMillis(startMillis), isStale) {
		count := int64(0)
		if parsedHistogram.Count > 0 { // False for NaN, whose conversion to an integer depends on the processor.
			count = int64(min(math.Round(parsedHistogram.Count), 1<<62))
		}
		d.writeInt(block.FieldCount, count)
		d.records.AppendNumber(block.FieldSum, block.Float, int64(math.Float64bits(parsedHistogram.Sum)))
		d.counts.histogramCount++
		d.endRow()
	}
}

// ParseNativeHistogram returns the histogram in the contents of a NativeHistogramField.
func ParseNativeHistogram(data []byte) (*histogram.FloatHistogram, error) {
	var message prompb.Histogram
	if err := message.Unmarshal(data); err != nil {
		return nil, err
	}
	return message.ToFloatHistogram(), nil
}
