package part

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// A block is the unit of decoding, so its size bounds both the memory of a merge per input and the cost of reading
// one small service. journal/part-layout.md has the measurements behind these limits.
const (
	maxBlockRows  = 1 << 16
	maxBlockBytes = 8 << 20 // Decoded. One row can exceed it.
)

// minBlockRows is, by signal, the size from which a block ends with its service.
var minBlockRows = [model.SignalCount]int{model.Metrics: 16384, model.Traces: 4096, model.Logs: 4096}

// findServiceRows returns the rows of each service of a sorted block, without their times.
func findServiceRows(source *block.Block) []ServiceRows {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	var services []ServiceRows
	for row, code := range origins.Codes {
		if row > 0 && code == origins.Codes[row-1] {
			continue
		}
		service := block.GetOriginService(origins.Dictionary.Get(code))
		if row == 0 || string(service) != services[len(services)-1].Service {
			if row > 0 {
				services[len(services)-1].EndRow = row
			}
			services = append(services, ServiceRows{Service: string(service), FirstRow: row, EndRow: source.RowCount})
		}
	}
	return services
}

// hasSharedValues reports whether the byte strings of column count once per block instead of once per row. Bodies are
// always rebuilt one by one.
func hasSharedValues(column *block.Column) bool {
	const maxSharedBytes = maxBlockBytes / 32
	return column.Name == block.ColumnOrigin || column.Name == block.ColumnSeries ||
		column.Name != block.ColumnBody && len(column.Dictionary.Data) <= maxSharedBytes
}

// measureRows returns the approximate decoded size of the rows before each row, and then that of all rows. It omits
// what they share.
func measureRows(source *block.Block, bodies bodySources, memory *arena) []int64 {
	offsets := memory.integers.take(source.RowCount + 1)
	clear(offsets)
	sizes := offsets[1:]
	var denseBytes int64
	for index := range source.Columns {
		column := &source.Columns[index]
		switch {
		case column.Name == columnBodyReference:
			bodies.visitReferences(column, func(valueIndex int, reference logbody.Reference) {
				sizes[column.GetRow(valueIndex)] += 8 + int64(reference.Source.GetBodyBytes(reference.Index))
			})
		case column.Type == block.IntList:
			for valueIndex := range column.ListEnds {
				sizes[column.GetRow(valueIndex)] += 8 + 8*int64(len(column.GetList(valueIndex)))
			}
		case !hasSharedValues(column):
			for valueIndex := range column.Codes {
				sizes[column.GetRow(valueIndex)] += 8 + int64(len(column.GetBytes(valueIndex)))
			}
		case column.Rows == nil:
			denseBytes += 8
		default:
			for _, row := range column.Rows {
				sizes[row] += 8
			}
		}
	}
	for row := range sizes {
		sizes[row] += offsets[row] + denseBytes
	}
	return offsets
}

type blockCut struct {
	firstRow, endRow int
}

// cutBlocks divides rows with the offsets of measureRows. Small services share a block until it has minRows, and a large
// range gets blocks of about equal size.
func cutBlocks(ranges []serviceRange, offsets []int64, minRows int) []blockCut {
	var cuts []blockCut
	firstRow := 0
	cutAt := func(endRow int) {
		if endRow > firstRow {
			cuts, firstRow = append(cuts, blockCut{firstRow, endRow}), endRow
		}
	}
	for _, rows := range ranges {
		if (rows.isDivision || rows.endRow-rows.firstRow >= minRows) && rows.firstRow-firstRow >= minRows/4 {
			cutAt(rows.firstRow)
		}
		for firstRow < rows.endRow {
			rowCount, sizeBytes := rows.endRow-firstRow, offsets[rows.endRow]-offsets[firstRow]
			blockCount := max((rowCount+maxBlockRows-1)/maxBlockRows, int((sizeBytes+maxBlockBytes-1)/maxBlockBytes))
			if blockCount == 1 {
				break
			}
			fittingCount, _ := slices.BinarySearch(offsets[firstRow+1:], offsets[firstRow]+maxBlockBytes+1)
			cutAt(firstRow + max(1, min(fittingCount, (rowCount+blockCount-1)/blockCount)))
		}
		if rows.isDivision || rows.endRow-firstRow >= minRows {
			cutAt(rows.endRow)
		}
	}
	cutAt(len(offsets) - 1)
	return cuts
}

// sharedRows is rows with the size of what they share.
type sharedRows struct {
	*block.Block
	valueBytes int64 // Of the distinct values of the columns with hasSharedValues.
}

func (r sharedRows) getSizeBytes() int64 {
	return r.valueBytes + int64(len(r.Columns))*block.ColumnOverheadBytes
}

func (w *writer) measureSharedRows(source *block.Block) sharedRows {
	rows := sharedRows{Block: source}
	for index := range source.Columns {
		if column := &source.Columns[index]; column.Type.HasDictionary() && hasSharedValues(column) {
			rows.valueBytes += w.encoder.sumDistinctBytes(column)
		}
	}
	return rows
}

// appendSharedRows appends rows, whose offsets are from measureRows, as one block. While they share more than
// maxBlockBytes, it halves them instead, unless most of that would be stored in both halves.
func (w *writer) appendSharedRows(rows sharedRows, offsets []int64, bodies bodySources) error {
	if middle := rows.RowCount / 2; middle > 0 && rows.getSizeBytes() > maxBlockBytes {
		left, right := w.measureSharedRows(rows.Slice(0, middle)), w.measureSharedRows(rows.Slice(middle, rows.RowCount))
		if left.getSizeBytes()+right.getSizeBytes() <= rows.getSizeBytes()*3/2 {
			if err := w.appendSharedRows(left, offsets, bodies); err != nil {
				return err
			}
			return w.appendSharedRows(right, offsets[middle:], bodies)
		}
	}
	return w.appendBlock(rows.Block, bodies, offsets[rows.RowCount]-offsets[0]+rows.valueBytes)
}
