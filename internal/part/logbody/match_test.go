package logbody

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/dfa"
)

func listIndexes(count int) []uint32 { return slices.Clone(block.GetRowSequence(count)) }

// checkMatch compares Match with package regexp, and returns the automaton.
func checkMatch(t rapid.TB, bodies *Bodies, lines []string, pattern string, indexes []uint32) *dfa.Automaton {
	parsedRegexp, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		t.Fatal(err)
	}
	expression, automaton := regexp.MustCompile(pattern), dfa.Compile(parsedRegexp)
	expected := slices.DeleteFunc(slices.Clone(indexes), func(index uint32) bool {
		return !expression.MatchString(lines[index])
	})
	if actual, err := bodies.Match(automaton, indexes); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("Match(%q) = %v, error=%v, expected %v", pattern, actual, err, expected)
	}
	return automaton
}

func TestMatchEqualsRegexp(t *testing.T) {
	pieces := rapid.SampledFrom(
		strings.Fields(`0 1 a b f x id_ GET constant [1-5] \d \d\d \d+ [a-f]+ [A-F] \w \W \W+ .* . = , \s \x{FFFD} ^ ` +
			`$ \b \B | (?i) (?m)`))
	var encoder Encoder
	rapid.Check(t, func(t *rapid.T) {
		lines := drawLines(t)
		bodies, err := parseEncoded(encoder.Append(nil, buildColumn(lines), make([]uint32, len(lines)), 1), len(lines))
		if err != nil {
			t.Fatal(err)
		}
		for range 40 {
			pattern := strings.Join(rapid.SliceOfN(pieces, 0, 5).Draw(t, "pieces"), "")
			checkMatch(t, bodies, lines, pattern,
				listIndexes(len(lines))[rapid.IntRange(0, len(lines)).Draw(t, "first_index"):])
		}
	})
}

// BenchmarkMatch compares the ways to evaluate regular expressions on a file of log lines.
func BenchmarkMatch(b *testing.B) {
	_, lines := readLinesFile(b)
	column := buildColumn(lines)
	data := new(Encoder).Append(nil, column, make([]uint32, len(lines)), 1)
	parse := func() *Bodies {
		bodies, err := parseEncoded(data, len(lines))
		if err != nil {
			b.Fatal(err)
		}
		return bodies
	}
	for _, pattern := range []string{`(?i)error|exception|failed`,
		`\b[45]\d\d\b`, `TraceID: a[0-9a-f]+f `, `[0-9a-f]{8}-[0-9a-f]{4}-4`, `[Oo]rder.*(success|complete)`} {
		automaton := checkMatch(b, parse(), lines, pattern, listIndexes(len(lines)))
		expression := regexp.MustCompile(pattern)
		matchEach := func(match func([]byte) bool) {
			for code := range uint32(len(lines)) {
				match(column.Dictionary.Get(code))
			}
		}
		for name, match := range map[string]func(){
			"regexp":    func() { matchEach(expression.Match) },
			"automaton": func() { matchEach(automaton.Match) },
			"templates": func() {
				if _, err := parse().Match(automaton, listIndexes(len(lines))); err != nil {
					b.Fatal(err)
				}
			},
		} {
			b.Run(pattern+"/"+name, func(b *testing.B) {
				for b.Loop() {
					match()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(lines)), "ns/line")
			})
		}
	}
}
