package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	// An evidence query reads about this many records at most.
	baselineRecordCount, anomalyRecordCount = 4000, 24_000
	maxEvidenceRows                         = 200
	exampleCount                            = 3
)

// Query is an evidence query. The caller of PlanCause sets Rows.
type Query struct {
	Request query.Request
	Rows    []query.Row
	// IsOfWholeWindow marks a count that the rollups answer, and that a projection does not limit to a slice.
	IsOfWholeWindow bool
	summary         string
}

// GetService returns the first service that the filter of q selects, or "".
func (q *Query) GetService() string {
	services, _ := q.Request.ListServices() // Running q reports an invalid filter.
	return strings.Join(services[:min(len(services), 1)], "")
}

// getSeconds returns the length of the range of q.
func (q *Query) getSeconds() float64 { return time.Duration(q.Request.End - q.Request.Start).Seconds() }

func (q *Query) formatTimes() string {
	return formatTimes(model.TimeRange{Start: int64(q.Request.Start), End: int64(q.Request.End)})
}

func formatTimes(times model.TimeRange) string {
	start, end := FormatClock(times.Start), FormatClock(times.End)
	return "from " + start + " to " + strings.TrimPrefix(end, start[:len(time.DateOnly)+1])
}

// formatBounds describes an instant that is only known to be in times.
func formatBounds(times model.TimeRange) string {
	start, end := FormatClock(times.Start), FormatClock(times.End)
	return "between " + start + " and " + strings.TrimPrefix(end, start[:len(time.DateOnly)+1])
}

// measurement is a Figure before its queries have run.
type measurement struct {
	figure            Figure
	baseline, current *Query // baseline is nil if the symptom has none.
	latest            *Query // See addLatestLevel. It can be nil.
	// computeLevel returns NaN if the rows do not determine the level.
	computeLevel func(*Query) float64
}

// evaluate returns the figure and a clause that states it, which is empty if the current level is unknown.
func (m *measurement) evaluate() (figure Figure, clause string) {
	figure, baseline, current := m.figure, math.NaN(), m.computeLevel(m.current)
	if m.baseline != nil {
		baseline = m.computeLevel(m.baseline)
	}
	figure.Baseline, figure.Current = RoundFigure(baseline), RoundFigure(current)
	figure.IsBaselineUnknown = math.IsNaN(baseline)
	if math.IsNaN(current) {
		return figure, ""
	}
	const minDifferenceShare = 0.2 // Of the change.
	if m.latest == nil {
		return figure, formatChange(figure)
	}
	latest := m.computeLevel(m.latest)
	if !(math.Abs(latest-current) > minDifferenceShare*math.Abs(current-baseline)) {
		return figure, formatChange(figure)
	}
	// The figure has the level that is further from the baseline.
	stated, other, otherLevel := m.current, m.latest, latest
	if math.Abs(latest-baseline) > math.Abs(current-baseline) {
		figure.Current, stated, other, otherLevel = RoundFigure(latest), m.latest, m.current, current
	}
	return figure, fmt.Sprintf("%s, measured %s, and was %s %s", formatChange(figure), stated.formatTimes(),
		formatQuantity(RoundFigure(otherLevel), figure.Unit), other.formatTimes())
}

// FilterEqual returns the filter field = value.
func FilterEqual(field string, value any) query.Filter {
	return query.Filter{Field: field, Op: query.OpEqual, Value: value}
}

// FilterIn returns the filter that field has one of values.
func FilterIn(field string, values []string) query.Filter {
	return query.Filter{Field: field, Op: query.OpIn, Value: values}
}

var countRows = query.Aggregate{Op: query.OpCount}

func (p *CausePlan) addQuery(text string, times model.TimeRange, request query.Request) *Query {
	if times.IsEmpty() {
		return nil
	}
	request.Start, request.End = model.Time(times.Start), model.Time(times.End)
	request.Limit = cmp.Or(request.Limit, maxEvidenceRows)
	p.Queries = append(p.Queries, &Query{Request: request, summary: text})
	return p.Queries[len(p.Queries)-1]
}

// addComparison adds request for both windows. subject says what its rows are.
func (p *CausePlan) addComparison(subject string, windows callgraph.Windows, request query.Request) measurement {
	return measurement{
		figure:   Figure{Signal: convertSignal(request.Signal)},
		current:  p.addQuery(subject+", during the anomaly.", windows.Current, request),
		baseline: p.addQuery(subject+", in the baseline.", windows.Baseline, request),
	}
}

func (p *CausePlan) selectWindows(symptom *detect.Symptom, service string) callgraph.Windows {
	rate := p.scope.SumRates(symptom.Signal, service)
	return p.fitWindows(symptom, callgraph.Windows{
		Baseline: p.scope.SelectWindows(symptom, rate, baselineRecordCount).Baseline,
		Current:  p.scope.SelectWindows(symptom, rate, anomalyRecordCount).Current,
	})
}

// planSymptom returns the measurement of symptom.
func (p *CausePlan) planSymptom(symptom *detect.Symptom) measurement {
	switch {
	case symptom.Signal == model.Metrics && symptom.Name == "":
		return p.planRate(symptom.Service+" metric points", p.selectWindows(symptom, symptom.Service),
			query.Request{Signal: model.Metrics, Filter: []query.Filter{FilterEqual("service", symptom.Service)}})
	case symptom.Signal == model.Metrics:
		return p.planMetric(symptom)
	case symptom.Kind == detect.Named:
		return p.planNamed(symptom)
	case symptom.Signal == model.Logs:
		return p.planLogs(symptom)
	case symptom.Kind == detect.Lag:
		return p.planQueueDelay(symptom.Service)
	}
	spans := spanSelection{
		service: symptom.Service, name: symptom.Name, isOutbound: symptom.IsOutbound, isInternal: symptom.IsInternal,
	}
	for _, peer := range p.scope.Services[symptom.Service].Peers {
		if peer.Name == symptom.Peer {
			spans.peer = peer
		}
	}
	for _, callPath := range p.diagnosis.CallPaths {
		if callPath.Symptom == symptom {
			spans.example = callPath.Request
		}
	}
	if symptom.Unit == detect.UnitPerRequest {
		return p.planCallRatio(spans, p.selectWindows(symptom, symptom.Service))
	}
	return p.planSpans(spans, symptom.Kind, p.selectWindows(symptom, symptom.Service), nil)[0]
}

// FilterRecords selects, among the records of its service, those that a symptom of logs or a named one counts.
func FilterRecords(symptom *detect.Symptom) []query.Filter {
	switch {
	case symptom.Kind == detect.Named:
		return symptom.Filter
	case symptom.Name == "":
		return []query.Filter{{Field: "severity", Op: query.OpGreaterOrEqual, Value: "error"}}
	default:
		return []query.Filter{FilterEqual("template", symptom.Name)}
	}
}

// planRate measures the records per second that request selects.
func (p *CausePlan) planRate(name string, windows callgraph.Windows, request query.Request) measurement {
	request.Aggregates = []query.Aggregate{countRows}
	comparisonMeasurement := p.addComparison("Count of "+name, windows, request)
	comparisonMeasurement.figure.Name, comparisonMeasurement.figure.Unit = "rate of "+name, detect.UnitPerSecond
	comparisonMeasurement.computeLevel = func(q *Query) float64 { return sumColumn(q, 0) / q.getSeconds() }
	return comparisonMeasurement
}

func (p *CausePlan) planLogs(symptom *detect.Symptom) measurement {
	const maxTemplateRunes = 80
	name, windows := symptom.Service+" error logs", p.selectWindows(symptom, symptom.Service)
	if symptom.Name != "" {
		name = fmt.Sprintf("%s logs %q", symptom.Service, shortenText(symptom.Name, maxTemplateRunes))
	}
	filters := append([]query.Filter{FilterEqual("service", symptom.Service)}, FilterRecords(symptom)...)
	request := query.Request{Signal: model.Logs, Filter: filters}
	if separator := p.diagnosis.Separator; separator != nil && separator.IsResource &&
		separator.Service == symptom.Service {
		request.GroupBy = []string{separator.GetField()}
	}
	comparisonMeasurement := p.planRate(name, windows, request)
	examples := query.Request{Signal: model.Logs, Filter: filters, Limit: exampleCount}
	if symptom.Kind == detect.MissingLogs {
		p.addQuery("Example log records from the baseline.", windows.Baseline, examples)
	} else {
		p.logExamples = p.addQuery("Example log records.", windows.Current, examples)
	}
	return comparisonMeasurement
}

func (p *CausePlan) planNamed(symptom *detect.Symptom) measurement {
	request := query.Request{
		Signal: symptom.Signal, Filter: FilterPopulation(symptom),
		Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: symptom.Filter}, countRows},
	}
	if separator := p.diagnosis.Separator; separator != nil && separator.Service == symptom.Service {
		affectedFilters := listGroups(separator)[0].filters
		request.Aggregates = append(request.Aggregates,
			query.Aggregate{Op: query.OpCount, Filter: slices.Concat(symptom.Filter, affectedFilters)},
			query.Aggregate{Op: query.OpCount, Filter: affectedFilters})
	}
	comparisonMeasurement := p.addComparison(
		"Count of the records with the symptom and of all; then the same for those of the cause",
		p.selectWindows(symptom, symptom.Service), request)
	comparisonMeasurement.figure.Name, comparisonMeasurement.figure.Unit = "share of "+symptom.Service+
		" records with "+symptom.Name,
		detect.UnitRatio
	comparisonMeasurement.computeLevel = func(q *Query) float64 { return sumColumn(q, 0) / sumColumn(q, 1) }
	return comparisonMeasurement
}

// FilterPopulation selects the records among which the named symptom is a share.
func FilterPopulation(symptom *detect.Symptom) []query.Filter {
	filters := ListPopulationFilters(symptom.Service, nil)
	switch {
	case symptom.IsOfAllRecords:
		return filters
	case symptom.BadValues != nil:
		return append(filters, symptom.BadValues[0].FilterKey())
	default:
		return ListPopulationFilters(symptom.Service, symptom.Filter)
	}
}

// ListPopulationFilters selects the records of service, or of any if it is empty, that have the fields of namedFilters.
func ListPopulationFilters(service string, namedFilters []query.Filter) (filters []query.Filter) {
	if service != "" {
		filters = append(filters, FilterEqual("service", service))
	}
	for _, filter := range namedFilters {
		if filter.Op != query.OpExists && filter.Value != nil {
			filters = append(filters, query.Filter{Field: filter.Field, Op: query.OpExists})
		}
	}
	return filters
}
