package investigate

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

func (a *reportStage) buildAnalysis(
	ctx context.Context, diagnoses []*attribution.Diagnosis, endedSymptoms []*detect.Symptom,
) (report.Analysis, error) {
	windows := a.getReportedWindows(diagnoses)
	plans, err := a.collectEvidence(ctx, diagnoses, windows)
	if err != nil {
		return report.Analysis{}, err
	}
	if len(diagnoses) == 0 {
		a.addWeakSymptomNote()
		a.addDriftNotes()
	}
	if len(a.request.Alerts) > 0 {
		a.omissions = append(a.omissions, report.DescribeAlerts(a.request.Alerts, a.request.Condition, describeNamedChange(a.request.Symptom)))
	}
	return report.Analysis{
		SnapshotID: a.snapshot.ID, Scope: a.scope, Current: windows.Current, Baseline: windows.Baseline,
		IsOpenEnded: a.request.Current.IsZero() || a.request.IsOpenEnded, Coverage: a.coverage,
		Plans: plans, Unexplained: a.unexplained,
		Ended: endedSymptoms,
		Notes: a.notes, Omissions: a.omissions, Expiry: a.expiry.omission,
	}, nil
}

// collectEvidence runs the evidence queries of diagnoses.
func (a *reportStage) collectEvidence(
	ctx context.Context, diagnoses []*attribution.Diagnosis, windows callgraph.Windows,
) ([]*report.CausePlan, error) {
	options := report.PlanOptions{Windows: windows, ListsExplained: len(a.request.Alerts) > 0}
	plans := make([]*report.CausePlan, len(diagnoses))
	for index, diagnosis := range diagnoses {
		plans[index] = report.PlanCause(a.scope, diagnosis, options, index < detailedCauseCount)
	}
	return plans, admission.ForEach(ctx, len(plans), maxCauses, func(ctx context.Context, causeIndex int) error {
		queries := plans[causeIndex].Queries
		requests := make([]query.Request, len(queries))
		for index := range queries {
			requests[index] = queries[index].Request
		}
		rows, err := a.queryOwner(ctx, diagnoses[causeIndex].Service, requests...)
		for index := range rows {
			queries[index].Request, queries[index].Rows = requests[index], rows[index]
		}
		return err
	})
}

// getReportedWindows returns the windows of the request, with those of the first cause in place of any that it omits.
func (a *reportStage) getReportedWindows(diagnoses []*attribution.Diagnosis) callgraph.Windows {
	windows := callgraph.Windows{Baseline: a.windows.baseline, Current: a.windows.current}
	if len(diagnoses) > 0 && windows.Baseline.IsEmpty() {
		windows = report.ChooseWindows(a.scope, diagnoses[0], windows.Current, !a.request.Current.IsZero())
	}
	if windows.Baseline.IsEmpty() {
		windows.Baseline = model.TimeRange{
			Start: max(windows.Current.Start-defaultBaselineNanos, a.windows.retainedFrom), End: windows.Current.Start,
		}
	}
	return windows
}
