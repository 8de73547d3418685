package redact

import (
	"bytes"
	"regexp"
	"strings"
	"unicode"
)

// Prose is a query, a note or a sentence of a report. Beside fields it has conditions, whose keys can have a prefix.

// operatorPattern follows a key. Its groups are the operators that also occur in arithmetic, and in ordinary sentences.
var operatorPattern = regexp.MustCompile(
	`^(?:["'\x60]? *(?:[=!]=|=~|!~|=>?|([<>]=?|<>)) *|: +| +((?i:(?:not +)?in|contains|regex)) +)`)

// findField is findKey for the name of a field of a query, such as attr.user.email.
func findField[Text string | []byte](keys []string, name Text) int {
	for index := range len(name) {
		if isSpace[name[index]] {
			return findKey(keys, name)
		}
	}
	return findKeySuffix(keys, name, true)
}

func isValueKey(key []byte) bool {
	return bytes.EqualFold(key, []byte("value")) || bytes.EqualFold(key, []byte("values"))
}

// scanCondition returns the offset after the condition whose key ends at keyEnd, or keyEnd if there is none.
func (s *layerScan) scanCondition(keyEnd int) int {
	keyIndex := findKeySuffix(s.keys, s.text[:keyEnd], true)
	if keyIndex < 0 {
		return keyEnd
	}
	match := operatorPattern.FindSubmatchIndex(s.text[keyEnd:])
	if match == nil {
		return keyEnd
	}
	start, isComparison, isWord := keyEnd+match[1], match[2] >= 0, match[4] >= 0
	filterEnd := s.findFilterEnd(keyEnd - len(s.keys[keyIndex]))
	if filterEnd < 0 && isComparison {
		return keyEnd
	}
	switch value, _ := findValue(s.text, start, false); {
	case value.start > start: // It has quotation marks.
	case filterEnd > start:
		s.reportOperand(keyIndex, byteRange{start, filterEnd}, false)
		return filterEnd
	case isWord && !bytes.ContainsFunc(bytes.TrimRight(s.text[start:value.end], ".:!?"), isNonLetter):
		return keyEnd
	}
	return s.scanOperand(keyIndex, start, false)
}

func isNonLetter(character rune) bool { return !unicode.IsLetter(character) }

// findFilterEnd returns the end of the filter in text form whose field includes keyStart, or -1. The operand of such a
// filter needs no quotation marks, whatever it contains.
func (s *layerScan) findFilterEnd(keyStart int) int {
	for keyStart > 0 && isKeyByte(s.text[keyStart-1]) {
		keyStart--
	}
	if bytes.HasSuffix(s.text[:keyStart], []byte("filter=")) {
		return skipToSet(s.text, keyStart, &endsParameter)
	}
	for index := len(s.frames) - 1; keyStart == 0 && index >= 0; index-- {
		if key := s.frames[index].key; string(key) == "filter" {
			return len(s.text)
		} else if len(key) > 0 {
			break
		}
	}
	return -1
}

var endsParameter = newByteSet("&\n")

// scanOperand returns the offset after the operand at start.
func (s *layerScan) scanOperand(keyIndex, start int, isJSON bool) int {
	value, end := findValue(s.text, start, isJSON)
	if start < len(s.text) && value.start == start && !isJSON {
		if index := strings.IndexByte("`(", s.text[start]); index >= 0 { // A raw string of PromQL, or a list.
			end = skipToSet(s.text, start+1, &endsBracket[index])
			value, end = byteRange{start + 1, end}, min(end+1, len(s.text))
		} else {
			value.end = start + len(trimClosingBrackets(bytes.TrimRight(s.text[start:value.end], ".:!?")))
			end = value.end
		}
	}
	s.reportOperand(keyIndex, value, isJSON && value.start == start)
	return end
}

var endsBracket = [...][256]bool{newByteSet("`\n"), newByteSet(")\n")}

// maskOrSyntaxExpression matches a mask, also in a regular expression, and what joins several or matches any value.
var maskOrSyntaxExpression = regexp.MustCompile(`\\*\[REDACTED(?::[a-p]{16})?\\*\]|\(\?:|[.+*^$|()]`)

// namesValue is false for an operand that only asks whether there is a value, or that selects masked ones.
func namesValue(operand []byte) bool { return len(maskOrSyntaxExpression.ReplaceAll(operand, nil)) > 0 }

func (s *layerScan) reportOperand(keyIndex int, value byteRange, isLiteral bool) {
	text := s.text[value.start:value.end]
	if namesValue(text) && (!isLiteral || string(text) != "true" && string(text) != "false") {
		s.reportValue(keyIndex, value, isLiteral)
	}
}
