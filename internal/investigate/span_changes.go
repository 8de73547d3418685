package investigate

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/summary"
)

// detectSpanChanges tests the operations together, and each operation and instance alone, because a fault of one is
// diluted in the total.
func (t *timeline) detectSpanChanges(operations []*operationSeries, instances []instanceSeries) (changes spanChanges) {
	if len(operations) == 0 {
		return changes
	}
	series := t.workspace.cells.allocate(t.cellCount)
	changes.Errors = t.detectErrors(series, operations, aggregateZ)
	changes.Latency = t.detectLatency(series, operations, aggregateZ)
	// A single operation is reported only if it is clearly stronger, since the total is the more complete description.
	const preference = 1.5
	var detail spanChanges
	for index, operation := range operations {
		if len(operations) == 1 {
			break
		}
		errors, latency := t.detectErrors(series, operations[index:index+1], detailZ), t.detectLatency(series, operations[index:index+1], detailZ)
		errors.Subject, latency.Subject = operation.Name, operation.Name
		detail.Errors.keepStronger(errors)
		detail.Latency.keepStronger(latency)
	}
	if len(instances) > 1 {
		t.detectInstanceChanges(operations, instances, &detail)
	}
	for _, changed := range [...]anomalyType{spanErrors, spanLatency} {
		total, part := changes.get(changed), detail.get(changed)
		if part.Strength > preference*total.Strength || (part.isSignificant() && !total.isSignificant()) {
			part.Excess = max(part.Excess, total.Excess)
			*total = *part
		}
	}
	return changes
}

func newErrorTest(series []cell, minZ float64) shiftTest {
	// The ratio must double, except that 10 percentage points always suffice.
	const sufficientIncrease = 0.1
	return shiftTest{minZ: minZ, minAbsolute: max(minErrorRatioIncrease, min(sumCells(series).getMean(), sufficientIncrease))}
}

// detectErrors and the functions below overwrite series.
func (t *timeline) detectErrors(series []cell, operations []*operationSeries, minZ float64) anomaly {
	if !slices.ContainsFunc(operations, func(operation *operationSeries) bool { return operation.totals[current].ErrorCount > 0 }) {
		return anomaly{}
	}
	clear(series)
	for _, operation := range operations {
		for index := range operation.cells {
			series[index].add(cell{float64(operation.cells[index].Count), float64(operation.cells[index].ErrorCount)})
		}
	}
	found := t.findShift(series, newErrorTest(series[:t.baselineCount], minZ))
	return t.describeSpanShift(spanErrors, found, operations)
}

var minLevelIncrease = summary.LevelsPerOctave * math.Log2(minLatencyFactor)

// detectLatency tests the geometric mean, which a few outliers cannot move, and the share of slow spans, which
// reveals a fault of a small part of the requests. Both are relative to each operation's own baseline, so a change
// in the mix of operations has no effect.
func (t *timeline) detectLatency(series []cell, operations []*operationSeries, minZ float64) anomaly {
	clear(series)
	var variance cell
	for _, operation := range operations {
		if operation.hasBaseline() {
			for index := range operation.cells {
				count := float64(operation.cells[index].Count)
				series[index].add(cell{count, float64(int64(operation.cells[index].LevelSum)) - count*operation.meanLevel})
			}
			count := float64(operation.totals[baseline].Count)
			variance.add(cell{count, count * operation.levelVariance})
		}
	}
	if variance.weight == 0 {
		return anomaly{}
	}
	typical := t.findShift(series, shiftTest{variance: variance.getMean(), minZ: minZ, minAbsolute: minLevelIncrease})
	typical.strength = t.limitBySample(series, typical, minZ)
	found := t.describeSpanShift(spanLatency, typical, operations)
	if found.Strength >= 2*significant {
		return found
	}
	clear(series)
	for _, operation := range operations {
		if operation.hasBaseline() {
			operation.addSlowSpans(series)
		}
	}
	tail := t.describeSpanShift(spanLatency, t.findShift(series, shiftTest{minZ: minZ, minAbsolute: minSlowRatioIncrease, minRelative: 2}), operations)
	tail.IsTail = tail.exists()
	if found.isSignificant() {
		// The geometric mean has the finer onset.
		found.Strength = max(found.Strength, min(tail.Strength, 2*significant))
		return found
	}
	found.keepStronger(tail)
	return found
}

// limitBySample returns the strength of a latency change, lowered if it rests on few spans. Durations have heavier tails
// than the z-score assumes, and one pause of a process slows all spans of a cell together.
func (t *timeline) limitBySample(series []cell, found shift, minZ float64) float64 {
	const sufficientSpanCount, minCellCount = 50, 3
	if found.strength == 0 {
		return 0
	}
	spanCount, baselineCount := sumCells(series[found.first:found.end]).weight, sumCells(series[:t.baselineCount]).weight
	smaller, larger := min(spanCount, baselineCount), max(spanCount, baselineCount)
	if smaller >= sufficientSpanCount {
		return found.strength
	}
	if spanCount < sufficientSpanCount && countShiftedCells(series, found, max(minLevelIncrease, found.current/2)) < min(minCellCount, (t.cellCount-t.baselineCount)/2) {
		return min(found.strength, maxSupporting)
	}
	// A rank test gives this z-score if every span is slower than every span of the baseline.
	rankZ := math.Sqrt(2 * smaller * math.Log(math.E*(1+larger/smaller)))
	// So few spans of the baseline can all have skipped a slow step, and then their variance means nothing.
	const minVarianceSampleCount = 20
	if baselineCount < minVarianceSampleCount {
		return min(found.strength, rankZ/minZ)
	}
	return min(found.strength, math.Sqrt(found.strength*rankZ/minZ))
}

// addSlowSpans divides the slow spans of each histogram equally among its cells.
func (o *operationSeries) addSlowSpans(series []cell) {
	for _, element := range o.histograms {
		var spanCount, slowCount uint32
		for index := element.first; index < element.end; index++ {
			spanCount += o.cells[index].Count
		}
		for _, count := range element.bins[min(o.slowBin, summary.BinCount):] {
			slowCount += count
		}
		share := 1 / float64(element.end-element.first)
		added := cell{share * float64(spanCount), share * float64(slowCount)}
		for index := element.first; index < element.end; index++ {
			series[index].add(added)
		}
	}
}

// describeSpanShift returns the anomaly with the error ratio or the mean duration of operations during found.
func (t *timeline) describeSpanShift(changed anomalyType, found shift, operations []*operationSeries) anomaly {
	described := t.newAnomaly(changed, found)
	if !described.exists() {
		return described
	}
	getSum := func(counts summary.SpanCounts) float64 {
		if changed == spanErrors {
			return float64(counts.ErrorCount)
		}
		return 1000 * float64(counts.DurationMicros)
	}
	var expected, actual cell
	for _, operation := range operations {
		if changed == spanLatency && !operation.hasBaseline() {
			continue
		}
		during := sumSpanCounts(operation.cells[found.first:found.end])
		count := float64(during.Count)
		expected.add(cell{count, count * getSum(operation.totals[baseline]) / float64(max(operation.totals[baseline].Count, 1))})
		actual.add(cell{count, getSum(during)})
	}
	described.Baseline, described.Current = expected.getMean(), actual.getMean()
	described.Excess = (actual.sum - expected.sum) / getSeconds(described.Times)
	// A change far below a millisecond is immaterial, whatever its factor.
	if changed == spanLatency && described.Current < minLatencyNanos {
		described.Strength *= described.Current / minLatencyNanos
	}
	if described.Excess <= 0 || described.Strength < suggestive {
		return anomaly{}
	}
	return described
}
