package redact

import (
	"bytes"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// frequentBytes descends by frequency in telemetry.
const frequentBytes = " 0123456789e.tasrcdionpl\"_-=mfhugb:/vykw,qxzj"

// term is ASCII text, in any case, that every value that a rule selects, or its key, contains.
type term struct {
	text      string // In lower case.
	rareIndex int
}

func newTerm(text string) term {
	result := term{text: strings.ToLower(text)}
	getRank := func(index int) uint { return uint(strings.IndexByte(frequentBytes, result.text[index])) }
	for index := range len(result.text) {
		if getRank(index) > getRank(result.rareIndex) {
			result.rareIndex = index
		}
	}
	return result
}

// addTerm records that the new rule needs text. Without a usable one, payloads are parsed whole.
func (m *Masker) addTerm(text string) {
	isInNumbers := strings.Trim(text, "-0123456789") == ""
	if isInNumbers || strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		m.lacksTerms = true
	} else {
		m.terms = append(m.terms, newTerm(text))
	}
}

// findRequiredText returns the longest literal that it finds in every match of expression, or "".
func findRequiredText(expression *syntax.Regexp) (text string) {
	switch operator := expression.Op; {
	case operator == syntax.OpLiteral:
		text = string(expression.Rune)
		if expression.Flags&syntax.FoldCase != 0 && strings.ContainsAny(text, "kKsS") { // They also fold to other scripts.
			return ""
		}
	case operator == syntax.OpConcat, operator == syntax.OpCapture, operator == syntax.OpPlus,
		operator == syntax.OpRepeat && expression.Min > 0:
		for _, child := range expression.Sub {
			if childText := findRequiredText(child); len(childText) > len(text) {
				text = childText
			}
		}
	}
	return text
}

// addOccurrences searches for the rarest byte of selected, which the processor does for many bytes at once.
func (c *candidateIndex) addOccurrences(selected term) {
	rareBytes := []byte{selected.text[selected.rareIndex]}
	if upper := bytes.ToUpper(rareBytes)[0]; upper != rareBytes[0] {
		rareBytes = append(rareBytes, upper)
	}
	for _, rareByte := range rareBytes {
		for offset := selected.rareIndex; offset < len(c.payload) && !c.isFull(); offset++ {
			distance := bytes.IndexByte(c.payload[offset:], rareByte)
			if distance < 0 {
				break
			}
			offset += distance
			if rest := c.payload[offset-selected.rareIndex:]; len(rest) >= len(selected.text) &&
				isSameKey(rest[:len(selected.text)], selected.text) {
				c.offsets = append(c.offsets, offset)
			}
		}
	}
}
