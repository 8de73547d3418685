package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// isLogLevelChange reports whether the template of symptom has the severity debug or trace, and the other records of
// that severity, if there are any, have fallen alike, relative to those of higher severities. The rollups count both as
// informational.
func (a *analysis) isLogLevelChange(ctx context.Context, symptom *detect.Symptom) (bool, error) {
	const recordCount, maxShareRatio, maxShareDifference = 20_000, 1.25, 0.03
	if symptom.Kind != detect.MissingLogs {
		return false, nil
	}
	windows := a.scope.SelectWindows(symptom, a.scope.SumRates(model.Logs, symptom.Service), recordCount)
	request := query.Request{
		Signal: model.Logs, Filter: []query.Filter{report.FilterEqual("service", symptom.Service)},
		GroupBy:    []string{"severity"},
		Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: report.FilterRecords(symptom, nil)}, {Op: query.OpCount}},
	}
	rows, err := a.queryOwner(ctx, symptom.Service, setTimes(request, windows.Baseline), setTimes(request, windows.Current))
	if err != nil || len(rows[0]) == 0 {
		return false, err
	}
	severity := slices.MaxFunc(rows[0], func(left, right query.Row) int { return int(left.Values[0] - right.Values[0]) }).Group[0]
	var templateCounts, severityCounts, otherCounts [2]float64
	for window := range rows {
		for _, row := range rows[window] {
			if row.Group[0] == severity {
				templateCounts[window], severityCounts[window] = row.Values[0], row.Values[1]-row.Values[0]
			} else if row.Group[0] != "debug" && row.Group[0] != "trace" {
				otherCounts[window] += row.Values[1]
			}
		}
	}
	computeRemainingShare := func(counts [2]float64) float64 {
		return counts[1] / otherCounts[1] / (max(counts[0], 1) / otherCounts[0])
	}
	return (severity == "debug" || severity == "trace") &&
		computeRemainingShare(severityCounts) <= maxShareRatio*computeRemainingShare(templateCounts)+maxShareDifference, nil
}
