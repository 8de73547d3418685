package block

import "slices"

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
func (b *Block) Take(rows []uint32) *Block {
	result := &Block{Tenant: b.Tenant, Signal: b.Signal, RowCount: len(rows), Columns: make([]Column, 0, len(b.Columns))}
	selector := rowSelector{rows: rows, sourceRowCount: b.RowCount, isAscending: slices.IsSorted(rows)}
	for index := range b.Columns {
		source := &b.Columns[index]
		valueIndexes, resultRows := selector.selectValues(source)
		if len(valueIndexes) == 0 {
			continue
		}
		column := Column{Name: source.Name, Type: source.Type, Dictionary: source.Dictionary}
		if len(valueIndexes) < len(rows) {
			column.Rows = slices.Clone(resultRows)
		}
		switch {
		case source.Type.HasDictionary():
			column.Codes = gather(source.Codes, valueIndexes)
		case source.Type == IntList:
			column.ListEnds = make([]uint32, len(valueIndexes))
			var elementCount uint32
			for position, valueIndex := range valueIndexes {
				elementCount += uint32(len(source.GetList(int(valueIndex))))
				column.ListEnds[position] = elementCount
			}
			column.Ints = make([]int64, 0, elementCount)
			for _, valueIndex := range valueIndexes {
				column.Ints = append(column.Ints, source.GetList(int(valueIndex))...)
			}
		default:
			column.Ints = gather(source.Ints, valueIndexes)
		}
		result.Columns = append(result.Columns, column)
	}
	return result
}

func gather[Element any](values []Element, indexes []uint32) []Element {
	result := make([]Element, len(indexes))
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

	resultRowOf  []uint32 // For each source row, the result row plus one.
	valueIndexOf []uint32 // For each result row, the value index plus one. Zero between calls.
	valueIndexes []uint32
	resultRows   []uint32
}

// sparseRatio is the size ratio above which a binary search or a sort is cheaper than a pass over the larger input.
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
	s.valueIndexes, s.resultRows = slices.Grow(s.valueIndexes[:0], capacity), slices.Grow(s.resultRows[:0], capacity)
	if s.isAscending {
		return s.intersectRows(column.Rows)
	}
	if len(s.rows)*sparseRatio < s.sourceRowCount {
		for resultRow, row := range s.rows {
			if valueIndex, found := slices.BinarySearch(column.Rows, row); found {
				s.valueIndexes, s.resultRows = append(s.valueIndexes, uint32(valueIndex)), append(s.resultRows, uint32(resultRow))
			}
		}
		return s.valueIndexes, s.resultRows
	}
	if s.resultRowOf == nil {
		s.resultRowOf, s.valueIndexOf = make([]uint32, s.sourceRowCount), make([]uint32, len(s.rows))
		for resultRow, row := range s.rows {
			s.resultRowOf[row] = uint32(resultRow) + 1
		}
	}
	for valueIndex, row := range column.Rows {
		if resultRow := s.resultRowOf[row]; resultRow != 0 {
			s.valueIndexOf[resultRow-1] = uint32(valueIndex) + 1
			s.resultRows = append(s.resultRows, resultRow-1)
		}
	}
	if len(s.resultRows)*sparseRatio < len(s.rows) {
		slices.Sort(s.resultRows)
	} else {
		s.resultRows = s.resultRows[:0]
		for resultRow, valueIndex := range s.valueIndexOf {
			if valueIndex != 0 {
				s.resultRows = append(s.resultRows, uint32(resultRow))
			}
		}
	}
	for _, resultRow := range s.resultRows {
		s.valueIndexes = append(s.valueIndexes, s.valueIndexOf[resultRow]-1)
		s.valueIndexOf[resultRow] = 0
	}
	return s.valueIndexes, s.resultRows
}
