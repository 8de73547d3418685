// Package changepoint finds the interval in which a series is worse than its baseline. One test serves every series of
// an investigation. The package does no I/O, and its results are functions of its arguments.
package changepoint

import (
	"sort"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// Timeline is the cells that the series of one investigation share.
type Timeline struct {
	// Cells can differ in length and have gaps between them. They ascend within the baseline and the current window.
	Cells []model.TimeRange
	// CurrentStart is the index of the first cell of the current window. The cells before it are the baseline.
	CurrentStart int
	// IsOpen means that the request named no baseline. All cells then ascend, a shift that is still going on can start
	// at any of them, and each shift is compared with the cells just before it.
	IsOpen bool
	// MaskedCells ascend. A known fault that has ended explains them, so a scan takes them for cells without data.
	MaskedCells []Interval
}

// Interval is the cells [First, End) of a Timeline.
type Interval struct {
	First int `cbor:"1,keyasint"`
	End   int `cbor:"2,keyasint"`
}

// IsEmpty reports whether i has no cell.
func (i Interval) IsEmpty() bool { return i.First >= i.End }

// Contains reports whether cell is one of i.
func (i Interval) Contains(cell int) bool { return i.First <= cell && cell < i.End }

// Overlaps reports whether i and other share a cell.
func (i Interval) Overlaps(other Interval) bool { return i.First < other.End && other.First < i.End }

// GetCurrent returns the cells of the current window.
func (t *Timeline) GetCurrent() Interval { return Interval{t.CurrentStart, len(t.Cells)} }

// GetTimes returns the time from the start of the first of cells to the end of the last.
func (t *Timeline) GetTimes(cells Interval) model.TimeRange {
	if cells.First >= cells.End {
		return model.TimeRange{}
	}
	return model.TimeRange{Start: t.Cells[cells.First].Start, End: t.Cells[cells.End-1].End}
}

// GetDuration returns the length of GetTimes(cells).
func (t *Timeline) GetDuration(cells Interval) time.Duration {
	times := t.GetTimes(cells)
	return time.Duration(times.End - times.Start)
}

// LimitDuration returns the time for which a change must last: duration, but at most a third of a given current window.
func (t *Timeline) LimitDuration(duration time.Duration) time.Duration {
	if t.IsOpen {
		return duration
	}
	return min(duration, t.GetDuration(t.GetCurrent())/3)
}

// IsSameTimeOfDay reports whether the baseline precedes the current window by whole days, and is about as long.
func (t *Timeline) IsSameTimeOfDay() bool {
	const day, tolerance = 24 * time.Hour, 15 * time.Minute
	baseline, current := t.GetTimes(Interval{End: t.CurrentStart}), t.GetTimes(t.GetCurrent())
	startOffset, endOffset := time.Duration(current.Start-baseline.Start), time.Duration(current.End-baseline.End)
	offset := startOffset.Round(day)
	return !t.IsOpen && offset > 0 && max((startOffset-offset).Abs(), (endOffset-offset).Abs()) <= tolerance
}

// GetOnsetTimes returns the time in which a shift from cell can have begun. That includes the end of a longer cell
// before it, whose level dilutes the shift.
func (t *Timeline) GetOnsetTimes(cell int) model.TimeRange {
	if cell > 0 && t.Cells[cell-1].End == t.Cells[cell].Start && t.GetSeconds(cell-1) > t.GetSeconds(cell) {
		return t.GetTimes(Interval{cell - 1, cell + 1})
	}
	return t.Cells[cell]
}

// GetLikelyOnset returns the cell in which shift most likely starts.
func (t *Timeline) GetLikelyOnset(shift *Shift) model.TimeRange {
	if shift.LikelyStart == 0 {
		return t.Cells[shift.Cells.First]
	}
	return t.Cells[t.FindCell(Interval{End: shift.Cells.First}, shift.LikelyStart)]
}

// GetOnsetBounds returns the time in which the onset of shift is credible. A step late in a cell shows only in the next.
func (t *Timeline) GetOnsetBounds(shift *Shift) model.TimeRange {
	cells := Interval{shift.Cells.First, max(shift.OnsetCells.End, shift.Cells.First+1)}
	if !shift.OnsetCells.IsEmpty() {
		cells.First = min(cells.First, shift.OnsetCells.First)
	}
	if first := cells.First; first == shift.Cells.First && first > 0 && t.Cells[first-1].End == t.Cells[first].Start {
		cells.First--
	}
	return t.GetTimes(cells)
}

// GetSeconds returns the length of one cell.
func (t *Timeline) GetSeconds(cell int) float64 {
	return float64(t.Cells[cell].End-t.Cells[cell].Start) / float64(time.Second)
}

// FindCell returns the first of cells that ends after timeNanos, or cells.End.
func (t *Timeline) FindCell(cells Interval, timeNanos int64) int {
	return cells.First + sort.Search(cells.End-cells.First, func(offset int) bool {
		return t.Cells[cells.First+offset].End > timeNanos
	})
}

// Sample is one cell of a series, or the sum of several. Its level is Sum / Weight, such as failures per request,
// records per second or the mean of a gauge's points. A Weight of zero means that there is no data.
type Sample struct{ Sum, Weight float64 }

// GetLevel returns Sum / Weight, or 0 without data.
func (s Sample) GetLevel() float64 {
	if s.Weight <= 0 {
		return 0
	}
	return s.Sum / s.Weight
}

func (s Sample) add(other Sample) Sample { return Sample{s.Sum + other.Sum, s.Weight + other.Weight} }

func (s Sample) subtract(other Sample) Sample {
	return Sample{s.Sum - other.Sum, s.Weight - other.Weight}
}

// Series has one Sample for each cell of a Timeline. A Sample without Weight must have no Sum.
type Series []Sample

// Sum returns the sum of cells.
func (s Series) Sum(cells Interval) (total Sample) {
	for _, sample := range s[cells.First:cells.End] {
		total = total.add(sample)
	}
	return total
}

// ComputeRatio returns the level of s during shift, relative to that in its baseline. It returns 1 if that is 0.
func (s Series) ComputeRatio(shift *Shift) float64 {
	if baseline := s.Sum(shift.BaselineCells).GetLevel(); baseline > 0 {
		return s.Sum(shift.Cells).GetLevel() / baseline
	}
	return 1
}

// CountCells returns the number of cells that have data.
func (s Series) CountCells(cells Interval) (cellCount int) {
	for _, sample := range s[cells.First:cells.End] {
		if sample.Weight > 0 {
			cellCount++
		}
	}
	return cellCount
}

// trim removes the cells without data from both ends of cells.
func (s Series) trim(cells Interval) Interval {
	for cells.First < cells.End && s[cells.First].Weight == 0 {
		cells.First++
	}
	for cells.First < cells.End && s[cells.End-1].Weight == 0 {
		cells.End--
	}
	return cells
}
