package kernel

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// containsSubstring is bytes.Contains for text in which the first byte of substring is frequent, as in log lines.
// It compares the first and the last byte at 8 positions at once.
func containsSubstring(text, substring []byte) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	const maxFalseCandidates = 16 // More suggest repetitive text, on which this search is quadratic.
	lastOffset := len(substring) - 1
	if lastOffset < 1 {
		return bytes.Contains(text, substring)
	}
	firstBytes, lastBytes := ones*uint64(substring[0]), ones*uint64(substring[lastOffset])
	for falseCount := 0; len(text) >= lastOffset+8 && falseCount < maxFalseCandidates; text = text[8:] {
		differences := (binary.LittleEndian.Uint64(text) ^ firstBytes) | (binary.LittleEndian.Uint64(text[lastOffset:]) ^ lastBytes)
		// The high bit is set in each zero byte, and can be in later ones.
		for candidates := (differences - ones) &^ differences & highBits; candidates != 0; candidates &= candidates - 1 {
			if bytes.HasPrefix(text[bits.TrailingZeros64(candidates)/8:], substring) {
				return true
			}
			falseCount++
		}
	}
	return bytes.Contains(text, substring)
}
