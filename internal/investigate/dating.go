package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// dateReport refines the onsets that the first causes print or, without any, that of the summary.
func (a *onsetStage) dateReport(ctx context.Context, diagnoses []*attribution.Diagnosis, endedSymptoms []*detect.Symptom) error {
	var symptoms []*detect.Symptom
	if len(diagnoses) == 0 {
		symptoms = slices.Concat(a.unexplained, endedSymptoms)
		symptoms = symptoms[:min(len(symptoms), 1)]
	}
	datedCount := len(diagnoses)
	if !a.followUp.isStanding() {
		datedCount = min(datedCount, detailedCauseCount)
	}
	for _, diagnosis := range diagnoses[:datedCount] {
		for _, symptom := range report.ListDatedSymptoms(a.scope, diagnosis) {
			if !slices.Contains(symptoms, symptom) {
				symptoms = append(symptoms, symptom)
			}
		}
	}
	err := admission.ForEach(ctx, len(symptoms), readConcurrency, func(ctx context.Context, index int) error {
		symptom := symptoms[index]
		if symptom.HasOnset && symptom.LikelyStart != 0 && symptom.Onset.IsEmpty() {
			symptom.Onset = a.scope.Timeline.GetLikelyOnset(&symptom.Shift)
		}
		if symptom.HasOnset && symptom.OnsetBounds.IsEmpty() {
			return a.refineSymptom(ctx, symptom)
		}
		return nil
	})
	for _, diagnosis := range diagnoses {
		a.orderOnsets(diagnosis)
	}
	return err
}

// orderOnsets moves each onset of diagnosis that precedes its release, or the fault itself, to that time, if its own
// uncertainty permits that. The first bad records by chance would otherwise date an effect before its cause.
func (a *onsetStage) orderOnsets(diagnosis *attribution.Diagnosis) {
	delayOnset := func(symptom *detect.Symptom, cause model.TimeRange) {
		bounds := a.scope.GetOnsetBounds(symptom)
		if symptom.HasOnset && a.scope.GetOnset(symptom).Start < cause.Start &&
			cause.Start <= bounds.End+max(symptom.IntervalNanos, summary.BucketNanos) &&
			cause.End < a.scope.Timeline.GetTimes(symptom.Cells).End {
			symptom.Onset, symptom.OnsetBounds = cause, bounds
		}
	}
	fault := diagnosis.GetSymptom()
	start := a.scope.GetOnset(fault)
	if rollout := diagnosis.Rollout; rollout != nil && rollout.HasOnset {
		start = rollout.Times
		delayOnset(fault, start)
		delayOnset(cmp.Or(diagnosis.Mechanism, fault), start)
	} else if !fault.HasOnset {
		return
	}
	for _, link := range diagnosis.Links {
		// A clearer series dates the fault better than its own symptom does.
		if link.Symptom != diagnosis.Mechanism && (diagnosis.Rollout != nil || link.Z <= fault.Z) {
			delayOnset(link.Symptom, start)
		}
	}
}
