package promquery

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
)

// window is the samples [first, end) in the range of one step.
type window struct{ first, end int }

// extrapolation is what the rate of a window needs of the times of its samples, in seconds.
type extrapolation struct {
	sampledInterval, durationToStart, durationToEnd float64
	// Of the increase, unless the counter reaches zero within durationToStart.
	factor float64
}

// windowList is the window of each step of a series. It is kept for the next series with the same sample times.
type windowList struct {
	firstEndMillis, intervalMillis, rangeMillis int64
	ctx                                         context.Context

	millis []int64 // Strictly ascending.
	// ordinals, if millis has only the ends of segments, has the position of each among all samples.
	ordinals       []int
	windows        []window
	extrapolations []extrapolation // Empty until computeRates needs them.
}

func (w *windowList) update(millis []int64) {
	if !slices.Equal(millis, w.millis) {
		w.findWindows(millis)
	}
}

func (w *windowList) findWindows(millis []int64) {
	w.millis, w.extrapolations = append(w.millis[:0], millis...), w.extrapolations[:0]
	first, end := 0, 0
	for step := range w.windows {
		endMillis := w.getEndMillis(step)
		for end < len(millis) && millis[end] <= endMillis {
			end++
		}
		for first < end && millis[first] <= endMillis-w.rangeMillis {
			first++
		}
		w.windows[step] = window{first, end}
	}
}

// yieldBefore yields before work on each sample of a large window. It aborts once the context has ended.
func (w *windowList) yieldBefore(current window) {
	if current.end-current.first >= minYieldingWindowSize {
		admission.YieldOrAbort(w.ctx)
	}
}

func (w *windowList) getEndMillis(step int) int64 {
	return w.firstEndMillis + int64(step)*w.intervalMillis
}

// computeRates is Prometheus's extrapolatedRate for a counter of floats without start times, with the same operations
// in the same order. divisor is the range in seconds for rate, and 1 for increase.
func (w *windowList) computeRates(results []float64, values floatBits, divisor float64) {
	if len(w.extrapolations) == 0 {
		w.computeExtrapolations(divisor)
	}
	hasReset := false
	for index := 1; index < len(values) && !hasReset; index++ {
		hasReset = values.get(index) < values.get(index-1)
	}
	extrapolations, results := w.extrapolations[:len(w.windows)], results[:len(w.windows)]
	for step, current := range w.windows {
		if current.end-current.first < 2 {
			results[step] = absentValue
			continue
		}
		if hasReset {
			w.yieldBefore(current)
		}
		results[step] = extrapolations[step].computeRate(values[current.first:current.end], hasReset, divisor)
	}
}

// computeRate returns the rate of the values of a window, of which only the first, the last and those around a decrease
// are needed.
func (e *extrapolation) computeRate(values floatBits, mayHaveReset bool, divisor float64) float64 {
	firstValue := values.get(0)
	increase := values.get(len(values)-1) - firstValue
	for index := 1; mayHaveReset && index < len(values); index++ {
		if values.get(index) < values.get(index-1) {
			increase += values.get(index - 1)
		}
	}
	if increase > 0 && firstValue >= 0 {
		if durationToZero := e.sampledInterval * (firstValue / increase); durationToZero < e.durationToStart {
			return increase * e.computeFactor(durationToZero, divisor)
		}
	}
	return increase * e.factor
}

func (w *windowList) computeExtrapolations(divisor float64) {
	w.extrapolations = slices.Grow(w.extrapolations, len(w.windows))[:len(w.windows)]
	for step, current := range w.windows {
		if current.end-current.first < 2 {
			continue
		}
		firstMillis, lastMillis := w.millis[current.first], w.millis[current.end-1]
		sampleCount := current.end - current.first
		if len(w.ordinals) > 0 {
			sampleCount = w.ordinals[current.end-1] - w.ordinals[current.first] + 1
		}
		w.extrapolations[step] = w.extrapolate(step, firstMillis, lastMillis, sampleCount, divisor)
	}
}

func (w *windowList) extrapolate(
	step int, firstMillis, lastMillis int64, sampleCount int, divisor float64,
) extrapolation {
	endMillis := w.getEndMillis(step)
	times := extrapolation{
		sampledInterval: float64(lastMillis-firstMillis) / 1000,
		durationToStart: float64(firstMillis-(endMillis-w.rangeMillis)) / 1000,
		durationToEnd:   float64(endMillis-lastMillis) / 1000,
	}
	// A larger gap means that the series starts or ends within the window.
	averageInterval := times.sampledInterval / float64(sampleCount-1)
	maxGap := averageInterval * 1.1
	if times.durationToStart >= maxGap {
		times.durationToStart = averageInterval / 2
	}
	if times.durationToEnd >= maxGap {
		times.durationToEnd = averageInterval / 2
	}
	times.factor = times.computeFactor(times.durationToStart, divisor)
	return times
}

func (e *extrapolation) computeFactor(durationToStart, divisor float64) float64 {
	return (e.sampledInterval + durationToStart + e.durationToEnd) / e.sampledInterval / divisor
}
