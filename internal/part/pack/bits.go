// Package pack has the integer encodings and the compression of part files: bit packing, Parquet's RLE hybrid and
// DELTA_BINARY_PACKED, frames of reference, and zstd.
//
// Decoders accept any input. They mark a malformed one on their wire.Reader or return CodeCorrupt.
package pack

import (
	"encoding/binary"
	"slices"
)

// Integer is a type whose values can be bit-packed.
type Integer interface{ ~uint32 | ~int64 | ~uint64 }

func getPackedBytes(count, width int) int { return (count*width + 7) / 8 }

// appendBits appends values, each of which must fit in width bits, least significant bit first.
func appendBits[Value Integer](buffer []byte, values []Value, width int) []byte {
	if width == 0 {
		return buffer
	}
	position := len(buffer)
	size := getPackedBytes(len(values), width)
	buffer = slices.Grow(buffer, size+8)[:position+size+8]
	end := position + size
	var pending uint64
	pendingBits := 0
	for _, value := range values {
		pending |= uint64(value) << (pendingBits & 63)
		pendingBits += width
		if pendingBits >= 64 {
			binary.LittleEndian.PutUint64(buffer[position:], pending)
			position += 8
			pendingBits -= 64
			pending = uint64(value) >> uint(width-pendingBits)
		}
	}
	binary.LittleEndian.PutUint64(buffer[position:], pending)
	return buffer[:end]
}

// unpackBits fills values from packedData, which must have at least len(values)*width bits. It is faster if the
// capacity of packedData extends 8 bytes beyond them.
func unpackBits[Value Integer](values []Value, packedData []byte, width int) {
	if width == 0 {
		clear(values)
		return
	}
	if width == 8 {
		for index, value := range packedData[:len(values)] {
			values[index] = Value(value)
		}
		return
	}
	mask := ^uint64(0) >> (64 - width)
	wordCount := 0 // The number of values that one unaligned 8-byte load can read.
	if width <= 57 && cap(packedData) >= 8 {
		wordCount = min(len(values), (cap(packedData)-8)*8/width+1)
	}
	var bit uint
	for index := range values[:wordCount] {
		offset := bit >> 3
		values[index] = Value(binary.LittleEndian.Uint64(packedData[offset:offset+8:offset+8]) >> (bit & 7) & mask)
		bit += uint(width)
	}
	for index := wordCount; index < len(values); index++ {
		var window [9]byte
		copy(window[:], packedData[bit>>3:])
		value := binary.LittleEndian.Uint64(window[:])>>(bit&7) | uint64(window[8])<<(64-bit&7)
		values[index] = Value(value & mask)
		bit += uint(width)
	}
}

// fill doubles a filled prefix, because copy is vectorized and a loop is not.
func fill[Value any](values []Value, value Value) {
	filledCount := min(len(values), 16)
	for index := range values[:filledCount] {
		values[index] = value
	}
	for filledCount < len(values) {
		filledCount += copy(values[filledCount:], values[:filledCount])
	}
}
