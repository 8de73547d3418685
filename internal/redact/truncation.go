package redact

import (
	"bytes"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

const (
	// truncationMark ends each text that the store has shortened. That has at least minTruncatedBytes.
	truncationMark    = "…"
	minTruncatedBytes = 64
	// minPrefixBytes is the length from which the start of a value is masked.
	minPrefixBytes = 4
)

// cardPrefixExpression needs a digit beyond the six that name the issuer.
var cardPrefixExpression = regexp.MustCompile(`^\d{4}(?:[ ._+-]{0,3}\d){3,14}[ ._+-]{0,3}$`)

// appendTruncatedRanges appends the text before each truncationMark that can be the start of a selected value.
func (m *Masker) appendTruncatedRanges(ranges []byteRange, text []byte) []byteRange {
	for offset := 0; !m.isUntruncated; {
		distance := bytes.Index(text[offset:], []byte(truncationMark))
		if distance < 0 {
			break
		}
		end := offset + distance
		start := max(offset, end-MaxQuotedValueBytes)
		if index := bytes.LastIndex(text[start:end], []byte(maskPrefix)); index >= 0 {
			start = min(findMask(text, start+index).end, end)
		}
		if length := m.measureValuePrefix(text[start:end]); length >= minPrefixBytes && end >= minTruncatedBytes {
			ranges = append(ranges, byteRange{end - length, end})
		}
		offset = end + len(truncationMark)
	}
	return ranges
}

// findUnmatchedSuffixes returns the last minTruncatedBytes of each truncated quote in document whose source is there too,
// and has nothing to mask. The document keeps that source, so a mask in the quote would hide nothing.
func (m *Masker) findUnmatchedSuffixes(document gjson.Result) (unmatchedSuffixes []string) {
	var texts, suffixes []string
	visitStrings(document, func(text string) {
		texts = append(texts, text)
		for prefix := range strings.SplitAfterSeq(text, truncationMark) {
			if prefix, isTruncated := strings.CutSuffix(prefix, truncationMark); isTruncated && len(prefix) >= minTruncatedBytes {
				suffixes = append(suffixes, prefix[len(prefix)-minTruncatedBytes:])
			}
		}
	})
	masker := m.WithCollector(nil)
	for _, suffix := range slices.Compact(slices.Sorted(slices.Values(suffixes))) {
		hasSource, hasMatch := false, false
		for index := 0; !hasMatch && index < len(texts); index++ {
			if text := texts[index]; strings.Contains(text, suffix) {
				hasSource = hasSource || !strings.Contains(text, truncationMark)
				hasMatch = masker.maskProse(text, documentPrefix, true) != text
			}
		}
		if hasSource && !hasMatch {
			unmatchedSuffixes = append(unmatchedSuffixes, suffix)
		}
	}
	return unmatchedSuffixes
}

func visitStrings(value gjson.Result, visit func(text string)) {
	if value.Type != gjson.JSON {
		visit(value.Str)
		return
	}
	for _, child := range value.ForEach {
		visitStrings(child, visit)
	}
}

// measureValuePrefix returns the length of the longest suffix of text with which a selected value can start.
func (m *Masker) measureValuePrefix(text []byte) (length int) {
	appliesRules := !m.scope.needsCollectedMatch
	isUnmatched := slices.Contains(m.unmatchedSuffixes, string(text[max(len(text)-minTruncatedBytes, 0):]))
	for index := 0; appliesRules && !isUnmatched && index < len(m.patterns); index++ {
		length = max(length, measureMatchPrefix(m.patterns[index].program, text))
	}
	folded := foldText(text)
	for start := range len(text) - length {
		isCard := appliesRules && m.findsCards && isDigit(text[start]) && (start == 0 || !isDigit(text[start-1])) &&
			cardPrefixExpression.Match(text[start:]) && getCardLengths(text[start:]) != 0
		if rest := folded[start:]; isCard ||
			!isInsideWord(folded, start) &&
				(m.quotedValues.hasPrefix(rest) || m.documentValues.hasPrefix(rest) || m.collectedMatches.hasPrefix(rest)) {
			return len(text) - start
		}
	}
	return length
}

// measureMatchPrefix returns the length of the longest suffix of text that further text can complete to a match of
// program. Package regexp has no partial matches.
func measureMatchPrefix(program *syntax.Prog, text []byte) int {
	type thread struct {
		instruction *syntax.Inst
		start       int
	}
	var threads, nextThreads []thread // By ascending start.
	visitedAt := make([]int, len(program.Inst))
	var addThread func(counter uint32, start, offset int)
	addThread = func(counter uint32, start, offset int) {
		if visitedAt[counter] == offset+1 {
			return
		}
		visitedAt[counter] = offset + 1
		switch instruction := &program.Inst[counter]; instruction.Op {
		case syntax.InstAlt, syntax.InstAltMatch:
			addThread(instruction.Out, start, offset)
			addThread(instruction.Arg, start, offset)
		case syntax.InstCapture, syntax.InstNop, syntax.InstEmptyWidth: // A quote lacks the context of an assertion.
			addThread(instruction.Out, start, offset)
		case syntax.InstMatch, syntax.InstFail:
		default:
			nextThreads = append(nextThreads, thread{instruction, start})
		}
	}
	for offset := 0; offset < len(text); {
		addThread(uint32(program.Start), offset, offset)
		character, length := utf8.DecodeRune(text[offset:])
		threads, nextThreads, offset = nextThreads, threads[:0], offset+length
		for _, current := range threads {
			if current.instruction.MatchRune(character) {
				addThread(current.instruction.Out, current.start, offset)
			}
		}
	}
	if len(nextThreads) == 0 {
		return 0
	}
	return len(text) - nextThreads[0].start
}
