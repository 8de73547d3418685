package redact

import (
	"bytes"
	"regexp"
	"strings"
	"unicode/utf8"
)

// This file has what a fieldScanner knows of SQL, CSV and "key = value".

var (
	recordStartExpression = regexp.MustCompile(`^\{ [^\s=:]+ = `)
	// recordValueExpression matches the value of a member of a record of C#, and what follows it.
	recordValueExpression = regexp.MustCompile(`^([^=\n{}"]+?)(?:, \w+ = | \})`)
	// sqlOperandExpression matches SQL up to a column of a condition or an assignment.
	sqlOperandExpression = regexp.MustCompile(`(?s)\b(?:SET|(?i:where|join|update\b.*\bset))\b` +
		`(?:.*(?:,|\b(?i:and|or|on|not|when|having)\b))?[\s(]*$`)
	doubledJSONKeyExpression = regexp.MustCompile(`\{\s*""`)

	isCSVSeparator = newByteSet(",;|\t\r\n")
)

// findDoubledQuoteEnd returns the end of the string at start if that has doubled quotation marks, and is a field of CSV
// or contains JSON. Otherwise it returns start.
func (s *layerScan) findDoubledQuoteEnd(start int) int {
	text, end, pairCount := s.text, start+1, 0
	if text[start] != '"' || start > 0 && !precedesQuotation[text[start-1]] {
		return start
	}
	for ; end < len(text) && (text[end] != '"' || end+1 < len(text) && text[end+1] == '"'); end++ {
		if text[end] == '"' {
			end, pairCount = end+1, pairCount+1
		}
	}
	isField := (start == 0 || isCSVSeparator[text[start-1]]) && (end+1 >= len(text) || isCSVSeparator[text[end+1]])
	if pairCount == 0 || !isField && !doubledJSONKeyExpression.Match(text[start:end]) {
		return start
	}
	return end
}

// endsWithQuotedKey reports a column of SQL such as "email" or `email`.
func endsWithQuotedKey(text []byte) bool {
	last := len(text) - 1
	if last < 0 || text[last] != '"' && text[last] != '`' {
		return false
	}
	start := last
	for start > 0 && isKeyByte(text[start-1]) {
		start--
	}
	return start > 0 && start < last && text[start-1] == text[last]
}

// findQualifiedColumn is findPath for the current key without its table, as in WHERE u.email = 'a'. Outside SQL, that
// is another key.
func (s *layerScan) findQualifiedColumn(keyEnd int) int {
	key, value := s.key.text, s.text[s.key.valueStart:]
	separator := bytes.LastIndexByte(key, '.')
	if separator < 0 || len(value) == 0 || len(key) > keyEnd {
		return -1
	}
	keyIndex, keyStart := findKey(s.keys, key[separator+1:]), keyEnd-len(key)
	if keyIndex < 0 || value[0] != '\'' && !isDigit(value[0]) && !hasStringPrefix(value) ||
		!sqlOperandExpression.Match(s.text[max(keyStart-maxContextBytes, 0):keyStart]) {
		return -1
	}
	return keyIndex
}

// isSpacedValue reports whether "key = value" has a literal at valueStart. In SQL, an unquoted word is a column or a
// parameter, so one counts only in braces, as in a record of C#, or in a line that starts with its key.
func (s *layerScan) isSpacedValue(keyEnd, valueStart int) bool {
	if valueStart == len(s.text) || bytes.IndexByte(s.text[keyEnd:valueStart], '\n') >= 0 {
		return false
	}
	first, keyStart := s.text[valueStart], s.findKeyStart(keyEnd+1)
	return strings.IndexByte(`"'`, first) >= 0 || isDigit(first) ||
		stringPrefixExpression.Match(s.text[valueStart:min(valueStart+2, len(s.text))]) ||
		(isLetter(first) || first == '+' || first >= utf8.RuneSelf) &&
			(len(s.frames) > s.firstFrame || keyStart == 0 || s.text[keyStart-1] == '\n')
}

func startsRecord(text []byte) bool {
	const maxPrefixBytes = 128
	return bytes.HasPrefix(text, []byte("{ ")) && recordStartExpression.Match(text[:min(len(text), maxPrefixBytes)])
}

// isRecordMember reports whether the key before keyEnd is in a record of C#.
func (s *layerScan) isRecordMember(keyEnd, operator int) bool {
	prefix := s.text[:s.findKeyStart(keyEnd+1)]
	return keyEnd < operator && len(s.frames) > s.firstFrame && s.frames[len(s.frames)-1].isRecord &&
		(bytes.HasSuffix(prefix, []byte("{ ")) || bytes.HasSuffix(prefix, []byte(", ")))
}
