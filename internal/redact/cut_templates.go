package redact

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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
			matches = append(matches, normalizeWords(texts[index][match.start:match.end]))
		}
	}
	if matches == nil {
		return nil
	}
	slices.Sort(matches)
	lines := document.Get("@dig:" + block.ColumnBody).Array()
	for _, template := range slices.Compact(slices.Sorted(slices.Values(templates))) {
		if m.hasOnlyUnmatchedLines(lines, template) {
			continue
		}
		for start := range len(template) {
			if character, _ := utf8.DecodeRuneInString(template[start:]); unicode.IsLetter(character) &&
				!isInsideWord(template, start) && matches.hasPrefix(normalizeWords(template[start:])+" ") {
				cutTemplates = append(cutTemplates, cutTemplate{[]byte(template), len(template) - start})
				break
			}
		}
	}
	return cutTemplates
}

// hasOnlyUnmatchedLines reports whether lines has whole ones of template, and none of those has anything to mask. The
// document keeps them, so a mask in template would hide nothing.
func (m *Masker) hasOnlyUnmatchedLines(lines []gjson.Result, template string) bool {
	masker, hasLine, hasMatch := m.WithCollector(nil), false, false
	for _, line := range lines {
		if strings.HasPrefix(string(logtemplate.Append(nil, []byte(line.Str)))+": ", template+": ") {
			hasLine = hasLine || !strings.Contains(line.Str, truncationMark)
			hasMatch = hasMatch || masker.MaskString(line.Str) != line.Str
		}
	}
	return hasLine && !hasMatch
}

// normalizeWords returns what a text and its template have in common: the words from the first constant one on, with one
// space between them, and "0" for each run of variable ones.
func normalizeWords(text string) string {
	const variableWord = "0"
	var words []string
	for word := range strings.FieldsFuncSeq(strings.ReplaceAll(text, logtemplate.Placeholder, variableWord), logtemplate.IsSeparator) {
		if !strings.ContainsFunc(word, logtemplate.IsVariableCharacter) {
			words = append(words, word)
		} else if len(words) > 0 && words[len(words)-1] != variableWord {
			words = append(words, variableWord)
		}
	}
	return strings.Join(words, " ")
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
