package investigate

import (
	"context"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// buildAnalysis runs the evidence queries of diagnoses, which a search has found.
func (a *reportStage) buildAnalysis(
	ctx context.Context, diagnoses []*attribution.Diagnosis, endedSymptoms []*detect.Symptom,
) (report.Analysis, error) {
	windows := a.getReportedWindows(nil, nil)
	if len(diagnoses) > 0 {
		windows = a.getReportedWindows(a.scope, diagnoses[0])
	} else {
		a.addWeakSymptomNote()
		a.addDriftNotes()
	}
	plans := make([]*report.CausePlan, len(diagnoses))
	for rank, diagnosis := range diagnoses {
		plans[rank] = report.PlanCause(a.scope, diagnosis, a.getPlanOptions(windows), rank < detailedCauseCount)
	}
	return a.newAnalysis(windows, plans, endedSymptoms), a.runEvidence(ctx, plans)
}

// newAnalysis returns the input of the report, for a search and a projection alike.
func (a *coverageStage) newAnalysis(
	windows callgraph.Windows, plans []*report.CausePlan, ended []*detect.Symptom,
) report.Analysis {
	if len(a.request.Alerts) > 0 {
		a.omissions = append(a.omissions,
			report.DescribeAlerts(a.request.Alerts, a.request.Condition, describeNamedChange(a.request.Symptom)))
	}
	return report.Analysis{
		SnapshotID: a.snapshot.ID, Scope: a.scope, Current: windows.Current, Baseline: windows.Baseline,
		IsOpenEnded: a.request.Current.IsZero() || a.request.IsOpenEnded, Coverage: a.coverage,
		Plans: plans, Unexplained: a.unexplained, Ended: ended,
		Notes: a.notes, Omissions: a.omissions, Expiry: a.expiry.omission,
	}
}

func (a *scopeReader) getPlanOptions(windows callgraph.Windows) report.PlanOptions {
	return report.PlanOptions{Windows: windows, ListsExplained: len(a.request.Alerts) > 0}
}

// getReportedWindows returns the windows of the request, with those of the first cause in place of any that it omits.
// first, which can be nil, has the timeline of scope.
func (a *scopeReader) getReportedWindows(scope *localize.Scope, first *attribution.Diagnosis) callgraph.Windows {
	windows := callgraph.Windows{Baseline: a.windows.baseline, Current: a.windows.current}
	if first != nil && windows.Baseline.IsEmpty() {
		windows = report.ChooseWindows(scope, first, windows.Current, !a.request.Current.IsZero())
	}
	if windows.Baseline.IsEmpty() {
		windows.Baseline = model.TimeRange{
			Start: max(windows.Current.Start-defaultBaselineNanos, a.windows.retainedFrom), End: windows.Current.Start,
		}
	}
	return windows
}
