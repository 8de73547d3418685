package investigate

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// Concurrent investigations pair a few windows in many ways, and reading the summary rows of a window costs more than the
// tests. So each window is reduced once to compact series and their ranges, and a comparison expands only the series
// that left their range.

type metricRow = summary.Row[summary.MetricCounts]

// compactCell is a cell in half the memory.
type compactCell struct{ weight, sum float32 }

// valueRange describes the cells of a series in one window. Without any, low is above high.
type valueRange struct{ mean, low, high float32 }

// windowSeries is a metricSeries in one window.
type windowSeries struct {
	id         uint64
	key        string
	ranges     [2]valueRange // In the order of listCells.
	firstCell  int32         // Index into windowMetrics.cells.
	metricType summary.MetricType
}

// windowMetrics is the metrics of a service in one window. It is immutable.
type windowMetrics struct {
	series      []windowSeries // Sorted by id.
	cells       []compactCell
	exposure    []float64
	pointCount  int64
	appearances appearances // The window is in the position of the baseline.
	isTruncated bool
	// hasKnownIncreases reports that the summaries give the increases of the cumulative metrics for half of the window.
	hasKnownIncreases bool
}

func (w *windowMetrics) getSizeBytes() int64 {
	const appearanceBytes = 128
	return int64(len(w.series))*int64(unsafe.Sizeof(windowSeries{})) + int64(8*(len(w.cells)+len(w.exposure))+appearanceBytes*len(w.appearances))
}

// getSecondsPerPoint returns the factor of scaleExposure.
func (w *windowMetrics) getSecondsPerPoint() float64 {
	return sumFloats(w.exposure) / float64(max(w.pointCount, 1))
}

// listCells returns the values, and the peaks, the counts or nil.
func (s *metricSeries) listCells() [2][]cell {
	if s.peaks != nil {
		return [2][]cell{s.values, s.peaks}
	}
	return [2][]cell{s.values, s.counts}
}

// describeWindow returns the metrics of whole, which consists of whole minutes, in cells of stepNanos.
func describeWindow(whole model.TimeRange, stepNanos int64, minutes []*summary.Summary, buffers *workspace) *windowMetrics {
	set, ids := collectMetrics(newTimeline(windows{Baseline: whole}, stepNanos), minutes, buffers)
	described := &windowMetrics{
		series: make([]windowSeries, len(ids)), exposure: set.exposure, pointCount: set.pointCounts[baseline],
		appearances: set.appearances, isTruncated: set.isTruncated,
	}
	cellCount := 0
	for index := range set.series {
		cellCount += len(set.series[index].values) + len(set.series[index].listCells()[1])
	}
	described.cells = make([]compactCell, 0, cellCount)
	var known cell
	for index, totalSeconds := 0, sumFloats(set.exposure); index < len(ids); index++ {
		series := &set.series[index]
		described.series[index] = windowSeries{id: ids[index], key: series.key, firstCell: int32(len(described.cells)), metricType: series.metricType}
		for position, cells := range series.listCells() {
			described.series[index].ranges[position] = measureRange(cells)
			for _, element := range cells {
				described.cells = append(described.cells, compactCell{float32(element.weight), float32(element.sum)})
			}
		}
		if series.metricType.IsCumulative() {
			known.add(cell{totalSeconds, sumCells(series.getRates()).weight})
		}
	}
	described.hasKnownIncreases = 2*known.sum >= known.weight
	slices.SortFunc(described.series, func(left, right windowSeries) int { return cmp.Compare(left.id, right.id) })
	return described
}

func measureRange(cells []cell) valueRange {
	var total cell
	low, high := math.Inf(1), math.Inf(-1)
	for _, element := range cells {
		if element.weight > 0 {
			// Plain comparisons, because min and max also test for NaN and the sign of zero.
			value := element.sum / element.weight
			if value < low {
				low = value
			}
			if value > high {
				high = value
			}
			total.add(element)
		}
	}
	return valueRange{float32(total.getMean()), float32(low), float32(high)}
}

// isExceededBy is timeline.hasMoved for the baseline r and a current range whose values are multiplied by scale.
func (r valueRange) isExceededBy(other valueRange, scale, discount float64) bool {
	if other.low > other.high {
		return false
	}
	mean := float64(r.mean)
	change := getMinMetricChange(mean, discount)
	return r.low > r.high || scale*float64(other.high) > max(float64(r.high), mean+change) || scale*float64(other.low) < min(float64(r.low), mean-change)
}

// hasMoved reports whether the series has left its ranges before. exposureScale converts the exposure of its window.
func (s *windowSeries) hasMoved(before *windowSeries, exposureScale float64) bool {
	switch {
	case s.metricType == summary.Gauge:
		return before.ranges[0].isExceededBy(s.ranges[0], 1, 1) || before.ranges[1].isExceededBy(s.ranges[1], 1, peakDiscount)
	case s.metricType.IsDistribution():
		return before.ranges[0].isExceededBy(s.ranges[0], 1, 1) || before.ranges[1].isExceededBy(s.ranges[1], 1/exposureScale, 1)
	default:
		return before.ranges[0].isExceededBy(s.ranges[0], 1/exposureScale, 1)
	}
}

// compareWindows returns the metrics of both windows of t. A series that stayed within its range has only its key.
func compareWindows(t timeline, described [2]*windowMetrics, buffers *workspace) *metricSet {
	before, after := described[baseline], described[current]
	t.workspace = buffers
	set := &metricSet{
		timeline: t, pointCounts: [2]int64{before.pointCount, after.pointCount}, exposure: slices.Concat(before.exposure, after.exposure),
		appearances: appearances{}, isTruncated: before.isTruncated || after.isTruncated,
		series: buffers.metricSeries.allocate(len(before.series) + len(after.series))[:0],
	}
	// Both windows count their exposure in the baseline's seconds per point.
	exposureScale := before.getSecondsPerPoint() / cmp.Or(after.getSecondsPerPoint(), 1)
	for index := t.baselineCount; index < t.cellCount; index++ {
		set.exposure[index] *= exposureScale
	}
	for window := range described {
		for instance, first := range described[window].appearances {
			both := set.appearances[instance]
			both[window] = first[baseline]
			set.appearances[instance] = both
		}
	}
	for remaining := [2][]windowSeries{before.series, after.series}; len(remaining[baseline])+len(remaining[current]) > 0; {
		var pair [2]*windowSeries
		for window, series := range remaining {
			if other := remaining[1-window]; len(series) > 0 && (len(other) == 0 || series[0].id <= other[0].id) {
				pair[window] = &series[0]
			}
		}
		for window := range pair {
			if pair[window] != nil {
				remaining[window] = remaining[window][1:]
			}
		}
		if pair[baseline] != nil && pair[current] != nil && !pair[current].hasMoved(pair[baseline], exposureScale) {
			set.series = append(set.series, metricSeries{key: pair[baseline].key})
		} else {
			set.series = append(set.series, set.expandSeries(described, pair, exposureScale))
		}
	}
	return set
}

// expandSeries returns the series of both windows. In a window that lacks it, its rate is zero.
func (m *metricSet) expandSeries(described [2]*windowMetrics, pair [2]*windowSeries, exposureScale float64) metricSeries {
	expanded := m.newMetricSeries(cmp.Or(pair[:]...).key)
	rates := expanded.getRates()
	for window, series := range pair {
		first, count := window*m.baselineCount, len(described[window].exposure)
		if series == nil {
			for index := first; rates != nil && index < first+count; index++ {
				rates[index].weight = m.exposure[index]
			}
			continue
		}
		for position, cells := range expanded.listCells() {
			for index := 0; cells != nil && index < count; index++ {
				stored := described[window].cells[int(series.firstCell)+position*count+index]
				cells[first+index] = cell{float64(stored.weight), float64(stored.sum)}
			}
		}
		for index := first; rates != nil && window == current && index < first+count; index++ {
			rates[index].weight *= exposureScale
		}
	}
	return expanded
}

// collectMetrics returns the series of minutes and their IDs. t has only a baseline, of whole minutes.
func collectMetrics(t timeline, minutes []*summary.Summary, buffers *workspace) (set *metricSet, ids []uint64) {
	t.workspace = buffers
	set = &metricSet{timeline: t, appearances: appearances{}}
	var groups, instances groupIndex
	var rowCount int
	for _, stored := range minutes {
		rowCount = max(rowCount, len(stored.Metrics))
	}
	set.series, groups.ids = buffers.metricSeries.allocate(rowCount)[:0], make([]uint64, 0, rowCount)
	previous := make([]*metricRow, 0, rowCount)
	cellShare := float64(minute) / float64(set.stepNanos)
	exposure := make([]float64, set.cellCount)
	for _, stored := range minutes {
		if len(stored.Metrics) == 0 {
			continue
		}
		cellIndex := set.findCell(baseline, int64(stored.Metrics[0].Minute)*minute, minute)
		var hostCount float64
		for index := range stored.Instances {
			if pointCount := stored.Instances[index].Counts.PointCount; pointCount > 0 && cellIndex >= 0 {
				set.pointCounts[baseline] += int64(pointCount)
				exposure[cellIndex] += float64(pointCount)
				hostCount++
				if _, isNew := instances.findGroup(stored.Instances[index].ID); isNew {
					set.appearances.addCell(&set.timeline, summary.ParseInstance(stored.Instances[index].Key), cellIndex)
				}
			}
		}
		for index := range stored.Metrics {
			row := &stored.Metrics[index]
			if !groups.hasRoomFor(row.ID) {
				set.isTruncated = true
				continue
			}
			number, isNew := groups.findGroup(row.ID)
			if isNew {
				set.series, previous = append(set.series, set.newMetricSeries(row.Key)), append(previous, nil)
			}
			if cellIndex >= 0 {
				set.series[number].addMinute(cellIndex, row, previous[number], hostCount, cellShare)
			}
			previous[number] = row
		}
	}
	set.exposure = set.scaleExposure(exposure)
	for index := range set.series {
		set.series[index].applyExposure(set.exposure)
	}
	return set, groups.ids
}

// addMinute adds one row of a summary, which is cellShare of its cell. For a minute whose increase is unknown, it
// subtracts cellShare from the weight of the rate; see applyExposure.
func (s *metricSeries) addMinute(cellIndex int, row, previous *metricRow, hostCount, cellShare float64) {
	counts := &row.Counts
	switch metricType := s.metricType; {
	case metricType == summary.Gauge:
		s.addGauge(cellIndex, cell{float64(counts.Count), counts.GetSum()}, float64(counts.Max))
	case !metricType.IsCumulative():
		s.addIncrease(cellIndex, counts.GetSum(), float64(counts.Observations))
	case previous == nil || previous.Minute+1 != row.Minute || previous.Counts.Count != counts.Count ||
		previous.Counts.Identity != counts.Identity || counts.GetSum() < previous.Counts.GetSum():
		s.getRates()[cellIndex].weight -= cellShare
	default:
		// The difference counts each event once for each point that its series has in a minute.
		pointCount := float64(counts.Count)
		elapsedPointMinutes := pointCount + float64(counts.OffsetMillis-previous.Counts.OffsetMillis)*(1.0/60_000)
		scale := pointCount * hostCount / (max(hostCount, pointCount) * max(elapsedPointMinutes, 0.1*pointCount))
		s.addIncrease(cellIndex, scale*(counts.GetSum()-previous.Counts.GetSum()), scale*float64(counts.Observations-previous.Counts.Observations))
	}
}
