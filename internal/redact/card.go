package redact

import (
	"bytes"
	"regexp"
)

const (
	minCardDigitCount = 13
	maxCardDigitCount = 19
	// minFirstGroupLength is the least number of digits before the first separator of a card number.
	minFirstGroupLength = 4
	minGroupLength      = 3 // Of the groups between the first and the last.
	maxSeparatorCount   = 3 // Between two groups, as in "4111 - 1111".
)

// issuerRange is the card numbers whose first four digits are from first to last. Bit n of lengths permits n digits.
type issuerRange struct{ first, last, lengths int }

// issuerRanges has no number that starts with 0, 1, 20 or 21, so Unix times and dates such as 20270109120000 survive.
var issuerRanges = [...]issuerRange{
	{2200, 2720, 1 << 16},                        // Mir, Mastercard.
	{3000, 3099, 1<<14 | 1<<16},                  // Diners Club.
	{3400, 3499, 1 << 15},                        // American Express.
	{3500, 3599, 1<<16 | 1<<19},                  // JCB, RuPay.
	{3600, 3699, 1<<14 | 1<<16},                  // Diners Club.
	{3700, 3799, 1 << 15},                        // American Express.
	{3800, 3999, 1<<14 | 1<<16},                  // Diners Club.
	{4000, 4999, 1<<13 | 1<<16 | 1<<19},          // Visa.
	{5000, 5099, 1<<16 | 1<<18 | 1<<19},          // Maestro, RuPay, Verve, Elo.
	{5100, 5599, 1 << 16},                        // Mastercard.
	{5600, 5899, 1<<16 | 1<<18 | 1<<19},          // Maestro.
	{6000, 6999, 1<<16 | 1<<17 | 1<<18 | 1<<19},  // Discover, RuPay, UnionPay, Maestro.
	{8100, 8299, 1 << 16},                        // RuPay, UnionPay.
	{8600, 8600, 1 << 16}, {9860, 9860, 1 << 16}, // Uzcard, Humo.
	{9704, 9704, 1<<16 | 1<<19}, {9792, 9792, 1 << 16}, // Napas, Troy.
}

// separators are what people and encoders put between the groups of a card number.
var separators = [...]string{
	" ", "-", ".", "_", "+", "\t", "%20", "%2D", "%2d", "\u00a0", "\u2009", "\u202f", "\u2010", "\u2011", "\u2013",
}

var startsSeparator = func() (isFirstByte [256]bool) {
	for _, separator := range separators {
		isFirstByte[separator[0]] = true
	}
	return isFirstByte
}()

var uuidExpression = regexp.MustCompile(`(?i)[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)

func isDigit(character byte) bool { return character-'0' < 10 }

func isHexLetter(character byte) bool { return character|0x20-'a' < 6 }

func skipDigits(text []byte, offset int) int {
	for offset < len(text) && isDigit(text[offset]) {
		offset++
	}
	return offset
}

// appendCardRanges appends the card numbers in text. It reads only every fourth byte outside runs of digits.
func appendCardRanges(ranges []byteRange, text []byte) []byteRange {
	lastProbe := len(text) - minCardDigitCount + minFirstGroupLength - 1
	for probe := minFirstGroupLength - 1; probe <= lastProbe; probe += minFirstGroupLength {
		if !isDigit(text[probe]) {
			continue
		}
		start := probe
		for start > 0 && isDigit(text[start-1]) {
			start--
		}
		if probe = skipDigits(text, probe); probe-start < minFirstGroupLength {
			continue
		}
		ranges = appendCardRange(ranges, text, start)
		if escapeEnd := findEscapeEnd(text, start); escapeEnd > start && escapeEnd < probe {
			ranges = appendCardRange(ranges, text, escapeEnd)
		}
	}
	return ranges
}

// findEscapeEnd returns the end of the escape, as in %22 or \u003c, to which the digit at offset belongs, or offset.
func findEscapeEnd(text []byte, offset int) int {
	switch precedingText := text[:offset]; {
	case bytes.HasSuffix(precedingText, []byte("%")), bytes.HasSuffix(precedingText, []byte(`\x`)):
		return offset + 2
	case bytes.HasSuffix(precedingText, []byte(`\u`)):
		return offset + 4
	default:
		return offset
	}
}

// appendCardRange appends the longest card number that starts at start and ends with a whole group, if there is one.
func appendCardRange(ranges []byteRange, text []byte, start int) []byteRange {
	end := skipDigits(text, start)
	if end-start < minFirstGroupLength {
		return ranges
	}
	lengths, cardEnd := getCardLengths(text[start:]), 0
	digitCount, groupCount, hasDot := end-start, 1, false
	for groupLength := digitCount; lengths != 0 && digitCount <= maxCardDigitCount; groupCount++ {
		// Two groups around a dot are a decimal number.
		if lengths>>digitCount&1 != 0 && (!hasDot || groupCount > 2) && passesLuhn(text[start:end]) {
			cardEnd = end
		}
		next := skipSeparators(text, end)
		if next == end || groupLength < minGroupLength {
			break
		}
		hasDot, end = hasDot || text[end] == '.', skipDigits(text, next)
		if groupLength = end - next; groupLength == 0 || groupLength >= minCardDigitCount {
			break
		}
		digitCount += groupLength
	}
	if cardEnd == 0 || isPartOfOtherValue(text, byteRange{start, cardEnd}) {
		return ranges
	}
	return append(ranges, byteRange{start, cardEnd})
}

// getCardLengths returns issuerRange.lengths for the first four digits of text, or 0.
func getCardLengths(text []byte) int {
	prefix := int(text[0]-'0')*1000 + int(text[1]-'0')*100 + int(text[2]-'0')*10 + int(text[3]-'0')
	for index := 0; index < len(issuerRanges) && prefix >= issuerRanges[0].first; index++ {
		if issuer := &issuerRanges[index]; issuer.first <= prefix && prefix <= issuer.last {
			return issuer.lengths
		}
	}
	return 0
}

func skipSeparators(text []byte, offset int) int {
	for count := 0; count < maxSeparatorCount && offset < len(text) && startsSeparator[text[offset]]; count++ {
		start := offset
		for _, separator := range &separators {
			if text[offset] == separator[0] && bytes.HasPrefix(text[offset:], []byte(separator)) {
				offset += len(separator)
				break
			}
		}
		if offset == start {
			break
		}
	}
	return offset
}

// passesLuhn checks the digits of text, apart from those of percent escapes. It needs at least two.
func passesLuhn(text []byte) bool {
	sum, digitCount := 0, 0
	for index := len(text) - 1; index >= 0; index-- {
		if index >= 2 && text[index-2] == '%' {
			index -= 2
		} else if isDigit(text[index]) {
			value := int(text[index]-'0') << (digitCount & 1)
			sum, digitCount = sum+value/10+value%10, digitCount+1
		}
	}
	return digitCount >= 2 && sum%10 == 0
}

// isPartOfOtherValue reports whether the digits of card are the fraction of a short decimal number, or lie in a UUID or
// in a hexadecimal word with the length of an ID or of a hash.
func isPartOfOtherValue(text []byte, card byteRange) bool {
	const uuidLength, maxHexLength, minHexLetterCount = 36, 64, 3 // Track 2 data in hexadecimal has up to two letters.
	if skipDigits(text, card.start) < card.end {
		windowStart := max(card.end-uuidLength, 0)
		match := uuidExpression.FindIndex(text[windowStart:min(card.start+uuidLength, len(text))])
		return match != nil && windowStart+match[0] <= card.start && windowStart+match[1] >= card.end
	}
	if isFraction(text, card.start) {
		return true
	}
	isHex := func(index int) bool { return isDigit(text[index]) || isHexLetter(text[index]) }
	for card.start > 0 && card.end-card.start <= maxHexLength && isHex(card.start-1) {
		card.start--
	}
	for card.end < len(text) && card.end-card.start <= maxHexLength && isHex(card.end) {
		card.end++
	}
	letterCount, length := 0, card.end-card.start
	for _, character := range text[card.start:card.end] {
		if isHexLetter(character) {
			letterCount++
		}
	}
	return letterCount >= minHexLetterCount && (length == 32 || length == 40 || length == maxHexLength) ||
		(letterCount > 0 && length == 16 || letterCount >= minHexLetterCount && length == 24) && isLowercaseWord(text, card)
}

// isLowercaseWord reports whether word has no capital, as the format code of track 1 data is, and touches no letter.
func isLowercaseWord(text []byte, word byteRange) bool {
	isLetter := func(index int) bool { return index >= 0 && index < len(text) && text[index]|0x20-'a' < 26 }
	return !isLetter(word.start-1) && !isLetter(word.end) && !bytes.ContainsAny(text[word.start:word.end], "ABCDEF")
}

// isFraction reports whether start follows the decimal point of a number. A float64 has at most 17 significant digits,
// so a longer number is a card after an ID and a dot.
func isFraction(text []byte, start int) bool {
	const maxSignificantDigitCount = 17
	if start < 2 || text[start-1] != '.' || !isDigit(text[start-2]) {
		return false
	}
	integerStart := start - 2
	for integerStart > 0 && isDigit(text[integerStart-1]) {
		integerStart--
	}
	integerPart := bytes.TrimLeft(text[integerStart:start-1], "0")
	return len(integerPart)+skipDigits(text, start)-start <= maxSignificantDigitCount
}
