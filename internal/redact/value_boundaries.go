package redact

import (
	"bytes"
	"html"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The value of an erasure can be part of another person's, as ravi@example.com is of bhairavi@example.com.

var (
	// escapeSuffixExpression matches an escape of URLs, strings or a terminal. So it does those of quoted-printable text
	// that neither a number nor a word after "key=" resembles.
	escapeSuffixExpression = regexp.MustCompile(`(?:%(?:25)*[[:xdigit:]]{2}|\\(?:[abfnrtv]|x[[:xdigit:]]{2}|` +
		`u[[:xdigit:]]{4}|U[[:xdigit:]]{8}|[0-7]{1,3})|=[0235][A-F]|(?:=[\dA-F]{2}|\?[Qq]\?\S*)=[\dA-F]{2}|\[[\d;]*[mK])$`)
	// quotedPrintableExpression matches the other escapes of such text. Its group is the end of what can be a key.
	quotedPrintableExpression = regexp.MustCompile(`([\w.\]"'-])?=[0-7][\dA-F]$`)
	nextEscapeExpression      = regexp.MustCompile(`^=(?:[\dA-F]{2}|\r?\n)`)
	entityExpression          = regexp.MustCompile(`&#?\w+;`)
	// syslogEscapeExpression matches the escape of a control character by rsyslog.
	syslogEscapeExpression = regexp.MustCompile(`#0[0-3][0-7]$`)
	// addressPrefixExpression and addressSuffixExpression match what makes an email address another one.
	addressPrefixExpression = regexp.MustCompile(`[\pL\d][._+-]$`)
	addressSuffixExpression = regexp.MustCompile(`^[.-][\pL\d]`)
	// dialingPrefixExpression matches a trunk prefix or an international one.
	dialingPrefixExpression = regexp.MustCompile(`(?:(?:^|\D)(?:0|00\d{1,3})|(?:\+|%2[Bb])\d{1,3})$`)
	// countryCodeExpression matches a short one without its plus sign.
	countryCodeExpression = regexp.MustCompile(`(?:^|\D)\d{1,2}$`)
)

// scriptsWithoutWords have no spaces between words, or attach particles to names.
var scriptsWithoutWords = []*unicode.RangeTable{
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar,
	unicode.Tibetan, unicode.Common,
}

// maxNeighborBytes holds a few characters in any escaping.
const maxNeighborBytes = 48

// appendValueRanges appends the matches of a rule with a Value that are no part of a longer word, number or address.
// collector, which can be nil, records the last case.
func (p *pattern) appendValueRanges(ranges []byteRange, text []byte, collector *ValueCollector) []byteRange {
	for offset := 0; ; {
		match := p.expression.FindIndex(text[offset:])
		if match == nil {
			return ranges
		}
		current := byteRange{offset + match[0], offset + match[1]}
		isInWord, isInAddress := p.findEnclosingValue(text, current)
		if offset = current.start + 1; !isInWord && !isInAddress {
			ranges, offset = append(ranges, current), current.end
		} else if !isInWord && collector != nil {
			collector.HasLongerAddresses = true
		}
	}
}

// findEnclosingValue reports whether the neighbors of match continue it. Punctuation can continue only an address:
// k.ravi@example.com can be that of another person, or a key with that of ravi.
func (p *pattern) findEnclosingValue(text []byte, match byteRange) (isInWord, isInAddress bool) {
	if p.digitCount >= minCardDigitCount { // It matches no other number by chance.
		return false, false
	}
	prefix, suffix := text[max(match.start-maxNeighborBytes, 0):match.start], text[match.end:min(match.end+maxNeighborBytes, len(text))]
	if p.digitCount > 0 {
		isInWord = len(suffix) > 0 && isDigit(suffix[0]) && isDigit(text[match.end-1]) || p.continuesNumber(text, match.start)
	} else {
		isInWord = p.continuesSuffix(suffix) || !isQuotedPrintable(prefix, suffix) && p.continuesPrefix(text, match.start)
	}
	if strings.IndexByte(p.value, '@') > 0 {
		isInAddress = addressSuffixExpression.Match(suffix) ||
			addressPrefixExpression.Match(prefix) && !escapeSuffixExpression.Match(prefix[:len(prefix)-1]) &&
				(prefix[len(prefix)-1] != '+' || bytes.IndexByte(text[match.start:match.end], '@') >= 0) // In a form, it is a space.
	}
	if (isInWord || isInAddress) && isBinary(text[max(match.start-maxContextBytes, 0):min(match.end+maxContextBytes, len(text))]) {
		return false, false
	}
	return isInWord, isInAddress
}

// continuesNumber reports whether the number at start is the end of a longer one, and no phone number after its prefix.
func (p *pattern) continuesNumber(text []byte, start int) bool {
	const minPhoneDigitCount = 7
	prefix := text[max(start-maxNeighborBytes, 0):start]
	return isInsideWord(text, start) && !isLetter(text[start-1]) && !endsWithAnyEscape(prefix, text[start]) &&
		(p.digitCount < minPhoneDigitCount || !dialingPrefixExpression.Match(prefix)) &&
		(p.digitCount < minSeparatedDigitCount || !countryCodeExpression.Match(prefix))
}

// isQuotedPrintable reports whether prefix ends with an escape such as =20 that follows no key, or that suffix repeats.
func isQuotedPrintable(prefix, suffix []byte) bool {
	match := quotedPrintableExpression.FindSubmatch(prefix)
	return match != nil && (match[1] == nil || nextEscapeExpression.Match(suffix))
}

// continuesSuffix reports whether suffix continues the last word of the value. No writer escapes a letter of ASCII.
func (p *pattern) continuesSuffix(suffix []byte) bool {
	decodedSuffix := decodeEscapes(suffix)
	return continuesWord(p.value, decodedSuffix) && (decodedSuffix[0] == suffix[0] || decodedSuffix[0] >= utf8.RuneSelf)
}

// continuesPrefix reports whether the value at start, which is no number, continues the word before it.
func (p *pattern) continuesPrefix(text []byte, start int) bool {
	prefix := text[max(start-maxNeighborBytes, 0):start]
	decodedPrefix := decodeEscapes(prefix)
	if endsWithAnyEscape(prefix, text[start]) { // No writer escapes a letter of ASCII.
		previous, _ := utf8.DecodeLastRuneInString(decodedPrefix)
		return previous >= utf8.RuneSelf && continuesWord(decodedPrefix, p.value)
	}
	return continuesWord(decodedPrefix, p.value) || isInsideWord(text, start)
}

// endsWithAnyEscape reports whether prefix ends with an escape before the byte next. After a space, '#' starts a number.
func endsWithAnyEscape(prefix []byte, next byte) bool {
	start := len(prefix) - len("#012")
	return escapeSuffixExpression.Match(prefix) ||
		syslogEscapeExpression.Match(prefix) && (!isDigit(next) || start > 0 && !isSpace[prefix[start-1]])
}

// decodeEscapes returns text without those of strings, URLs and HTML.
func decodeEscapes(text []byte) string {
	const maxDepth = 3
	for depth := 0; depth < maxDepth && bytes.ContainsAny(text, `\%`); depth++ {
		text = newLayer(text).decodeBackslashes(byteRange{0, len(text)}).text
		text = newLayer(text).decodePercents(byteRange{0, len(text)}).text
	}
	return entityExpression.ReplaceAllStringFunc(string(text), html.UnescapeString)
}

// continuesWord reports whether the last letter of prefix and the first of suffix are in one word.
func continuesWord(prefix, suffix string) bool {
	previous, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(prefix, unicode.IsMark))
	next, _ := utf8.DecodeRuneInString(suffix)
	isCased := func(character rune) bool { return hasCase(character) || unicode.IsDigit(character) }
	isUncased := func(character rune) bool {
		return unicode.IsLetter(character) && !hasCase(character) && !unicode.In(character, scriptsWithoutWords...)
	}
	return isCased(previous) && (isCased(next) || unicode.IsMark(next)) || isUncased(previous) && (isUncased(next) || unicode.IsMark(next))
}

func hasCase(character rune) bool { return unicode.IsLower(character) || unicode.IsUpper(character) }

// isBinary reports data such as a protobuf message, in which the neighbors of a value are lengths and tags.
func isBinary(data []byte) bool {
	return bytes.ContainsFunc(data, func(character rune) bool {
		return character < utf8.RuneSelf && unicode.IsControl(character) && !unicode.IsSpace(character) && character != colorCodeStart
	})
}
