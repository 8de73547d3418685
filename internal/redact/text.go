package redact

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
)

// Mask replaces a value. In an origin, a series or a key it is "[REDACTED:", hashLetterCount letters and "]" instead.
const Mask = maskPrefix + "]"

const (
	maskPrefix = "[REDACTED"
	// The letters are a to p, so that a hash has no digits. They are 64 bits of an HMAC-SHA-256.
	hashLetterCount = 16
)

// byteRange is bytes [start, end) of a text.
type byteRange struct{ start, end int }

// MaskString is MaskText for a string.
func (m *Masker) MaskString(text string) string {
	if maskedText, isChanged := m.MaskText([]byte(text)); isChanged {
		return string(maskedText)
	}
	return text
}

// MaskText replaces what the rules find with Mask. It returns text itself if they find nothing.
func (m *Masker) MaskText(text []byte) (maskedText []byte, isChanged bool) {
	return m.maskText(text, false)
}

// MaskIdentifier is MaskString with hashes in the masks, so that distinct identifiers stay distinct.
func (m *Masker) MaskIdentifier(text string) string {
	if maskedText, isChanged := m.maskText([]byte(text), true); isChanged {
		return string(maskedText)
	}
	return text
}

// maskText repeats until nothing is found, because a mask changes the context of its neighbors.
func (m *Masker) maskText(text []byte, isIdentifier bool) (maskedText []byte, isChanged bool) {
	const maxPassCount = 8
	for passCount := 0; m != nil; passCount++ {
		ranges := m.findRanges(text)
		if len(ranges) == 0 {
			break
		}
		if passCount == maxPassCount {
			return m.appendMask(nil, text, isIdentifier), true
		}
		text, isChanged = m.replaceRanges(text, ranges, isIdentifier), true
	}
	return text, isChanged
}

// findRanges returns the ascending, disjoint ranges to mask. They exclude the masks that text has.
func (m *Masker) findRanges(text []byte) (ranges []byteRange) {
	if ranges = m.appendFieldRanges(m.appendMatchRanges(nil, text), text); m.isProse {
		ranges = m.appendProseRanges(ranges, text)
	}
	if len(ranges) == 0 {
		return nil
	}
	return subtractMasks(excludeDividedEscapes(mergeRanges(ranges), text), text)
}

// excludeDividedEscapes shrinks the ascending ranges that start or end inside an escape of a JSON string, as a match of
// \w+ does in "\nasha".
func excludeDividedEscapes(ranges []byteRange, text []byte) []byteRange {
	if bytes.IndexByte(text, '\\') < 0 {
		return ranges
	}
	var escapes []byteRange
	scanner := fieldScanner{visitEscape: func(location byteRange) { escapes = append(escapes, location) }}
	if scanner.scan(newLayer(text)); escapes == nil {
		return ranges
	}
	escapes = mergeRanges(escapes)
	findEscape := func(offset int) byteRange {
		index, _ := slices.BinarySearchFunc(escapes, offset, func(escape byteRange, offset int) int {
			return escape.start - offset
		})
		if index > 0 && offset < escapes[index-1].end {
			return escapes[index-1]
		}
		return byteRange{offset, offset}
	}
	for index, current := range ranges {
		ranges[index] = byteRange{findEscape(current.start).end, findEscape(current.end).start}
	}
	return ranges
}

func (m *Masker) appendFieldRanges(ranges []byteRange, text []byte) []byteRange {
	if len(m.attributeKeys) == 0 || !m.isProse && !bytes.ContainsAny(text, `=:%\`) {
		return ranges
	}
	return append(ranges, m.findFieldRanges(text)...)
}

func (m *Masker) newFieldScanner() *fieldScanner {
	return &fieldScanner{keys: m.attributeKeys, prefixRule: m.prefixRule, isProse: m.isProse}
}

func (m *Masker) findFieldRanges(text []byte) (ranges []byteRange) {
	scanner := m.newFieldScanner()
	scanner.visitValue = func(keyIndex int, value []byte, location byteRange) {
		if m.isOutsideResultScope(value) {
			return
		}
		// The operand of a condition need not be a stored value.
		if ranges = append(ranges, location); !m.isProse {
			m.collector.addValue(keyIndex, value)
		}
	}
	scanner.scan(newLayer(text))
	return ranges
}

func (p *pattern) appendRanges(ranges []byteRange, text []byte, collector *ValueCollector) []byteRange {
	if p.automaton != nil && !p.automaton.Match(text) {
		return ranges
	}
	if p.value != "" {
		return p.appendValueRanges(ranges, text, collector)
	}
	for _, match := range p.expression.FindAllSubmatchIndex(text, -1) {
		for _, group := range p.groups {
			start, end := match[2*group], match[2*group+1]
			if start < end && (!p.needsLuhn || passesLuhn(text[start:end])) {
				ranges = append(ranges, byteRange{start, end})
			}
		}
	}
	return ranges
}

func mergeRanges(ranges []byteRange) []byteRange {
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	mergedRanges := ranges[:1]
	for _, next := range ranges[1:] {
		if last := &mergedRanges[len(mergedRanges)-1]; next.start < last.end {
			last.end = max(last.end, next.end)
		} else {
			mergedRanges = append(mergedRanges, next)
		}
	}
	return mergedRanges
}

func subtractMasks(ranges []byteRange, text []byte) (remainingRanges []byteRange) {
	mask := findMask(text, 0)
	for _, current := range ranges {
		for current.start < current.end {
			for mask.end <= current.start {
				mask = findMask(text, mask.end)
			}
			if current.start < mask.start {
				remainingRanges = append(remainingRanges, byteRange{current.start, min(current.end, mask.start)})
			}
			current.start = mask.end
		}
	}
	return remainingRanges
}

// findMask returns the first mask at or after offset, or an empty range at the end of text.
func findMask(text []byte, offset int) byteRange {
	for {
		distance := bytes.Index(text[offset:], []byte(maskPrefix))
		if distance < 0 {
			return byteRange{len(text), len(text)}
		}
		start := offset + distance
		offset = start + len(maskPrefix)
		end := offset
		if rest := text[offset:]; len(rest) > hashLetterCount && rest[0] == ':' &&
			len(bytes.Trim(rest[1:1+hashLetterCount], "abcdefghijklmnop")) == 0 {
			end += 1 + hashLetterCount
		}
		if end < len(text) && text[end] == ']' {
			return byteRange{start, end + 1}
		}
	}
}

// ContainsMask reports whether text has a mask, with or without a hash.
func ContainsMask(text []byte) bool { return findMask(text, 0).start < len(text) }

func isMask(text []byte) bool { return len(text) > 0 && findMask(text, 0) == byteRange{0, len(text)} }

// replaceRanges replaces a whole JSON value that is no string by a string, so that the JSON stays valid.
func (m *Masker) replaceRanges(text []byte, ranges []byteRange, isIdentifier bool) []byte {
	var literals []jsonLiteral
	if !isIdentifier && bytes.ContainsAny(text, `:=[%`) {
		scanner := m.newFieldScanner()
		scanner.visitLiteral = func(literal jsonLiteral) { literals = append(literals, literal) }
		scanner.scan(newLayer(text))
		slices.SortFunc(literals, func(a, b jsonLiteral) int { return cmp.Or(a.start-b.start, b.end-a.end) })
	}
	result, offset := make([]byte, 0, len(text)+len(Mask)), 0
	for _, current := range ranges {
		if current.start = max(current.start, offset); current.start >= current.end {
			continue
		}
		for len(literals) > 0 && (literals[0].end <= current.start || literals[0].start < offset) {
			literals = literals[1:]
		}
		quote := ""
		if len(literals) > 0 && literals[0].start <= current.start && current.end <= literals[0].end {
			current, quote = literals[0].byteRange, literals[0].quote
		}
		result = append(append(result, text[offset:current.start]...), quote...)
		result, offset = append(m.appendMask(result, text[current.start:current.end], isIdentifier), quote...),
			current.end
	}
	return append(result, text[offset:]...)
}

func (m *Masker) appendMask(buffer, value []byte, isIdentifier bool) []byte {
	if !isIdentifier {
		return append(buffer, Mask...)
	}
	hash := hmac.New(sha256.New, m.key)
	hash.Write(value)
	buffer = append(buffer, maskPrefix+":"...)
	for _, hashByte := range hash.Sum(nil)[:hashLetterCount/2] {
		buffer = append(buffer, 'a'+hashByte>>4, 'a'+hashByte&15)
	}
	return append(buffer, ']')
}

// overwriteText masks data of unknown structure with asterisks, which keeps the lengths that it can contain valid.
func (m *Masker) overwriteText(data []byte) (maskedData []byte, isChanged bool) {
	ranges := m.findRanges(data)
	if len(ranges) == 0 {
		return data, false
	}
	maskedData = slices.Clone(data)
	for ; len(ranges) > 0; ranges = m.findRanges(maskedData) {
		hasProgress := false
		for _, current := range ranges {
			for index := current.start; index < current.end; index++ {
				hasProgress, maskedData[index] = hasProgress || maskedData[index] != '*', '*'
			}
		}
		if isChanged = isChanged || hasProgress; !hasProgress {
			break
		}
	}
	return maskedData, isChanged
}
