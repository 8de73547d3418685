package redact

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
)

// candidateIndex has the offsets in a payload at which a rule can match, so that only the fields around them are parsed.
// It is found without parsing, and so allows for tags and lengths that are digits too.
type candidateIndex struct {
	payload []byte
	offsets []int // Ascending. Each match, or the key of a selected value, contains one.
}

// A window has one bit for each byte. Only its first windowStride bytes start a match, which the others complete.
const windowBytes, windowStride = 64, 64 - (minCardDigitCount - 1)

// indexCandidates returns nil if payload has to be parsed whole.
func (m *Masker) indexCandidates(format otlp.Format, payload []byte) *candidateIndex {
	if m.lacksTerms || format != otlp.FormatOTLP &&
		(m.isSelectedLabel([]byte(jobLabel)) || m.isSelectedLabel([]byte(instanceLabel))) {
		return nil
	}
	index := &candidateIndex{payload: payload}
	if m.findsCards {
		index.addDigitsAndIntegers()
		index.addFloats()
		for offset := range findDigitQuads(payload) {
			if index.offsets = append(index.offsets, offset); index.isFull() {
				break
			}
		}
	}
	for _, selected := range m.terms {
		index.addOccurrences(selected)
	}
	if index.isFull() {
		return nil
	}
	slices.Sort(index.offsets)
	return index
}

// isFull reports that the index would save no time, and bounds its memory to about that of the payload.
func (c *candidateIndex) isFull() bool {
	const minBytesPerOffset, minOffsetCount = 16, 256
	return len(c.offsets) > len(c.payload)/minBytesPerOffset+minOffsetCount
}

func (c *candidateIndex) addDigitsAndIntegers() {
	payload := c.payload
	for start := 0; start < len(payload) && !c.isFull(); start += windowStride {
		var digits, continuations uint64
		if len(payload)-start >= windowBytes {
			digits, continuations = classifyWindow((*[windowBytes]byte)(payload[start:]))
		} else {
			var window [windowBytes]byte
			copy(window[:], payload[start:])
			digits, continuations = classifyWindow(&window)
		}
		c.addWindow(start, digits, continuations)
	}
}

// classifyWindow returns the bytes that are digits, and those that continue a varint.
func classifyWindow(window *[windowBytes]byte) (digits, continuations uint64) {
	const ones, highBits, gatherFactor = 0x0101010101010101, 0x8080808080808080, 0x0002040810204081
	for offset := 0; offset < windowBytes; offset += 8 {
		word := binary.LittleEndian.Uint64(window[offset:])
		digitBits := ^((word^'0'*ones)&^highBits + (0x80-10)*ones | word) & highBits
		digits = digits>>8 | digitBits*gatherFactor&(0xff<<56)
		continuations = continuations>>8 | word&highBits*gatherFactor&(0xff<<56)
	}
	return digits, continuations
}

// findRuns returns the bits that start four set bits.
func findRuns(set uint64) uint64 {
	set &= set >> 1
	return set & (set >> 2)
}

func (c *candidateIndex) addWindow(start int, digits, continuations uint64) {
	const strideMask = 1<<windowStride - 1
	runs := findRuns(digits)
	// Every start of a long run counts, because the first and the last of its digits can belong to other fields.
	for set := runs & (runs >> 4) & (runs >> 8) & (digits >> 12) & strideMask; set != 0; set &= set - 1 {
		c.offsets = append(c.offsets, start+bits.TrailingZeros64(set))
	}
	for set := runs &^ (digits >> 4) & strideMask; set != 0; set &= set - 1 {
		if end := start + bits.TrailingZeros64(set) + minFirstGroupLength; c.canStartGroups(end) {
			c.offsets = append(c.offsets, end-1)
		}
	}
	// A varint of at least minCardNumber has five continuation bytes.
	for set := findRuns(continuations) >> 1 & (continuations >> 5) &^ continuations & strideMask; set != 0; set &= set - 1 {
		if offset := start + bits.TrailingZeros64(set); c.payload[offset] == block.TagIntValue {
			c.offsets = append(c.offsets, offset)
		}
	}
}

// canStartGroups reports whether the digits before end and the groups after them are enough for a card number.
func (c *candidateIndex) canStartGroups(end int) bool {
	text := c.payload
	if end >= len(text) || !startsSeparator[text[end]] && text[end]|0x20 != 'e' {
		return false
	}
	digitCount := minFirstGroupLength
	for digitCount < min(end, minCardDigitCount) && isDigit(text[end-digitCount-1]) {
		digitCount++
	}
	if !startsSeparator[text[end]] {
		return digitCount >= minExponentFractionLength
	}
	for groupLength := digitCount; groupLength >= minGroupLength && digitCount < minCardDigitCount; digitCount += groupLength {
		start := skipSeparators(text, end)
		end = skipDigits(text, start)
		groupLength = end - start
	}
	return digitCount >= minCardDigitCount
}

// addFloats adds the AnyValue messages with a double from 2^33 to 2^65 in magnitude.
func (c *candidateIndex) addFloats() {
	const doubleBytes, exponentMask, exponentBits = 8, 0x7e, 0x42
	for offset := 0; !c.isFull(); offset++ {
		distance := bytes.IndexByte(c.payload[offset:], block.TagDoubleValue)
		if offset += distance; distance < 0 || offset+doubleBytes >= len(c.payload) {
			return
		}
		if c.payload[offset+doubleBytes]&exponentMask == exponentBits {
			c.offsets = append(c.offsets, offset)
		}
	}
}

// excludes reports whether content, a slice of the payload, has no match. Calls must follow the payload's order.
func (c *candidateIndex) excludes(content []byte) bool {
	if len(content) == 0 {
		return true
	}
	start := int(uintptr(unsafe.Pointer(&content[0])) - uintptr(unsafe.Pointer(&c.payload[0])))
	for len(c.offsets) > 0 && c.offsets[0] < start {
		c.offsets = c.offsets[1:]
	}
	return len(c.offsets) == 0 || c.offsets[0] >= start+len(content)
}
