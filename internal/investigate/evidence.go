package investigate

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/summary"
)

const (
	maxEvidenceRows = 60
	exampleCount    = 3
)

// evidencePlan is a query and the sentence that says what it shows.
type evidencePlan struct {
	summary string
	service string // The only service whose records request selects.
	request query.Request
}

// evidencePlanner writes the queries for the observations of one diagnosis.
type evidencePlanner struct {
	*diagnosis
	plans []evidencePlan
}

// planEvidence returns queries for the strongest observation of each signal. They read the same slices as the
// explanation, which bounds their cost. Unless isDetailed, it covers only the explained observation.
func (s *scope) planEvidence(d *diagnosis, observations []observation, isDetailed bool) []evidencePlan {
	p := &evidencePlanner{diagnosis: d}
	var isPlanned [model.SignalCount]bool
	for index, seen := range observations {
		signal := seen.getSignal()
		if (isPlanned[signal] && seen.Type != requestDrop && seen != d.separated) || (index > 0 && !isDetailed && !seen.isSignificant()) {
			continue
		}
		isPlanned[signal] = true
		compared := s.selectSlices(seen)
		switch {
		case seen.isAbsence() || seen.Type == requestSurge:
			p.addRate(seen, compared, s.windows.Current)
		case signal == model.Traces:
			p.addSpans(seen, compared)
		case signal == model.Logs:
			p.addLogs(seen, compared)
		default:
			p.addMetric(seen, compared)
		}
	}
	return p.plans
}

func (p *evidencePlanner) addPlan(text string, seen observation, times model.TimeRange, request query.Request) {
	request.Signal, request.Start, request.End = seen.getSignal(), model.Time(times.Start), model.Time(times.End)
	request.Filter = append([]query.Filter{filterEqual("service", seen.observer.Service)}, request.Filter...)
	if request.Limit == 0 {
		request.Limit = maxEvidenceRows
	}
	p.plans = append(p.plans, evidencePlan{text, seen.observer.Service, request})
}

// addComparison adds request for the current slice and for the baseline slice.
func (p *evidencePlanner) addComparison(subject string, seen observation, compared windows, request query.Request) {
	change := seen.formatChange()
	p.addPlan(fmt.Sprintf("%s during the anomaly: %s.", subject, change), seen, compared.Current, request)
	p.addPlan(subject+" in the baseline.", seen, compared.Baseline, request)
}

// getGrouping returns the field that separates the affected records of seen from the others, if there is one.
func (p *evidencePlanner) getGrouping(seen observation) []string {
	if p.attributes != nil && ((p.attributes[0].IsResource && seen.observer.Service == p.serviceName) || (!p.attributes[0].IsResource && seen == p.separated)) {
		return []string{p.attributes[0].getField()}
	}
	return nil
}

// addGroupedComparison groups by the separating attribute. If that has many values, the page might not reach the
// affected one, so it compares that value with all others instead.
func (p *evidencePlanner) addGroupedComparison(subject string, seen observation, compared windows, request query.Request) {
	grouping := p.getGrouping(seen)
	if grouping == nil {
		p.addComparison(subject, seen, compared, request)
		return
	}
	value := p.attributes[0]
	if value.isDimension(dimensionVersion) || value.isDimension(dimensionZone) {
		request.GroupBy = append(grouping, request.GroupBy...)
		p.addComparison(fmt.Sprintf("%s by %s", subject, value.Key), seen, compared, request)
		return
	}
	control := request
	control.Filter = append(slices.Clip(request.Filter), query.Filter{Field: grouping[0], Op: query.OpNotEqual, Value: value.getValue()})
	request.Filter, request.GroupBy = append(slices.Clip(request.Filter), p.filterAffected(seen)...), append(grouping, request.GroupBy...)
	p.addComparison(fmt.Sprintf("%s with %s=%v", subject, value.Key, value.getValue()), seen, compared, request)
	p.addPlan(fmt.Sprintf("%s with any other %s during the anomaly.", subject, value.Key), seen, compared.Current, control)
}

func (p *evidencePlanner) filterAffected(seen observation) []query.Filter {
	if grouping := p.getGrouping(seen); grouping != nil {
		return []query.Filter{filterEqual(grouping[0], p.attributes[0].getValue())}
	}
	return nil
}

// filterSpans selects the spans of seen.
func filterSpans(seen observation) (filters []query.Filter) {
	switch {
	case seen.PeerKey != "":
		filters = append(filters, filterEqual("attr."+seen.PeerKey, seen.Peer))
	case !seen.IsOutbound:
		filters = append(filters, query.Filter{Field: "kind", Op: query.OpNotEqual, Value: "client"})
	}
	if strings.Contains(seen.Subject, summary.NameMask) {
		pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(seen.Subject), regexp.QuoteMeta(summary.NameMask), ".+") + "$"
		return append(filters, query.Filter{Field: "name", Op: query.OpRegex, Value: pattern})
	}
	if seen.Subject != "" {
		filters = append(filters, filterEqual("name", seen.Subject))
	}
	return filters
}

func filterLogs(seen observation) []query.Filter {
	if seen.Subject == "" {
		return []query.Filter{{Field: "severity", Op: query.OpRegex, Value: "^(err|fat|cri|sev|pan|eme|ale)"}}
	}
	return []query.Filter{filterEqual("template", seen.Subject)}
}

var countRows = query.Aggregate{Op: query.OpCount}

func (p *evidencePlanner) addSpans(seen observation, compared windows) {
	filters := filterSpans(seen)
	p.addGroupedComparison("Span count and mean duration in nanoseconds", seen, compared, query.Request{
		Filter: filters, GroupBy: []string{"status"}, Aggregates: []query.Aggregate{countRows, {Op: query.OpAvg, Field: "duration_ns"}},
	})
	text, filters := "Example spans.", append(slices.Clip(filters), p.filterAffected(seen)...)
	switch seen.Type {
	case spanErrors:
		text, filters = "Examples of failed spans.", append(filters, filterEqual("status", "error"))
	case spanLatency:
		// A power of two, so that similar investigations run the same query.
		threshold := summary.GetLevelNanos(float64(summary.GetLevel(int64(seen.Current)) / summary.LevelsPerOctave * summary.LevelsPerOctave))
		text, filters = "Examples of slow spans.", append(filters, query.Filter{Field: "duration_ns", Op: query.OpGreaterOrEqual, Value: int64(threshold)})
	}
	p.addPlan(text, seen, compared.Current, query.Request{Filter: filters, Limit: exampleCount})
}

func (p *evidencePlanner) addLogs(seen observation, compared windows) {
	filters := filterLogs(seen)
	p.addGroupedComparison("Log record count", seen, compared, query.Request{Filter: filters, GroupBy: []string{"severity"}, Aggregates: []query.Aggregate{countRows}})
	p.addPlan("Example log records.", seen, compared.Current, query.Request{Filter: append(filters, p.filterAffected(seen)...), Limit: exampleCount})
}

// addRate shows a count over time, in the baseline and across the onset.
func (p *evidencePlanner) addRate(seen observation, compared windows, currentWindow model.TimeRange) {
	subject, filters := "Span count", filterSpans(seen)
	if seen.getSignal() == model.Logs {
		subject, filters = "Log record count", filterLogs(seen)
		p.addPlan("Example log records from the baseline.", seen, compared.Baseline, query.Request{Filter: filters, Limit: exampleCount})
	}
	const contextNanos = 30 * second
	compared.Current = currentWindow.Intersect(model.TimeRange{Start: seen.Times.Start - contextNanos, End: seen.Times.Start + 2*contextNanos})
	p.addComparison(subject+" per 10 s", seen, compared, query.Request{Filter: filters, Step: "10s", Aggregates: []query.Aggregate{countRows}})
}

func (p *evidencePlanner) addMetric(seen observation, compared windows) {
	metric := summary.ParseMetric(seen.Subject)
	request := query.Request{Filter: []query.Filter{filterEqual("name", metric.Name)}}
	for _, label := range metric.Labels {
		// The summary has the text of a label but not its type, and a regular expression matches the text of any type.
		request.Filter = append(request.Filter, query.Filter{Field: "attr." + label.Key, Op: query.OpRegex, Value: "^" + regexp.QuoteMeta(label.Value) + "$"})
	}
	addAggregates := func(field string, operations ...string) {
		for _, operation := range operations {
			request.Aggregates = append(request.Aggregates, query.Aggregate{Op: operation, Field: field})
		}
	}
	var subject string
	switch metric.Type {
	case summary.Gauge:
		subject = "Mean and maximum"
		addAggregates("value", query.OpAvg, query.OpMax)
	case summary.DeltaCounter:
		subject = "Sum"
		addAggregates("value", query.OpSum)
	case summary.DeltaDistribution:
		subject = "Count and sum"
		addAggregates("count", query.OpSum)
		addAggregates("sum", query.OpSum)
	case summary.CumulativeCounter:
		subject, request.GroupBy = "First and last cumulative value, for each host,", []string{"host"}
		addAggregates("value", query.OpMin, query.OpMax)
	case summary.CumulativeDistribution:
		subject, request.GroupBy = "First and last cumulative count and sum, for each host,", []string{"host"}
		addAggregates("count", query.OpMin, query.OpMax)
		addAggregates("sum", query.OpMin, query.OpMax)
	}
	p.addGroupedComparison(subject+" of "+formatMetric(metric), seen, compared, request)
}

// planRecordCounts returns a query that has rows whenever the service that shows the anomaly has records in the baseline or
// the current window.
func (s *scope) planRecordCounts(d *diagnosis) []evidencePlan {
	p := &evidencePlanner{diagnosis: d}
	p.addComparison("Record count", d.explained, s.windows, query.Request{GroupBy: []string{"version"}, Aggregates: []query.Aggregate{countRows}})
	return p.plans
}
