package dfa

import (
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"strings"
	"testing"
)

func generateText(random *rand.Rand, pieces []string, maxCount int) string {
	var text strings.Builder
	for range random.IntN(maxCount + 1) {
		text.WriteString(pieces[random.IntN(len(pieces))])
	}
	return text.String()
}

// checkMatch reports whether pattern is valid and has an automaton.
func checkMatch(t *testing.T, pattern string, texts ...string) bool {
	t.Helper()
	expression, err := regexp.Compile(pattern)
	if err != nil {
		return false
	}
	syntaxTree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		t.Fatal(err)
	}
	automaton := Compile(syntaxTree)
	for _, text := range texts {
		if expected := expression.MatchString(text); automaton != nil && automaton.Match([]byte(text)) != expected {
			t.Fatalf("pattern=%q text=%q: match=%t, expected %t", pattern, text, !expected, expected)
		}
	}
	return automaton != nil
}

func TestMatchEqualsRegexp(t *testing.T) {
	patternPieces := strings.Fields(`a b K k é 1 _ . \d \w \W \s \pL [^a] [a-k] \x{FFFD} \n ^ $ \A \z \b \B * + ? *? ` +
		`{2} {1,3} | ( ) (?i) (?m) (?s) (a|b1) [^\x00-\x{10FFFF}]`)
	textPieces := []string{
		"a", "b", "A", "k", "K", "\u212a", "é", "É", "1", "_", " ", "\n", "\xff", "\xc3", "\ufffd", "\U0010ffff",
	}
	random := rand.New(rand.NewPCG(1, 0))
	compiledCount := 0
	for range 6000 {
		texts := make([]string, 40)
		for index := range texts {
			texts[index] = generateText(random, textPieces, 6)
		}
		if checkMatch(t, generateText(random, patternPieces, 6), texts...) {
			compiledCount++
		}
	}
	if compiledCount < 3000 {
		t.Errorf("compiled_count=%d, expected at least 3000", compiledCount)
	}
}

func TestCompileRefusesLargeAutomata(t *testing.T) {
	for _, pattern := range []string{`a[ab]{30}c`, strings.Repeat(`\pL{1000}`, 3), `(a?){900}(b?){900}c.{9}d`} {
		if checkMatch(t, pattern) {
			t.Errorf("pattern=%q has an automaton, expected none", pattern)
		}
	}
}

func FuzzMatch(f *testing.F) {
	f.Add(`(?i)\btime(d )?out\b|^5\d\d$`, "Timed out")
	f.Fuzz(func(t *testing.T, pattern, text string) { checkMatch(t, pattern, text) })
}
