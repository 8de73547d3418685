// Package logbody stores log bodies losslessly as templates and typed variables, and searches them in that form.
//
// A word is a maximal run of ASCII letters, digits and underscores. A template is the text that several bodies have
// in common, with a slot for each word in which they differ. Templates are learned per block and have no meaning
// outside it, unlike those of package logtemplate.
//
// Invariant: a slot always holds one whole word, so it is never empty and never adjacent to a word byte.
package logbody

import (
	"encoding/binary"
	"math/bits"
)

// The classes of a byte. The classes of a string are the intersection of those of its bytes.
const (
	classWord = 1 << iota
	classAlphanumeric
	classLowerHex
	classUpperHex
	classDigit
)

var byteClasses = func() (classes [256]uint8) {
	for class, members := range map[uint8]string{
		classWord:                     "_",
		classWord | classAlphanumeric: "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ",
		classLowerHex:                 "0123456789abcdef",
		classUpperHex:                 "0123456789ABCDEF",
		classDigit:                    "0123456789",
	} {
		for _, member := range []byte(members) {
			classes[member] |= class
		}
	}
	return classes
}()

const ones, highBits = 0x0101010101010101, 0x8080808080808080

// getWordClasses returns which of classDigit, classLowerHex and classUpperHex all bytes of text have. They must be word
// bytes.
func getWordClasses(text []byte) uint8 {
	classes := uint8(classDigit | classLowerHex | classUpperHex)
	var nonDigits, nonLowerHex, nonUpperHex uint64
	for ; len(text) >= 8; text = text[8:] {
		chunk := binary.LittleEndian.Uint64(text)
		// Only digits lack bit 6, and only they and lowercase letters have bit 5.
		nonDigits |= chunk << 1
		nonLowerHex |= (chunk + ones*(0x7f-'f')) | ^chunk<<2
		nonUpperHex |= chunk + ones*(0x7f-'F')
	}
	if nonDigits&highBits != 0 {
		classes &^= classDigit
	}
	if nonLowerHex&highBits != 0 {
		classes &^= classLowerHex
	}
	if nonUpperHex&highBits != 0 {
		classes &^= classUpperHex
	}
	for _, value := range text {
		classes &= byteClasses[value]
	}
	return classes
}

// skipClass returns the first position from position on whose byte is not in class.
func skipClass(text []byte, position int, class uint8) int {
	for position < len(text) && byteClasses[text[position]]&class != 0 {
		position++
	}
	return position
}

// findWord returns the first position from position on that has a word byte, or len(text).
func findWord(text []byte, position int) int {
	for position < len(text) && byteClasses[text[position]]&classWord == 0 {
		position++
	}
	return position
}

// findNonWordBytes returns the high bit of each byte of chunk that is not a word byte.
func findNonWordBytes(chunk uint64) uint64 {
	ascii := chunk &^ highBits
	lower := ascii | ones*0x20
	// Adding 0x80-n sets the high bit of each byte that is at least n.
	digits := (ascii + ones*(0x80-'0')) &^ (ascii + ones*(0x7f-'9'))
	letters := (lower + ones*(0x80-'a')) &^ (lower + ones*(0x7f-'z'))
	notUnderscores := (ascii ^ ones*'_') + ones*0x7f
	return (notUnderscores&^(digits|letters) | chunk) & highBits
}

// skipWord is skipClass for classWord. It tests 8 bytes at a time, since the end of a word is an unpredictable branch.
func skipWord(text []byte, position int) int {
	for ; position+8 <= len(text); position += 8 {
		if others := findNonWordBytes(load64(text, position)); others != 0 {
			return position + bits.TrailingZeros64(others)/8
		}
	}
	return skipClass(text, position, classWord)
}

const vectorBytes = 16

// appendShort is append for text that is usually short. It can overwrite the spare capacity of buffer.
func appendShort(buffer, text []byte) []byte {
	length := len(buffer)
	if len(text) > vectorBytes || cap(text) < vectorBytes || cap(buffer)-length < vectorBytes {
		return append(buffer, text...)
	}
	vector := [vectorBytes]byte(text[:vectorBytes])
	*(*[vectorBytes]byte)(buffer[length : length+vectorBytes]) = vector
	return buffer[:length+len(text)]
}
