package summary

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// pointKind tells how a point contributes to a MetricCell. The values are sent between nodes.
type pointKind uint8

const kindBitCount = 8

const (
	gaugePoint pointKind = iota
	deltaPoint
	cumulativePoint
)

// metricDescription is what the series of one metric share.
type metricDescription struct {
	semconv.Metric
	kind       pointKind
	key        []byte // Without labels.
	descriptor []byte
	earlier    *metricDescription // That for WithSentPoints.
}

var metricDescriptions = block.NewParseCache(16<<20, describeMetric)

func describeMetric(encodedDescriptor []byte) *metricDescription {
	descriptor, _, _ := block.ParseDescriptor(encodedDescriptor)
	instrument, kind := semconv.Counter, cumulativePoint
	if descriptor.Temporality == block.Delta {
		kind = deltaPoint
	}
	switch {
	case descriptor.Kind >= block.Histogram:
		instrument = semconv.Distribution
	case descriptor.Kind == block.Sum && (descriptor.Monotonic || kind == deltaPoint):
	case descriptor.RemoteWrite && semconv.HasCounterSuffix(descriptor.Name):
	default:
		instrument, kind = semconv.Gauge, gaugePoint
	}
	name, unit := string(descriptor.Name), string(descriptor.Unit)
	describe := func(metric semconv.Metric, kind pointKind) *metricDescription {
		if metric.Class == semconv.ClassRestarts && kind == gaugePoint {
			metric.Instrument, kind = semconv.Counter, cumulativePoint
		}
		key := appendMetricKey(nil, &metric, descriptor.Name, descriptor.Unit)
		return &metricDescription{Metric: metric, kind: kind, key: key, descriptor: encodedDescriptor}
	}
	earlier := describe(semconv.DescribeMetricIn050(name, unit, instrument), kind)
	if known, isKnown := semconv.FindKnownInstrument(descriptor.Name); isKnown && instrument != semconv.Distribution && kind != deltaPoint {
		if instrument, kind = known, cumulativePoint; known == semconv.Gauge {
			kind = gaugePoint
		}
	}
	description := describe(semconv.DescribeMetric(name, unit, instrument), kind)
	description.earlier = earlier
	return description
}

// IsReclassified reports whether WithSentPoints changes the instrument, the class or the health labels of an encoded series.
func IsReclassified(series []byte) bool {
	descriptor, attributes := block.SplitSeries(series)
	metric := metricDescriptions.Get(descriptor)
	if earlier := metric.earlier; earlier.kind != metric.kind || earlier.Class != metric.Class || earlier.IsHealth() != metric.IsHealth() {
		return true
	}
	for message := wire.NewMessage(attributes); message.Next(); {
		if message.Tag != block.SeriesAttributeField<<3|wire.Delimited {
			continue
		} else if name, _ := block.ParseKeyValue(message.Bytes()); metric.KeepsLabel(string(name)) != metric.earlier.KeepsLabel(string(name)) {
			return true
		}
	}
	return false
}

// seriesDescription is what the points of one series share.
type seriesDescription struct {
	tables         Tables // The selected tables to which it contributes.
	instrument     semconv.Instrument
	kind           pointKind
	isListed       bool // Otherwise the builder adds the points to HealthMetrics itself.
	hasReplica     bool
	key, healthKey uint32
}

// pointContext is what the points of one export of a process usually share.
type pointContext struct {
	timeNanos int64
	kind      pointKind
	// argument is the elapsed milliseconds of a deltaPoint, and the hash of the process and the start time of a
	// cumulativePoint.
	argument uint64
	// processHash is set with a replica label, because replicas can disagree on the start time. It is stored above the
	// kindBitCount bits of kind, where release 0.4.0 ignores it.
	processHash uint64
}

// point is a finite, recorded value. The value of a distribution is its sum.
type point struct {
	pointContext
	value        float64
	observations int64
}

// pointBuilder is the part of a builder that lists points.
type pointBuilder struct {
	lastMetric     *metricDescription
	ignoredSeries  block.SchemaMatcher // Of the last series that contributed to no table.
	seriesIndexes  []uint32            // By series code: an index into series, plus 1. Zero between builds.
	series         []seriesDescription
	points         []point
	pointSeries    []uint32 // By element of points: an index into series.
	contextIndexes map[pointContext]uint64
	healthIndexes  codeMap
	contexts       []byte
	healthKeys     []byte
}

func (b *builder) addPoints() {
	b.series, b.points, b.pointSeries = b.series[:0], b.points[:0], b.pointSeries[:0]
	seriesColumn := b.source.FindColumn(block.ColumnSeries, block.Bytes)
	reader := newPointReader(b.source, b.firstRow)
	if b.tables&MetricTables != 0 {
		b.seriesIndexes = block.Resize(b.seriesIndexes, seriesColumn.Dictionary.Len())
		defer b.forgetSeries(seriesColumn.Codes[b.firstRow:b.endRow])
	}
	originCodes, isRecorded, finder := b.originColumn.Codes, false, block.NewPointFinder(b.source)
	for row := b.firstRow; row < b.endRow; row++ {
		if row == b.firstRow || originCodes[row] != originCodes[row-1] {
			isRecorded = isRecordedByRule(b.originColumn.GetBytes(row))
		}
		if isRecorded {
			b.addRecordedPoint(row)
			continue
		}
		if b.tables&WithSentPoints == 0 && !finder.IsPoint(row) {
			continue
		}
		at := b.locateRow(row)
		if at == nil {
			continue
		}
		getCell[ActivityCell](&b.accumulator, at.activityOffset).PointCount++
		getCell[InstanceCell](&b.accumulator, at.instanceOffset).PointCount++
		if b.tables&MetricTables == 0 {
			continue
		}
		slot := &b.seriesIndexes[seriesColumn.Codes[row]]
		if *slot == 0 {
			b.series = append(b.series, b.describeSeries(seriesColumn.GetBytes(row)))
			*slot = uint32(len(b.series))
		}
		series := &b.series[*slot-1]
		if series.tables == 0 {
			continue
		}
		switch addedPoint, isValid := reader.readPoint(row, b.times[row], series.kind, at.processHash); {
		case !isValid:
		case series.isListed:
			if series.hasReplica {
				addedPoint.processHash = at.processHash >> kindBitCount
			}
			service := &b.services[at.serviceIndex]
			service.points = append(service.points, uint64(series.key)<<32|uint64(len(b.points)))
			b.points, b.pointSeries = append(b.points, addedPoint), append(b.pointSeries, *slot-1)
		case series.kind == gaugePoint:
			b.getHealthCell(at, series).AddValue(addedPoint.value)
		default:
			cell := b.getHealthCell(at, series)
			cell.AddIncrease(series.instrument, addedPoint.value, addedPoint.observations, int64(addedPoint.argument))
		}
	}
}

func (b *builder) forgetSeries(codes []uint32) {
	b.ignoredSeries = block.SchemaMatcher{}
	for _, code := range codes {
		b.seriesIndexes[code] = 0
	}
}

func (b *builder) getHealthCell(at *position, series *seriesDescription) *MetricCell {
	offset := b.groupOffsets.findSlot(uint64(at.activityOffset)<<32 | uint64(series.healthKey))
	if *offset == 0 {
		*offset = b.addCell(&b.services[at.serviceIndex].slots, HealthMetrics, series.healthKey, at.number)
	}
	return getCell[MetricCell](&b.accumulator, *offset)
}

// describeSeries skips the series after one of no table, because only the descriptor and the label names decide that.
func (b *builder) describeSeries(data []byte) seriesDescription {
	if b.ignoredSeries.Matches(data) {
		return seriesDescription{}
	}
	series := b.parseSeries(data)
	if series.tables == 0 {
		b.ignoredSeries = block.NewSchemaMatcher(data)
	}
	return series
}

func (b *builder) parseSeries(data []byte) seriesDescription {
	descriptor, attributes := block.SplitSeries(data)
	if b.lastMetric == nil || !bytes.Equal(descriptor, b.lastMetric.descriptor) {
		b.lastMetric = metricDescriptions.Get(descriptor)
	}
	metric := b.lastMetric
	if b.tables&WithSentPoints != 0 {
		metric = metric.earlier
	}
	// Only a counter of unknown meaning can belong to HealthMetrics because of a label.
	if b.tables&Metrics == 0 && !metric.IsHealth() &&
		(metric.Class != semconv.ClassUnknown || metric.Instrument != semconv.Counter) {
		return seriesDescription{}
	}
	hasReplica := block.HasReplicaLabel(data)
	hasAllLabels := b.tables&Metrics != 0 || metric.kind == cumulativePoint || hasReplica
	key, healthKey, isHealth := b.buffer[:0], b.healthKeys[:0], metric.IsHealth()
	key, healthKey = append(key, metric.key...), append(healthKey, metric.key...)
	for message := wire.NewMessage(attributes); message.Next(); {
		if message.Tag != block.SeriesAttributeField<<3|wire.Delimited {
			continue
		}
		name, value := block.ParseKeyValue(message.Bytes())
		text := value.Bytes
		if value.Type != block.String {
			b.contexts = value.AppendText(b.contexts[:0])
			text = b.contexts
		}
		if hasAllLabels {
			key = appendLabel(key, name, text)
		}
		if metric.KeepsLabel(string(name)) {
			healthKey, isHealth = appendLabel(healthKey, name, text), true
		}
	}
	b.buffer, b.healthKeys = key[:0], healthKey
	series := seriesDescription{tables: Metrics & b.tables, instrument: metric.Instrument, kind: metric.kind}
	if isHealth {
		series.tables, series.healthKey = (HealthMetrics|Metrics)&b.tables, b.addKey(healthKey)
	}
	series.isListed, series.hasReplica = series.tables != 0 && hasAllLabels, hasReplica
	if series.isListed {
		series.key = b.addKey(key)
	}
	return series
}

// appendPoints appends the length and the encoding of the points of a service.
func (b *builder) appendPoints(buffer []byte, references []uint64) []byte {
	for index, reference := range references {
		references[index] = uint64(b.ranks[reference>>32])<<32 | reference&math.MaxUint32
	}
	slices.Sort(references)
	const maxReusedContextCount = 64
	if len(b.contextIndexes) > maxReusedContextCount || b.contextIndexes == nil {
		b.contextIndexes = map[pointContext]uint64{}
	}
	clear(b.contextIndexes)
	b.healthIndexes.reset()
	b.encoder.reset()
	b.contexts, b.healthKeys = b.contexts[:0], b.healthKeys[:0]
	var lastContext *pointContext
	var contextIndex uint64
	for index, reference := range references {
		addedPoint, series := &b.points[uint32(reference)], &b.series[b.pointSeries[uint32(reference)]]
		value := b.encoder.value
		if len(value) == 0 {
			value = b.appendSeriesHeader(value, series)
		}
		if lastContext == nil || *lastContext != addedPoint.pointContext {
			lastContext, contextIndex = &addedPoint.pointContext, b.addContext(addedPoint.pointContext)
		}
		value = appendValue(binary.AppendUvarint(value, contextIndex), addedPoint.value)
		if series.instrument == semconv.Distribution {
			value = binary.AppendUvarint(value, uint64(addedPoint.observations))
		}
		b.encoder.value = value
		if index+1 == len(references) || references[index+1]>>32 != reference>>32 {
			b.encoder.finishRow(b.keys.Get(series.key))
		}
	}
	sizeBytes := countVarintBytes(uint64(len(b.contexts))) + len(b.contexts) +
		countVarintBytes(uint64(len(b.healthKeys))) + len(b.healthKeys) + len(b.encoder.encoded)
	buffer = binary.AppendUvarint(buffer, uint64(sizeBytes))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, b.contexts), b.healthKeys)
	return append(buffer, b.encoder.encoded...)
}

// The header of a series is its instrument, a flag, and above them the number from 1 of its health key, if any.
const (
	instrumentMask = 3
	metricsFlag    = 4
	healthKeyShift = 3
)

func (b *builder) appendSeriesHeader(buffer []byte, series *seriesDescription) []byte {
	header := int64(series.instrument) + metricsFlag*countIf(series.tables&Metrics != 0)
	if series.tables&HealthMetrics != 0 {
		number := b.healthIndexes.findSlot(uint64(series.healthKey))
		if *number == 0 {
			*number, b.healthKeys = b.healthIndexes.count, wire.AppendBytes(b.healthKeys, b.keys.Get(series.healthKey))
		}
		header += int64(*number) << healthKeyShift
	}
	return binary.AppendUvarint(buffer, uint64(header))
}

func (b *builder) addContext(addedContext pointContext) uint64 {
	index, exists := b.contextIndexes[addedContext]
	if !exists {
		index = uint64(len(b.contextIndexes))
		b.contextIndexes[addedContext] = index
		b.contexts = binary.LittleEndian.AppendUint64(b.contexts, uint64(addedContext.timeNanos))
		b.contexts = wire.AppendUvarints(b.contexts,
			addedContext.processHash<<kindBitCount|uint64(addedContext.kind), addedContext.argument)
	}
	return index
}

// appendValue appends a whole number plus 1, or else 0 and the bits of value.
func appendValue(buffer []byte, value float64) []byte {
	if 0 <= value && value < 1<<53 && value == math.Floor(value) {
		return binary.AppendUvarint(buffer, uint64(value)+1)
	}
	return binary.LittleEndian.AppendUint64(append(buffer, 0), math.Float64bits(value))
}

// readValue returns the value at offset and the offset after it, which exceeds the length if data is truncated.
func readValue(data []byte, offset int) (value float64, end int) {
	number, offset := readUvarint(data, offset)
	if number > 0 {
		return float64(int64(number - 1)), offset
	}
	if offset+8 <= len(data) {
		value = math.Float64frombits(binary.LittleEndian.Uint64(data[offset:]))
	}
	return value, offset + 8
}

// pointReader reads the numbers of points in ascending row order.
type pointReader struct {
	ints, floats, sums, counts, flags, startTimes intColumn
}

func newPointReader(source *block.Block, firstRow int) *pointReader {
	open := func(name string, columnType block.Type) intColumn {
		column := source.FindColumn(name, columnType)
		if column == nil {
			return intColumn{}
		}
		valueIndex, _ := column.FindValueIndex(firstRow)
		return intColumn{column.Rows == nil, column.Rows, column.Ints, valueIndex}
	}
	return &pointReader{
		ints: open(block.ColumnValue, block.Int), floats: open(block.ColumnValue, block.Float),
		sums: open(block.ColumnSum, block.Float), counts: open(block.ColumnCount, block.Int),
		flags: open(block.ColumnFlags, block.Int), startTimes: open(block.ColumnStartTime, block.Int),
	}
}

func (r *pointReader) readPoint(row int, timeNanos int64, kind pointKind, processHash uint64) (point, bool) {
	// A row has at most one of the three values, and the others read as zero.
	value := float64(r.ints.readInt(row)) + math.Float64frombits(uint64(r.floats.readInt(row)|r.sums.readInt(row)))
	result := point{pointContext{timeNanos: timeNanos, kind: kind}, value, r.counts.readInt(row)}
	startNanos := r.startTimes.readInt(row)
	if startNanos >= timeNanos || startNanos < 0 { // OTLP's form of an unknown start.
		startNanos = 0
	}
	if kind == cumulativePoint {
		const multiplier = 0x9e3779b97f4a7c15
		result.argument = processHash + uint64(startNanos)*multiplier
	} else if kind == deltaPoint && startNanos > 0 {
		result.argument = uint64(timeNanos-startNanos) / 1e6
	}
	return result, math.Abs(value) <= math.MaxFloat64 && r.flags.readInt(row)&block.FlagNoRecordedValue == 0
}

// intColumn reads a numeric column, which can be sparse or absent, in ascending row order.
type intColumn struct {
	isDense    bool
	rows       []uint32
	values     []int64
	valueIndex int
}

// readInt returns the value of row, or 0 if it has none.
func (c *intColumn) readInt(row int) int64 {
	if c.isDense {
		return c.values[row]
	}
	for ; c.valueIndex < len(c.rows) && int(c.rows[c.valueIndex]) <= row; c.valueIndex++ {
		if int(c.rows[c.valueIndex]) == row {
			return c.values[c.valueIndex]
		}
	}
	return 0
}
