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

// PointFinder tells the points of a block of metrics from its other rows. See MarksPoint.
type PointFinder struct{ columns []Column }

// NewPointFinder takes a block with PointColumns.
func NewPointFinder(source *Block) (finder PointFinder) {
	for _, name := range PointColumns {
		finder.columns = append(finder.columns, source.FindColumns(name)...)
	}
	return finder
}

// IsPoint reports whether row is a point.
func (f PointFinder) IsPoint(row int) bool {
	for index := range f.columns {
		column := &f.columns[index]
		valueIndex, exists := column.FindValueIndex(row)
		if exists && MarksPoint(column.Name, column.Ints[valueIndex]) {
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
