package part

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxListElements bounds the allocation for the lists of one column. A block of valid input has fewer, because it
// ends at maxBlockBytes and one row comes from one request.
const maxListElements = 1 << 26

// decodeFrames reverses encodeFrames or encodeRepeats for the ascending valueRanges, each of which consists of whole
// series.
func (d *columnDecoder) decodeFrames(
	column *block.Column, storedLayout layout, reader *wire.Reader, valueRanges []pack.Range,
) error {
	frames := pack.FrameReader{
		Control: wire.NewReader(pack.ReadCompressed(reader)), Bits: wire.NewReader(reader.ReadBytes()),
	}
	valueCount, end := 0, 0
	for _, selectedRange := range valueRanges {
		valueCount += selectedRange.End - selectedRange.First
	}
	if column.Type != block.IntList {
		column.Ints = d.memory.integers.take(valueCount)[:0]
		if storedLayout == layoutRepeats {
			column.Ints = d.appendRepeats(column.Ints, &frames, valueRanges)
			return frames.Err()
		}
		for _, selectedRange := range valueRanges {
			frames.Skip(selectedRange.First - end)
			start := len(column.Ints)
			column.Ints, end = column.Ints[:start+selectedRange.End-selectedRange.First], selectedRange.End
			frames.Read(column.Ints[start:])
		}
		return frames.Err()
	}
	column.ListEnds, d.elements = d.memory.indexes.take(valueCount)[:0], d.elements[:0]
	for _, selectedRange := range valueRanges {
		visitListGroups(&frames, selectedRange.First-end, func(listCount, length int) {
			frames.Skip(listCount * length)
		})
		visitListGroups(&frames, selectedRange.End-selectedRange.First, func(listCount, length int) {
			d.appendListGroup(column, &frames, listCount, length)
		})
		end = selectedRange.End
	}
	column.Ints = d.memory.integers.take(len(d.elements))
	copy(column.Ints, d.elements)
	return frames.Err()
}

// appendRepeats appends the selected values of a column of layoutRepeats.
func (d *columnDecoder) appendRepeats(values []int64, frames *pack.FrameReader, valueRanges []pack.Range) []int64 {
	for first := 0; len(valueRanges) > 0 && frames.Err() == nil; {
		seriesCount, length := frames.Control.ReadUvarint(), frames.Control.ReadUvarint()
		if min(seriesCount, length) == 0 || max(seriesCount, length) > maxBlockRows {
			frames.Control.Fail()
			break
		}
		end := first + int(seriesCount*length)
		if valueRanges[0].First >= end {
			frames.Skip(int(length))
		} else {
			d.numbers = block.Resize(d.numbers, int(length))
			frames.Read(d.numbers)
		}
		for ; len(valueRanges) > 0 && valueRanges[0].First < end; valueRanges = valueRanges[1:] {
			for index, endIndex := max(first, valueRanges[0].First), min(end,
				valueRanges[0].End); index < endIndex; index += len(d.numbers) {
				values = append(values, d.numbers[:min(len(d.numbers), endIndex-index)]...)
			}
			if valueRanges[0].End > end {
				break
			}
		}
		first = end
	}
	return values
}

// visitListGroups calls visit, which consumes their frames, for the groups of equally long lists in the next valueCount
// lists.
func visitListGroups(frames *pack.FrameReader, valueCount int, visit func(listCount, length int)) {
	for valueCount > 0 && frames.Err() == nil {
		listCount, length := int(uint32(frames.Control.ReadUvarint())), frames.Control.ReadCount()
		if listCount == 0 || listCount > valueCount {
			frames.Control.Fail()
			return
		}
		visit(listCount, length)
		valueCount -= listCount
	}
}

func (d *columnDecoder) appendListGroup(column *block.Column, frames *pack.FrameReader, listCount, length int) {
	start := len(d.elements)
	if start+listCount*length > maxListElements {
		frames.Control.Fail()
		return
	}
	elements := slices.Grow(d.elements, listCount*length)[:start+listCount*length]
	d.elements, d.numbers = elements, block.Resize(d.numbers, listCount)
	for position := range length {
		frames.Read(d.numbers)
		for index, value := range d.numbers {
			elements[start+index*length+position] = value
		}
	}
	for index := range listCount {
		column.ListEnds = append(column.ListEnds, uint32(start+(index+1)*length))
	}
}
