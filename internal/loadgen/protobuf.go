package loadgen

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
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

// beginMessage appends the tag of a length-delimited field and returns the offset to pass to endMessage.
func beginMessage(buffer []byte, field protowire.Number) ([]byte, int) {
	buffer = append(protowire.AppendTag(buffer, field, protowire.BytesType), 0)
	return buffer, len(buffer)
}

// endMessage writes the length of buffer[offset:], and moves those bytes if the length needs more than one byte.
func endMessage(buffer []byte, offset int) []byte {
	length := len(buffer) - offset
	if extraBytes := protowire.SizeVarint(uint64(length)) - 1; extraBytes > 0 {
		buffer = append(buffer, make([]byte, extraBytes)...)
		copy(buffer[offset+extraBytes:], buffer[offset:])
	}
	binary.PutUvarint(buffer[offset-1:], uint64(length))
	return buffer
}

func appendBytesField[T string | []byte](buffer []byte, field protowire.Number, value T) []byte {
	buffer = protowire.AppendTag(buffer, field, protowire.BytesType)
	return append(protowire.AppendVarint(buffer, uint64(len(value))), value...)
}

func appendVarintField(buffer []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), value)
}

func appendFixed64Field(buffer []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(buffer, field, protowire.Fixed64Type), value)
}

// appendIDField appends a trace ID or a span ID.
func appendIDField(buffer []byte, field protowire.Number, words ...uint64) []byte {
	buffer = append(protowire.AppendTag(buffer, field, protowire.BytesType), byte(8*len(words)))
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return buffer
}

func appendStringAttribute[T string | []byte](buffer []byte, field protowire.Number, key string, value T) []byte {
	buffer, attributeOffset := beginMessage(buffer, field)
	buffer, valueOffset := beginMessage(appendBytesField(buffer, 1, key), 2)
	return endMessage(endMessage(appendBytesField(buffer, 1, value), valueOffset), attributeOffset)
}

func appendIntegerAttribute(buffer []byte, field protowire.Number, key string, value int) []byte {
	buffer, attributeOffset := beginMessage(buffer, field)
	buffer, valueOffset := beginMessage(appendBytesField(buffer, 1, key), 2)
	return endMessage(endMessage(appendVarintField(buffer, 3, uint64(value)), valueOffset), attributeOffset)
}

// appendExportRequest appends an export request with one resource and one scope. The three signals use the same field
// numbers for these levels. appendRecords appends field 2 of the scope message once per record or metric.
func appendExportRequest(buffer, resource []byte, scopeName string, appendRecords func([]byte) []byte) []byte {
	buffer, resourceOffset := beginMessage(buffer, 1)
	buffer, scopeOffset := beginMessage(appendBytesField(buffer, 1, resource), 2)
	buffer, nameOffset := beginMessage(buffer, 1)
	buffer = endMessage(appendBytesField(buffer, 1, scopeName), nameOffset)
	return endMessage(endMessage(appendRecords(buffer), scopeOffset), resourceOffset)
}
