package changepoint

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// episode is a time at a worse level, which a pause separates from the next.
type episode struct {
	Interval
	mass float64 // The excess over the baseline, times the seconds.
}

// listEpisodes divides cells of series at the pauses in which it has lost three quarters of shift.
func (s *scanner) listEpisodes(series Series, cells Interval, shift *Shift) (episodes []episode) {
	sign, threshold := s.test.getSign(), shift.Baseline+(shift.Current-shift.Baseline)/4
	var open Interval
	var excess, maxExcess float64
	closeEpisode := func() {
		if !open.IsEmpty() {
			seconds := max(s.GetDuration(open), s.test.Interval).Seconds()
			episodes = append(episodes, episode{open, sign * (series.Sum(open).GetLevel() - shift.Baseline) * seconds})
		}
		open, excess, maxExcess = Interval{}, 0, 0
	}
	for cell := cells.First; cell < cells.End; cell++ {
		cellExcess := float64(sign * (series[cell].Sum - float64(threshold*series[cell].Weight)))
		if cellExcess > 0 && !open.IsEmpty() && s.separatesEpisodes(series, open, Interval{open.End, cell}) {
			closeEpisode()
		}
		if open.IsEmpty() {
			open, excess = Interval{cell, cell}, 0
		}
		if excess += cellExcess; excess > maxExcess {
			open.End, maxExcess = cell+1, excess
		}
	}
	closeEpisode()
	return episodes
}

// minPauseZ is the z-score by which a better level at a given time differs from that of an episode.
const minPauseZ = 3

// isPause reports whether the cells later last for minDuration, and have enough data to differ from those of earlier.
func (s *scanner) isPause(series Series, earlier, later Interval, minDuration time.Duration) bool {
	return s.GetDuration(later) >= minDuration && s.test.hasZ(series.Sum(earlier), series.Sum(later), minPauseZ)
}

// isRecovery is isPause for the cells after earlier. Among counted failures or errors, they are the run after the last
// one. Chance gives that the z-score z with the probability exp(-z*z/2), so minRunZ ends one continuing fault in 1,000.
func (s *scanner) isRecovery(earlier, later Interval, minDuration time.Duration) bool {
	const minRunZ = 3.7
	countsBadEvents := s.test.IsFailureShare || s.test.Distribution == Poisson && !s.test.IsDecrease
	return s.isPause(s.series, earlier, later, minDuration) &&
		(!countsBadEvents || s.test.hasZ(s.series.Sum(earlier), s.series.Sum(later), minRunZ))
}

// separatesEpisodes is isPause for cells that could have been anywhere in earlier. It pays for that search, because a
// long episode of a sparse series has runs of good records by chance.
func (s *scanner) separatesEpisodes(series Series, earlier, later Interval) bool {
	if !s.isPause(series, earlier, later, minHealthyDuration) {
		return false
	}
	positionCount := max(s.GetDuration(earlier).Seconds()/s.GetDuration(later).Seconds(), 1)
	return s.test.hasZ(series.Sum(earlier), series.Sum(later), math.Sqrt(minPauseZ*minPauseZ+float64(2*portable.Log(positionCount))))
}

// fitEpisodes sets the end of shift, and returns the number of its episodes. Two episodes are an incident and its
// relapse, so on an open Timeline shift becomes the first. More are one intermittent fault.
func (s *scanner) fitEpisodes(shift *Shift) (episodeCount int) {
	rest := s.series.trim(Interval{shift.Cells.First, len(s.series)})
	episodes := s.listEpisodes(s.series, rest, shift)
	if len(episodes) == 0 {
		return 0
	}
	largest := slices.MaxFunc(episodes, func(left, right episode) int { return cmp.Compare(left.mass, right.mass) })
	minMass := likeMassShare / 2 * min(largest.mass, math.Abs(shift.Current-shift.Baseline)*minLookback.Seconds())
	episodes = slices.DeleteFunc(episodes, func(other episode) bool { return other != largest && other.mass < minMass })
	if len(episodes) == 2 && s.IsOpen {
		episodes, rest.End = episodes[:1], episodes[1].First
	}
	recoveryDuration := minRecoveryDuration
	for index := 1; index < len(episodes) && len(episodes) > 2; index++ {
		recoveryDuration = max(recoveryDuration, s.GetDuration(Interval{episodes[index-1].End, episodes[index].First})*3/2)
	}
	shift.Cells = Interval{episodes[0].First, episodes[len(episodes)-1].End}
	if len(episodes) == 1 { // The level of the step was diluted by the time after the episode.
		boundary := s.test.getBoundary(shift.Baseline, s.sumCells(shift.Cells).GetLevel())
		if core := findMaxExcess(s.series, &s.test, shift.Cells, boundary); s.isRecovery(shift.Cells,
			Interval{shift.Cells.End, rest.End}, recoveryDuration) && !core.IsEmpty() {
			shift.Cells = core
		}
	}
	shift.LikelyEnd = s.GetTimes(shift.Cells).End
	if shift.IsOngoing = !s.isRecovery(shift.Cells, Interval{shift.Cells.End, rest.End}, recoveryDuration); shift.IsOngoing {
		shift.Cells.End = rest.End
	}
	return len(episodes)
}

// findWorstEpisode returns the part of cells with the greatest excess over their level. It can be empty.
func (s *scanner) findWorstEpisode(cells Interval) Interval {
	total := s.sumCells(cells)
	worst := findMaxExcess(s.series, &s.test, cells, total.GetLevel())
	during := s.sumCells(worst)
	if level := total.GetLevel(); s.test.ComputeEffect(total.subtract(during).GetLevel(),
		during.GetLevel()) < minEffect {
		// Among many cells, those that exceed the level by chance dilute a short episode.
		worst = findMaxExcess(s.series, &s.test, cells,
			level+float64(s.test.getSign()*minEffect*s.test.getMargin(level)))
		during = s.sumCells(worst)
	}
	if rest := total.subtract(during).GetLevel(); s.test.ComputeEffect(rest, during.GetLevel()) >= minEffect {
		// A large episode is dated by its own level, so that noise does not extend it.
		worst = cmp.Or(findMaxExcess(s.series, &s.test, worst, s.test.getBoundary(rest, during.GetLevel())), worst)
	}
	return worst
}

// findIncident returns the cells of an episode that has ended and can hide a later shift, with their neighbors. That
// is shift itself, or the worst episode of its history. The result can be empty.
func (s *scanner) findIncident(shift *Shift) Interval {
	incident := shift.Cells
	if incident.IsEmpty() || shift.IsOngoing || shift.Effect < 1 || !s.IsOpen && !shift.IsSignificant() {
		onset := cmp.Or(shift.OnsetCells.First, s.CurrentStart)
		history := s.getHistory(onset)
		if s.IsOpen {
			lookback := 3 * s.getLookback(Interval{onset, len(s.series)})
			history = s.series.trim(Interval{s.FindCell(history, s.GetTimes(history).End-int64(lookback)), history.End})
		}
		if outage := s.findOutage(history); !outage.IsEmpty() {
			return outage
		}
		incident = s.findWorstEpisode(history)
		during := s.sumCells(incident)
		rest := s.sumCells(history).subtract(during)
		// Failures with which the data starts can be chronic.
		isUsual := s.test.IsFailureShare && s.sums[incident.First].Weight == 0 && 3*s.GetDuration(incident) > s.GetDuration(history)
		minIncidentEffect := 1.0
		if shift.IsSignificant() {
			minIncidentEffect = 2
		}
		// A long cell dilutes an incident, which then still adds to the noise.
		isDiluted := shift.Effect >= 1 && 8*s.GetDuration(incident) < s.GetDuration(history) &&
			!incident.IsEmpty() && s.GetSeconds(incident.First) > s.GetDuration(shift.Cells).Seconds()
		if isUsual || !isDiluted && s.test.ComputeEffect(rest.GetLevel(), during.GetLevel()) < minIncidentEffect ||
			!s.test.hasZ(rest, during, 2*minExaminedZ) ||
			s.GetDuration(history)-s.GetDuration(incident) < 2*minHealthyDuration {
			return Interval{}
		}
		return Interval{max(incident.First-1, 0), min(incident.End+1, history.End)}
	}
	if incident.First = shift.OnsetCells.First; s.IsOpen { // A cell that excludeOnsetCell has removed has a part of it too.
		incident.First = min(incident.First, shift.BaselineCells.End)
	}
	return Interval{incident.First, min(incident.End+1, len(s.series))}
}

// findOutage returns the start of history up to its healthiest minutes, if Test.IsFailureShare and the difference is
// MaxDifference. No such share of failures is usual, however long it has lasted.
func (s *scanner) findOutage(history Interval) Interval {
	level := s.sumCells(history).GetLevel()
	if !s.test.IsFailureShare || level < s.test.MaxDifference/2 {
		return Interval{}
	}
	healthy := findMaxExcess(s.series, s.test.invert(), history, level/2)
	if s.GetDuration(healthy) < minHealthyDuration ||
		s.sumCells(Interval{history.First, healthy.First}).GetLevel()-s.sumCells(healthy).GetLevel() < s.test.MaxDifference {
		return Interval{}
	}
	return Interval{End: healthy.First}
}

// weighHarmlessShapes limits the evidence of shift, which has episodeCount episodes, by that over a burst, over a
// level with which the data starts, and over episodes that have always recurred.
func (s *scanner) weighHarmlessShapes(shift *Shift, episodeCount int) {
	history := s.original.trim(Interval{End: shift.OnsetCells.First})
	if !s.IsOpen {
		history = s.original.trim(Interval{End: s.CurrentStart})
	}
	seconds := max(s.GetDuration(shift.Cells), s.test.Interval).Seconds()
	mass := s.test.getSign() * (shift.Current - shift.Baseline) * seconds / float64(max(episodeCount, 1))
	earlier := slices.DeleteFunc(s.listEpisodes(s.original, history, shift), func(other episode) bool {
		// The night lowers the demand for hours, but by less.
		return other.mass < likeMassShare*mass || s.test.IsDecrease && s.GetSeconds(other.First) >= time.Hour.Seconds() &&
			s.test.ComputeEffect(s.original.Sum(other.Interval).GetLevel(), shift.Current) >= 1
	})

	// The durations of bursts are exponential, and the larger ones are briefer.
	meanSeconds := burstSeconds * cmp.Or(s.test.BurstFactor, 1)
	if !s.IsOpen { // A request for a short window asks for short faults.
		meanSeconds = min(meanSeconds, s.GetDuration(s.GetCurrent()).Seconds()/(3*MinEvidence))
	}
	activeSeconds := s.measureActiveSeconds(shift)
	burstCount := activeSeconds / meanSeconds
	if !shift.IsOngoing || len(earlier) > 0 {
		burstCount /= 2
	}
	size := shift.Effect
	if s.test.IsDecrease && s.test.MinRatio > 1 && shift.Current >= 0 { // A fall cannot exceed a few margins.
		const maxRatio = 20
		size = max(size, (min(shift.Baseline/shift.Current, maxRatio)-1)/(s.test.MinRatio-1)/2)
	}
	evidence, last := float64(burstCount*(1+portable.Log(max(size, 1)))), s.series[shift.Cells.End-1]
	youngEvidence := shift.Evidence
	if s.test.TailRate > 0 {
		tailEvidence := s.test.TailRate * (shift.Current - shift.Baseline) * max(s.sumCells(shift.Cells).Weight-1, 0)
		evidence, youngEvidence = min(evidence, tailEvidence), min(youngEvidence, tailEvidence)
	}
	if s.test.IsFailureShare && s.test.Interval.Seconds() > burstSeconds && 4*activeSeconds < 7*s.test.Interval.Seconds() {
		// One observation can hold an outage of all requests, which is briefer by their share.
		outageSeconds := (shift.Current - shift.Baseline) * activeSeconds
		evidence = min(evidence, MinEvidence+float64(outageSeconds/burstSeconds*(1-portable.Log(s.test.MinDifference))))
	}
	shift.CanBeBurst = evidence < shift.Evidence && shift.IsOngoing && s.test.ComputeEffect(shift.Baseline, last.GetLevel()) >= 1
	shift.MaxEvidence = evidence
	shift.LimitEvidence(evidence)
	if youngEvidence > evidence && len(earlier) == 0 && episodeCount <= 1 && s.lastsUntilEnd(shift) {
		shift.YoungEvidence = youngEvidence
	}

	if s.test.IsEpisodic { // A short history can fall between two episodes.
		rarity := (s.GetDuration(history).Seconds()+seconds)/EpisodeSeconds - 1
		if len(earlier) > 0 && !s.test.IsDecrease { // The pauses of a low rate are too short to tell its episodes apart.
			rarity = min(rarity, 2*TailIndex*portable.Log(1+mass/earlier[0].mass))
		}
		shift.LimitEvidence(MinEvidence + float64(TailIndex*portable.Log(1+size)) + rarity)
	}
	isInitialLevel := len(earlier) == 1 && s.GetDuration(Interval{history.First, earlier[0].First}) < minHealthyDuration &&
		4*s.GetDuration(earlier[0].Interval) > s.GetDuration(history)
	if isInitialLevel {
		initialLevel := s.original.Sum(earlier[0].Interval).GetLevel()
		if isInitialLevel = s.test.ComputeEffect(initialLevel, shift.Current) < 1; !isInitialLevel {
			shift.Discount(initialLevel)
		}
	}
	if len(earlier) >= 2 || len(earlier) == 1 && episodeCount > 2 || isInitialLevel || s.isDailyLevel(shift) {
		shift.WeighRecurrences(&s.test, size, len(earlier))
	} else if episodeCount > 2 { // Episodes that have always occurred are all this recent only by chance.
		shift.CanBeBurst = false
		shift.LimitEvidence(MinEvidence + float64(s.test.RecurrenceEvidence*portable.Log(1+size)) +
			float64(float64(episodeCount-1)*portable.Log(1+s.GetDuration(history).Seconds()/seconds)))
	}
}

// lastsUntilEnd reports whether the cells after the LikelyEnd of shift are too sparse to show a better level.
func (s *scanner) lastsUntilEnd(shift *Shift) bool {
	end := s.FindCell(shift.Cells, shift.LikelyEnd)
	later := s.sumCells(Interval{end, shift.Cells.End})
	return shift.IsOngoing && (shift.LikelyEnd == 0 || later.Weight <= 0 ||
		!s.test.hasZ(s.sumCells(Interval{shift.Cells.First, end}), later, minExaminedZ))
}

// isDailyLevel reports whether shift is too old to tell from a daily cycle, and had the same level a day earlier.
func (s *scanner) isDailyLevel(shift *Shift) bool {
	dayBefore := s.GetTimes(shift.Cells).End - int64(24*time.Hour)
	cell := s.FindCell(Interval{0, shift.Cells.First}, dayBefore)
	return s.IsOpen && s.GetDuration(shift.Cells) > minLookback && cell < shift.Cells.First &&
		s.Cells[cell].Contains(dayBefore) && s.original[cell].Weight > 0 &&
		s.test.ComputeEffect(s.original[cell].GetLevel(), shift.Current) < 1
}

// measureActiveSeconds returns the duration of a constant excess with the sum and the sum of squares of that of shift.
func (s *scanner) measureActiveSeconds(shift *Shift) float64 {
	cells := s.series.trim(Interval{shift.OnsetCells.First, shift.Cells.End})
	recent := Interval{min(s.CurrentStart, cells.First), len(s.series)}
	var coveredSeconds, sum, squareSum float64
	for cell := recent.First; cell < recent.End; cell++ {
		if s.series[cell].Weight <= 0 {
			continue
		}
		coveredSeconds += s.GetSeconds(cell)
		// Beyond twice the mean, the size of an excess says nothing about its duration.
		if excess := min((s.series[cell].GetLevel()-shift.Baseline)/(shift.Current-shift.Baseline), 2); excess > 0 &&
			cells.Contains(cell) {
			sum, squareSum = sum+float64(excess*s.GetSeconds(cell)), squareSum+float64(excess*excess*s.GetSeconds(cell))
		}
	}
	if squareSum == 0 {
		return 0
	}
	// A cell of a sparse series also stands for the time up to the next.
	seconds := sum * sum / squareSum * s.GetDuration(recent).Seconds() / coveredSeconds
	return min(seconds, (s.GetDuration(cells) + s.test.Interval).Seconds())
}

// findMaxExcess returns the part of cells with the largest sum in excess of level, by Kadane's algorithm.
func findMaxExcess(series Series, test *Test, cells Interval, level float64) (best Interval) {
	var excess, bestExcess float64
	first, sign := cells.First, test.getSign()
	for cell := cells.First; cell < cells.End; cell++ {
		excess += float64(sign * (series[cell].Sum - float64(level*series[cell].Weight)))
		if excess <= 0 {
			excess, first = 0, cell+1
		} else if excess > bestExcess {
			bestExcess, best = excess, Interval{first, cell + 1}
		}
	}
	return best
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
