package redact

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// The store's own documents, such as reports, quote values in sentences, apart from their keys.

// structuralKeys are the fields of documents, in lower case and without '_', whose values programs interpret. So is
// "id" in a document itself and in its "reports". That of a trigger comes from a record.
var structuralKeys = []string{
	"report", "snapshot", "heldsnapshot", "holder", "pincreator", "requestid", "baselineoffset", "step", "verdict",
	"kind",
	"role", "status", "signal", "op", "order", "completeness", "link", "basis", "traceid", "spanid", "parentspanid",
	"exampletraceid",
}

// matchesField is findField for a document.
func (m *Masker) matchesField(name string, needsPrefix bool) bool {
	return m.HasAttributeRule() && findField(m.attributeKeys, []byte(name), documentPrefix, needsPrefix) >= 0
}

// jsonContext is what the enclosing fields say about a JSON value.
type jsonContext struct {
	name         string // Of the field, as in structuralKeys. It is empty for the document.
	isStructural bool
	isNote       bool // A person has written it.
	isCollected  bool // A row has had it under the key of an attribute rule.
	isUserData   bool // It is that of an attribute or of a filter, and can have any type.
	isSelected   bool // By an attribute rule.
	isElement    bool // It is in an array.
}

// MaskJSON masks a document of the store so that it still decodes: it keeps times, IDs, field names and the store's own
// numbers. It returns document itself if nothing changes.
func (m *Masker) MaskJSON(document []byte) (maskedDocument []byte, isChanged bool) {
	if m == nil || !gjson.ValidBytes(document) {
		return m.MaskText(document)
	}
	if root := gjson.ParseBytes(document); root.IsObject() && !m.namesScopedService(root) {
		maskedDocument = m.maskUnrelatedDocument(root)
	} else {
		maskedDocument = m.WithValuesOf(document).appendValue(nil, root, jsonContext{})
	}
	if bytes.Equal(maskedDocument, document) {
		return document, false
	}
	return maskedDocument, true
}

// visitChildren calls visit for each element of an array, with a key that does not exist, or for each field of an object.
func (m *Masker) visitChildren(
	parent gjson.Result, context jsonContext, visit func(key, value gjson.Result, _ jsonContext),
) {
	namesSelectedField := false
	parent.ForEach(func(key, value gjson.Result) bool {
		namesSelectedField = parent.IsObject() && value.Type == gjson.String &&
			m.matchesField(value.Str, key.Str == "field")
		return m.HasAttributeRule() && !namesSelectedField
	})
	parent.ForEach(func(key, value gjson.Result) bool {
		if parent.IsArray() {
			elementContext := context
			elementContext.isElement = true
			visit(gjson.Result{}, value, elementContext)
			return true
		}
		name := strings.ToLower(strings.ReplaceAll(key.Str, "_", ""))
		isValue := name == "value" || name == "values"
		isAttribute := context.isUserData || strings.Contains(name, ".")
		hasSelectedKey := isAttribute && m.matchesField(key.Str, context.name == "group")
		visit(key, value, jsonContext{
			name:        name,
			isElement:   context.isElement,
			isNote:      !isAttribute && (name == "text" && context.name == "entries" || name == "confirmedcause"),
			isCollected: context.isCollected || hasSelectedKey,
			isStructural: !isAttribute && (slices.Contains(structuralKeys, name) ||
				name == "id" && (context.name == "" || context.name == "reports")),
			isUserData: isAttribute || isValue ||
				slices.Contains([]string{"group", "attributes", "labels", "body"}, name),
			isSelected: context.isSelected || hasSelectedKey || isValue && namesSelectedField,
		})
		return true
	})
}

// WithValuesOf returns a Masker that also masks, without their keys, the selected values that document has with them.
// It keeps the truncated quotes of its texts that have no match.
func (m *Masker) WithValuesOf(document []byte) *Masker {
	if m == nil {
		return nil
	}
	result := *m
	if m.HasAttributeRule() {
		result.documentValues = newValueSet(m.appendSelectedValues(slices.Clone(m.documentValues),
			gjson.ParseBytes(document), jsonContext{}))
	}
	if len(m.patterns) > 0 && bytes.Contains(document, []byte(truncationMark)) {
		result.unmatchedSuffixes = slices.Concat(m.unmatchedSuffixes, result.findUnmatchedSuffixes(gjson.ParseBytes(document)))
	}
	return &result
}

func (m *Masker) appendSelectedValues(values []string, value gjson.Result, context jsonContext) []string {
	switch {
	case m.isUnrelatedAlert(value, context):
	case value.Type == gjson.JSON:
		m.visitChildren(value, context, func(_, child gjson.Result, childContext jsonContext) {
			masker := m
			if childContext.isElement && !context.isElement && !m.CanBeQuotedBy([]byte(child.Raw)) {
				masker = m.WithCollector(nil) // It can be the evidence of another service.
			}
			values = masker.appendSelectedValues(values, child, childContext)
		})
	case context.isSelected:
		if values = append(values, value.String()); context.isCollected {
			m.collector.addValue(0, []byte(value.String())) // The row can have expired.
		}
	case strings.Contains(value.Str, "="):
		scanner := fieldScanner{keys: m.attributeKeys, isProse: true, prefixRule: documentPrefix}
		scanner.visitValue = func(_ int, operand []byte, location byteRange) {
			if strings.HasSuffix(strings.TrimSuffix(value.Str[:location.start], `"`), "=") {
				values = append(values, string(operand))
			}
		}
		scanner.scan(newLayer([]byte(value.Str)))
	}
	return values
}

func (m *Masker) appendValue(buffer []byte, value gjson.Result, context jsonContext) []byte {
	if context.isSelected && value.Type != gjson.JSON && m.isOutsideResultScope([]byte(value.String())) {
		context.isSelected = false
	}
	switch {
	case m.isUnrelatedAlert(value, context):
		return append(buffer, m.maskUnrelatedAlert(value, context)...)
	case value.Type == gjson.JSON:
		buffer = append(buffer, value.Raw[0])
		count := 0
		m.visitChildren(value, context, func(key, child gjson.Result, childContext jsonContext) {
			if count++; count > 1 {
				buffer = append(buffer, ',')
			}
			if key.Type == gjson.String && (context.isUserData || strings.Contains(key.Str, ".")) {
				buffer = append(appendJSONString(buffer, key, m.MaskIdentifier(key.Str)), ':')
			} else if key.Type == gjson.String {
				buffer = append(append(buffer, key.Raw...), ':')
			}
			buffer = m.appendValue(buffer, child, childContext)
		})
		return append(buffer, value.Raw[0]+2) // ']' or '}'.
	case value.Type == gjson.Number && context.isUserData &&
		(context.isSelected || m.MaskProse(value.Raw) != value.Raw):
		return append(buffer, "null"...)
	case value.Type != gjson.String || context.isStructural:
		return append(buffer, value.Raw...)
	case context.isSelected && namesValue([]byte(value.Str)):
		return appendJSONString(buffer, value, Mask)
	}
	if _, err := time.Parse(time.RFC3339Nano, value.Str); err == nil && !context.isUserData {
		return append(buffer, value.Raw...)
	}
	return appendJSONString(buffer, value, m.maskProse(value.Str, documentPrefix, context.isNote))
}

// appendJSONString keeps the encoding of original if text equals it.
func appendJSONString(buffer []byte, original gjson.Result, text string) []byte {
	if text == original.Str {
		return append(buffer, original.Raw...)
	}
	encodedText, _ := json.Marshal(text) //nolint:errchkjson // A string always encodes.
	return append(buffer, encodedText...)
}
