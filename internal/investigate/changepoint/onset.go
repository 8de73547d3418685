package changepoint

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// fitOnset sets the OnsetCells of shift to those at which its step is credible. If a ramp fits clearly better, they
// reach back to its start, and the levels are those at its ends.
func (s *scanner) fitOnset(shift *Shift) {
	// credibleDeviance gives about 90% for the position of a step, and rampDeviance pays for the ends of a ramp.
	const credibleDeviance, rampDeviance, minGradualDuration = 6, 12, 4 * time.Minute
	// Only the cells around the onset show its shape.
	span := Interval{shift.BaselineCells.First, shift.Cells.End}
	if !s.IsOpen && s.Cells[s.CurrentStart-1].End != s.Cells[s.CurrentStart].Start {
		span.First = s.CurrentStart
	}
	unitVariance := s.estimateUnitVariance(span, shift)
	difference, onset := shift.Current-shift.Baseline, shift.Cells.First
	shift.OnsetCells = Interval{onset, onset + 1}
	boundary := s.test.getBoundary(shift.Baseline, shift.Current)
	computeLoss := func(cells Interval) float64 { // The deviance that is lost if cells count as healthy.
		total := s.sumCells(cells)
		return 2 * difference * (total.Sum - float64(boundary*total.Weight)) / unitVariance
	}
	for cell := onset - 1; cell > span.First && -computeLoss(Interval{cell, onset}) < credibleDeviance; cell-- {
		if s.series[cell].Weight > 0 {
			shift.OnsetCells.First = cell
		}
	}
	for cell := onset + 1; cell < shift.Cells.End && computeLoss(Interval{onset, cell}) < credibleDeviance; cell++ {
		shift.OnsetCells.End = cell + 1
	}

	// A ramp also fits two steps better than one step does, but leaves much more than noise.
	ramp, gain, residual := s.fitRamp(span, onset)
	lackOfFit := residual - float64(unitVariance*float64(s.series.CountCells(span)+rampDeviance))
	if gain >= rampDeviance*max(unitVariance, s.test.getUnitVariance(max(shift.Baseline, shift.Current))) &&
		lackOfFit < gain {
		shift.OnsetCells.First = min(shift.OnsetCells.First, ramp.First)
		// A step inside a long cell looks like a ramp over that cell.
		shift.IsGradual = s.GetDuration(ramp) >= minGradualDuration+2*s.test.Interval && s.series.CountCells(ramp) > 3
		if baseline := s.selectRecentCells(s.getHistory(ramp.First), shift.Cells); s.isMeasurable(baseline) &&
			3*s.sumCells(baseline).Weight > s.sumCells(shift.BaselineCells).Weight {
			times := s.GetTimes(ramp)
			shift.Cells.First = s.series.trim(Interval{s.FindCell(Interval{ramp.First, onset}, times.Start+(times.End-times.Start)/3), onset + 1}).First
			shift.BaselineCells = baseline
			s.measureLevels(shift)
		}
		if final := shift.Cells; shift.IsGradual {
			final.First = min(ramp.End, s.FindCell(final, s.GetTimes(final).End-int64(minHealthyDuration)))
			shift.Effect = max(shift.Effect, s.test.ComputeEffect(shift.Baseline, s.sumCells(final).GetLevel()))
		}
	}
	// Normal levels drift, and a long cell does not show whether a change was abrupt.
	if shift.IsGradual || s.GetSeconds(onset) >= time.Hour.Seconds() && s.IsOpen {
		shift.Effect /= GetAgeFactor(s.GetDuration(shift.Cells))
	}
	if shift.IsGradual || s.GetSeconds(onset-1) > time.Hour.Seconds() && s.IsOpen {
		shift.Effect /= max(s.test.GradualFactor, 1)
	}
}

// findLikelyStart returns Shift.LikelyStart. A closed Timeline scores an onset without the current cells before it, so it
// leaves out those that are only a little better by chance.
func (s *scanner) findLikelyStart(shift *Shift) (startNanos int64) {
	boundary, maxExcess := s.test.getBoundary(shift.Baseline, shift.Current), 0.0
	for cell := shift.Cells.First - 1; cell >= s.CurrentStart && !s.IsOpen; cell-- {
		total := s.sumCells(Interval{cell, shift.Cells.First})
		if excess := s.test.getSign() * (total.Sum - float64(boundary*total.Weight)); excess > maxExcess {
			startNanos, maxExcess = s.Cells[cell].Start, excess
		}
	}
	return startNanos
}

// estimateUnitVariance returns the variance of one unit of weight in span, from the differences of adjacent cells.
func (s *scanner) estimateUnitVariance(span Interval, shift *Shift) float64 {
	var previous Sample
	var squareSum, pairCount float64
	for cell := span.First; cell < span.End; cell++ {
		if sample := s.series[cell]; sample.Weight > 0 {
			if previous.Weight > 0 && cell != shift.Cells.First {
				difference := sample.GetLevel() - previous.GetLevel()
				squareSum, pairCount = squareSum+difference*difference/(1/sample.Weight+1/previous.Weight), pairCount+1
			}
			previous = sample
		}
	}
	cellWeight := s.sumCells(shift.Cells).Weight / float64(s.series.CountCells(shift.Cells))
	drift := driftShare * s.test.getMargin(shift.Baseline)
	return max(squareSum/max(pairCount, 1), s.test.getUnitVariance(s.test.getBoundary(shift.Baseline, shift.Current)),
		drift*drift*cellWeight)
}

// moments are the sums of a regression of the levels of cells on their times.
type moments struct{ weight, sum, time, squaredTime, product float64 }

// fitRamp returns the cells around onset over which a linear change fits span best, by weighted least squares, the sum of
// squares that it explains beyond any step, and the one that remains.
func (s *scanner) fitRamp(span Interval, onset int) (ramp Interval, gain, residual float64) {
	getTime := func(timeNanos int64) float64 { return float64(timeNanos-s.Cells[onset].Start) / float64(time.Second) }
	s.moments = append(s.moments[:0], moments{})
	for cell := span.First; cell < span.End; cell++ {
		m, sample := s.moments[cell-span.First], s.series[cell]
		residual += float64(sample.Sum * sample.GetLevel())
		middle := (getTime(s.Cells[cell].Start) + getTime(s.Cells[cell].End)) / 2
		s.moments = append(s.moments, moments{
			m.weight + sample.Weight, m.sum + sample.Sum, m.time + float64(sample.Weight*middle),
			m.squaredTime + float64(sample.Weight*middle*middle), m.product + float64(sample.Sum*middle),
		})
	}
	total := s.moments[span.End-span.First]
	// The predictor is 0 before cells, rises to 1 during them, and stays there.
	computeExplained := func(cells Interval) float64 {
		first, last := &s.moments[cells.First-span.First], &s.moments[cells.End-span.First]
		sumX, sumXX, sumXY := total.weight-last.weight, total.weight-last.weight, total.sum-last.sum
		if !cells.IsEmpty() {
			start, length := getTime(s.Cells[cells.First].Start), s.GetDuration(cells).Seconds()
			timeSum, startSum := last.time-first.time, float64(start*(last.weight-first.weight))
			sumX += (timeSum - startSum) / length
			sumXX += (last.squaredTime - first.squaredTime - float64(start*(timeSum+timeSum-startSum))) / (length * length)
			sumXY += (last.product - first.product - float64(start*(last.sum-first.sum))) / length
		}
		covariance, variance := sumXY-sumX*total.sum/total.weight, sumXX-sumX*sumX/total.weight
		if first.weight == 0 || variance <= 0 {
			return 0
		}
		return covariance * covariance / variance
	}
	ramp = Interval{onset, onset}
	stepExplained := computeExplained(ramp)
	if stepExplained == 0 {
		return ramp, 0, 0
	}
	best := stepExplained
	tryRamp := func(cells Interval) {
		if explained := computeExplained(cells); explained > best {
			ramp, best = cells, explained
		}
	}
	for first := onset - 1; first > span.First; first-- {
		end := s.FindCell(Interval{onset, span.End}, 2*s.Cells[onset].Start-s.Cells[first].Start)
		tryRamp(Interval{first, end})
	}
	for end, first := onset, ramp.First; end <= span.End; end++ {
		tryRamp(Interval{first, end})
	}
	for first, end := onset, ramp.End; first > span.First; first-- {
		tryRamp(Interval{first, end})
	}
	for cell := ramp.First; cell < ramp.End; cell++ {
		stepExplained = max(stepExplained, computeExplained(Interval{cell, cell}))
	}
	return ramp, best - stepExplained, residual - total.sum*total.sum/total.weight - best
}

// GetAgeFactor returns the factor of the margin of a gradual shift that began age ago. Normal levels drift.
func GetAgeFactor(age time.Duration) float64 {
	return 1 + ageGrowth*portable.Log(max(age.Seconds()/minLookback.Seconds(), 1))/math.Ln2
}

// verifyOnset clears HasOnset if a gap precedes shift, and the few cells between the two can already have its level.
func (t *Timeline) verifyOnset(series Series, test *Test, shift *Shift) {
	const minDeviance = 9
	first := shift.Cells.First
	for first > shift.BaselineCells.First && t.HasDataBefore(series, first) {
		first = series.trim(Interval{0, first}).End - 1
	}
	shift.FirstAdjacentCell = first
	shift.HasOnset = first <= shift.BaselineCells.First ||
		test.computeDeviance(series.Sum(Interval{first, shift.Cells.First}), series.Sum(shift.Cells)) >= minDeviance
}

// HasDataBefore reports whether a cell with data closely precedes cell, with no gap of the Timeline between them.
func (t *Timeline) HasDataBefore(series Series, cell int) bool {
	// A sparse series may skip as many cells before cell as twice those before its next sample.
	next := series.trim(Interval{cell + 1, len(series)}).First
	maxGap := max(90*time.Second, 2*t.GetDuration(Interval{cell, next}))
	for first := cell; first > 0 && t.Cells[first-1].End == t.Cells[first].Start; first-- {
		if series[first-1].Weight > 0 {
			return t.GetDuration(Interval{first, cell}) <= maxGap
		}
	}
	return false
}

// excludeOnsetCell removes a long last cell from the baseline of shift if that cell already has a part of it.
func (s *scanner) excludeOnsetCell(shift *Shift) {
	last := Interval{shift.BaselineCells.End - 1, shift.BaselineCells.End}
	earlier := s.series.trim(Interval{shift.BaselineCells.First, last.First})
	if last.End == shift.Cells.First && s.GetDuration(last) >= minHealthyDuration && s.isMeasurable(earlier) &&
		s.test.ComputeEffect(s.sumCells(earlier).GetLevel(), s.sumCells(last).GetLevel()) >= minEffect {
		shift.BaselineCells = earlier
		s.measureLevels(shift)
	}
}
