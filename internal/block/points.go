package block

import (
	"iter"
	"math"
)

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
