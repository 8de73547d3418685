package changepoint

import (
	"cmp"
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
		if cellExcess > 0 && !open.IsEmpty() && s.isPause(series, open, Interval{open.End, cell}, minHealthyDuration) {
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

// isPause reports whether the cells later last for minDuration, and have enough data to differ from those of earlier.
func (s *scanner) isPause(series Series, earlier, later Interval, minDuration time.Duration) bool {
	const minZ = 3
	return s.GetDuration(later) >= minDuration && s.test.hasZ(series.Sum(earlier), series.Sum(later), minZ)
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
	episodes = slices.DeleteFunc(episodes, func(other episode) bool { return other.mass < likeMassShare/2*largest.mass })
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
		if core := findMaxExcess(s.series, &s.test, shift.Cells, boundary); s.isPause(s.series, shift.Cells,
			Interval{shift.Cells.End, rest.End}, recoveryDuration) && !core.IsEmpty() {
			shift.Cells = core
		}
	}
	if shift.IsOngoing = !s.isPause(s.series, shift.Cells, Interval{shift.Cells.End, rest.End}, recoveryDuration); shift.IsOngoing {
		shift.Cells.End = rest.End
	}
	return len(episodes)
}

// findWorstEpisode returns the part of cells with the greatest excess over their level. It can be empty.
func (s *scanner) findWorstEpisode(cells Interval) Interval {
	total := s.sumCells(cells)
	worst := findMaxExcess(s.series, &s.test, cells, total.GetLevel())
	during := s.sumCells(worst)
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
	if incident.IsEmpty() || shift.IsOngoing || shift.Effect < 1 {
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
		// A level with which the data starts can be the usual one.
		isUsual := s.sums[incident.First].Weight == 0 && 3*s.GetDuration(incident) > s.GetDuration(history)
		if isUsual || s.test.ComputeEffect(rest.GetLevel(), during.GetLevel()) < 1 ||
			!s.test.hasZ(rest, during, DefaultMinZ) ||
			s.GetDuration(history)-s.GetDuration(incident) < 2*minHealthyDuration {
			return Interval{}
		}
		return Interval{max(incident.First-1, 0), min(incident.End+1, history.End)}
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
		return other.mass < likeMassShare*mass
	})

	// The durations of bursts are exponential, and the larger ones are briefer.
	meanSeconds := burstSeconds * cmp.Or(s.test.BurstFactor, 1)
	if !s.IsOpen { // A request for a short window asks for short faults.
		meanSeconds = min(meanSeconds, s.GetDuration(s.GetCurrent()).Seconds()/(3*MinEvidence))
	}
	burstCount := s.measureActiveSeconds(shift) / meanSeconds
	if s.test.BurstWeight > 0 {
		burstCount = min(burstCount, s.sumCells(shift.Cells).Weight/s.test.BurstWeight)
	}
	if !shift.IsOngoing || len(earlier) > 0 {
		burstCount /= 2
	}
	evidence := float64(burstCount * (1 + portable.Log(max(shift.Effect, 1))))
	shift.CanBeBurst = evidence < shift.Evidence
	shift.LimitEvidence(evidence)

	switch {
	case len(earlier) >= 2 || len(earlier) == 1 && episodeCount > 2:
		shift.LimitEvidence(s.test.RecurrenceEvidence / float64(len(earlier)))
	case len(earlier) == 1 && s.GetDuration(Interval{history.First, earlier[0].First}) < minHealthyDuration &&
		4*s.GetDuration(earlier[0].Interval) > s.GetDuration(history) &&
		s.test.ComputeEffect(s.original.Sum(earlier[0].Interval).GetLevel(), shift.Current) < 1:
		shift.LimitEvidence(s.test.RecurrenceEvidence)
	case episodeCount > 2: // Episodes that have always occurred are all this recent only by chance.
		shift.LimitEvidence(MinEvidence + s.test.RecurrenceEvidence +
			float64(float64(episodeCount)*portable.Log(1+s.GetDuration(history).Seconds()/seconds)))
	}
}

// measureActiveSeconds returns the duration of a constant excess with the sum and the sum of squares of that of shift.
func (s *scanner) measureActiveSeconds(shift *Shift) float64 {
	recent := Interval{min(s.CurrentStart, shift.Cells.First), len(s.series)}
	var coveredSeconds, sum, squareSum float64
	for cell := recent.First; cell < recent.End; cell++ {
		if s.series[cell].Weight <= 0 {
			continue
		}
		coveredSeconds += s.GetSeconds(cell)
		// Beyond twice the mean, the size of an excess says nothing about its duration.
		if excess := min((s.series[cell].GetLevel()-shift.Baseline)/(shift.Current-shift.Baseline), 2); excess > 0 &&
			shift.Cells.Contains(cell) {
			sum, squareSum = sum+float64(excess*s.GetSeconds(cell)), squareSum+float64(excess*excess*s.GetSeconds(cell))
		}
	}
	if squareSum == 0 {
		return 0
	}
	// A cell of a sparse series also stands for the time up to the next.
	seconds := sum * sum / squareSum * s.GetDuration(recent).Seconds() / coveredSeconds
	return min(seconds, (s.GetDuration(shift.Cells) + s.test.Interval).Seconds())
}
