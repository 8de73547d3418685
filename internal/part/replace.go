package part

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// ReplaceBlocks returns a merged part in which each block for which getReplacement returns rows is encoded anew from
// those, with new dictionaries, filters and indexes. They must have the same services, and can be in any order.
// The result has no commit epochs. It is nil if no block is replaced.
func (r *Reader) ReplaceBlocks(
	ctx context.Context, getReplacement func(blockIndex int) (*block.Block, error),
) (*File, error) {
	var output *blockReplacer
	for blockIndex := range r.blocks {
		rows, err := getReplacement(blockIndex)
		if err == nil {
			err = admission.Yield(ctx)
		}
		if err == nil && rows != nil && output == nil {
			output = &blockReplacer{input: r, writer: newWriter(func() error { return admission.Yield(ctx) })}
			output.filters, err = r.readFilters(ctx)
		}
		if err == nil && rows != nil {
			err = output.replaceBlock(ctx, blockIndex, rows)
		}
		if err != nil {
			return nil, err
		}
	}
	if output == nil {
		return nil, nil
	}
	if err := output.keepBlocks(ctx, len(r.blocks)); err != nil {
		return nil, err
	}
	file, err := output.writer.finish(nil)
	return &file, err
}

type blockReplacer struct {
	input     *Reader
	filters   [][filterCount][]byte // Of input.
	writer    *writer
	nextBlock int // The first block of input that is not written.
}

func (b *blockReplacer) replaceBlock(ctx context.Context, blockIndex int, rows *block.Block) error {
	if err := b.keepBlocks(ctx, blockIndex); err != nil {
		return err
	}
	b.nextBlock++
	return b.encodeRows(*rows)
}

func (b *blockReplacer) encodeRows(rows block.Block) error {
	rows.Columns = slices.DeleteFunc(slices.Clone(rows.Columns), func(column block.Column) bool {
		return slices.Contains(positionColumns, column.Name)
	})
	if err := checkKeyColumns(&rows, model.CodeInvalidArgument); err != nil {
		return err
	}
	return b.writer.appendRows(&rows, nil)
}

func (b *blockReplacer) keepBlocks(ctx context.Context, endBlock int) error {
	for ; b.nextBlock < endBlock; b.nextBlock++ {
		if err := b.keepBlock(ctx); err != nil {
			return err
		}
	}
	return nil
}

// keepBlock decodes only metrics, from whose rows the writer builds the series index.
func (b *blockReplacer) keepBlock(ctx context.Context) error {
	if b.input.blocks[b.nextBlock].Signal == model.Metrics {
		rows, err := b.input.ReadBlock(ctx, b.nextBlock, nil)
		if err != nil {
			return err
		}
		return b.encodeRows(*rows)
	}
	stored, err := b.input.readStoredBlock(ctx, b.nextBlock)
	if err != nil {
		return err
	}
	rawBytes, err := b.writer.appendStoredBlock(&stored)
	if err != nil {
		return err
	}
	b.writer.addBlock(stored.info, b.filters[b.nextBlock], rawBytes)
	return admission.Yield(ctx)
}
