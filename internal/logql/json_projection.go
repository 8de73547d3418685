package logql

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// jsonProjection keeps the members that a JSON parser can use, and those that can make a body invalid.
type jsonProjection struct {
	keys     keySet
	hasPaths bool // keys then has the first element of each path.
}

func newJSONProjection(parser *syntax.JSONParser, fieldDemand *demand) *jsonProjection {
	p := &jsonProjection{hasPaths: len(parser.Paths) > 0}
	if !p.hasPaths {
		p.keys = newDemandedKeys(fieldDemand)
	}
	for _, extraction := range parser.Paths {
		match := pathElementPattern.FindStringSubmatch(extraction.Value) // compileJSONParser has checked the path.
		p.keys.names = append(p.keys.names, normalizeName(match[1]+match[2]+match[3]))
	}
	return p
}

func (p *jsonProjection) appendRanges(ranges []logbody.TextRange, example *logbody.Example) []logbody.TextRange {
	text, start := example.Text, skipSpaces(example.Text, 0)
	if p.hasPaths && start < len(text) && text[start] == '[' {
		return append(ranges, logbody.TextRange{End: len(text)})
	}
	if start == len(text) || text[start] != '{' {
		return ranges
	}
	// Above maxParsedFields, a removed member would change which others are parsed.
	if len(text) > maxRecursiveJSONBytes || bytes.Count(text, []byte(":")) > maxParsedFields ||
		!gjson.Valid(unsafe.String(&text[0], len(text))) {
		return append(ranges, logbody.TextRange{End: len(text)})
	}
	var prefixBuffer [64]byte
	ranges, _ = p.appendObject(ranges, example, start, prefixBuffer[:0])
	return ranges
}

// appendObject appends the braces and the kept members of the valid object at offset, and returns its end. prefix is
// the keys of the enclosing objects, each followed by "_".
func (p *jsonProjection) appendObject(
	ranges []logbody.TextRange, example *logbody.Example, offset int, prefix []byte,
) (_ []logbody.TextRange, end int) {
	text := example.Text
	ranges = append(ranges, logbody.TextRange{Start: offset, End: offset + 1})
	for emptyLength := len(ranges); text[offset] != '}'; {
		keyStart := skipSpaces(text, offset+1)
		if text[keyStart] == '}' {
			offset = keyStart
			break
		}
		member := logbody.TextRange{Start: offset} // With the comma before it, unless it is the first that is kept.
		if len(ranges) == emptyLength {
			member.Start = keyStart
		}
		keyEnd, _ := skipQuoted(text, keyStart)
		valueStart := skipSpaces(text, skipSpaces(text, keyEnd)+1)
		key, isObject := text[keyStart+1:keyEnd-1], text[valueStart] == '{'
		if len(prefix) > 0 {
			key = append(prefix, key...)
		}
		isKeyVariable := example.HasSlot(keyStart, keyEnd)
		isNamed := isKeyVariable || p.keys.mayContain(key, isObject && !p.hasPaths)
		if isNamed && isObject && !isKeyVariable && !p.hasPaths && 0 < len(key) && len(key) < maxNameBytes {
			member.End = valueStart
			ranges, member.End = p.appendObject(append(ranges, member), example, valueStart,
				append(append(prefix, text[keyStart+1:keyEnd-1]...), '_'))
		} else if member.End = skipJSONValue(text, valueStart); isNamed || !isAlwaysValid(example, valueStart, member.End) {
			ranges = append(ranges, member)
		}
		offset = skipSpaces(text, member.End)
	}
	return append(ranges, logbody.TextRange{Start: offset, End: offset + 1}), offset + 1
}

// skipJSONValue returns the offset of the comma or brace that follows the valid value at offset.
func skipJSONValue(text []byte, offset int) int {
	for depth := 0; ; {
		switch text[offset] {
		case '"':
			offset, _ = skipQuoted(text, offset)
			continue
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		}
		if depth < 0 || depth == 0 && text[offset] == ',' {
			return offset
		}
		offset++
	}
}

// isAlwaysValid reports whether the valid JSON value in [start, end) of example is valid in all its bodies.
func isAlwaysValid(example *logbody.Example, start, end int) bool {
	text, offset := example.Text, start
	index, _ := slices.BinarySearch(example.SlotOffsets, start)
	for ; index < len(example.SlotOffsets) && example.SlotOffsets[index] < end; index++ {
		slotOffset := example.SlotOffsets[index]
		for offset < slotOffset {
			if offset++; text[offset-1] == '"' {
				offset, _ = skipQuoted(text, offset-1)
			}
		}
		isInString, previous := offset > slotOffset, text[slotOffset-1]
		if previous == '\\' ||
			!isInString && (!example.HasOnlyDigits(index) || previous != '.' && example.MayHaveLeadingZero(index)) {
			return false
		}
	}
	return true
}
