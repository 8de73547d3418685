package redact

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// A pattern also matches the data of other services and times. An erasure therefore collects each match that it masks
// in a row, and derived data that can come from outside its scope loses only those.

// appendMatchRanges appends what the rules other than those of attributes find.
func (m *Masker) appendMatchRanges(ranges []byteRange, text []byte) []byteRange {
	if rangeCount := len(ranges); m.findsCards && len(text) >= minCardDigitCount {
		ranges = m.selectMatches(appendEncodedCardRanges(appendCardRanges(ranges, text), text), rangeCount, text, normalizeCard)
	}
	addressCollector := m.collector
	if m.scope.needsCollectedMatch { // A longer address that is from the scope is in its rows too.
		addressCollector = nil
	}
	for index := range m.patterns {
		current, rangeCount := &m.patterns[index], len(ranges)
		ranges = m.selectMatches(current.appendRanges(ranges, text, addressCollector), rangeCount, text, current.normalizeMatch)
		if m.collector == nil || len(ranges) == rangeCount {
			continue
		}
		if m.collector.MatchedRules |= 1 << current.ruleIndex; current.needsContext && current.value == "" && !m.isProse {
			m.collector.addRanges(text, ranges[rangeCount:])
		}
	}
	return ranges
}

// selectMatches collects or filters the ranges from firstIndex on. normalize gives the spellings of a value one text.
func (m *Masker) selectMatches(ranges []byteRange, firstIndex int, text []byte, normalize func([]byte) string) []byteRange {
	if m.scope.needsCollectedMatch {
		return ranges[:firstIndex+len(slices.DeleteFunc(ranges[firstIndex:], func(match byteRange) bool {
			spelling := text[match.start:match.end]
			isKept := !m.isCollectedMatch(string(spelling)) && !m.isCollectedMatch(normalize(spelling)) &&
				subtractMasks([]byteRange{match}, text) != nil
			if isKept && m.collector != nil {
				m.collector.HasKeptMatches = true
			}
			return isKept
		}))]
	}
	if m.collector != nil && !m.isProse {
		for _, match := range ranges[firstIndex:] {
			if spelling := text[match.start:match.end]; !bytes.Contains(spelling, []byte(maskPrefix)) {
				m.collector.add(AttributeValue{Kind: KindMatch, Text: string(spelling)})
				m.collector.add(AttributeValue{Kind: KindMatch, Text: normalize(spelling)})
			}
		}
	}
	return ranges
}

// isCollectedMatch reports whether text is a collected match, contains one or is inside one. A pattern such as \S+@\S+
// also matches the punctuation around a value, which differs between a row and a sentence.
func (m *Masker) isCollectedMatch(text string) bool {
	if m.collectedMatches.hasValue(text) || m.collectedValues.hasValue(text) {
		return true
	}
	folded := foldText(text)
	for start := range len(folded) {
		for _, values := range [...]valueSet{m.collectedMatches, m.collectedValues} {
			if end := values.findEnd(folded, start); end > start && !isShortNumber(folded[start:end]) &&
				!isInsideToken([]byte(folded), start) && !isInsideToken([]byte(folded), end) {
				return true
			}
		}
	}
	return m.isPartOfValue(strings.TrimFunc(text, unicode.IsPunct), isInsideToken)
}

// isInsideToken is isInsideWord for words that one character of punctuation can join, as in k.ravi.
func isInsideToken(text []byte, offset int) bool {
	isJoint := func(index int) bool {
		return index > 0 && index+1 < len(text) && strings.IndexByte("._+-@", text[index]) >= 0 &&
			isAlphanumeric(text[index-1]) && isAlphanumeric(text[index+1])
	}
	return isInsideWord(text, offset) || isJoint(offset-1) || isJoint(offset)
}

// isPartOfValue reports whether text is inside a collected value or match, without dividing it, and is no short number.
func (m *Masker) isPartOfValue(text string, divides func(value []byte, offset int) bool) bool {
	const maxOccurrenceCount = 1024
	if m.getPartIndex == nil || !isQuotable(text) || isShortNumber(text) {
		return false
	}
	index := m.getPartIndex()
	return slices.ContainsFunc(index.Lookup([]byte(foldText(text)), maxOccurrenceCount), func(start int) bool {
		return !divides(index.Bytes(), start) && !divides(index.Bytes(), start+len(text))
	})
}

func (p *pattern) normalizeMatch(match []byte) string {
	if p.value != "" {
		return p.value
	}
	return string(match)
}

// normalizeCard returns the digits of a card number with separators, with an exponent or in base64, or else match.
func normalizeCard(match []byte) string {
	if digits := extractDigits(string(match)); digits != "" {
		return digits
	}
	if number, err := strconv.ParseFloat(string(match), 64); err == nil {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	decoded := decodeBase64(bytes.TrimRight(match, "="))
	if cards := appendCardRanges(nil, decoded); len(cards) > 0 {
		return normalizeCard(decoded[cards[0].start:cards[0].end])
	}
	return string(match)
}
