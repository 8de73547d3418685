package pack

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/huff0"
)

const (
	// The sizes of the data that fits one zstd block with four Huffman streams.
	minEntropyBytes, maxEntropyBytes = 1 << 10, 128 << 10
	gramBytes                        = 8
)

var huffmanEncoders = sync.Pool{New: func() any { return new(huff0.Scratch) }}

// CompressCodes is Compress for bit-packed codes. Unless they have long repeats, it only Huffman-codes them, because
// the search for matches finds many short ones that save nothing. RFC 8878 defines the frame.
func CompressCodes(buffer, data []byte) []byte {
	if len(data) < minEntropyBytes || len(data) > maxEntropyBytes || hasLongRepeats(data) {
		return Compress(buffer, data)
	}
	const frameHeader = "\x28\xb5\x2f\xfd\xa0" // A single segment with a 4-byte content size.
	const lastRawBlock, lastCompressedBlock, fourStreamLiterals, literalsHeaderBytes = 1, 5, 14, 5
	appendInteger := func(value uint64, sizeBytes int) {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)[:len(buffer)+sizeBytes]
	}
	encoder := huffmanEncoders.Get().(*huff0.Scratch)
	defer huffmanEncoders.Put(encoder)
	encoder.Reuse, encoder.WantLogLess = huff0.ReusePolicyNone, 6
	literals, _, err := huff0.Compress4X(data, encoder)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, frameHeader...), uint32(len(data)))
	if err != nil { // The data is incompressible.
		appendInteger(uint64(len(data))<<3|lastRawBlock, 3)
		return append(buffer, data...)
	}
	appendInteger(uint64(literalsHeaderBytes+len(literals)+1)<<3|lastCompressedBlock, 3)
	appendInteger(uint64(len(literals))<<22|uint64(len(data))<<4|fourStreamLiterals, literalsHeaderBytes)
	return append(append(buffer, literals...), 0) // There are no sequences.
}

// hasLongRepeats reports whether 16 bytes at several of a few sampled positions also occur elsewhere.
func hasLongRepeats(data []byte) bool {
	const sampleCount, minRepeatCount, slotBits, repeatBytes = 16, 2, 12, 2 * gramBytes
	var slots [1 << slotBits]uint16 // Positions, in units of gramBytes.
	findSlot := func(position int) *uint16 {
		return &slots[binary.LittleEndian.Uint64(data[position:])*0x9e3779b97f4a7c15>>(64-slotBits)]
	}
	indexedEnd, repeatCount := 0, 0
	for sample := 1; sample <= sampleCount && repeatCount < minRepeatCount; sample++ {
		start := sample * (len(data) - gramBytes - repeatBytes) / sampleCount
		for ; indexedEnd < start; indexedEnd += gramBytes {
			*findSlot(indexedEnd) = uint16(indexedEnd / gramBytes)
		}
		for position := start; position < start+gramBytes; position++ {
			if [repeatBytes]byte(data[position:]) == [repeatBytes]byte(data[int(*findSlot(position))*gramBytes:]) {
				repeatCount++
				break
			}
		}
	}
	return repeatCount >= minRepeatCount
}
