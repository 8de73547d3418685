package block_test

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// drawRows returns rows with dense, sparse and very sparse columns of every type.
func drawRows(t *rapid.T) []blocktest.Row {
	values := []any{1, -2.5, true, "", "text", []byte{0}, nil, []any{1}, []int64{}, []int64{3, 4}}
	rows := make([]blocktest.Row, rapid.IntRange(1, 200).Draw(t, "row count"))
	for index := range rows {
		rows[index] = blocktest.Row{
			"time":    rapid.IntRange(0, 5).Draw(t, "time"),
			"service": rapid.SampledFrom([]string{"b", "aa", "c"}).Draw(t, "service"),
			"name":    rapid.SampledFrom([]string{"x", "y"}).Draw(t, "name"), "index": index,
			"body": rapid.SampledFrom(values).Draw(t, "value"), "rare" + strconv.Itoa(index%50): index,
		}
	}
	return rows
}

func expectRows(t *rapid.T, operation string, actual *block.Block, expected []blocktest.Row) {
	if err := actual.Validate(); err != nil {
		t.Fatalf("%s: %v", operation, err)
	}
	expectedLines := blocktest.FormatRows(blocktest.Build("tenant", model.Metrics, expected...))
	if actualLines := blocktest.FormatRows(actual); !slices.Equal(actualLines, expectedLines) {
		t.Fatalf("%s = %q, expected %q", operation, actualLines, expectedLines)
	}
}

func TestOperationsMatchTheSameOperationsOnRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := drawRows(t)
		source := blocktest.Build("tenant", model.Metrics, rows...)
		first := rapid.IntRange(0, len(rows)).Draw(t, "first row")
		end := rapid.IntRange(first, len(rows)).Draw(t, "end row")
		expectRows(t, "Slice", source.Slice(first, end), rows[first:end])
		expectRows(t, "Concatenate",
			block.Concatenate(source.Slice(0, first), source.Slice(first, end), source.Slice(end, len(rows))), rows)
		builder := block.NewBuilder("tenant", model.Metrics)
		builder.AppendBlock(source.Slice(first, end))
		builder = block.NewBuilderLike(builder, 1.1)
		builder.AppendBlock(source.Slice(0, first))
		builder.AppendRange(source, first, len(rows))
		expectRows(t, "NewBuilderLike", builder.Snapshot(), rows)

		selectedIndexes := rapid.Permutation(block.GetRowSequence(len(rows))).Draw(t, "rows")[:end]
		var selectedRows []blocktest.Row
		for _, row := range selectedIndexes {
			selectedRows = append(selectedRows, rows[row])
		}
		if rapid.Bool().Draw(t, "ascending") {
			slices.Sort(selectedIndexes)
			slices.SortFunc(selectedRows, func(a, b blocktest.Row) int { return a["index"].(int) - b["index"].(int) })
		}
		expectRows(t, "Take", source.Take(selectedIndexes), selectedRows)
		decodedBlock, err := block.Decode(source.Take(selectedIndexes).AppendEncoded(nil))
		if err != nil {
			t.Fatal(err)
		}
		expectRows(t, "Decode", decodedBlock, selectedRows)

		slices.SortStableFunc(rows, func(a, b blocktest.Row) int {
			return cmp.Or(strings.Compare(a["service"].(string), b["service"].(string)),
				strings.Compare(a["name"].(string), b["name"].(string)), cmp.Compare(a["time"].(int), b["time"].(int)))
		})
		expectRows(t, "Sort", source.Sort(), rows)
	})
}

func TestSnapshotIsUnchangedByConcurrentAppends(t *testing.T) {
	builder := block.NewBuilder("tenant", model.Logs)
	var readers sync.WaitGroup
	for index := range 200 {
		row := blocktest.Row{"time": index, "body": strconv.Itoa(index), "attr.key" + strconv.Itoa(index%3): "value"}
		builder.AppendBlock(blocktest.AddLogIndex(blocktest.Build("tenant", model.Logs, row), uint64(index)))
		snapshot := builder.Snapshot()
		expected := blocktest.FormatRows(snapshot)
		readers.Go(func() {
			if actual := blocktest.FormatRows(snapshot); len(actual) != index+1 || !slices.Equal(actual, expected) {
				t.Errorf("snapshot after %d rows changed", index+1)
			}
		})
	}
	readers.Wait()
	snapshot := builder.Snapshot()
	if originCount := snapshot.FindColumn(block.ColumnOrigin, block.Bytes).Dictionary.Len(); originCount != 1 {
		t.Errorf("origin dictionary has %d entries, expected 1", originCount)
	}
	checkBuilderSize(t, builder)
}

func checkBuilderSize(t interface{ Errorf(string, ...any) }, builder *block.Builder) {
	snapshot := builder.Snapshot()
	dataBytes := builder.SizeBytes() - len(snapshot.Columns)*block.ColumnOverheadBytes
	if dataBytes < snapshot.SizeBytes()/2 || dataBytes > snapshot.SizeBytes() {
		t.Errorf("the builder counts data_bytes=%d, expected about %d", dataBytes, snapshot.SizeBytes())
	}
}

func TestFindAttributeAndText(t *testing.T) {
	nestedMap := map[string]any{
		"a.b": 1, "a": map[string]any{"b": 2, "c": []any{"x", math.NaN(), nil, []byte{255}, 1e21}},
	}
	attributes := []block.Attribute{{Key: "k", Value: blocktest.NewValue(nestedMap)}}
	for path, expected := range map[string]string{
		"k.a.b": "1", "k.a.c": `["x","NaN",null,"/w==",1e+21]`, "k.a": `{"b":2,"c":["x","NaN",null,"/w==",1e+21]}`,
		"k.a.d": "", "kxa": "",
	} {
		value, exists := block.FindAttribute(attributes, path)
		if exists != (expected != "") || (exists && value.String() != expected) {
			t.Errorf("FindAttribute(%q) = %q, %t, expected %q", path, value, exists, expected)
		}
	}
}

func TestParseCacheKeepsEntriesWithinItsLimit(t *testing.T) {
	parseCount := 0
	cache := block.NewParseCache(1<<20, func(data []byte) string {
		parseCount++
		return string(data)
	})
	countMisses := func(keyCount, keySize int) int {
		parseCount = 0
		for index := range keyCount {
			if key := strings.Repeat("k", keySize) + strconv.Itoa(index); cache.Get([]byte(key)) != key {
				t.Fatalf("Get(%q) returned another entry", key)
			}
		}
		return parseCount
	}
	if first, second := countMisses(100, 10), countMisses(100, 10); first != 100 || second != 0 {
		t.Errorf("100 small keys missed %d and then %d times, expected 100 and 0", first, second)
	}
	if _, second := countMisses(500, 10_000), countMisses(500, 10_000); second < 400 {
		t.Errorf("5 MB of keys missed only %d times in a cache of 1 MiB", second)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(blocktest.Build("tenant", model.Metrics, blocktest.Row{"buckets": []int64{1}, "name": "m"},
		blocktest.Row{"value": 1}).AppendEncoded(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decodedBlock, err := block.Decode(data)
		if err != nil || decodedBlock.RowCount > 1000 {
			return
		}
		if again, err := block.Decode(decodedBlock.AppendEncoded(nil)); err != nil ||
			!slices.Equal(blocktest.FormatRows(again), blocktest.FormatRows(decodedBlock)) {
			t.Errorf("the block changed when it was encoded again: %v", err)
		}
	})
}
