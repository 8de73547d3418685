package part

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// findSeriesEnds returns the row after the last sample of each series of a sorted metrics block.
func findSeriesEnds(source *block.Block, ends []uint32) []uint32 {
	origins, series := source.FindColumn(block.ColumnOrigin, block.Bytes), source.FindColumn(block.ColumnSeries, block.Bytes)
	if series != nil && series.Len() == source.RowCount {
		for row := 1; row < source.RowCount; row++ {
			if series.Codes[row] != series.Codes[row-1] || origins.Codes[row] != origins.Codes[row-1] {
				ends = append(ends, uint32(row))
			}
		}
	}
	return append(ends, uint32(source.RowCount))
}

// visitSeries calls visit with the value indexes [first, end) of each series that has values in column.
func visitSeries(column *block.Column, seriesEnds []uint32, visit func(first, end int)) {
	first := 0
	for _, endRow := range seriesEnds {
		end := int(endRow)
		if column.Rows != nil {
			for end = first; end < len(column.Rows) && column.Rows[end] < endRow; {
				end++
			}
		}
		if end > first {
			visit(first, end)
		}
		first = end
	}
}

// encodeFrames fills the pages of a numeric or IntList column with separate frames for each series.
func (e *columnEncoder) encodeFrames(info *ColumnInfo, column *block.Column, seriesEnds []uint32, rowCount int) {
	e.frames.Reset()
	visitSeries(column, seriesEnds, func(first, end int) {
		switch column.Type {
		case block.IntList:
			e.appendLists(column, first, end)
		case block.Float:
			e.frames.AppendFloats(column.Ints[first:end])
		default:
			e.frames.AppendInts(column.Ints[first:end])
		}
	})
	info.layout = layoutFrames
	e.encodePacked(column, rowCount, func(data []byte) []byte {
		return wire.AppendBytes(pack.AppendCompressed(data, e.frames.Control), e.frames.Bits)
	})
}

// appendLists stores each run of lists of equal length transposed, so that a sequence is one histogram bucket over time.
func (e *columnEncoder) appendLists(column *block.Column, first, end int) {
	for first < end {
		length, listCount := len(column.GetList(first)), 1
		for first+listCount < end && len(column.GetList(first+listCount)) == length {
			listCount++
		}
		e.frames.Control = binary.AppendUvarint(binary.AppendUvarint(e.frames.Control, uint64(listCount)), uint64(length))
		elements := column.Ints[int(column.ListEnds[first])-length:]
		e.numbers = pack.Resize(e.numbers, listCount)
		for position := range length {
			for index := range e.numbers {
				e.numbers[index] = elements[index*length+position]
			}
			e.frames.AppendInts(e.numbers)
		}
		first += listCount
	}
}
