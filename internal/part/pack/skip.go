package pack

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/epochstore/epochstore/internal/wire"
)

// Skip passes over one or more whole sequences of valueCount values in total. It reads only the frame headers.
func (r *FrameReader) Skip(valueCount int) {
	for valueCount > 0 {
		header := r.Control.ReadFixed(4)
		if header == nil || header[0] == 0 || int(header[0]) > valueCount {
			r.Control.Fail()
			return
		}
		count, width := int(header[0]), int(header[1]&^deltaFlag)
		switch valueCount -= count; {
		case header[1] == 0:
			skipVarints(&r.Control, 1, 0)
		case header[1]&deltaFlag == 0:
			skipVarints(&r.Bits, 1, getPackedBytes(count, width))
		default:
			skipVarints(&r.Bits, 2, getPackedBytes(count-1, width))
		}
	}
}

// skipVarints passes over varintCount varints and the trailingBytes after them.
func skipVarints(reader *wire.Reader, varintCount, trailingBytes int) {
	input, size := reader.Remaining(), 0
	for ; varintCount > 0 && size < len(input); size++ {
		varintCount -= int(^input[size] >> 7)
	}
	reader.ReadFixed(size + varintCount + trailingBytes) // Fails if the input ended within a varint.
}

// Range is the indexes [First, End).
type Range struct{ First, End int }

// AppendRange appends addedRange, which must not precede the last of ranges, and joins the two if they are adjacent.
func AppendRange(ranges []Range, addedRange Range) []Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End == addedRange.First {
		ranges[last].End = addedRange.End
		return ranges
	}
	return append(ranges, addedRange)
}

// ReadPresenceRanges is ReadPresence in time and memory that follow the number of ranges of rows with values, which it
// appends to ranges.
func ReadPresenceRanges(reader *wire.Reader, ranges []Range, valueCount, rowCount int) []Range {
	prefix := reader.ReadFixed(4)
	if prefix == nil {
		return ranges
	}
	levels := wire.NewReader(reader.ReadFixed(int(binary.LittleEndian.Uint32(prefix))))
	addRows := func(first, count int) {
		ranges, valueCount = AppendRange(ranges, Range{first, first + count}), valueCount-count
		if first+count > rowCount {
			levels.Fail()
		}
	}
	for row := 0; row < rowCount && levels.Err() == nil; {
		header := levels.ReadUvarint()
		count := int(min(header>>1, uint64(rowCount-row)))
		if header&1 == 0 {
			if level := levels.ReadFixed(1); level != nil && level[0] == 1 {
				addRows(row, count)
			}
			row += count
			continue
		}
		for _, group := range levels.ReadFixed(count) {
			for group != 0 {
				first := bits.TrailingZeros8(group)
				length := bits.TrailingZeros8(^(group >> first))
				addRows(row+first, length)
				group &= 0xff << (first + length)
			}
			row += 8
		}
	}
	if levels.Err() != nil || valueCount != 0 {
		reader.Fail()
	}
	return ranges
}

// SkipConstantDeltas passes over the input of ReadDeltas, if that is valueCount times value. Otherwise it returns false
// and leaves reader at any position.
func SkipConstantDeltas(reader *wire.Reader, valueCount int, value int64) bool {
	if reader.ReadUvarint() != deltaBlockSize || reader.ReadUvarint() != miniblocksPerBlock ||
		reader.ReadUvarint() != uint64(valueCount) || reader.ReadVarint() != value {
		return false
	}
	blockCount := (valueCount + deltaBlockSize - 2) / deltaBlockSize
	headers := reader.ReadFixed(blockCount * (1 + miniblocksPerBlock)) // The least delta and the widths of each.
	return reader.Err() == nil && bytes.Count(headers, []byte{0}) == len(headers)
}
