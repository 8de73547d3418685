package redact

import (
	"bytes"
	"regexp"
	"strconv"
	"unicode"
)

// MaskProse is MaskString for a note, a query or a sentence that the store has written. It also masks the operands of
// conditions on selected keys, the quoted values, and each spelling that the store gives a value.
func (m *Masker) MaskProse(text string) string { return m.maskProse(text, queryPrefix, false) }

// MaskNote is MaskProse for a person's text, which the store has not truncated.
func (m *Masker) MaskNote(text string) string { return m.maskProse(text, queryPrefix, true) }

func (m *Masker) maskProse(text string, rule prefixRule, isUntruncated bool) string {
	if m == nil {
		return text
	}
	proseMasker := *m
	proseMasker.isProse, proseMasker.prefixRule, proseMasker.isUntruncated = true, rule, isUntruncated
	return proseMasker.MaskString(text)
}

var (
	exponentExpression = regexp.MustCompile(`\d\.\d+e\\*\+\d\d`)
	base64Expression   = regexp.MustCompile(`[A-Za-z0-9+/]{8,}`)
)

// appendProseRanges appends the quoted values, and the matches in what the store has escaped, encoded or truncated.
func (m *Masker) appendProseRanges(ranges []byteRange, text []byte) []byteRange {
	ranges = m.appendTruncatedRanges(m.appendQuotedRanges(ranges, text), text)
	current := newLayer(text)
	for _, decode := range []func(*layer, byteRange) *layer{(*layer).decodeBackslashes, (*layer).decodePercents} {
		for range maxLayerDepth {
			decoded := decode(current, byteRange{0, len(current.text)})
			if bytes.Equal(decoded.text, current.text) {
				break
			}
			current = decoded
			for _, match := range m.findDecodedRanges(current.text) {
				ranges = append(ranges, current.locate(match))
			}
		}
	}
	if bytes.Contains(text, []byte("e+")) || bytes.Contains(text, []byte(`e\`)) {
		for _, match := range exponentExpression.FindAllIndex(text, -1) {
			number, _ := strconv.ParseFloat(string(bytes.ReplaceAll(text[match[0]:match[1]], []byte(`\`), nil)), 64)
			if digits := strconv.AppendFloat(nil, number, 'f', -1, 64); m.findDecodedRanges(digits) != nil {
				ranges = append(ranges, byteRange{match[0], match[1]})
			}
		}
	}
	for _, match := range base64Expression.FindAllIndex(text, -1) {
		ranges = m.appendBase64Ranges(ranges, text, byteRange{match[0], match[1]})
	}
	return ranges
}

func (m *Masker) findDecodedRanges(text []byte) []byteRange {
	return m.appendQuotedRanges(m.appendMatchRanges(nil, text), text)
}

// appendBase64Ranges appends the matches in word, if that is a value of the type bytes. Any word decodes to something,
// so a match counts only in a run of printable text.
func (m *Masker) appendBase64Ranges(ranges []byteRange, text []byte, word byteRange) []byteRange {
	const minTextBytes = 12
	decoded := decodeBase64(text[word.start:word.end])
	isUnprintable := func(character rune) bool {
		return character == unicode.ReplacementChar || !unicode.IsPrint(character) && !unicode.IsSpace(character)
	}
	isText := !bytes.ContainsFunc(decoded, isUnprintable)
	if !isText && len(decoded) < minTextBytes {
		return ranges
	}
	for _, match := range m.appendFieldRanges(m.findDecodedRanges(decoded), decoded) {
		start := bytes.LastIndexFunc(decoded[:match.start], isUnprintable) + 1
		if window := decoded[start:max(match.end, min(start+minTextBytes, len(decoded)))]; isText ||
			len(window) >= minTextBytes && !bytes.ContainsFunc(window, isUnprintable) {
			ranges = append(ranges, locateInBase64(text, word.start, match))
		}
	}
	return ranges
}
