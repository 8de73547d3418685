package kernel

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestContainsSubstringEqualsContains(t *testing.T) {
	characters := rapid.SampledFrom([]byte{'a', 'a', 'b', '`', 0, 0xe1})
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.SliceOfN(characters, rapid.IntRange(0, 200).Draw(t, "length"), 200).Draw(t, "text")
		for range 50 {
			start := rapid.IntRange(0, len(text)).Draw(t, "start")
			substring := bytes.Clone(text[start:min(len(text), start+rapid.IntRange(0, 20).Draw(t, "substring_length"))])
			substring = append(substring, rapid.SliceOfN(characters, 0, 1).Draw(t, "suffix")...)
			if expected := bytes.Contains(text, substring); containsSubstring(text, substring) != expected {
				t.Fatalf("text=%q substring=%q: contains=%t, expected %t", text, substring, !expected, expected)
			}
		}
	})
}
