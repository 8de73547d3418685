package redact

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
)

// buildValuePattern returns the pattern of Rule.Value.
func buildValuePattern(value string) string {
	const minSeparatedDigitCount = 10
	quotedSeparators, digits := make([]string, len(separators)), value
	for index, separator := range separators {
		quotedSeparators[index], digits = regexp.QuoteMeta(separator), strings.ReplaceAll(digits, separator, "")
	}
	isNumber := len(digits) >= minSeparatedDigitCount && len(digits) <= maxCardDigitCount &&
		strings.Trim(digits, "0123456789") == ""
	if isNumber && (strings.Count(value, ".") != 3 || len(digits) >= minCardDigitCount) { // No IPv4 address.
		separator := fmt.Sprintf("(?:%s){0,%d}", strings.Join(quotedSeparators, "|"), maxSeparatorCount)
		return strings.Join(strings.Split(digits, ""), separator)
	}
	pattern := []byte("(?i)")
	for _, character := range value {
		pattern = fmt.Appendf(pattern, "(?:%s)", strings.Join(listSpellings(character), "|"))
	}
	return string(pattern)
}

// listSpellings returns patterns for character as itself, percent-encoded, and escaped in JSON at any depth.
func listSpellings(character rune) []string {
	text := string(character)
	spellings := []string{regexp.QuoteMeta(text)}
	switch {
	case character <= unicode.MaxASCII && (unicode.IsLetter(character) || unicode.IsDigit(character)):
		return spellings
	case character == ' ':
		spellings = append(spellings, `\+`)
	case strings.ContainsRune("\b\f\n\r\t", character):
		spellings = append(spellings, `\\+`+strconv.Quote(text)[2:3])
	case strings.ContainsRune(`"'\/`, character):
		spellings[0] = `\\*` + spellings[0]
	}
	for variant := unicode.SimpleFold(character); ; variant = unicode.SimpleFold(variant) {
		var percentEncoded, escaped []byte
		for _, encodedByte := range []byte(string(variant)) {
			percentEncoded = fmt.Appendf(percentEncoded, "%%%02x", encodedByte)
		}
		for _, unit := range utf16.AppendRune(nil, variant) {
			escaped = fmt.Appendf(escaped, `\\+u%04x`, unit)
		}
		if spellings = append(spellings, string(percentEncoded), string(escaped)); variant == character {
			return spellings
		}
	}
}

// buildFieldPattern returns the pattern of the value of key within text: in JSON, also escaped or with the parts of key
// as nested objects, and as key=value in logfmt or a URL.
func buildFieldPattern(key string) string {
	const quotedText, escapedText = `"(?P<value>(?:[^"\\]|\\.)*)"`, `\\+"(?P<value>[^"]*?)\\+"`
	const maxContainerDepth = 4
	container := `[{\[][^{}\[\]]*[}\]]`
	for range maxContainerDepth - 1 {
		container = `[{\[](?:[^{}\[\]]|` + container + `)*[}\]]`
	}
	parts := regexp.MustCompile(`[._-]`).Split(key, -1)
	for index := range parts {
		parts[index] = regexp.QuoteMeta(parts[index])
	}
	jsonKey := `"` + strings.Join(parts, `(?:[._-]|"\s*:\s*\{(?:[^{}]*,)?\s*")`) + `\\*"\s*:\s*`
	assignedKey := `(?:^|[^\w.-])` + strings.Join(parts, `[._-]`) + `=`
	return `(?i)` + jsonKey + `(?:` + quotedText + `|` + escapedText + `|(?P<value>` + container + `|[^\s,"\\{}\[\]]+))|` +
		assignedKey + `(?:` + quotedText + `|` + escapedText + `|'(?P<value>[^']*)'|(?P<value>[^\s"'\\&,;=~][^\s"\\&,;]*))`
}
