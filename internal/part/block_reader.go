package part

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// findColumns returns the range of info.Columns that has the given name.
func findColumns(info *BlockInfo, name string) (first, end int) {
	first, _ = slices.BinarySearchFunc(info.Columns, name, func(column ColumnInfo, name string) int {
		return strings.Compare(column.Name, name)
	})
	for end = first; end < len(info.Columns) && info.Columns[end].Name == name; {
		end++
	}
	return first, end
}

// findBodyColumn returns the column of String bodies, or nil.
func findBodyColumn(info *BlockInfo) *ColumnInfo {
	for index, end := findColumns(info, block.ColumnBody); index < end; index++ {
		if info.Columns[index].layout == layoutTemplates {
			return &info.Columns[index]
		}
	}
	return nil
}

// selectColumns returns the ascending indexes of the named columns, or of all if names is nil.
func selectColumns(info *BlockInfo, names []string) []uint32 {
	if names == nil {
		return block.GetRowSequence(len(info.Columns))
	}
	var indexes []uint32
	for _, name := range names {
		for index, end := findColumns(info, name); index < end; index++ {
			indexes = append(indexes, uint32(index))
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// ReadBlock returns all rows of a block, with the named columns (nil selects all). Absent names are ignored.
func (r *Reader) ReadBlock(ctx context.Context, blockIndex int, columnNames []string) (*block.Block, error) {
	return r.ReadRows(ctx, blockIndex, columnNames, block.GetRowSequence(r.blocks[blockIndex].RowCount))
}

// ReadRows is ReadBlock for the given distinct, ascending rows: row i of the result is rows[i] of the block.
// It rebuilds only those log bodies, which are by far the most expensive column.
func (r *Reader) ReadRows(ctx context.Context, blockIndex int, columnNames []string, rows []uint32) (*block.Block, error) {
	const minSharedRowDivisor = 8 // A smaller selection is copied, so that the memory of the whole block is reused.
	info, memory := &r.blocks[blockIndex], new(arena)
	isCopied := len(rows) < info.RowCount/minSharedRowDivisor
	if isCopied {
		memory = arenaPool.Get().(*arena)
		defer arenaPool.Put(memory)
		defer memory.reset()
	}
	result, bodies, err := r.decodeRows(ctx, blockIndex, selectColumns(info, columnNames), rows, memory)
	if err != nil {
		return nil, err
	}
	if column := result.FindColumn(block.ColumnBody, block.String); column != nil {
		if column.Dictionary, column.Codes, err = bodies.Rebuild(column.Codes); err != nil {
			return nil, fmt.Errorf("rebuild the bodies of block=%d: %w", blockIndex, err)
		}
	}
	if isCopied {
		result = block.Concatenate(result)
	}
	return result, nil
}

var arenaPool = sync.Pool{New: func() any { return new(arena) }}

// decodeRows is ReadRows, except that the codes of the column of String bodies are indexes into bodies.
func (r *Reader) decodeRows(
	ctx context.Context, blockIndex int, columnIndexes, rows []uint32, memory *arena,
) (result *block.Block, bodies *logbody.Bodies, err error) {
	info := &r.blocks[blockIndex]
	result = &block.Block{Tenant: info.Tenant, Signal: info.Signal}
	if len(rows) == 0 {
		return result, nil, nil
	}
	chunks, err := r.readChunks(ctx, info, columnIndexes)
	if err != nil {
		return nil, nil, err
	}
	decoder := columnDecoders.Get().(*columnDecoder)
	defer columnDecoders.Put(decoder)
	decoder.memory = memory
	result.RowCount, result.Columns = info.RowCount, make([]block.Column, len(columnIndexes))
	for position, index := range columnIndexes {
		column, decoded := &info.Columns[index], &result.Columns[position]
		if column.layout == layoutTemplates {
			*decoded = block.Column{Name: block.ColumnBody, Type: block.String, Codes: block.GetRowSequence(column.ValueCount)}
			decoded.Rows, bodies, err = decoder.openBodies(column, chunks[position], info.RowCount)
		} else {
			*decoded, err = decoder.decodeColumn(column, chunks[position], info.RowCount, rows)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("decode column=%q of block=%d: %w", column.Name, blockIndex, err)
		}
	}
	if firstRow := int(rows[0]); int(rows[len(rows)-1]) == firstRow+len(rows)-1 {
		return result.Slice(firstRow, firstRow+len(rows)), bodies, nil
	}
	return result.Take(rows), bodies, nil
}

func (r *Reader) readChunks(ctx context.Context, info *BlockInfo, columnIndexes []uint32) ([][]byte, error) {
	extents := make([]extent, len(columnIndexes))
	for position, index := range columnIndexes {
		extents[position] = info.Columns[index].chunk
	}
	return r.readExtents(ctx, extents)
}

// FilterBodies removes from the ascending rows of a block those without a String body, and those whose body filter
// removes from its ascending indexes. It returns the shortened slice.
func (r *Reader) FilterBodies(
	ctx context.Context, blockIndex int, rows []uint32, filter func(bodies *logbody.Bodies, indexes []uint32) ([]uint32, error),
) ([]uint32, error) {
	info := &r.blocks[blockIndex]
	column := findBodyColumn(info)
	if column == nil {
		return rows[:0], nil
	}
	chunks, err := r.readExtents(ctx, []extent{column.chunk})
	if err != nil {
		return nil, err
	}
	bodyRows, bodies, err := (&columnDecoder{memory: new(arena)}).openBodies(column, chunks[0], info.RowCount)
	if err != nil {
		return nil, fmt.Errorf("decode the bodies of block=%d: %w", blockIndex, err)
	}
	if bodyRows == nil {
		return filter(bodies, rows)
	}
	indexes, _ := (&block.Column{Rows: bodyRows}).LocateRows(rows, nil, nil)
	indexes, err = filter(bodies, indexes)
	for position, index := range indexes {
		rows[position] = bodyRows[index]
	}
	return rows[:len(indexes)], err
}
