package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

func selectFlow(flow *detect.Flow) spanSelection {
	return spanSelection{
		service: flow.Service, name: flow.Name, isOutbound: flow.IsOutbound, peer: flow.Target, isInternal: flow.IsInternal,
	}
}

// FilterFlow selects the spans of flow, whatever their peer.
func FilterFlow(flow *detect.Flow) []query.Filter { return selectFlow(flow).listFilters() }

// BuildFlowRatioRequest is BuildCallRatioRequest for the calls of flow, by their name if they have one.
func BuildFlowRatioRequest(scope *localize.Scope, flow *detect.Flow) query.Request {
	request := BuildCallRatioRequest(scope, flow.Service, nil)
	request.Aggregates[0].Filter = FilterFlow(flow)[1:]
	return request
}

// SelectLoadWindows returns a baseline before both symptom and surge, and a current window in which both have begun.
func SelectLoadWindows(scope *localize.Scope, symptom, surge *detect.Symptom, rate, recordCount float64) callgraph.Windows {
	first, second := surge, symptom
	if symptom.Cells.First < surge.Cells.First {
		first, second = symptom, surge
	}
	return callgraph.Windows{
		Baseline: scope.SelectWindows(first, rate, recordCount).Baseline,
		Current:  scope.SelectWindows(second, rate, recordCount).Current,
	}
}

func formatSegment(segment breakdown.Segment) string {
	texts := make([]string, len(segment))
	for index, condition := range segment {
		texts[index] = condition.String()
	}
	return strings.Join(texts, " and ")
}

// describeSource returns the source of load as a short clause.
func describeSource(load *attribution.Load) string {
	var sender, operation string
	if load.Sender != nil && load.Sender.Segment != nil {
		sender = " with " + formatSegment(load.Sender.Segment)
	}
	switch cache := load.Cache; {
	case cache != nil && cache.Failures != nil:
		return fmt.Sprintf("The cache %s fails the calls of %s, whose lookups become misses", cache.Name, load.Service)
	case cache != nil:
		return strings.TrimSpace(load.Service + " has more misses in its cache " + cache.Name)
	case load.SizeField == breakdown.DurationField:
		return load.Service + " gets more expensive requests" + sender
	case load.SizeField != "":
		return fmt.Sprintf("%s gets larger requests (%s)%s", load.Service, strings.TrimPrefix(load.SizeField, "attr."), sender)
	}
	first := load.Flows[0]
	if first.UsualRate == 0 && len(load.Flows) > 1 && load.Flows[1].Service == first.Service {
		first = load.Flows[1] // The requests of a new job are its own.
	}
	if first.Name != "" {
		operation = " (" + formatMetric(&first.Symptom) + ")"
	}
	switch {
	case load.IsRetries():
		return fmt.Sprintf("%s retries its calls to %s, and that retry loop sustains itself", load.Service, first.Peer)
	case first.IsOutbound && first.UsualRate == 0:
		return fmt.Sprintf("%s has begun to call %s%s", load.Service, first.Peer, operation)
	case first.IsOutbound:
		return fmt.Sprintf("%s makes more calls per request to %s%s", load.Service, first.Peer, operation)
	default:
		return load.Service + " gets more requests" + operation + sender
	}
}

// removeSource returns the diagnosis of only the component that d.Load reaches, or d if it has no Load.
func removeSource(d *attribution.Diagnosis) *attribution.Diagnosis {
	if d.Load == nil {
		return d
	}
	return &attribution.Diagnosis{
		Candidate: d.Candidate, Service: d.Candidate.Service, Kind: d.Load.ComponentKind, Mechanism: d.Mechanism,
	}
}

// describeLoad is describeFault for a cause with a Load.
func describeLoad(d *attribution.Diagnosis) string {
	effect := describeFault(removeSource(d))
	if d.Load.ComponentKind == attribution.KindDependency {
		effect = strings.Replace(effect, "The ", "the ", 1)
	}
	if d.Rollout != nil {
		return fmt.Sprintf("With version %s, %s, so that %s", d.Rollout.Version, describeSource(d.Load), effect)
	}
	return describeSource(d.Load) + ", so that " + effect
}

// planLoadLinks shows the source of the load, and the load that reaches the component.
func (p *CausePlan) planLoadLinks() {
	load := p.diagnosis.Load
	if load == nil {
		return
	}
	var source []measurement
	flows, onset := load.Flows, p.diagnosis.GetSymptom()
	if len(flows) > 0 {
		onset = &flows[0].Symptom
	}
	switch cache := cmp.Or(load.Cache, &attribution.CacheLoss{}); {
	case cache.Spans != nil:
		source = p.planGroupRates(cache.Spans)[:1]
	case load.Cache != nil:
		source = append(source, p.planSymptom(cmp.Or(cache.Failures, cache.Metric)))
	case load.SizeField != "":
		source = append(source, p.planMeanSize(load.Sender, load.SizeField))
	default:
		source, flows = append(source, p.planFlow(flows[0])), flows[1:]
		if calls := load.Flows[0]; calls.IsOutbound && calls.UsualRate > 0 && p.scope.Services[calls.Service] != nil {
			source = append(source, p.planCallRatio(selectFlow(calls), p.selectWindows(onset, calls.Service)))
		}
		if load.Sender != nil {
			source = append(source, p.planGroupRates(load.Sender)...)
		}
	}
	p.addMeasuredLink(linkPlan{role: roleTrigger, service: load.Service, timeNanos: p.findOnsetTime(onset)},
		describeSource(load)+".", source...)
	if len(flows) > 0 {
		last := flows[len(flows)-1]
		p.addMeasuredLink(linkPlan{role: roleMechanism, service: last.Service, timeNanos: p.findOnsetTime(&last.Symptom)},
			"The load reaches "+cmp.Or(last.Peer, last.Service)+".", p.planFlow(last))
	}
}

// planRetryLink shows the retries that follow a fault.
func (p *CausePlan) planRetryLink() {
	if flow := p.diagnosis.Retries; flow != nil {
		calls := p.planFlow(flow)
		p.addLink(linkPlan{
			role: roleMechanism, service: flow.Service, timeNanos: p.findOnsetTime(&flow.Symptom), isInSummary: true,
			queries: listQueries(calls), describe: func() string {
				if figure, clause := calls.evaluate(); figure.Current > figure.Baseline {
					return "The calls that follow the failed ones, probably retries, add load: " + clause + "."
				}
				return ""
			},
		})
	}
}

// addMeasuredLink adds link with the sentence claim, unless the first of measurements shows no change. The sentences of
// measurements follow it, and are also in the summary of the cause.
func (p *CausePlan) addMeasuredLink(link linkPlan, claim string, measurements ...measurement) {
	link.queries, link.describe = listQueries(measurements...), func() string {
		if figure, clause := measurements[0].evaluate(); clause == "" || figure.Current == figure.Baseline {
			return ""
		}
		return joinSentences(claim, describeMeasurements(measurements...))
	}
	p.sources = append(p.sources, measurements...)
	p.addLink(link)
}

func (p *CausePlan) planFlow(flow *detect.Flow) measurement {
	if flow.Signal == model.Metrics {
		return p.planMetric(&flow.Symptom)
	}
	rate := cmp.Or(p.scope.SumRates(model.Traces, flow.Service), flow.Current)
	windows := SelectLoadWindows(p.scope, p.diagnosis.GetSymptom(), &flow.Symptom, rate, baselineRecordCount)
	return p.planSpans(selectFlow(flow), detect.Traffic, p.fitWindows(&flow.Symptom, windows), nil)[0]
}

// planGroupRates measures the records of group, and then the others.
func (p *CausePlan) planGroupRates(group *attribution.RecordGroup) []measurement {
	name, segment := formatRecords(group), formatSegment(group.Segment)
	own := p.addComparison(fmt.Sprintf("Count of %s with %s, and of all like them", name, segment),
		p.fitWindows(p.diagnosis.GetSymptom(), group.Windows), query.Request{
			Signal: group.Signal, Filter: group.Filters,
			Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: breakdown.ListFilters(group.Segment)}, countRows},
		})
	own.figure.Unit = detect.UnitPerSecond
	others := own
	own.figure.Name, others.figure.Name = "rate of "+name+" with "+segment, "rate of such "+name+" without that"
	own.computeLevel = func(q *Query) float64 { return sumColumn(q, 0) / q.getSeconds() }
	others.computeLevel = func(q *Query) float64 { return (sumColumn(q, 1) - sumColumn(q, 0)) / q.getSeconds() }
	return []measurement{own, others}
}

func formatRecords(group *attribution.RecordGroup) string {
	if group.Signal == model.Logs {
		return group.Service + " logs"
	}
	return group.Service + " spans"
}

func (p *CausePlan) planMeanSize(group *attribution.RecordGroup, field string) measurement {
	name := "mean " + strings.TrimSuffix(strings.TrimPrefix(field, "attr."), "_ns") + " of " + group.Service + " requests"
	if group.Segment != nil {
		name += " with " + formatSegment(group.Segment)
	}
	size := p.addComparison("Count and "+name, p.fitWindows(p.diagnosis.GetSymptom(), group.Windows), query.Request{
		Signal: group.Signal, Filter: slices.Concat(group.Filters, breakdown.ListFilters(group.Segment)),
		Aggregates: []query.Aggregate{{Op: query.OpCount, Field: field}, {Op: query.OpAvg, Field: field}},
	})
	scale := 1.0
	if field == breakdown.DurationField {
		size.figure.Unit, scale = detect.UnitMillis, float64(time.Millisecond)
	}
	size.figure.Name, size.computeLevel = name, func(q *Query) float64 { return computeMean(q, 0, 1) / scale }
	return size
}
