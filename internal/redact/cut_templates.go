package redact

import (
	"bytes"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logtemplate"
)

// A log template ends after a number of words, without a truncationMark. A redaction rule scans no stored row, so it takes
// the end of such a template for a truncation. An erasure collects the templates that have cut a value instead.

// cutTemplate is a template, or its message, whose last valueBytes can start a value of several words.
type cutTemplate struct {
	text       []byte
	valueBytes int
}

// appendCutTemplates appends those that value has as the operand of a filter, or under their field's name.
func (m *Masker) appendCutTemplates(templates []cutTemplate, value gjson.Result, isTemplate bool) []cutTemplate {
	if value.Type == gjson.JSON {
		isFilter := value.IsObject() && value.Get("field").Str == block.ColumnTemplate
		for key, child := range value.ForEach {
			templates = m.appendCutTemplates(templates, child,
				value.IsArray() && isTemplate || key.Str == block.ColumnTemplate || isFilter && key.Str == "value")
		}
		return templates
	}
	for end := 1; isTemplate && end <= len(value.Str); end++ {
		if text := value.Str[:end]; (end == len(value.Str) || strings.HasPrefix(value.Str[end:], ": ")) && logtemplate.IsFull(text) {
			if valueBytes := m.measurePatternPrefix([]byte(text+" ")) - 1; valueBytes > 0 {
				templates = append(templates, cutTemplate{[]byte(text), valueBytes})
			}
		}
	}
	return templates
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
