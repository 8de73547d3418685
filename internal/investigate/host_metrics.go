package investigate

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// findHostMechanism sets the mechanism of a bad host to the resource of which, by the metrics of its machine, it has
// become short. Those belong to another service, which need not be in scope.
func (a *contrastStage) findHostMechanism(ctx context.Context, d *attribution.Diagnosis) error {
	if d == nil || d.Kind != attribution.KindHost || d.Mechanism != nil {
		return nil
	}
	degradation := d.GetSymptom()
	// The instance of a Prometheus target has a port, and can have a domain.
	pattern := "^" + regexp.QuoteMeta(strings.ToValidUTF8(fmt.Sprint(d.Separator.Values[0]), "")) +
		`(\.[a-zA-Z][^:]*)?(:\d+)?$`
	rows, err := a.queryOwner(ctx, d.Service, setTimes(query.Request{
		Signal: model.Metrics, GroupBy: []string{"name", "service", "host"}, Limit: query.MaxLimit,
		Filter: []query.Filter{
			filterIn("service", semconv.HostServices), {Field: "host", Op: query.OpRegex, Value: pattern},
		},
		Aggregates: []query.Aggregate{{Op: query.OpCount}},
	}, a.scope.SelectWindows(degradation, 1, 0).Current))
	if err != nil || a.scope.GetBaselineTimes(degradation).IsEmpty() {
		return err
	}
	for _, series := range semconv.HostMetrics {
		index := slices.IndexFunc(rows[0], func(row query.Row) bool { return row.Group[0] == series.Name })
		if index < 0 {
			continue
		}
		mechanism := newHostSymptom(series, degradation)
		mechanism.Service, mechanism.Host = fmt.Sprint(rows[0][index].Group[1]), fmt.Sprint(rows[0][index].Group[2])
		if err := a.measureLevels(ctx, mechanism); err != nil {
			return err
		}
		if isShortage(series, mechanism.Baseline, mechanism.Current) {
			d.Mechanism = mechanism
			break
		}
	}
	return nil
}

func newHostSymptom(series semconv.HostSeries, degradation *detect.Symptom) *detect.Symptom {
	symptom := &detect.Symptom{
		Shift: degradation.Shift, Kind: detect.Saturation, Signal: model.Metrics, Name: series.Name, Resource: series.Resource,
		Unit: "By",
	}
	if series.LabelKey != "" {
		symptom.Labels = []detect.Label{{Key: series.LabelKey, Value: series.LabelValue}}
	}
	if series.Instrument == semconv.Counter {
		const usualScrapeInterval = 15 * second
		symptom.Measure, symptom.IntervalNanos = detect.MeasureStreamRate, usualScrapeInterval
	}
	return symptom
}

// measureLevels sets the levels of a metric symptom from its points.
func (a *contrastStage) measureLevels(ctx context.Context, symptom *detect.Symptom) error {
	queries := report.PlanMetricQueries(a.scope, symptom)
	rows, err := a.queryOwner(ctx, symptom.Service, queries[0].BuildRequest(), queries[1].BuildRequest())
	if err == nil {
		symptom.Baseline, _ = queries[0].ComputeLevel(rows[0])
		symptom.Current, _ = queries[1].ComputeLevel(rows[1])
	}
	return err
}

func isShortage(series semconv.HostSeries, baseline, current float64) bool {
	const maxRemainingShare, minWaitRatio, minWaitShare = 0.2, 3, 0.25
	if series.Measure == semconv.MeasureFree {
		return current < maxRemainingShare*baseline
	}
	return current > minWaitRatio*baseline+minWaitShare
}
