package logbody

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logtemplate"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

var linesPath = flag.String("lines", "", "file with the log lines that BenchmarkLines encodes")

func buildColumn(lines []string) *block.Column {
	column := &block.Column{Type: block.String}
	for _, line := range lines {
		column.Codes = append(column.Codes, column.Dictionary.Append([]byte(line)))
	}
	return column
}

func parseEncoded(data []byte, bodyCount int) (*Bodies, error) {
	reader := wire.NewReader(data)
	return Parse(&reader, bodyCount)
}

// wordPatterns reach each kind of slot and its boundaries.
var wordPatterns = []string{
	`[0-9]{1,3}`, `[1-9][0-9]{0,6}`, `0[0-9]{2}`, `[0-9]{17,20}`, `[0-9a-f]{4}`, `[0-9a-f]{11}`,
	`[0-9A-F]{12}`, `id_[0-9a-f]{10}`,
	`[0-9]{7,9}`, `x[0-9]{6,8}`, `[0-9a-f]{8}`, `x[0-9]{0,2}`, `GET|POST|ab`, `[a-c_]{1,3}`, `[a-zA-Z0-9_]{7,40}`,
	`constant`,
}

// drawLines returns lines from a few statements, so that templates form, widen and conflict.
func drawLines(t *rapid.T) []string {
	delimiters := rapid.SampledFrom([]string{
		" ", "=", ", ", "-", "", "\x00", "\xe0\xa4", "\n\t", `": "`, " ............... ",
	})
	statements := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *rapid.Generator[string] {
		patterns := rapid.SliceOfN(rapid.SampledFrom(wordPatterns), 0, 5).Draw(t, "patterns")
		separators := rapid.SliceOfN(delimiters, len(patterns)+1, len(patterns)+1).Draw(t, "separators")
		return rapid.Custom(func(t *rapid.T) string {
			var line strings.Builder
			for index, pattern := range patterns {
				line.WriteString(separators[index] + rapid.StringMatching(pattern).Draw(t, "word"))
			}
			return line.String() + rapid.SampledFrom(separators[len(patterns):]).Draw(t, "suffix")
		})
	}), 1, 3).Draw(t, "statements")
	return rapid.SliceOfN(rapid.OneOf(statements...), rapid.IntRange(1, 50).Draw(t, "line_count"), 80).Draw(t, "lines")
}

func TestRebuildAndSearchEqualThePlainText(t *testing.T) {
	var encoder Encoder
	rapid.Check(t, func(t *rapid.T) {
		lines := drawLines(t)
		hints := rapid.SliceOfN(rapid.SampledFrom([]uint32{0, 0, 0, 1}), len(lines), len(lines)).Draw(t, "hints")
		checkEncoding(t, encoder.Append(nil, buildColumn(lines), hints, 2), lines, &encoder.Tokens)
	})
}

func checkEncoding(t *rapid.T, data []byte, lines []string, tokens *Tokens) {
	bodies, err := parseEncoded(data, len(lines))
	if err != nil {
		t.Fatal(err)
	}
	if expectedBytes := len(strings.Join(lines, "")); bodies.textBytes != expectedBytes {
		t.Fatalf("text_bytes=%d, expected %d", bodies.textBytes, expectedBytes)
	}
	for range 40 {
		substring := rapid.SampledFrom(lines).Draw(t, "line")
		substring = substring[rapid.IntRange(0, len(substring)).Draw(t, "start"):]
		substring = substring[:rapid.IntRange(0, len(substring)).Draw(t, "end")] +
			rapid.SampledFrom([]string{"", "", "", "0", " "}).Draw(t, "suffix")
		checkSearch(t, bodies, lines, substring, tokens)
	}
	rebuilt, codes, err := bodies.Rebuild(block.GetRowSequence(len(lines)))
	if err != nil {
		t.Fatal(err)
	}
	for index, line := range lines {
		if actual := string(rebuilt.Get(codes[index])); actual != line {
			t.Fatalf("line=%d is %q, expected %q", index, actual, line)
		}
	}
}

func TestMergeKeepsTheReferencedBodies(t *testing.T) {
	checkMerges(t, func(t *rapid.T) (lines []string, sourceOfLine []int) {
		lines = drawLines(t)
		return lines, rapid.SliceOfN(rapid.IntRange(0, 3), len(lines), len(lines)).Draw(t, "sources")
	})
}

func TestMergeKeepsNumbersThatSourcesStoreDifferently(t *testing.T) {
	patternFamilies := rapid.SampledFrom([][]string{
		{`[1-9][0-9]{0,3}`, `[0-9]{3}`, `0[0-9]`, `[0-9]`, `[1-9][0-9]{8}`, `[1-9][0-9]{9}`, `007`, `[0-9]{21}`},
		{`[0-9a-f]{4}`, `[0-9]{4}`, `[0-9A-F]{4}`, `[0-9a-f]{3}`, `[0-9a-f]{8}`, `beef|cafe`},
		{`[0-9a-f]{12}`, `[0-9]{12}`, `[0-9A-F]{12}`, `[0-9a-f]{32}`},
	})
	prefixes := rapid.SampledFrom([]string{"", "", "id_", "x", "transaction_"})
	checkMerges(t, func(t *rapid.T) (lines []string, sourceOfLine []int) {
		patterns := rapid.SampledFrom(patternFamilies.Draw(t, "patterns"))
		usedPrefixes := rapid.SampledFrom(rapid.SliceOfN(prefixes, 1, 2).Draw(t, "prefixes"))
		for source := range rapid.IntRange(1, 3).Draw(t, "source_count") {
			words := rapid.StringMatching(usedPrefixes.Draw(t, "prefix") + patterns.Draw(t, "pattern"))
			for _, word := range rapid.SliceOfN(words, rapid.IntRange(1, 12).Draw(t, "count"), 12).Draw(t, "words") {
				lines, sourceOfLine = append(lines, "value="+word+";"), append(sourceOfLine, source)
			}
		}
		return lines, sourceOfLine
	})
}

// checkMerges merges a suffix of the lines of drawSources, from up to four sources.
func checkMerges(t *testing.T, drawSources func(t *rapid.T) (lines []string, sourceOfLine []int)) {
	var encoder Encoder
	rapid.Check(t, func(t *rapid.T) {
		lines, sourceOfLine := drawSources(t)
		references := make([]Reference, len(lines))
		for source := range 4 {
			var sourceLines []string
			for index, line := range lines {
				if sourceOfLine[index] == source {
					references[index].Index, sourceLines = uint32(len(sourceLines)), append(sourceLines, line)
				}
			}
			bodies, err := parseEncoded(encoder.Append(nil, buildColumn(sourceLines), make([]uint32, len(lines)), 1),
				len(sourceLines))
			if err != nil {
				t.Fatal(err)
			}
			for index := range lines {
				if sourceOfLine[index] == source {
					references[index].Source = bodies
				}
			}
		}
		first := rapid.IntRange(0, len(lines)-1).Draw(t, "first_line")
		data, err := encoder.AppendMerged(nil, references[first:], make([]uint32, len(lines)), 1)
		if err != nil {
			t.Fatal(err)
		}
		checkEncoding(t, data, lines[first:], &encoder.Tokens)
	})
}

func checkSearch(t *rapid.T, bodies *Bodies, lines []string, substring string, tokens *Tokens) {
	var expected []uint32
	for index, line := range lines {
		if strings.Contains(line, substring) {
			expected = append(expected, uint32(index))
		}
	}
	actual, err := bodies.Search([]byte(substring), listIndexes(len(lines)))
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("Search(%q) = %v, error=%v, expected %v", substring, actual, err, expected)
	}
	for _, key := range ListSearchKeys([]byte(substring)) {
		if len(expected) > 0 && tokens.MaxLength <= key.MaxTokenLength && !slices.Contains(tokens.Keys, key.Key) {
			t.Fatalf("the tokens lack a key of substring=%q", substring)
		}
	}
}

func TestVariablesTakeTheirBinarySize(t *testing.T) {
	const lineCount, entropyBytes = 2000, 8 + 2 + 0.25
	lines := make([]string, lineCount)
	for index := range lines {
		hash := uint64(index+1) * 0x9e3779b97f4a7c15
		lines[index] = fmt.Sprintf("request id=pay_%016x took %d ms on channel %s",
			hash, hash>>48, []string{"web", "ios", "api", "android"}[hash>>30&3])
	}
	data := new(Encoder).Append(nil, buildColumn(lines), make([]uint32, lineCount), 1)
	if lineBytes := float64(len(data)) / lineCount; lineBytes > 1.05*entropyBytes {
		t.Errorf("bytes_per_line=%.2f, expected about %.2f", lineBytes, entropyBytes)
	}
}

func FuzzParse(f *testing.F) {
	lines := []string{"a 1 ff00 x", "a 22 0b1c y", "a 333 0b1c x", "b", "a 4 ABCD x"}
	f.Add(new(Encoder).Append(nil, buildColumn(lines), make([]uint32, len(lines)), 1), []byte("1 f"))
	f.Fuzz(func(t *testing.T, data, substring []byte) {
		bodies, err := parseEncoded(data, len(lines))
		if err != nil {
			return
		}
		if matches, err := bodies.Search(substring, listIndexes(len(lines))); err == nil && len(matches) > 0 &&
			int(slices.Max(matches)) >= len(lines) {
			t.Errorf("matches=%v exceed body_count=%d", matches, len(lines))
		}
		if mergedData, err := new(Encoder).AppendMerged(nil, []Reference{{bodies, 0}, {bodies, 2}}, []uint32{0, 0},
			1); err == nil && len(mergedData) == 0 {
			t.Error("the merged encoding is empty")
		}
		if rebuilt, _, err := bodies.Rebuild(block.GetRowSequence(len(lines))); err == nil &&
			rebuilt.Len() != len(lines) {
			t.Errorf("rebuilt %d bodies, expected %d", rebuilt.Len(), len(lines))
		}
	})
}

// readLinesFile returns the content and the lines of the -lines file.
func readLinesFile(b *testing.B) (text []byte, lines []string) {
	if *linesPath == "" {
		b.Skip("the -lines flag is not set")
	}
	text, err := os.ReadFile(*linesPath)
	if err != nil {
		b.Fatal(err)
	}
	return text, strings.Split(string(bytes.TrimSpace(text)), "\n")
}

// BenchmarkLines compares the encoding of a file of log lines with zstd alone.
func BenchmarkLines(b *testing.B) {
	text, lines := readLinesFile(b)
	column, hints := buildColumn(lines), make([]uint32, len(lines))
	var templates pack.Interner
	for index, line := range lines {
		hints[index] = templates.Intern(logtemplate.Append(nil, []byte(line)))
	}
	var encoder Encoder
	for name, encode := range map[string]func() []byte{
		"templates": func() []byte { return encoder.Append(nil, column, hints, templates.Dictionary.Len()) },
		"zstd":      func() []byte { return pack.Compress(nil, text) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encode()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(lines)), "ns/line")
			b.ReportMetric(float64(len(encode()))/float64(len(lines)), "bytes/line")
		})
	}
}
