package otlp

import (
	"bytes"
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/wire"
)

// If a payload has no room for a second copy of its records, its amendment is an editsField: the edits that turn the
// identifying bytes into the exact conversion. An edit is the number of bytes to keep, the number to remove after them,
// and the bytes to insert. The result is therefore shorter than the payload.

// editEncoder writes the edits between two requests that differ only inside their records.
type editEncoder struct {
	edits     []byte
	keptBytes int // Since the last edit.
}

func encodeEdits(identifyingBytes, exactPayload []byte) []byte {
	const recordDepth = 3 // A resource group, a scope group and a record.
	var encoder editEncoder
	encoder.addMessage(identifyingBytes, exactPayload, recordDepth)
	return encoder.edits
}

// addMessage compares the fields of source and target in pairs, to depth levels.
func (e *editEncoder) addMessage(source, target []byte, depth int) {
	if depth == 0 {
		e.addBytes(source, target)
		return
	}
	for sourceField, targetField := wire.NewMessage(source), wire.NewMessage(target); sourceField.Next() && targetField.Next(); {
		if bytes.Equal(sourceField.Raw(), targetField.Raw()) {
			e.keptBytes += len(sourceField.Raw())
			continue
		}
		e.addBytes(getFieldHeader(&sourceField), getFieldHeader(&targetField))
		e.addMessage(sourceField.Bytes(), targetField.Bytes(), depth-1)
	}
}

// getFieldHeader returns the tag and the length of a delimited field.
func getFieldHeader(field *wire.Message) []byte {
	return field.Raw()[:len(field.Raw())-len(field.Bytes())]
}

// addBytes replaces what lies between the common prefix and the common suffix of source and target.
func (e *editEncoder) addBytes(source, target []byte) {
	for len(source) > 0 && len(target) > 0 && source[0] == target[0] {
		source, target, e.keptBytes = source[1:], target[1:], e.keptBytes+1
	}
	suffixBytes := 0
	for len(source) > 0 && len(target) > 0 && source[len(source)-1] == target[len(target)-1] {
		source, target, suffixBytes = source[:len(source)-1], target[:len(target)-1], suffixBytes+1
	}
	if len(source)+len(target) > 0 {
		e.edits = binary.AppendUvarint(binary.AppendUvarint(e.edits, uint64(e.keptBytes)), uint64(len(source)))
		e.edits, e.keptBytes = wire.AppendBytes(e.edits, target), 0
	}
	e.keptBytes += suffixBytes
}

// applyEdits returns identifyingBytes itself if edits are malformed, as those that a sender has made up can be.
func applyEdits(identifyingBytes, edits []byte) []byte {
	exactPayload, rest := make([]byte, 0, len(identifyingBytes)+len(edits)), identifyingBytes
	for reader := wire.NewReader(edits); len(reader.Remaining()) > 0; {
		keptBytes, removedBytes, inserted := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadBytes()
		if reader.Err() != nil || keptBytes > uint64(len(rest)) || removedBytes > uint64(len(rest))-keptBytes {
			return identifyingBytes
		}
		exactPayload, rest = append(append(exactPayload, rest[:keptBytes]...), inserted...), rest[keptBytes+removedBytes:]
	}
	return append(exactPayload, rest...)
}
