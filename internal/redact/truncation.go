package redact

import (
	"bytes"
	"regexp"
	"regexp/syntax"
	"unicode/utf8"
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

// measureValuePrefix returns the length of the longest suffix of text with which a selected value can start.
func (m *Masker) measureValuePrefix(text []byte) (length int) {
	appliesRules := !m.scope.needsCollectedMatch
	for index := 0; appliesRules && index < len(m.patterns); index++ {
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
