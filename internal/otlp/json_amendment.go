package otlp

import (
	"bytes"
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/wire"
)

// The digest of a converted payload identifies its batch, so the conversion of a request must never change. It omits
// the elements null and [] of a JSON array, and some spellings of Loki's metadata. The payload of such a request therefore
// ends with an amendment: a private field with the exact conversion, the length of the bytes before the field, and amendmentSuffix.
const (
	amendmentField  = rejectionField - 1
	editsField      = rejectionField - 2 // An amendment with the result of encodeEdits. It needs decoder version 5.
	amendmentSuffix = "\xff\x00epochstore amendment\x00\xff"
)

func appendAmendment(identifyingBytes []byte, fieldNumber int, content []byte) []byte {
	payload, start := wire.BeginDelimitedField(identifyingBytes, fieldNumber)
	payload = binary.LittleEndian.AppendUint32(append(payload, content...), uint32(len(identifyingBytes)))
	return wire.EndDelimitedField(append(payload, amendmentSuffix...), start)
}

// splitAmendment returns payload twice unless it ends with an amendment. content is the exact conversion unless hasEdits.
func splitAmendment(payload []byte) (identifyingBytes, content []byte, hasEdits bool) {
	const lengthBytes = 4
	rest, hasSuffix := bytes.CutSuffix(payload, []byte(amendmentSuffix))
	if !hasSuffix || len(rest) < lengthBytes {
		return payload, payload, false
	}
	length := min(int(binary.LittleEndian.Uint32(rest[len(rest)-lengthBytes:])), len(payload))
	message := wire.NewMessage(payload[length:])
	if !message.Next() || message.Tag != amendmentField<<3|wire.Delimited && message.Tag != editsField<<3|wire.Delimited {
		return payload, payload, false
	}
	amendment, hasEdits := message.Bytes(), message.Tag>>3 == editsField
	exactBytes := len(amendment) - lengthBytes - len(amendmentSuffix)
	if exactBytes < 0 || message.Next() || message.IsMalformed() || !isWholeMessage(payload[:length]) {
		return payload, payload, false // A record's value ends like an amendment.
	}
	return payload[:length], amendment[:exactBytes], hasEdits
}

func isWholeMessage(data []byte) bool {
	message := wire.NewMessage(data)
	for message.Next() {
	}
	return !message.IsMalformed()
}

// GetIdentifyingBytes returns the prefix of payload that determines the digest and the route of its batch.
func GetIdentifyingBytes(payload []byte) []byte {
	identifyingBytes, _, _ := splitAmendment(payload)
	return identifyingBytes
}

// GetExactBytes returns the form of an OTLP payload that the newest decoder reads, which is a payload itself.
func GetExactBytes(payload []byte) []byte {
	identifyingBytes, content, hasEdits := splitAmendment(payload)
	if hasEdits {
		return applyEdits(identifyingBytes, content)
	}
	return content
}

// MeasureSentBytes returns the size of payload for rate limits, in which the records of an amendment count once.
func MeasureSentBytes(payload []byte) int {
	identifyingBytes, content, hasEdits := splitAmendment(payload)
	if hasEdits {
		return len(payload)
	}
	return max(len(identifyingBytes), len(content))
}
