package investigate

import (
	"cmp"
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// detectSymptoms finds the symptoms to explain. Without a current window, it also returns the degradation that is over.
func detectSymptoms(ctx context.Context, details *detectionStage, named *namedStage) (endedSymptoms []*detect.Symptom, _ error) {
	verification, onsets := &verificationStage{details.scopeReader, details.gaps}, &onsetStage{details}
	dependencies, queues := &dependencyStage{details.scopeReader, details.gaps}, &queueStage{details.scopeReader, details.gaps}
	examineOutcomes := func(ctx context.Context) error {
		return (&outcomeStage{details.scopeReader, details.gaps, details.findObservedStart()}).examineOutcomes(ctx)
	}
	if err := runSteps(ctx, details.boundMissingTraffic, details.examineScope, details.limitYoungSymptoms,
		details.waitIfDegraded); err != nil {
		return nil, err
	}
	segments := &segmentStage{scopeReader: details.scopeReader}
	segments.planReads()
	if err := admission.CallAll(ctx, func(ctx context.Context) error {
		return runSteps(ctx, onsets.weighLosses, verification.verifyBusiestInstances,
			verification.weighRawRecords, verification.weighClientErrors, onsets.dateOnsets,
			dependencies.examineDependencies, named.examineNamedSymptom, details.waitIfDegraded,
			examineOutcomes, queues.measureQueueDelays,
			queues.measureTransitTimes, queues.weighQueueRecurrences, onsets.weighDailyRecurrences,
			onsets.weighEarlierEpisodes)
	}, segments.readSegments); err != nil {
		return nil, err
	}
	segments.confirmSymptoms()
	details.confirmGrossFailures()
	onsets.removeUndatedSymptoms()
	details.addComparisonOmissions()
	details.addHeldEpochOmission()
	details.addRefusalNotes()
	details.removeSymptomsOfEmptyWindow()
	details.addDoubts()
	details.recordSigns()
	details.scope.SelectSymptoms()
	details.scope.ConfirmLostRequests()
	details.dismissFaintSymptoms()
	if err := onsets.removeLossesOfCallees(ctx); err != nil {
		return nil, err
	}
	if err := details.confirmStoppedConsumers(ctx); err != nil {
		return nil, err
	}
	if details.request.Current.IsZero() {
		recovery := &recoveryStage{details.scope, details.windows}
		recovery.shareRecoveries()
		endedSymptoms = recovery.separateEndedSymptoms()
	}
	details.scope.ConnectLogMentions()
	if details.isFleetWide {
		return endedSymptoms, details.discoverCalls(ctx)
	}
	return endedSymptoms, nil
}

// runSteps runs steps in order, and stops at the first error.
func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitIfDegraded takes the turn of a search that will read raw records, because it has degradation to explain.
func (a *detectionStage) waitIfDegraded(ctx context.Context) error {
	degradedCount := len(a.scope.SelectNotable(hasDefiniteSymptom))
	if degradedCount == 0 {
		return nil
	}
	return waitForTurn(ctx, degradedServiceCost*degradedCount)
}

// weighRawRecords weighs the symptoms against the harmless hypotheses that the rollups cannot tell.
func (a *verificationStage) weighRawRecords(ctx context.Context) error {
	symptoms := a.scope.ListSymptoms()
	for service := range a.scope.IterateNotable() {
		for index := range service.Escalations {
			if escalation := &service.Escalations[index]; escalation.HasSamplingChange {
				symptoms = append(symptoms, escalation)
			}
		}
	}
	err := admission.ForEach(ctx, len(symptoms), readConcurrency, func(ctx context.Context, index int) error {
		return cmp.Or(a.weighLogRecords(ctx, symptoms[index]), a.weighRouteMix(ctx, symptoms[index]),
			a.weighSampling(ctx, symptoms[index]))
	})
	for _, symptom := range symptoms {
		if hasRouteMix(symptom) && symptom.Effect < 1 || symptom.HasSamplingChange && !symptom.IsSignificant() {
			a.refuted = append(a.refuted, *symptom)
		}
	}
	return err
}
