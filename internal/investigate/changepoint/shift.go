package changepoint

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minShiftDuration is the time over which a briefer shift is averaged.
	minShiftDuration = 30 * time.Second
	// minRecoveryDuration is the time at the baseline's level after which a shift has ended.
	minRecoveryDuration = 30 * time.Second
	// minIncidentDuration separates an earlier incident, which is removed from a baseline, from a burst, which is not.
	minIncidentDuration = 50 * time.Second
	// minLookback and minBaselineCells are the least extent of a baseline on an open Timeline that has enough data.
	minLookback      = 20 * time.Minute
	minBaselineCells = 3
	// minOpenBaseline is the least time before an onset that the search for one accepts as a baseline.
	minOpenBaseline, minSingleCellBaseline = time.Minute, 5 * time.Minute
	// minEffect is the effect below which a change is not examined.
	minEffect = 0.4
	// minExaminedZ is the z-score under sampling noise below which a change is not examined.
	minExaminedZ = 2.3
	// minIncidentEffect is that of an earlier incident, and maxIncidents the number that a baseline excludes.
	minIncidentEffect, maxIncidents = 2, 3
	// maxCyclicFailureShare is the rise of a share of failures from which no daily cycle accounts for it.
	maxCyclicFailureShare = 0.05
	// minHealthyDuration is the time without an incident that can serve as a baseline.
	minHealthyDuration = time.Minute
)

// Shift is an interval in which a series is worse than its baseline. The zero value means that there is none.
type Shift struct {
	Cells Interval `cbor:"1,keyasint,omitzero"`
	// BaselineCells is the latest part of the baseline that has no earlier incident.
	BaselineCells Interval `cbor:"2,keyasint,omitzero"`
	// Baseline and Current are the levels.
	Baseline float64 `cbor:"3,keyasint,omitzero"`
	Current  float64 `cbor:"4,keyasint,omitzero"`
	// Effect is the change in units of the Test's threshold, reduced if the baseline has a similar burst.
	Effect float64 `cbor:"5,keyasint,omitzero"`
	Z      float64 `cbor:"6,keyasint,omitzero"`
	// Strength is the lesser of Effect and Z / Test.MinZ.
	Strength float64 `cbor:"7,keyasint,omitzero"`
	// ShiftedCellCount is the number of Cells whose level is nearer to Current than to Baseline.
	ShiftedCellCount int `cbor:"8,keyasint,omitzero"`
	// IsOngoing is false if the series has returned to its baseline.
	IsOngoing bool `cbor:"9,keyasint,omitzero"`
	// HasOnset is false if no data just before Cells shows a better level, so that the shift was already present.
	HasOnset bool `cbor:"10,keyasint,omitzero"`
	// FirstAdjacentCell starts the data that precedes Cells without a gap.
	FirstAdjacentCell int `cbor:"11,keyasint,omitzero"`
	// Evidence is the natural logarithm of the Bayes factor of a fault over all harmless hypotheses.
	Evidence float64 `cbor:"12,keyasint,omitzero"`
	// OnsetCells has the onset with a probability of about 90%. For a ramp, they reach from its start to Cells.First.
	OnsetCells Interval `cbor:"13,keyasint,omitzero"`
	// IsGradual means that the level has changed over many minutes.
	IsGradual bool `cbor:"14,keyasint,omitzero"`
	// CanBeBurst means that the most likely harmless hypothesis is a burst, so that Evidence grows if the shift lasts.
	CanBeBurst bool `cbor:"15,keyasint,omitzero"`
	// MaxIdleDuration is set if the data ends with an ongoing shift. After a longer time without data, the series has
	// stopped, unless its records are late.
	MaxIdleDuration time.Duration `cbor:"-"`
}

// IsSignificant reports whether the shift passes both the threshold and the z-score of its Test.
func (s *Shift) IsSignificant() bool { return s.Strength >= 1 }

// IsLasting reports whether shift is going on, or ended only after longer than a process takes to start.
func (t *Timeline) IsLasting(shift *Shift) bool {
	const minDuration = 3 * time.Minute
	return shift.IsOngoing || t.GetDuration(shift.Cells) >= minDuration
}

// FindShift returns the worst interval of the current window. On an open Timeline, a significant shift that is still
// going on takes precedence, wherever it began.
func (t *Timeline) FindShift(series Series, test Test) Shift {
	if !t.IsOpen {
		return t.compareWindows(series, &test, Interval{0, t.CurrentStart}, t.GetCurrent())
	}
	if test.isSteady(series) {
		return Shift{}
	}
	ongoing := t.findOngoingShift(series, &test, maxIncidents)
	if ongoing.IsSignificant() {
		return ongoing
	}
	shift := t.compareWindows(series, &test, t.selectBaseline(series, t.CurrentStart), t.GetCurrent())
	if !shift.IsSignificant() {
		// A shift that has ended in the current window can fill the time before it.
		if ended := t.findEndedShift(series, &test, t.CurrentStart, maxIncidents); ended.IsSignificant() {
			return ended
		}
	}
	if ongoing.Strength > shift.Strength {
		return ongoing
	}
	return shift
}

// findOngoingShift returns the shift at the end of series, which can have fewer cells than the open t. Its baseline
// excludes up to incidentCount earlier shifts.
func (t *Timeline) findOngoingShift(series Series, test *Test, incidentCount int) Shift {
	onset := findLastStep(series, test)
	if onset == 0 {
		return Shift{}
	}
	onset = t.skipRecoveries(series, test, onset)
	shift := t.compareWithEarlierCells(series, test, onset)
	if shift.IsSignificant() || incidentCount == 0 {
		return shift
	}
	earlier := t.findEndedShift(series[:onset], test, t.selectBaseline(series, onset).First, incidentCount-1)
	if earlier.IsSignificant() && earlier.Effect >= minIncidentEffect &&
		t.GetDuration(earlier.Cells) >= minIncidentDuration {
		series = slices.Clone(series)
		clear(series[earlier.Cells.First:earlier.Cells.End])
		if relapse := t.compareWithEarlierCells(series, test, onset); relapse.Strength > shift.Strength {
			return relapse
		}
	}
	return shift
}

// compareWithEarlierCells returns the shift of series that starts at or after the cell onset and is going on.
func (t *Timeline) compareWithEarlierCells(series Series, test *Test, onset int) Shift {
	baseline := t.selectBaseline(series, onset)
	shift := t.compareWindows(series, test, baseline, Interval{onset, len(series)})
	shift.Effect /= GetAgeFactor(t.GetDuration(shift.Cells))
	shift.Strength = min(shift.Strength, shift.Effect)
	// One cell shows no variance, so it is a baseline only if it is long, and its records have a known one.
	isMeasurable := series.CountCells(baseline) >= 2 ||
		t.GetDuration(baseline) >= minSingleCellBaseline && (test.Distribution == Binomial || test.UnitVariance > 0)
	if !shift.IsOngoing || t.GetDuration(baseline) < minOpenBaseline || !isMeasurable ||
		t.isDailyPattern(series, test, &shift) {
		return Shift{}
	}
	return shift
}

// findEndedShift returns the shift from which series has recovered after the cell minEnd, wherever it began.
func (t *Timeline) findEndedShift(series Series, test *Test, minEnd, incidentCount int) Shift {
	recovery := findLastStep(series, test.invert())
	if recovery <= minEnd {
		return Shift{}
	}
	shift := t.findOngoingShift(series[:recovery], test, incidentCount)
	if !shift.IsSignificant() || shift.Cells.End <= minEnd || !t.hasRecovered(series, test, shift.Cells, len(series)) {
		return Shift{}
	}
	shift.IsOngoing = false
	return shift
}

// MeasureShift compares the cells of another series' shift with its baseline cells, without a search.
func (t *Timeline) MeasureShift(series Series, test Test, other *Shift) Shift {
	shift := t.measureCells(series, &test, other.BaselineCells, other.Cells)
	shift.IsOngoing, shift.HasOnset = other.IsOngoing, other.HasOnset
	return shift
}

// selectBaseline returns the cells before the cell onset with which a shift from there to the end is compared.
func (t *Timeline) selectBaseline(series Series, onset int) Interval {
	baseline := series.trim(Interval{0, onset})
	lookback := max(minLookback, 2*t.GetDuration(Interval{onset, len(series)}))
	first := t.FindCell(baseline, t.GetTimes(baseline).End-int64(lookback))
	for first > baseline.First && series.CountCells(Interval{first, baseline.End}) < minBaselineCells {
		first--
	}
	return Interval{first, baseline.End}
}

// findLastStep returns the cell from which the rest of series differs most clearly, for the worse, from the cells just
// before, or 0.
func findLastStep(series Series, test *Test) (onset int) {
	const minComparedCells = 18
	var after, before Sample
	var afterCount, beforeCount, bestScore float64
	// Weights are capped at maxWeight, the maximum of the latest cells, or a day would outweigh the last minutes.
	maxWeight := 0.0
	for cell, cellCount := len(series)-1, 0; cell >= 0 && cellCount < minComparedCells; cell-- {
		if series[cell].Weight > 0 {
			maxWeight = max(maxWeight, series[cell].Weight)
			cellCount++
		}
	}
	getSample := func(cell int) Sample {
		if sample := series[cell]; sample.Weight <= 2*maxWeight {
			return sample
		}
		return Sample{series[cell].GetLevel() * 2 * maxWeight, 2 * maxWeight}
	}
	first := len(series)
	for cell := len(series) - 1; cell > 0; cell-- {
		if series[cell].Weight == 0 {
			continue
		}
		sample := getSample(cell)
		after, before, afterCount, beforeCount = after.add(sample), before.subtract(sample), afterCount+1, beforeCount-1
		for first > 0 && beforeCount < max(afterCount, minComparedCells) {
			first--
			if series[first].Weight > 0 {
				before, beforeCount = before.add(getSample(first)), beforeCount+1
			}
		}
		if beforeCount == 0 || test.ComputeEffect(before.GetLevel(), after.GetLevel()) < minEffect {
			continue
		}
		difference := after.GetLevel() - before.GetLevel()
		score := difference * difference / (1/before.Weight + 1/after.Weight)
		if test.Distribution != Normal {
			if !test.canReachDeviance(before, after, bestScore) {
				continue
			}
			score = test.computeDeviance(before, after)
		}
		if score > bestScore {
			onset, bestScore = cell, score
		}
	}
	return onset
}

// skipRecoveries returns onset, or the first cell of the last relapse if series returned to its baseline after onset.
func (t *Timeline) skipRecoveries(series Series, test *Test, onset int) int {
	const minPauseDuration = 90 * time.Second
	inverse, level := test.invert(), series.Sum(t.selectBaseline(series, onset)).GetLevel()
	threshold := level + test.getSign()*test.getMargin(level)
	for {
		pause := findMaxExcess(series, inverse, Interval{onset, len(series)}, threshold)
		healthy, relapse := series.Sum(pause), series.Sum(Interval{pause.End, len(series)})
		if t.GetDuration(pause) < minPauseDuration || test.ComputeEffect(healthy.GetLevel(), relapse.GetLevel()) < 1 ||
			test.computeDeviance(healthy, relapse) < DefaultMinZ*DefaultMinZ {
			return onset
		}
		onset = pause.End
	}
}

// isDailyPattern reports whether a shift is too old to tell from a daily cycle, and had the same level a day earlier.
func (t *Timeline) isDailyPattern(series Series, test *Test, shift *Shift) bool {
	if test.IsFailureShare && shift.Current-shift.Baseline >= maxCyclicFailureShare {
		return false
	}
	dayBefore := t.GetTimes(shift.Cells).End - int64(24*time.Hour)
	cell := t.FindCell(Interval{0, shift.Cells.First}, dayBefore)
	return t.GetDuration(shift.Cells) > minLookback && cell < shift.Cells.First && t.Cells[cell].Contains(dayBefore) &&
		series[cell].Weight > 0 && test.ComputeEffect(series[cell].GetLevel(), shift.Current) < 1
}

func (t *Timeline) compareWindows(series Series, test *Test, baseline, current Interval) Shift {
	baseline, current = series.trim(baseline), series.trim(current)
	if baseline.First == baseline.End || current.First == current.End {
		return Shift{}
	}
	level, sign := series.Sum(baseline).GetLevel(), test.getSign()
	healthySeries, healthyCells, threshold := series, baseline, level+sign*minEffect*test.getMargin(level)
	if series.hasWorseCell(baseline, sign, threshold) {
		healthySeries, healthyCells, level = t.removeIncidents(series, test, baseline)
	} else if !test.IsFailureShare && !series.hasWorseCell(current, sign, threshold) {
		return Shift{}
	}
	if cells, isFound := t.findHealthyCells(healthySeries, test, baseline, series.Sum(current)); isFound {
		baseline, healthyCells, level = cells, cells, healthySeries.Sum(cells).GetLevel()
	}
	cells := findWorstInterval(series, test, current, level)
	if cells.First == cells.End {
		return Shift{}
	}
	cells.End = t.findRecovery(series, test, healthySeries.Sum(baseline), cells, current.End)
	isOngoing := !t.hasRecovered(series, test, cells, current.End)
	if isOngoing {
		cells.End = current.End
	}
	averagedCells := cells
	for t.GetDuration(averagedCells) < t.LimitDuration(minShiftDuration) && averagedCells != current {
		if averagedCells.End < current.End {
			averagedCells.End++
		} else {
			averagedCells.First--
		}
	}
	if !test.hasZ(healthySeries.Sum(baseline), series.Sum(averagedCells), test.getMinExaminedZ()) {
		return Shift{}
	}
	shift := t.measureCells(healthySeries, test, baseline, averagedCells)
	if duration := t.GetDuration(averagedCells); t.IsOpen && duration < minShiftDuration {
		shift.Effect *= duration.Seconds() / minShiftDuration.Seconds()
		shift.Strength = min(shift.Strength, shift.Effect)
	}
	shift.Cells, shift.BaselineCells = cells, healthyCells
	shift.ShiftedCellCount = countShiftedCells(series, test, cells, level)
	shift.IsOngoing, shift.HasOnset = isOngoing, t.HasDataBefore(series, cells.First)
	if isOngoing && cells.End < len(series) {
		shift.MaxIdleDuration = t.estimateMaxIdleDuration(series, test, cells)
	}
	if shift.HasOnset && shift.Effect >= 1 {
		t.verifyOnset(series, test, &shift)
	}
	return shift
}

// findRecovery returns the end of a large shift in cells by its own level, if the rest up to end is no shift from
// baseline by itself, and otherwise cells.End. A few chance events after such a shift are enough to extend its cells.
func (t *Timeline) findRecovery(series Series, test *Test, baseline Sample, cells Interval, end int) int {
	const minCoreEffect, minRemainderZ = 5, 4
	core := findMaxExcess(series, test, cells, test.getBoundary(baseline.GetLevel(), series.Sum(cells).GetLevel()))
	remainder := series.Sum(Interval{core.End, end})
	if core.First == core.End || test.ComputeEffect(baseline.GetLevel(), series.Sum(core).GetLevel()) < minCoreEffect ||
		!t.hasRecovered(series, test, core, end) ||
		test.ComputeEffect(baseline.GetLevel(), remainder.GetLevel()) >= 1 && test.hasZ(baseline, remainder, minRemainderZ) {
		return cells.End
	}
	return core.End
}

// findHealthyCells finds the best sustained part of a baseline of failure shares, if the rest of it is an outage
// that is comparable to current.
func (t *Timeline) findHealthyCells(
	series Series, test *Test, baseline Interval, current Sample,
) (_ Interval, isFound bool) {
	const minOutageShare = 0.25 // removeIncidents finds a shorter one.
	total := series.Sum(baseline)
	if !test.IsFailureShare || total.Sum == 0 {
		return Interval{}, false
	}
	cells := series.trim(findMaxExcess(series, test.invert(), baseline, total.GetLevel()/2))
	healthy := series.Sum(cells)
	outage := total.subtract(healthy)
	if t.GetDuration(cells) < minHealthyDuration || outage.Weight < minOutageShare*total.Weight ||
		outage.GetLevel() < current.GetLevel()/4 || !test.hasZ(healthy, outage, DefaultMinZ) ||
		test.ComputeEffect(healthy.GetLevel(), outage.GetLevel()) < 1 {
		return Interval{}, false
	}
	// The cells are a pause of chronic failures if those have also filled the time before them, unless their share
	// is harm from any baseline.
	earlier := series.Sum(Interval{0, cells.First})
	if healthy.Weight < min(earlier.Weight, outage.Weight) && earlier.GetLevel() >= outage.GetLevel()/2 &&
		outage.GetLevel()-healthy.GetLevel() < test.MaxDifference {
		return Interval{}, false
	}
	// An outage shifts nearly all other cells, unlike recurring bursts.
	boundary, shiftedCount := test.getBoundary(healthy.GetLevel(), outage.GetLevel()), 0
	for _, sample := range series[baseline.First:baseline.End] {
		if sample.Sum > boundary*sample.Weight {
			shiftedCount++
		}
	}
	return cells, 4*shiftedCount > 3*(series.CountCells(baseline)-series.CountCells(cells))
}

// estimateMaxIdleDuration returns the time without data that series does not reach by chance, at the density of cells.
func (t *Timeline) estimateMaxIdleDuration(series Series, test *Test, cells Interval) time.Duration {
	const gapFactor, minMissingCount = 3, 10
	duration := minRecoveryDuration
	if test.Distribution != Poisson {
		duration = max(duration,
			time.Duration(min(minMissingCount/series.Sum(cells).Weight, gapFactor)*float64(t.GetDuration(cells))))
	}
	for first, cell := cells.First, cells.First; cell < cells.End; cell++ {
		if series[cell].Weight > 0 {
			duration, first = max(duration, gapFactor*t.GetDuration(Interval{first, cell})), cell+1
		}
	}
	return duration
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

func (t *Timeline) measureCells(series Series, test *Test, baseline, cells Interval) Shift {
	before, after := series.Sum(baseline), series.Sum(cells)
	shift := Shift{Cells: cells, BaselineCells: baseline, Baseline: before.GetLevel(), Current: after.GetLevel()}
	effect := test.ComputeEffect(shift.Baseline, shift.Current)
	if before.Weight == 0 || after.Weight == 0 || effect <= 0 {
		return shift
	}
	// A shift must also exceed burstLevel, the baseline's worst burst of the same length, by half of the margin.
	burstLevel := t.findWorstLevel(series, test, baseline, t.GetDuration(cells), after.Weight/2)
	shift.Effect = max(0, min(effect, 2*test.ComputeEffect(burstLevel, shift.Current)))
	shift.Z = test.computeZ(series, baseline, cells)
	shift.Evidence = 15*math.Log1p(shift.Z*shift.Z/30) - math.Log1p(shift.Z) - 1
	shift.OnsetCells = Interval{cells.First, cells.First + 1}
	shift.Strength = min(shift.Effect, shift.Z/cmp.Or(test.MinZ, DefaultMinZ))
	return shift
}

// findWorstLevel returns the worst level among all of cells and their intervals of at least duration and minWeight.
func (t *Timeline) findWorstLevel(
	series Series, test *Test, cells Interval, duration time.Duration, minWeight float64,
) float64 {
	worstLevel, first := series.Sum(cells).GetLevel(), cells.First
	var window Sample
	for cell := cells.First; cell < cells.End; cell++ {
		window = window.add(series[cell])
		for t.GetDuration(Interval{first + 1, cell + 1}) >= duration &&
			window.Weight-series[first].Weight >= minWeight {
			window = window.subtract(series[first])
			first++
		}
		isLongEnough := t.GetDuration(Interval{first, cell + 1}) >= duration && window.Weight >= minWeight
		if isLongEnough && test.getSign()*(window.GetLevel()-worstLevel) > 0 {
			worstLevel = window.GetLevel()
		}
	}
	return worstLevel
}

// findWorstInterval returns the part of cells that is most likely to have shifted from baselineLevel. It can be empty.
func findWorstInterval(series Series, test *Test, cells Interval, baselineLevel float64) Interval {
	worst := findMaxExcess(series, test, cells, baselineLevel+test.getSign()*minEffect*test.getMargin(baselineLevel))
	if worst.First == worst.End {
		return worst
	}
	// A large shift is dated by its own level, so that noise before it does not move the onset.
	boundary := test.getBoundary(baselineLevel, series.Sum(worst).GetLevel())
	if refinedInterval := findMaxExcess(series, test, worst, boundary); refinedInterval.First < refinedInterval.End {
		worst.First = refinedInterval.First
	}
	return worst
}

// findMaxExcess returns the part of cells with the largest sum in excess of level, by Kadane's algorithm.
func findMaxExcess(series Series, test *Test, cells Interval, level float64) (best Interval) {
	var excess, bestExcess float64
	first, sign := cells.First, test.getSign()
	for cell := cells.First; cell < cells.End; cell++ {
		excess += sign * (series[cell].Sum - level*series[cell].Weight)
		if excess <= 0 {
			excess, first = 0, cell+1
		} else if excess > bestExcess {
			bestExcess, best = excess, Interval{first, cell + 1}
		}
	}
	return best
}

// hasRecovered reports whether the cells from cells.End to end have enough time and data to show that a shift is over.
func (t *Timeline) hasRecovered(series Series, test *Test, cells Interval, end int) bool {
	const minRecoveryZ = 3
	remainder := Interval{cells.End, end}
	return t.GetDuration(remainder) >= minRecoveryDuration &&
		test.hasZ(series.Sum(cells), series.Sum(remainder), minRecoveryZ)
}

// removeIncidents returns series without the earlier incidents in baseline, the latest long run of the other cells,
// and the level of all those. It does not modify series.
func (t *Timeline) removeIncidents(series Series, test *Test, baseline Interval) (Series, Interval, float64) {
	healthyCells, total := baseline, series.Sum(baseline)
	for range maxIncidents {
		cells := findWorstInterval(series, test, baseline, total.GetLevel())
		incident := series.Sum(cells)
		remainder := total.subtract(incident)
		if t.GetDuration(cells) < minIncidentDuration || t.GetDuration(baseline)-t.GetDuration(cells) < 2*time.Minute ||
			test.ComputeEffect(remainder.GetLevel(), incident.GetLevel()) < minIncidentEffect ||
			!test.hasZ(remainder, incident, DefaultMinZ) ||
			// A periodic job shifts only a part of the cells.
			4*countShiftedCells(series, test, cells, remainder.GetLevel()) <= 3*series.CountCells(cells) {
			break
		}
		series = slices.Clone(series)
		clear(series[cells.First:cells.End])
		total = series.Sum(baseline)
		if cells.End <= healthyCells.First || cells.First >= healthyCells.End {
			continue
		}
		earlier, later := Interval{healthyCells.First, cells.First}, Interval{cells.End, healthyCells.End}
		if t.GetDuration(later) >= min(minHealthyDuration, max(t.GetDuration(earlier), 1)) {
			healthyCells = later
		} else if earlier.First < earlier.End {
			healthyCells = earlier
		}
	}
	return series, healthyCells, total.GetLevel()
}

// RemoveWorstInterval returns a copy of series without the worst part of cells, and without the cells next to that.
func RemoveWorstInterval(series Series, test Test, cells Interval) Series {
	worst := findWorstInterval(series, &test, cells, series.Sum(cells).GetLevel())
	series = slices.Clone(series)
	if worst.First < worst.End {
		clear(series[max(worst.First-1, cells.First):min(worst.End+1, cells.End)])
	}
	return series
}

func countShiftedCells(series Series, test *Test, cells Interval, baselineLevel float64) int {
	boundary, shiftedCount := test.getBoundary(baselineLevel, series.Sum(cells).GetLevel()), 0
	for _, sample := range series[cells.First:cells.End] {
		if test.getSign()*(sample.Sum-boundary*sample.Weight) > 0 {
			shiftedCount++
		}
	}
	return shiftedCount
}
