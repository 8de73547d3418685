package part

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
)

func TestReplaceBlocksKeepsTheOthersAndDropsCommitEpochs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		blocks := drawBlocks(t)
		original := readBlocks(t, encodeBlocks(t, blocks...))
		for index, source := range original {
			original[index] = blocktest.AddLogIndex(source, 7)
			original[index].FindColumn(block.ColumnLogIndex, block.Int).Name = block.ColumnCommitEpoch
			original[index].SortColumns()
		}
		reader, isReplaced := openFile(t, encodeBlocks(t, original...)), false
		var expected []*block.Block
		output, err := reader.ReplaceBlocks(t.Context(), func(blockIndex int) (replacement *block.Block, _ error) {
			rows, err := reader.ReadBlock(t.Context(), blockIndex, nil)
			checkNoError(t, err)
			if rapid.Bool().Draw(t, "is_replaced") {
				rows = rows.Slice(0, (rows.RowCount+1)/2)
				replacement, isReplaced = rows, true
			}
			withoutEpochs := *rows
			withoutEpochs.Columns = nil
			for _, column := range rows.Columns {
				if column.Name != block.ColumnCommitEpoch {
					withoutEpochs.Columns = append(withoutEpochs.Columns, column)
				}
			}
			expected = append(expected, &withoutEpochs)
			return replacement, nil
		})
		if checkNoError(t, err); (output != nil) != isReplaced {
			t.Fatalf("has_output=%t, expected %t", output != nil, isReplaced)
		}
		if isReplaced {
			checkFile(t, *output)
			checkEqual(t, "rows", formatRowSet(expected), formatRowSet(readBlocks(t, *output)))
		}
	})
}
