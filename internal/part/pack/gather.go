package pack

import (
	"encoding/binary"
	"math/bits"

	"github.com/epochstore/epochstore/internal/wire"
)

// LocatePresence reads the output of AppendPresence for a column of valueCount values. For each of the ascending rows
// that has a value, it appends the index of that value and the position in rows.
func LocatePresence(reader *wire.Reader, valueCount int, rows, valueIndexes, positions []uint32) ([]uint32, []uint32) {
	prefix := reader.ReadFixed(4)
	if prefix == nil {
		return valueIndexes, positions
	}
	levels := wire.NewReader(reader.ReadFixed(int(binary.LittleEndian.Uint32(prefix))))
	// firstRow starts the current run or group of 8 rows, and earlierCount is the number of values before it.
	var firstRow, earlierCount uint64
	for position := 0; position < len(rows) && levels.Err() == nil; {
		header := levels.ReadUvarint()
		count := uint64(uint32(header >> 1))
		if header&1 == 0 {
			level := levels.ReadFixed(1)
			isPresent := level != nil && level[0] == 1
			for ; position < len(rows) && uint64(rows[position]) < firstRow+count; position++ {
				if isPresent {
					valueIndexes, positions = append(valueIndexes,
						uint32(earlierCount+uint64(rows[position])-firstRow)), append(positions, uint32(position))
				}
			}
			firstRow += count
			if isPresent {
				earlierCount += count
			}
			continue
		}
		for _, group := range levels.ReadFixed(int(count)) {
			for ; position < len(rows) && uint64(rows[position]) < firstRow+8; position++ {
				if bit := byte(1) << ((uint64(rows[position]) - firstRow) & 7); group&bit != 0 {
					valueIndexes, positions = append(valueIndexes, uint32(earlierCount)+
						uint32(bits.OnesCount8(group&(bit-1)))), append(positions, uint32(position))
				}
			}
			firstRow, earlierCount = firstRow+8, earlierCount+uint64(bits.OnesCount8(group))
		}
	}
	if levels.Err() != nil || earlierCount > uint64(valueCount) {
		reader.Fail()
	}
	return valueIndexes, positions
}

// GatherHybrid is ReadHybrid for the values with the given ascending indexes: values[i] becomes that of indexes[i].
func GatherHybrid(reader *wire.Reader, values, indexes []uint32, width, limit int) {
	var firstIndex uint64 // Of the current run.
	var highest uint32
	for position := 0; position < len(indexes); {
		header := reader.ReadUvarint()
		count, stride := uint64(uint32(header>>1)), uint64(0)
		sizeBytes := (width + 7) / 8
		if header&1 == 1 {
			count, stride, sizeBytes = 8*count, uint64(width), int(count)*width
		}
		packedData := reader.Remaining()
		if reader.ReadFixed(sizeBytes) == nil || count == 0 || width > 32 {
			reader.Fail()
			break
		}
		for ; position < len(indexes) && uint64(indexes[position]) < firstIndex+count; position++ {
			bit := (uint64(indexes[position]) - firstIndex) * stride
			values[position] = uint32(loadWord(packedData[bit/8:]) >> (bit % 8) & (1<<width - 1))
			highest = max(highest, values[position])
		}
		firstIndex += count
	}
	if reader.Err() != nil || int(highest) >= limit {
		reader.Fail()
		clear(values)
	}
}

// loadWord returns the first 8 bytes of data, padded with zeros.
func loadWord(data []byte) uint64 {
	if len(data) >= 8 {
		return binary.LittleEndian.Uint64(data)
	}
	var paddedData [8]byte
	copy(paddedData[:], data)
	return binary.LittleEndian.Uint64(paddedData[:])
}
