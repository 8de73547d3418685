package pack

import (
	"encoding/binary"
	"math/bits"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// minRunLength is the shortest repetition that is stored as a run. Shorter ones compress better bit-packed.
const minRunLength = 24

// GetCodeWidth returns the bit width for codes below codeCount. It is a divisor or a multiple of 8, so that the
// byte-oriented entropy coder of zstd sees whole codes.
func GetCodeWidth(codeCount int) int {
	width := bits.Len(uint(max(codeCount, 2) - 1))
	if width <= 8 {
		return 1 << bits.Len(uint(width-1))
	}
	return (width + 7) &^ 7
}

// AppendRun appends a run of Parquet's RLE hybrid encoding.
func AppendRun(buffer []byte, value uint32, count, width int) []byte {
	if count == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(buffer, uint64(count)<<1)
	return binary.LittleEndian.AppendUint32(buffer, value)[:len(buffer)+(width+7)/8]
}

func appendGroups(buffer []byte, values []uint32, width int) []byte {
	if len(values) == 0 {
		return buffer
	}
	groupCount := (len(values) + 7) / 8
	buffer = binary.AppendUvarint(buffer, uint64(groupCount)<<1|1)
	buffer = appendBits(buffer, values, width)
	return append(buffer, make([]byte, groupCount*width-getPackedBytes(len(values), width))...)
}

// AppendHybrid appends values in Parquet's RLE hybrid encoding.
func AppendHybrid(buffer []byte, values []uint32, width int) []byte {
	literalStart := 0
	for position := 0; position+minRunLength <= len(values); {
		value := values[position]
		end := position + 1
		if values[position+minRunLength-1] == value {
			for end < len(values) && values[end] == value {
				end++
			}
		}
		if end-position < minRunLength {
			position += 8 // Bit-packed values come in groups of 8, so a run cannot start earlier.
			continue
		}
		buffer = appendGroups(buffer, values[literalStart:position], width)
		buffer = AppendRun(buffer, value, end-position, width)
		literalStart, position = end, end
	}
	return appendGroups(buffer, values[literalStart:], width)
}

// ReadHybrid fills values from the RLE hybrid encoding, and fails unless each is below limit.
func ReadHybrid(reader *wire.Reader, values []uint32, width, limit int) {
	for len(values) > 0 {
		header := reader.ReadUvarint()
		count := int(min(header>>1, uint64(len(values))))
		var highest uint32
		if header&1 == 0 {
			var encodedBytes [4]byte
			copy(encodedBytes[:], reader.ReadFixed((width+7)/8))
			highest = binary.LittleEndian.Uint32(encodedBytes[:])
			fill(values[:count], highest)
		} else if packedData := reader.Remaining(); width <= 32 && reader.ReadFixed(count*width) != nil {
			count = min(count*8, len(values))
			unpackBits(values[:count], packedData, width)
			for _, value := range values[:count] {
				highest = max(highest, value)
			}
		} else {
			count = 0
		}
		if count == 0 || int(highest) >= limit {
			reader.Fail()
			clear(values)
			return
		}
		values = values[count:]
	}
}

// AppendPresence appends the Parquet definition levels, with their length prefix, of a column that has values in
// the ascending rows, or in every row if rows is nil. Its cost follows len(rows), not rowCount.
func AppendPresence(buffer []byte, rows []uint32, rowCount int) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0)
	if rows == nil {
		buffer = AppendRun(buffer, 1, rowCount, 1)
	} else {
		buffer = appendSparsePresence(buffer, rows, rowCount)
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
	return buffer
}

func appendSparsePresence(buffer []byte, rows []uint32, rowCount int) []byte {
	const minPresenceRun = 48
	var storage [63]byte // The longest sequence of groups with a one-byte header.
	groups := storage[:0]
	flushGroups := func() {
		if len(groups) > 0 {
			buffer = append(append(buffer, byte(len(groups)<<1|1)), groups...)
			groups = groups[:0]
		}
	}
	for row := 0; row < rowCount; {
		nextRow := rowCount
		if len(rows) > 0 {
			nextRow = int(rows[0])
		}
		switch {
		case nextRow-row >= minPresenceRun:
			flushGroups()
			buffer = AppendRun(buffer, 0, nextRow-row, 1)
			row = nextRow
		case len(rows) >= minPresenceRun && int(rows[minPresenceRun-1]) == row+minPresenceRun-1:
			length := minPresenceRun
			for length < len(rows) && int(rows[length]) == row+length {
				length++
			}
			flushGroups()
			buffer = AppendRun(buffer, 1, length, 1)
			rows, row = rows[length:], row+length
		default:
			var group byte
			for ; len(rows) > 0 && int(rows[0]) < row+8; rows = rows[1:] {
				group |= 1 << ((int(rows[0]) - row) & 7)
			}
			if len(groups) == len(storage) {
				flushGroups()
			}
			groups, row = append(groups, group), row+8
		}
	}
	flushGroups()
	return buffer
}

// ReadPresence reverses AppendPresence for a column of valueCount values. Unless that is dense, it calls allocate.
func ReadPresence(reader *wire.Reader, valueCount, rowCount int, allocate func(length int) []uint32) []uint32 {
	prefix := reader.ReadFixed(4)
	if prefix == nil {
		return nil
	}
	levels := wire.NewReader(reader.ReadFixed(int(binary.LittleEndian.Uint32(prefix))))
	if valueCount == rowCount {
		return nil
	}
	rows := allocate(valueCount)[:0]
	for row := 0; row < rowCount && levels.Err() == nil; {
		header := levels.ReadUvarint()
		count := int(min(header>>1, uint64(rowCount-row)))
		if header&1 == 1 {
			for _, group := range levels.ReadFixed(count) {
				for ; group != 0; group &= group - 1 {
					rows = append(rows, uint32(row+bits.TrailingZeros8(group)))
				}
				row += 8
			}
			continue
		}
		if level := levels.ReadFixed(1); level != nil && level[0] == 1 {
			rows = append(rows, block.GetRowSequence(row + count)[row:]...)
		}
		row += count
	}
	if levels.Err() != nil || len(rows) != valueCount || valueCount > 0 && int(rows[valueCount-1]) >= rowCount {
		reader.Fail()
	}
	return rows
}
