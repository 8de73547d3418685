package redact

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/unicode/norm"
)

// buildValuePattern returns the pattern of Rule.Value.
func buildValuePattern(value string) string {
	const minSeparatedDigitCount = 10
	quotedSeparators, digits := make([]string, len(separators)), value
	for index, separator := range slices.Sorted(slices.Values(separators)) { // The parser merges adjacent prefixes.
		quotedSeparators[index], digits = regexp.QuoteMeta(separator), strings.ReplaceAll(digits, separator, "")
	}
	isNumber := len(digits) >= minSeparatedDigitCount && len(digits) <= maxCardDigitCount &&
		strings.Trim(digits, "0123456789") == ""
	if isNumber && (strings.Count(value, ".") != 3 || len(digits) >= minCardDigitCount) { // No IPv4 address.
		separator := fmt.Sprintf("(?:%s){0,%d}", strings.Join(quotedSeparators, "|"), maxSeparatorCount)
		return strings.Join(strings.Split(digits, ""), separator)
	}
	var forms []string
	for _, form := range slices.Compact([]string{norm.NFC.String(value), value, norm.NFD.String(value)}) {
		var pattern []byte
		for _, character := range form {
			if pattern = fmt.Appendf(pattern, "(?:%s)",
				strings.Join(listSpellings(character), "|")); isInvisible(character) {
				pattern = append(pattern, '?')
			}
		}
		forms = append(forms, string(pattern))
	}
	return "(?i)" + strings.Join(forms, "|")
}

// isInvisible reports a format character, such as a byte order mark or one that a copy from a web page has added.
func isInvisible(character rune) bool { return unicode.Is(unicode.Cf, character) }

// TrimValue removes the characters around a Rule.Value that nobody sees.
func TrimValue(value string) string {
	return strings.TrimFunc(value, func(character rune) bool {
		return unicode.IsSpace(character) || isInvisible(character)
	})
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
