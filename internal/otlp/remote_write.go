package otlp

import (
	"bytes"
	"encoding/hex"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// MetadataSeriesName is the name of the series that store a remote write 1.0 request with only metadata. Such a series
// has the attribute MetadataFamilyLabel, and the family's type, unit and description.
const (
	MetadataSeriesName  = "remote_write_metadata"
	MetadataFamilyLabel = "metric_family"
)

// PrometheusTypeKey is the key in a metric's OTLP metadata that holds its Prometheus type.
const PrometheusTypeKey = "prometheus.type"

// StaleNaN is the bits of Prometheus's staleness marker.
const StaleNaN = 0x7ff0000000000002

// The values of remote write's MetricType.
var prometheusTypeNames = []string{
	"unknown", "counter", "gauge", "histogram", "gaugehistogram", "summary", "info", "stateset",
}

const (
	typeUnknown   = 0
	typeCounter   = 1
	typeHistogram = 3
	typeSummary   = 5
)

// The tags of the remote write messages. A suffix names the only version that has the tag.
const (
	tagTimeSeries1 = 1<<3 | wire.Delimited
	tagMetadata1   = 3<<3 | wire.Delimited
	tagSymbol2     = 4<<3 | wire.Delimited
	tagTimeSeries2 = 5<<3 | wire.Delimited

	tagLabels          = 1<<3 | wire.Delimited // In a TimeSeries or an Exemplar.
	tagUnpackedLabels2 = 1<<3 | wire.Varint
	tagSample          = 2<<3 | wire.Delimited
	tagExemplar1       = 3<<3 | wire.Delimited
	tagHistogram1      = 4<<3 | wire.Delimited
	tagHistogram2      = 3<<3 | wire.Delimited
	tagExemplar2       = 4<<3 | wire.Delimited
	tagMetadata2       = 5<<3 | wire.Delimited
)

// MaxSymbolCount bounds the memory of a symbol table, which takes 12 times the size of a payload of empty symbols.
const MaxSymbolCount = 4 << 20

// symbolBytes is the memory of one element of the symbol table, with the copies of its growth.
const symbolBytes = 64

// maxExemplarDelay is the time after an exemplar in which a query looks for the sample that carries it.
const maxExemplarDelay = 5 * time.Minute

type familyMetadata struct {
	metricType uint64
	help, unit []byte
}

type remoteWriteState struct {
	symbols         [][]byte
	families        map[string]familyMetadata
	originRanges    map[string]block.Range // By encoded job and instance.
	originKey       []byte                 // Of job and instance.
	job, instance   []byte                 // Of the current origin.
	references      []uint64
	hasOnlyMetadata bool

	// Of the current TimeSeries.
	metadata            familyMetadata
	seriesRange         block.Range
	hasSeries           bool // seriesRange is valid.
	exemplars           []exemplar
	storedExemplarCount int // Of the leading exemplars that a row has taken.
	exemplarData        []byte
}

// exemplar is an OTLP Exemplar message in exemplarData.
type exemplar struct {
	start, end int
	timeNanos  int64
}

func (s *remoteWriteState) reset() {
	if s.originRanges == nil {
		s.originRanges, s.families = map[string]block.Range{}, map[string]familyMetadata{}
	}
	clear(s.originRanges)
	clear(s.families)
	clear(s.symbols)
	s.symbols, s.job, s.instance, s.hasOnlyMetadata = s.symbols[:0], nil, nil, false
}

func (d *decoder) decodeRemoteWrite1(payload []byte) {
	defer d.remoteWrite.reset()
	d.remoteWrite.reset()
	hasTimeSeries := false
	request := wire.NewMessage(payload)
	for d.err == nil && request.Next() {
		switch request.Tag {
		case tagTimeSeries1:
			hasTimeSeries = true
		case tagMetadata1:
			name, metadata := d.parseMetadata1(request.Bytes())
			d.countMalformedContainer()
			d.chargeBytes(2 * rowOverheadBytes)
			d.remoteWrite.families[string(name)] = metadata
		case tagSymbol2, tagTimeSeries2:
			d.failRemoteWriteVersion("1.0", "2.0")
		}
	}
	d.checkFraming(&request, "WriteRequest")
	for request = wire.NewMessage(payload); d.err == nil && request.Next(); {
		if request.Tag == tagTimeSeries1 {
			d.decodeTimeSeries(request.Bytes(), tagHistogram1, tagExemplar1)
		} else if request.Tag == tagMetadata1 && !hasTimeSeries {
			d.writeMetadataRow(d.parseMetadata1(request.Bytes()))
		}
	}
}

func (d *decoder) decodeRemoteWrite2(payload []byte) {
	state := &d.remoteWrite
	defer state.reset()
	state.reset()
	request := wire.NewMessage(payload)
	for d.err == nil && request.Next() {
		switch request.Tag {
		case tagSymbol2:
			state.symbols = append(state.symbols, request.Bytes())
			if len(state.symbols) > MaxSymbolCount {
				d.chargeBytes(maxDecodedBytes + 1)
			} else if len(state.symbols)%(reservationStepBytes/symbolBytes) == 0 && d.options.Reserve != nil {
				d.err = d.options.Reserve(reservationStepBytes)
			}
		case tagTimeSeries1, tagMetadata1:
			d.failRemoteWriteVersion("2.0", "1.0")
		}
	}
	d.checkFraming(&request, "Request")
	for request = wire.NewMessage(payload); d.err == nil && request.Next(); {
		if request.Tag == tagTimeSeries2 {
			d.decodeTimeSeries(request.Bytes(), tagHistogram2, tagExemplar2)
		}
	}
}

func (d *decoder) failRemoteWriteVersion(declaredVersion, actual string) {
	d.failSyntax("remote write " + declaredVersion + " (it has fields of version " + actual + ")")
}

func (d *decoder) parseMetadata1(data []byte) (familyName []byte, metadata familyMetadata) {
	message := wire.NewMessage(data)
	for message.Next() {
		switch message.Tag {
		case 1<<3 | wire.Varint:
			metadata.metricType = message.Scalar
		case 2<<3 | wire.Delimited:
			familyName = message.Bytes()
		case 4<<3 | wire.Delimited:
			metadata.help = message.Bytes()
		case 5<<3 | wire.Delimited:
			metadata.unit = message.Bytes()
		}
	}
	d.checkSyntax(&message, "MetricMetadata")
	return familyName, metadata
}

func (d *decoder) parseMetadata2(data []byte) (metadata familyMetadata) {
	message := wire.NewMessage(data)
	for message.Next() {
		switch message.Tag {
		case 1<<3 | wire.Varint:
			metadata.metricType = message.Scalar
		case 3<<3 | wire.Varint:
			metadata.help = d.getSymbol(message.Scalar)
		case 4<<3 | wire.Varint:
			metadata.unit = d.getSymbol(message.Scalar)
		}
	}
	d.checkSyntax(&message, "Metadata")
	return metadata
}

func (d *decoder) decodeTimeSeries(series []byte, tagHistogram, tagExemplar uint64) {
	state := &d.remoteWrite
	d.isRejected, state.hasSeries, state.metadata = false, false, familyMetadata{}
	state.exemplars, state.exemplarData, state.storedExemplarCount = state.exemplars[:0], state.exemplarData[:0], 0
	otherFields, isVersion1 := series, d.options.Format == FormatRemoteWrite1
	if isVersion1 { // Its labels are most of the message, and the other passes skip them.
		otherFields = d.parseLabels(series)
	}
	message := wire.NewMessage(otherFields)
	for d.err == nil && message.Next() {
		if message.Tag == tagExemplar {
			d.parseExemplar(message.Bytes())
		} else if message.Tag == tagMetadata2 && !isVersion1 {
			state.metadata = d.parseMetadata2(message.Bytes())
		}
	}
	d.checkSyntax(&message, "TimeSeries")
	if !isVersion1 || len(state.exemplars) > 0 { // The labels of an exemplar replace d.attributes.
		d.parseLabels(series)
	}
	name, job, instance := d.takeIdentityLabels()
	if d.options.ReplicaLabel != "" {
		d.renameReplicaLabel()
	}
	if len(name) == 0 {
		d.reject("a time series has no __name__ label")
	}
	if len(state.families) > 0 {
		state.metadata = state.findFamily(name)
	}
	d.metric.descriptor = block.Descriptor{Name: name}
	d.selectOrigin(job, instance)

	isRejected := d.isRejected
	for message = wire.NewMessage(otherFields); d.err == nil && message.Next(); {
		d.isRejected, d.extra = isRejected, d.extra[:0]
		switch message.Tag {
		case tagSample:
			d.decodeSample(message.Bytes())
		case tagHistogram:
			d.decodeNativeHistogram(message.Bytes())
		}
	}
	// Exemplars that no stored sample took get rows without a value.
	exemplars := state.exemplars[state.storedExemplarCount:]
	state.storedExemplarCount = len(state.exemplars)
	hasSample, newestSentTime := state.hasSeries, d.batch.NewestSentTime
	for _, exemplar := range exemplars {
		d.isRejected, d.extra = isRejected, d.extra[:0]
		if d.err == nil &&
			d.beginSample(selectSampleKind(name, state.metadata.metricType), exemplar.timeNanos, 0, false) {
			d.extra = wire.AppendDelimitedField(d.extra, int(pointLayouts[block.Gauge].exemplars),
				state.exemplarData[exemplar.start:exemplar.end])
			d.counts.exemplarCount++
			d.endRow()
		}
	}
	if hasSample { // A retry is found by this time, and before decoder version 3 a sample carried these exemplars.
		d.batch.NewestSentTime = newestSentTime
	}
	d.countMalformedContainer()
}

func (s *remoteWriteState) findFamily(name []byte) familyMetadata {
	for _, suffix := range []string{"", "_total", "_bucket", "_count", "_sum"} {
		if metadata, exists := s.families[string(bytes.TrimSuffix(name, []byte(suffix)))]; exists {
			return metadata
		}
	}
	return familyMetadata{}
}

// selectOrigin makes job and instance the service.namespace, service.name and service.instance.id of the following rows.
func (d *decoder) selectOrigin(job, instance []byte) {
	state := &d.remoteWrite
	d.metric.hasSubject = d.hasSubject(job)
	if d.hasOrigin && bytes.Equal(job, state.job) && bytes.Equal(instance, state.instance) {
		return
	}
	state.job, state.instance = job, instance
	state.originKey = append(wire.AppendBytes(state.originKey[:0], job), instance...)
	d.originRange, d.hasOrigin = state.originRanges[string(state.originKey)]
	if d.hasOrigin {
		return
	}
	resource := d.scratch[:0]
	if namespace, service := semconv.SplitJob(job); len(namespace) > 0 && d.options.Version >= 6 {
		resource, job = block.AppendKeyValue(resource, 1, semconv.ServiceNamespace,
			block.Value{Type: block.String, Bytes: namespace}), service
	}
	if len(job) > 0 {
		resource = block.AppendKeyValue(resource, 1, semconv.ServiceName, block.Value{Type: block.String, Bytes: job})
	}
	if len(instance) > 0 {
		resource = block.AppendKeyValue(resource, 1, semconv.ServiceInstanceID,
			block.Value{Type: block.String, Bytes: instance})
	}
	d.origin = block.AppendOriginScope(block.AppendOriginResource(d.origin[:0], d.options.Source, resource, nil),
		nil, nil)
	d.scratch = resource
}

// selectSampleKind returns Sum for a float series that is a counter by its type or, without one, by its name.
func selectSampleKind(name []byte, metricType uint64) block.MetricKind {
	if metricType == typeCounter || metricType == typeUnknown && semconv.HasCounterSuffix(name) ||
		(metricType == typeHistogram || metricType == typeSummary) && semconv.IsHistogramSeries(name) {
		return block.Sum
	}
	return block.Gauge
}

// convertMillis returns nanoseconds, or an extreme value that checkTime rejects.
func convertMillis(timeMillis int64) int64 {
	if timeMillis > math.MaxInt64/1_000_000 || timeMillis < math.MinInt64/1_000_000 {
		return math.MaxInt64
	}
	return timeMillis * 1_000_000
}

func (d *decoder) decodeSample(sample []byte) {
	var timeMillis, startMillis int64
	value := scalar{valueType: block.Float}
	message := wire.NewMessage(sample)
	for message.Next() {
		switch message.Tag {
		case 1<<3 | wire.Fixed64:
			value.bits = int64(message.Scalar)
		case 2<<3 | wire.Varint:
			timeMillis = int64(message.Scalar)
		case 3<<3 | wire.Varint:
			startMillis = int64(message.Scalar)
		}
	}
	d.checkSyntax(&message, "Sample")
	kind := selectSampleKind(d.metric.descriptor.Name, d.remoteWrite.metadata.metricType)
	if d.beginSample(kind, convertMillis(timeMillis), convertMillis(startMillis), value.bits == StaleNaN) {
		d.writeValue(block.FieldValue, &value)
		d.counts.sampleCount++
		d.endRow()
	}
}

// beginSample is beginPoint for remote write. The row takes the next exemplars that it can carry.
func (d *decoder) beginSample(kind block.MetricKind, timeNanos, startNanos int64, isStale bool) bool {
	state := &d.remoteWrite
	d.recordSentTime(timeNanos)
	if timeNanos < d.options.MinTime || timeNanos > d.options.MaxTime {
		d.rejectSampleTime(timeNanos)
	}
	if !d.beginSeriesRow(kind, timeNanos) {
		return false
	}
	d.writeNonzeroInt(block.FieldStartTime, startNanos)
	if isStale {
		d.writeInt(block.FieldFlags, block.FlagNoRecordedValue)
	}
	for _, exemplar := range state.exemplars[state.storedExemplarCount:] {
		if !d.canCarry(timeNanos, exemplar.timeNanos) {
			break
		}
		d.extra = wire.AppendDelimitedField(d.extra, int(pointLayouts[kind].exemplars),
			state.exemplarData[exemplar.start:exemplar.end])
		d.counts.exemplarCount++
		state.storedExemplarCount++
	}
	return true
}

// canCarry reports whether a query finds an exemplar in the row of a sample, or the exemplar can have no row of its
// own. Before decoder version 3, the first sample took all.
func (d *decoder) canCarry(sampleTime, exemplarTime int64) bool {
	return d.options.Version < 3 || exemplarTime < d.options.MinTime || exemplarTime > d.options.MaxTime ||
		exemplarTime <= sampleTime && sampleTime-exemplarTime <= int64(maxExemplarDelay)
}

func (d *decoder) rejectSampleTime(timeNanos int64) {
	d.reject("metric=%.200q has timestamp=%d, expected Unix milliseconds from %d (the start of retention) to %d",
		d.metric.descriptor.Name, timeNanos/1e6, d.options.MinTime/1e6, d.options.MaxTime/1e6)
}

func (d *decoder) beginSeriesRow(kind block.MetricKind, timeNanos int64) bool {
	state, descriptor := &d.remoteWrite, &d.metric.descriptor
	isNewOrigin := !d.hasOrigin
	if !d.beginMetricRow(timeNanos) {
		return false
	}
	if isNewOrigin && d.hasOrigin {
		state.originRanges[string(state.originKey)] = d.originRange
	}
	if !state.hasSeries || descriptor.Kind != kind {
		*descriptor = block.Descriptor{
			Name: descriptor.Name, Unit: state.metadata.unit, Description: state.metadata.help,
			Kind: kind, Monotonic: kind == block.Sum, RemoteWrite: true,
			HasSamples: string(descriptor.Name) == MetadataSeriesName && !state.hasOnlyMetadata && d.options.Version >= 4,
		}
		if kind != block.Gauge {
			descriptor.Temporality = block.Cumulative
		}
		metricType := state.metadata.metricType
		if metricType != typeUnknown && metricType < uint64(len(prometheusTypeNames)) {
			descriptor.Extra = prometheusTypeFields[metricType]
		}
		d.metric.encoded = descriptor.AppendEncoded(d.metric.encoded[:0])
		state.seriesRange, state.hasSeries = d.addSeries(nil), true
	}
	d.records.AppendRange(block.FieldSeries, block.Bytes, state.seriesRange)
	return true
}

// prometheusTypeFields has, for each MetricType, the metadata field of an OTLP Metric that names it.
var prometheusTypeFields = func() (fields [][]byte) {
	for _, name := range prometheusTypeNames {
		fields = append(fields, block.AppendKeyValue(nil, metricMetadata, PrometheusTypeKey, block.NewString(name)))
	}
	return fields
}()

// GetPrometheusType returns the Prometheus type in the metadata of series, or "".
func GetPrometheusType(series *block.Series) string {
	value, _ := block.FindAttribute(block.ParseAttributes(series.Extra, metricMetadata), PrometheusTypeKey)
	return string(value.Bytes)
}

func (d *decoder) writeMetadataRow(familyName []byte, metadata familyMetadata) {
	if d.hasUncountedRejection { // The first pass has counted it.
		d.hasUncountedRejection = false
		return
	}
	d.isRejected, d.attributes, d.extra = false, d.attributes[:0], d.extra[:0]
	d.remoteWrite.metadata, d.remoteWrite.hasSeries, d.remoteWrite.hasOnlyMetadata = metadata, false, true
	d.metric.descriptor = block.Descriptor{Name: []byte(MetadataSeriesName)}
	d.addLabel([]byte(MetadataFamilyLabel), familyName)
	d.selectOrigin(nil, nil)
	if d.beginSeriesRow(block.Gauge, d.options.ReceiveTime) {
		d.endRow()
	}
}

// The field numbers of OTLP's Exemplar.
const (
	exemplarTime       = 2
	exemplarDouble     = 3
	exemplarSpanID     = 4
	exemplarTraceID    = 5
	exemplarAttributes = 7
)

// parseExemplar converts a remote write Exemplar to OTLP. Its labels become attributes, except for valid IDs.
func (d *decoder) parseExemplar(exemplarMessage []byte) {
	state := &d.remoteWrite
	var timeNanos int64
	var valueBits uint64
	message := wire.NewMessage(exemplarMessage)
	for message.Next() {
		switch message.Tag {
		case 2<<3 | wire.Fixed64:
			valueBits = message.Scalar
		case 3<<3 | wire.Varint:
			timeNanos = convertMillis(int64(message.Scalar))
		}
	}
	d.checkSyntax(&message, "Exemplar")
	d.parseLabels(exemplarMessage)
	data := wire.AppendFixed64Field(wire.AppendFixed64Field(state.exemplarData, exemplarTime, uint64(timeNanos)),
		exemplarDouble, valueBits)
	for index := 0; index < len(d.attributes) && d.err == nil; index++ {
		label := &d.attributes[index]
		d.chargeBytes(len(label.key) + len(label.value.bytes))
		if number, id := parseExemplarID(label); id != nil && d.options.Version >= 4 {
			data = wire.AppendDelimitedField(data, number, id)
		} else {
			data = block.AppendKeyValue(data, exemplarAttributes, label.key, label.value.toValue())
		}
	}
	d.chargeBytes(rowOverheadBytes)
	state.exemplars = append(state.exemplars, exemplar{len(state.exemplarData), len(data), timeNanos})
	state.exemplarData = data
}

// parseExemplarID returns the field of an OTLP Exemplar from which label can be restored exactly, or a nil id.
func parseExemplarID(label *attribute) (number int, id []byte) {
	number, sizeBytes := exemplarTraceID, traceIDSize
	if string(label.key) == "span_id" {
		number, sizeBytes = exemplarSpanID, spanIDSize
	} else if string(label.key) != "trace_id" {
		return 0, nil
	}
	id, err := hex.AppendDecode(nil, label.value.bytes)
	if err != nil || len(id) != sizeBytes || bytes.ContainsAny(label.value.bytes, "ABCDEF") {
		return 0, nil
	}
	return number, id
}
