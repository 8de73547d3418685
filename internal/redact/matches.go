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
	for index := range m.patterns {
		current, rangeCount := &m.patterns[index], len(ranges)
		addressCollector := m.collector
		if m.scope.needsCollectedMatch && addressCollector != nil && !m.isCollectedMatch(current.value) {
			addressCollector = nil // No row of the scope has had the value.
		}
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
				m.collector.HasLongerAddresses = m.collector.HasLongerAddresses || m.overlapsCollectedMatch(string(spelling))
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

// isCollectedMatch reports whether text is a collected match or value, apart from the punctuation around both. A pattern
// such as \S+@\S+ also matches that, and it differs between a row and a sentence.
func (m *Masker) isCollectedMatch(text string) bool {
	return m.collectedMatches.hasValue(text) || m.collectedValues.hasValue(text) || m.trimmedMatches.hasValue(trimPunctuation(text))
}

func trimPunctuation(text string) string {
	return strings.TrimFunc(text, func(character rune) bool {
		return unicode.IsPunct(character) || unicode.IsSymbol(character) || unicode.IsSpace(character)
	})
}

// overlapsCollectedMatch reports whether text contains a collected match or value, or is whole words of one. It can then
// be a copy, or another value.
func (m *Masker) overlapsCollectedMatch(text string) bool {
	folded := foldText(text)
	for start := range len(folded) {
		if end := m.trimmedMatches.findEnd(folded, start); end > start && !isInsideWord(folded, start) {
			return true
		}
	}
	return m.isPartOfValue(trimPunctuation(text))
}

// isPartOfValue reports whether text is inside a collected value or match, without dividing a word, and is no short number.
func (m *Masker) isPartOfValue(text string) bool {
	const maxOccurrenceCount = 1024
	if m.getPartIndex == nil || !isQuotable(text) || isShortNumber(text) {
		return false
	}
	index := m.getPartIndex()
	return slices.ContainsFunc(index.Lookup([]byte(foldText(text)), maxOccurrenceCount), func(start int) bool {
		return !isInsideWord(index.Bytes(), start) && !isInsideWord(index.Bytes(), start+len(text))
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
