package localize

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// unmergedNanos is the age up to which rows are in small parts on every node, and so cost far more to read.
const unmergedNanos = int64(2 * time.Minute)

// SelectWindows returns a time from the onset of symptom, and one near the end of its baseline, in which a source of
// rate records a second has about recordCount. Each lasts from a minute to about an hour. A sample at the onset does
// not change as the incident goes on, and a rollout still has the old version there.
//
// Lengths are rounded, and a window that no onset anchors moves to a round time. Requests with overlapping windows thus
// read the same rows, which are then read once.
func (s *Scope) SelectWindows(symptom *detect.Symptom, rate, recordCount float64) callgraph.Windows {
	length, current := selectLength(rate, recordCount), symptom.Cells
	// The onset is somewhere inside a long cell, which can be on either side.
	if current.End-current.First > 1 && s.Timeline.GetSeconds(current.First) > float64(length)/2e9 {
		current.First++
	}
	baselineTimes, currentTimes := s.GetBaselineTimes(symptom), s.Timeline.GetTimes(current)
	if onset := symptom.Onset; !onset.IsEmpty() && symptom.HasOnset && onset.Start < currentTimes.End &&
		(s.Timeline.IsOpen || onset.Start >= s.Timeline.Cells[s.Timeline.CurrentStart].Start) {
		currentTimes.Start = onset.Start
	}
	isUnanchored := !s.Timeline.IsOpen && !symptom.HasOnset && symptom.Cells.First == s.Timeline.CurrentStart
	isEstablished := s.isEstablished(symptom)
	if isEstablished && symptom.Signal != model.Metrics && currentTimes.End-currentTimes.Start >= 2*unmergedNanos {
		currentTimes.End -= unmergedNanos
	}
	switch {
	case isUnanchored:
		currentTimes = roundInward(currentTimes)
	case symptom.IsOngoing:
		currentTimes.End = roundInward(currentTimes).End
	}
	if symptom.IsOngoing && !symptom.IsProvisional && symptom.Signal != model.Metrics {
		currentTimes = RoundEnd(currentTimes)
	}
	if !s.Timeline.IsOpen {
		baselineTimes = roundInward(baselineTimes)
	}
	windows := callgraph.Windows{Baseline: baselineTimes, Current: currentTimes}
	windows.Baseline.Start = max(baselineTimes.Start, baselineTimes.End-length)
	windows.Current.End = min(currentTimes.End, currentTimes.Start+length)
	duration := time.Duration(windows.Current.End - windows.Current.Start)
	if symptom.IsOngoing && duration > 3*time.Minute {
		windows.Current.End -= int64(duration % time.Minute)
	}
	duration = time.Duration(windows.Baseline.End - windows.Baseline.Start)
	if duration > 4*time.Minute {
		windows.Baseline.Start += int64(duration % (4 * time.Minute))
	}
	if !s.Timeline.IsOpen {
		windows.Baseline = fitWholeMinutes(alignWindow(windows.Baseline, baselineTimes), baselineTimes)
	}
	if isUnanchored {
		older := currentTimes
		older.End = min(older.End, s.Timeline.GetTimes(current).End-unmergedNanos)
		windows.Current = fitWholeMinutes(alignWindow(windows.Current, older), currentTimes)
	} else if isEstablished {
		windows.Current = fitWholeMinutes(windows.Current, currentTimes)
	}
	return windows
}

// isEstablished reports whether symptom is so clear and so long that its first and last seconds add nothing. Those of
// a rollout do, because they can be the only ones with both versions.
func (s *Scope) isEstablished(symptom *detect.Symptom) bool {
	if !symptom.IsOngoing || symptom.Z < minOnsetZ || s.Timeline.GetDuration(symptom.Cells) < 2*time.Minute {
		return false
	}
	services := slices.Concat(s.Graph.ListDownstream(symptom.Service), s.Graph.ListCallers(symptom.Service))
	return !slices.ContainsFunc(services, func(name string) bool {
		return s.Services[name] != nil && len(s.Services[name].Rollouts) > 0
	})
}

// SelectSampleWindows is SelectWindows for a sample that locates or attributes symptom, and that no result cites. Its
// baseline is just before the onset if that is known. Those rows differ only by the fault, are in the same tier as the
// current ones, and are the same for all requests, whatever baseline they name. They also precede the rollouts of
// attributedServices, so that a new version is recognized as such.
func (s *Scope) SelectSampleWindows(
	symptom *detect.Symptom, rate, recordCount float64, attributedServices ...string,
) callgraph.Windows {
	const minuteNanos, marginNanos = int64(time.Minute), int64(20 * time.Second)
	windows, healthy := s.SelectWindows(symptom, rate, recordCount), s.findTimeBeforeOnset(symptom)
	for _, service := range attributedServices {
		for _, rollout := range cmp.Or(s.Services[service], &detect.Findings{}).Rollouts {
			if !rollout.HasOnset {
				return windows
			}
			// A canary's first failures precede the estimated onset, and would count as usual for its version.
			if healthy.IsEmpty() && windows.Baseline.Contains(rollout.Times.Start) {
				healthy = s.GetBaselineTimes(symptom)
			}
			healthy.End = min(healthy.End, rollout.Times.Start)
		}
	}
	end, fullLength := model.FloorTime(healthy.End-marginNanos, minuteNanos), selectLength(rate, recordCount)
	for length := fullLength; length >= max(fullLength/2, minuteNanos) && !healthy.IsEmpty(); length /= 2 {
		if end-length >= healthy.Start {
			windows.Baseline = model.TimeRange{Start: end - length, End: end}
			break
		}
	}
	return windows
}

// minOnsetZ is the z-score from which the onset of a symptom is certain enough to sample the time before it.
const minOnsetZ = 10

// NeedsEarlierCells reports whether the samples of symptom would use the time before its onset, if the Timeline had it.
func (s *Scope) NeedsEarlierCells(symptom *detect.Symptom) bool {
	const neededDuration = 140 * time.Second // A whole minute, and a margin before the onset.
	before := changepoint.Interval{First: s.Timeline.CurrentStart, End: symptom.Cells.First}
	return symptom.IsTraceable() && symptom.Z >= minOnsetZ && s.Timeline.GetDuration(before) < neededDuration
}

// findTimeBeforeOnset returns an empty range if the onset is unknown or uncertain. It uses the clearest series with the
// degradation of symptom, because noise can delay the onset of a sparse one.
func (s *Scope) findTimeBeforeOnset(symptom *detect.Symptom) model.TimeRange {
	clearest := symptom
	for index := range s.Services[symptom.Service].Symptoms {
		if other := &s.Services[symptom.Service].Symptoms[index]; other.Z > clearest.Z && isSameDegradation(other, symptom) {
			clearest = other
		}
	}
	switch {
	case clearest.Z < minOnsetZ || s.Timeline.IsOpen || symptom.IsEscalation:
		return model.TimeRange{}
	case !clearest.BeforeOnset.IsEmpty() || !clearest.HasOnset:
		return clearest.BeforeOnset
	}
	onset := min(clearest.Cells.First, symptom.Cells.First)
	return s.Timeline.GetTimes(changepoint.Interval{First: s.Timeline.CurrentStart, End: onset})
}

// selectLength returns the nanoseconds in which a source of rate records a second has about recordCount.
func selectLength(rate, recordCount float64) int64 {
	const maxMinutes = 64
	if minutes := recordCount / rate / 60; minutes > 1 {
		return int64(RoundToPowerOfTwo(min(minutes, maxMinutes))) * int64(time.Minute)
	}
	return int64(time.Minute)
}

// GetBaselineTimes returns the baseline of symptom, without a last cell that can contain the onset.
func (s *Scope) GetBaselineTimes(symptom *detect.Symptom) model.TimeRange {
	baseline := symptom.BaselineCells
	if baseline.First == baseline.End {
		return symptom.BeforeOnset
	}
	if baseline.End-baseline.First > 3 && baseline.End == symptom.Cells.First {
		baseline.End--
	}
	times := s.Timeline.GetTimes(baseline)
	if symptom.Onset.Start > times.Start && symptom.Onset.Start < times.End {
		times.End = symptom.Onset.Start
	}
	return times
}

// GetOnset returns the shortest time that is known to contain the onset of symptom.
func (s *Scope) GetOnset(symptom *detect.Symptom) model.TimeRange {
	return cmp.Or(symptom.Onset, s.Timeline.Cells[symptom.Cells.First])
}

// GetOnsetBounds returns the time in which the onset of symptom is credible. It contains GetOnset.
func (s *Scope) GetOnsetBounds(symptom *detect.Symptom) model.TimeRange {
	if !symptom.Onset.IsEmpty() {
		return symptom.Onset.Union(symptom.OnsetBounds)
	}
	return s.Timeline.GetOnsetBounds(&symptom.Shift)
}

// roundInward rounds both ends of times to a power of two of minutes that is at most a quarter of its length, if any
// is.
func roundInward(times model.TimeRange) model.TimeRange {
	const maxStepMinutes = 8
	maxMinutes := min((times.End-times.Start)/int64(4*time.Minute), maxStepMinutes)
	if maxMinutes <= 0 {
		return times
	}
	step := int64(time.Minute) << (bits.Len64(uint64(maxMinutes)) - 1)
	return model.TimeRange{Start: -model.FloorTime(-times.Start, step), End: model.FloorTime(times.End, step)}
}

// RoundEnd returns times without the partial minute or half minute at its end, if that is under half of it. Requests
// that end within that time then share their reads.
func RoundEnd(times model.TimeRange) model.TimeRange {
	for _, step := range [...]int64{int64(time.Minute), int64(time.Minute / 2)} {
		if times.End-times.Start >= 2*step {
			return model.TimeRange{Start: times.Start, End: model.FloorTime(times.End, step)}
		}
	}
	return times
}

// delayToMinute moves window to the next whole minute, if it then ends a minute before endNanos. The estimates of one
// onset differ between requests.
func delayToMinute(window model.TimeRange, endNanos int64) model.TimeRange {
	delay := -model.FloorTime(-window.Start, int64(time.Minute)) - window.Start
	if window.End+delay+int64(time.Minute) > endNanos {
		return window
	}
	return model.TimeRange{Start: window.Start + delay, End: window.End + delay}
}

// alignWindow moves window, within limits, to start at a nearby multiple of the longest step that fits.
func alignWindow(window, limits model.TimeRange) model.TimeRange {
	for _, step := range [...]time.Duration{8 * time.Minute, 4 * time.Minute, 2 * time.Minute, time.Minute} {
		earlier, later := model.FloorTime(window.Start, int64(step)), -model.FloorTime(-window.Start, int64(step))
		for _, start := range [...]int64{earlier, later} {
			if end := start + window.End - window.Start; start >= limits.Start && end <= limits.End {
				return model.TimeRange{Start: start, End: end}
			}
		}
	}
	return window
}

// fitWholeMinutes returns the whole minutes of limits that are nearest to window, unless they are under half as long.
func fitWholeMinutes(window, limits model.TimeRange) model.TimeRange {
	const step = int64(time.Minute)
	first, end := -model.FloorTime(-limits.Start, step), model.FloorTime(limits.End, step)
	length := min(model.FloorTime(window.End-window.Start, step), end-first)
	if length <= 0 || 2*length < window.End-window.Start {
		return window
	}
	start := min(max(model.FloorTime(window.Start, step), first), end-length)
	return model.TimeRange{Start: start, End: start + length}
}

// RoundToPowerOfTwo returns the power of two in (0.8, 1.6] times the positive value.
func RoundToPowerOfTwo(value float64) float64 {
	_, exponent := math.Frexp(0.8 * value)
	return math.Ldexp(1, exponent)
}
