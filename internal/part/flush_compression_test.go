package part

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestOnlyBlocksThatAMergeEncodesAgainHaveUncompressedCodes(t *testing.T) {
	isCompressed := func(file File) bool {
		codes := openFile(t, file).ListBlocks()[0].FindColumns("attr.key")[0].pages[1]
		return codes.storedBytes < codes.rawBytes
	}
	rows := []blocktest.Row{{"attr.key": "a"}, {"attr.key": "b"}}
	for repeatCount, isCopied := range map[int]bool{2000: false, minDivisionRows[model.Logs] / 2: true} {
		source := buildFlush(model.Logs, rows, repeatCount, 1)
		flushed := encodeBlocks(t, source)
		checkEqual(t, "rows", formatRowSet([]*block.Block{source}), formatRowSet(readBlocks(t, flushed)))
		merged := mergeFiles(t, MergeOptions{}, flushed)[0]
		if isCompressed(flushed) != isCopied || !isCompressed(merged) {
			t.Errorf("row_count=%d: compression is %t in the flush and %t after the merge, expected %t and true",
				source.RowCount, isCompressed(flushed), isCompressed(merged), isCopied)
		}
	}
}

func TestFlushCompressesPeriodicCodes(t *testing.T) {
	source := buildFlush(model.Logs, []blocktest.Row{{"attr.key": "a"}}, 4000, 1)
	for row := range source.RowCount {
		source.FindColumn(block.ColumnLogIndex, block.Int).Ints[row] = int64(1 + row%16)
	}
	flushed := encodeBlocks(t, source)
	checkEqual(t, "rows", formatRowSet([]*block.Block{source}), formatRowSet(readBlocks(t, flushed)))
	codes := openFile(t, flushed).ListBlocks()[0].FindColumns(block.ColumnLogIndex)[0].pages[1]
	if 2*codes.storedBytes > codes.rawBytes {
		t.Errorf("stored_bytes=%d, expected at most half of raw_bytes=%d", codes.storedBytes, codes.rawBytes)
	}
}
