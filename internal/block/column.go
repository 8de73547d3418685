package block

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
)

// HasDictionary reports whether a column of type t uses Codes and Dictionary.
func (t Type) HasDictionary() bool { return t == String || t == Bytes || t == Nested }

// CompareColumns is the order of Block.Columns.
func CompareColumns(a, b *Column) int {
	if order := strings.Compare(a.Name, b.Name); order != 0 {
		return order
	}
	return cmp.Compare(a.Type, b.Type)
}

// SortColumns puts b.Columns in their required order.
func (b *Block) SortColumns() {
	slices.SortFunc(b.Columns, func(a, b Column) int { return CompareColumns(&a, &b) })
}

// Len returns the number of values.
func (c *Column) Len() int {
	switch {
	case c.Type == IntList:
		return len(c.ListEnds)
	case c.Type.HasDictionary():
		return len(c.Codes)
	default:
		return len(c.Ints)
	}
}

// GetRow returns the row of the value at valueIndex.
func (c *Column) GetRow(valueIndex int) int {
	if c.Rows == nil {
		return valueIndex
	}
	return int(c.Rows[valueIndex])
}

// FindValueIndex returns the index of the first value at or after row, and whether that value belongs to row.
// A nil column has no values.
func (c *Column) FindValueIndex(row int) (valueIndex int, exists bool) {
	switch {
	case c == nil:
		return 0, false
	case c.Rows == nil:
		return min(row, c.Len()), row < c.Len()
	default:
		return slices.BinarySearch(c.Rows, uint32(row))
	}
}

// GetBytes returns the dictionary entry of the value at valueIndex.
func (c *Column) GetBytes(valueIndex int) []byte { return c.Dictionary.Get(c.Codes[valueIndex]) }

// GetList returns the IntList value at valueIndex.
func (c *Column) GetList(valueIndex int) []int64 {
	return c.Ints[c.getListStart(valueIndex):c.ListEnds[valueIndex]:c.ListEnds[valueIndex]]
}

func (c *Column) getListStart(valueIndex int) uint32 {
	if valueIndex == 0 {
		return 0
	}
	return c.ListEnds[valueIndex-1]
}

// GetValue returns the value at valueIndex.
func (c *Column) GetValue(valueIndex int) Value {
	switch {
	case c.Type == IntList:
		return Value{Type: IntList, List: c.GetList(valueIndex)}
	case c.Type.HasDictionary():
		return Value{Type: c.Type, Bytes: c.GetBytes(valueIndex)}
	default:
		return Value{Type: c.Type, Int: c.Ints[valueIndex]}
	}
}

// GetRowInt returns the element of Ints that belongs to row, or 0 if c is nil or row has no value.
func (c *Column) GetRowInt(row int) int64 {
	if valueIndex, exists := c.FindValueIndex(row); exists {
		return c.Ints[valueIndex]
	}
	return 0
}

// GetRowBytes returns the dictionary entry of row, or nil if c is nil or row has no value.
func (c *Column) GetRowBytes(row int) []byte {
	if valueIndex, exists := c.FindValueIndex(row); exists {
		return c.GetBytes(valueIndex)
	}
	return nil
}

// ExpandInts returns the Ints of rows [firstRow, endRow), with 0 for each row without a value. c can be nil.
// The result aliases a dense column and must not be modified.
func (c *Column) ExpandInts(firstRow, endRow int) []int64 {
	if c != nil && c.Rows == nil {
		return c.Ints[firstRow:endRow:endRow]
	}
	expandedValues := make([]int64, endRow-firstRow)
	first, _ := c.FindValueIndex(firstRow)
	end, _ := c.FindValueIndex(endRow)
	for valueIndex := first; valueIndex < end; valueIndex++ {
		expandedValues[int(c.Rows[valueIndex])-firstRow] = c.Ints[valueIndex]
	}
	return expandedValues
}

// SizeBytes returns the size of the column's data.
func (c *Column) SizeBytes() int {
	return len(c.Name) + 8*len(c.Ints) + len(c.Dictionary.Data) +
		4*(len(c.Rows)+len(c.Codes)+len(c.ListEnds)+len(c.Dictionary.Ends))
}

// SizeBytes returns the size of the data of all columns.
func (b *Block) SizeBytes() int {
	sizeBytes := 0
	for index := range b.Columns {
		sizeBytes += b.Columns[index].SizeBytes()
	}
	return sizeBytes
}

// FindValue returns the value of row in the column with the given name, whatever its type.
func (b *Block) FindValue(name string, row int) (Value, bool) {
	columns := b.FindColumns(name)
	for index := range columns {
		if valueIndex, exists := columns[index].FindValueIndex(row); exists {
			return columns[index].GetValue(valueIndex), true
		}
	}
	return Value{}, false
}

// GetTimes returns the time of each row, or nil if the block lacks ColumnTime.
func (b *Block) GetTimes() []int64 {
	if column := b.FindColumn(ColumnTime, Int); column != nil {
		return column.Ints
	}
	return nil
}

// GetOrigin returns the origin of row. To read many rows, parse each dictionary entry once instead.
func (b *Block) GetOrigin(row int) *Origin {
	return ParseOrigin(b.FindColumn(ColumnOrigin, Bytes).GetRowBytes(row))
}

// GetSeries returns the series of row. To read many rows, parse each dictionary entry once instead.
func (b *Block) GetSeries(row int) *Series {
	return ParseSeries(b.FindColumn(ColumnSeries, Bytes).GetRowBytes(row))
}

// GetAttributeColumns returns the columns whose name starts with AttributePrefix.
func (b *Block) GetAttributeColumns() []Column {
	first, _ := slices.BinarySearchFunc(b.Columns, AttributePrefix, func(column Column, name string) int {
		return strings.Compare(column.Name, name)
	})
	end := first
	for end < len(b.Columns) && strings.HasPrefix(b.Columns[end].Name, AttributePrefix) {
		end++
	}
	return b.Columns[first:end]
}

// ListAttributes returns the span or log attributes of row, sorted by key.
func (b *Block) ListAttributes(row int) []Attribute {
	var attributes []Attribute
	columns := b.GetAttributeColumns()
	for index := range columns {
		column := &columns[index]
		if valueIndex, exists := column.FindValueIndex(row); exists {
			attributes = append(attributes, Attribute{column.Name[len(AttributePrefix):], column.GetValue(valueIndex)})
		}
	}
	return attributes
}

var rowSequence atomic.Pointer[[]uint32]

// GetRowSequence returns the rows 0 to count-1. The result is shared and must not be modified.
func GetRowSequence(count int) []uint32 {
	if rows := rowSequence.Load(); rows != nil && len(*rows) >= count {
		return (*rows)[:count:count]
	}
	rows := make([]uint32, max(1024, count+count/2))
	for row := range rows {
		rows[row] = uint32(row)
	}
	rowSequence.Store(&rows)
	return rows[:count:count]
}
