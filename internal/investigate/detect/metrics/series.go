package metrics

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

func (d *detector) newSeries() changepoint.Series {
	cellCount := len(d.timeline.Cells)
	if cap(d.samples)-len(d.samples) < cellCount {
		d.samples = make(changepoint.Series, 0, 2*cap(d.samples)+cellCount)
	}
	start := len(d.samples)
	d.samples = d.samples[:start+cellCount]
	clear(d.samples[start:])
	return slices.Clip(d.samples[start:])
}

func (d *detector) buildSeries(getSample func(cell int) (sum, weight float64)) changepoint.Series {
	series := d.newSeries()
	for cell := range series {
		if sum, weight := getSample(cell); weight > 0 {
			series[cell] = changepoint.Sample{Sum: sum, Weight: weight}
		}
	}
	return series
}

// buildMeans returns the mean of the values of a gauge, of the observations of a distribution or classic histogram, or
// of the rates of the streams of another counter.
func (d *detector) buildMeans(f *family) (changepoint.Series, detect.Measure) {
	switch {
	case f.Instrument == semconv.Gauge:
		return d.buildSeries(func(cell int) (sum, weight float64) {
			total := f.sumCell(cell)
			return total.GetSum(), float64(total.Count)
		}), detect.MeasureMean
	case f.Instrument == semconv.Counter && f.Class != semconv.ClassLatency && f.Class != semconv.ClassLag:
		return d.buildSeries(func(cell int) (sum, weight float64) {
			total := f.sumCell(cell)
			return total.GetSum(), float64(total.ElapsedMillis) / 1000
		}), detect.MeasureStreamRate
	default:
		return d.buildSeries(func(cell int) (sum, weight float64) {
			for _, m := range f.members {
				if m.statistic != semconv.StatisticCount {
					sum += m.Cells[cell].GetSum()
				}
			}
			weight = f.countEvents(cell)
			return sum, weight
		}), detect.MeasureObservationMean
	}
}

// buildMaxima returns the greatest value of a gauge in each cell.
func (d *detector) buildMaxima(f *family) changepoint.Series {
	return d.buildSeries(func(cell int) (sum, weight float64) {
		total := f.sumCell(cell)
		return total.GetMax(), min(float64(total.Count), 1)
	})
}

// buildMinima returns the least value of a gauge in each cell.
func (d *detector) buildMinima(f *family) changepoint.Series {
	return d.buildSeries(func(cell int) (sum, weight float64) {
		total := f.sumCell(cell)
		return total.GetMin(), min(float64(total.Count), 1)
	})
}

// buildRecentExtremes returns the greatest, or with isMinimum the least, value of a gauge or rate of one stream of a
// counter in the minute up to each cell. That includes all of a longer cell that overlaps the minute.
// Instances that report at different times thus all count in every cell.
func (d *detector) buildRecentExtremes(f *family, isMinimum bool) (changepoint.Series, detect.Measure) {
	measure := detect.MeasureStreamRate
	if f.Instrument == semconv.Gauge {
		measure = detect.MeasureMean
	}
	return d.buildSeries(func(cell int) (level, weight float64) {
		if !f.hasEvents(cell) {
			return 0, 0
		}
		total := f.cells[cell]
		for earlier, first := cell-1, d.findMinuteStart(cell); earlier >= first; earlier-- {
			total.Add(&f.cells[earlier])
		}
		if isMinimum {
			return total.GetMin(), 1
		}
		return total.GetMax(), 1
	}), measure
}

// findMinuteStart returns the first of the adjacent cells that overlap the minute up to the end of cell.
func (d *detector) findMinuteStart(cell int) (first int) {
	cells := d.timeline.Cells
	first = cell
	for first > 0 && cells[first-1].End == cells[first].Start && cells[cell].End-cells[first-1].End < int64(time.Minute) {
		first--
	}
	return first
}

// buildRecentMaxima is buildRecentExtremes for the levels of series, which are not negative.
func (d *detector) buildRecentMaxima(series changepoint.Series) changepoint.Series {
	return d.buildSeries(func(cell int) (level, weight float64) {
		return findMaxLevel(series[d.findMinuteStart(cell) : cell+1]), min(series[cell].Weight, 1)
	})
}

// hasEvents reports whether the events of f in cell are known, even if there are none.
func (f *family) hasEvents(cell int) bool {
	return f.cells[cell].IntervalCount > 0 || f.Instrument == semconv.Gauge && f.cells[cell].Count > 0
}

// buildRates returns the events per second of all streams of f.
func (d *detector) buildRates(f *family) changepoint.Series {
	series := d.measureExposure(f.hasEvents)
	for cell := range series {
		if series[cell].Weight == 0 {
			continue
		}
		series[cell].Sum = f.countEvents(cell)
		if f.Instrument == semconv.Gauge && f.Statistic != semconv.StatisticCount {
			series[cell].Sum *= series[cell].Weight / float64(f.sumCell(cell).Count)
		}
	}
	return series
}

// buildSparseRates is buildRates for a counter that has no series until its first event. The rate is zero wherever the
// service sends other metrics.
func (d *detector) buildSparseRates(f *family) changepoint.Series {
	if d.exposure == nil {
		d.exposure = d.measureExposure(d.hasPoints)
	}
	series := d.newSeries()
	copy(series, d.exposure)
	for cell := range series {
		if series[cell].Weight > 0 {
			series[cell].Sum = f.countEvents(cell)
		}
	}
	return series
}

func (d *detector) hasPoints(cell int) bool {
	for _, f := range d.families {
		for _, m := range f.members {
			if m.Cells[cell].Count > 0 {
				return true
			}
		}
	}
	return false
}

// measureExposure returns a series whose Weight is the seconds over which the events in a cell with data occurred: an
// increase is recorded in the cell in which its interval ends.
func (d *detector) measureExposure(hasData func(cell int) bool) changepoint.Series {
	const maxInterval = 6 * time.Minute
	cells, series := d.timeline.Cells, d.newSeries()
	previous, previousGap, isPreviousFirst := -1, 0.0, false
	for cell := range cells {
		if cell > 0 && cells[cell-1].End != cells[cell].Start {
			previous = -1
		}
		if !hasData(cell) {
			continue
		}
		// The first cell of a run has the gap that follows it or, if it is the only one, that of the previous run.
		isFirst := previous < 0 || cells[cell].Start-cells[previous].End > int64(maxInterval)
		if !isFirst {
			previousGap = float64((cells[cell].Start - cells[previous].End) / int64(time.Second))
			if isPreviousFirst {
				series[previous].Weight = d.timeline.GetSeconds(previous) + previousGap
			}
		}
		series[cell].Weight = d.timeline.GetSeconds(cell) + previousGap
		previous, isPreviousFirst = cell, isFirst
	}
	return series
}

// mapLevels returns series with convert applied to the level of each cell.
func (d *detector) mapLevels(series changepoint.Series, convert func(level float64) float64) changepoint.Series {
	return d.buildSeries(func(cell int) (sum, weight float64) {
		return convert(series[cell].GetLevel()) * series[cell].Weight, series[cell].Weight
	})
}

func findMaxLevel(series changepoint.Series) (level float64) {
	for _, sample := range series {
		if next := sample.GetLevel(); next > level {
			level = next
		}
	}
	return level
}

// buildShares returns the share of the events of f whose labels state outcome.
func (d *detector) buildShares(f *family, outcome semconv.Outcome) changepoint.Series {
	return d.buildSeries(func(cell int) (sum, weight float64) {
		for index := range f.members {
			count := f.members[index].countEvents(cell)
			if f.members[index].outcome == outcome {
				sum += count
			}
			weight += count
		}
		return sum, weight
	})
}
