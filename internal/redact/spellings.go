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

const (
	// separatorsPattern matches any sequence of separators.
	separatorsPattern = `(?:[` + separatorCharacters + `]|&nbsp;|%[[:xdigit:]]{2}|%25[[:xdigit:]]{2}|` +
		`\\+(?:t|xa0|u[[:xdigit:]]{4}))*`
	plainSeparatorsPattern = `[` + separatorCharacters + `]*`
	// encodedSeparatorPattern matches the start of the first encoded one in a number.
	encodedSeparatorPattern = `\d` + plainSeparatorsPattern + `(?:%[02CcEe][[:xdigit:]]|\\+[tux]|&nbsp)`
)

// minSeparatedDigitCount is the least length of a number that is also matched with separators, such as a phone number.
const minSeparatedDigitCount = 10

// extractDigits returns value without its separators if that is a number and no IPv4 address, and otherwise "".
func extractDigits(value string) string {
	digits := value
	for _, separator := range separators {
		digits = strings.ReplaceAll(digits, separator, "")
	}
	if strings.Trim(digits, "0123456789") != "" || strings.Count(value, ".") == 3 && len(digits) < minCardDigitCount {
		return ""
	}
	return digits
}

// buildValuePattern returns the pattern of Rule.Value, and one with a smaller automaton that matches at least as much.
func buildValuePattern(value string) (pattern, filter string) {
	if digits := extractDigits(value); len(digits) >= minSeparatedDigitCount && len(digits) <= maxCardDigitCount {
		return strings.Join(strings.Split(digits, ""), separatorsPattern),
			strings.Join(strings.Split(digits, ""), plainSeparatorsPattern) + "|" + encodedSeparatorPattern
	}
	var forms []string
	for _, form := range slices.Compact([]string{norm.NFC.String(value), value, norm.NFD.String(value)}) {
		var formPattern []byte
		for _, character := range form {
			if formPattern = fmt.Appendf(formPattern, "(?:%s)",
				strings.Join(listSpellings(character), "|")); isInvisible(character) {
				formPattern = append(formPattern, '?')
			}
		}
		forms = append(forms, string(formPattern))
	}
	pattern = "(?i)" + strings.Join(forms, "|")
	return pattern, pattern
}

// isInvisible reports a format character, such as a byte order mark or one that a copy from a web page has added.
func isInvisible(character rune) bool { return unicode.Is(unicode.Cf, character) }

// TrimValue removes the characters around a Rule.Value that nobody sees.
func TrimValue(value string) string {
	return strings.TrimFunc(value, func(character rune) bool {
		return unicode.IsSpace(character) || isInvisible(character)
	})
}

// entityNames has those that XML predefines.
var entityNames = map[rune]string{'&': "amp", '<': "lt", '>': "gt", '"': "quot", '\'': "apos"}

// listSpellings returns patterns for character as itself, as in HTML, SQL and CSV, and percent-encoded or escaped in JSON
// at any depth.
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
	if character == '"' || character == '\'' {
		spellings = append(spellings, text+text)
	}
	if name := entityNames[character]; name != "" {
		spellings = append(spellings, "&"+name+";")
	}
	for variant := unicode.SimpleFold(character); ; variant = unicode.SimpleFold(variant) {
		var percentEncoded, escaped []byte
		for _, encodedByte := range []byte(string(variant)) {
			percentEncoded = fmt.Appendf(percentEncoded, "%%(?:25)*%02x", encodedByte)
		}
		for _, unit := range utf16.AppendRune(nil, variant) {
			escaped = fmt.Appendf(escaped, `\\+u%04x`, unit)
		}
		reference := fmt.Sprintf("&#(?:0*%d|x0*%[1]x);", variant)
		if spellings = append(spellings, string(percentEncoded), string(escaped), reference); variant == character {
			return spellings
		}
	}
}
