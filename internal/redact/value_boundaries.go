package redact

import (
	"bytes"
	"regexp"
	"unicode"
	"unicode/utf8"
)

// The value of an erasure can be part of another person's, as ravi@example.com is of bhairavi@example.com.

var (
	// escapeSuffixExpression matches an escape of URLs, strings, rsyslog, quoted-printable text or a terminal. Its last
	// character is no part of the next word.
	escapeSuffixExpression = regexp.MustCompile(`(?:%(?:25)*[[:xdigit:]]{2}|\\(?:[abfnrtv]|x[[:xdigit:]]{2}|` +
		`u[[:xdigit:]]{4}|[0-7]{1,3})|#[01][0-7]{2}|=[\dA-F]{2}|\[[\d;]*[mK])$`)
	// dialingPrefixExpression matches a trunk prefix or an international one.
	dialingPrefixExpression = regexp.MustCompile(`(?:(?:^|\D)(?:0|00\d{1,3})|(?:\+|%2[Bb])\d{1,3})$`)
	// countryCodeExpression matches a short one without its plus sign.
	countryCodeExpression = regexp.MustCompile(`(?:^|\D)\d{1,2}$`)
)

// appendValueRanges appends the matches of a rule with a Value that are no part of a longer word or number.
func (p *pattern) appendValueRanges(ranges []byteRange, text []byte) []byteRange {
	for offset := 0; ; {
		match := p.expression.FindIndex(text[offset:])
		if match == nil {
			return ranges
		}
		current := byteRange{offset + match[0], offset + match[1]}
		if offset = current.end; p.isPartOfAnotherValue(text, current) {
			offset = current.start + 1
		} else {
			ranges = append(ranges, current)
		}
	}
}

func (p *pattern) isPartOfAnotherValue(text []byte, match byteRange) bool {
	const maxPrefixBytes, minPhoneDigitCount = 24, 7
	if p.digitCount >= minCardDigitCount { // It matches no other number by chance.
		return false
	}
	prefix := text[max(match.start-maxPrefixBytes, 0):match.start]
	isContinued := p.dividesWord(text, match.end) || p.dividesWord(text, match.start) &&
		!escapeSuffixExpression.Match(prefix) &&
		(p.digitCount < minPhoneDigitCount || !dialingPrefixExpression.Match(prefix)) &&
		(p.digitCount < minSeparatedDigitCount || !countryCodeExpression.Match(prefix))
	return isContinued && !isBinary(text[max(match.start-maxContextBytes, 0):min(match.end+maxContextBytes, len(text))])
}

// dividesWord is isInsideWord for any script that has spaces between words. Only digits continue a number.
func (p *pattern) dividesWord(text []byte, offset int) bool {
	previous, _ := utf8.DecodeLastRune(text[:offset])
	next, _ := utf8.DecodeRune(text[offset:])
	if hasCase(previous) || hasCase(next) {
		return p.digitCount == 0 && (hasCase(previous) || unicode.IsDigit(previous)) && (hasCase(next) || unicode.IsDigit(next))
	}
	return isInsideWord(text, offset)
}

func hasCase(character rune) bool { return unicode.IsLower(character) || unicode.IsUpper(character) }

// isBinary reports data such as a protobuf message, in which the neighbors of a value are lengths and tags.
func isBinary(data []byte) bool {
	return bytes.ContainsFunc(data, func(character rune) bool {
		return character < utf8.RuneSelf && unicode.IsControl(character) && !unicode.IsSpace(character) && character != colorCodeStart
	})
}
