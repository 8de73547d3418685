package otlp

import "github.com/epochstore/epochstore/internal/wire"

// Some messages within a record become columns. Since decoder version 3, their unknown fields are kept among the extra
// fields as a repetition of the message, which protobuf merges with the first.

const lastAnyValueField = 7

// unknownAttributeField is the number of a private field in block.ColumnExtra, since the repetition of a KeyValue would
// be another attribute. It holds a length-prefixed key, and the unknown fields of the attribute with that key.
const unknownAttributeField = 1<<29 - 3

// appendUnknownFields appends, as a message with fieldNumber, the fields of data above lastKnownField, if it has any.
func (d *decoder) appendUnknownFields(buffer []byte, fieldNumber int, data []byte, lastKnownField uint64) []byte {
	var fields []byte
	for message := wire.NewMessage(data); d.options.Version >= 3 && message.Next(); {
		if message.Tag>>3 > lastKnownField {
			fields = append(fields, message.Raw()...)
		}
	}
	if len(fields) == 0 {
		return buffer
	}
	return wire.AppendDelimitedField(buffer, fieldNumber, fields)
}

func (d *decoder) keepUnknownAttributeFields(key, fields []byte) {
	if len(fields) > 0 && d.options.Version >= 3 {
		d.extra = wire.AppendDelimitedField(d.extra, unknownAttributeField, append(wire.AppendBytes(nil, key), fields...))
	}
}

// splitExtraFields returns extra without its unknownAttributeFields, and those by key.
func splitExtraFields(extra []byte) (publicFields []byte, fieldsByKey map[string][]byte) {
	for message := wire.NewMessage(extra); message.Next(); {
		if message.Tag != unknownAttributeField<<3|wire.Delimited {
			publicFields = append(publicFields, message.Raw()...)
			continue
		}
		if fieldsByKey == nil {
			fieldsByKey = map[string][]byte{}
		}
		reader := wire.NewReader(message.Bytes())
		key := reader.ReadString()
		fieldsByKey[key] = append(fieldsByKey[key], reader.Remaining()...)
	}
	return publicFields, fieldsByKey
}
