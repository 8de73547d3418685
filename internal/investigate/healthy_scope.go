package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// The search of a scope costs in proportion to its services, all of which the tick has just screened. If the record has
// no sign in a scope of many, a projection runs the detectors only on the services next to its root. Any finding
// makes the request a search.

const (
	// maxSearchedHealthyScopeSize is the size up to which a scope without an episode is always searched.
	maxSearchedHealthyScopeSize = 16
	// maxNearServiceCount limits the root and its callees that a projection examines itself.
	maxNearServiceCount = 8
)

// isLargeTenant reports whether a tenant with serviceCount services is too large for reads of raw records that only
// rarely find a fault. A search of one of its scopes then finds a symptom in the rollups or not at all.
func isLargeTenant(serviceCount int) bool { return serviceCount > 2*maxProbedServices }

// canProjectScopeHealth is canProjectHealth for a request about a service. Up to smallScopeSize, the comparison with
// a request's baseline costs as much as a search.
func (p *projection) canProjectScopeHealth() bool {
	record := p.record
	hasSize := p.isLargeScope() || len(p.scope.Services) > maxSearchedHealthyScopeSize && p.windows.baseline.IsEmpty()
	if !hasSize || !isLargeTenant(len(record.Fleet.Services)) || record.IsDelayed || p.isRecordStale() ||
		len(p.request.Alerts) > 0 || p.windows.retainedFrom > getHistoryLimit(p.windows.current.Start) {
		return false
	}
	isInScope := func(service string) bool { return p.scope.Services[service] != nil }
	for service := range p.scope.IterateFindings() {
		if service.Score >= detect.MinSuspectScore && !service.HasDetails { // The tick had worse ones to examine.
			return false
		}
	}
	suspects := p.listRecordedSuspects(detect.ComputeMinEvidence(len(p.scope.Services)))
	return !slices.ContainsFunc(suspects, func(candidate suspect) bool { return isInScope(candidate.Service) }) &&
		!slices.ContainsFunc(record.Unexplained, func(symptom *detect.Symptom) bool { return isInScope(symptom.Service) })
}

// scopeHealth is what a projection of a scope without an episode measures. The zero value is that of other projections.
type scopeHealth struct {
	bounds     []*bounds.Result // Sorted by service.
	isMeasured bool             // The bounds are of the request's windows, and not from the record.
	hasSymptom bool
}

// measureScopeHealth sets p.health. It runs beside projectCoverage.
func (p *projection) measureScopeHealth(ctx context.Context) error {
	if len(p.episodes) > 0 || p.isFleetWide {
		return nil
	}
	var hasNearSymptom, hasRootSymptom bool
	err := admission.CallAll(ctx, p.loadScopeBounds,
		func(ctx context.Context) (err error) {
			hasNearSymptom, err = p.examineNearServices(ctx)
			return err
		},
		func(ctx context.Context) (err error) {
			hasRootSymptom, err = p.screenRoot(ctx)
			return err
		})
	p.health.hasSymptom = hasNearSymptom || hasRootSymptom
	return err
}

// loadScopeBounds uses the bounds of the record if it has them for the request's windows.
func (p *projection) loadScopeBounds(ctx context.Context) (err error) {
	results := map[string]*bounds.Result{}
	if p.health.isMeasured = p.record.Bounds == nil || p.hasOwnWindows(); p.health.isMeasured {
		err = p.readBounds(ctx, p.planBounds(), results)
	} else {
		for _, result := range p.record.Bounds {
			results[result.Service] = result
		}
	}
	for _, service := range p.scope.ListServices() {
		if result := results[service]; result != nil {
			p.health.bounds = append(p.health.bounds, result)
		}
	}
	return err
}

// isScopeHealthy reports whether p.health has nothing that needs a search. It needs p.coverage, because late records
// look like lost ones.
func (p *projection) isScopeHealthy(ctx context.Context) (_ bool, err error) {
	hasChange := func(result *bounds.Result) bool { return len(result.Changes) > 0 }
	if !p.health.hasSymptom && p.health.isMeasured && slices.ContainsFunc(p.health.bounds,
		func(result *bounds.Result) bool { return hasChange(result) || len(result.Pauses) > 0 }) {
		p.health.bounds, err = p.measureBounds(ctx)
	}
	return !p.health.hasSymptom && !slices.ContainsFunc(p.health.bounds, hasChange), err
}

// examineNearServices reports whether the root or one of its busiest callees has a symptom in the request's windows.
func (p *projection) examineNearServices(ctx context.Context) (hasSymptom bool, _ error) {
	callees := slices.DeleteFunc(slices.Clone(p.scope.Graph.ListCallees(p.scope.Root)), func(name string) bool {
		return p.scope.Services[name] == nil || name == p.scope.Root
	})
	slices.SortFunc(callees, func(left, right string) int {
		return cmp.Or(cmp.Compare(p.scope.SumRates(model.Traces, right), p.scope.SumRates(model.Traces, left)),
			cmp.Compare(left, right))
	})
	suspects, err := suspectStep.runOnOwners(ctx, p.reader, servicesTask{
		Services: append([]string{p.scope.Root}, callees[:min(len(callees), maxNearServiceCount-1)]...),
		Layout:   detailPrecision.layOutCells(p.windows), MinEvidence: detect.ComputeMinEvidence(len(p.scope.Services)),
	})
	return len(suspects) > 0, err
}

// screenRoot reports whether the root has a symptom on the timeline of a search, which reaches further back than that
// of a tick, or lacks the spans of a baseline.
func (p *projection) screenRoot(ctx context.Context) (needsSearch bool, _ error) {
	task := servicesTask{Services: []string{p.scope.Root}, Layout: weekPrecision.layOutCells(p.windows)}
	screened, err := screenStep.runOnOwners(ctx, p.reader, task)
	if err != nil || len(screened) == 0 {
		return true, err
	}
	root := screened[0]
	return root.ComputeScore(task.Layout.buildTimeline(), detect.ComputeMinEvidence(len(p.scope.Services))) >= 1 ||
		root.BaselineRecords[model.Traces] == 0 || root.CurrentRecords[model.Traces] == 0, nil
}
