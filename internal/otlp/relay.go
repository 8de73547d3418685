package otlp

import (
	"encoding/binary"
	"io"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// DecompressGzipPrefix fills prefix with the start of the content of body, and reports whether that is long enough.
func DecompressGzipPrefix(prefix, body []byte) bool {
	state := gzipPool.Get().(*gzipState)
	defer gzipPool.Put(state)
	defer state.input.Reset(nil)
	state.input.Reset(body)
	if state.reader.Reset(&state.input) != nil {
		return false
	}
	_, err := io.ReadFull(&state.reader, prefix)
	return err == nil
}

// IsRelayed reports whether source has collected a payload of payloadBytes from other senders: it is remote write, or
// it has several resources and the host of the first is not source. prefix is the start of the payload.
func IsRelayed(format Format, source string, prefix []byte, payloadBytes int) bool {
	if format != FormatOTLP {
		return true
	}
	if len(prefix) == 0 || prefix[0] != tagGroup {
		return false
	}
	groupBytes, lengthBytes := binary.Uvarint(prefix[1:])
	if lengthBytes <= 0 || groupBytes >= uint64(payloadBytes-1-lengthBytes) {
		return false
	}
	content := prefix[1+lengthBytes:]
	// The Collector encodes the resource after the records, so it can lie beyond prefix.
	for group := wire.NewMessage(content[:min(int(groupBytes), len(content))]); group.Next(); {
		if group.Tag == tagHeader {
			return string(block.ParseIdentity(group.Bytes()).Host) != source
		}
	}
	return true
}
