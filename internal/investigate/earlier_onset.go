package investigate

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// A baseline that already has a fault hides it, or dates it to the start of the current window. The time before the
// baseline decides, so that a fault has one onset whatever the windows.

// searchEarlierOnset returns a search without the baseline of request if that finds a fault which began before the end
// of the baseline, and all causes of found. Otherwise it returns found.
func (r reader) searchEarlierOnset(ctx context.Context, request Request, found search) (search, error) {
	if found.stage == nil || !found.stage.canHaveEarlierOnset(found.listCauses()) {
		return found, nil
	}
	baseline := found.stage.windows.baseline
	request.Baseline, request.BaselineOffset = report.Window{}, ""
	open, err := r.searchCauses(ctx, request, followUp{endNanos: found.stage.followUp.endNanos})
	if err != nil || open.stage == nil || open.result == nil {
		return found, err
	}
	causes := open.listCauses()
	first := causes[0].GetDiagnosis()
	isMissing := func(plan *report.CausePlan) bool {
		return !slices.ContainsFunc(causes, func(other *report.CausePlan) bool {
			return other.GetDiagnosis().Service == plan.GetDiagnosis().Service
		})
	}
	if fault := first.GetSymptom(); !fault.HasOnset || open.stage.scope.GetOnsetBounds(fault).End > baseline.End ||
		slices.ContainsFunc(found.listCauses(), isMissing) {
		return found, nil
	}
	open.analysis.Notes = slices.Insert(open.analysis.Notes, 0, describeFaultInBaseline(first.Service))
	open.result, err = open.analysis.BuildResult()
	return open, err
}

func describeFaultInBaseline(service string) string {
	return fmt.Sprintf("The fault of %s began before the end of the baseline, so it is compared with the time before "+
		"its onset.", service)
}

func (s *search) listCauses() []*report.CausePlan {
	return slices.DeleteFunc(slices.Clone(s.analysis.Plans), func(plan *report.CausePlan) bool { return !plan.IsCause() })
}

// canHaveEarlierOnset reports whether the baseline is recent, no cause has begun within the current window, and the
// record does not refute an earlier onset. Without a record, only a small scope is worth another search.
func (a *coverageStage) canHaveEarlierOnset(causes []*report.CausePlan) bool {
	baseline, current := a.windows.baseline, a.windows.current
	if baseline.IsEmpty() || baseline.End > current.Start || current.Start-baseline.End > recurrenceLookbackNanos ||
		!a.request.Symptom.IsZero() || a.expiry.omission != "" ||
		len(causes) > 0 && causes[0].GetTimes().Start > current.Start+minute/2 {
		return false
	} else if a.record == nil {
		return len(a.scope.Services) <= smallScopeSize
	}
	hasEarlierOnset := func(times model.TimeRange) bool { return times.Start < baseline.End && times.Overlaps(current) }
	for service, signs := range a.record.Signs {
		if a.scope.Services[service] != nil && len(a.scope.Services) <= smallScopeSize &&
			slices.ContainsFunc(signs, func(sign analysis.Sign) bool { return hasEarlierOnset(sign.Times) }) {
			return true
		}
	}
	return slices.ContainsFunc(a.record.Episodes, func(episode *analysis.Episode) bool {
		return hasEarlierOnset(episode.Times) && episode.Restrict(a.scope) != nil
	})
}
