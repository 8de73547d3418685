package block

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// Project returns the columns of b for which keep is true. The result shares their data.
func (b *Block) Project(keep func(name string) bool) *Block {
	result := &Block{Tenant: b.Tenant, Signal: b.Signal, RowCount: b.RowCount}
	for index := range b.Columns {
		if keep(b.Columns[index].Name) {
			result.Columns = append(result.Columns, b.Columns[index])
		}
	}
	return result
}

// Slice returns rows [firstRow, endRow). The result shares the values and dictionaries of b, and omits empty columns.
func (b *Block) Slice(firstRow, endRow int) *Block {
	if firstRow == 0 && endRow == b.RowCount {
		return b
	}
	result := &Block{Tenant: b.Tenant, Signal: b.Signal, RowCount: endRow - firstRow}
	for index := range b.Columns {
		source := &b.Columns[index]
		first, _ := source.FindValueIndex(firstRow)
		end, _ := source.FindValueIndex(endRow)
		if first == end {
			continue
		}
		column := Column{Name: source.Name, Type: source.Type, Dictionary: source.Dictionary}
		if end-first < result.RowCount {
			column.Rows = subtractOffset(source.Rows[first:end:end], uint32(firstRow))
		}
		switch {
		case source.Type.HasDictionary():
			column.Codes = source.Codes[first:end:end]
		case source.Type == IntList:
			listStart := source.getListStart(first)
			column.Ints = slices.Clip(source.Ints[listStart:source.ListEnds[end-1]])
			column.ListEnds = subtractOffset(source.ListEnds[first:end:end], listStart)
		default:
			column.Ints = source.Ints[first:end:end]
		}
		result.Columns = append(result.Columns, column)
	}
	return result
}

func subtractOffset(values []uint32, offset uint32) []uint32 {
	if offset == 0 {
		return values
	}
	result := make([]uint32, len(values))
	for index, value := range values {
		result[index] = value - offset
	}
	return result
}

// Take returns the given distinct rows in the given order. The result shares the dictionaries of b, and omits empty
// columns.
func (b *Block) Take(rows []uint32) *Block { return b.take(rows, heapAllocator) }

func (b *Block) take(rows []uint32, memory Allocator) *Block {
	result := &Block{
		Tenant: b.Tenant, Signal: b.Signal, RowCount: len(rows), Columns: make([]Column, 0, len(b.Columns)),
	}
	selector := rowSelector{rows: rows, sourceRowCount: b.RowCount, isAscending: slices.IsSorted(rows), memory: memory}
	for index := range b.Columns {
		source := &b.Columns[index]
		valueIndexes, resultRows := selector.selectValues(source)
		if len(valueIndexes) == 0 {
			continue
		}
		column := Column{Name: source.Name, Type: source.Type, Dictionary: source.Dictionary}
		if len(valueIndexes) < len(rows) {
			column.Rows = memory.Indexes(len(resultRows))
			copy(column.Rows, resultRows)
		}
		switch {
		case source.Type.HasDictionary():
			column.Codes = gatherInto(memory.Indexes(len(valueIndexes)), source.Codes, valueIndexes)
		case source.Type == IntList:
			column.ListEnds = memory.Indexes(len(valueIndexes))
			var elementCount uint32
			for position, valueIndex := range valueIndexes {
				elementCount += uint32(len(source.GetList(int(valueIndex))))
				column.ListEnds[position] = elementCount
			}
			column.Ints = memory.Ints(int(elementCount))[:0]
			for _, valueIndex := range valueIndexes {
				column.Ints = append(column.Ints, source.GetList(int(valueIndex))...)
			}
		default:
			column.Ints = gatherInto(memory.Ints(len(valueIndexes)), source.Ints, valueIndexes)
		}
		result.Columns = append(result.Columns, column)
	}
	return result
}

func gather[Element any](values []Element, indexes []uint32) []Element {
	return gatherInto(make([]Element, len(indexes)), values, indexes)
}

// gatherInto fills result, which has the length of indexes.
func gatherInto[Element any](result, values []Element, indexes []uint32) []Element {
	result = result[:len(indexes)]
	for position, index := range indexes {
		result[position] = values[index]
	}
	return result
}

// rowSelector maps selected rows to the values of sparse columns, in time that follows the smaller of the two counts.
type rowSelector struct {
	rows           []uint32
	sourceRowCount int
	isAscending    bool
	memory         Allocator

	resultRowOf  []uint32 // For each source row, the result row plus one.
	hasValue     []uint64 // A bit for each result row.
	valueCounts  []uint32 // For each word of hasValue, the bits that are set in the words before it.
	valueIndexes []uint32
	resultRows   []uint32
}

// sparseRatio is the size ratio above which a binary search is cheaper than a pass over the larger input.
const sparseRatio = 32

// intersectRows is selectValues for ascending rows.
func (s *rowSelector) intersectRows(columnRows []uint32) (valueIndexes, resultRows []uint32) {
	valueIndexes, resultRows = s.valueIndexes, s.resultRows
	for valueIndex, resultRow := 0, 0; valueIndex < len(columnRows) && resultRow < len(s.rows); {
		switch row := s.rows[resultRow]; {
		case columnRows[valueIndex] == row:
			valueIndexes, resultRows = append(valueIndexes, uint32(valueIndex)), append(resultRows, uint32(resultRow))
			valueIndex, resultRow = valueIndex+1, resultRow+1
		case columnRows[valueIndex] < row:
			valueIndex += countRowsBefore(columnRows[valueIndex:], row)
		default:
			resultRow += countRowsBefore(s.rows[resultRow:], columnRows[valueIndex])
		}
	}
	return valueIndexes, resultRows
}

// countRowsBefore is an exponential search in ascending rows, the first of which is before row.
func countRowsBefore(rows []uint32, row uint32) int {
	end := 1
	for end < len(rows) && rows[end] < row {
		end *= 2
	}
	offset, _ := slices.BinarySearch(rows[end/2:min(end, len(rows))], row)
	return end/2 + offset
}

// selectValues returns the selected value indexes of column and the ascending result row of each.
// The results are valid until the next call.
func (s *rowSelector) selectValues(column *Column) (valueIndexes, resultRows []uint32) {
	if column.Rows == nil {
		return s.rows, nil
	}
	capacity := min(len(s.rows), len(column.Rows))
	if capacity > cap(s.valueIndexes) {
		capacity = min(len(s.rows), 2*capacity)
		s.valueIndexes, s.resultRows = s.memory.Indexes(capacity), s.memory.Indexes(capacity)
	}
	s.valueIndexes, s.resultRows = s.valueIndexes[:0], s.resultRows[:0]
	if s.isAscending {
		return s.intersectRows(column.Rows)
	}
	if len(s.rows)*sparseRatio < s.sourceRowCount {
		for resultRow, row := range s.rows {
			if valueIndex, exists := slices.BinarySearch(column.Rows, row); exists {
				s.valueIndexes, s.resultRows = append(s.valueIndexes, uint32(valueIndex)), append(s.resultRows,
					uint32(resultRow))
			}
		}
		return s.valueIndexes, s.resultRows
	}
	s.invertRows()
	if len(column.Rows)*sparseRatio*sparseRatio < len(s.rows) {
		return s.sortRows(column.Rows)
	}
	return s.permuteRows(column.Rows)
}

// invertRows sets resultRowOf, and allocates the buffers of permuteRows.
func (s *rowSelector) invertRows() {
	if s.resultRowOf != nil {
		return
	}
	s.resultRowOf = s.memory.Indexes(s.sourceRowCount)
	clear(s.resultRowOf)
	for resultRow, row := range s.rows {
		s.resultRowOf[row] = uint32(resultRow) + 1
	}
	s.hasValue, s.valueCounts = make([]uint64, len(s.rows)/64+1), make([]uint32, len(s.rows)/64+1)
}

// sortRows is permuteRows for a column with few values, in time that does not depend on the number of rows.
func (s *rowSelector) sortRows(columnRows []uint32) (valueIndexes, resultRows []uint32) {
	valueIndexes, resultRows = s.valueIndexes, s.resultRows
	for valueIndex, row := range columnRows {
		if s.resultRowOf[row] != 0 {
			valueIndexes = append(valueIndexes, uint32(valueIndex))
		}
	}
	slices.SortFunc(valueIndexes, func(a, b uint32) int {
		return cmp.Compare(s.resultRowOf[columnRows[a]], s.resultRowOf[columnRows[b]])
	})
	for _, valueIndex := range valueIndexes {
		resultRows = append(resultRows, s.resultRowOf[columnRows[valueIndex]]-1)
	}
	return valueIndexes, resultRows
}

// permuteRows is selectValues for rows in any order. A value's position is the number of set bits before its own.
func (s *rowSelector) permuteRows(columnRows []uint32) (valueIndexes, resultRows []uint32) {
	resultRowOf, hasValue, valueCounts := s.resultRowOf, s.hasValue, s.valueCounts
	clear(hasValue)
	for _, row := range columnRows {
		if resultRow := resultRowOf[row] - 1; resultRow != math.MaxUint32 {
			hasValue[resultRow/64] |= 1 << (resultRow % 64)
		}
	}
	valueCount := 0
	for index, word := range hasValue {
		valueCounts[index], valueCount = uint32(valueCount), valueCount+bits.OnesCount64(word)
	}
	valueIndexes, resultRows = s.valueIndexes[:valueCount], s.resultRows[:valueCount]
	for valueIndex, row := range columnRows {
		if resultRow := resultRowOf[row] - 1; resultRow != math.MaxUint32 {
			position := int(valueCounts[resultRow/64]) + bits.OnesCount64(hasValue[resultRow/64]&(1<<(resultRow%64)-1))
			valueIndexes[position], resultRows[position] = uint32(valueIndex), resultRow
		}
	}
	return valueIndexes, resultRows
}
