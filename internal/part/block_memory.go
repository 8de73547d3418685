package part

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// oversizedBlockBytes is the decoded size that only a block with a large record exceeds, or one of release 0.3.0 and
// earlier, which did not count origins, series, columns and template slots.
const oversizedBlockBytes = 4 * maxBlockBytes

// EstimateDecodedBytes returns the memory of the decoded column. For String bodies it is a lower bound, because the
// index lacks the size of their text.
func (c *ColumnInfo) EstimateDecodedBytes() int64 {
	const valueBytes, listBytes = 8, 256
	sizeBytes := block.ColumnOverheadBytes + valueBytes*c.ValueCount
	switch {
	case c.Type == block.IntList:
		sizeBytes += listBytes * c.ValueCount
	case c.Type.HasDictionary():
		sizeBytes += c.pages[0].rawBytes + c.pages[1].rawBytes
	}
	return int64(sizeBytes)
}

// estimateBlockBytes returns the memory that decodeRows takes for chunks.
func estimateBlockBytes(info *BlockInfo, columnIndexes []uint32, chunks [][]byte) (int64, error) {
	var sizeBytes int64
	for position, index := range columnIndexes {
		column := &info.Columns[index]
		sizeBytes += column.EstimateDecodedBytes()
		if column.layout == layoutTemplates {
			_, _, values, err := (&columnDecoder{memory: new(arena)}).openChunk(column, chunks[position], info.RowCount)
			if err != nil {
				return 0, err
			}
			sizeBytes += logbody.EstimateMemory(&values, column.ValueCount)
		}
	}
	return sizeBytes, nil
}
