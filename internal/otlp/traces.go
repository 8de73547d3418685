package otlp

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// The field numbers of Span and Status.
const (
	spanTraceID      = 1
	spanSpanID       = 2
	spanParentSpanID = 4
	spanName         = 5
	spanKind         = 6
	spanStartTime    = 7
	spanEndTime      = 8
	spanAttributes   = 9
	spanStatus       = 15
	spanFlags        = 16

	statusMessage = 2
	statusCode    = 3
)

const (
	traceIDSize = 16
	spanIDSize  = 8
)

func (d *decoder) decodeSpan(span []byte) {
	var traceID, spanID, parentSpanID, name, description []byte
	var kind, code, flags, startTime, endTime int64
	isForeign := false
	message := wire.NewMessage(span)
	for message.Next() {
		switch message.Tag {
		case spanAttributes<<3 | wire.Delimited:
			d.parseAttribute(message.Bytes())
		case spanTraceID<<3 | wire.Delimited:
			traceID = message.Bytes()
		case spanSpanID<<3 | wire.Delimited:
			spanID = message.Bytes()
		case spanParentSpanID<<3 | wire.Delimited:
			parentSpanID = message.Bytes()
		case spanName<<3 | wire.Delimited:
			name = message.Bytes()
		case spanKind<<3 | wire.Varint:
			kind = int64(int32(message.Scalar))
		case spanStartTime<<3 | wire.Fixed64:
			startTime = int64(message.Scalar)
		case spanEndTime<<3 | wire.Fixed64:
			endTime = int64(message.Scalar)
		case spanFlags<<3 | wire.Fixed32:
			flags = int64(message.Scalar)
		case spanStatus<<3 | wire.Delimited:
			status := wire.NewMessage(message.Bytes())
			for status.Next() {
				switch status.Tag {
				case statusMessage<<3 | wire.Delimited:
					description = status.Bytes()
				case statusCode<<3 | wire.Varint:
					code = int64(int32(status.Scalar))
				}
			}
			d.checkSyntax(&status, "Status")
			d.extra = d.appendUnknownFields(d.extra, spanStatus, message.Bytes(), statusCode)
		default:
			isForeign = isForeign || isLogTime(message.Tag)
			d.keepExtraField(spanSchema, &message)
		}
	}
	d.countForeignItem(isForeign)
	d.checkSyntax(&message, "Span")
	d.recordSentTime(endTime)
	d.checkTime("end_time_unix_nano", endTime)
	if endTime >= minPlausibleTime && startTime < minPlausibleTime {
		d.reject("start_time_unix_nano=%d is not in Unix nanoseconds like end_time_unix_nano=%d",
			uint64(startTime), endTime)
	}
	d.checkIDSize("trace_id", traceID, traceIDSize)
	d.checkIDSize("span_id", spanID, spanIDSize)
	d.checkIDSize("parent_span_id", parentSpanID, spanIDSize)
	d.checkAttributeCount("Span", len(d.attributes))
	if !d.beginRow(endTime) {
		return
	}
	d.writeTraceID(traceID)
	d.writeSpanID(block.FieldSpanID, spanID)
	d.writeSpanID(block.FieldParentSpanID, parentSpanID)
	d.records.AppendBytes(block.FieldName, block.String, name)
	d.writeInt(block.FieldKind, kind)
	d.writeInt(block.FieldDuration, endTime-startTime)
	d.writeNonzeroInt(block.FieldStatus, code)
	d.writeNonemptyBytes(block.FieldStatusMessage, block.String, description)
	d.writeNonzeroInt(block.FieldFlags, flags)
	d.writeAttributes(spanAttributes)
	d.endRow()
}

// keepExtraField validates the current field of a record and adds it to the record's extra fields.
func (d *decoder) keepExtraField(schema *messageSchema, message *wire.Message) {
	d.validateField(schema, message, 0)
	d.extra = append(d.extra, message.Raw()...)
}

func (d *decoder) checkIDSize(fieldName string, id []byte, expectedSize int) {
	if len(id) != 0 && len(id) != expectedSize {
		d.reject("%s=%.32x has %d bytes, expected %d", fieldName, id, len(id), expectedSize)
	}
}

// writeTraceID omits an ID of zeros, which OTLP defines to mean no ID.
func (d *decoder) writeTraceID(id []byte) {
	if len(id) == traceIDSize && [traceIDSize]byte(id) != [traceIDSize]byte{} {
		d.records.AppendBytes(block.FieldTraceID, block.Bytes, id)
	}
}

func (d *decoder) writeSpanID(field block.Field, id []byte) {
	if len(id) == spanIDSize {
		d.writeNonzeroInt(field, int64(binary.BigEndian.Uint64(id)))
	}
}
