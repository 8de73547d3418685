package kernel

import (
	"bytes"
	"context"
	"regexp"
	"regexp/syntax"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/dfa"
)

// Regex decides whether text contains a match of an RE2 expression. It is safe for concurrent use.
type Regex struct {
	requiredStrings [][]byte              // Literals that every match contains, longest first.
	getAutomaton    func() *dfa.Automaton // Returns nil if the automaton would be too large.
	fallback        *regexp.Regexp
	size            int // The instructions that fallback can run for each byte.
}

// CompileRegex validates pattern.
func CompileRegex(pattern string) (*Regex, error) {
	var budget dfa.Budget
	if err := budget.Add(pattern); err != nil {
		return nil, err
	}
	parsedValue, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	r := &Regex{requiredStrings: appendRequiredStrings(nil, parsedValue),
		getAutomaton: sync.OnceValue(func() *dfa.Automaton { return dfa.Compile(parsedValue) })}
	slices.SortStableFunc(r.requiredStrings, func(a, b []byte) int { return len(b) - len(a) })
	r.size = budget.GetSize()
	r.fallback, err = regexp.Compile(pattern)
	return r, err
}

// ReserveRegexMemory accounts for sizeBytes of compiled expressions until release is called, which it must be after an
// error too. They do not count toward the limit of the request, so the only error is CodeRateLimited.
func ReserveRegexMemory(ctx context.Context, sizeBytes int64) (release func(), err error) {
	memory := admission.NewWorkingAccount(ctx)
	return memory.Close, memory.Reserve(min(sizeBytes, admission.GetRequestLimit(ctx)/4))
}

// Match reports whether text contains a match. Without an automaton, it calls admission.YieldOrAbort.
func (r *Regex) Match(ctx context.Context, text []byte) bool {
	for _, requiredText := range r.requiredStrings {
		if !bytes.Contains(text, requiredText) {
			return false
		}
	}
	if automaton := r.getAutomaton(); automaton != nil {
		return automaton.Match(text)
	}
	const maxStepsPerYield = 1 << 20
	admission.YieldOrAbort(ctx)
	if r.size*len(text) > maxStepsPerYield {
		return r.fallback.MatchReader(yieldingReader{ctx, bytes.NewReader(text)})
	}
	return r.fallback.Match(text)
}

// yieldingReader is an io.RuneReader that makes a long match interruptible.
type yieldingReader struct {
	ctx  context.Context
	text *bytes.Reader
}

func (r yieldingReader) ReadRune() (character rune, size int, err error) {
	admission.YieldOrAbort(r.ctx)
	return r.text.ReadRune()
}

func appendRequiredStrings(requiredText [][]byte, node *syntax.Regexp) [][]byte {
	switch {
	case node.Op == syntax.OpLiteral:
		// U+FFFD also matches a byte that is not valid UTF-8.
		if node.Flags&syntax.FoldCase == 0 && !slices.Contains(node.Rune, utf8.RuneError) {
			requiredText = append(requiredText, []byte(string(node.Rune)))
		}
	case node.Op == syntax.OpConcat, node.Op == syntax.OpCapture, node.Op == syntax.OpPlus,
		node.Op == syntax.OpRepeat && node.Min > 0:
		for _, child := range node.Sub {
			requiredText = appendRequiredStrings(requiredText, child)
		}
	}
	return requiredText
}
