package redact

import (
	"cmp"
	"slices"
	"strings"
)

// A report can quote the value of an attribute without its key, as in "Version 1.4.2 of checkout". An erasure therefore
// collects some of the values that it masks by key, and masks those in documents too.

// The limits on the collected values of each attribute rule. The attributes that a report quotes without a key have few.
const (
	MaxQuotedValueCount = 256
	MaxQuotedValueBytes = 256
	minQuotedValueBytes = 3
)

// AttributeValue is a value that an attribute rule has masked.
type AttributeValue struct {
	RuleIndex int // Among the attribute rules.
	Text      string
}

// ValueCollector has the first MaxQuotedValueCount distinct values of each rule. The zero value is empty.
type ValueCollector struct {
	Values []AttributeValue
	// HasOmittedValues is true if Values lacks one because of MaxQuotedValueCount or MaxQuotedValueBytes.
	HasOmittedValues bool
	counts           [MaxRuleCount]int
	isSeen           map[string]bool
}

// WithCollector returns a Masker that adds to collector, and so is not safe for concurrent use.
func (m *Masker) WithCollector(collector *ValueCollector) *Masker {
	result := *m
	result.collector = collector
	return &result
}

func (c *ValueCollector) addValue(ruleIndex int, text []byte) {
	if c == nil || len(text) < minQuotedValueBytes || c.isSeen[string(text)] {
		return
	}
	if c.counts[ruleIndex] == MaxQuotedValueCount || len(text) > MaxQuotedValueBytes {
		c.HasOmittedValues = true
		return
	}
	if c.isSeen == nil {
		c.isSeen = map[string]bool{}
	}
	c.counts[ruleIndex]++
	c.isSeen[string(text)], c.Values = true, append(c.Values, AttributeValue{ruleIndex, string(text)})
}

// WithQuotedValues returns a Masker whose MaskProse and MaskJSON also mask values.
func (m *Masker) WithQuotedValues(values []string) *Masker {
	result := *m
	result.quotedValues = sortValues(slices.Concat(m.quotedValues, values))
	return &result
}

// sortValues puts the longest first. It removes those that are too short, or whose replacement would change a mask.
func sortValues(values []string) []string {
	values = slices.DeleteFunc(values, func(text string) bool {
		return len(text) < minQuotedValueBytes || strings.Contains(text, maskPrefix) || strings.Contains(Mask, text)
	})
	slices.SortFunc(values, func(a, b string) int { return cmp.Or(len(b)-len(a), strings.Compare(a, b)) })
	return slices.Compact(values)
}

func isAlphanumeric(character byte) bool { return isDigit(character) || character|0x20-'a' < 26 }

func isInsideWord(text string, offset int) bool {
	return offset > 0 && offset < len(text) && isAlphanumeric(text[offset-1]) && isAlphanumeric(text[offset])
}

// replaceValues masks each occurrence of values that is not part of a longer word or number.
func replaceValues(text string, values []string) string {
	for _, value := range values {
		for offset := 0; ; {
			distance := strings.Index(text[offset:], value)
			if distance < 0 {
				break
			}
			start := offset + distance
			end := start + len(value)
			if offset = start + 1; !isInsideWord(text, start) && !isInsideWord(text, end) {
				text, offset = text[:start]+Mask+text[end:], start+len(Mask)
			}
		}
	}
	return text
}
