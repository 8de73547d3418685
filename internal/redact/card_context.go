package redact

import (
	"bytes"
	"regexp"

	"github.com/epochstore/epochstore/internal/block"
)

// A tenth of all numbers pass the Luhn check, so the layout and the context of digits also decide what is a card.

// cardLayout describes the groups of a number.
type cardLayout struct {
	groupCount, firstLength, secondLength, maxLength int
	separator                                        []byte // The first one.
	hasMixedSeparators, hasDot, hasOddGroup          bool
}

func (l *cardLayout) addGroup(separator []byte, length int) {
	if l.groupCount++; l.groupCount == 2 {
		l.separator, l.secondLength = separator, length
	}
	l.hasMixedSeparators = l.hasMixedSeparators || !bytes.Equal(separator, l.separator)
	l.hasDot, l.hasOddGroup = l.hasDot || separator[0] == '.', l.hasOddGroup || length%2 != 0
	l.maxLength = max(l.maxLength, length)
}

// isPlausible reports whether the groups of number are one value, and not neighbors such as the fraction and the
// zone of a time, a port and an address, or coordinates. The layouts that are printed on cards need less evidence.
func (l *cardLayout) isPlausible(text []byte, number byteRange, digitCount int) bool {
	const maxGroupLength, usualDigitCount = 6, 16
	isDecimalPoint := func(offset int) bool {
		return offset > 0 && offset+1 < len(text) && text[offset] == '.' && isDigit(text[offset-1]) &&
			isDigit(text[offset+1])
	}
	touchesDecimal := isDecimalPoint(number.start-1) || isDecimalPoint(number.end)
	switch {
	case l.groupCount == 1:
		return true
	case l.hasDot && (l.groupCount == 2 || l.hasMixedSeparators):
		return false
	case l.groupCount > 2 && l.firstLength == 4 && (l.secondLength == 4 || l.secondLength == 6):
		return !l.hasMixedSeparators || !touchesDecimal
	default:
		return !l.hasMixedSeparators && !touchesDecimal &&
			(l.maxLength <= maxGroupLength || digitCount == usualDigitCount && !l.hasOddGroup)
	}
}

var tracingKeyExpression = regexp.MustCompile(`(?i)(?:trace|span|parent)[._-]?id[\\"' :=]*$`)

// isTracingID reports whether number is a decimal trace or span ID of 64 bits, as Datadog writes it, by the key with
// which prefix ends. A number with the usual length of a card is none.
func isTracingID(prefix, number []byte) bool {
	const minDigitCount, maxKeyBytes = 17, 24
	return len(number) >= minDigitCount && skipDigits(number, 0) == len(number) &&
		tracingKeyExpression.Match(prefix[max(len(prefix)-maxKeyBytes, 0):])
}

// forAttribute returns the Masker of the value of the attribute with key.
func (m *Masker) forAttribute(key []byte, value block.Value) *Masker {
	const minKeyBytes = len("spanid")
	if !m.findsCards || len(key) < minKeyBytes || key[len(key)-1]|0x20 != 'd' || value.Type == block.Nested ||
		!isTracingID(key, value.AppendText(nil)) {
		return m
	}
	result := *m
	result.findsCards = false
	return &result
}
