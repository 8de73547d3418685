package investigate

import "github.com/epochstore/epochstore/internal/summary"

// metricSeries is one metric with one set of point attributes, on all hosts or on one.
type metricSeries struct {
	key string // Of summary.Metrics.
	// values has, for each cell, the mean of a gauge, the rate of a counter or the mean observation of a distribution.
	values []cell
	// peaks has the maximum of a gauge over all hosts, and counts has the rate of observations of a distribution.
	peaks, counts []cell
	isOneHost     bool
	metricType    summary.MetricType
}

// metricSet is the metrics of one service.
type metricSet struct {
	timeline
	series      []metricSeries
	pointCounts [2]int64  // By window.
	exposure    []float64 // See scaleExposure.
	appearances appearances
	isTruncated bool // Series beyond maxGroups were dropped.
}

func (m *metricSet) hasStopped() bool {
	recent := m.exposure[m.cellCount-(m.cellCount-m.baselineCount+2)/3:]
	return m.pointCounts[baseline] > 0 && sumFloats(recent) == 0
}

func (t *timeline) newMetricSeries(key string) metricSeries {
	series, cellCount := metricSeries{key: key, metricType: summary.MetricType(key[0])}, t.cellCount
	metricType := series.metricType
	if metricType != summary.Gauge && !metricType.IsDistribution() {
		series.values = t.workspace.cells.allocate(cellCount)
		return series
	}
	cells := t.workspace.cells.allocate(2 * cellCount)
	if series.values = cells[:cellCount]; metricType == summary.Gauge {
		series.peaks = cells[cellCount:]
	} else {
		series.counts = cells[cellCount:]
	}
	return series
}

// getRates returns the cells whose weight is time, or nil.
func (s *metricSeries) getRates() []cell {
	if s.peaks == nil && s.counts == nil {
		return s.values
	}
	return s.counts
}

// addIncrease adds the growth of a counter or a distribution.
func (s *metricSeries) addIncrease(cellIndex int, value, observations float64) {
	if s.counts == nil {
		s.values[cellIndex].sum += value
		return
	}
	s.values[cellIndex].add(cell{observations, value})
	s.counts[cellIndex].sum += observations
}

func (s *metricSeries) addGauge(cellIndex int, total cell, peak float64) {
	s.values[cellIndex].add(total)
	if s.peaks[cellIndex].weight == 0 || peak > s.peaks[cellIndex].sum {
		s.peaks[cellIndex] = cell{1, peak}
	}
}

// applyExposure sets the weights of the rate, which until then are the negated share of each cell that is unknown.
func (s *metricSeries) applyExposure(exposure []float64) {
	rates := s.getRates()
	for index := range rates {
		const minKnownShare = 0.01
		if knownShare := 1 + rates[index].weight; knownShare >= minKnownShare {
			rates[index].weight = knownShare * exposure[index]
		} else {
			rates[index] = cell{}
		}
	}
}

// scaleExposure converts the number of points that arrived in each cell to seconds. Rates are divided by that instead of
// by elapsed time, so that a source that lags or reports once a minute does not lower them.
func (t *timeline) scaleExposure(pointCounts []float64) []float64 {
	activeSeconds := sumFloats(t.computeExposure(func(index int) bool { return pointCounts[index] > 0 })[:t.baselineCount])
	scale := activeSeconds / max(sumFloats(pointCounts[:t.baselineCount]), 1)
	for index := range pointCounts {
		pointCounts[index] *= scale
	}
	return pointCounts
}
