package changepoint

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// stepSideDuration is the time on each side of a step over which its levels are measured.
const stepSideDuration = 2 * time.Minute

// IsStep reports whether series makes most of shift between the minutes around its onset, unlike on a ramp, and has
// not had that level in the hour before, as it has at the end of a surge.
func (t *Timeline) IsStep(series Series, test Test, shift *Shift) bool {
	const maxCellDuration, lookback, minEffectOverEarlier = 5 * time.Minute, time.Hour, 0.5
	const minEarlierDuration = 4 * time.Minute // Less does not show how the level varies.
	onset := shift.Cells.First
	if !shift.HasOnset || onset == 0 || t.GetDuration(Interval{onset - 1, onset}) > maxCellDuration {
		return false
	}
	earlier := series.trim(Interval{t.FindCell(Interval{0, onset}, t.Cells[onset].Start-int64(lookback)), onset})
	earlier.First = min(earlier.First+1, earlier.End) // The first cell of a series is partial.
	earlierLevel := t.findWorstLevel(series, &test, earlier, min(t.GetDuration(shift.Cells), stepSideDuration), 0)
	if t.GetDuration(earlier) < minEarlierDuration ||
		test.ComputeEffect(earlierLevel, shift.Current) < minEffectOverEarlier {
		return false
	}
	// Either cell can contain the onset, and then has a level between both.
	return t.hasStepAcross(series, &test, shift, onset) || t.hasStepAcross(series, &test, shift, onset-1)
}

// hasStepAcross reports whether the minutes before and after cell differ by about as much as the levels of shift.
func (t *Timeline) hasStepAcross(series Series, test *Test, shift *Shift, cell int) bool {
	const minShare, maxShare, minZ = 0.7, 1.4, 3
	before, after := Interval{cell, cell}, Interval{cell + 1, cell + 1}
	for before.First > 0 && t.GetDuration(before) < stepSideDuration {
		before.First--
	}
	for after.End < shift.Cells.End && t.GetDuration(after) < stepSideDuration {
		after.End++
	}
	first, second := series.Sum(before), series.Sum(after)
	share := (second.GetLevel() - first.GetLevel()) / (shift.Current - shift.Baseline)
	return minShare <= share && share <= maxShare && test.ComputeEffect(first.GetLevel(), second.GetLevel()) >= minShare &&
		test.hasZ(first, second, minZ)
}

// FindEarlierLevel returns a quantile, by time, of the levels of series in the 90 minutes before shift. Unlike the
// baseline, that includes earlier shifts. It returns NaN without 10 minutes of data.
func (t *Timeline) FindEarlierLevel(series Series, shift *Shift, quantile float64) float64 {
	const lookback, minSeconds = 90 * time.Minute, 600
	earlier := Interval{End: shift.Cells.First}
	earlier.First = t.FindCell(earlier, t.GetTimes(shift.Cells).Start-int64(lookback))
	var cells []int
	var seconds float64
	for cell := earlier.First; cell < earlier.End; cell++ {
		if series[cell].Weight > 0 {
			cells, seconds = append(cells, cell), seconds+t.GetSeconds(cell)
		}
	}
	if seconds < minSeconds {
		return math.NaN()
	}
	slices.SortFunc(cells, func(left, right int) int { return cmp.Compare(series[left].GetLevel(), series[right].GetLevel()) })
	for seconds *= quantile; len(cells) > 1 && seconds > t.GetSeconds(cells[0]); cells = cells[1:] {
		seconds -= t.GetSeconds(cells[0])
	}
	return series[cells[0]].GetLevel()
}

// IsGradual reports whether the minutes around the onset of shift show only a small part of it, as on a long ramp.
func (t *Timeline) IsGradual(series Series, shift *Shift) bool {
	const maxShare, maxCellDuration = 0.6, 5 * time.Minute
	onset := shift.Cells.First
	if !shift.HasOnset || onset == 0 || t.GetDuration(Interval{onset - 1, onset}) > maxCellDuration {
		return false
	}
	// Each side excludes the minute next to the onset, so that a rise over a few minutes is no ramp.
	onsetNanos, earlier := t.Cells[onset].Start, Interval{shift.FirstAdjacentCell, onset}
	const gapNanos, sideNanos = int64(time.Minute), int64(stepSideDuration)
	before := Interval{t.FindCell(earlier, onsetNanos-gapNanos-sideNanos), t.FindCell(earlier, onsetNanos-gapNanos)}
	before.First = max(min(before.First, before.End-1), earlier.First)
	after := Interval{
		min(t.FindCell(shift.Cells, onsetNanos+gapNanos), shift.Cells.End-1),
		min(t.FindCell(shift.Cells, onsetNanos+gapNanos+sideNanos-1)+1, shift.Cells.End),
	}
	first, second := series.Sum(before), series.Sum(after)
	rise := series.Sum(shift.Cells).GetLevel() - series.Sum(shift.BaselineCells).GetLevel()
	return first.Weight > 0 && second.Weight > 0 && (second.GetLevel()-first.GetLevel())/rise < maxShare
}

// FindLikelyEnd returns the time up to which series is more likely to have the level of shift than its baseline. That
// is the end of shift if its rest is beyond the threshold too, even by chance.
func (t *Timeline) FindLikelyEnd(series Series, test Test, shift *Shift) int64 {
	cells := findMaxExcess(series, &test, shift.Cells, test.getBoundary(shift.Baseline, shift.Current))
	if cells.First == cells.End ||
		test.ComputeEffect(shift.Baseline, series.Sum(Interval{cells.End, shift.Cells.End}).GetLevel()) >= 1 {
		cells = shift.Cells
	}
	return t.GetTimes(cells).End
}
