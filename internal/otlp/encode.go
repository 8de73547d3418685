package otlp

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// AppendRows appends rows [firstRow, endRow) of source, in their order, as an OTLP export request. Consecutive rows
// with one origin share a resource and a scope, and each point gets its own Metric. Concatenated requests form one
// request.
func AppendRows(buffer []byte, source *block.Block, firstRow, endRow int) []byte {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	for row := firstRow; row < endRow; {
		encodedOrigin := origins.GetRowBytes(row)
		origin := block.ParseOrigin(encodedOrigin)
		var resourceStart, scopeStart int
		buffer, resourceStart = wire.BeginDelimitedField(buffer, tagGroup>>3)
		buffer, scopeStart = wire.BeginDelimitedField(wire.AppendDelimitedField(buffer, tagHeader>>3, origin.Resource),
			tagChild>>3)
		buffer = wire.AppendDelimitedField(buffer, tagHeader>>3, origin.Scope)
		for ; row < endRow && bytes.Equal(origins.GetRowBytes(row), encodedOrigin); row++ {
			encoder := rowEncoder{source: source, row: row}
			var recordStart int
			encoder.buffer, recordStart = wire.BeginDelimitedField(buffer, tagChild>>3)
			switch source.Signal {
			case model.Metrics:
				encoder.appendMetric()
			case model.Traces:
				encoder.appendSpan()
			case model.Logs:
				encoder.appendLogRecord()
			}
			buffer = wire.EndDelimitedField(encoder.buffer, recordStart)
		}
		buffer = wire.EndDelimitedField(wire.AppendDelimitedField(buffer, tagSchemaURL>>3, origin.ScopeSchemaURL),
			scopeStart)
		buffer = wire.EndDelimitedField(wire.AppendDelimitedField(buffer, tagSchemaURL>>3, origin.ResourceSchemaURL),
			resourceStart)
	}
	return buffer
}

type rowEncoder struct {
	buffer []byte
	source *block.Block
	row    int
}

func (e *rowEncoder) getInt(columnName string) int64 {
	return e.source.FindColumn(columnName, block.Int).GetRowInt(e.row)
}

// appendColumn appends the row's value in a column, if it has one, as a field of the given wire type.
func (e *rowEncoder) appendColumn(columnName string, number, wireType int) {
	value, exists := e.source.FindValue(columnName, e.row)
	switch {
	case !exists:
	case wireType == wire.Varint:
		e.buffer = wire.AppendVarintField(e.buffer, number, uint64(value.Int))
	case wireType == wire.Fixed32:
		e.buffer = wire.AppendFixed32Field(e.buffer, number, uint32(value.Int))
	case wireType == wire.Fixed64:
		e.buffer = wire.AppendFixed64Field(e.buffer, number, uint64(value.Int))
	case value.Type == block.Int: // A span ID.
		e.buffer = wire.AppendDelimitedField(e.buffer, number, binary.BigEndian.AppendUint64(nil, uint64(value.Int)))
	default:
		e.buffer = wire.AppendDelimitedField(e.buffer, number, value.Bytes)
	}
}

func (e *rowEncoder) appendAttributesAndExtra(number int, attributes []block.Attribute) {
	extra, unknownFields := splitExtraFields(e.source.FindColumn(block.ColumnExtra, block.Bytes).GetRowBytes(e.row))
	for _, attribute := range attributes {
		fields := unknownFields[attribute.Key]
		if len(fields) == 0 {
			e.buffer = block.AppendKeyValue(e.buffer, number, attribute.Key, attribute.Value)
			continue
		}
		pair := wire.AppendDelimitedField(nil, 1, attribute.Key)
		pair = wire.AppendDelimitedField(pair, 2, attribute.Value.AppendAnyValue(nil))
		e.buffer = wire.AppendDelimitedField(e.buffer, number, append(pair, fields...))
		delete(unknownFields, attribute.Key)
	}
	e.buffer = append(e.buffer, extra...)
}

func (e *rowEncoder) appendSpan() {
	e.appendColumn(block.ColumnTraceID, spanTraceID, wire.Delimited)
	e.appendColumn(block.ColumnSpanID, spanSpanID, wire.Delimited)
	e.appendColumn(block.ColumnParentSpanID, spanParentSpanID, wire.Delimited)
	e.appendColumn(block.ColumnName, spanName, wire.Delimited)
	e.appendColumn(block.ColumnKind, spanKind, wire.Varint)
	e.buffer = wire.AppendFixed64Field(e.buffer, spanStartTime,
		uint64(e.getInt(block.ColumnTime)-e.getInt(block.ColumnDuration)))
	e.appendColumn(block.ColumnTime, spanEndTime, wire.Fixed64)
	e.appendColumn(block.ColumnFlags, spanFlags, wire.Fixed32)
	var statusStart int
	e.buffer, statusStart = wire.BeginDelimitedField(e.buffer, spanStatus)
	e.appendColumn(block.ColumnStatusMessage, statusMessage, wire.Delimited)
	e.appendColumn(block.ColumnStatus, statusCode, wire.Varint)
	e.buffer = wire.EndDelimitedField(e.buffer, statusStart)
	e.appendAttributesAndExtra(spanAttributes, e.source.ListAttributes(e.row))
}

func (e *rowEncoder) appendLogRecord() {
	e.appendColumn(block.ColumnTime, logTime, wire.Fixed64)
	if delay, exists := e.source.FindValue(block.ColumnObservedDelay, e.row); exists {
		e.buffer = wire.AppendFixed64Field(e.buffer, logObservedTime, uint64(e.getInt(block.ColumnTime)+delay.Int))
	}
	e.appendColumn(block.ColumnSeverityNumber, logSeverityNumber, wire.Varint)
	e.appendColumn(block.ColumnSeverityText, logSeverityText, wire.Delimited)
	if body, exists := e.source.FindValue(block.ColumnBody, e.row); exists {
		e.buffer = wire.AppendDelimitedField(e.buffer, logBody, body.AppendAnyValue(nil))
	}
	e.appendColumn(block.ColumnFlags, logFlags, wire.Fixed32)
	e.appendColumn(block.ColumnTraceID, logTraceID, wire.Delimited)
	e.appendColumn(block.ColumnSpanID, logSpanID, wire.Delimited)
	e.appendAttributesAndExtra(logAttributes, e.source.ListAttributes(e.row))
}

func (e *rowEncoder) appendMetric() {
	series := e.source.GetSeries(e.row)
	e.buffer = wire.AppendDelimitedField(e.buffer, metricName, series.Name)
	e.buffer = wire.AppendDelimitedField(e.buffer, metricDescription, series.Description)
	e.buffer = append(wire.AppendDelimitedField(e.buffer, metricUnit, series.Unit), series.Extra...)
	var dataStart, pointStart int
	var native *histogram.FloatHistogram
	var exemplars [][]byte
	kind := series.Kind
	if kind == block.ExponentialHistogram {
		native, exemplars = findNativeHistogram(e.source.FindColumn(block.ColumnExtra, block.Bytes).GetRowBytes(e.row))
	}
	if native != nil && native.UsesCustomBuckets() {
		kind = block.Histogram
	}
	e.buffer, dataStart = wire.BeginDelimitedField(e.buffer, int(pointLayouts[kind].data))
	e.buffer, pointStart = wire.BeginDelimitedField(e.buffer, dataPoints)
	if native != nil {
		e.appendNativePoint(series, kind, native, exemplars)
	} else {
		e.appendPoint(series)
	}
	e.buffer = wire.EndDelimitedField(e.buffer, pointStart)
	if series.Temporality != block.UnspecifiedTemporality {
		e.buffer = wire.AppendVarintField(e.buffer, dataTemporality, uint64(series.Temporality))
	}
	if series.Monotonic {
		e.buffer = wire.AppendVarintField(e.buffer, dataMonotonic, 1)
	}
	e.buffer = wire.EndDelimitedField(e.buffer, dataStart)
}

func (e *rowEncoder) appendPoint(series *block.Series) {
	layout := &pointLayouts[series.Kind]
	e.appendColumn(block.ColumnStartTime, pointStartTime, wire.Fixed64)
	e.appendColumn(block.ColumnTime, pointTime, wire.Fixed64)
	e.appendColumn(block.ColumnFlags, int(layout.flags), wire.Varint)
	if value, _ := e.source.FindValue(block.ColumnValue, e.row); value.Type == block.Int {
		e.appendColumn(block.ColumnValue, numberInt, wire.Fixed64)
	} else {
		e.appendColumn(block.ColumnValue, numberDouble, wire.Fixed64)
	}
	e.appendColumn(block.ColumnCount, distributionCount, wire.Fixed64)
	e.appendColumn(block.ColumnSum, distributionSum, wire.Fixed64)
	e.appendColumn(block.ColumnMin, int(layout.min), wire.Fixed64)
	e.appendColumn(block.ColumnMax, int(layout.max), wire.Fixed64)
	buckets, _ := e.source.FindValue(block.ColumnBuckets, e.row)
	for _, count := range buckets.List {
		e.buffer = wire.AppendFixed64Field(e.buffer, histogramBuckets, uint64(count))
	}
	for _, bound := range series.Bounds {
		e.buffer = wire.AppendFixed64Field(e.buffer, histogramBounds, math.Float64bits(bound))
	}
	e.appendAttributesAndExtra(int(layout.attributes), series.Attributes)
}
