package redact

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// maxLayerDepth bounds the encodings within each other, such as a URL in JSON in a JSON string.
const maxLayerDepth = 6

// layer is a text, or the decoded form of a part of one.
type layer struct {
	text   []byte
	parent *layer
	start  int // Of the encoded form, in parent.text.
	// offsets has the distance from start of each byte of text, and of its end. It is nil if nothing was decoded.
	offsets []int32
	quote   string // The spelling, in the outermost layer, of a quotation mark of this one.
	depth   int
}

func newLayer(text []byte) *layer { return &layer{text: text, quote: `"`} }

// locate returns the bytes of the outermost layer that encode current.
func (l *layer) locate(current byteRange) byteRange {
	for ; l.parent != nil; l = l.parent {
		if l.offsets != nil {
			current = byteRange{int(l.offsets[current.start]), int(l.offsets[current.end])}
		}
		current = byteRange{l.start + current.start, l.start + current.end}
	}
	return current
}

// decodeBackslashes returns the layer of the content of a quoted string, or of a literal regular expression.
func (l *layer) decodeBackslashes(content byteRange) *layer {
	result := l.decode(content, `\`, appendBackslashEscape)
	if result.quote = l.quote; strings.HasSuffix(l.quote, `"`) {
		result.quote = strings.Repeat(`\`, len(l.quote)) + l.quote
	}
	return result
}

// decodePercents returns the layer of a part of a URL or of a form.
func (l *layer) decodePercents(content byteRange) *layer {
	result := l.decode(content, "%+", appendPercentEscape)
	if result.quote = "%22"; l.quote[0] == '%' {
		result.quote = "%25" + l.quote[1:]
	}
	return result
}

// decodeDoubledQuotes returns the layer of a quoted field of CSV.
func (l *layer) decodeDoubledQuotes(content byteRange) *layer {
	result := l.decode(content, `"`, func(buffer, text []byte) ([]byte, int) {
		if bytes.HasPrefix(text, []byte(`""`)) {
			return append(buffer, '"'), 2
		}
		return append(buffer, text[0]), 1
	})
	result.quote = l.quote + l.quote
	return result
}

// decode calls appendNext, which returns the number of bytes that it has read, unless content lacks all escapeBytes.
func (l *layer) decode(content byteRange, escapeBytes string, appendNext func(buffer, text []byte) ([]byte, int)) *layer {
	source := l.text[content.start:content.end]
	result := &layer{text: source, parent: l, start: content.start, depth: l.depth + 1}
	if !bytes.ContainsAny(source, escapeBytes) {
		return result
	}
	result.text, result.offsets = make([]byte, 0, len(source)), make([]int32, 0, len(source)+1)
	for offset := 0; offset < len(source); {
		text, length := appendNext(result.text, source[offset:])
		for len(result.offsets) < len(text) {
			result.offsets = append(result.offsets, int32(offset))
		}
		result.text, offset = text, offset+length
	}
	result.offsets = append(result.offsets, int32(len(source)))
	return result
}

// parseHex returns the value of the digitCount hexadecimal digits that follow prefix at the start of text.
func parseHex(text []byte, prefix string, digitCount int) (value rune, isValid bool) {
	if len(text) < len(prefix)+digitCount || string(text[:len(prefix)]) != prefix {
		return 0, false
	}
	number, err := strconv.ParseUint(string(text[len(prefix):len(prefix)+digitCount]), 16, 16)
	return rune(number), err == nil
}

func appendBackslashEscape(buffer, text []byte) (_ []byte, length int) {
	if text[0] != '\\' || len(text) == 1 {
		return append(buffer, text[0]), 1
	}
	if index := strings.IndexByte("bfnrt", text[1]); index >= 0 {
		return append(buffer, "\b\f\n\r\t"[index]), 2
	}
	if value, isValid := parseHex(text, `\x`, 2); isValid {
		return append(buffer, byte(value)), 4
	}
	if value, isValid := parseHex(text, `\u`, 4); isValid {
		if low, isValid := parseHex(text[6:], `\u`, 4); isValid && utf16.DecodeRune(value, low) != utf8.RuneError {
			return utf8.AppendRune(buffer, utf16.DecodeRune(value, low)), 12
		}
		return utf8.AppendRune(buffer, value), 6
	}
	if isAlphanumeric(text[1]) {
		return append(buffer, '\\'), 1
	}
	return append(buffer, text[1]), 2
}

func appendPercentEscape(buffer, text []byte) (_ []byte, length int) {
	if value, isValid := parseHex(text, "%", 2); isValid {
		return append(buffer, byte(value)), 3
	}
	if text[0] == '+' {
		return append(buffer, ' '), 1
	}
	return append(buffer, text[0]), 1
}
