package jaegerapi

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// linkPath has the field numbers from an OTLP request to a link: resource, scope, span and link.
var linkPath = []uint64{1, 2, 2, 13}

// linkIDBytes has the size of a link's trace ID and span ID, by field number.
var linkIDBytes = map[uint64]int{1: 16, 2: 8}

// repairLinks returns message with link IDs of the right size, which ingest does not require. path leads to the links.
func repairLinks(message []byte, path []uint64) (result []byte) {
	for fields := wire.NewMessage(message); fields.Next(); {
		number, isDelimited := fields.Tag>>3, fields.Tag&7 == wire.Delimited
		switch {
		case isDelimited && len(path) > 0 && number == path[0]:
			result = wire.AppendDelimitedField(result, int(number), repairLinks(fields.Bytes(), path[1:]))
		case isDelimited && len(path) == 0 && linkIDBytes[number] != 0:
			result = wire.AppendDelimitedField(result, int(number), repairID(fields.Bytes(), linkIDBytes[number]))
		default:
			result = append(result, fields.Raw()...)
		}
	}
	return result
}

// repairID pads a short ID, in hexadecimal text or in binary, with leading zeros. It returns nil for any other.
func repairID(id []byte, sizeBytes int) []byte {
	if len(id) == sizeBytes {
		return id
	}
	if parsedID, err := model.ParseID(string(bytes.Trim(id, `"`)), sizeBytes); err == nil {
		return parsedID
	}
	if len(id) > sizeBytes {
		return nil
	}
	return append(make([]byte, sizeBytes-len(id)), id...)
}
