package investigate

import (
	"cmp"
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// detectSymptoms finds the symptoms to explain. Without a current window, it also returns the degradation that is over.
func (a *detectionStage) detectSymptoms(ctx context.Context) (endedSymptoms []*detect.Symptom, _ error) {
	for _, step := range [...]func(context.Context) error{
		a.boundMissingTraffic, a.examineScope, a.verifyBusiestInstances, a.weighRawRecords, a.weighClientErrors, a.dateOnsets,
		a.examineDependencies, a.examineNamedFilter, a.examineOutcomes, a.measureQueueDelays, a.measureTransitTimes,
		a.weighQueueRecurrences, a.weighDailyRecurrences, a.weighEarlierEpisodes,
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
	a.addDoubts()
	a.scope.SelectSymptoms()
	if err := a.removeLossesOfCallees(ctx); err != nil {
		return nil, err
	}
	if err := a.confirmStoppedConsumers(ctx); err != nil {
		return nil, err
	}
	if a.request.Current.IsZero() {
		a.shareRecoveries()
		endedSymptoms = a.separateEndedSymptoms()
	}
	a.scope.ConnectLogMentions()
	if a.isFleetWide {
		return endedSymptoms, a.discoverCalls(ctx)
	}
	return endedSymptoms, nil
}

// weighRawRecords weighs the symptoms against the harmless hypotheses that the rollups cannot tell.
func (a *detectionStage) weighRawRecords(ctx context.Context) error {
	symptoms := a.scope.ListSymptoms()
	for _, service := range a.scope.Services {
		for index := range service.Escalations {
			if escalation := &service.Escalations[index]; escalation.HasSamplingChange {
				symptoms = append(symptoms, escalation)
			}
		}
	}
	return admission.ForEach(ctx, len(symptoms), readConcurrency, func(ctx context.Context, index int) error {
		return cmp.Or(a.weighLogRecords(ctx, symptoms[index]), a.weighRouteMix(ctx, symptoms[index]),
			a.weighSampling(ctx, symptoms[index]))
	})
}
