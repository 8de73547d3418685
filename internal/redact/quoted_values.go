package redact

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/logtemplate"
)

// A report can quote the value of an attribute without its key, as in "Version 1.4.2 of checkout". An erasure therefore
// collects the values that it masks by key, and masks those in documents too.

// The limits on the collected values of an erasure, which the catalog holds.
const (
	MaxQuotedValueCount = 16384
	MaxQuotedValueBytes = 4096
	MaxQuotedTotalBytes = 1 << 20
	minQuotedValueBytes = 3
)

// AttributeValue is a value that a rule has masked by its key or its context.
type AttributeValue struct {
	RuleIndex int // Among the attribute rules.
	Text      string
}

// ValueCollector has what a Masker has found. The zero value is empty.
type ValueCollector struct {
	Values []AttributeValue // They are distinct.
	// HasOmittedValues is true if Values lacks one because of a limit.
	HasOmittedValues bool
	// MatchedRules has bit n if the rule with index n, which has a Pattern or a Value, has matched.
	MatchedRules uint64
	totalBytes   int
	isSeen       map[string]bool
}

// WithCollector returns a Masker that adds to collector, and so is not safe for concurrent use.
func (m *Masker) WithCollector(collector *ValueCollector) *Masker {
	result := *m
	result.collector = collector
	return &result
}

// addValue adds text or, if that is a JSON object or array, its strings and numbers.
func (c *ValueCollector) addValue(ruleIndex int, text []byte) {
	switch {
	case c == nil:
	case len(text) > 0 && (text[0] == '{' || text[0] == '[') && len(text) <= MaxQuotedTotalBytes &&
		gjson.ValidBytes(text):
		c.addElements(ruleIndex, gjson.ParseBytes(text), 0)
	default:
		firstLine, _, _ := strings.Cut(strings.TrimSpace(string(text)), "\n") // A report quotes no more.
		c.addText(ruleIndex, string(text))
		c.addText(ruleIndex, firstLine)
	}
}

func (c *ValueCollector) addRanges(text []byte, ranges []byteRange) {
	for _, match := range ranges {
		c.addText(0, string(text[match.start:match.end]))
	}
}

func (c *ValueCollector) addElements(ruleIndex int, value gjson.Result, depth int) {
	const maxDepth = 32
	if value.Type != gjson.JSON || depth == maxDepth {
		c.addText(ruleIndex, value.String())
		return
	}
	for _, element := range value.ForEach {
		c.addElements(ruleIndex, element, depth+1)
	}
}

func (c *ValueCollector) addText(ruleIndex int, text string) {
	if !isQuotable(text) || c.isSeen[text] {
		return
	}
	if len(c.Values) == MaxQuotedValueCount || len(text) > MaxQuotedValueBytes ||
		c.totalBytes+len(text) > MaxQuotedTotalBytes {
		c.HasOmittedValues = true
		return
	}
	if c.isSeen == nil {
		c.isSeen = map[string]bool{}
	}
	text = strings.Clone(text)
	c.isSeen[text], c.Values, c.totalBytes = true, append(c.Values, AttributeValue{ruleIndex, text}),
		c.totalBytes+len(text)
}

// collectTemplate adds the template of body if that has a word of a masked value in which no rule finds the value.
func (m *Masker) collectTemplate(template, body, maskedBody []byte) {
	maskedTemplate, _ := m.WithCollector(nil).MaskText(template)
	for word := range bytes.FieldsSeq(maskedTemplate) {
		if bytes.Contains(body, word) && !bytes.Contains(maskedBody, word) {
			m.collector.addText(0, string(template))
			return
		}
	}
}

// collectSpanName is collectTemplate for the name of an operation. It adds the text between two variable words, because
// a report also spells those as a regular expression.
func (m *Masker) collectSpanName(name, maskedName []byte) {
	const separators = logtemplate.SpanNameSeparators
	isSeparator := func(character rune) bool { return strings.ContainsRune(separators, character) }
	for segment := range bytes.SplitSeq(logtemplate.AppendSpanName(nil, name), []byte(logtemplate.Placeholder)) {
		if len(segment) == len(name) {
			return
		}
		maskedSegment, _ := m.WithCollector(nil).MaskText(segment)
		for word := range bytes.FieldsFuncSeq(maskedSegment, isSeparator) {
			if bytes.Contains(name, word) && !bytes.Contains(maskedName, word) {
				m.collector.addText(0, string(bytes.Trim(segment, separators)))
			}
		}
	}
}

// isQuotable reports whether text, without its key, says anything about a value.
func isQuotable(text string) bool {
	return len(text) >= minQuotedValueBytes && !strings.Contains(text, maskPrefix) &&
		text != "true" && text != "false" && text != "null"
}

// WithQuotedValues returns a Masker whose MaskProse and MaskJSON also mask values. Short numbers need their key if
// there are many, as with CVVs: those equal counts, durations and status codes by chance.
func (m *Masker) WithQuotedValues(values []string) *Masker {
	const maxShortNumberCount = 16
	result := *m
	result.collectedValues = newValueSet(slices.Concat(m.collectedValues, values))
	result.quotedValues = slices.DeleteFunc(slices.Clone(result.collectedValues), isShortNumber)
	if len(result.collectedValues)-len(result.quotedValues) <= maxShortNumberCount {
		result.quotedValues = result.collectedValues
	}
	return &result
}

func isShortNumber(text string) bool {
	const maxDigitCount = 5
	digits := strings.Replace(strings.TrimPrefix(text, "-"), ".", "", 1)
	return len(digits) <= maxDigitCount && strings.Trim(digits, "0123456789") == ""
}

// valueSet is sorted results of foldText.
type valueSet []string

// newValueSet takes over values.
func newValueSet(values []string) valueSet {
	values = slices.DeleteFunc(values, func(text string) bool { return !isQuotable(text) })
	for index, text := range values {
		values[index] = foldText(text)
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// foldText puts ASCII letters in lower case, which keeps every offset.
func foldText[Text string | []byte](text Text) string {
	folded := []byte(string(text))
	for index, character := range folded {
		if 'A' <= character && character <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	return string(folded)
}

func (s valueSet) hasPrefix(prefix string) bool {
	index, _ := slices.BinarySearch(s, prefix)
	return index < len(s) && strings.HasPrefix(s[index], prefix)
}

// findEnd returns the end of the longest value that starts at start and ends with a word, or start.
func (s valueSet) findEnd(text string, start int) int {
	for rest := text[start:]; len(rest) >= minQuotedValueBytes; {
		index, isEqual := slices.BinarySearch(s, rest)
		if isEqual && !isInsideWord(text, start+len(rest)) {
			return start + len(rest)
		}
		if index == 0 {
			break
		}
		length := 0 // A shorter value in rest is also a prefix of its predecessor.
		for previous := s[index-1]; length < min(len(previous), len(rest)-1) && previous[length] == rest[length]; {
			length++
		}
		rest = rest[:length]
	}
	return start
}

func isLetter(character byte) bool { return character|0x20-'a' < 26 }

func isAlphanumeric(character byte) bool { return isDigit(character) || isLetter(character) }

// isInsideWord reports whether offset divides a word, or starts the fraction of a number.
func isInsideWord[Text string | []byte](text Text, offset int) bool {
	return offset > 0 && offset < len(text) && (isAlphanumeric(text[offset-1]) && isAlphanumeric(text[offset]) ||
		offset > 1 && isDigit(text[offset-2]) && text[offset-1] == '.' && isDigit(text[offset]))
}

// appendQuotedRanges appends each occurrence of a quoted value that is not part of a longer word or number.
func (m *Masker) appendQuotedRanges(ranges []byteRange, text []byte) []byteRange {
	if len(m.quotedValues)+len(m.documentValues) == 0 {
		return ranges
	}
	folded := foldText(text)
	for start := range len(folded) {
		if isInsideWord(folded, start) {
			continue
		}
		if end := max(m.quotedValues.findEnd(folded, start), m.documentValues.findEnd(folded, start)); end > start {
			ranges = append(ranges, byteRange{start, end})
		}
	}
	return ranges
}
