package investigate

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/detect"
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

// discoverMetrics returns a few counters and gauges of services in times whose name or labels match pattern, and that
// selectSeries accepts, which can also set their Labels. The rollups lack the metrics whose meaning is unknown at their
// ingestion. No result has a Shift.
func (r reader) discoverMetrics(
	ctx context.Context, services []string, pattern *regexp.Regexp, times model.TimeRange,
	selectSeries func(metric *detect.Symptom, labels []breakdown.Condition) bool,
) (symptoms []*detect.Symptom, _ error) {
	const maxCount = 4
	var requests []query.Request
	for _, field := range [...]string{"name", "labels"} {
		requests = append(requests, setTimes(query.Request{
			Signal: model.Metrics, GroupBy: []string{"service", "name", "type", "labels", "process"},
			Filter:     []query.Filter{filterIn("service", services), {Field: field, Op: query.OpRegex, Value: pattern.String()}},
			Aggregates: []query.Aggregate{{Op: query.OpCount}}, Limit: 5000,
		}, times))
	}
	rows, err := r.queryOwner(ctx, services[0], requests...)
	for _, row := range slices.Concat(rows...) {
		symptom := &detect.Symptom{
			Service: fmt.Sprint(row.Group[0]), Signal: model.Metrics, Name: fmt.Sprint(row.Group[1]),
			IntervalNanos: (times.End - times.Start) / int64(max(row.Values[0], 1)),
		}
		if row.Group[2] == "sum" || counterPattern.MatchString(symptom.Name) {
			symptom.Measure, symptom.Unit = detect.MeasureRate, detect.UnitPerSecond
		}
		if !selectSeries(symptom, breakdown.ParseLabels(fmt.Sprint(row.Group[3]))) {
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
