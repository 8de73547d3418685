package metrics

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// FindTraffic returns the requests per second that the service handles, or nil if no series counts them.
func FindTraffic(timeline *changepoint.Timeline, rollups *summary.Summary) changepoint.Series {
	d := acquireDetector(timeline, rollups.Service, rollups.HealthMetrics)
	defer d.release()
	if d.trafficFamily == nil || d.isSupersededBySpans(d.trafficFamily, rollups) {
		return nil
	}
	return slices.Clone(d.traffic)
}

// selectTraffic sets d.trafficFamily and d.traffic. The traffic is the counter with the most requests,
// unless a gauge shows that to have under half of them. A fallback rate is selected only if nothing else has any.
func (d *detector) selectTraffic() {
	counter, counterCount := d.findBusiestFamily(func(f *family) bool { return f.Instrument != semconv.Gauge })
	gauge, gaugeCount := d.findBusiestFamily(func(f *family) bool { return f.Instrument == semconv.Gauge && !d.isFallbackRate(f) })
	d.trafficFamily = counter
	if gaugeCount > 2*counterCount {
		d.trafficFamily = gauge
	} else if counter == nil {
		d.trafficFamily, _ = d.findBusiestFamily(func(f *family) bool { return f.Instrument == semconv.Gauge })
	}
	if d.trafficFamily != nil {
		d.traffic = d.buildRates(d.trafficFamily)
	}
}

// findBusiestFamily returns the family with the most handled requests among those that isSelected, and their count.
func (d *detector) findBusiestFamily(isSelected func(*family) bool) (busiest *family, maxCount float64) {
	for _, f := range d.families {
		isHistogram := f.Class == semconv.ClassLatency && f.Instrument != semconv.Gauge && f.IsRequest
		if f.IsClient || f.Class != semconv.ClassThroughput && !isHistogram || !isSelected(f) {
			continue
		}
		count := f.countAllEvents()
		if f.Instrument == semconv.Gauge {
			count = d.buildRates(f).Sum(changepoint.Interval{End: len(f.cells)}).Sum
		}
		if count > maxCount {
			busiest, maxCount = f, count
		}
	}
	return busiest, maxCount
}

// isFallbackRate reports whether f is a gauge to which any other count of the requests is preferred, because it
// holds its value like a setting. The greatest measurement of the last minute changes about once a minute.
func (d *detector) isFallbackRate(f *family) bool {
	const minCellsPerChange = 10
	if f.Instrument != semconv.Gauge {
		return false
	}
	maxima, _ := d.buildRecentExtremes(f, false)
	maxima = slices.DeleteFunc(maxima, func(sample changepoint.Sample) bool { return sample.Sum == 0 })
	return len(maxima) > minCellsPerChange*(len(slices.Compact(maxima))-1)
}

// isSupersededBySpans reports whether f is a fallback rate of a service with request spans. It then only weighs the
// points of other metrics.
func (d *detector) isSupersededBySpans(f *family, rollups *summary.Summary) bool {
	return d.isFallbackRate(f) && slices.ContainsFunc(rollups.Requests, func(cell summary.SpanCell) bool { return cell.Count > 0 })
}
