package block

import (
	"iter"

	"github.com/epochstore/epochstore/internal/model"
)

// OriginRows is consecutive rows of a Records that have one origin. Its slices alias the Records.
type OriginRows struct {
	Origin []byte // An encoded Origin.
	Times  []int64
	// StaleSeries is the encoded series of a row that is a staleness marker. It is nil for other rows.
	StaleSeries []byte
	Series      []byte // Encoded. Only SeriesRows sets it.
}

func (r *Records) getBytes(value int64) []byte { return r.Data[value>>32 : uint32(value)] }

// OriginRows iterates over all rows. FieldOrigin must be the first value of each, and FieldSeries must precede
// FieldFlags.
func (r *Records) OriginRows() iter.Seq[OriginRows] { return r.iterateRows(false) }

// SeriesRows is OriginRows for metrics, with one series in each element. It omits the rows that are no points.
func (r *Records) SeriesRows() iter.Seq[OriginRows] { return r.iterateRows(true) }

func (r *Records) iterateRows(isBySeries bool) iter.Seq[OriginRows] {
	return func(yield func(OriginRows) bool) {
		var origin, series int64
		var firstRow uint32
		yieldRows := func(endRow uint32, staleSeries []byte) bool {
			rows := OriginRows{Origin: r.getBytes(origin), Times: r.Times[firstRow:endRow], StaleSeries: staleSeries}
			if firstRow = endRow; isBySeries {
				rows.Series = r.getBytes(series)
			}
			return len(rows.Times) == 0 || yield(rows)
		}
		isPoint := true // Of the current row, so far.
		skipRowBefore := func(endRow uint32) bool {
			canContinue := yieldRows(endRow-1, nil)
			firstRow = endRow
			return canContinue
		}
		for _, current := range r.cells {
			field := Field(current.column >> typeBits)
			if isBySeries && field == FieldOrigin {
				if !isPoint && !skipRowBefore(current.row) {
					return
				}
				isPoint = false
			} else if !isPoint && int(field) < len(fieldNames) {
				isPoint = MarksPoint(fieldNames[field], current.value)
			}
			switch {
			case field == FieldOrigin && current.value != origin:
				if !yieldRows(current.row, nil) {
					return
				}
				origin = current.value
			case field == FieldSeries && current.value != series:
				if isBySeries && !yieldRows(current.row, nil) {
					return
				}
				series = current.value
			case field == FieldFlags && r.Signal == model.Metrics && current.value&FlagNoRecordedValue != 0:
				if !yieldRows(current.row, nil) || !yieldRows(current.row+1, r.getBytes(series)) {
					return
				}
			}
		}
		if isPoint {
			yieldRows(uint32(len(r.Times)), nil)
		} else {
			skipRowBefore(uint32(len(r.Times)))
		}
	}
}

// HasDeltaPoint reports whether any row is a metric point with Delta temporality.
func (r *Records) HasDeltaPoint() bool {
	for _, current := range r.cells {
		if Field(current.column>>typeBits) != FieldSeries {
			continue
		}
		if descriptor, _, _ := ParseDescriptor(r.getBytes(current.value)); descriptor.Temporality == Delta {
			return true
		}
	}
	return false
}
