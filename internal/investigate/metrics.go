package investigate

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/summary"
)

// The smallest changes of a metric that count as anomalies. hasMoved relies on them being the smallest.
const (
	minResourceIncrease = 0.4 // Relative to the baseline.
	minShareIncrease    = 0.2 // Of a share in [0, 1].
)

// peakDiscount multiplies the strength of a gauge's maximum over hosts, which is noisier than its mean.
const peakDiscount = 0.7

// minObservationCount is the fewest observations whose mean can be an anomaly.
const minObservationCount = 20

// minPoolIncrease is the smallest increase of a pool or a queue that is an anomaly by itself.
const minPoolIncrease = 10

// listPeers returns the sorted peers that the labels name.
func (m *metricSet) listPeers() (peers []string) {
	for index := range m.series {
		if key := m.series[index].key; mayNamePeer(key) {
			if peer := describeMetricKey(key).traits.peer; peer != "" {
				peers = append(peers, peer)
			}
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// detectAnomalies returns the strongest anomaly of each type and peer.
func (m *metricSet) detectAnomalies(trafficRatio float64) (anomalies []anomaly) {
	for index := range m.series {
		series := &m.series[index]
		if !m.hasMoved(series.values, 1) && !m.hasMoved(series.peaks, peakDiscount) && !m.hasMoved(series.counts, 1) {
			continue
		}
		described := describeMetricKey(series.key)
		metric, traits := described.Metric, described.traits
		for _, found := range m.testSeries(series, metric, traits, trafficRatio) {
			if found.Strength < suggestive {
				continue
			}
			if found.Type == resourceUsage && !traits.isShare && m.hasShareOf(metric.Name) {
				found.Strength = min(found.Strength, maxSupporting)
			}
			found.Subject = series.key
			// A client's pool is a resource of the service itself.
			if found.Type != concurrencyUsage && found.Type != resourceUsage {
				found.Peer, found.PeerKey, found.IsOutbound = traits.peer, traits.peerKey, traits.isClient
			}
			position := slices.IndexFunc(anomalies, func(other anomaly) bool {
				return other.Type == found.Type && other.Peer == found.Peer && other.IsOutbound == found.IsOutbound
			})
			if position < 0 {
				anomalies = append(anomalies, found)
			} else {
				anomalies[position].keepStronger(found)
			}
		}
	}
	slices.SortStableFunc(anomalies, func(left, right anomaly) int {
		return cmp.Or(cmp.Compare(left.Type, right.Type), cmp.Compare(left.Peer, right.Peer))
	})
	return anomalies
}

// hasShareOf reports whether the service also measures the resource of a metric as a share of its limit, as
// "cpu.utilization" does for "cpu.usage". Only the share tells whether the resource is short.
func (m *metricSet) hasShareOf(name string) bool {
	prefix := string(byte(summary.Gauge)) + name[:strings.LastIndexAny(name, "._")+1]
	return len(prefix) > 1 && containsAny(prefix, resourceWords) && slices.ContainsFunc(m.series, func(series metricSeries) bool {
		return strings.HasPrefix(series.key, prefix) && describeMetricKey(series.key).traits.isShare
	})
}

// hasMoved is a cheap necessary condition of every test: a current cell lies outside the range of the baseline's cells,
// and far enough from its mean to be suggestive once its strength is multiplied by discount.
func (t *timeline) hasMoved(series []cell, discount float64) bool {
	if series == nil {
		return false
	}
	before := sumCells(series[:t.baselineCount])
	if before.weight <= 0 {
		return false
	}
	mean := before.getMean()
	change := getMinMetricChange(mean, discount)
	low, high := mean-change, mean+change
	isOutside := func(element cell) bool {
		return element.weight > 0 && (element.sum > high*element.weight || element.sum < low*element.weight)
	}
	if !slices.ContainsFunc(series[t.baselineCount:], isOutside) {
		return false
	}
	for _, element := range series[:t.baselineCount] {
		if isOutside(element) {
			low, high = min(low, element.getMean()), max(high, element.getMean())
		}
	}
	return slices.ContainsFunc(series[t.baselineCount:], isOutside)
}

// getMinMetricChange returns the least distance from a baseline's mean that any test can find suggestive.
func getMinMetricChange(mean, discount float64) float64 {
	// The series may be a share, which is tested for an absolute change. Below 10% of its mean it is ignored.
	const minShareRelative = 0.1
	change := min(minResourceIncrease*math.Abs(mean), minShareIncrease*getShareScale(mean, 0)) * suggestive / discount
	return max(change, minShareRelative*math.Abs(mean))
}

// getShareScale returns 100 if a share with these means must be a percentage, and otherwise 1.
func getShareScale(baselineMean, currentMean float64) float64 {
	if baselineMean > 1.5 || currentMean > 8 {
		return 100
	}
	return 1
}

// testSeries returns the anomaly of the values, and for a distribution also that of its rate.
func (t *timeline) testSeries(series *metricSeries, metric summary.Metric, traits metricTraits, trafficRatio float64) (found [2]anomaly) {
	switch {
	case !metric.Type.IsDistribution():
		found[0] = t.testValues(series.values, metric.Type, traits, trafficRatio)
		if series.peaks != nil && !traits.isHeadroom && !found[0].isSignificant() {
			peak := t.testValues(series.peaks, metric.Type, traits, trafficRatio)
			peak.Strength, peak.IsOneHost = peakDiscount*peak.Strength, true
			if peak.Current > peak.Baseline {
				found[0].keepStronger(peak)
			}
		}
	case traits.changed == metricErrors:
		found[0] = t.testValues(series.counts, summary.DeltaCounter, traits, trafficRatio)
	default:
		found[0] = t.testValues(series.values, metric.Type, traits, trafficRatio)
		if traits.changed == metricLatency {
			found[1] = t.testValues(series.counts, summary.DeltaCounter, metricTraits{changed: metricThroughput}, trafficRatio)
		}
	}
	for index := range found {
		if series.isOneHost {
			found[index].Strength, found[index].IsOneHost = 0.6*found[index].Strength, true
		}
		// Every service on a machine shares its load, so that says less about this one.
		if traits.isMachineWide {
			found[index].Strength = min(found[index].Strength/2, math.Sqrt(found[index].Strength))
		}
	}
	return found
}

func (t *timeline) testValues(series []cell, metricType summary.MetricType, traits metricTraits, trafficRatio float64) anomaly {
	before, after := sumCells(series[:t.baselineCount]), sumCells(series[t.baselineCount:])
	if before.weight <= 0 || after.weight <= 0 {
		return anomaly{}
	}
	isCounter := metricType != summary.Gauge && !metricType.IsDistribution()
	level := max(math.Abs(before.getMean()), math.Abs(after.getMean())/100, math.SmallestNonzeroFloat32)
	// A few cells can agree by chance, so each is assumed to vary by at least 3%.
	const minDeviation = 0.03
	cellWeight := before.weight / float64(countPresent(series[:t.baselineCount]))
	test := shiftTest{variance: cellWeight * (minDeviation * level) * (minDeviation * level), persistence: 0.25, minZ: detailZ}
	switch traits.changed {
	case resourceUsage:
		test.minRelative = minResourceIncrease * trafficRatio
		if isCounter {
			test.minRelative = 1.2 * trafficRatio
		}
	case concurrencyUsage:
		test.minRelative, test.minAbsolute = trafficRatio, 3
	case metricErrors:
		test.minRelative = 2.5*trafficRatio - 1
	case metricLatency:
		test.minRelative = 0.6
	case metricThroughput:
		test.minRelative = minSurgeFactor - 1
	default:
		test.minRelative = 3*trafficRatio - 1
	}
	switch {
	case metricType.IsDistribution():
		// Single observations vary by about their mean.
		test.variance, test.persistence = max(test.variance, level*max(level, after.getMean())), 0.05
	case isCounter && traits.changed != resourceUsage:
		test.minAbsolute = minProblemLogsPerSecond
		if traits.changed != metricOther {
			test.variance = 0
		} else {
			test.variance = max(test.variance, after.getMean())
		}
	case traits.isShare:
		scale := getShareScale(before.getMean(), after.getMean())
		if traits.isPercentage {
			scale = 100
		}
		test.minRelative, test.minAbsolute = 0, minShareIncrease*scale*trafficRatio
		if traits.changed == metricErrors {
			test.minRelative, test.minAbsolute = 1, 0.02*scale
		}
	}
	increase := t.findShift(series, test)
	if traits.isHeadroom || (metricType == summary.Gauge && traits.changed == metricOther) {
		decreaseTest := test
		decreaseTest.isDecrease, decreaseTest.minRelative = true, min(test.minRelative, 0.6)
		if decrease := t.findShift(series, decreaseTest); traits.isHeadroom || decrease.strength > increase.strength {
			increase = decrease
		}
	}
	if increase.strength > 0 && metricType == summary.Gauge && !traits.isShare && t.continuesTrend(series, increase) {
		return anomaly{}
	}
	// One or two samples of a gauge can be outliers, unless it is a share, whose scale is known.
	minSampleCount := min(max(countPresent(series[t.baselineCount:]), 2), 3)
	const minOngoingPointCount = 4
	if pointCount := sumCells(series[increase.first:increase.end]).weight; pointCount >= minObservationCount {
		minSampleCount = 1
	} else if pointCount >= minOngoingPointCount && increase.strength >= 2*significant && countPresent(series[increase.end:]) == 0 {
		minSampleCount = 2
	}
	if metricType == summary.Gauge && (!traits.isShare || traits.changed != resourceUsage) && countShiftedCells(series, increase, test.getMinChange(increase.baseline)) < minSampleCount {
		increase.strength = min(increase.strength, maxSupporting)
	}
	// Small pools and queues double by chance and with the load. That can explain a fault, but is none.
	if traits.changed == concurrencyUsage && !traits.isShare && increase.current-increase.baseline < minPoolIncrease && !traits.isHeadroom && metricType == summary.Gauge {
		increase.strength = min(increase.strength, maxSupporting)
	}
	if metricType.IsDistribution() && sumCells(series[increase.first:increase.end]).weight < minObservationCount {
		return anomaly{}
	}
	found := t.newAnomaly(traits.changed, increase)
	if third := (increase.end - increase.first) / 3; third > 0 && metricType == summary.Gauge {
		early, late := sumCells(series[increase.first:increase.first+third]), sumCells(series[increase.end-third:increase.end])
		// A step also leaves one cell between the two levels.
		const maxEarlyShare, finalShare, minRisingCells = 0.7, 0.85, 2
		change := late.getMean() - increase.baseline
		risingCount := countPresent(series[increase.first:increase.end]) - countShiftedCells(series, increase, finalShare*math.Abs(change))
		found.IsGradual = (early.getMean()-increase.baseline)/change < maxEarlyShare && risingCount >= minRisingCells
	}
	return found
}

// countShiftedCells returns the number of cells of found that differ from the baseline by at least minChange.
func countShiftedCells(series []cell, found shift, minChange float64) (count int) {
	for _, element := range series[found.first:found.end] {
		if element.weight > 0 && math.Copysign(1, found.current-found.baseline)*(element.getMean()-found.baseline) >= minChange {
			count++
		}
	}
	return count
}

func countPresent(series []cell) (count int) {
	for _, element := range series {
		if element.weight > 0 {
			count++
		}
	}
	return count
}
