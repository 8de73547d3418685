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

// measureRows returns the approximate decoded size of the rows before each row, and then that of all rows.
func measureRows(source *block.Block, bodies bodySources, memory *arena) []int64 {
	offsets := memory.integers.take(source.RowCount + 1)
	clear(offsets)
	sizes := offsets[1:]
	var denseBytes int64
	for index := range source.Columns {
		column := &source.Columns[index]
		// The few entries of a repetitive column cost little, but bodies are always rebuilt one by one.
		const maxSharedBytes = maxBlockBytes / 32
		isShared := column.Name == block.ColumnOrigin || column.Name == block.ColumnSeries ||
			column.Name != block.ColumnBody && len(column.Dictionary.Data) <= maxSharedBytes
		switch {
		case column.Name == columnBodyReference:
			bodies.visitReferences(column, func(valueIndex int, reference logbody.Reference) {
				sizes[column.GetRow(valueIndex)] += 8 + int64(reference.Source.GetMeanBytes())
			})
		case column.Type == block.IntList:
			for valueIndex := range column.ListEnds {
				sizes[column.GetRow(valueIndex)] += 8 + 8*int64(len(column.GetList(valueIndex)))
			}
		case !isShared:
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
	rawBytes         int64
}

// cutBlocks divides a sorted block with the offsets of measureRows. Small services share a block, and a large one gets
// blocks of about equal size.
func cutBlocks(source *block.Block, offsets []int64) []blockCut {
	var cuts []blockCut
	firstRow := 0
	cutAt := func(endRow int) {
		if endRow > firstRow {
			cuts, firstRow = append(cuts, blockCut{firstRow, endRow, offsets[endRow] - offsets[firstRow]}), endRow
		}
	}
	minRows := minBlockRows[source.Signal]
	for _, rows := range findServiceRows(source) {
		if rows.EndRow-rows.FirstRow >= minRows && rows.FirstRow-firstRow >= minRows/4 {
			cutAt(rows.FirstRow)
		}
		for firstRow < rows.EndRow {
			rowCount, sizeBytes := rows.EndRow-firstRow, offsets[rows.EndRow]-offsets[firstRow]
			blockCount := max((rowCount+maxBlockRows-1)/maxBlockRows, int((sizeBytes+maxBlockBytes-1)/maxBlockBytes))
			if blockCount == 1 {
				break
			}
			fittingCount, _ := slices.BinarySearch(offsets[firstRow+1:], offsets[firstRow]+maxBlockBytes+1)
			cutAt(firstRow + max(1, min(fittingCount, (rowCount+blockCount-1)/blockCount)))
		}
		if rows.EndRow-firstRow >= minRows {
			cutAt(rows.EndRow)
		}
	}
	cutAt(source.RowCount)
	return cuts
}
