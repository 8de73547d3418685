package metrics

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// getInterval returns the time that one point of a stream of f covers. For a gauge, it is that between cells with points.
func (d *detector) getInterval(f *family) time.Duration {
	const minLookback = 10 * time.Minute
	recent := d.timeline.GetCurrent()
	for recent.First > 0 && d.timeline.GetDuration(recent) < minLookback &&
		d.timeline.Cells[recent.First-1].End == d.timeline.Cells[recent.First].Start {
		recent.First--
	}
	if f.Instrument != semconv.Gauge {
		return time.Duration(f.measureInterval(recent))
	}
	var first, last, cellCount int64
	for cell := recent.First; cell < recent.End; cell++ {
		if f.cells[cell].Count > 0 {
			last, cellCount = d.timeline.Cells[cell].End, cellCount+1
			first = cmp.Or(first, last)
		}
	}
	if cellCount < 2 {
		return min(d.timeline.GetDuration(recent), time.Minute)
	}
	return min(time.Duration((last-first)/(cellCount-1)), time.Duration(summary.LookbackNanos))
}

// scan returns the shift of a level of f, in which each point is one observation of its interval.
func (d *detector) scan(f *family, series changepoint.Series, test changepoint.Test) changepoint.Shift {
	return d.scanPoints(f, series, test, false)
}

// scanPoints is scan for any series. With isTotalRate, that is the sum of the rates of the streams of f.
func (d *detector) scanPoints(f *family, series changepoint.Series, test changepoint.Test, isTotalRate bool) changepoint.Shift {
	if test.IsSteady(series) {
		return changepoint.Shift{}
	}
	interval := d.getInterval(f)
	if f.Instrument == semconv.Gauge {
		return d.timeline.Scan(series, test.WithInterval(interval))
	}
	cycle := getCycle(interval)
	averages := d.averageOverCycle(series, cycle)
	shift := d.timeline.Scan(averages, test.WithInterval(interval))
	if isTotalRate && !shift.Cells.IsEmpty() {
		hasOnset := shift.HasOnset
		shift = d.timeline.Scan(d.weighKnownIncreases(f, averages, cycle), test.WithInterval(interval))
		shift.HasOnset = hasOnset || d.timeline.IsOpen
		d.includeGapInOnset(averages, &shift)
	}
	// The average reaches half of a step half a cycle after the first point that has it.
	for onset := shift.Cells.First; onset > 0 && (d.timeline.IsOpen || onset > d.timeline.CurrentStart); onset-- {
		if 2*d.timeline.GetDuration(changepoint.Interval{First: onset - 1, End: shift.Cells.First}) > cycle {
			for series[onset].Weight <= 0 && onset < shift.Cells.First {
				onset++
			}
			shift.Cells.First = onset
			shift.OnsetCells.First = min(shift.OnsetCells.First, shift.Cells.First)
			shift.BaselineCells.End = max(min(shift.BaselineCells.End, shift.Cells.First), shift.BaselineCells.First+1)
			break
		}
	}
	return shift
}

// includeGapInOnset extends the OnsetCells of shift over the time before it in which series has no known increase.
func (d *detector) includeGapInOnset(series changepoint.Series, shift *changepoint.Shift) {
	gap := changepoint.Interval{First: shift.Cells.First, End: shift.Cells.First}
	for gap.First > 0 && series[gap.First-1].Weight == 0 {
		gap.First--
	}
	if gap.First > 0 && d.timeline.GetDuration(gap) > time.Duration(summary.LookbackNanos) {
		shift.IsAfterGap, shift.OnsetCells.First = true, min(shift.OnsetCells.First, gap.First-1)
	}
}

// getCycle returns the least time of whole buckets in which each stream with interval has equally many points.
func getCycle(interval time.Duration) time.Duration {
	const bucket = time.Duration(summary.BucketNanos)
	if interval > bucket && interval.Round(bucket/2)%bucket != 0 {
		interval *= 2
	}
	return interval.Round(bucket)
}

// averageOverCycle returns series with each cell that has data replaced by the mean of such cells in the cycle up to its
// end. The level of a shorter time depends on which of the streams export during it.
func (d *detector) averageOverCycle(series changepoint.Series, cycle time.Duration) changepoint.Series {
	if cycle <= time.Duration(summary.BucketNanos) {
		return series
	}
	cells := d.timeline.Cells
	return d.buildSeries(func(cell int) (sum, weight float64) {
		if series[cell].Weight == 0 || cells[cell].End-cells[cell].Start >= int64(cycle) {
			return series[cell].Sum, series[cell].Weight
		}
		start, cellCount := cells[cell].End-int64(cycle), 0.0
		for earlier := cell; earlier >= 0 && cells[earlier].End > start; earlier-- {
			if series[earlier].Weight == 0 {
				continue
			} else if cells[earlier].Start < start && d.timeline.GetSeconds(earlier) > d.timeline.GetSeconds(cell) {
				return 0, 0 // Nothing tells which points of a longer cell belong to the cycle.
			}
			sum, weight, cellCount = sum+series[earlier].Sum, weight+series[earlier].Weight, cellCount+1
		}
		return sum / cellCount, weight / cellCount
	})
}

// weighKnownIncreases returns the average total rates of f with only the time of the known increases as their
// weight. Those between the last point of a stream and the second one of its successor are unknown.
func (d *detector) weighKnownIncreases(f *family, rates changepoint.Series, cycle time.Duration) changepoint.Series {
	const minKnownShare, replacementCycles = 0.9, 3
	exposure, all := d.measureExposure(func(cell int) bool { return f.cells[cell].Count > 0 }), changepoint.Interval{End: len(rates)}
	pointRates := d.averageOverCycle(d.buildSeries(func(cell int) (sum, weight float64) {
		return float64(f.cells[cell].Count), exposure[cell].Weight
	}), cycle)
	exposure = d.measureExposure(f.hasEvents)
	knownRates := d.averageOverCycle(d.buildSeries(func(cell int) (sum, weight float64) {
		return float64(f.cells[cell].IntervalCount), exposure[cell].Weight
	}), cycle)
	firstCell := slices.IndexFunc(f.cells, func(cell summary.MetricCell) bool { return cell.Count > 0 })
	isGap := func(cell int) bool {
		return all.Contains(cell) && f.cells[cell].Count == 0 && d.timeline.GetSeconds(cell) > cycle.Seconds()
	}
	return d.buildSeries(func(cell int) (sum, weight float64) {
		if d.timeline.GetSeconds(cell) > cycle.Seconds() && (cell == firstCell && cell > 0 || isGap(cell-1) || isGap(cell+1)) {
			return 0, 0 // The points start or stop inside it.
		}
		times, marginNanos := d.timeline.Cells[cell], replacementCycles*int64(cycle)
		earlierRate := findMaxLevel(pointRates[min(d.timeline.FindCell(all, times.End-marginNanos), cell) : cell+1])
		laterRate := findMaxLevel(pointRates[cell:max(d.timeline.FindCell(all, times.Start+marginNanos), cell+1)])
		if share := knownRates[cell].GetLevel() / min(earlierRate, laterRate); share < minKnownShare {
			return rates[cell].Sum, rates[cell].Weight * share
		}
		return rates[cell].Sum, rates[cell].Weight
	})
}
