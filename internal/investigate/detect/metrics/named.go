package metrics

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// FindNamedSymptoms returns the strongest significant rise and fall among series, which are those of the metric that a
// request names. A counter is tested as the total rate of all instances, for each set of labels and for all together.
func FindNamedSymptoms(timeline *changepoint.Timeline, service string, series []summary.Metric) []detect.Symptom {
	if len(series) == 0 {
		return nil
	}
	total := series[0]
	total.Labels, total.Cells = nil, make([]summary.MetricCell, len(timeline.Cells))
	for index := range series {
		for cell := range total.Cells {
			total.Cells[cell].Add(&series[index].Cells[cell])
		}
	}
	if len(series) > 1 && total.Instrument == semconv.Counter {
		series = append(slices.Clip(series), total)
	}
	d := acquireDetector(timeline, service, nil)
	defer d.release()
	exposure := d.measureExposure(func(cell int) bool { return total.Cells[cell].IntervalCount > 0 })
	strongest := make([]detect.Symptom, 2)
	for index := range series {
		symptom, levels, test := d.describeNamedSeries(&series[index], exposure)
		for direction := range strongest {
			test.IsDecrease = direction == 1
			symptom.Shift = timeline.FindShift(levels, test)
			if symptom.Strength > strongest[direction].Strength && !d.isDueToRestarts(&series[index], &symptom, test.MinRatio) {
				symptom.Severity = detect.ComputeSeverity(&symptom.Shift, detect.NamedSeverity)
				strongest[direction] = symptom
			}
		}
	}
	return slices.DeleteFunc(strongest, func(symptom detect.Symptom) bool { return !symptom.IsSignificant() })
}

// isDueToRestarts reports whether symptom is a change of the counter metric that is below minRatio once the unknown
// increases of replaced streams are added to its lower level. Each first point stands for one or two intervals of those.
func (d *detector) isDueToRestarts(metric *summary.Metric, symptom *detect.Symptom, minRatio float64) bool {
	if symptom.Measure != detect.MeasureRate {
		return false
	}
	var totals [2]summary.MetricCell
	for window, cells := range [...]changepoint.Interval{symptom.BaselineCells, symptom.Cells} {
		// The level of a cell includes the interval that precedes its end.
		start := d.timeline.GetTimes(cells).Start + summary.BucketNanos - symptom.IntervalNanos
		for cell := cells.End - 1; cell >= cells.First || cell >= 0 && d.timeline.Cells[cell].Start >= start; cell-- {
			totals[window].Add(&metric.Cells[cell])
		}
	}
	high, low, ratio := &totals[0], &totals[1], symptom.Current/symptom.Baseline
	if ratio > 1 {
		high, low, ratio = low, high, 1/ratio
	}
	if low.Count == low.IntervalCount || high.ElapsedMillis == 0 {
		return false
	} else if low.ElapsedMillis == 0 { // The streams of a new series replace none.
		return slices.ContainsFunc(metric.Cells[:symptom.Cells.First], func(cell summary.MetricCell) bool {
			return cell.GetSum() > 0
		})
	}
	unknownRatio := ratio * float64(low.Count-low.IntervalCount) / float64(low.IntervalCount)
	streamRatio := low.GetSum() / float64(low.ElapsedMillis) / (high.GetSum() / float64(high.ElapsedMillis))
	return minRatio*min(max(streamRatio, ratio+unknownRatio), ratio+2*unknownRatio) > 1
}

// describeNamedSeries returns the symptom of metric without a shift, its levels and their test.
func (d *detector) describeNamedSeries(
	metric *summary.Metric, exposure changepoint.Series,
) (detect.Symptom, changepoint.Series, changepoint.Test) {
	symptom := detect.Symptom{
		Service: d.service, Kind: detect.Named, Signal: model.Metrics, Name: metric.Name, Unit: metric.Unit,
	}
	for _, label := range metric.Labels {
		symptom.Labels = append(symptom.Labels, detect.Label(label))
	}
	var total summary.MetricCell
	hasWholeSums := true
	levels := d.buildSeries(func(cell int) (sum, weight float64) {
		points := &metric.Cells[cell]
		total.Add(points)
		sum = points.GetSum()
		hasWholeSums = hasWholeSums && sum >= 0 && sum == math.Trunc(sum)
		switch metric.Instrument {
		case semconv.Counter:
			return sum, exposure[cell].Weight
		case semconv.Distribution:
			return sum, float64(points.Observations)
		default:
			return sum, float64(points.Count)
		}
	})
	symptom.IntervalNanos = total.ElapsedMillis / max(total.IntervalCount, 1) * 1e6
	test := changepoint.Test{MinRatio: 1.2, MinDifference: 1e-9}
	switch metric.Instrument {
	case semconv.Counter:
		symptom.Measure, symptom.Unit = detect.MeasureRate, detect.UnitPerSecond
		if hasWholeSums {
			test.Distribution = changepoint.Poisson
		}
		levels = d.averageOverInterval(levels, time.Duration(symptom.IntervalNanos))
	case semconv.Distribution:
		symptom.Measure = detect.MeasureObservationMean
	}
	return symptom, levels, test
}

// averageOverInterval returns rates with the level of each cell replaced by that of the interval up to its end, in which
// each stream has one point. The level of a shorter cell depends on the phases of the streams.
func (d *detector) averageOverInterval(rates changepoint.Series, interval time.Duration) changepoint.Series {
	const minInterval = 30 * time.Second
	if interval = interval.Round(time.Duration(summary.BucketNanos)); interval < minInterval {
		return rates
	}
	cells, firstCell := d.timeline.Cells, slices.IndexFunc(rates, func(rate changepoint.Sample) bool { return rate.Weight > 0 })
	return d.buildSeries(func(cell int) (sum, weight float64) {
		window := changepoint.Interval{First: cell, End: cell + 1}
		for ; d.timeline.GetDuration(window) < interval; window.First-- {
			if window.First <= firstCell || cells[window.First-1].End != cells[window.First].Start {
				return 0, 0
			}
		}
		if window.First == cell {
			return rates[cell].Sum, rates[cell].Weight
		}
		return rates[cell].Weight * rates.Sum(window).Sum / d.timeline.GetDuration(window).Seconds(), rates[cell].Weight
	})
}
