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

// prefixRule says what can precede the key of a rule in the name of a field.
type prefixRule uint8

const (
	noPrefix prefixRule = iota
	// documentPrefix is one of fieldPrefixes. A key of several parts can also follow those of enclosing maps, as in
	// request.card.number or LogQL's request_card_number. One such as "name" would then select unrelated fields.
	documentPrefix
	// queryPrefix also takes any key for that of a map after one of fieldPrefixes, as in attr.card.cvv.
	queryPrefix
)

// fieldPrefixes start the names of attributes in queries and rows.
var fieldPrefixes = []string{"attr.", "resource.", "event."}

// trimFieldPrefix returns name itself if it has none of fieldPrefixes.
func trimFieldPrefix(name string) string {
	for _, prefix := range fieldPrefixes {
		if key, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			return key
		}
	}
	return name
}

// permits reports whether key can follow text, which ends with a byte of a key.
func (r prefixRule) permits(text []byte, key string) bool {
	separator := text[len(text)-1]
	if r == noPrefix || separator != '.' && separator != '_' {
		return false
	}
	start := len(text)
	for start > max(len(text)-MaxRuleBytes, 0) && isKeyByte(text[start-1]) {
		start--
	}
	path := trimFieldPrefix(string(text[start:]))
	return path == "" || strings.ContainsAny(key, "._-") || r == queryPrefix && separator == '.' &&
		len(path) < len(text)-start
}

// findField is findKey for a name such as attr.user.email. In the field of a filter, one without a prefix is intrinsic.
func findField(keys []string, name []byte, rule prefixRule, needsPrefix bool) int {
	switch {
	case needsPrefix && len(trimFieldPrefix(string(name))) == len(name):
		return -1
	case bytes.ContainsAny(name, " \n"):
		return findKey(keys, name)
	default:
		return findKeySuffix(keys, name, rule)
	}
}

func isValueKey(key []byte) bool {
	return bytes.EqualFold(key, []byte("value")) || bytes.EqualFold(key, []byte("values"))
}

// scanCondition returns the offset after the condition whose key ends at keyEnd, or keyEnd if there is none.
func (s *layerScan) scanCondition(keyEnd int) int {
	keyIndex := findKeySuffix(s.keys, s.text[:keyEnd], s.prefixRule)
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
	switch value, _ := s.findValue(start, false); {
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
	value, end := s.findValue(start, isJSON)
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
func namesValue(operand []byte) bool {
	return len(operand) > MaxQuotedValueBytes || len(maskOrSyntaxExpression.ReplaceAll(operand, nil)) > 0
}

func (s *layerScan) reportOperand(keyIndex int, value byteRange, isLiteral bool) {
	text := s.text[value.start:value.end]
	if namesValue(text) && (!isLiteral || string(text) != "true" && string(text) != "false") {
		s.reportValue(keyIndex, value, isLiteral)
	}
}
