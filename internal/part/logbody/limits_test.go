package logbody

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
)

func encodeLines(lines []string) []byte {
	return new(Encoder).Append(nil, buildColumn(lines), make([]uint32, len(lines)), 1)
}

// parseAndCompare returns the parsed form of data, which must hold lines, and the bytes that parsing allocated.
func parseAndCompare(t *testing.T, data []byte, lines []string) (*Bodies, uint64) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	bodies, err := parseEncoded(data, len(lines))
	runtime.ReadMemStats(&after)
	if err != nil {
		t.Fatal(err)
	}
	entries, codes, err := bodies.Rebuild(block.GetRowSequence(len(lines)))
	if err != nil {
		t.Fatal(err)
	}
	for index, line := range lines {
		if actual := entries.Get(codes[index]); string(actual) != line {
			t.Fatalf("body=%d is %.80q, expected %.80q", index, actual, line)
		}
	}
	return bodies, after.TotalAlloc - before.TotalAlloc
}

// A search that compares the whole prefix for each byte that it removes does not end within the timeout of the tests.
func TestLongWordsWithACommonPrefix(t *testing.T) {
	const halfBytes = 16 << 20
	prefix := strings.Repeat("x", halfBytes)
	lines := []string{prefix + strings.Repeat("y", halfBytes), prefix + strings.Repeat("z", halfBytes)}
	bodies, _ := parseAndCompare(t, encodeLines(lines), lines)
	if length := len(bodies.templates[0].slots[0].prefix); length != halfBytes {
		t.Errorf("prefix_bytes=%d, expected %d", length, halfBytes)
	}
}

func TestTemplateIsWidenedAFewTimes(t *testing.T) {
	const wordCount, maxExpectedSlots = 500, 64
	lines := make([]string, wordCount)
	for index := range lines { // Each line needs one more slot, which moves the words of all earlier lines.
		lines[index] = strings.Repeat("a ", index) + "b " + strings.Repeat("a ", wordCount-index)
	}
	bodies, _ := parseAndCompare(t, encodeLines(lines), lines)
	for _, stored := range bodies.templates {
		if len(stored.slots) > maxExpectedSlots+1 {
			t.Fatalf("a template has slot_count=%d, expected at most %d", len(stored.slots), maxExpectedSlots+1)
		}
	}
}

// buildNumberLists returns two lists of each length in [firstLength, endLength) that differ in every number.
func buildNumberLists(firstLength, endLength int) (lines []string) {
	for length := firstLength; length < endLength; length++ {
		lines = append(lines, "scores="+strings.Repeat("3,", length), "scores="+strings.Repeat("7,", length))
	}
	return lines
}

func TestNumberListsParseInBoundedMemory(t *testing.T) {
	const sourceCount, lengthsPerSource, maxAllocatedBytes = 20, 50, 40 << 20
	lines := buildNumberLists(0, sourceCount*lengthsPerSource) // 2 MB, with 500,000 differing words.
	var references []Reference
	for sourceLines := range slices.Chunk(lines, 2*lengthsPerSource) {
		source, _ := parseAndCompare(t, encodeLines(sourceLines), sourceLines)
		for index := range sourceLines {
			references = append(references, Reference{source, uint32(index)})
		}
	}
	mergedData, err := new(Encoder).AppendMerged(nil, references, make([]uint32, len(lines)), 1)
	if err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string][]byte{"flushed": encodeLines(lines), "merged": mergedData} {
		bodies, allocatedBytes := parseAndCompare(t, data, lines)
		if allocatedBytes > maxAllocatedBytes {
			t.Errorf("%s: allocated_bytes=%d, expected at most %d", name, allocatedBytes, maxAllocatedBytes)
		}
		indexes, err := bodies.Search([]byte("=7,7,"), slices.Clone(block.GetRowSequence(len(lines))))
		if expected := len(lines)/2 - 2; err != nil || len(indexes) != expected {
			t.Errorf("%s: match_count=%d error=%v, expected %d", name, len(indexes), err, expected)
		}
	}
}
