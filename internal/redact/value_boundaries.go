package redact

import (
	"bytes"
	"regexp"
	"unicode"
	"unicode/utf8"
)

// The value of an erasure can be part of another person's, as ravi@example.com is of bhairavi@example.com.

var (
	// escapeSuffixExpression matches an escape or a color code, whose last character is no part of the next word.
	escapeSuffixExpression = regexp.MustCompile(
		`(?:%(?:25)*[[:xdigit:]]{2}|\\(?:[bfnrt]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})|\[[\d;]*m)$`)
	// dialingPrefixExpression matches a trunk prefix or a country code.
	dialingPrefixExpression = regexp.MustCompile(`(?:(?:^|\D)(?:00\d)?|(?:\+|%2[Bb])\d)\d{1,2}$`)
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
	const maxPrefixBytes = 24
	if p.digitCount >= minCardDigitCount { // It matches no other number by chance.
		return false
	}
	// Only digits continue a number.
	divides := func(offset int) bool {
		return isInsideWord(text, offset) && (p.digitCount == 0 || !isLetter(text[offset-1]) && !isLetter(text[offset]))
	}
	prefix := text[max(match.start-maxPrefixBytes, 0):match.start]
	isContinued := divides(match.end) ||
		divides(match.start) && !escapeSuffixExpression.Match(prefix) &&
			(p.digitCount < minSeparatedDigitCount || !dialingPrefixExpression.Match(prefix))
	return isContinued && !isBinary(text[max(match.start-maxContextBytes, 0):min(match.end+maxContextBytes, len(text))])
}

// isBinary reports data such as a protobuf message, in which the neighbors of a value are lengths and tags.
func isBinary(data []byte) bool {
	return bytes.ContainsFunc(data, func(character rune) bool {
		return character < utf8.RuneSelf && unicode.IsControl(character) && !unicode.IsSpace(character) && character != colorCodeStart
	})
}
