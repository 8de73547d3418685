package part

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

var errNoMemory = errors.New("no memory")

func TestMergeKeepsTheRowsOfDeferredInputs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		partitionNanos := int64(rapid.SampledFrom([]time.Duration{100 * time.Second, time.Hour}).Draw(t, "partition"))
		options := MergeOptions{
			GetPartition: func(timeNanos int64) model.TimeRange { // They overlap.
				return model.TimeRange{Start: timeNanos, End: timeNanos + partitionNanos}
			},
			Reserve: func(_ int64, isRequired bool) error {
				if !isRequired && rapid.Bool().Draw(t, "is_refused") {
					return errNoMemory
				}
				return nil
			},
		}
		var inputs []File
		var expected []*block.Block
		for range rapid.IntRange(2, 3).Draw(t, "input_count") {
			blocks := drawBlocks(t)
			inputs, expected = append(inputs, encodeBlocks(t, blocks...)), append(expected, blocks...)
		}
		outputs := mergeFiles(t, options, inputs...)
		checkEqual(t, "rows", formatRowSet(expected), formatRowSet(readBlocks(t, outputs...)))
		for _, output := range outputs {
			checkFile(t, output)
		}
	})
}

func TestMergeReservesLargeRecordsBeforeDecoding(t *testing.T) {
	const inputCount, valueBytes, limitBytes = 6, 4 << 20, 10 << 20
	for _, column := range []string{"attr.dump", "resource.dump", block.ColumnBody} {
		source := blocktest.Build("tenant", model.Logs, blocktest.Row{column: strings.Repeat("x", valueBytes)})
		inputs := slices.Repeat([]File{encodeBlocks(t, source)}, inputCount)
		outputs := mergeFiles(t, MergeOptions{Reserve: func(totalBytes int64, _ bool) error {
			if totalBytes > limitBytes {
				return errNoMemory
			}
			return nil
		}}, inputs...)
		if expected := inputCount / (limitBytes / valueBytes); len(outputs) != expected {
			t.Errorf("column=%s: output_count=%d, expected %d passes", column, len(outputs), expected)
		}
		checkTimes(t, slices.Repeat([]*block.Block{source}, inputCount), outputs...)
		err := Merge(t.Context(), []MergeInput{{Reader: openFile(t, inputs[0])}},
			MergeOptions{Reserve: func(int64, bool) error { return errNoMemory }}, nil)
		if !errors.Is(err, errNoMemory) {
			t.Errorf("column=%s: error=%v without memory for one block, expected %v", column, err, errNoMemory)
		}
	}
}

func TestMergeDividesTheOversizedBlocksOfEarlierReleases(t *testing.T) {
	padding := strings.Repeat("p", 5<<10)
	source := buildRows(model.Logs, minDivisionRows[model.Logs], func(number int) blocktest.Row {
		return blocktest.Row{"host": fmt.Sprint(number), "resource.command": padding, "body": "line"}
	})
	w := newWriter(nil)
	checkNoError(t, w.appendBlock(source.Sort(), nil, 0))
	input, err := w.finish(nil)
	checkNoError(t, err)
	outputs := mergeFiles(t, MergeOptions{}, input)
	checkBlockSizes(t, outputs...)
	checkTimes(t, []*block.Block{source}, outputs...)
}
