package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/query"
)

// verifyBusiestInstances keeps a symptom with IsOfBusiestInstance only if one process has had its level for minutes.
// The maximum in the rollups can pass from each process to the next, as during a rolling restart.
func (a *analysis) verifyBusiestInstances(ctx context.Context) error {
	symptoms := slices.DeleteFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return !symptom.IsOfBusiestInstance
	})
	err := admission.ForEach(ctx, len(symptoms), readConcurrency, func(ctx context.Context, index int) error {
		const minShiftShare = 0.8
		symptom := symptoms[index]
		times := a.scope.Timeline.GetTimes(symptom.Cells)
		if times.End-times.Start >= 3*minute {
			times.End -= minute // Each maximum extends into the next minute.
		}
		times.Start = max(times.Start, times.End-2*max(minute, symptom.IntervalNanos))
		window := report.MetricQuery{Symptom: symptom, Times: times}
		request := window.BuildRequest()
		request.Limit = query.MaxLimit
		rows, err := a.queryOwner(ctx, symptom.Service, request)
		if err != nil {
			return err
		}
		level, _ := window.ComputeLevel(rows[0])
		if (level-symptom.Baseline)/(symptom.Current-symptom.Baseline) >= minShiftShare {
			symptom.IsProvisional = false
		}
		return nil
	})
	for _, service := range a.scope.Services {
		verifiedSymptoms := slices.DeleteFunc(slices.Clone(service.Symptoms), func(symptom detect.Symptom) bool {
			return !symptom.IsOfBusiestInstance || symptom.IsProvisional
		})
		service.Symptoms = append(slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return symptom.IsOfBusiestInstance || slices.ContainsFunc(verifiedSymptoms, func(other detect.Symptom) bool {
				return other.HasSameSeries(&symptom)
			})
		}), verifiedSymptoms...)
	}
	return err
}
