package promquery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// Prometheus's rate takes deltas for a counter that is reset at each start time. It drops the first of a window and
// extrapolates the rest, which is wrong unless they are regular and of one sender. Here they are added instead.

// sumOverTime is the engine's own function, without the hooks.
var sumOverTime = promql.FunctionCalls["sum_over_time"]

var errInexactSenders = fmt.Errorf("%w: irate can miscount a series with several senders whose start times are not their previous ends; use rate",
	annotations.PromQLWarning)

// withDeltas returns function, or for rate, increase and irate one that adds up a window that has only deltas.
func withDeltas(name string, function promql.FunctionCall) promql.FunctionCall {
	if name != "rate" && name != "increase" && name != "irate" {
		return function
	}
	return func(
		vectors []promql.Vector, window promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		matrix := arguments[0].(*parser.MatrixSelector)
		selector := matrix.VectorSelector.(*parser.VectorSelector)
		deltas := findDeltas(selector, &window[0], helper.StartTimestamps)
		if deltas == nil {
			return function(vectors, window, arguments, helper)
		}
		endMillis := helper.Ts - selector.Offset.Milliseconds()
		if selector.Timestamp != nil {
			endMillis = *selector.Timestamp - selector.OriginalOffset.Milliseconds()
		}
		startMillis, factor, divisor := endMillis-matrix.Range.Milliseconds(), 1.0, 1.0
		getWeight := func(index int) float64 {
			return deltas.getShare(index, startMillis, endMillis, selector.Smoothed)
		}
		isAmbiguous := false
		switch {
		case name == "irate":
			deltas.keepLatest()
			deltas = deltas.splitSums(selector.UnexpandedSeriesSet.(*seriesSet).selector.iterator.coincidentDeltas)
			weights, hasSeveralSenders := deltas.listInstantWeights()
			isAmbiguous = hasSeveralSenders && deltas.hasUnmatchedStart()
			getWeight = func(index int) float64 { return weights[index] }
		case !selector.Anchored && !selector.Smoothed:
			factor = deltas.computeCoverageFactor(startMillis, endMillis)
		}
		if name == "rate" {
			divisor = matrix.Range.Seconds()
		}
		terms := deltas.applyWeights(getWeight)
		if len(terms.Floats)+len(terms.Histograms) == 0 {
			return helper.Out, nil
		}
		result, notes := sumOverTime(nil, promql.Matrix{terms}, arguments, helper)
		for index := range result {
			if result[index].F = result[index].F * factor / divisor; result[index].H != nil {
				result[index].H = result[index].H.Mul(factor).Div(divisor).Compact(0)
				result[index].H.CounterResetHint = histogram.GaugeType
			}
		}
		if isAmbiguous {
			notes.Add(errInexactSenders)
		}
		return result, notes
	}
}

// deltaWindow is the deltas that a function receives at one step: either floats or histograms, and at least one.
type deltaWindow struct {
	*promql.Series
	startTimes []int64 // As they were sent.
	// predecessors, for irate, has the result of matchStarts.
	predecessors []int
}

// findDeltas returns nil unless window, which is of the series that selector has opened last, has only deltas.
func findDeltas(
	selector *parser.VectorSelector, window *promql.Series, startTimes *promql.StartTimestamps,
) *deltaWindow {
	set, isStored := selector.UnexpandedSeriesSet.(*seriesSet)
	if !isStored || !set.selector.iterator.hasDeltas || (len(window.Floats) > 0) == (len(window.Histograms) > 0) {
		return nil
	}
	deltas, samples := &deltaWindow{Series: window, startTimes: startTimes.Floats}, set.selector.iterator.samples
	if len(window.Floats) == 0 {
		deltas.startTimes = startTimes.Histograms
	}
	index, _ := slices.BinarySearchFunc(samples, deltas.getTime(0), func(current sample, timeMillis int64) int {
		return cmp.Compare(current.time, timeMillis)
	})
	lastMillis := deltas.getTime(deltas.getLast())
	for ; index < len(samples) && samples[index].time <= lastMillis; index++ {
		if !samples[index].isDelta && !value.IsStaleNaN(samples[index].value) {
			return nil
		}
	}
	return deltas
}

// findCoincidentDeltas returns copies of the deltas that mergeMilliseconds will add up, by millisecond.
// The sorted samples have times in nanoseconds, and the copies in milliseconds.
func findCoincidentDeltas(samples []sample) (deltasByTime map[int64][]sample) {
	for first, end := 0, 0; first < len(samples); first = end {
		timeMillis, areValid := floorMillis(samples[first].time), true
		for ; end < len(samples) && floorMillis(samples[end].time) == timeMillis; end++ {
			startMillis := floorMillis(samples[end].startTime)
			areValid = areValid && startMillis != 0 && startMillis < timeMillis && samples[end].isDelta &&
				samples[end].getPrecedence() == samples[first].getPrecedence()
		}
		if end-first == 1 || !areValid {
			continue
		}
		if deltasByTime == nil {
			deltasByTime = map[int64][]sample{}
		}
		for _, delta := range samples[first:end] {
			if delta.time, delta.startTime = timeMillis, floorMillis(delta.startTime); delta.histogram != nil {
				delta.histogram = delta.histogram.Copy()
			}
			deltasByTime[timeMillis] = append(deltasByTime[timeMillis], delta)
		}
	}
	return deltasByTime
}

// keepLatest removes the deltas that are too old to affect irate.
func (d *deltaWindow) keepLatest() {
	const intervalCount, minCount = 4, 4
	var maxDurationMillis int64
	for index, startMillis := range d.startTimes {
		if startMillis != 0 {
			maxDurationMillis = max(maxDurationMillis, d.getTime(index)-startMillis)
		}
	}
	first := sort.Search(max(len(d.startTimes)-minCount, 0), func(index int) bool {
		return (d.getTime(d.getLast())-d.getTime(index))/intervalCount <= maxDurationMillis
	})
	d.startTimes = d.startTimes[first:]
	if len(d.Floats) > 0 {
		d.Series = &promql.Series{Metric: d.Metric, Floats: d.Floats[first:]}
	} else {
		d.Series = &promql.Series{Metric: d.Metric, Histograms: d.Histograms[first:]}
	}
}

// splitSums returns d with the deltas of deltasByTime in place of their sums. Those with one interval stay a sum if
// they repeat the start time of their process, which repeatsStart recognizes only in consecutive deltas.
func (d *deltaWindow) splitSums(deltasByTime map[int64][]sample) *deltaWindow {
	if len(deltasByTime) == 0 {
		return d
	}
	result := &deltaWindow{Series: &promql.Series{Metric: d.Metric}}
	isEnd, isStart := make(map[int64]bool, len(d.startTimes)), make(map[int64]bool, len(d.startTimes))
	for index, startMillis := range d.startTimes {
		isEnd[d.getTime(index)], isStart[startMillis] = true, true
	}
	for index, startMillis := range d.startTimes {
		timeMillis := d.getTime(index)
		deltas := deltasByTime[timeMillis]
		isRepeated := index > 0 && d.startTimes[index-1] == startMillis ||
			index < d.getLast() && d.startTimes[index+1] == startMillis
		if isRepeated && !isEnd[startMillis] && !isStart[timeMillis] &&
			!slices.ContainsFunc(deltas, func(delta sample) bool { return delta.startTime != startMillis }) {
			deltas = nil
		}
		if deltas == nil && len(d.Floats) > 0 {
			deltas = []sample{{startTime: startMillis, value: d.Floats[index].F}}
		} else if deltas == nil {
			deltas = []sample{{startTime: startMillis, histogram: d.Histograms[index].H}}
		}
		for _, delta := range deltas {
			if result.startTimes = append(result.startTimes, delta.startTime); delta.histogram == nil {
				result.Floats = append(result.Floats, promql.FPoint{T: timeMillis, F: delta.value})
			} else {
				result.Histograms = append(result.Histograms, promql.HPoint{T: timeMillis, H: delta.histogram})
			}
		}
	}
	return result
}

func (d *deltaWindow) getLast() int { return len(d.startTimes) - 1 }

func (d *deltaWindow) getTime(index int) int64 {
	if len(d.Floats) > 0 {
		return d.Floats[index].T
	}
	return d.Histograms[index].T
}

// getStart returns the start of a delta's interval, or its end if that is unknown. A delta that repeats the start time
// of the previous one starts at that one's end. Except in irate, so does one that misses that end by 1% or less.
func (d *deltaWindow) getStart(index int) int64 {
	startMillis, timeMillis := d.startTimes[index], d.getTime(index)
	if startMillis == 0 || startMillis >= timeMillis {
		return timeMillis
	}
	if d.predecessors != nil && d.predecessors[index] >= 0 {
		return d.getTime(d.predecessors[index])
	}
	if index > 0 {
		previousMillis := d.getTime(index - 1)
		if difference := startMillis - previousMillis; d.repeatsStart(index) ||
			d.predecessors == nil && 100*max(difference, -difference) <= timeMillis-previousMillis {
			return previousMillis
		}
	}
	return startMillis
}

// repeatsStart reports whether a delta has the start time of the previous one and follows it. The deltas of two senders
// with equal schedules share a start too, but end much closer to each other than to that start, or start where an
// earlier delta ends.
func (d *deltaWindow) repeatsStart(index int) bool {
	const minIntervalMillis = 1000
	startMillis, previousMillis := d.startTimes[index], d.getTime(index-1)
	if startMillis != d.startTimes[index-1] {
		return false
	}
	gapMillis, isSecond := d.getTime(index)-previousMillis, index >= 2 && d.startTimes[index-2] != startMillis
	toleranceMillis := gapMillis / 100
	next := sort.Search(index-1, func(earlier int) bool { return d.getTime(earlier) >= startMillis-toleranceMillis })
	if next < index-1 && d.startTimes[next] != startMillis && d.getTime(next) <= startMillis+toleranceMillis &&
		!d.continuesSchedule(index) {
		return false
	}
	return 2*gapMillis >= previousMillis-startMillis || gapMillis >= minIntervalMillis && !isSecond
}

// continuesSchedule reports whether a delta with the previous one's start ends one more interval after it, and alone.
func (d *deltaWindow) continuesSchedule(index int) bool {
	previousStart, gapMillis := d.startTimes[index], d.getTime(index)-d.getTime(index-1)
	if index >= 2 && d.startTimes[index-2] == previousStart {
		previousStart = d.getTime(index - 2)
	}
	difference := d.getTime(index-1) - previousStart - gapMillis
	return 50*max(difference, -difference) <= gapMillis &&
		(index == d.getLast() || 50*(d.getTime(index+1)-d.getTime(index)) > gapMillis)
}

// getShare returns the part of a delta that is in (startMillis, endMillis]. Unless isSmoothed, it is all at its end.
func (d *deltaWindow) getShare(index int, startMillis, endMillis int64, isSmoothed bool) float64 {
	first, last := d.getStart(index), d.getTime(index)
	switch {
	case isSmoothed && first < last:
		return float64(max(0, min(last, endMillis)-max(first, startMillis))) / float64(last-first)
	case last > startMillis && last <= endMillis:
		return 1
	default:
		return 0
	}
}

// computeCoverageFactor returns 1, unless the deltas cover (startMillis, endMillis] without a gap or an overlap. It
// then scales their duration to that of the window, so that a steady rate does not vary with the number of deltas.
func (d *deltaWindow) computeCoverageFactor(startMillis, endMillis int64) float64 {
	last := d.getLast()
	for index := 1; index <= last; index++ {
		if d.getStart(index) != d.getTime(index-1) {
			return 1
		}
	}
	firstMillis, lastMillis := d.getStart(0), d.getTime(last)
	maxGap := 1.1 * float64(lastMillis-d.getTime(0)) / float64(max(last, 1)) // As in Prometheus's extrapolation.
	if firstMillis > startMillis || float64(max(startMillis-firstMillis, endMillis-lastMillis)) >= maxGap {
		return 1
	}
	return float64(endMillis-startMillis) / float64(lastMillis-firstMillis)
}

// matchStarts sets d.predecessors to the earlier delta that ends at each start, or -1. Each has at most one successor,
// which hasSuccessor marks. Without such an end, a start in whole seconds matches an end that is rounded to it.
func (d *deltaWindow) matchStarts(hasSuccessor []bool) {
	predecessors := slices.Repeat([]int{-1}, len(d.startTimes))
	d.predecessors = predecessors
	for _, isRounded := range []bool{false, true} {
		for index, startMillis := range d.startTimes {
			if predecessors[index] >= 0 || startMillis == 0 || startMillis >= d.getTime(index) ||
				isRounded && startMillis%1000 != 0 {
				continue
			}
			if predecessors[index] = d.matchStart(index, isRounded, hasSuccessor); predecessors[index] >= 0 {
				hasSuccessor[predecessors[index]] = true
			}
		}
	}
}

// hasUnmatchedStart reports whether matchStarts has found no predecessor for a delta that starts after the first has ended.
func (d *deltaWindow) hasUnmatchedStart() bool {
	for index, predecessor := range d.predecessors {
		if predecessor < 0 && d.startTimes[index] >= d.getTime(0) {
			return true
		}
	}
	return false
}

// matchStart is matchStarts for one delta. Of several candidates, it takes that with the nearest duration and value.
func (d *deltaWindow) matchStart(index int, isRounded bool, hasSuccessor []bool) (predecessor int) {
	startMillis := d.startTimes[index]
	firstMillis, lastMillis := startMillis, startMillis
	if isRounded {
		firstMillis, lastMillis = startMillis-500, min(startMillis+999, d.getTime(index)-1)
	}
	predecessor, nearest := -1, math.Inf(1)
	first := sort.Search(index, func(earlier int) bool { return d.getTime(earlier) >= firstMillis })
	for candidate := first; candidate < index && d.getTime(candidate) <= lastMillis; candidate++ {
		if hasSuccessor[candidate] ||
			isRounded && (d.startTimes[candidate]%1000 != 0 || d.startTimes[candidate] >= startMillis) {
			continue
		}
		distance := computeRelativeDistance(float64(d.getTime(index)-startMillis),
			float64(d.getTime(candidate)-d.startTimes[candidate]))
		if !isRounded && distance > maxDurationDistance && d.predecessors[candidate] < 0 {
			continue // An inexact start can hit the end of another sender.
		}
		// The conversion prevents a fused multiply-add, which only some architectures have.
		distance = float64(durationWeight*distance) + computeRelativeDistance(d.getCount(index), d.getCount(candidate))
		if predecessor < 0 || distance < nearest {
			predecessor, nearest = candidate, distance
		}
	}
	return predecessor
}

const (
	// durationWeight lets another interval outweigh any difference of values, but not jitter.
	durationWeight = 10
	// maxDurationDistance is the relative distance of durations that differ by about a quarter.
	maxDurationDistance = 0.125
)

func computeRelativeDistance(a, b float64) float64 {
	return math.Abs(a-b) / cmp.Or(math.Abs(a)+math.Abs(b), 1)
}

func (d *deltaWindow) getCount(index int) float64 {
	if len(d.Floats) > 0 {
		return d.Floats[index].F
	}
	return d.Histograms[index].H.Count
}

// findPredecessor returns the previous delta of the same sender, or -1, and the start that follows from it. That is the
// delta whose end is nearest to the start, within a quarter of the duration, because senders round start times. It
// prefers those of about the same duration, and skips those that hasSuccessor marks.
func (d *deltaWindow) findPredecessor(index int, hasSuccessor []bool) (predecessor int, startMillis int64) {
	if startMillis, predecessor = d.getStart(index), d.predecessors[index]; predecessor >= 0 {
		return predecessor, startMillis
	}
	durationMillis := d.getTime(index) - startMillis
	toleranceMillis, nearest := durationMillis/4, [3]int64{math.MaxInt64}
	first := sort.Search(index, func(earlier int) bool { return d.getTime(earlier) >= startMillis-toleranceMillis })
	for candidate := first; candidate < index && d.getTime(candidate) <= startMillis+toleranceMillis; candidate++ {
		if hasSuccessor[candidate] {
			continue
		}
		endError := d.getTime(candidate) - startMillis
		durationError := d.getTime(candidate) - d.getStart(candidate) - durationMillis
		distances := [3]int64{0, max(endError, -endError), max(durationError, -durationError)}
		if distances[2] > toleranceMillis {
			distances[0] = 1
		}
		// A sender with exact starts is followed inexactly only by its next process, later and at the same interval.
		if d.predecessors[candidate] >= 0 && (endError > 0 || distances[0] > 0) {
			continue
		}
		if slices.Compare(distances[:], nearest[:]) <= 0 {
			predecessor, nearest = candidate, distances
		}
	}
	if predecessor >= 0 {
		startMillis = max(startMillis, d.getTime(predecessor))
	}
	return predecessor, startMillis
}

// listInstantWeights returns the weight of each delta in irate, per second. That is the last delta over the time since
// the previous one or, with several senders, the sum of their latest rates. Another sender's last delta ends during the
// last of all, or overlaps another and has no successor due yet.
func (d *deltaWindow) listInstantWeights() (weights []float64, hasSeveralSenders bool) {
	last := d.getLast()
	weights, hasSuccessor := make([]float64, last+1), make([]bool, last+1)
	if last == 0 {
		return weights, false
	}
	d.matchStarts(hasSuccessor)
	_, lastStart := d.findPredecessor(last, hasSuccessor)
	lastMillis, hasSeveralSenders := d.getTime(last)-lastStart, lastStart < d.getTime(last-1)
	var maxDurationMillis int64
	for index := range weights {
		maxDurationMillis = max(maxDurationMillis, d.getTime(index)-d.getStart(index))
	}
	laterStart := d.getTime(last) // The earliest start of the deltas after index.
	// An earlier delta is the last of no sender that still runs.
	for index := last; index >= 0 && 10*(d.getTime(last)-d.getTime(index)) <= 11*maxDurationMillis; index-- {
		predecessor, startMillis := d.findPredecessor(index, hasSuccessor)
		if predecessor >= 0 {
			hasSuccessor[predecessor] = true
		}
		endMillis := d.getTime(index)
		durationMillis, overlapMillis := endMillis-startMillis, endMillis-max(laterStart, startMillis)
		if laterStart = min(laterStart, startMillis); hasSuccessor[index] {
			continue
		}
		if index > 0 {
			overlapMillis = max(overlapMillis, d.getTime(index-1)-startMillis)
		}
		isConcurrent := 4*overlapMillis > durationMillis && 10*(d.getTime(last)-endMillis) <= 11*durationMillis
		if hasSeveralSenders = hasSeveralSenders || isConcurrent; isConcurrent || 100*(endMillis-lastStart) > lastMillis {
			weights[index] = 1000 / float64(max(cmp.Or(durationMillis, lastMillis), 1))
		}
	}
	if !hasSeveralSenders {
		clear(weights)
		weights[last] = 1000 / float64(d.getTime(last)-d.getTime(last-1))
	}
	return weights, hasSeveralSenders
}

// applyWeights returns the deltas whose weight is not zero, multiplied by it.
func (d *deltaWindow) applyWeights(getWeight func(index int) float64) promql.Series {
	result := promql.Series{Metric: d.Metric}
	for index := range d.startTimes {
		switch weight := getWeight(index); {
		case weight == 0:
		case len(d.Floats) > 0:
			result.Floats = append(result.Floats, promql.FPoint{F: weight * d.Floats[index].F})
		case weight == 1:
			result.Histograms = append(result.Histograms, d.Histograms[index])
		default:
			result.Histograms = append(result.Histograms, promql.HPoint{H: d.Histograms[index].H.Copy().Mul(weight)})
		}
	}
	return result
}
