package investigate

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

const (
	second = int64(time.Second)
	minute = int64(time.Minute)

	// maxCellsPerWindow bounds the length of a series. A longer window gets a longer step.
	maxCellsPerWindow = 180
)

// windows is the pair of time ranges that an investigation compares.
type windows struct {
	Baseline model.TimeRange
	Current  model.TimeRange
}

func (w windows) list() [2]model.TimeRange { return [2]model.TimeRange{w.Baseline, w.Current} }

func (w windows) getShorterLength() int64 { return min(getLength(w.Baseline), getLength(w.Current)) }

// shrink returns the whole steps inside each window.
func (w windows) shrink(stepNanos int64) windows {
	return windows{shrinkRange(w.Baseline, stepNanos), shrinkRange(w.Current, stepNanos)}
}

func shrinkRange(times model.TimeRange, stepNanos int64) model.TimeRange {
	start := ceilTime(times.Start, stepNanos)
	return model.TimeRange{Start: start, End: max(start, model.FloorTime(times.End, stepNanos))}
}

func ceilTime(timeNanos, stepNanos int64) int64 {
	return model.FloorTime(timeNanos+stepNanos-1, stepNanos)
}

func getLength(times model.TimeRange) int64 { return max(times.End-times.Start, 0) }

func getSeconds(times model.TimeRange) float64 { return float64(getLength(times)) / float64(second) }

// The indexes of the windows in windows.list and in every pair of values.
const (
	baseline = 0
	current  = 1
)

// timeline divides both windows into cells. A series is a slice with one element per cell: the baseline's cells
// and then the current window's. Cell boundaries are multiples of the step, so they agree between signals.
type timeline struct {
	ranges        [2]model.TimeRange
	stepNanos     int64
	baselineCount int
	cellCount     int
	workspace     *workspace // Allocates the series.
}

func newTimeline(compared windows, minStepNanos int64) timeline {
	longest := max(getLength(compared.Baseline), getLength(compared.Current))
	t := timeline{workspace: new(workspace), ranges: compared.list(), stepNanos: max(minStepNanos, ceilTime(longest/maxCellsPerWindow, minStepNanos))}
	countCells := func(times model.TimeRange) int {
		return int((ceilTime(times.End, t.stepNanos) - model.FloorTime(times.Start, t.stepNanos)) / t.stepNanos)
	}
	t.baselineCount = countCells(compared.Baseline)
	t.cellCount = t.baselineCount + countCells(compared.Current)
	return t
}

// findCell returns the cell of a window that overlaps the lengthNanos from startNanos, or -1.
// That interval must lie within one step.
func (t *timeline) findCell(window int, startNanos, lengthNanos int64) int {
	times := t.ranges[window]
	if startNanos+lengthNanos <= times.Start || startNanos >= times.End {
		return -1
	}
	return window*t.baselineCount + int((startNanos-model.FloorTime(times.Start, t.stepNanos))/t.stepNanos)
}

// findBucketCells returns the cell of each summary bucket of a minute, or -1.
func (t *timeline) findBucketCells(window int, minuteNumber int32) (cells [summary.BucketsPerMinute]int) {
	for bucket := range cells {
		cells[bucket] = t.findCell(window, int64(minuteNumber)*minute+int64(bucket)*summary.BucketNanos, summary.BucketNanos)
	}
	return cells
}

func (t *timeline) getWindow(cellIndex int) int {
	if cellIndex < t.baselineCount {
		return baseline
	}
	return current
}

// getTimes returns the time range of the cells [first, end), which belong to one window.
func (t *timeline) getTimes(first, end int) model.TimeRange {
	window := t.getWindow(first)
	origin := model.FloorTime(t.ranges[window].Start, t.stepNanos) - int64(window*t.baselineCount)*t.stepNanos
	return t.ranges[window].Intersect(model.TimeRange{Start: origin + int64(first)*t.stepNanos, End: origin + int64(end)*t.stepNanos})
}

// findBaselineExtent returns the baseline from its first to its last cell with records, or all of it if it has none.
func (t *timeline) findBaselineExtent(counts []float64) (extent model.TimeRange) {
	for index, count := range counts[:t.baselineCount] {
		if count > 0 {
			extent = extent.Union(t.getTimes(index, index+1))
		}
	}
	return cmp.Or(extent, t.ranges[baseline])
}

// computeExposure returns the seconds of each cell, but 0 before the first and after the last active cell of each
// window. A window that extends beyond the data therefore does not dilute a rate.
func (t *timeline) computeExposure(isActive func(cellIndex int) bool) []float64 {
	seconds := make([]float64, t.cellCount)
	for _, bounds := range [][2]int{{0, t.baselineCount}, {t.baselineCount, t.cellCount}} {
		first, end := bounds[0], bounds[1]
		for first < end && !isActive(first) {
			first++
		}
		for first < end && !isActive(end-1) {
			end--
		}
		for index := first; index < end; index++ {
			seconds[index] = getSeconds(t.getTimes(index, index+1))
		}
	}
	return seconds
}
