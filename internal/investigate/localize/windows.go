package localize

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// SelectWindows returns a time from the onset of symptom, and one near the end of its baseline, in which a source of rate
// records a second has about recordCount. Each lasts from a minute to about an hour. A sample at the onset does not change
// as the incident goes on, and a rollout still has the old version there.
//
// Lengths are rounded, and a window that no onset anchors moves to a round time. Requests with overlapping windows thus
// read the same rows, which are then read once.
func (s *Scope) SelectWindows(symptom *detect.Symptom, rate, recordCount float64) callgraph.Windows {
	const maxMinutes = 64
	length := int64(time.Minute)
	if minutes := recordCount / rate / 60; minutes > 1 {
		length *= int64(RoundToPowerOfTwo(min(minutes, maxMinutes)))
	}
	current := symptom.Cells
	// The onset is somewhere inside a long cell, which can be on either side.
	if current.End-current.First > 1 && s.Timeline.GetSeconds(current.First) > float64(length)/2e9 {
		current.First++
	}
	baselineTimes, currentTimes := s.GetBaselineTimes(symptom), s.Timeline.GetTimes(current)
	windows := callgraph.Windows{Baseline: baselineTimes, Current: currentTimes}
	windows.Baseline.Start = max(baselineTimes.Start, baselineTimes.End-length)
	windows.Current.End = min(currentTimes.End, currentTimes.Start+length)
	if !s.Timeline.IsOpen {
		windows.Baseline = alignWindow(windows.Baseline, baselineTimes)
	}
	if !s.Timeline.IsOpen && !symptom.HasOnset && symptom.Cells.First == s.Timeline.CurrentStart {
		// The newest rows are in many small parts, which cost far more to read.
		currentTimes.End -= int64(2 * time.Minute)
		windows.Current = alignWindow(windows.Current, currentTimes)
	}
	return windows
}

// GetBaselineTimes returns the baseline of symptom, without a last cell that can contain the onset.
func (s *Scope) GetBaselineTimes(symptom *detect.Symptom) model.TimeRange {
	baseline := symptom.BaselineCells
	if baseline.End-baseline.First > 3 && baseline.End == symptom.Cells.First {
		baseline.End--
	}
	return s.Timeline.GetTimes(baseline)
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

// RoundToPowerOfTwo returns the power of two in (0.8, 1.6] times the positive value.
func RoundToPowerOfTwo(value float64) float64 {
	_, exponent := math.Frexp(0.8 * value)
	return math.Ldexp(1, exponent)
}
