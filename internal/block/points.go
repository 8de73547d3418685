package block

import (
	"iter"
	"math"
)

// PointColumns lists the columns for which MarksPoint can hold.
var PointColumns = []string{ColumnValue, ColumnCount, ColumnFlags}

// MarksPoint reports whether a row of metrics is a point because it has bits in column. Every point has a value or a
// count, or is a staleness marker. The other rows carry only an exemplar or metadata of remote write. They are stored
// and listed, but are no sample of their series and no activity of their origin.
func MarksPoint(column string, bits int64) bool {
	return column == ColumnValue || column == ColumnCount || column == ColumnFlags && bits&FlagNoRecordedValue != 0
}

// PointFinder tells the points of a block of metrics from its other rows. See MarksPoint. It is not safe for concurrent
// use.
type PointFinder struct{ cursors []valueCursor }

// valueCursor finds the values of ascending rows without a search.
type valueCursor struct {
	column     *Column
	valueIndex int // The result of the last findValueIndex.
}

// findValueIndex is Column.FindValueIndex.
func (c *valueCursor) findValueIndex(row int) (valueIndex int, exists bool) {
	rows, valueIndex := c.column.Rows, c.valueIndex
	if valueIndex < len(rows) && int(rows[valueIndex]) < row {
		valueIndex++
	}
	if valueIndex < len(rows) && int(rows[valueIndex]) >= row && (valueIndex == 0 || int(rows[valueIndex-1]) < row) {
		exists = int(rows[valueIndex]) == row
	} else {
		valueIndex, exists = c.column.FindValueIndex(row)
	}
	c.valueIndex = valueIndex
	return valueIndex, exists
}

// NewPointFinder takes a block with PointColumns.
func NewPointFinder(source *Block) (finder PointFinder) {
	for _, name := range PointColumns {
		columns := source.FindColumns(name)
		for index := range columns {
			finder.cursors = append(finder.cursors, valueCursor{column: &columns[index]})
		}
	}
	return finder
}

// IsPoint reports whether row is a point. It is fastest for ascending rows.
func (f PointFinder) IsPoint(row int) bool {
	for index := range f.cursors {
		cursor := &f.cursors[index]
		valueIndex, exists := cursor.findValueIndex(row)
		if exists && MarksPoint(cursor.column.Name, cursor.column.Ints[valueIndex]) {
			return true
		}
	}
	return false
}

// Point is one row of a Records of metrics. Its slices alias the Records.
type Point struct {
	Origin, Series []byte // Encoded.
	Time           int64
	Value          float64 // Zero if it has none.
	IsStale        bool
}

// Points iterates over the rows of metrics.
func (r *Records) Points() iter.Seq[Point] {
	return func(yield func(Point) bool) {
		var point Point
		for index, current := range r.cells {
			switch field, valueType := Field(current.column>>typeBits), Type(current.column%(1<<typeBits)); {
			case field == FieldOrigin:
				point.Origin = r.getBytes(current.value)
			case field == FieldSeries:
				point.Series = r.getBytes(current.value)
			case field == FieldFlags:
				point.IsStale = current.value&FlagNoRecordedValue != 0
			case field == FieldValue && valueType == Int:
				point.Value = float64(current.value)
			case field == FieldValue && valueType == Float:
				point.Value = math.Float64frombits(uint64(current.value))
			}
			if index+1 < len(r.cells) && r.cells[index+1].row == current.row {
				continue
			}
			if point.Time = r.Times[current.row]; !yield(point) {
				return
			}
			point = Point{}
		}
	}
}
