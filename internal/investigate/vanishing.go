package investigate

import (
	"math"
	"slices"
)

// This file finds log statements that stopped.

// The smallest decreases of a template that count as anomalies.
const (
	minVanishedShare = 0.85
	// minPartlyVanishedShare applies under the conditions of findPartialVanishing.
	minPartlyVanishedShare = 0.55
)

// detectVanishedTemplate tests whether a template stopped although the requests that log it continued.
// It overwrites series.
func (t *timeline) detectVanishedTemplate(series []cell, logs *logSeries, template *templateSeries, exposure []float64) anomaly {
	found, changed := t.findVanishing(series, logs, template)
	maxRemainingShare := 1 - minDropShare
	if found.strength < significant {
		if partial := t.findPartialVanishing(series, logs, template); partial.strength >= significant {
			found, changed, maxRemainingShare = partial, vanishedTemplate, 1-minPartlyVanishedShare
		}
	}
	if found.strength < suggestive {
		return anomaly{}
	}
	vanished := t.newAnomaly(changed, found)
	var during cell
	for index := found.first; index < found.end; index++ {
		during.add(cell{exposure[index], float64(template.counts[index])})
	}
	vanished.Baseline, vanished.Current = template.totals[baseline]/sumFloats(exposure[:t.baselineCount]), during.getMean()
	// A template that does not follow the traffic loses its share in a surge, but not its rate.
	if changed == vanishedTemplate && vanished.Current > maxRemainingShare*vanished.Baseline {
		return anomaly{}
	}
	return vanished
}

// getRecentRatio returns the template's share of the records in the newest cells in which expectedCount of its records are
// expected, relative to its share in the baseline. It rejects most templates without a pass over the series.
func (t *timeline) getRecentRatio(logs *logSeries, template *templateSeries, expectedCount float64) float64 {
	var recent cell
	usualShare := template.totals[baseline] / logs.totals[baseline]
	for index := t.cellCount - 1; index >= t.baselineCount && recent.weight*usualShare < expectedCount; index-- {
		recent.add(cell{logs.counts[index], float64(template.counts[index])})
	}
	return recent.getMean() / usualShare
}

// findVanishing tests whether template has nearly stopped.
//
// Its share of the service's records also falls when one kind of request merely pauses. So the preferred
// reference is a partner: another template, or an operation, whose counts track those of the template in the baseline.
func (t *timeline) findVanishing(series []cell, logs *logSeries, template *templateSeries) (shift, anomalyType) {
	const minBaselineCount = 8
	if template.totals[baseline] < minBaselineCount || t.getRecentRatio(logs, template, minBaselineCount) > 1-minVanishedShare {
		return shift{}, vanishedTemplate
	}
	test := shiftTest{minZ: detailZ, minRelative: minVanishedShare, isDecrease: true}
	for index, count := range template.counts {
		series[index] = cell{logs.counts[index], float64(count)}
	}
	found := t.findShift(series, test)
	found.strength = t.rateVanishing(series, found, test)
	if stop := t.findStop(series, test); stop.strength > found.strength {
		found = stop
	}
	if partner := t.findPartner(logs, template); partner != nil {
		for index, count := range template.counts {
			series[index] = cell{float64(partner.counts[index]), float64(count)}
		}
		if paired := t.findPairedVanishing(series); paired.strength >= min(found.strength, significant) {
			return paired, skippedTemplate
		}
	}
	return found, vanishedTemplate
}

// findPartialVanishing tests whether one of several statements with the same template has stopped. So small a decrease counts
// only as a lasting step inside the current window, in a frequent template, while no operation gets fewer requests.
func (t *timeline) findPartialVanishing(series []cell, logs *logSeries, template *templateSeries) shift {
	const minCountPerCell, expectedCount, maxRecentRatio, minEarlierCells, minRequestRatio = 5, 50, 0.65, 2, 0.75
	if len(logs.requests) == 0 || template.totals[baseline] < minCountPerCell*float64(t.baselineCount) ||
		t.getRecentRatio(logs, template, expectedCount) > maxRecentRatio {
		return shift{}
	}
	for index, count := range template.counts {
		series[index] = cell{0, float64(count)}
		for _, requests := range logs.requests {
			series[index].weight += float64(requests.counts[index])
		}
	}
	found := t.findShift(series, shiftTest{minZ: 2 * detailZ, minRelative: minPartlyVanishedShare, isDecrease: true})
	if found.first < t.baselineCount+minEarlierCells || countPresent(series[found.end:]) > 1 {
		return shift{}
	}
	earlierSeconds, seconds := getSeconds(t.getTimes(t.baselineCount, found.first)), getSeconds(t.getTimes(found.first, found.end))
	for _, requests := range logs.requests {
		earlierRate := float64(sumCounts(requests.counts[t.baselineCount:found.first])) / earlierSeconds
		lostRate := minRequestRatio*earlierRate - float64(sumCounts(requests.counts[found.first:found.end]))/seconds
		// A rare operation varies by more, within three standard deviations of its count.
		if lostRate*seconds > 3*math.Sqrt(earlierRate*seconds) {
			return shift{}
		}
	}
	return found
}

func sumCounts(counts []uint32) (total int64) {
	for _, count := range counts {
		total += int64(count)
	}
	return total
}

// rateVanishing returns the strength of a complete vanishing from its z-score alone, since a decrease cannot exceed 100%.
func (t *timeline) rateVanishing(series []cell, found shift, test shiftTest) float64 {
	if found.strength < significant {
		return min(found.strength, suggestive)
	}
	return t.computeZ(series, sumCells(series[:t.baselineCount]), sumCells(series[found.first:found.end]), test) / test.minZ
}

// findStop tests the cells after the last event of a series of counts. Unlike those of findShift, they exclude the
// partial cell of the onset, which hides a recent stop.
func (t *timeline) findStop(series []cell, test shiftTest) shift {
	// One request can log a template several times, which makes short pauses more frequent than the z-score assumes.
	const minStopNanos, minLowestShare, minZ = 20 * second, 0.2, 6
	first := t.cellCount
	for first > t.baselineCount && series[first-1].sum == 0 {
		first--
	}
	before, after := sumCells(series[:t.baselineCount]), sumCells(series[first:])
	if after.weight == 0 || getLength(t.getTimes(first, t.cellCount)) < minStopNanos ||
		findExtremeMean(series[:t.baselineCount], t.cellCount-first, -1) < minLowestShare*before.getMean() {
		return shift{}
	}
	return shift{first: first, end: t.cellCount, strength: t.computeZ(series, before, after, test) / minZ}
}

// findPartner returns the template whose baseline counts are nearly proportional to those of template and which has
// the most records in the current window relative to its baseline, or nil.
func (t *timeline) findPartner(logs *logSeries, template *templateSeries) (best *templateSeries) {
	// Independent Poisson counts have a dispersion of about 1.
	const maxDispersion, maxChance = 0.2, 0.02
	candidates := slices.Concat(logs.templates, logs.requests)
	for index := range candidates {
		other := &candidates[index]
		ratio := template.totals[baseline] / other.totals[baseline]
		if &other.counts[0] == &template.counts[0] || other.totals[current] == 0 || ratio > 4 || ratio < 0.25 {
			continue
		}
		var squares, cellCount float64
		for cellIndex, count := range other.counts[:t.baselineCount] {
			if total := float64(count + template.counts[cellIndex]); total > 0 {
				residual := float64(template.counts[cellIndex]) - ratio*float64(count)
				squares += residual * residual / (ratio * total)
				cellCount++
			}
		}
		// chance is the Chernoff bound on the probability that any independent candidate has so low a dispersion.
		const minCellCount, minDispersion = 5, 0.01
		dispersion := max(squares/(cellCount-1), minDispersion)
		chance := float64(len(candidates)) * math.Pow(dispersion*math.Exp(1-dispersion), (cellCount-1)/2)
		if cellCount >= minCellCount && dispersion <= maxDispersion && chance <= maxChance &&
			(best == nil || other.totals[current]/other.totals[baseline] > best.totals[current]/best.totals[baseline]) {
			best = other
		}
	}
	return best
}

// findPairedVanishing tests a series whose weights are the counts of a partner template. In the baseline nearly every
// record of the partner has a counterpart, so each one that lacks it is strong evidence.
func (t *timeline) findPairedVanishing(series []cell) shift {
	before := sumCells(series[:t.baselineCount])
	first, end := findMaxInterval(series, t.baselineCount, before.getMean()*(1-minVanishedShare), -1)
	during := sumCells(series[first:end])
	if during.weight == 0 || sumCells(series[end:]).weight > during.weight/4 {
		return shift{}
	}
	var unpaired float64
	for _, element := range series[:t.baselineCount] {
		unpaired += max(0, element.weight-element.sum/before.getMean())
	}
	g := computeCountG(cell{before.weight, unpaired}, cell{during.weight, during.weight - during.sum/before.getMean()})
	return shift{first: first, end: end, strength: math.Sqrt(g) / newTemplateZ}
}
