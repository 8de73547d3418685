package part

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// buildFlush returns repeatCount copies of rows, with distinct times from firstTime.
func buildFlush(signal model.Signal, rows []blocktest.Row, repeatCount int, firstTime int64) *block.Block {
	source := blocktest.AddLogIndex(repeatBlock(blocktest.Build("tenant", signal, rows...), repeatCount), 1)
	for row := range source.RowCount {
		source.GetTimes()[row] = firstTime + int64(row)
	}
	return source
}

func TestBlocksOfALargeServiceHaveDisjointTimes(t *testing.T) {
	for _, signal := range []model.Signal{model.Logs, model.Traces} {
		const hostCount = 6
		var sources []*block.Block
		var flushes []File
		for host := range hostCount {
			rows := []blocktest.Row{{"host": fmt.Sprint(host)}}
			source := buildFlush(signal, rows, minDivisionRows[signal]*6/10, 1)
			sources, flushes = append(sources, source), append(flushes, encodeBlocks(t, source))
		}
		merged := mergeFiles(t, MergeOptions{}, flushes...)
		checkTimes(t, sources, merged...)
		checkFile(t, merged[0])
		blocks := openFile(t, merged[0]).ListBlocks()
		if len(blocks) != 3 {
			t.Errorf("signal=%s has block_count=%d, expected 3", signal, len(blocks))
		}
		for index, info := range blocks {
			if index > 0 && info.Times.Start < blocks[index-1].Times.End || !isWorthCopying(&info, 0) {
				t.Errorf("signal=%s: block=%d with row_count=%d overlaps its predecessor, or is too small to be copied",
					signal, index, info.RowCount)
			}
		}
	}
}

func TestMergesKeepEachMetricNameInOneBlock(t *testing.T) {
	const nameCount, hostCount = 12, 5
	var rows []blocktest.Row
	for number := range nameCount * hostCount {
		rows = append(rows, blocktest.Row{
			"name": fmt.Sprint("metric", number%nameCount), "host": fmt.Sprint(number / nameCount), "value": number,
		})
	}
	var sources []*block.Block
	var inputs []File
	for index := range int64(2) {
		source := buildFlush(model.Metrics, rows, 5*minDivisionRows[model.Metrics]/2/len(rows), 1+index<<32)
		sources, inputs = append(sources, source), append(inputs, mergeFiles(t, MergeOptions{}, encodeBlocks(t, source))...)
	}
	merged := mergeFiles(t, MergeOptions{}, inputs...)
	checkTimes(t, sources, merged...)
	for expectedBlockCount, file := range map[int]File{2: inputs[0], 4: merged[0]} {
		checkFile(t, file)
		blocks, blockIndexes := readBlocks(t, file), map[string]int{}
		if len(blocks) != expectedBlockCount {
			t.Errorf("block_count=%d, expected %d", len(blocks), expectedBlockCount)
		}
		for index, decodedBlock := range blocks {
			series := &decodedBlock.FindColumn(block.ColumnSeries, block.Bytes).Dictionary
			for code := range uint32(series.Len()) {
				name := string(block.GetSeriesName(series.Get(code)))
				if otherIndex, exists := blockIndexes[name]; exists {
					t.Errorf("name=%s is in blocks %d and %d", name, otherIndex, index)
				}
				blockIndexes[name] = index
			}
		}
	}
}

func TestRowsOfOneTimeAreDividedOnlyBySize(t *testing.T) {
	source := repeatBlock(blocktest.Build("tenant", model.Logs, blocktest.Row{}), maxBlockRows+1)
	clear(source.GetTimes())
	file := encodeBlocks(t, source)
	checkTimes(t, []*block.Block{source}, file)
	if blockCount := len(openFile(t, file).ListBlocks()); blockCount != 2 {
		t.Errorf("block_count=%d, expected 2", blockCount)
	}
}
