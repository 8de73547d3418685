package summary

import (
	"encoding/binary"
	"math/bits"
)

// Counts are mostly zero or small, so they are a bit mask and varints. The fields of a MetricCell have lengths that a
// branch predictor cannot learn, so those precede them, 4 bits each.

const (
	metricFieldCount   = 8
	metricHeaderBytes  = 4
	maxMetricCellBytes = metricHeaderBytes + 8*metricFieldCount
)

// appendCounts appends the length and the encoding of a cell that is not a MetricCell.
func appendCounts(buffer []byte, fields []int64) []byte {
	var mask uint64
	sizeBytes := 0
	for index, field := range fields {
		if field != 0 {
			mask |= 1 << index
			sizeBytes += countVarintBytes(uint64(field))
		}
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(sizeBytes+countVarintBytes(mask))), mask)
	for ; mask != 0; mask &= mask - 1 {
		buffer = binary.AppendUvarint(buffer, uint64(fields[bits.TrailingZeros64(mask)]))
	}
	return buffer
}

// appendMetricCell appends the length and the encoding of a MetricCell.
func appendMetricCell(buffer []byte, fields *[metricFieldCount]int64) []byte {
	var encodedBytes [1 + maxMetricCellBytes]byte
	lengths, offset := 0, 1+metricHeaderBytes
	for index, field := range fields {
		binary.LittleEndian.PutUint64(encodedBytes[offset:], uint64(field))
		length := (bits.Len64(uint64(field)) + 7) / 8
		lengths, offset = lengths|length<<(4*index), offset+length
	}
	encodedBytes[0] = byte(offset - 1)
	binary.LittleEndian.PutUint32(encodedBytes[1:], uint32(lengths))
	return append(buffer, encodedBytes[:offset]...)
}

// addEncodedCell adds to fields the cell with which data starts.
func (s *schema) addEncodedCell(fields []int64, data []byte) {
	if s.isMetric {
		addEncodedMetricCell((*[metricFieldCount]int64)(fields), data)
		return
	}
	mask, offset := readUvarint(data, 0)
	var value uint64
	for mask &= 1<<s.fieldCount - 1; mask != 0; mask &= mask - 1 {
		value, offset = readUvarint(data, offset)
		fields[bits.TrailingZeros64(mask)] += int64(value)
	}
}

// lengthMasks has the bits of a field by its length.
var lengthMasks = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

func addEncodedMetricCell(fields *[metricFieldCount]int64, data []byte) {
	const offsetMask = 63 // No valid offset is greater.
	if len(data) < offsetMask+8 {
		var paddedData [offsetMask + 8]byte
		copy(paddedData[:], data)
		data = paddedData[:]
	}
	cell := (*[offsetMask + 8]byte)(data)
	lengths, offset := binary.LittleEndian.Uint32(cell[:]), uint32(metricHeaderBytes)
	readField := func() int64 {
		value := binary.LittleEndian.Uint64(cell[offset&offsetMask:]) & lengthMasks[lengths&15]
		lengths, offset = lengths>>4, offset+lengths&15
		return int64(value)
	}
	for index := range metricSumCount {
		fields[index] += readField()
	}
	for index := metricSumCount; index < metricFieldCount; index++ {
		fields[index] = max(fields[index], readField())
	}
}

func countVarintBytes(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

// readUvarint returns the number at offset and the offset after it. Unlike wire.Reader, it is inlined.
func readUvarint(data []byte, offset int) (value uint64, end int) {
	for shift := uint(0); uint(offset) < uint(len(data)); shift += 7 {
		next := data[offset]
		offset++
		value |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 {
			break
		}
	}
	return value, offset
}
