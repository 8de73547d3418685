package redact

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	minCardDigitCount = 13
	maxCardDigitCount = 19
	// minFirstGroupLength is the least number of digits before the first separator of a card number.
	minFirstGroupLength = 4
	minGroupLength      = 3 // Of the groups between the first and the last.
	maxSeparatorCount   = 3 // Between two groups, as in "4111 - 1111".
	// minExponentFractionLength keeps round quantities such as 4.2e+15, whose zeros are not written.
	minExponentFractionLength = 9
)

// issuerRange is the card numbers whose first four digits are from first to last. Bit n of lengths permits n digits.
type issuerRange struct{ first, last, lengths int }

// lengthsFrom is the issuerRange.lengths from digitCount to maxCardDigitCount.
func lengthsFrom(digitCount int) int { return 2<<maxCardDigitCount - 1<<digitCount }

// issuerRanges has no number that starts with 0, 1, 20 or 21, so Unix times and dates such as 20270109120000 survive.
// The first range that has a prefix decides.
var issuerRanges = [...]issuerRange{
	{2200, 2204, lengthsFrom(16)},       // Mir.
	{2205, 2720, 1 << 16},               // BORICA, Mastercard.
	{3000, 3099, lengthsFrom(14)},       // Diners Club.
	{3400, 3499, 1 << 15},               // American Express.
	{3528, 3589, lengthsFrom(16)},       // JCB.
	{3500, 3599, 1<<16 | 1<<19},         // RuPay, LankaPay.
	{3600, 3699, lengthsFrom(14)},       // Diners Club.
	{3700, 3799, 1 << 15},               // American Express.
	{3800, 3999, lengthsFrom(14)},       // Diners Club.
	{4000, 4999, 1<<13 | 1<<16 | 3<<18}, // Visa.
	// Maestro.
	{5018, 5018, lengthsFrom(13)}, {5020, 5020, lengthsFrom(13)}, {5038, 5038, lengthsFrom(13)},
	{5893, 5893, lengthsFrom(13)}, {6304, 6304, lengthsFrom(13)}, {6759, 6759, lengthsFrom(13)},
	{6761, 6763, lengthsFrom(13)}, {6767, 6767, lengthsFrom(13)},
	{5100, 5599, 1 << 16},                        // Mastercard.
	{5000, 6999, lengthsFrom(16)},                // Maestro, RuPay, Verve, Elo, Discover, UnionPay.
	{8100, 8171, lengthsFrom(16)},                // UnionPay.
	{8172, 8299, 1 << 16},                        // RuPay.
	{8600, 8600, 1 << 16}, {9860, 9860, 1 << 16}, // Uzcard, Humo.
	{9704, 9704, 1<<16 | 1<<19}, {9792, 9792, 1 << 16}, // Napas, Troy.
}

// separatorCharacters are what people put between the groups of a card number.
const separatorCharacters = " ._+\t\u00a0\u2009\u202f\u2010\u2011\u2013-"

// separators are separatorCharacters as themselves, and encoded once or twice.
var separators = func() (spellings []string) {
	spellings = append(strings.Split(separatorCharacters, ""), `\t`, `\\t`)
	for _, character := range separatorCharacters {
		var escapes []string
		if character != '.' && character != '_' { // No encoder escapes those.
			encoded := fmt.Sprintf("% x", string(character))
			escapes = append(escapes, "%"+strings.ReplaceAll(encoded, " ", "%"),
				"%25"+strings.ReplaceAll(encoded, " ", "%25"))
		}
		if character == '+' || character >= utf8.RuneSelf {
			escapes = append(escapes, fmt.Sprintf(`\u%04x`, character), fmt.Sprintf(`\\u%04x`, character))
		}
		for _, escape := range escapes {
			spellings = append(spellings, escape, strings.ReplaceAll(strings.ToUpper(escape), "U", "u"))
		}
	}
	return slices.Compact(append(spellings, `\xa0`, "&nbsp;"))
}()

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
		ranges = appendExponentRange(appendCardRange(ranges, text, start), text, byteRange{start, probe})
		for escapeEnd := findEscapeEnd(text, start); escapeEnd > start && escapeEnd < probe; escapeEnd += 2 {
			if ranges = appendCardRange(ranges, text, escapeEnd); !bytes.HasSuffix(text[:escapeEnd], []byte("%25")) {
				break
			}
		}
	}
	return ranges
}

// findEscapeEnd returns the end of the escape, as in %22 or \u00a0, to which the digit at offset belongs, or offset.
func findEscapeEnd(text []byte, offset int) int {
	for start := offset - 1; start >= max(offset-len(`\u00a`), 0); start-- {
		for _, escape := range [...]struct {
			prefix     string
			digitCount int
		}{{"%", 2}, {`\x`, 2}, {`\u`, 4}, {"%25", 2}} {
			end := start + len(escape.prefix) + escape.digitCount
			if _, isValid := parseHex(text[start:], escape.prefix, escape.digitCount); isValid && end > offset {
				return end
			}
		}
	}
	return offset
}

// appendExponentRange appends the float with the digits of fraction if that is a card number, as 4.111111111111111e+15
// is.
func appendExponentRange(ranges []byteRange, text []byte, fraction byteRange) []byteRange {
	start, end := fraction.start-2, fraction.end+1
	if fraction.end-fraction.start < minExponentFractionLength || start < 0 || end >= len(text) ||
		text[fraction.end]|0x20 != 'e' || text[start+1] != '.' || !isDigit(text[start]) || start > 0 &&
		isDigit(text[start-1]) {
		return ranges
	}
	exponentStart := skipSeparators(text, end) // A plus sign, which can be escaped.
	if end = skipDigits(text, exponentStart); end-exponentStart != 2 || text[exponentStart-1] == '-' {
		return ranges
	}
	digits := slices.Concat(text[start:start+1], text[fraction.start:fraction.end])
	digitCount := int(text[end-2]-'0')*10 + int(text[end-1]-'0') + 1
	if digitCount < len(digits) || digitCount > maxCardDigitCount || getCardLengths(digits)>>digitCount&1 == 0 ||
		!passesLuhn(append(digits, bytes.Repeat([]byte("0"), digitCount-len(digits))...)) {
		return ranges
	}
	return append(ranges, byteRange{start, end})
}

// appendCardRange appends the longest card number that starts at start and ends with a whole group, if there is one.
func appendCardRange(ranges []byteRange, text []byte, start int) []byteRange {
	end := skipDigits(text, start)
	if end-start < minFirstGroupLength || end-start > maxCardDigitCount {
		return ranges
	}
	lengths, cardEnd := getCardLengths(text[start:]), 0
	var buffer [maxCardDigitCount + minCardDigitCount]byte
	digits := append(buffer[:0], text[start:end]...)
	layout := cardLayout{
		groupCount: 1, firstLength: len(digits), maxLength: len(digits), hasOddGroup: len(digits)%2 != 0,
	}
	for groupLength := len(digits); lengths != 0 && len(digits) <= maxCardDigitCount; {
		if lengths>>len(digits)&1 != 0 && passesLuhn(digits) &&
			layout.isPlausible(text, byteRange{start, end}, len(digits)) {
			cardEnd = end
		}
		next := skipSeparators(text, end)
		if next == end || groupLength < minGroupLength {
			break
		}
		separator := text[end:next]
		end = skipDigits(text, next)
		if groupLength = end - next; groupLength == 0 || groupLength >= minCardDigitCount {
			break
		}
		layout.addGroup(separator, groupLength)
		digits = append(digits, text[next:end]...)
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
		for _, separator := range separators {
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
	if isFraction(text, card.start) || isTracingID(text[:card.start], text[card.start:card.end]) {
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
	if length == 16 && skipDigits(text, card.start) == card.end-1 && text[card.end-1] == 'f' {
		return false // EMV data pads 15 digits with that nibble.
	}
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

// isFraction reports whether start follows the decimal point of a number, and not that of a name such as v2 or a.42.
// A float64 has at most 17 significant digits, so a longer number is a card after an ID and a dot.
func isFraction(text []byte, start int) bool {
	const maxSignificantDigitCount = 17
	if start < 2 || text[start-1] != '.' || !isDigit(text[start-2]) {
		return false
	}
	integerStart := start - 2
	for integerStart > 0 && isDigit(text[integerStart-1]) {
		integerStart--
	}
	integerStart = min(findEscapeEnd(text, integerStart), start-1)
	integerPart := bytes.TrimLeft(text[integerStart:start-1], "0")
	if name := text[:integerStart]; len(integerPart) > 0 && len(name) > 1 && !endsWithEscape(name) &&
		(isAlphanumeric(name[len(name)-1]) || name[len(name)-1] == '.' && isAlphanumeric(name[len(name)-2])) {
		return false
	}
	return len(integerPart)+skipDigits(text, start)-start <= maxSignificantDigitCount
}

// endsWithEscape reports whether the last letter or digit of text belongs to an escape or to a color code of a
// terminal.
func endsWithEscape(text []byte) bool {
	last := len(text) - 1
	return text[last-1] == '\\' || findEscapeEnd(text, last) == len(text) || text[last] == 'm' && isDigit(text[last-1])
}
