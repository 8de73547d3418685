package metrics

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// ListBoundedSeries returns the outcomes, latencies and throughput of the requests that a service handles, its
// available targets and its backlogs.
func ListBoundedSeries(timeline *changepoint.Timeline, rollups *summary.Summary) (result []bounds.Series) {
	d := acquireDetector(timeline, "", rollups.HealthMetrics)
	defer d.release()
	for _, f := range d.families {
		addSeries := func(kind detect.Kind, unit string, samples changepoint.Series) *bounds.Series {
			result = append(result, bounds.Series{
				Kind: kind, Signal: model.Metrics, Name: f.name, Labels: f.labels, Unit: unit, Samples: slices.Clone(samples),
				Interval: d.getPointInterval(f), IsOfRequests: f == d.trafficFamily && kind != detect.Rejections,
			})
			return &result[len(result)-1]
		}
		switch {
		case f.Class == semconv.ClassLag:
			means, _ := d.buildMeans(f)
			addSeries(detect.Lag, f.unit, means).MinRise = getMinLagRise(f)
			queues, minRise := d.splitQueues(f)
			for _, queue := range queues {
				means, _ = d.buildMeans(queue)
				series := addSeries(detect.Lag, f.unit, means)
				series.Labels, series.MinRise = queue.labels, minRise
			}
		case f.IsClient:
			continue
		case f.Class == semconv.ClassTargets:
			shares, isCount := d.buildAvailability(f)
			addSeries(detect.Unavailable, "", shares).CanBePlanned = isCount
		case f.Class == semconv.ClassLatency:
			latency := addSeries(detect.Latency, f.unit, d.buildLogarithms(f))
			latency.UnitVariance, latency.IsOfRequests = getLatencyTest(f).UnitVariance, f.IsRequest && f.Quantile == 0
			latency.CanHaveRoutes = f.Instrument != semconv.Gauge
			latency.SuccessShares = slices.Clone(d.buildSuccessShares(f))
			if f.IsTime && f.Scale > 0 {
				latency.Unit, latency.MinRise = detect.UnitMillis, bounds.MinLatencyRiseMillis
				for cell, sample := range latency.Samples {
					latency.Samples[cell].Sum += float64(sample.Weight * portable.Log(1000*f.Scale))
				}
			}
		case f.isShareGauge():
			addSeries(detect.Failures, detect.UnitRatio, d.buildGaugeShares(f))
		case f.Class == semconv.ClassFailures && d.traffic != nil: // Its events need not be requests.
			rates := d.buildFailureRates(f)
			addSeries(detect.Failures, detect.UnitRatio, d.buildSeries(func(cell int) (sum, weight float64) {
				return min(rates[cell].Sum, d.traffic[cell].Sum), d.traffic[cell].Sum
			})).CanBeHarmless = true
		}
		if f.IsRequest && f.Instrument != semconv.Gauge && (len(f.outcomeKeys) > 0 || f.hasOutcome(semconv.OutcomeFailed)) {
			failures := addSeries(detect.Failures, detect.UnitRatio, d.buildShares(f, semconv.OutcomeFailed))
			// A counter by outcome can accompany a histogram of the same requests.
			failures.IsOfRequests = !f.IsClient && d.traffic != nil && 2*f.countAllEvents() > d.trafficFamily.countAllEvents()
		}
		if f.IsRequest && f.Instrument != semconv.Gauge && f.hasOutcome(semconv.OutcomeRejected) {
			addSeries(detect.Rejections, detect.UnitRatio, d.buildShares(f, semconv.OutcomeRejected)).CanBeHarmless = true
		}
		switch {
		case f != d.trafficFamily, d.isSupersededBySpans(f, rollups):
		case f.Instrument == semconv.Gauge && d.getPointInterval(f) > time.Minute: // One point can fill a whole part.
		case f.Instrument == semconv.Gauge:
			addSeries(detect.Throughput, detect.UnitPerSecond, d.buildGaugeTotals(f))
		default:
			cycle := getCycle(d.getInterval(f))
			addSeries(detect.Throughput, detect.UnitPerSecond, d.weighKnownIncreases(f, d.averageOverCycle(d.traffic,
				cycle), cycle)).CanHaveRoutes = true
		}
	}
	return result
}

// getPointInterval is getInterval, but not the length of the long cells that have several points of a gauge.
func (d *detector) getPointInterval(f *family) time.Duration {
	interval, current := d.getInterval(f), d.timeline.GetCurrent()
	if f.Instrument != semconv.Gauge {
		return interval
	}
	return min(interval, max(time.Minute, d.timeline.GetDuration(current)/time.Duration(max(f.sumCells(current).Count, 1))))
}

// buildGaugeTotals returns the rates of the gauge f in proportion to the sum of its points, which a scale-out does not
// lower. Their level is that of one instance at the mean number of instances.
func (d *detector) buildGaugeTotals(f *family) changepoint.Series {
	all := changepoint.Interval{End: len(d.traffic)}
	if f.Statistic == semconv.StatisticCount {
		return d.traffic
	}
	total := f.sumCells(all)
	secondsPerPoint := d.traffic.Sum(all).Weight / float64(total.Count)
	return d.buildSeries(func(cell int) (sum, weight float64) {
		return f.countEvents(cell) * secondsPerPoint, d.traffic[cell].Weight
	})
}
