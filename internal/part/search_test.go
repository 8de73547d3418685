package part

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// searchBodies returns the rows of a block whose body contains substring.
func searchBodies(ctx context.Context, reader *Reader, blockIndex int, substring []byte) ([]uint32, error) {
	rows := slices.Clone(block.GetRowSequence(reader.blocks[blockIndex].RowCount))
	return reader.FilterBodies(ctx, blockIndex, rows, func(bodies *logbody.Bodies, indexes []uint32) ([]uint32, error) {
		return bodies.Search(substring, indexes)
	})
}
