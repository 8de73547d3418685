package changepoint

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// MaskTimes appends to t.MaskedCells the cells of which times, which follows all earlier ones, has a large part. A
// longer cell dilutes a fault, and can be the only baseline.
func (t *Timeline) MaskTimes(times model.TimeRange) {
	const minShareDivisor = 8
	var masked Interval
	for cell, cellTimes := range t.Cells {
		if overlap := cellTimes.Intersect(times); minShareDivisor*(overlap.End-overlap.Start) >= cellTimes.End-cellTimes.Start {
			if masked.IsEmpty() {
				masked.First = cell
			}
			masked.End = cell + 1
		}
	}
	if !masked.IsEmpty() {
		t.MaskedCells = append(t.MaskedCells, masked)
	}
}

// SkipMaskedCells returns the part of cells after the last masked one in it.
func (t *Timeline) SkipMaskedCells(cells Interval) Interval {
	for _, masked := range t.MaskedCells {
		if masked.Overlaps(cells) {
			cells.First = min(masked.End, cells.End)
		}
	}
	return cells
}

// maskSeries returns series or, if t has MaskedCells, a copy in buffer without data in those.
func (t *Timeline) maskSeries(series Series, buffer *Series) Series {
	if len(t.MaskedCells) == 0 {
		return series
	}
	*buffer = append((*buffer)[:0], series...)
	for _, cells := range t.MaskedCells {
		clear((*buffer)[min(cells.First, len(series)):min(cells.End, len(series))])
	}
	return *buffer
}

// excludeMaskedCells leaves shift a baseline without any of them, because later steps sum and sample all of its cells.
func (s *scanner) excludeMaskedCells(shift Shift) Shift {
	for _, cells := range slices.Backward(s.MaskedCells) {
		if shift.BaselineCells.Overlaps(cells) {
			shift.BaselineCells = s.excludeCells(shift.BaselineCells, cells)
		}
	}
	return shift
}
