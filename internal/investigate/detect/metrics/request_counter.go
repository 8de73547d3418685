package metrics

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// FindRequestCounter returns detect.Findings.RequestCounter.
func FindRequestCounter(timeline *changepoint.Timeline, service string, series []summary.Metric) *detect.Symptom {
	d := acquireDetector(timeline, service, series)
	defer d.release()
	f := d.trafficFamily
	if f == nil || f.Instrument == semconv.Gauge || len(f.outcomeKeys) == 0 {
		return nil
	}
	return &detect.Symptom{
		Service: service, Kind: detect.Failures, Signal: model.Metrics, Name: f.name, Labels: f.labels,
		Measure: detect.MeasureShare, Unit: detect.UnitRatio, OutcomeKeys: f.outcomeKeys,
		IntervalNanos: f.measureInterval(timeline.GetCurrent()),
	}
}
