package tier

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/redact"
)

// Redaction rules and erasures can change between two attempts of a batch, and the rules of an erasure are deleted at
// its end. Two rows are therefore also the same record if they differ only where one of them has a mask.

// maskPrefix starts redact.Mask, and the masks with a hash.
var maskPrefix = strings.TrimSuffix(redact.Mask, "]")

var hashedMaskPattern = regexp.MustCompile(regexp.QuoteMeta(maskPrefix) + `:[^\]]*\]`)

// isMaskable reports whether a mask can change the values of the column with name.
func isMaskable(name string) bool {
	switch name {
	case block.ColumnOrigin, block.ColumnSeries, block.ColumnExtra, block.ColumnBody, block.ColumnName,
		block.ColumnStatusMessage, block.ColumnSeverityText:
		return true
	}
	return strings.HasPrefix(name, block.AttributePrefix)
}

func hasMask(data []byte) bool { return bytes.Contains(data, []byte(maskPrefix)) }

// hasMaskedValue reports whether a name or a value of rows has a mask.
func hasMaskedValue(rows *block.Block) bool {
	return slices.ContainsFunc(rows.Columns, func(column block.Column) bool {
		for code := range uint32(column.Dictionary.Len()) {
			if hasMask(column.Dictionary.Get(code)) {
				return true
			}
		}
		return strings.Contains(column.Name, maskPrefix)
	})
}

// maskableTexts has the texts of a row or an origin that a mask can change, by a name that is unique in it.
type maskableTexts map[string]string

func (t maskableTexts) addValue(name string, value block.Value) {
	if t[name] = string(value.Bytes); value.Type != block.Bytes {
		t[name] = string(value.AppendText(nil))
	}
}

func (t maskableTexts) addAttributes(prefix string, attributes []block.Attribute) {
	for _, attribute := range attributes {
		t.addValue(prefix+attribute.Key, attribute.Value)
	}
}

func (t maskableTexts) addOrigin(origin *block.Origin) maskableTexts {
	t["service"] = origin.Service
	t["resource_url"], t["scope_url"] = origin.ResourceSchemaURL, origin.ScopeSchemaURL
	t["scope_name"], t["scope_version"] = origin.ScopeName, origin.ScopeVersion
	t.addAttributes("resource.", origin.Attributes)
	t.addAttributes("scope.", origin.ScopeAttributes)
	return t
}

// listMaskableTexts returns the texts of each of rows.
func listMaskableTexts(rows *block.Block) []maskableTexts {
	texts := make([]maskableTexts, rows.RowCount)
	for row := range texts {
		texts[row] = maskableTexts{block.ColumnExtra: ""}.addOrigin(rows.GetOrigin(row))
	}
	for index := range rows.Columns {
		column := &rows.Columns[index]
		for valueIndex := 0; isMaskable(column.Name) && valueIndex < column.Len(); valueIndex++ {
			switch rowTexts, value := texts[column.GetRow(valueIndex)], column.GetValue(valueIndex); column.Name {
			case block.ColumnOrigin:
			case block.ColumnSeries:
				series := block.ParseSeries(value.Bytes)
				rowTexts["metric"], rowTexts["unit"], rowTexts["description"] = series.Name, series.Unit, series.Description
				rowTexts.addAttributes("series.", series.Attributes)
			default:
				rowTexts.addValue(column.Name, value)
			}
		}
	}
	return texts
}

// removeHashes returns t with redact.Mask for each mask with a hash, so that it can equal one with the hash of another key.
func (t maskableTexts) removeHashes() maskableTexts {
	texts := make(maskableTexts, len(t))
	for name, text := range t {
		texts[name] = hashedMaskPattern.ReplaceAllLiteralString(text, redact.Mask)
	}
	return texts
}

// hasMask reports whether a name or a text has one.
func (t maskableTexts) hasMask() bool {
	for name, text := range t {
		if strings.Contains(name, maskPrefix) || strings.Contains(text, maskPrefix) {
			return true
		}
	}
	return false
}

// canEqual reports whether t and other can have been equal before they were masked.
func (t maskableTexts) canEqual(other maskableTexts) bool {
	for name, text := range t {
		otherText, exists := other[name]
		switch {
		case name == block.ColumnExtra: // Its encoding has lengths, and depends on the decoder version.
		case exists && canTextsEqual(text, otherText):
		case exists || !other.hasRenamedText(name, text):
			return false
		}
	}
	return len(t) == len(other)
}

// hasRenamedText reports whether t has text under a name that differs from name only by masks.
func (t maskableTexts) hasRenamedText(name, text string) bool {
	for otherName, otherText := range t {
		if canTextsEqual(name, otherName) && canTextsEqual(text, otherText) {
			return true
		}
	}
	return false
}

// canTextsEqual compares the bytes before the first mask and after the last. Texts with the same masked positions were
// masked alike, so they differ in a hash or between their masks.
func canTextsEqual(left, right string) bool {
	if left == right {
		return true
	}
	leftCount, rightCount := strings.Count(left, maskPrefix), strings.Count(right, maskPrefix)
	if leftCount == 0 && rightCount == 0 {
		return false
	}
	leftPrefix, leftSuffix := splitAroundMasks(left)
	rightPrefix, rightSuffix := splitAroundMasks(right)
	if leftCount == rightCount && leftPrefix == rightPrefix && leftSuffix == rightSuffix {
		// Only one can have a hash, if an erasure has masked what a rule masks in the other.
		return strings.Count(left, redact.Mask) != strings.Count(right, redact.Mask)
	}
	return (leftCount > 0 && strings.HasPrefix(rightPrefix, leftPrefix) ||
		rightCount > 0 && strings.HasPrefix(leftPrefix, rightPrefix)) &&
		(leftCount > 0 && strings.HasSuffix(rightSuffix, leftSuffix) ||
			rightCount > 0 && strings.HasSuffix(leftSuffix, rightSuffix))
}

// splitAroundMasks omits the quotes that a mask adds in JSON. It returns text twice if that has no mask.
func splitAroundMasks(text string) (prefix, suffix string) {
	const quotes = `"\`
	prefix, _, exists := strings.Cut(text, maskPrefix)
	if !exists {
		return text, text
	}
	_, suffix, _ = strings.Cut(text[strings.LastIndex(text, maskPrefix):], "]")
	return strings.TrimRight(prefix, quotes), strings.TrimLeft(suffix, quotes)
}
