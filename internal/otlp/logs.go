package otlp

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logtemplate"
	"github.com/epochstore/epochstore/internal/wire"
)

// The field numbers of LogRecord.
const (
	logTime           = 1
	logSeverityNumber = 2
	logSeverityText   = 3
	logBody           = 5
	logAttributes     = 6
	logFlags          = 8
	logTraceID        = 9
	logSpanID         = 10
	logObservedTime   = 11
)

func (d *decoder) decodeLogRecord(record []byte) {
	var traceID, spanID, severityText []byte
	var sentTime, observedTime, severityNumber, flags int64
	var body scalar
	hasBody, isForeign := false, false
	message := wire.NewMessage(record)
	for message.Next() {
		switch message.Tag {
		case logAttributes<<3 | wire.Delimited:
			d.parseAttribute(message.Bytes())
		case logTime<<3 | wire.Fixed64:
			sentTime = int64(message.Scalar)
		case logObservedTime<<3 | wire.Fixed64:
			observedTime = int64(message.Scalar)
		case logSeverityNumber<<3 | wire.Varint:
			severityNumber = int64(int32(message.Scalar))
		case logSeverityText<<3 | wire.Delimited:
			severityText = message.Bytes()
		case logBody<<3 | wire.Delimited:
			if !d.parseValue(message.Bytes(), &body) {
				d.extra = d.appendUnknownFields(d.extra, logBody, message.Bytes(), lastAnyValueField)
			}
			hasBody = body.valueType != block.Nested || len(body.bytes) > 0
		case logFlags<<3 | wire.Fixed32:
			flags = int64(message.Scalar)
		case logTraceID<<3 | wire.Delimited:
			traceID = message.Bytes()
		case logSpanID<<3 | wire.Delimited:
			spanID = message.Bytes()
		default:
			isForeign = isForeign || message.Tag == spanTraceID<<3|wire.Delimited // Or the name of a metric.
			d.keepExtraField(logSchema, &message)
		}
	}
	d.countForeignItem(isForeign)
	d.checkSyntax(&message, "LogRecord")
	d.checkAttributeCount("LogRecord", len(d.attributes))
	timeNanos := d.selectLogTime(sentTime, observedTime)
	if !d.beginLogRow(timeNanos, &body) {
		return
	}
	d.writeOrdinal(timeNanos)
	if observedTime != 0 {
		d.writeInt(block.FieldObservedDelay, observedTime-timeNanos)
	}
	if severityNumber == 0 && d.derivesFields() {
		severityNumber = d.deriveSeverityNumber(severityText, &body)
	}
	d.writeNonzeroInt(block.FieldSeverityNumber, severityNumber)
	d.writeNonemptyBytes(block.FieldSeverityText, block.String, severityText)
	d.writeNonzeroInt(block.FieldFlags, flags)
	// OTLP defines a log record with an invalid ID as valid and unrelated to any trace.
	if d.writeTraceID(traceID); len(traceID) != 0 && len(traceID) != traceIDSize {
		d.extra = wire.AppendDelimitedField(d.extra, logTraceID, traceID)
	}
	if d.writeSpanID(block.FieldSpanID, spanID); len(spanID) != 0 && len(spanID) != spanIDSize {
		d.extra = wire.AppendDelimitedField(d.extra, logSpanID, spanID)
	}
	if hasBody {
		d.writeBody(&body)
	}
	d.writeAttributes(logAttributes)
	d.endRow()
}

// selectLogTime returns the first nonzero of the sent, observed and receive times, and checks it.
func (d *decoder) selectLogTime(sentTime, observedTime int64) int64 {
	d.batch.HasSubsecondTime = d.batch.HasSubsecondTime || observedTime%1e9 != 0
	d.batch.sentTimes.add(observedTime)
	if sentTime != 0 {
		d.recordSentTime(sentTime)
		d.checkTime("time_unix_nano", sentTime)
		return sentTime
	}
	d.extra = wire.AppendFixed64Field(d.extra, logTime, 0) // Overrides the time column when the record is encoded.
	if observedTime != 0 {
		d.recordSentTime(observedTime)
		d.checkTime("observed_time_unix_nano", observedTime)
		return observedTime
	}
	return d.options.ReceiveTime
}

// writeOrdinal orders the rows with one time by their position. Before decoder version 5, another time reset the count.
//
// Since that version, the first time of a scope group counts from the receive time. In a stream that is sent in order,
// no other time can have rows in an earlier batch, and most rows still need no ordinal.
func (d *decoder) writeOrdinal(timeNanos int64) {
	const maxTimeCount = 1 << 14
	if d.validCount == 1 {
		d.nextOrdinals.reset()
	}
	// No earlier row of this batch or of an earlier one has a greater ordinal, since each has taken over a nanosecond.
	greatestOrdinal := max(d.options.ReceiveTime, 0) + int64(d.validCount-1)
	switch {
	case d.validCount > 1 && timeNanos == d.ordinalTime:
		d.ordinal++
	case d.validCount == 1 || d.options.Version < 5:
		d.ordinal = 0
	case d.nextOrdinals.countTimes() < maxTimeCount:
		d.nextOrdinals.setOrdinal(d.ordinalTime, d.ordinal+1)
		d.ordinal = d.nextOrdinals.getOrdinal(timeNanos)
	default:
		d.ordinal = greatestOrdinal
	}
	if d.options.Version >= 5 && !d.hasLogRowInScope && timeNanos != d.options.ReceiveTime {
		d.ordinal = greatestOrdinal
	}
	d.hasLogRowInScope = true
	if d.ordinalTime = timeNanos; d.ordinal > 0 {
		d.writeInt(block.FieldOrdinal, d.ordinal)
	}
}

func (d *decoder) writeBody(body *scalar) {
	d.writeValue(block.FieldBody, body)
	text := body.bytes
	if body.valueType != block.String && body.valueType != block.Bytes {
		d.scratch = body.toValue().AppendText(d.scratch[:0])
		text = d.scratch
	}
	start := len(d.records.Data)
	d.records.Data = logtemplate.Append(d.records.Data, text)
	d.records.AppendRange(block.FieldTemplate, block.String, d.records.GetRange(start))
}

// isLogTime reports whether tag is that of a time of a log record, which neither a span nor a metric has.
func isLogTime(tag uint64) bool {
	return tag == logTime<<3|wire.Fixed64 || tag == logObservedTime<<3|wire.Fixed64
}
