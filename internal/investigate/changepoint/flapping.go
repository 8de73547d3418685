package changepoint

import "time"

const (
	// minBurstCount bursts, each after a pause of at most maxBurstPause, are one shift.
	minBurstCount, maxBurstPause = 3, 5 * time.Minute
	// minBurstEffect and minBurstShare are the rise of the share of failures in such a burst.
	minBurstEffect, minBurstShare = 4, 0.1
)

// findFlappingShift returns the shift of a share of failures that was healthy, and has had a series of similar bursts
// since. It is going on until a pause is clearly longer than the earlier ones, or than the current window.
func (t *Timeline) findFlappingShift(series Series, test *Test) Shift {
	const recentDuration = 3 * maxBurstPause
	all := series.trim(Interval{0, len(series)})
	recent := Interval{t.FindCell(all, t.GetTimes(all).End-int64(recentDuration)), all.End}
	if !series.hasWorseCell(recent, 1, minBurstShare) {
		return Shift{}
	}
	bursts := t.listBursts(series, recent)
	if len(bursts) < minBurstCount {
		return Shift{}
	}
	var burstTotal Sample
	var maxPause, maxDuration time.Duration
	for index, burst := range bursts[:len(bursts)-1] {
		burstTotal, maxDuration = burstTotal.add(series.Sum(burst)), max(maxDuration, t.GetDuration(burst))
		maxPause = max(maxPause, t.GetDuration(Interval{burst.End, bursts[index+1].First}))
	}
	last, flapping := bursts[len(bursts)-1], Interval{bursts[0].First, bursts[len(bursts)-1].End}
	pauseTotal := series.Sum(flapping).subtract(burstTotal).subtract(series.Sum(last))
	if last.End <= t.CurrentStart || maxPause > maxBurstPause || t.GetDuration(last) > 2*maxDuration ||
		t.GetDuration(Interval{last.End, all.End}) > maxPause*3/2 ||
		burstTotal.GetLevel()-pauseTotal.GetLevel() < minBurstShare ||
		test.computeEffect(pauseTotal.GetLevel(), burstTotal.GetLevel()) < minBurstEffect {
		return Shift{}
	}
	// Older cells are longer, and have the mean of bursts and pauses.
	boundary := pauseTotal.GetLevel() + (series.Sum(flapping).GetLevel()-pauseTotal.GetLevel())/4
	onset := bursts[0].First
	for cell := onset - 1; cell >= all.First && t.GetDuration(Interval{cell + 1, onset}) <= maxPause*3/2; cell-- {
		if series[cell].GetLevel() > boundary {
			onset = cell
		}
	}
	baseline := t.selectBaseline(series, onset)
	if t.GetDuration(baseline) < max(2*maxPause, minSingleCellBaseline) {
		return Shift{}
	}
	// The last burst can be a chance peak of another fault, which also fills the time around it.
	lastPauses := series.Sum(Interval{bursts[len(bursts)-2].End, all.End}).subtract(series.Sum(last))
	if steady := CompareSamples(series.Sum(baseline), lastPauses, *test); steady.IsSignificant() &&
		series.Sum(last).GetLevel() < max(burstTotal.GetLevel()/2, 5*lastPauses.GetLevel()) {
		return Shift{}
	}
	shift := t.measureCells(series, test, baseline, Interval{onset, all.End})
	shift.IsOngoing, shift.HasOnset, shift.FirstAdjacentCell = true, t.HasDataBefore(series, onset), baseline.First
	shift.ShiftedCellCount = countShiftedCells(series, test, shift.Cells, shift.Baseline)
	if all.End < len(series) {
		shift.MaxIdleDuration = t.estimateMaxIdleDuration(series, test, shift.Cells)
	}
	return shift
}

// listBursts returns the parts of cells whose shares are above the mean, and clearly above those of the time before.
// Bursts and pauses each last at least minShiftDuration, apart from a burst at the end of cells.
func (t *Timeline) listBursts(series Series, cells Interval) (bursts []Interval) {
	mean, runs := series.Sum(cells).GetLevel(), []Interval{}
	for cell := cells.First; cell < cells.End; cell++ {
		switch last := len(runs) - 1; {
		case series[cell].GetLevel() <= max(mean, minBurstShare):
		case last >= 0 && t.GetDuration(Interval{runs[last].End, cell}) < minShiftDuration:
			runs[last].End = cell + 1
		default:
			runs = append(runs, Interval{cell, cell + 1})
		}
	}
	pause := Interval{First: cells.First}
	for _, run := range runs {
		pause.End = run.First
		if (t.GetDuration(run) >= minShiftDuration || run.End == cells.End) && (len(bursts) == 0 ||
			ComputeBinomialDeviance(series.Sum(pause), series.Sum(run)) >= DefaultMinZ*DefaultMinZ) {
			bursts, pause.First = append(bursts, run), run.End
		}
	}
	return bursts
}
