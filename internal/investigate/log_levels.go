package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// weighLogRecords weighs a template against two harmless hypotheses that only its records can tell: that it
// belongs to a background task, and that the log level was raised. The rollups count debug records as informational.
func (a *verificationStage) weighLogRecords(ctx context.Context, symptom *detect.Symptom) error {
	const recordCount = 20_000
	isDoubtfulError := symptom.Kind == detect.ErrorLogs && !symptom.IsWarning && symptom.IsSignificant() &&
		symptom.Evidence < detect.ComputeMinEvidence(len(a.scope.Services))+changepoint.MinEvidence
	if symptom.Kind != detect.MissingLogs && !isDoubtfulError {
		return nil
	}
	windows := a.scope.SelectWindows(symptom, a.scope.SumRates(model.Logs, symptom.Service), recordCount)
	template, isTraced := report.FilterRecords(symptom), query.Filter{Field: "trace_id", Op: query.OpExists}
	request := query.Request{
		Signal: model.Logs, Filter: []query.Filter{report.FilterEqual("service", symptom.Service)},
		GroupBy: []string{"severity"},
		Aggregates: []query.Aggregate{
			{Op: query.OpCount, Filter: template}, {Op: query.OpCount},
			{Op: query.OpCount, Filter: append(slices.Clip(template), isTraced)},
			{Op: query.OpCount, Filter: []query.Filter{isTraced}},
		},
	}
	rows, err := a.queryOwner(ctx, symptom.Service, setTimes(request, windows.Baseline), setTimes(request, windows.Current))
	if err != nil || len(rows[0]) == 0 {
		return err
	}
	usual := slices.MaxFunc(rows[0], func(left, right query.Row) int { return cmp.Compare(left.Values[0], right.Values[0]) })
	if isDoubtfulError {
		if usual.Values[2] == 0 && slices.ContainsFunc(rows[0], func(row query.Row) bool { return row.Values[3] > 0 }) &&
			!slices.ContainsFunc(rows[1], func(row query.Row) bool { return row.Values[2] > 0 }) {
			symptom.Evidence -= changepoint.MinEvidence
		}
		return nil
	} else if usual.Values[2] > 0 { // Some SDKs add the ID only to the records of sampled requests.
		symptom.Evidence, symptom.MaxEvidence = symptom.EvidenceIfTraced, symptom.EvidenceIfTraced
	}
	isDebug := func(row query.Row) bool { return row.Group[0] == "debug" || row.Group[0] == "trace" }
	if !isDebug(usual) {
		return nil
	}
	var debugShares [2]changepoint.Sample // The other records of that severity, for each record of a higher one.
	for window := range rows {
		for _, row := range rows[window] {
			if row.Group[0] == usual.Group[0] {
				debugShares[window].Sum = row.Values[1] - row.Values[0]
			} else if !isDebug(row) {
				debugShares[window].Weight += row.Values[1]
			}
		}
	}
	debugShares[0].Sum = max(debugShares[0].Sum, 1)
	symptom.Discount(symptom.Baseline * debugShares[1].GetLevel() / debugShares[0].GetLevel())
	return nil
}
