package logbody

import (
	"bytes"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
)

// minModelValueCount is the number of values from which the kind of a source slot predicts that of the merged slot.
const minModelValueCount = 6

// appendMergedNumbers stores a slot of decimal or hex words without formatting them as text. It takes the kind and the
// prefix from the largest of sources. It stores nothing and returns false if a word does not fit them
// or cannot be read.
func (e *Encoder) appendMergedNumbers(sources []slotSource) bool {
	model := sources[e.merger.largestGroup].stored
	switch {
	case model == nil || model.hasDictionary || model.kind == kindText || model.valueCount < minModelValueCount:
		return false
	case model.kind == kindDecimal:
		return len(model.prefix)+model.maxLength < ShortKeyBytes && e.appendMergedDecimals(sources, model)
	default:
		return e.appendMergedHex(sources, model)
	}
}

func (s *slot) getStoredKind() int {
	if s.hasDictionary {
		return kindDictionary
	}
	return s.kind
}

// isStoredLike reports whether s stores each of its words as a number of the kind and with the prefix of model.
func (s *slotSource) isStoredLike(model *slot) bool {
	return s.kind == model.kind && string(s.stored.prefix) == string(model.prefix)
}

// visitDigits calls visit with each word of source without the prefix, and with the position of its body. It returns
// false if visit does, or unless each word is the prefix and then bytes of class.
func (m *merger) visitDigits(
	source slotSource, prefix []byte, class uint8, visit func(position uint32, digits []byte) bool,
) bool {
	m.decoded.text = m.decoded.text[:0]
	if m.decodeWords(source) != nil {
		return false
	}
	for member, position := range source.group.positions {
		digits, hasPrefix := bytes.CutPrefix(m.decoded.get(member), prefix)
		if !hasPrefix || len(digits) == 0 || getWordClasses(digits)&class == 0 || !visit(position, digits) {
			return false
		}
	}
	return true
}

// decimalLengths accumulates the lengths of decimal words.
type decimalLengths struct {
	minLength, maxLength int
	maxPaddedLength      int // Of a word that starts with a redundant zero.
}

// addRange accounts for integers in [minValue, maxValue] that are padded with zeros to paddedLength.
func (l *decimalLengths) addRange(minValue, maxValue uint64, paddedLength int) {
	digitCount := countDigits(minValue)
	l.minLength = min(l.minLength, max(digitCount, paddedLength))
	l.maxLength = max(l.maxLength, countDigits(maxValue), paddedLength)
	if digitCount < paddedLength {
		l.maxPaddedLength = max(l.maxPaddedLength, paddedLength)
	}
}

func countDigits(value uint64) int {
	digitCount := 1
	for ; value >= 10; value /= 10 {
		digitCount++
	}
	return digitCount
}

func (e *Encoder) appendMergedDecimals(sources []slotSource, model *slot) bool {
	m, lengths := &e.merger, decimalLengths{minLength: math.MaxInt}
	e.integers = block.Resize(e.integers, len(m.sorted))
	integers := e.integers
	parseWord := func(position uint32, digits []byte) bool {
		integers[position] = parseDigits(digits)
		lengths.addRange(uint64(integers[position]), uint64(integers[position]), len(digits))
		return true
	}
	for _, source := range sources {
		if !source.isStoredLike(model) {
			if !m.visitDigits(source, model.prefix, classDigit, parseWord) {
				return false
			}
			continue
		}
		if source.stored.decodeIntegers(&m.scratch) != nil {
			return false
		}
		minValue, maxValue := uint64(math.MaxUint64), uint64(0)
		storedValues, positions := m.scratch.integers, source.group.positions
		for member, ordinal := range source.group.ordinals {
			value := storedValues[ordinal]
			integers[positions[member]] = value
			minValue, maxValue = min(minValue, uint64(value)), max(maxValue, uint64(value))
		}
		lengths.addRange(minValue, maxValue, source.stored.minLength)
	}
	// Longer words are tokens, whose keys need their text.
	if lengths.maxPaddedLength > lengths.minLength || len(model.prefix)+lengths.maxLength >= ShortKeyBytes {
		return false
	}
	e.textBytes += len(integers) * (len(model.prefix) + lengths.maxLength)
	for length, limit := 1, int64(10); length < lengths.maxLength; length, limit = length+1, limit*10 {
		if length >= lengths.minLength {
			e.textBytes -= countBelow(integers, limit)
		}
	}
	e.appendSlotHeader(kindDecimal, model.prefix, lengths.minLength, lengths.maxLength)
	e.appendIntegers()
	return true
}

// countBelow returns the number of values, which must not be negative, that are less than limit.
func countBelow(values []int64, limit int64) (count int) {
	for _, value := range values {
		count += int(uint64(value-limit) >> 63)
	}
	return count
}

func (e *Encoder) appendMergedHex(sources []slotSource, model *slot) bool {
	m, prefix, length := &e.merger, model.prefix, model.maxLength
	isPrefixInToken := len(prefix) > 0 && prefix[len(prefix)-1] != '_' && len(prefix)+length >= ShortKeyBytes
	if length == 0 || length%2 != 0 || isPrefixInToken {
		return false
	}
	class := uint8(classLowerHex)
	if model.kind == kindUpperHex {
		class = classUpperHex
	}
	wordBytes, start := length/2, len(e.streams[streamHex])
	stream := slices.Grow(e.streams[streamHex], len(m.sorted)*wordBytes)[:start+len(m.sorted)*wordBytes]
	mergedData := stream[start:]
	parseWord := func(position uint32, digits []byte) bool {
		m.digits = appendNibbles(m.digits[:0], digits)
		copy(mergedData[int(position)*wordBytes:], m.digits)
		return len(digits) == length
	}
	for _, source := range sources {
		if !source.isStoredLike(model) || source.stored.maxLength != length {
			if !m.visitDigits(source, prefix, class, parseWord) {
				return false
			}
			continue
		}
		storedData, err := source.stored.data.load()
		if err != nil {
			return false
		}
		copyWords(mergedData, storedData, source.group, wordBytes)
	}
	e.Tokens.addText(prefix)
	for position := 0; length >= ShortKeyBytes && position < len(m.sorted); position++ {
		m.digits = appendHexDigits(m.digits[:0], mergedData, position*length, length, model.kind == kindUpperHex)
		e.Tokens.addToken(m.digits)
	}
	e.streams[streamHex], e.textBytes = stream, e.textBytes+len(m.sorted)*(len(prefix)+length)
	e.appendSlotHeader(model.kind, prefix, length, length)
	return true
}

// copyWords copies the words of members, each of wordBytes, from their ordinals in storedData to their positions in
// mergedData.
func copyWords(mergedData, storedData []byte, members *group, wordBytes int) {
	for member, ordinal := range members.ordinals {
		destination := mergedData[int(members.positions[member])*wordBytes:]
		source := storedData[int(ordinal)*wordBytes:]
		switch wordBytes {
		case 2: // The groups of a UUID are too short for a call of copy.
			*(*[2]byte)(destination) = [2]byte(source)
		case 4:
			*(*[4]byte)(destination) = [4]byte(source)
		default:
			copy(destination, source[:wordBytes])
		}
	}
}
