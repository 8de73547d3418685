package redact

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// The store's own documents, such as reports, quote values in sentences, apart from their keys.

// structuralKeys are the fields of documents, in lower case and without '_', whose values programs interpret.
var structuralKeys = []string{
	"id", "report", "snapshot", "heldsnapshot", "holder", "pincreator", "requestid", "baselineoffset", "step",
	"verdict", "kind", "role", "status", "signal", "op", "order",
}

// MaskProse is MaskString for a sentence or a query. It also masks the rest of a line after a selected key and an operator.
func (m *Masker) MaskProse(text string) string {
	if !m.HasAttributeRule() {
		return m.MaskString(text)
	}
	lines := strings.Split(replaceValues(text, m.quotedValues), "\n")
	for index, line := range lines {
		for offset := range len(line) {
			start := m.findValueStart(line, offset)
			if start > 0 && !strings.Contains(line[start:min(start+maxOperatorBytes+len(maskPrefix), len(line))], maskPrefix) {
				lines[index] = line[:start] + Mask
				break
			}
		}
	}
	return m.MaskString(strings.Join(lines, "\n"))
}

// maxOperatorBytes is the most bytes between the first character of an operator and a mask that is its operand.
const maxOperatorBytes = 4

// findValueStart returns the offset after the operator that follows a selected key at offset, or 0.
func (m *Masker) findValueStart(line string, offset int) int {
	if previous := line[max(offset-1, 0)] | 0x20; offset > 0 && 'a' <= previous && previous <= 'z' && line[max(offset-3, 0)] != '%' {
		return 0
	}
	for index, key := range m.attributeKeys {
		if end := offset + len(key); end < len(line) && matchesKey(m.attributeKeys[index:index+1], line[offset:end]) {
			rest := strings.TrimLeft(line[end:], ` "'\`)
			isJSONField := strings.HasPrefix(rest, ",") && line[end] != ',' // As in {"field": "key", "value": 1}.
			if len(rest) > 1 && (strings.ContainsRune("=:!~%", rune(rest[0])) || isJSONField) {
				return len(line) - len(rest) + 1
			}
		}
	}
	return 0
}

// matchesField is MatchesKey for a key that can have a prefix, as attr.user.email has.
func (m *Masker) matchesField(field string) bool {
	for hasPrefix := true; hasPrefix; _, field, hasPrefix = strings.Cut(field, ".") {
		if m.MatchesKey(field) {
			return true
		}
	}
	return false
}

// documentMasker is the state of one MaskJSON call.
type documentMasker struct {
	*Masker
	// values are those of selected attributes, and firstWords those whose end a sentence does not show. Both are sorted
	// from the longest.
	values, firstWords []string
}

// jsonContext is what the enclosing fields say about a JSON value.
type jsonContext struct {
	isStructural bool
	isUserData   bool // It is that of an attribute or of a filter, and can have any type.
	isSelected   bool // By an attribute rule.
}

// MaskJSON masks a document of the store so that it still decodes: it keeps times, IDs, field names and the store's own
// numbers. It returns document itself if nothing changes.
func (m *Masker) MaskJSON(document []byte) (maskedDocument []byte, isChanged bool) {
	if m == nil || !gjson.ValidBytes(document) {
		return m.MaskText(document)
	}
	d, root := documentMasker{Masker: m}, gjson.ParseBytes(document)
	if m.HasAttributeRule() {
		d.collectValues(root, jsonContext{})
		d.values, d.firstWords = sortValues(d.values), sortValues(d.firstWords)
	}
	maskedDocument = d.appendValue(nil, root, jsonContext{})
	if bytes.Equal(maskedDocument, document) {
		return document, false
	}
	return maskedDocument, true
}

// visitChildren calls visit for each element of an array, with a key that does not exist, or for each field of an object.
func (d *documentMasker) visitChildren(parent gjson.Result, context jsonContext, visit func(key, value gjson.Result, _ jsonContext)) {
	namesSelectedField := false
	parent.ForEach(func(_, value gjson.Result) bool {
		namesSelectedField = parent.IsObject() && value.Type == gjson.String && d.matchesField(value.Str)
		return d.HasAttributeRule() && !namesSelectedField
	})
	parent.ForEach(func(key, value gjson.Result) bool {
		if parent.IsArray() {
			visit(gjson.Result{}, value, context)
			return true
		}
		name := strings.ToLower(strings.ReplaceAll(key.Str, "_", ""))
		isValue := name == "value" || name == "values"
		isAttribute := context.isUserData || strings.Contains(name, ".")
		visit(key, value, jsonContext{
			isStructural: !isAttribute && slices.Contains(structuralKeys, name),
			isUserData:   isAttribute || isValue || slices.Contains([]string{"group", "attributes", "labels", "body"}, name),
			isSelected:   context.isSelected || isAttribute && d.matchesField(key.Str) || isValue && namesSelectedField,
		})
		return true
	})
}

func (d *documentMasker) collectValues(value gjson.Result, context jsonContext) {
	switch {
	case value.Type == gjson.JSON:
		d.visitChildren(value, context, func(_, child gjson.Result, context jsonContext) { d.collectValues(child, context) })
	case context.isSelected:
		d.values = append(d.values, value.String())
	}
	for offset := range len(value.Str) {
		start := d.findValueStart(value.Str, offset)
		if start == 0 || value.Str[start-1] != '=' {
			continue
		}
		if quotedText, err := strconv.QuotedPrefix(value.Str[start:]); err == nil {
			text, _ := strconv.Unquote(quotedText)
			d.values = append(d.values, text, quotedText[1:len(quotedText)-1])
		} else if words := strings.Fields(value.Str[start:]); len(words) > 0 {
			d.firstWords = append(d.firstWords, strings.TrimRight(words[0], ".,;)}"))
		}
	}
}

func (d *documentMasker) appendValue(buffer []byte, value gjson.Result, context jsonContext) []byte {
	switch {
	case value.Type == gjson.JSON:
		buffer = append(buffer, value.Raw[0])
		count := 0
		d.visitChildren(value, context, func(key, child gjson.Result, childContext jsonContext) {
			if count++; count > 1 {
				buffer = append(buffer, ',')
			}
			if key.Type == gjson.String && (context.isUserData || strings.Contains(key.Str, ".")) {
				buffer = append(appendJSONString(buffer, key, d.MaskIdentifier(key.Str)), ':')
			} else if key.Type == gjson.String {
				buffer = append(append(buffer, key.Raw...), ':')
			}
			buffer = d.appendValue(buffer, child, childContext)
		})
		return append(buffer, value.Raw[0]+2) // ']' or '}'.
	case value.Type == gjson.Number && context.isUserData && (context.isSelected || d.findRanges([]byte(value.Raw)) != nil):
		return append(buffer, "null"...)
	case value.Type != gjson.String || context.isStructural:
		return append(buffer, value.Raw...)
	case context.isSelected && value.Str != "" && !isMask([]byte(value.Str)):
		return appendJSONString(buffer, value, Mask)
	}
	if _, err := time.Parse(time.RFC3339Nano, value.Str); err == nil && !context.isUserData {
		return append(buffer, value.Raw...)
	}
	return appendJSONString(buffer, value, replaceValues(d.MaskProse(replaceValues(value.Str, d.values)), d.firstWords))
}

// appendJSONString keeps the encoding of original if text equals it.
func appendJSONString(buffer []byte, original gjson.Result, text string) []byte {
	if text == original.Str {
		return append(buffer, original.Raw...)
	}
	encodedText, _ := json.Marshal(text) //nolint:errchkjson // A string always encodes.
	return append(buffer, encodedText...)
}

// MaskLabels masks the labels of a series as MaskBlock does. It returns labels itself if nothing changes.
func (m *Masker) MaskLabels(labels map[string]string) (maskedLabels map[string]string, isChanged bool) {
	maskedLabels = make(map[string]string, len(labels))
	for name, value := range labels {
		maskedName, maskedValue := m.MaskIdentifier(name), m.MaskIdentifier(value)
		if m != nil && m.isSelectedLabel([]byte(name)) {
			wholeMask, _ := m.maskWholeLabel([]byte(value))
			maskedValue = string(wholeMask)
		}
		maskedLabels[maskedName], isChanged = maskedValue, isChanged || maskedName != name || maskedValue != value
	}
	if !isChanged {
		return labels, false
	}
	return maskedLabels, true
}
