package changepoint

import (
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/portable"
)

const (
	// minRecoveryDuration is the time at the baseline's level after which a shift has ended.
	minRecoveryDuration = 30 * time.Second
	// minHealthyDuration is the time that can serve as a baseline, or separate two episodes.
	minHealthyDuration, minSingleCellBaseline = time.Minute, 5 * time.Minute
	// minLookback and minBaselineCells are the least extent of a baseline on an open Timeline that has enough data.
	minLookback, minBaselineCells = 20 * time.Minute, 3
	// A change is not examined below minEffect, or below minExaminedZ under sampling noise alone.
	minEffect, minExaminedZ = 0.5, 2.3
)

// scanner is the state of the scan of one series.
type scanner struct {
	*Timeline
	test          Test
	original      Series
	series        Series   // original, or a copy without one incident.
	sums          []Sample // sums[cell] adds series[:cell].
	scores        []float64
	signedSquares []float64
	moments       []moments
	masked        Series // The memory of the copy.
	unexplained   Series // The memory of original, if the Timeline has MaskedCells.
}

var scannerPool = sync.Pool{New: func() any { return new(scanner) }}

func (t *Timeline) acquireScanner(series Series, test Test) *scanner {
	s := scannerPool.Get().(*scanner)
	s.Timeline, s.test, s.original = t, test, t.maskSeries(series, &s.unexplained)
	s.setSeries(s.original)
	return s
}

func (s *scanner) release() {
	s.Timeline, s.original, s.series = nil, nil, nil
	scannerPool.Put(s)
}

func (s *scanner) setSeries(series Series) {
	s.series, s.sums = series, slices.Grow(s.sums[:0], len(series)+1)[:len(series)+1]
	var total Sample
	for cell, sample := range series {
		s.sums[cell], total = total, total.add(sample)
	}
	s.sums[len(series)] = total
}

func (s *scanner) sumCells(cells Interval) Sample {
	return s.sums[cells.End].subtract(s.sums[cells.First])
}

// Scan returns the interval in which series is most clearly worse than its baseline. It reaches into the current
// window, and one that is still going on takes precedence. On an open Timeline, it can start at any cell.
func (t *Timeline) Scan(series Series, test Test) Shift {
	if test.IsSteady(series) {
		return Shift{}
	}
	s := t.acquireScanner(series, test)
	defer s.release()
	return s.excludeMaskedCells(s.scanSeries())
}

func (s *scanner) scanSeries() Shift {
	first := s.findClearestShift()
	// One incident must not blind a series, so the second hypothesis is that the worst episode was one.
	incident := s.findIncident(&first)
	if incident.IsEmpty() {
		return s.keepIfCurrent(first)
	}
	s.masked = append(s.masked[:0], s.original...)
	clear(s.masked[incident.First:incident.End])
	s.setSeries(s.masked)
	second := s.keepIfCurrent(s.findClearestShift())
	if first = s.keepIfCurrent(first); second.Cells.First < incident.End || !second.IsClearerThan(&first) {
		return first
	}
	second.BaselineCells = s.excludeCells(second.BaselineCells, incident)
	if first.IsSignificant() && incident.Contains(first.Cells.First) &&
		s.GetDuration(Interval{incident.End, second.Cells.First}) < minRecoveryDuration {
		first.Cells.End, first.IsOngoing = second.Cells.End, second.IsOngoing // The incident has only abated.
		return first
	}
	return second
}

func (s *scanner) keepIfCurrent(shift Shift) Shift {
	if !shift.IsOngoing && shift.Cells.End <= s.CurrentStart {
		return Shift{}
	}
	return shift
}

// excludeCells returns the part of baseline after incident or, if that is too short, the part before it.
func (s *scanner) excludeCells(baseline, incident Interval) Interval {
	earlier := Interval{baseline.First, min(incident.First, baseline.End)}
	later := Interval{max(incident.End, baseline.First), baseline.End}
	if s.GetDuration(later) >= min(2*minHealthyDuration, max(s.GetDuration(earlier), 1)) {
		return later
	}
	return earlier
}

// findClearestShift searches the intervals that reach the end of the data, and then those that end with the worst
// episode of the current window.
func (s *scanner) findClearestShift() Shift {
	data := s.series.trim(Interval{End: len(s.series)})
	shift := s.findShiftUpTo(data.End)
	if shift.IsSignificant() || data.End <= s.CurrentStart {
		return shift
	}
	current := Interval{s.CurrentStart, data.End}
	worst := s.findWorstEpisode(current)
	during, after := s.sumCells(worst), s.sumCells(Interval{worst.End, data.End})
	if after.Weight <= 0 || s.test.ComputeEffect(after.GetLevel(), during.GetLevel()) < minEffect ||
		!s.test.hasZ(s.sumCells(data).subtract(during), during, s.test.getMinExaminedZ()) {
		return shift
	}
	if ended := s.findShiftUpTo(worst.End); ended.IsClearerThan(&shift) {
		return ended
	}
	return shift
}

// findShiftUpTo scores every onset under sampling noise, and evaluates the best one of each order of duration.
func (s *scanner) findShiftUpTo(end int) (clearest Shift) {
	const durationFactor = 3
	for first := s.scoreOnsets(end); first < end; {
		onset, bestScore := end, 0.0
		for cell := first; cell < end; cell++ {
			if score := s.scores[cell]; score > bestScore && score > s.scores[cell-1] {
				onset, bestScore = cell, score
			}
		}
		if onset == end {
			break
		}
		cells := s.series.trim(Interval{onset, end})
		// The earlier onset fits better, so a later one replaces a significant shift only as a much larger one.
		if shift := s.evaluateCells(cells); shift.IsClearerThan(&clearest) &&
			(!clearest.IsSignificant() || !clearest.IsOngoing ||
				(shift.Current-shift.Baseline)/(clearest.Current-clearest.Baseline) > durationFactor) {
			clearest = shift
		}
		first = max(onset+1, s.FindCell(cells, s.Cells[end-1].End-int64(s.GetDuration(cells))/durationFactor))
	}
	return clearest
}

// scoreOnsets sets s.scores to the deviance of the step at each cell before end, or to 0 if that step is too small.
// It returns the first cell with a score, or end.
func (s *scanner) scoreOnsets(end int) (firstScored int) {
	s.scores = slices.Grow(s.scores[:0], end)[:end]
	clear(s.scores)
	minDeviance := s.test.getMinExaminedZ() * s.test.getMinExaminedZ()
	firstScored, baseline, firstOnset := end, Interval{End: s.CurrentStart}, max(s.CurrentStart, 1)
	if s.IsOpen {
		baseline.First, firstOnset = end, 1
	}
	for onset := end - 1; onset >= firstOnset; onset-- {
		if s.series[onset].Weight == 0 {
			s.scores[onset] = s.scores[min(onset+1, end-1)] // Or each point of a sparse series would be a local maximum.
			if s.scores[onset] > 0 {
				firstScored = onset
			}
			continue
		}
		if s.IsOpen {
			start := s.Cells[onset].Start - int64(s.getLookback(Interval{onset, end}))
			baseline = Interval{min(baseline.First, max(onset-minBaselineCells, 0)), onset}
			for baseline.First > 0 && (s.Cells[baseline.First].Start > start || s.sumCells(baseline).Weight <= 0) {
				baseline.First--
			}
		}
		before, after := s.sumCells(baseline), s.sumCells(Interval{onset, end})
		if before.Weight <= 0 || s.test.ComputeEffect(before.GetLevel(), after.GetLevel()) < minEffect ||
			!s.test.canReachDeviance(before, after, minDeviance) {
			continue
		}
		if score := s.test.computeScore(before, after); s.test.Distribution == Normal || score >= minDeviance {
			s.scores[onset], firstScored = score, onset
		}
	}
	return firstScored
}

func (s *scanner) getLookback(cells Interval) time.Duration {
	return max(minLookback, 2*s.GetDuration(cells))
}

// getHistory returns all cells that are healthy if a shift starts at onset.
func (s *scanner) getHistory(onset int) Interval {
	if !s.IsOpen {
		onset = min(onset, s.CurrentStart)
	}
	return s.series.trim(Interval{End: onset})
}

// selectRecentCells returns the part of history with whose level cells are compared.
func (s *scanner) selectRecentCells(history, cells Interval) Interval {
	if !s.IsOpen {
		return history
	}
	first := s.FindCell(history, s.GetTimes(history).End-int64(s.getLookback(cells)))
	for first > history.First && s.series.CountCells(Interval{first, history.End}) < minBaselineCells {
		first--
	}
	return s.series.trim(Interval{first, history.End})
}

// evaluateCells returns the shift whose best step is cells, with its true shape and its evidence.
func (s *scanner) evaluateCells(cells Interval) Shift {
	shift := Shift{Cells: cells, BaselineCells: s.selectRecentCells(s.getHistory(cells.First), cells)}
	if !s.isMeasurable(shift.BaselineCells) {
		return Shift{}
	}
	if s.measureLevels(&shift); shift.Effect == 0 {
		return Shift{}
	}
	episodeCount := s.fitEpisodes(&shift)
	s.measureLevels(&shift)
	if shift.Effect < minEffect ||
		!s.test.hasZ(s.sumCells(shift.BaselineCells), s.sumCells(shift.Cells), s.test.getMinExaminedZ()) {
		return Shift{}
	}
	s.excludeOnsetCell(&shift)
	s.fitOnset(&shift)
	shift.LikelyStart = s.findLikelyStart(&shift)
	s.measureEvidence(&shift)
	// The prior divides its mass among the onsets, so the search is paid for.
	shift.Evidence -= portable.Log(float64(len(s.Cells)-min(s.CurrentStart, shift.OnsetCells.First)) /
		float64(shift.OnsetCells.End-shift.OnsetCells.First))
	s.weighHarmlessShapes(&shift, episodeCount)
	if shift.IsOngoing && shift.Cells.End < len(s.series) {
		shift.MaxIdleDuration = s.estimateMaxIdleDuration(s.series, &s.test, shift.Cells)
	}
	if shift.HasOnset = s.HasDataBefore(s.original, shift.Cells.First); shift.HasOnset && shift.Effect >= 1 {
		s.verifyOnset(s.original, &s.test, &shift)
	}
	return shift
}

// isMeasurable reports whether baseline is long enough to be the normal level. One cell shows no variance, so it is a
// baseline only if the request names it, or if it is long and its records have a known variance. A shorter cell in which
// a metric starts can have only its first point.
func (s *scanner) isMeasurable(baseline Interval) bool {
	if !s.IsOpen {
		return !baseline.IsEmpty() &&
			s.GetDuration(baseline) >= min(s.test.Interval, s.GetDuration(s.original.trim(Interval{End: s.CurrentStart})))
	} else if baseline.End-baseline.First >= 2 {
		return s.GetDuration(baseline) >= max(minHealthyDuration, 2*s.test.Interval)
	}
	return s.test.IsFailureShare && s.GetDuration(baseline) >= minHealthyDuration ||
		s.GetDuration(baseline) >= minSingleCellBaseline && (s.test.Distribution == Binomial ||
			s.test.UnitVariance > 0 && (s.test.Interval == 0 || baseline.First == 0 || s.GetDuration(baseline) >= time.Hour))
}

func (s *scanner) measureLevels(shift *Shift) {
	shift.Baseline, shift.Current = s.sumCells(shift.BaselineCells).GetLevel(), s.sumCells(shift.Cells).GetLevel()
	shift.Effect = max(0, s.test.ComputeEffect(shift.Baseline, shift.Current))
}

// Compare measures series in the cells and the baseline of the shift of another series, without a search.
func (t *Timeline) Compare(series Series, test Test, other *Shift) Shift {
	s := t.acquireScanner(series, test)
	defer s.release()
	shift := Shift{
		Cells: other.Cells, BaselineCells: other.BaselineCells, OnsetCells: other.OnsetCells, IsOngoing: other.IsOngoing,
		HasOnset: other.HasOnset,
	}
	if s.measureLevels(&shift); s.sumCells(shift.Cells).Weight <= 0 || s.sumCells(shift.BaselineCells).Weight <= 0 {
		shift.Effect = 0
	} else if shift.Effect > 0 {
		s.measureEvidence(&shift)
	}
	return shift
}
