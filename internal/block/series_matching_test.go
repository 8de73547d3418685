package block

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestRankEntriesAgreesWithComparisonSort(t *testing.T) {
	piece := rapid.SampledFrom([]string{"\x00", "\x00\x00\x00", "a", "abcd", "\xff", strings.Repeat("p", 600)})
	entry := rapid.Map(rapid.SliceOfN(piece, 0, 7), func(pieces []string) string { return strings.Join(pieces, "") })
	rapid.Check(t, func(t *rapid.T) {
		entries := rapid.SliceOfN(entry, rapid.IntRange(0, 200).Draw(t, "min_count"), 200).Draw(t, "entries")
		var dictionary Dictionary
		for _, text := range entries {
			dictionary.Append([]byte(text))
		}
		expected := slices.Compact(slices.Sorted(slices.Values(entries)))
		ranks, rankCount := dictionary.RankEntries()
		for code, text := range entries {
			if rankCount != len(expected) || expected[ranks[code]] != text {
				t.Fatalf("code=%d has rank=%d of %d, expected %d of %d",
					code, ranks[code], rankCount, slices.Index(expected, text), len(expected))
			}
		}
	})
}

func TestSchemaMatcherAcceptsOnlyEqualSchemas(t *testing.T) {
	encode := func(name string, attributes ...Attribute) []byte {
		return (&Series{Name: name, Attributes: attributes}).Encode()
	}
	series := [][]byte{encode("a"), encode("b")}
	values := []Value{NewString(""), NewString("x"), NewString("yz"), NewString(strings.Repeat("x", 130)), NewBool(true)}
	for _, value := range values {
		for _, key := range []string{"k", "l", "kk"} {
			attribute := Attribute{key, value}
			series = append(series, encode("a", attribute), encode("b", attribute),
				encode("a", attribute, Attribute{"z", NewString("x")}))
		}
	}
	for _, first := range series {
		for _, second := range series {
			if NewSchemaMatcher(first).Matches(second) &&
				!bytes.Equal(AppendSchemaKey(nil, first), AppendSchemaKey(nil, second)) {
				t.Errorf("series=%q matches %q", first, second)
			}
		}
	}
	first, second := encode("a", Attribute{"k", values[1]}), encode("a", Attribute{"k", values[2]})
	if !NewSchemaMatcher(first).Matches(second) || (SchemaMatcher{}).Matches(second) {
		t.Errorf("series=%q does not match %q, or matches the zero value", second, first)
	}
}
