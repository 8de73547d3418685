package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// detectSymptoms finds the symptoms to explain. Without a current window, it also returns the harm that is over.
func (a *analysis) detectSymptoms(ctx context.Context) (endedSymptoms []*detect.Symptom, _ error) {
	for _, step := range [...]func(context.Context) error{
		a.boundMissingTraffic, a.examineScope, a.verifyBusiestInstances, a.dateOnsets, a.examineDependencies,
		a.examineNamedFilter, a.measureQueueDelays, a.removeRecurringLoads,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	a.removeUndatedSymptoms()
	a.addComparisonOmissions()
	a.addHeldEpochOmission()
	a.addRefusalNotes()
	a.removeSymptomsOfEmptyWindow()
	a.scope.RemoveChanceSymptoms()
	if err := a.removeLossesOfCallees(ctx); err != nil {
		return nil, err
	}
	if err := a.removeSamplingArtifacts(ctx); err != nil {
		return nil, err
	}
	if err := a.removeRefutedSymptoms(ctx, a.isLogLevelChange, a.isRouteMixChange); err != nil {
		return nil, err
	}
	if err := a.confirmStoppedConsumers(ctx); err != nil {
		return nil, err
	}
	if a.request.Current.IsZero() {
		a.endHarmOfStoppedInstances()
		endedSymptoms = a.removeEndedSymptoms()
	}
	a.scope.ConnectLogMentions()
	if a.isFleetWide {
		return endedSymptoms, a.discoverCalls(ctx)
	}
	return endedSymptoms, nil
}

// removeRefutedSymptoms removes each symptom for which one of checks returns true.
func (a *analysis) removeRefutedSymptoms(
	ctx context.Context, checks ...func(context.Context, *detect.Symptom) (bool, error),
) error {
	names := slices.DeleteFunc(a.scope.ListServices(), func(name string) bool {
		return len(a.scope.Services[name].Symptoms) == 0
	})
	remaining := make([][]detect.Symptom, len(names)) // A check can read the symptoms of any service.
	err := admission.ForEach(ctx, len(names), readConcurrency, func(ctx context.Context, index int) (err error) {
		remaining[index] = slices.Clone(a.scope.Services[names[index]].Symptoms)
		for _, check := range checks {
			remaining[index] = slices.DeleteFunc(remaining[index], func(symptom detect.Symptom) (isRefuted bool) {
				if err == nil {
					isRefuted, err = check(ctx, &symptom)
				}
				return isRefuted
			})
		}
		return err
	})
	for index, name := range names {
		a.scope.Services[name].Symptoms = remaining[index]
	}
	return err
}
