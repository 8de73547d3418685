package investigate

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
)

const coveragePollInterval = 200 * time.Millisecond

// waitForCoverage returns once no source in scope is still due to cover the current window, or when ctx ends. It treats
// an error as incomplete coverage, because the investigation reports one that persists.
func (s *Service) waitForCoverage(ctx context.Context, tenant string, request Request) {
	a := &coverageStage{screenStage: newScreenStage(reader{}, request)}
	var lastEpoch model.EpochNumber
	for {
		snapshot, err := s.snapshots.ResolveSnapshot(ctx, tenant, "")
		if err == nil && snapshot.Epoch.Number != lastEpoch {
			a.reader, lastEpoch = reader{s.Engine, snapshot}, snapshot.Epoch.Number
			if a.isReadyToAnalyze(ctx) {
				return
			}
		}
		if admission.Sleep(ctx, coveragePollInterval) != nil {
			return
		}
	}
}

// isReadyToAnalyze reports whether the sources in scope have covered the window. A projection also needs a record of a
// time at which they no longer lagged.
func (a *coverageStage) isReadyToAnalyze(ctx context.Context) bool {
	if p, _, _ := a.planProjection(ctx, a.request); p != nil {
		hasLagged := func(entry coverage.Coverage) bool {
			isInScope := p.scope.Services[entry.Service] != nil
			return isInScope && entry.Status == coverage.StatusLagging && p.isStillDue(entry)
		}
		return !p.isRecordStale() && p.isCovered(ctx) &&
			!slices.ContainsFunc(p.record.ClipCoverage(p.windows.current), hasLagged)
	}
	// Data that arrives can add services to the scope, so it is screened again once the known part is covered.
	return (a.scope == nil || a.isCovered(ctx)) && a.screenScope(ctx) == nil && a.isCovered(ctx)
}

func (a *coverageStage) isCovered(ctx context.Context) bool {
	return a.loadCoverage(ctx) == nil && len(a.coverage) > 0 && !slices.ContainsFunc(a.coverage, a.isStillDue)
}
