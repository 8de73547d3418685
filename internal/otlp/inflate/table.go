package inflate

import "math/bits"

const (
	literalBits, distanceBits, codeLengthBits = 10, 8, 7
	maxCodeLength                             = 15
	maxLiteralCount, maxDistanceCount         = 286, 30
	tableSize                                 = 2048
)

// A table entry has the number of bits to consume in bits 0 to 5, the code length in bits 8 to 11, flags, and its value
// in the upper half. An entry with flagSubtable has the subtable's index width instead of a code length.
const (
	flagLiteral  = 1 << 15
	flagSubtable = 1 << 14
	flagEnd      = 1 << 7
	flagInvalid  = 1 << 6
)

type table [tableSize]uint32

var literalSymbols, distanceSymbols, codeLengthSymbols = buildSymbols()

// buildSymbols returns the entry of each symbol of RFC 1951, without its code length.
func buildSymbols() (literals [288]uint32, distances [32]uint32, codeLengths [19]uint32) {
	for symbol := range uint32(256) {
		literals[symbol] = symbol<<16 | flagLiteral
	}
	for index, base := 0, uint32(3); index < 28; index++ {
		extraBits := uint32(max(0, index/4-1))
		literals[257+index], base = base<<16|extraBits, base+1<<extraBits
	}
	literals[256], literals[285], literals[286], literals[287] = flagEnd, 258<<16, flagInvalid, flagInvalid
	for index, base := 0, uint32(1); index < maxDistanceCount; index++ {
		extraBits := uint32(max(0, index/2-1))
		distances[index], base = base<<16|extraBits, base+1<<extraBits
	}
	distances[30], distances[31] = flagInvalid, flagInvalid
	for symbol := range codeLengths {
		codeLengths[symbol] = uint32(symbol) << 16
	}
	return literals, distances, codeLengths
}

var fixedLiterals, fixedDistances = buildFixedTables()

func buildFixedTables() (literals, distances table) {
	var lengths []uint8
	for _, run := range [][2]uint8{{144, 8}, {112, 9}, {24, 7}, {8, 8}, {32, 5}} {
		for range run[0] {
			lengths = append(lengths, run[1])
		}
	}
	literals.fillEntries(lengths[:288], literalSymbols[:], literalBits)
	distances.fillEntries(lengths[288:], distanceSymbols[:], distanceBits)
	return literals, distances
}

// fillEntries builds the table of a canonical code. It reports false unless the code is complete, or has at most one
// symbol, of one bit.
func (t *table) fillEntries(lengths []uint8, symbols []uint32, indexBits uint32) bool {
	var counts, offsets [maxCodeLength + 2]int
	for _, length := range lengths {
		counts[length&15]++
	}
	usedSpace := 0
	for length := 1; length <= maxCodeLength; length++ {
		usedSpace, offsets[length+1] = 2*usedSpace+counts[length], offsets[length]+counts[length]
	}
	if usedSpace != 1<<maxCodeLength && (counts[1] > 1 || offsets[maxCodeLength+1] != counts[1]) {
		return false
	}
	var sortedEntries [288]uint32
	offsets[0] = offsets[maxCodeLength+1] // Unused symbols sort last.
	for symbol, length := range lengths {
		sortedEntries[offsets[length&15]] = symbols[symbol]
		offsets[length&15]++
	}
	t[0] = flagInvalid
	code, entries := uint32(0), sortedEntries[:]
	for length := uint32(1); length <= indexBits; length++ {
		copy(t[1<<(length-1):], t[:1<<(length-1)])
		code <<= 1
		for _, entry := range entries[:counts[length]] {
			t[bits.Reverse16(uint16(code<<(16-length)))] = entry + length<<8 + length
			code++
		}
		entries = entries[counts[length]:]
	}
	prefix, start, end := ^uint32(0), uint32(0), uint32(1)<<indexBits
	for length := indexBits + 1; length <= maxCodeLength; length++ {
		code <<= 1
		suffixBits := length - indexBits
		for index, entry := range entries[:counts[length]] {
			reversedCode := uint32(bits.Reverse16(uint16(code << (16 - length))))
			if reversedCode&(1<<indexBits-1) != prefix {
				width := suffixBits
				for space := counts[length] - index; space < 1<<width; {
					width++
					space = 2*space + counts[indexBits+width]
				}
				prefix, start, end = reversedCode&(1<<indexBits-1), end, end+1<<width
				if end > tableSize {
					return false
				}
				t[prefix] = start<<16 | flagSubtable | width<<8 | indexBits
			}
			for slot := start + reversedCode>>indexBits; slot < end; slot += 1 << suffixBits {
				t[slot] = entry + suffixBits<<8 + suffixBits
			}
			code++
		}
		entries = entries[counts[length]:]
	}
	return true
}
