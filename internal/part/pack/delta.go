package pack

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/epochstore/epochstore/internal/wire"
)

const (
	miniblockSize      = 32
	miniblocksPerBlock = 4
	deltaBlockSize     = miniblockSize * miniblocksPerBlock
)

// AppendDeltas appends values in Parquet's DELTA_BINARY_PACKED encoding.
func AppendDeltas(buffer []byte, values []int64) []byte {
	buffer = binary.AppendUvarint(buffer, deltaBlockSize)
	buffer = binary.AppendUvarint(buffer, miniblocksPerBlock)
	buffer = binary.AppendUvarint(buffer, uint64(len(values)))
	if len(values) == 0 {
		return append(buffer, 0)
	}
	previous := values[0]
	buffer = binary.AppendVarint(buffer, previous)
	var deltas [deltaBlockSize]int64
	for blockValues := range slices.Chunk(values[1:], deltaBlockSize) {
		minDelta := blockValues[0] - previous
		for index, value := range blockValues {
			deltas[index] = value - previous
			minDelta, previous = min(minDelta, value-previous), value
		}
		fill(deltas[len(blockValues):], minDelta)
		buffer = binary.AppendVarint(buffer, minDelta)
		widthsOffset := len(buffer)
		buffer = append(buffer, make([]byte, miniblocksPerBlock)...)
		for start := 0; start < len(blockValues); start += miniblockSize {
			miniblock := deltas[start : start+miniblockSize]
			var usedBits int64
			for index := range miniblock {
				miniblock[index] -= minDelta
				usedBits |= miniblock[index]
			}
			width := bits.Len64(uint64(usedBits))
			buffer[widthsOffset+start/miniblockSize] = byte(width)
			buffer = appendBits(buffer, miniblock, width)
		}
	}
	return buffer
}

// ReadDeltas fills values from the output of AppendDeltas.
func ReadDeltas(reader *wire.Reader, values []int64) {
	if reader.ReadUvarint() != deltaBlockSize || reader.ReadUvarint() != miniblocksPerBlock ||
		reader.ReadUvarint() != uint64(len(values)) {
		reader.Fail()
	}
	previous := reader.ReadVarint()
	if len(values) == 0 {
		return
	}
	values[0] = previous
	for blockValues := range slices.Chunk(values[1:], deltaBlockSize) {
		minDelta := reader.ReadVarint()
		widths := reader.ReadFixed(miniblocksPerBlock)
		if widths == nil {
			return
		}
		for start := 0; start < len(blockValues); start += miniblockSize {
			width, packedData := int(widths[start/miniblockSize]), reader.Remaining()
			if width > 64 || reader.ReadFixed(width*miniblockSize/8) == nil {
				reader.Fail()
				return
			}
			unpackBits(blockValues[start:min(start+miniblockSize, len(blockValues))], packedData, width)
		}
		for index, delta := range blockValues {
			previous += delta + minDelta
			blockValues[index] = previous
		}
	}
}
