package part

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// A block of one service that has minCopiedBytes stored would shrink by less than 2% in a larger one.
const minCopiedBytes = 1 << 20

// isWorthCopying reports whether a merge keeps a block as it is. Metrics always gain from longer series, and an
// oversized block from being divided. blockBytes is zero if it is unknown.
func isWorthCopying(info *BlockInfo, blockBytes int64) bool {
	return info.Signal != model.Metrics && len(info.Services) == 1 &&
		(blockBytes <= oversizedBlockBytes || info.RowCount == 1) &&
		(info.RowCount >= minDivisionRows[info.Signal] || info.SizeBytes >= minCopiedBytes)
}

// canBeCopied is isWorthCopying for a block of rawBytes that is not yet encoded.
func canBeCopied(info BlockInfo, rawBytes int64) bool {
	info.SizeBytes = rawBytes
	return isWorthCopying(&info, 0)
}

// copyBlock appends the stored columns and filters of the current block of run. It decodes only positions.
// If the block turns out to be oversized, it moves run back to it instead.
func (w *writer) copyBlock(ctx context.Context, run *cursor) (err error) {
	if run.filters == nil {
		run.filters, err = run.reader.readFilters(ctx)
		if err != nil {
			return err
		}
	}
	blockIndex := run.nextBlock - 1
	info := run.reader.blocks[blockIndex]
	info.Columns = slices.DeleteFunc(slices.Clone(info.Columns), isPositionColumn)
	order := slices.Clone(selectColumns(&info, nil))
	slices.SortFunc(order, func(a, b uint32) int {
		return int(info.Columns[a].chunk.offset - info.Columns[b].chunk.offset)
	})
	chunks, err := run.reader.readChunks(ctx, &info, order)
	if err != nil {
		return err
	}
	if run.blockBytes[blockIndex], err = estimateBlockBytes(&info, order, chunks); err != nil {
		return err
	}
	if !isWorthCopying(&run.reader.blocks[blockIndex], run.blockBytes[blockIndex]) {
		run.nextBlock--
		return nil
	}
	run.oldestTimes[blockIndex] = math.MaxInt64
	w.reserveBytes(info.SizeBytes)
	w.appendLabels(&info)
	var rawBytes int64
	for position, index := range order {
		column := &info.Columns[index]
		column.chunk.offset, w.data = int64(len(w.data)), append(w.data, chunks[position]...)
		w.schema.addColumn(column)
		columnBytes, err := estimateRawBytes(column, chunks[position], info.RowCount)
		if err != nil {
			return err
		}
		rawBytes += columnBytes
	}
	if run.reader.KeepsCommitEpochs {
		if err := w.copyCommitEpochs(ctx, &run.reader, blockIndex, &info); err != nil {
			return err
		}
	}
	w.addBlock(info, run.filters[blockIndex], rawBytes)
	return nil
}

// copyCommitEpochs appends the commit epochs of a block of input, if it has any, as a column of info.
func (w *writer) copyCommitEpochs(ctx context.Context, input *MergeInput, blockIndex int, info *BlockInfo) error {
	decodedBlock, err := input.ReadBlock(ctx, blockIndex, positionColumns)
	if err != nil || len(decodedBlock.Columns) == 0 {
		return err
	}
	input.convertLogIndexes(decodedBlock)
	column, err := w.appendColumn(decodedBlock, &decodedBlock.Columns[0], nil)
	info.Columns = append(info.Columns, column)
	slices.SortFunc(info.Columns, compareColumns)
	return err
}

// estimateRawBytes approximates what measureRows counts for a column.
func estimateRawBytes(column *ColumnInfo, chunk []byte, rowCount int) (int64, error) {
	sizeBytes := 8 * column.ValueCount
	switch {
	case column.layout == layoutTemplates:
		_, bodies, err := (&columnDecoder{memory: new(arena)}).openBodies(column, chunk, rowCount)
		if err != nil {
			return 0, err
		}
		sizeBytes += column.ValueCount * bodies.GetMeanBytes()
	case column.layout == layoutDelta && column.Type.HasDictionary():
		sizeBytes += column.pages[1].rawBytes
	case column.Type.HasDictionary():
		sizeBytes += column.pages[0].rawBytes
	}
	return int64(sizeBytes), nil
}
