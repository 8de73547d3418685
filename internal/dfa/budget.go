package dfa

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
)

// The limits on all regular expressions of one request. Parsing and compiling cannot be interrupted.
const (
	maxPatternBytes = 256 << 10
	// maxRepeatedSize bounds the characters and operators that counted repetitions, such as x{100}, add.
	maxRepeatedSize = 10_000
	// maxUnicodeClassCount bounds the classes that each take kilobytes or, without case, milliseconds to parse.
	maxUnicodeClassCount = 100
)

var unicodeClassPattern = regexp.MustCompile(`\\[pP]|-(\\x\{|[^\x00-\x7f])[^|\]]*\]`)

// Budget limits the size of the regular expressions of one request. The zero value is ready to use.
type Budget struct{ patternBytes, repeatedSize, unicodeClassCount int }

// Add returns an error if pattern exceeds the budget. It leaves a syntax error to the caller's compilation.
func (b *Budget) Add(pattern string) error {
	b.patternBytes += len(pattern)
	if b.patternBytes > maxPatternBytes {
		return fmt.Errorf("the regular expressions have more than limit_bytes=%d", maxPatternBytes)
	}
	if strings.ContainsAny(pattern, `\[`) {
		b.unicodeClassCount += len(unicodeClassPattern.FindAllStringIndex(pattern, maxUnicodeClassCount+1))
	}
	if b.unicodeClassCount > maxUnicodeClassCount {
		return fmt.Errorf("the regular expressions have more than %d Unicode classes and ranges", maxUnicodeClassCount)
	}
	if !strings.Contains(pattern, "{") {
		return nil
	}
	if syntaxTree, err := syntax.Parse(pattern, syntax.Perl); err == nil {
		b.addRepetitions(syntaxTree)
	}
	if b.repeatedSize > maxRepeatedSize {
		return fmt.Errorf("the counted repetitions of the regular expressions expand to size=%d, above the limit of %d",
			b.repeatedSize, maxRepeatedSize)
	}
	return nil
}

// GetSize returns the approximate number of instructions of the expressions.
func (b *Budget) GetSize() int { return b.patternBytes + b.repeatedSize }

// EstimateMemoryBytes returns the approximate memory of the compiled expressions.
func (b *Budget) EstimateMemoryBytes() int64 {
	const bytesPerInstruction = 128
	return int64(b.GetSize()) * bytesPerInstruction
}

// addRepetitions returns the expanded size of node.
func (b *Budget) addRepetitions(node *syntax.Regexp) int {
	size := 1
	if node.Op == syntax.OpLiteral {
		size = len(node.Rune)
	}
	for _, child := range node.Sub {
		size += b.addRepetitions(child)
	}
	if node.Op == syntax.OpRepeat {
		addedSize := (size - 1) * (max(node.Min, node.Max, 1) - 1)
		b.repeatedSize += addedSize
		size += addedSize
	}
	return size
}
