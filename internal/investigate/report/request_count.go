package report

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const minuteNanos = int64(time.Minute)

// maxCountedRecords is about the most records of a service that a request count reads.
const maxCountedRecords = 100_000

// requestCountPlan is a RequestCount before its queries have run.
type requestCountPlan struct {
	service string
	times   model.TimeRange // Those of the impact.
	// statedTimes has the part of times for which each signal gives a count. A query covers their start if they have too
	// many records.
	statedTimes [model.SignalCount]model.TimeRange
	metric      MetricQuery
	// counter reads metric, and records counts spans or logs. Each can be nil.
	counter, records *Query
	// isOfOutcomes means that only the requests that state a business outcome are counted. Failed ones can lack that.
	isOfOutcomes bool
}

// outcomeCounts is the number of requests in times, by semconv.Outcome.
type outcomeCounts struct {
	byOutcome map[semconv.Outcome]float64
	total     float64
	times     model.TimeRange
}

func (c *outcomeCounts) addRequests(outcome semconv.Outcome, count float64) {
	c.byOutcome[outcome] += count
	c.total += count
}

func (c *outcomeCounts) getRate() float64 {
	return c.total / float64(max(c.times.End-c.times.Start, 1))
}

// selectImpactTimes returns the time of symptom in the current window. Unless that is short, it has whole cells of the
// rollups, which then answer the count. A scan of its last seconds would wait for every node.
func (p *CausePlan) selectImpactTimes(symptom *detect.Symptom) model.TimeRange {
	times := p.getSymptomTimes(symptom)
	wholeCells := summary.AlignTimes(times, summary.BucketNanos).Intersect(model.TimeRange{
		Start: -model.FloorTime(-p.Windows.Current.Start, summary.BucketNanos), End: model.FloorTime(p.Windows.Current.End, summary.BucketNanos),
	})
	if wholeCells.End-wholeCells.Start >= 3*summary.BucketNanos {
		return wholeCells
	}
	return model.TimeRange{Start: max(times.Start, p.Windows.Current.Start), End: min(times.End, p.Windows.Current.End)}
}

// planRequestCount counts the requests of the service of symptom while that lasts.
func (p *CausePlan) planRequestCount(symptom *detect.Symptom) *requestCountPlan {
	service := symptom.Service
	plan := &requestCountPlan{service: service, times: p.selectImpactTimes(symptom), isOfOutcomes: symptom.IsOutcome()}
	limitTimes := func(signal model.Signal) model.TimeRange {
		times, rate := plan.times, p.scope.SumRates(signal, service)
		if isInRollups := signal == model.Traces && symptom.Filter == nil && !p.hasSamplingWeights(); !isInRollups {
			times = p.Projection.shortenCountTimes(times, symptom)
		}
		if plan.statedTimes[signal] = times; rate*time.Duration(times.End-times.Start).Seconds() > maxCountedRecords {
			times.Start = min(-model.FloorTime(-times.Start, minuteNanos), max(times.Start, times.End-minuteNanos))
			times.End = min(times.End, times.Start+minuteNanos*max(int64(anomalyRecordCount/rate/60), 1))
		}
		return times
	}
	counter := p.scope.Services[service].RequestCounter
	if symptom.IsOutcome() || symptom.Filter != nil {
		counter = p.findOutcomeCounter(service)
	}
	if counter != nil {
		plan.metric = MetricQuery{counter, limitTimes(model.Metrics), true}
		request := plan.metric.BuildCountRequest()
		plan.counter = p.addQuery(plan.metric.describeRows()+", and its earlier points, for the number of requests.",
			model.TimeRange{Start: int64(request.Start), End: int64(request.End)}, request)
	}
	if symptom.Filter != nil {
		plan.records = p.addQuery("Count of the records with "+symptom.Name+" and of all, during the impact.",
			limitTimes(symptom.Signal), query.Request{
				Signal: symptom.Signal, Filter: FilterPopulation(symptom),
				Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: symptom.Filter}, countRows},
			})
	}
	if p.scope.SumRates(model.Traces, service) == 0 || symptom.IsOutcome() || symptom.Filter != nil {
		return plan
	}
	fields := []string{kernel.FieldOutcome}
	subject, aggregates := "Count", []query.Aggregate{countRows}
	if p.hasSamplingWeights() {
		subject, aggregates = "Count and sampling weight", append(aggregates, sumWeights(nil))
	}
	subject += " of the requests of " + service + " by " + fields[0] + ", during the impact."
	plan.records = p.addQuery(subject, limitTimes(model.Traces), query.Request{
		Signal: model.Traces, Filter: FilterRequests(p.scope, service), GroupBy: fields, Aggregates: aggregates,
	})
	if plan.records != nil {
		plan.records.IsOfWholeWindow = !p.hasSamplingWeights()
	}
	return plan
}

// hasSamplingWeights reports whether a bad span has a trace state of OpenTelemetry, which the spans of its trace
// inherit. Only then do queries read the weights, because the rollups answer plain counts.
func (p *CausePlan) hasSamplingWeights() bool {
	spans := []*callgraph.Span{p.example}
	for _, callPath := range p.diagnosis.CallPaths {
		spans = append(spans, callPath.Request)
	}
	return slices.ContainsFunc(spans, func(span *callgraph.Span) bool {
		return span != nil && bytes.Contains(block.GetTraceState(span.GetExtra()), []byte("ot="))
	})
}

func sumWeights(filters []query.Filter) query.Aggregate {
	return query.Aggregate{Op: query.OpSum, Field: kernel.FieldSamplingWeight, Filter: filters}
}

// findOutcomeCounter returns the counter of service whose share of bad outcomes the cause raises, or nil.
func (p *CausePlan) findOutcomeCounter(service string) *detect.Symptom {
	for _, link := range p.diagnosis.Links {
		if link.Service == service && link.Measure == detect.MeasureShare && link.IsOutcome() {
			return link.Symptom
		}
	}
	return nil
}

// BuildCountRequest is BuildRequest with two last aggregates: the points before m.Times, and those of a stream that
// has started since the request's start.
func (m MetricQuery) BuildCountRequest(extraFields ...string) query.Request {
	request := m.BuildRequest(extraFields...)
	request.Aggregates = append(request.Aggregates,
		query.Aggregate{Op: query.OpCount, Filter: []query.Filter{
			{Field: "time", Op: query.OpLess, Value: model.Time(m.Times.Start)},
		}},
		query.Aggregate{Op: query.OpCount, Filter: []query.Filter{
			{Field: "start_time", Op: query.OpGreaterOrEqual, Value: request.Start},
		}})
	return request
}

// listIncreases returns the events of each row of BuildCountRequest. A cumulative stream starts from 0 if it is new,
// or if only other streams of its process have earlier points: libraries create a series with its first event.
func (m MetricQuery) listIncreases(rows []query.Row) []float64 {
	hasEarlierPoints, increases := map[any]bool{}, make([]float64, len(rows))
	for _, row := range rows {
		hasEarlierPoints[row.Group[0]] = hasEarlierPoints[row.Group[0]] || row.Values[len(row.Values)-2] > 0
	}
	for index, row := range rows {
		isNew := row.Group[groupTemporality] != "delta" && row.Values[len(row.Values)-2] == 0 &&
			(hasEarlierPoints[row.Group[0]] || row.Values[len(row.Values)-1] > 0)
		for fieldIndex := 0; fieldIndex < 2 && row.Group[groupName] != m.Symptom.Name+"_sum"; fieldIndex++ {
			increases[index] += m.getIncrease(&row, fieldIndex)
			if first := row.Values[fieldIndex*aggregatesPerField+offsetMin]; isNew && first > 0 {
				increases[index] += first
			}
		}
	}
	return increases
}

func (r *requestCountPlan) countByMetric() outcomeCounts {
	counts := outcomeCounts{byOutcome: map[semconv.Outcome]float64{}, times: r.metric.Times}
	if r.counter != nil && len(r.counter.Rows) < maxStreamRows {
		for index, increase := range r.metric.listIncreases(r.counter.Rows) {
			counts.addRequests(r.metric.getOutcome(&r.counter.Rows[index]), increase)
		}
	}
	return counts
}

// countByRecords counts a span once or, with isWeighted, by its sampling weight if the query has that.
func (r *requestCountPlan) countByRecords(isWeighted bool) outcomeCounts {
	counts := outcomeCounts{byOutcome: map[semconv.Outcome]float64{}}
	if r.records != nil {
		counts.times = model.TimeRange{Start: int64(r.records.Request.Start), End: int64(r.records.Request.End)}
		for _, row := range r.records.Rows {
			if fields := r.records.Request.GroupBy; fields != nil && isWeighted {
				counts.addRequests(getRowOutcome(fields, row), row.Values[len(row.Values)-1])
			} else if fields != nil {
				counts.addRequests(getRowOutcome(fields, row), row.Values[0])
			} else {
				counts.addRequests(semconv.OutcomeRejected, row.Values[0])
				counts.addRequests(semconv.OutcomeOK, row.Values[1]-row.Values[0])
			}
		}
	}
	return counts
}

// evaluate returns the count and a sentence that states it, or nil and "" if no query has a request.
func (r *requestCountPlan) evaluate() (*RequestCount, string) {
	// A counter with far fewer requests than the spans stand for is that of a part, or is computed from sampled spans.
	const minCounterShare = 0.5
	counts, spanCounts, weightedCounts := r.countByMetric(), r.countByRecords(false), r.countByRecords(true)
	basis, source := client.BasisSpans, "by its spans. If those are sampled, the true numbers are greater"
	switch {
	case counts.total > 0 && counts.getRate() >= minCounterShare*weightedCounts.getRate() &&
		counts.total-counts.byOutcome[semconv.OutcomeOK] >=
			minCounterShare*(spanCounts.total-spanCounts.byOutcome[semconv.OutcomeOK]):
		basis, source = client.BasisCounter, "by the exported points of "+formatMetric(r.metric.Symptom)
	case r.records != nil && r.records.Request.Signal == model.Logs:
		counts, basis, source = spanCounts, client.BasisLogs, "by its logs"
	case weightedCounts.total > spanCounts.total:
		counts, basis = weightedCounts, client.BasisWeightedSpans
		source = "by spans that are sampled at " + formatQuantity(spanCounts.total/counts.total, detect.UnitRatio) + " overall"
	default:
		counts = spanCounts
	}
	times := r.statedTimes[model.Metrics]
	if basis != client.BasisCounter && r.records != nil {
		times = r.statedTimes[r.records.Request.Signal]
	}
	if counts.total == 0 || times.IsEmpty() {
		return nil, ""
	}
	scale := float64(times.End-times.Start) / float64(counts.times.End-counts.times.Start)
	isEstimate := scale != 1 || basis == client.BasisWeightedSpans
	convertCount := func(count float64) int64 {
		if isEstimate {
			count = RoundFigure(count * scale)
		}
		return int64(math.Round(min(count, 1<<53)))
	}
	result := &RequestCount{
		Window: NewWindow(times), Total: convertCount(counts.total), Basis: basis,
		Failed:   convertCount(counts.byOutcome[semconv.OutcomeFailed]),
		Rejected: convertCount(counts.byOutcome[semconv.OutcomeRejected]), IsExtrapolated: counts.times != times,
	}
	if result.IsExtrapolated {
		source = "extrapolated from the count " + formatTimes(counts.times) + ", " + source
	}
	var qualifier, rejections string
	if isEstimate {
		qualifier = "about "
	}
	if r.isOfOutcomes && result.Failed == 0 {
		return result, toSentence(fmt.Sprintf("%s, %s rejected %s%d of %d requests that state an outcome, %s",
			formatTimes(times), r.service, qualifier, result.Rejected, result.Total, source))
	} else if result.Rejected > 0 {
		rejections = fmt.Sprintf(" and rejected %d", result.Rejected)
	}
	return result, toSentence(fmt.Sprintf("%s, %s failed %s%d%s of %d requests, %s",
		formatTimes(times), r.service, qualifier, result.Failed, rejections, result.Total, source))
}
