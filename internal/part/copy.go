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
	stored, err := run.reader.readStoredBlock(ctx, blockIndex)
	if err != nil {
		return err
	}
	if run.blockBytes[blockIndex], err = estimateBlockBytes(&stored.info, stored.order, stored.chunks); err != nil {
		return err
	}
	if !isWorthCopying(&run.reader.blocks[blockIndex], run.blockBytes[blockIndex]) {
		run.nextBlock--
		return nil
	}
	run.oldestTimes[blockIndex] = math.MaxInt64
	rawBytes, err := w.appendStoredBlock(&stored)
	if err == nil && run.reader.KeepsCommitEpochs {
		err = w.copyCommitEpochs(ctx, &run.reader, blockIndex, &stored.info)
	}
	if err != nil {
		return err
	}
	w.addBlock(stored.info, run.filters[blockIndex], rawBytes)
	return nil
}

// storedBlock is the encoded columns of a block, without positionColumns.
type storedBlock struct {
	info   BlockInfo
	order  []uint32 // The indexes of info.Columns, in the order of the file.
	chunks [][]byte // In that order.
}

func (r *Reader) readStoredBlock(ctx context.Context, blockIndex int) (storedBlock, error) {
	info := r.blocks[blockIndex]
	info.Columns = slices.DeleteFunc(slices.Clone(info.Columns), isPositionColumn)
	order := slices.Clone(selectColumns(&info, nil))
	slices.SortFunc(order, func(a, b uint32) int {
		return int(info.Columns[a].chunk.offset - info.Columns[b].chunk.offset)
	})
	chunks, err := r.readChunks(ctx, &info, order)
	return storedBlock{info, order, chunks}, err
}

// appendStoredBlock appends the chunks of stored, and sets their new offsets in stored.info.
func (w *writer) appendStoredBlock(stored *storedBlock) (rawBytes int64, _ error) {
	w.reserveBytes(stored.info.SizeBytes)
	w.appendLabels(&stored.info)
	for position, index := range stored.order {
		column := &stored.info.Columns[index]
		column.chunk.offset, w.data = int64(len(w.data)), append(w.data, stored.chunks[position]...)
		w.schema.addColumn(column)
		columnBytes, err := estimateRawBytes(column, stored.chunks[position], stored.info.RowCount)
		if err != nil {
			return 0, err
		}
		rawBytes += columnBytes
	}
	return rawBytes, nil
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
