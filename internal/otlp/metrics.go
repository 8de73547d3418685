package otlp

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// The field numbers of Metric, of its data messages such as Sum, and of the data points.
const (
	metricName        = 1
	metricDescription = 2
	metricUnit        = 3
	metricMetadata    = 12

	dataPoints      = 1
	dataTemporality = 2
	dataMonotonic   = 3

	pointStartTime    = 2
	pointTime         = 3
	numberDouble      = 4
	numberInt         = 6
	distributionCount = 4
	distributionSum   = 5
	histogramBuckets  = 6
	histogramBounds   = 7
	exponentialScale  = 6
)

// The range of scales of an exponential histogram that OpenTelemetry defines.
const (
	minExponentialScale = -10
	maxExponentialScale = 20
)

// pointLayout has the field numbers that differ between metric kinds. Zero means that the kind lacks the field.
type pointLayout struct {
	schema                                       *messageSchema
	data, attributes, flags, exemplars, min, max uint64
	lastDataField                                uint64
}

var pointLayouts = [...]pointLayout{
	block.Gauge: {schema: numberPointSchema, data: 5, attributes: 7, flags: 8, exemplars: 5, lastDataField: 1},
	block.Sum:   {schema: numberPointSchema, data: 7, attributes: 7, flags: 8, exemplars: 5, lastDataField: 3},
	block.Histogram: {
		schema: histogramPointSchema, data: 9, attributes: 9, flags: 10, exemplars: 8, min: 11, max: 12,
		lastDataField: 2,
	},
	block.ExponentialHistogram: {
		schema: exponentialPointSchema, data: 10, attributes: 1, flags: 10, exemplars: 11, min: 12, max: 13,
		lastDataField: 2,
	},
	block.Summary: {schema: summaryPointSchema, data: 11, attributes: 7, flags: 8, lastDataField: 1},
}

// GetExemplarTag returns the tag of the exemplars in the block.ColumnExtra of a point. No field has that of a summary.
func GetExemplarTag(kind block.MetricKind) uint64 {
	return pointLayouts[kind].exemplars<<3 | wire.Delimited
}

type metricState struct {
	descriptor block.Descriptor
	encoded    []byte // The encoded descriptor.
	extra      []byte
	hasSubject bool   // See decoder.hasSubject.
	bounds     []byte // Of the current point, as little-endian doubles.
	buckets    []byte // Of the current point, as little-endian integers.
}

func (d *decoder) decodeMetric(metric []byte) {
	state := &d.metric
	state.descriptor, state.extra = block.Descriptor{}, state.extra[:0]
	var data []byte
	var unknownField uint64 // The number of one that can be the data.
	isForeign := false
	message := wire.NewMessage(metric)
	for message.Next() {
		switch message.Tag {
		case metricName<<3 | wire.Delimited:
			state.descriptor.Name = message.Bytes()
		case metricDescription<<3 | wire.Delimited:
			state.descriptor.Description = message.Bytes()
		case metricUnit<<3 | wire.Delimited:
			state.descriptor.Unit = message.Bytes()
		default:
			kind := slices.IndexFunc(pointLayouts[:], func(layout pointLayout) bool {
				return message.Tag == layout.data<<3|wire.Delimited
			})
			switch {
			case kind < 0:
				isForeign = isForeign || isLogTime(message.Tag) || message.Tag == spanEndTime<<3|wire.Fixed64
				if d.validateField(metricSchema, &message, 0) == nil && message.Tag&7 == wire.Delimited &&
					message.Scalar > 0 {
					unknownField = message.Tag >> 3
				}
				state.extra = append(state.extra, message.Raw()...)
			case data != nil && state.descriptor.Kind == block.MetricKind(kind):
				data = append(data, message.Bytes()...) // Protobuf merges repetitions. Bytes has no spare capacity.
			default:
				state.descriptor.Kind, data = block.MetricKind(kind), message.Bytes()
			}
		}
	}
	d.countForeignItem(isForeign)
	d.checkSyntax(&message, "Metric")
	d.parseMetricData(data)
	if len(state.descriptor.Name) == 0 {
		d.reject("a Metric has an empty name")
		d.hasUncountedRejection = d.hasUncountedRejection || len(metric) > 0 // It can be a log record without a time.
	}
	if data == nil && unknownField != 0 {
		d.reject("metric=%.200q has field=%d in place of a known data type", state.descriptor.Name, unknownField)
		d.hasUncountedRejection = true
	}
	layout := &pointLayouts[state.descriptor.Kind]
	state.extra = d.appendUnknownFields(state.extra, int(layout.data), data, layout.lastDataField)
	state.descriptor.Extra, state.hasSubject = state.extra, d.hasSubject(block.GetOriginService(d.origin))
	state.encoded = state.descriptor.AppendEncoded(state.encoded[:0])

	isRejected := d.isRejected
	for message = wire.NewMessage(data); d.err == nil && message.Next(); {
		if message.Tag != dataPoints<<3|wire.Delimited {
			continue
		}
		d.isRejected, d.attributes, d.extra = isRejected, d.attributes[:0], d.extra[:0]
		if state.descriptor.Kind <= block.Sum {
			d.decodeNumberPoint(message.Bytes())
		} else {
			d.decodeDistributionPoint(message.Bytes())
		}
	}
}

// parseMetricData reads the temporality and monotonicity, which usually follow the points.
func (d *decoder) parseMetricData(data []byte) {
	descriptor := &d.metric.descriptor
	var temporality uint64
	message := wire.NewMessage(data)
	for message.Next() {
		switch {
		case message.Tag == dataTemporality<<3|wire.Varint && descriptor.Kind != block.Gauge &&
			descriptor.Kind != block.Summary:
			temporality = message.Scalar
		case message.Tag == dataMonotonic<<3|wire.Varint && descriptor.Kind == block.Sum:
			descriptor.Monotonic = message.Scalar != 0
		}
	}
	d.checkSyntax(&message, "Metric data")
	descriptor.Temporality = block.Temporality(temporality)
	if temporality > uint64(block.Cumulative) {
		d.reject("metric=%.200q has unknown aggregation_temporality=%d", descriptor.Name, int32(temporality))
	}
}

func (d *decoder) decodeNumberPoint(point []byte) {
	const attributesField, flagsField = 7, 8
	var startTime, timeNanos, flags int64
	value := scalar{valueType: block.Nested}
	message := wire.NewMessage(point)
	for message.Next() {
		switch message.Tag {
		case attributesField<<3 | wire.Delimited:
			d.parseAttribute(message.Bytes())
		case pointStartTime<<3 | wire.Fixed64:
			startTime = int64(message.Scalar)
		case pointTime<<3 | wire.Fixed64:
			timeNanos = int64(message.Scalar)
		case numberDouble<<3 | wire.Fixed64:
			value.valueType, value.bits = block.Float, int64(message.Scalar)
		case numberInt<<3 | wire.Fixed64:
			value.valueType, value.bits = block.Int, int64(message.Scalar)
		case flagsField<<3 | wire.Varint:
			flags = int64(uint32(message.Scalar))
		default:
			d.keepExtraField(numberPointSchema, &message)
		}
	}
	d.checkSyntax(&message, "NumberDataPoint")
	hasValue := value.valueType != block.Nested
	if !hasValue && flags&block.FlagNoRecordedValue == 0 {
		d.reject("a point of metric=%.200q has neither as_double nor as_int", d.metric.descriptor.Name)
	}
	if d.beginPoint(timeNanos, startTime, flags, nil) {
		if hasValue {
			d.writeValue(block.FieldValue, &value)
		}
		d.endRow()
	}
}

// decodeDistributionPoint decodes a point of a histogram, an exponential histogram or a summary.
func (d *decoder) decodeDistributionPoint(point []byte) {
	state := &d.metric
	kind := state.descriptor.Kind
	layout := &pointLayouts[kind]
	state.bounds, state.buckets = state.bounds[:0], state.buckets[:0]
	var startTime, timeNanos, flags, count, sum, minimum, maximum int64
	hasSum, hasMinimum, hasMaximum := kind == block.Summary, false, false
	message := wire.NewMessage(point)
	for message.Next() {
		switch tag := message.Tag; {
		case tag == layout.attributes<<3|wire.Delimited:
			d.parseAttribute(message.Bytes())
		case tag == pointStartTime<<3|wire.Fixed64:
			startTime = int64(message.Scalar)
		case tag == pointTime<<3|wire.Fixed64:
			timeNanos = int64(message.Scalar)
		case tag == distributionCount<<3|wire.Fixed64:
			count = int64(message.Scalar)
		case tag == distributionSum<<3|wire.Fixed64:
			sum, hasSum = int64(message.Scalar), true
		case tag == layout.min<<3|wire.Fixed64:
			minimum, hasMinimum = int64(message.Scalar), true
		case tag == layout.max<<3|wire.Fixed64:
			maximum, hasMaximum = int64(message.Scalar), true
		case tag == layout.flags<<3|wire.Varint:
			flags = int64(uint32(message.Scalar))
		case kind == block.Histogram && tag>>3 == histogramBuckets:
			state.buckets = d.appendFixed64Elements(state.buckets, &message)
		case kind == block.Histogram && tag>>3 == histogramBounds:
			state.bounds = d.appendFixed64Elements(state.bounds, &message)
		default:
			if kind == block.ExponentialHistogram && tag == exponentialScale<<3|wire.Varint {
				d.checkScale(decodeZigzag(uint64(uint32(message.Scalar))))
			}
			d.keepExtraField(layout.schema, &message)
		}
	}
	d.checkSyntax(&message, layout.schema.name)
	d.checkBuckets()
	if !d.beginPoint(timeNanos, startTime, flags, state.bounds) {
		return
	}
	d.writeInt(block.FieldCount, count)
	if hasSum {
		d.records.AppendNumber(block.FieldSum, block.Float, sum)
	}
	if hasMinimum {
		d.records.AppendNumber(block.FieldMin, block.Float, minimum)
	}
	if hasMaximum {
		d.records.AppendNumber(block.FieldMax, block.Float, maximum)
	}
	d.writeNonemptyBytes(block.FieldBuckets, block.IntList, state.buckets)
	d.endRow()
}

func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

// appendFixed64Elements appends the packed or unpacked elements of the current field of message.
func (d *decoder) appendFixed64Elements(buffer []byte, message *wire.Message) []byte {
	switch {
	case message.Tag&7 == wire.Fixed64:
		return binary.LittleEndian.AppendUint64(buffer, message.Scalar)
	case message.Tag&7 == wire.Delimited && message.Scalar%8 == 0:
		return append(buffer, message.Bytes()...)
	default:
		d.rejectMalformed("HistogramDataPoint")
		return buffer
	}
}

func (d *decoder) checkScale(scale int64) {
	if scale < minExponentialScale || scale > maxExponentialScale {
		d.reject("a point of metric=%.200q has scale=%d, expected %d to %d",
			d.metric.descriptor.Name, scale, minExponentialScale, maxExponentialScale)
	}
}

func (d *decoder) checkBuckets() {
	state := &d.metric
	if len(state.buckets) != 0 && len(state.buckets) != len(state.bounds)+8 {
		d.reject(
			"a point of metric=%.200q has %d bucket_counts for %d explicit_bounds, expected one more count than bounds",
			state.descriptor.Name, len(state.buckets)/8, len(state.bounds)/8)
	}
	var previous float64
	for offset := 0; offset < len(state.bounds) && !d.isRejected; offset += 8 {
		bound := math.Float64frombits(binary.LittleEndian.Uint64(state.bounds[offset:]))
		if math.IsNaN(bound) || (offset > 0 && bound <= previous) {
			d.reject("a point of metric=%.200q has explicit_bounds[%d]=%v, expected strictly increasing bounds",
				state.descriptor.Name, offset/8, bound)
		}
		previous = bound
	}
}

// beginPoint is beginRow for an OTLP data point. It also writes the columns that all metric kinds share.
func (d *decoder) beginPoint(timeNanos, startTime, flags int64, bounds []byte) bool {
	d.recordSentTime(timeNanos)
	d.checkTime("time_unix_nano", timeNanos)
	d.checkAttributeCount("data point", len(d.attributes))
	if !d.beginMetricRow(timeNanos) {
		return false
	}
	d.sortAttributes()
	d.records.AppendRange(block.FieldSeries, block.Bytes, d.addSeries(bounds))
	d.writeNonzeroInt(block.FieldStartTime, startTime)
	d.writeNonzeroInt(block.FieldFlags, flags)
	return true
}

// sortAttributes sorts d.attributes by key, and reports whether their keys were already strictly ascending.
func (d *decoder) sortAttributes() (wasAscending bool) {
	for index := 1; index < len(d.attributes); index++ {
		previous, key := d.attributes[index-1].key, d.attributes[index].key
		if len(previous) > 0 && len(key) > 0 && previous[0] < key[0] {
			continue
		}
		if bytes.Compare(previous, key) >= 0 {
			slices.SortStableFunc(d.attributes, func(a, b attribute) int { return bytes.Compare(a.key, b.key) })
			return false
		}
	}
	return true
}

// addSeries adds the series of the current descriptor and the sorted d.attributes to the data of the records.
func (d *decoder) addSeries(bounds []byte) block.Range {
	data := d.records.Data
	start := len(data)
	data = wire.AppendBytes(append(data, d.metric.encoded...), bounds)
	for index := range d.attributes {
		const tag = block.SeriesAttributeField<<3 | wire.Delimited
		switch parsedAttribute := &d.attributes[index]; {
		case parsedAttribute.canonical != nil:
			data = append(append(data, tag, byte(len(parsedAttribute.canonical))), parsedAttribute.canonical...)
		case parsedAttribute.value.valueType == block.String &&
			len(parsedAttribute.key)+len(parsedAttribute.value.bytes) <= maxShortPairTextBytes:
			data = appendShortPair(append(data, tag), parsedAttribute.key, parsedAttribute.value.bytes)
		default:
			data = block.AppendKeyValue(data, block.SeriesAttributeField, parsedAttribute.key,
				parsedAttribute.value.toValue())
		}
	}
	d.records.Data = data
	d.chargeBytes(len(data) - start)
	return d.records.GetRange(start)
}
