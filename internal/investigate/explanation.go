package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// maxLocatedCount exceeds maxCandidates, which applies only to the incidents that no wide fault explains.
const maxLocatedCount = 4 * maxCandidates

// locateIncidents divides the symptoms into incidents. If no trace decides the first one, it compares instances.
func (a *explanationStage) locateIncidents(
	ctx context.Context,
	callPaths []*localize.CallPath,
) ([]*explain.Incident, error) {
	a.scope.ConfirmSilences(callPaths)
	incidents := explain.Locate(a.scope, callPaths, nil, maxLocatedCount)
	if len(incidents) == 0 || incidents[0].ListUntracedRivals() == nil {
		return incidents, nil
	}
	rivals := incidents[0].ListUntracedRivals()
	contrasts := make([]attribution.Contrast, len(rivals))
	err := admission.ForEach(ctx, len(rivals), readConcurrency, func(ctx context.Context, index int) (err error) {
		contrasts[index], err = a.contrasts.contrastCandidate(ctx, rivals[index])
		return err
	})
	isConfined := map[string]bool{}
	for _, contrast := range contrasts {
		for _, separator := range contrast.Separators {
			isConfined[separator.Service] = isConfined[separator.Service] || separator.IsResource
		}
	}
	return explain.Locate(a.scope, callPaths, isConfined, maxLocatedCount), err
}

// explainIncidents returns the causes among incidents, the most likely first.
func (a *explanationStage) explainIncidents(
	ctx context.Context, incidents []*explain.Incident,
) ([]*attribution.Diagnosis, error) {
	shared := &sharedFaultStage{contrastStage: a.contrasts, outage: a.outage}
	incidents, err := shared.subtractWideFault(ctx, explain.AbsorbVictims(a.scope, incidents))
	if err != nil {
		return nil, err
	}
	hasMore := len(incidents) > maxCandidates && !incidents[maxCandidates].IsProvisional()
	incidents, err = a.selectExaminedIncidents(ctx, incidents[:min(len(incidents), maxCandidates)])
	if err != nil {
		return nil, err
	}
	err = admission.ForEach(ctx, len(incidents), readConcurrency, func(ctx context.Context, index int) (err error) {
		incidents[index].Contrast, err = a.contrasts.contrastCandidate(ctx, incidents[index].Candidate)
		return cmp.Or(err, a.measureRecovery(ctx, incidents[index], incidents))
	})
	if err != nil {
		return nil, err
	}
	// Each of these steps sets its own fields, and reads none that another sets.
	steps := [...]func(context.Context, []*explain.Incident) error{
		(&changeStage{a.screenStage}).loadChanges, a.contrastReleases, a.findLoads, shared.findFaults,
		a.findLosingCallers, componentStage{a.screenStage}.prefetchSigns,
	}
	err = admission.ForEach(ctx, len(steps), len(steps), func(ctx context.Context, index int) error { return steps[index](ctx, incidents) })
	if err != nil {
		return nil, err
	}
	explain.InheritLoads(a.scope, incidents)
	explain.ChooseMechanisms(a.scope, incidents)
	incidents = explain.MergeSharedFault(a.scope, incidents, shared.symptom, shared.faults, shared.known)
	if incidents, err = (componentStage{a.screenStage}).examineComponents(ctx, incidents); err != nil {
		return nil, err
	}
	err = admission.ForEach(ctx, len(incidents), readConcurrency, func(ctx context.Context, index int) error {
		best := &incidents[index].Mechanisms[0].Diagnosis
		return a.contrasts.findReleaseStart(ctx, best)
	})
	sinceNanos := a.windows.current.Start
	if a.request.Current.IsZero() {
		sinceNanos = a.windows.current.End - minute
	}
	explain.MoveEndedLast(a.scope, incidents)
	causes, doubtful := explain.SelectCauses(a.scope, incidents, sinceNanos)
	causes = slices.DeleteFunc(causes, func(cause *attribution.Diagnosis) bool {
		isUndecided := cause.CanBeNewMix() && cause.Rollout == nil && cause.Separator == nil && len(cause.Triggers) == 0
		if isUndecided {
			a.omissions = append(a.omissions, "The earlier operations of "+cause.Service+" are as before, but slower or less successful "+
				"ones have displaced them. That is either a change of the demand, or a fault under other names.")
		}
		return isUndecided
	})
	if len(causes) > maxCauses || hasMore {
		a.omissions = append(a.omissions, "There are further, weaker causes, which are not listed.")
	}
	if len(doubtful) > 0 {
		a.notes = append(a.notes, report.DescribeCandidates(doubtful))
	}
	a.addUnexplainedSymptoms(causes)
	if count := a.outage.AssignVictims(a.scope, causes, !a.request.Current.IsZero()); count > 0 {
		a.omissions = append(a.omissions, fmt.Sprintf(
			"%d further services are degraded like those that were examined. A request about each would decide.",
			count))
	}
	for _, cause := range causes {
		cause.CountDegradedServices()
		cause.LinkVictims(a.scope, cause.FindDatingSymptom())
	}
	return causes[:min(len(causes), maxCauses)], err
}

// selectExaminedIncidents returns those of incidents that coverage permits and that are worth their reads, with precise
// onsets.
func (a *explanationStage) selectExaminedIncidents(
	ctx context.Context, incidents []*explain.Incident,
) (_ []*explain.Incident, err error) {
	var candidates []*localize.Candidate
	provisionalCount, maxProvisionalCount := 0, 5+len(a.scope.Services)/smallScopeSize
	for _, incident := range incidents {
		if incident.IsProvisional() {
			provisionalCount++
		}
		if !incident.IsProvisional() || provisionalCount <= maxProvisionalCount {
			candidates = append(candidates, incident.Candidate)
		}
	}
	if provisionalCount > maxProvisionalCount {
		a.notes = append(
			a.notes,
			fmt.Sprintf(
				"Only the strongest %d of %d weak changes were examined.",
				maxProvisionalCount,
				provisionalCount,
			),
		)
	}
	if candidates, err = a.removeUndeliveredCandidates(ctx, candidates); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(incidents), func(incident *explain.Incident) bool {
		return !slices.Contains(candidates, incident.Candidate)
	}), (&onsetStage{a.detectionStage}).refineOnsets(ctx, candidates)
}

// addUnexplainedSymptoms records the degradation that none of diagnoses explains, which forbids the verdict no_anomaly.
// Whatever step has dropped it on the way, only its end or a measurement of the same records refutes it.
func (a *explanationStage) addUnexplainedSymptoms(diagnoses []*attribution.Diagnosis) {
	isExplained := map[*detect.Symptom]bool{}
	for _, diagnosis := range diagnoses {
		for _, link := range diagnosis.Links {
			isExplained[link.Symptom] = true
		}
	}
	for _, symptom := range a.scope.ListSymptoms() {
		isGoingOn := symptom.Kind == detect.Failures && symptom.Signal == model.Traces &&
			symptom.IsOngoing && symptom.IsSignificant() && !symptom.BaselineCells.IsEmpty()
		isDegradation := !symptom.IsWarning &&
			(!symptom.IsProvisional || symptom.IsTooRecent || isGoingOn && a.scope.IsClear(symptom))
		if symptom.IsSilence() || isDegradation && !isExplained[symptom] {
			a.unexplained = append(a.unexplained, symptom)
		}
	}
}
