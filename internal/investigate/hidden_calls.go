package investigate

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/component"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// discoverHiddenCalls adds what a few services without traces can call, if their health or that of a caller has moved:
// the services that their logs blame and, in a small tenant, the degraded ones without a known caller.
func (a *screenStage) discoverHiddenCalls(ctx context.Context) error {
	const maxServiceCount = 4
	symptoms, timeline := a.scope.ListSymptoms(), a.scope.Timeline
	hasMoved := func(service *detect.Findings) bool { return !a.isFleetWide && service.Score >= detect.MinSuspectScore }
	for _, name := range a.scope.SelectNotable(hasMoved) {
		symptoms = append(symptoms, &detect.Symptom{Service: name, Shift: changepoint.Shift{
			Cells: timeline.GetCurrent(), BaselineCells: changepoint.Interval{End: timeline.CurrentStart},
		}})
	}
	var examined, added []string
	for _, symptom := range symptoms {
		for _, service := range append([]string{symptom.Service}, a.scope.Graph.ListCallees(symptom.Service)...) {
			if len(examined) == maxServiceCount || slices.Contains(examined, service) || !a.scope.CanHideCalls(service) {
				continue
			}
			callees, err := a.listHiddenCallees(ctx, service, symptom, len(examined) == 0 && !a.isFleetWide)
			if err != nil {
				return err
			}
			examined, added = append(examined, service), append(added, callees...)
		}
	}
	added = slices.DeleteFunc(added, func(name string) bool { return a.scope.Services[name] != nil })
	if a.isFleetWide || len(added) == 0 {
		return nil
	}
	return a.screenDownstream(ctx, added)
}

// listHiddenCallees returns the service that the log of service blames during symptom, and adds that call to the graph.
// With includesUncalled, it also returns listUncalledServices.
func (a *screenStage) listHiddenCallees(
	ctx context.Context, service string, symptom *detect.Symptom, includesUncalled bool,
) (callees []string, _ error) {
	signs, err := a.newSignReader(ctx, a.scope, symptom)
	if signs == nil || err != nil {
		return nil, err
	}
	mention, err := signs.findBlamedCallee(ctx, service, a.scope.Graph.ListUpstream(service))
	if err == nil && includesUncalled && signs.OtherNames == nil && len(signs.Senders) <= 2*smallScopeSize {
		callees, err = a.listUncalledServices(ctx, signs.Senders, symptom)
	}
	if mention != nil && !mention.IsTentative && signs.isService(mention.Callee) {
		a.scope.Graph.AddCall(service, mention.Callee)
		callees = append(callees, mention.Callee)
	}
	return callees, err
}

// listUncalledServices returns the traced ones of senders that no peer attribute names, and whose requests have been
// degraded since the onset of symptom.
func (a *screenStage) listUncalledServices(ctx context.Context, senders []sender, symptom *detect.Symptom) ([]string, error) {
	var names []string
	for _, s := range senders {
		if s.isTraced() && a.scope.Services[s.Service] == nil {
			names = append(names, s.Service)
		}
	}
	findings, isCalled := map[string]*detect.Findings{}, map[string]bool{}
	err := a.readHealth(ctx, names, findings)
	names = slices.DeleteFunc(names, func(name string) bool { return findings[name] == nil })
	for _, name := range names {
		for _, callee := range listCalleeNames(findings[name]) {
			isCalled[callee] = true
		}
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return isCalled[name] || !slices.ContainsFunc(findings[name].Symptoms, func(other detect.Symptom) bool {
			return other.IsTraceable() && localize.Coincide(&other, symptom) && other.HasOnset
		})
	}), err
}

// findBlamedCallee returns what the additional problems in a sample of the log of service name, or nil. That is
// none of upstream.
func (s *signReader) findBlamedCallee(ctx context.Context, service string, upstream []string) (*component.Mention, error) {
	const sampleSize = 200
	var requests []query.Request
	for _, times := range [...]model.TimeRange{s.metricWindows.Baseline, s.metricWindows.Current} {
		for _, operator := range [...]string{query.OpIn, query.OpNotIn} {
			requests = append(requests, setTimes(query.Request{
				Signal: model.Logs, Order: query.OrderDescending, Limit: sampleSize, Filter: []query.Filter{
					report.FilterEqual("service", service),
					{Field: "severity", Op: operator, Value: []string{"warn", "error", "fatal"}},
				},
			}, times))
		}
	}
	rows, err := s.queryOwner(ctx, service, requests...)
	var records [2][]component.SampledRecord
	for index, sample := range rows {
		start := requests[index].Start
		if len(sample) == sampleSize {
			start = sample[sampleSize-1].Time
		}
		for _, row := range sample {
			records[index/2] = append(records[index/2], component.SampledRecord{
				Record: changes.ParseRecord(row), Rate: 1 / time.Duration(requests[index].End-start).Seconds(),
			})
		}
	}
	return component.FindBlamedCallee(records[0], records[1], s.isService, func(name string) bool {
		return !slices.Contains(upstream, name) && name != semconv.UnknownService
	}), err
}
