package part

import (
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// findSeriesEnds returns the row after the last sample of each series of a sorted metrics block.
func findSeriesEnds(source *block.Block, ends []uint32) []uint32 {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	series := source.FindColumn(block.ColumnSeries, block.Bytes)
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
	e.packFrames(column, rowCount)
}

// encodeRepeats fills the pages of an Int column with the frames of each group of consecutive series with equal values.
func (e *columnEncoder) encodeRepeats(info *ColumnInfo, column *block.Column, groups []repeatedSeries, rowCount int) {
	e.frames.Reset()
	for _, group := range groups {
		e.frames.Control = binary.AppendUvarint(binary.AppendUvarint(e.frames.Control, uint64(group.seriesCount)),
			uint64(len(group.values)))
		e.frames.AppendInts(group.values)
	}
	info.layout = layoutRepeats
	e.packFrames(column, rowCount)
}

type repeatedSeries struct {
	values      []int64
	seriesCount int
}

// encodeSampleTimes chooses the layout by how many series have the times of the one before them.
func (e *columnEncoder) encodeSampleTimes(info *ColumnInfo, column *block.Column, seriesEnds []uint32, rowCount int) {
	var groups []repeatedSeries
	unrepeatedCount := 0
	visitSeries(column, seriesEnds, func(first, end int) {
		if last := len(groups) - 1; last >= 0 && slices.Equal(groups[last].values, column.Ints[first:end]) {
			groups[last].seriesCount++
		} else {
			groups, unrepeatedCount = append(groups, repeatedSeries{column.Ints[first:end], 1}),
				unrepeatedCount+end-first
		}
	})
	const (
		minRepetition  = 32 // With less, zstd is smaller, because it also finds partial and distant repeats.
		minFrameValues = 8  // Shorter frames are no smaller than plain values.
	)
	switch {
	case minRepetition*unrepeatedCount <= info.ValueCount:
		e.encodeRepeats(info, column, groups, rowCount)
	case 2*unrepeatedCount > info.ValueCount && rowCount >= minFrameValues*len(seriesEnds):
		e.encodeFrames(info, column, seriesEnds, rowCount)
	default:
		e.startPages(column, rowCount)
		info.layout, e.pages[1] = layoutPlain, appendPlainNumbers(e.pages[1], column.Ints)
	}
}

// packFrames fills the data page with e.frames.
func (e *columnEncoder) packFrames(column *block.Column, rowCount int) {
	e.encodePacked(column, rowCount, func(data []byte) []byte {
		return wire.AppendBytes(pack.AppendCompressed(data, e.frames.Control), e.frames.Bits)
	})
}

// appendLists stores each run of lists of equal length transposed, so that a sequence is one histogram bucket over
// time.
func (e *columnEncoder) appendLists(column *block.Column, first, end int) {
	for first < end {
		length, listCount := len(column.GetList(first)), 1
		for first+listCount < end && len(column.GetList(first+listCount)) == length {
			listCount++
		}
		e.frames.Control = binary.AppendUvarint(binary.AppendUvarint(e.frames.Control, uint64(listCount)),
			uint64(length))
		elements := column.Ints[int(column.ListEnds[first])-length:]
		e.numbers = block.Resize(e.numbers, listCount)
		for position := range length {
			for index := range e.numbers {
				e.numbers[index] = elements[index*length+position]
			}
			e.frames.AppendInts(e.numbers)
		}
		first += listCount
	}
}
