package investigate

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// verifyBusiestInstances keeps a symptom with IsOfBusiestInstance only if one process has had the degradation for minutes.
// The rollups have only sums, and maxima that can pass from each process to the next, as during a rolling restart.
func (a *verificationStage) verifyBusiestInstances(ctx context.Context) error {
	symptoms := slices.DeleteFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return !symptom.IsOfBusiestInstance
	})
	err := admission.ForEach(ctx, len(symptoms), readConcurrency, func(ctx context.Context, index int) error {
		isConfirmed, err := a.confirmBusiestInstance(ctx, symptoms[index])
		symptoms[index].IsProvisional = !isConfirmed
		return err
	})
	for service := range a.scope.IterateNotable() {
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

// confirmBusiestInstance reports whether one process has the degradation of symptom in the last minutes of its cells.
func (a *verificationStage) confirmBusiestInstance(ctx context.Context, symptom *detect.Symptom) (bool, error) {
	const minShiftShare, minLatencyRatio = 0.85, 2.5
	readLevel := func(times model.TimeRange, lengthNanos int64) (changepoint.Sample, error) {
		times.Start = max(times.Start, times.End-max(lengthNanos, 2*symptom.IntervalNanos))
		window := report.MetricQuery{Symptom: symptom, Times: times}
		request := window.BuildFullestRequest()
		request.Limit = query.MaxLimit
		rows, err := a.queryOwner(ctx, symptom.Service, request)
		if err != nil {
			return changepoint.Sample{}, err
		}
		level, weight := window.ComputeLevel(rows[0])
		if math.IsNaN(level) {
			return changepoint.Sample{}, nil
		}
		return changepoint.Sample{Sum: level * weight, Weight: weight}, nil
	}
	times := a.scope.Timeline.GetTimes(symptom.Cells)
	if symptom.Kind == detect.Saturation && times.End-times.Start >= 3*minute {
		times.End -= minute // Each maximum extends into the next minute.
	}
	current, err := readLevel(times, 2*minute)
	switch {
	case err != nil || current.Weight == 0:
		return false, err
	case symptom.FullestInstance.Key != "" || symptom.HasFallenToLimit():
		return current.GetLevel() >= minShiftShare*symptom.Limit, nil
	case symptom.Kind == detect.Saturation:
		const maxRelativeError = 0.01 // After a first limit, the use can have shifted by less than its noise.
		return (current.GetLevel()-symptom.Baseline)/(symptom.Current-symptom.Baseline) >= minShiftShare ||
			math.Abs(current.GetLevel()-symptom.Current) <= maxRelativeError*symptom.Current, nil
	}
	// The worst process of the baseline shows how much the processes differ by chance, or always.
	baseline, err := readLevel(a.scope.GetBaselineTimes(symptom), 10*minute)
	if symptom.Kind == detect.Latency {
		return baseline.Weight > 0 && current.GetLevel() >= minLatencyRatio*max(baseline.GetLevel(), symptom.Baseline), err
	}
	return detect.HasMoreFailures(baseline, current), err
}
