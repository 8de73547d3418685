package redact

import (
	"bytes"
	"index/suffixarray"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/logtemplate"
)

// A report can quote the value of an attribute without its key, as in "Version 1.4.2 of checkout". An erasure therefore
// collects the values that it masks by key, and masks those in documents too.

// The limits on the collected values of each ValueKind of an erasure, which the catalog holds.
const (
	MaxQuotedValueCount = 16384
	MaxQuotedValueBytes = 4096
	MaxQuotedTotalBytes = 1 << 20
	minQuotedValueBytes = 3
)

// ValueKind says how an erasure has found a value. The values are stored on disk.
type ValueKind uint8

// The kinds. Only the first exists before model.Version060.
const (
	KindValue ValueKind = iota // A rule has masked it by its key or its context.
	KindMatch                  // A pattern, a Value or the card rule has matched it.
	KindCopy                   // Release 0.6.0 has collected the hash of a label. It is ignored.
	ValueKindCount
)

// AttributeValue is a value that an erasure has collected.
type AttributeValue struct {
	Kind      ValueKind
	RuleIndex int // Among the attribute rules.
	Text      string
}

type valueKey struct {
	kind ValueKind
	text string
}

// ValueCollector has what a Masker has found. The zero value is empty.
type ValueCollector struct {
	Values []AttributeValue // They are distinct.
	// HasOmittedValues is true if Values lacks one of KindValue because of a limit, and HasOmittedMatches for the other kinds.
	HasOmittedValues, HasOmittedMatches bool
	// HasKeptMatches is true if derived data has kept a match because that was not collected.
	HasKeptMatches bool
	// HasLongerAddresses is true if a Value was kept because punctuation joins it to a longer address, or a match because
	// it only overlaps a collected one.
	HasLongerAddresses bool
	// MatchedRules has bit n if the rule with index n, which has a Pattern or a Value, has matched.
	MatchedRules       uint64
	counts, totalBytes [ValueKindCount]int
	isSeen             map[valueKey]bool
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
	if isQuotable(text) {
		c.add(AttributeValue{RuleIndex: ruleIndex, Text: text})
	}
}

func (c *ValueCollector) add(value AttributeValue) {
	kind := value.Kind
	if c.isSeen[valueKey{kind, value.Text}] {
		return
	}
	if c.counts[kind] == MaxQuotedValueCount || len(value.Text) > MaxQuotedValueBytes ||
		c.totalBytes[kind]+len(value.Text) > MaxQuotedTotalBytes {
		c.HasOmittedValues, c.HasOmittedMatches = c.HasOmittedValues || kind == KindValue, c.HasOmittedMatches || kind != KindValue
		return
	}
	if c.isSeen == nil {
		c.isSeen = map[valueKey]bool{}
	}
	value.Text = strings.Clone(value.Text)
	c.isSeen[valueKey{kind, value.Text}], c.Values = true, append(c.Values, value)
	c.counts[kind], c.totalBytes[kind] = c.counts[kind]+1, c.totalBytes[kind]+len(value.Text)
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
	return len(text) >= minQuotedValueBytes && !strings.Contains(text, maskPrefix) && !isJSONLiteral(text)
}

func isJSONLiteral(text string) bool { return text == "true" || text == "false" || text == "null" }

// WithCollectedValues returns a Masker of derived data that knows all values of an erasure.
func (m *Masker) WithCollectedValues(values []AttributeValue) *Masker {
	var texts []string
	var matches valueSet
	for _, value := range values {
		switch value.Kind {
		case KindMatch:
			matches = append(matches, foldText(value.Text))
		case KindCopy:
		default:
			texts = append(texts, value.Text)
		}
	}
	slices.Sort(matches)
	result := m.WithQuotedValues(texts)
	result.collectedMatches = matches
	trimmedMatches := slices.Concat(result.collectedValues, matches)
	for index, text := range trimmedMatches {
		trimmedMatches[index] = trimPunctuation(text)
	}
	result.trimmedMatches = newValueSet(slices.DeleteFunc(trimmedMatches, isShortNumber))
	result.getPartIndex = sync.OnceValue(func() *suffixarray.Index {
		return suffixarray.New([]byte(strings.Join(slices.Concat(result.collectedValues, matches), "\x00")))
	})
	return result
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

// forSearch returns a Masker that finds the matches of patterns, and the collected values other than short numbers.
func (m *Masker) forSearch() *Masker {
	return &Masker{
		key: m.key, findsCards: m.findsCards, patterns: m.patterns, isProse: true, isUntruncated: true,
		quotedValues: slices.DeleteFunc(slices.Clone(m.quotedValues), isShortNumber),
	}
}

// NewNameMatcher returns a function that reports whether the name of a sender has a selected or a collected value.
func (m *Masker) NewNameMatcher() func(name string) bool {
	searcher := m.forSearch()
	return func(name string) bool {
		var collector ValueCollector
		return m.WithCollector(&collector).findRanges([]byte(name)) != nil || collector.HasLongerAddresses ||
			searcher.appendQuotedRanges(nil, []byte(name)) != nil
	}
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

func (s valueSet) hasValue(text string) bool {
	_, exists := slices.BinarySearch(s, foldText(text))
	return exists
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
