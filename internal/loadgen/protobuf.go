package loadgen

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/wire"
)

// Field numbers of the repeated KeyValue field in each OTLP message.
const (
	resourceAttributesField       = 1
	spanAttributesField           = 9
	eventAttributesField          = 3
	logAttributesField            = 6
	numberPointAttributesField    = 7
	histogramPointAttributesField = 9
)

// appendIDField appends a trace ID or a span ID.
func appendIDField(buffer []byte, field int, words ...uint64) []byte {
	buffer = append(buffer, byte(field<<3|wire.Delimited), byte(8*len(words)))
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return buffer
}

func appendStringAttribute[T string | []byte](buffer []byte, field int, key string, value T) []byte {
	buffer, attributeOffset := wire.BeginDelimitedField(buffer, field)
	buffer, valueOffset := wire.BeginDelimitedField(wire.AppendDelimitedField(buffer, 1, key), 2)
	return wire.EndDelimitedField(wire.EndDelimitedField(wire.AppendDelimitedField(buffer, 1, value), valueOffset),
		attributeOffset)
}

func appendIntegerAttribute(buffer []byte, field int, key string, value int) []byte {
	buffer, attributeOffset := wire.BeginDelimitedField(buffer, field)
	buffer, valueOffset := wire.BeginDelimitedField(wire.AppendDelimitedField(buffer, 1, key), 2)
	return wire.EndDelimitedField(wire.EndDelimitedField(wire.AppendVarintField(buffer, 3, uint64(value)), valueOffset),
		attributeOffset)
}

// appendExportRequest appends an export request with one resource and one scope. The three signals use the same field
// numbers for these levels. appendRecords appends field 2 of the scope message once per record or metric.
func appendExportRequest(buffer, resource []byte, scopeName string, appendRecords func([]byte) []byte) []byte {
	buffer, resourceOffset := wire.BeginDelimitedField(buffer, 1)
	buffer, scopeOffset := wire.BeginDelimitedField(wire.AppendDelimitedField(buffer, 1, resource), 2)
	buffer, nameOffset := wire.BeginDelimitedField(buffer, 1)
	buffer = wire.EndDelimitedField(wire.AppendDelimitedField(buffer, 1, scopeName), nameOffset)
	return wire.EndDelimitedField(wire.EndDelimitedField(appendRecords(buffer), scopeOffset), resourceOffset)
}
