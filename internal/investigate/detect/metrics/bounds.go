package metrics

import (
	"slices"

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
func ListBoundedSeries(timeline *changepoint.Timeline, series []summary.Metric) (result []bounds.Series) {
	d := acquireDetector(timeline, "", series)
	defer d.release()
	for _, f := range d.families {
		addSeries := func(kind detect.Kind, unit string, samples changepoint.Series) *bounds.Series {
			result = append(result, bounds.Series{
				Kind: kind, Signal: model.Metrics, Name: f.name, Unit: unit, Samples: slices.Clone(samples),
				Interval: d.getInterval(f), IsOfRequests: f == d.trafficFamily && kind != detect.Rejections,
			})
			return &result[len(result)-1]
		}
		switch {
		case f.Class == semconv.ClassLag:
			means, _ := d.buildMeans(f)
			addSeries(detect.Lag, f.unit, means).MinRise = getMinLagRise(f)
		case f.IsClient:
			continue
		case f.Class == semconv.ClassTargets:
			shares, isCount := d.buildAvailability(f)
			addSeries(detect.Unavailable, "", shares).CanBePlanned = isCount
		case f.Class == semconv.ClassLatency:
			latency := addSeries(detect.Latency, f.unit, d.buildLogarithms(f))
			latency.UnitVariance, latency.IsOfRequests = getLatencyTest(f).UnitVariance, f.IsRequest && f.Quantile == 0
			latency.SuccessShares = slices.Clone(d.buildSuccessShares(f))
			if f.IsTime && f.Scale > 0 {
				latency.Unit, latency.MinRise = detect.UnitMillis, bounds.MinLatencyRiseMillis
				for cell, sample := range latency.Samples {
					latency.Samples[cell].Sum += float64(sample.Weight * portable.Log(1000*f.Scale))
				}
			}
		case f.Class == semconv.ClassSuccess || f.Class == semconv.ClassFailures && f.Instrument == semconv.Gauge:
			addSeries(detect.Failures, detect.UnitRatio, d.buildGaugeShares(f))
		case f.Class == semconv.ClassFailures && d.traffic != nil: // Its events need not be requests.
			addSeries(detect.Failures, detect.UnitRatio, d.buildSeries(func(cell int) (sum, weight float64) {
				return min(f.countEvents(cell), d.traffic[cell].Sum), d.traffic[cell].Sum
			})).CanBeHarmless = true
		}
		if f.IsRequest && f.Instrument != semconv.Gauge && f.hasOutcome(semconv.OutcomeFailed) {
			addSeries(detect.Failures, detect.UnitRatio, d.buildShares(f, semconv.OutcomeFailed))
		}
		if f.IsRequest && f.Instrument != semconv.Gauge && f.hasOutcome(semconv.OutcomeRejected) {
			addSeries(detect.Rejections, detect.UnitRatio, d.buildShares(f, semconv.OutcomeRejected)).CanBeHarmless = true
		}
		// A scale-out lowers the mean of a gauge.
		if f == d.trafficFamily && f.Instrument != semconv.Gauge {
			cycle := getCycle(d.getInterval(f))
			addSeries(detect.Throughput, detect.UnitPerSecond, d.weighKnownIncreases(f, d.averageOverCycle(d.traffic,
				cycle), cycle))
		}
	}
	return result
}
