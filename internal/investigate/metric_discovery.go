package investigate

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

var (
	hitRatioPattern = regexp.MustCompile(`(?i)hit[._]?(ratio|rate)`)
	missPattern     = regexp.MustCompile(hitRatioPattern.String() + `|hit=false|(^|[^a-z])miss(es)?($|[^a-z])`)
	counterPattern  = regexp.MustCompile(`[._](total|count)$`)
)

// selectMisses accepts the series whose name, or else the value of one label, matches missPattern.
func selectMisses(metric *detect.Symptom, labels []breakdown.Condition) bool {
	if missPattern.MatchString(metric.Name) {
		return true
	}
	for _, label := range labels {
		if semconv.IsCacheMiss(label.Key, label.Value) {
			metric.Labels = []detect.Label{{Key: label.Key, Value: fmt.Sprint(label.Value)}}
		}
	}
	return metric.Labels != nil
}

// seriesName identifies the streams of all processes that have the same labels.
type seriesName struct{ Service, Name, Type, Labels string }

type discoveredSeries struct {
	seriesName
	PointCount int64 // Of the process with the most.
}

var seriesRead = newQueryReduction("investigate.series.1", mergeProcesses)

// mergeProcesses returns the series of rows, which are sorted by the fields of seriesName and then by process.
func mergeProcesses(_ struct{}, _ model.TimeRange, rows []query.Row) (series []discoveredSeries) {
	for _, row := range rows {
		name := seriesName{fmt.Sprint(row.Group[0]), fmt.Sprint(row.Group[1]), fmt.Sprint(row.Group[2]), fmt.Sprint(row.Group[3])}
		if len(series) == 0 || series[len(series)-1].seriesName != name {
			series = append(series, discoveredSeries{seriesName: name})
		}
		last := &series[len(series)-1]
		last.PointCount = max(last.PointCount, int64(row.Values[0]))
	}
	return series
}

// discoverMetrics returns a few counters and gauges of services in times whose name or labels match pattern, and that
// selectSeries accepts, which can also set their Labels. The rollups lack the metrics whose meaning is unknown at their
// ingestion. No result has a Shift.
func (r reader) discoverMetrics(
	ctx context.Context, services []string, pattern *regexp.Regexp, times model.TimeRange,
	selectSeries func(metric *detect.Symptom, labels []breakdown.Condition) bool,
) (symptoms []*detect.Symptom, _ error) {
	const maxCount = 4
	fields := [...]string{"name", "labels"}
	var series [len(fields)][]discoveredSeries
	err := admission.ForEach(ctx, len(fields), len(fields), func(ctx context.Context, index int) (err error) {
		series[index], err = seriesRead.reduceOnOwner(ctx, r, services[0], setTimes(query.Request{
			Signal: model.Metrics, GroupBy: []string{"service", "name", "type", "labels", "process"},
			Filter:     []query.Filter{report.FilterIn("service", services), {Field: fields[index], Op: query.OpRegex, Value: pattern.String()}},
			Aggregates: []query.Aggregate{{Op: query.OpCount}}, Limit: 5000,
		}, times), struct{}{})
		return err
	})
	for _, found := range slices.Concat(series[:]...) {
		symptom := &detect.Symptom{
			Service: found.Service, Signal: model.Metrics, Name: found.Name,
			IntervalNanos: (times.End - times.Start) / max(found.PointCount, 1),
		}
		if found.Type == "sum" || counterPattern.MatchString(symptom.Name) {
			symptom.Measure, symptom.Unit = detect.MeasureRate, detect.UnitPerSecond
		}
		if !selectSeries(symptom, breakdown.ParseLabels(found.Labels)) {
			continue
		}
		index := slices.IndexFunc(symptoms, func(other *detect.Symptom) bool {
			return other.Service == symptom.Service && other.HasSameSeries(symptom)
		})
		if index >= 0 {
			symptoms[index].IntervalNanos = min(symptoms[index].IntervalNanos, symptom.IntervalNanos)
		} else if len(symptoms) < maxCount {
			symptoms = append(symptoms, symptom)
		}
	}
	return symptoms, err
}
