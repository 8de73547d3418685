package redact

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logtemplate"
)

// A log template ends after a number of words, without a truncationMark. A redaction rule scans no stored row, so only the
// lines that a report quotes show it which value a template has cut. An erasure collects such templates instead.

// cutTemplate is a template, or its message, whose last valueBytes start a value of several words.
type cutTemplate struct {
	text       []byte
	valueBytes int
}

// findCutTemplates returns the full templates of document that end with the first words of one of its matches.
func (m *Masker) findCutTemplates(document gjson.Result) (cutTemplates []cutTemplate) {
	var templates, texts []string
	visitStrings(document, false, func(text string, isTemplate bool) {
		texts = append(texts, text)
		for end := 1; isTemplate && end <= len(text); end++ {
			if (end == len(text) || strings.HasPrefix(text[end:], ": ")) && logtemplate.IsFull(text[:end]) {
				templates = append(templates, text[:end])
			}
		}
	})
	var matches valueSet
	for index := 0; templates != nil && index < len(texts); index++ {
		for _, match := range m.appendMatchRanges(nil, []byte(texts[index])) {
			matches = append(matches, texts[index][match.start:match.end])
		}
	}
	slices.Sort(matches)
	for _, template := range slices.Compact(slices.Sorted(slices.Values(templates))) {
		for start := range len(template) {
			if !isInsideWord(template, start) && matches.hasPrefix(template[start:]+" ") {
				cutTemplates = append(cutTemplates, cutTemplate{[]byte(template), len(template) - start})
				break
			}
		}
	}
	return cutTemplates
}

// visitStrings calls visit for each string in value. A template is the operand of a filter, or has its field's name.
func visitStrings(value gjson.Result, isTemplate bool, visit func(text string, isTemplate bool)) {
	if value.Type != gjson.JSON {
		visit(value.Str, isTemplate)
		return
	}
	isFilter := value.IsObject() && value.Get("field").Str == block.ColumnTemplate
	for key, child := range value.ForEach {
		visitStrings(child, value.IsArray() && isTemplate || key.Str == block.ColumnTemplate || isFilter && key.Str == "value", visit)
	}
}

func (m *Masker) appendCutTemplateRanges(ranges []byteRange, text []byte) []byteRange {
	for _, template := range m.cutTemplates {
		for end := 0; ; {
			distance := bytes.Index(text[end:], template.text)
			if distance < 0 {
				break
			}
			end += distance + len(template.text)
			ranges = append(ranges, byteRange{end - template.valueBytes, end})
		}
	}
	return ranges
}
