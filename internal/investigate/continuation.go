package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// continuationStage decides from the screen of a tick, and one read of details, whether that needs a search. It changes
// no symptom of the scope, so a search can go on from the same screen.
type continuationStage struct {
	*detectionStage
	previous *analysis.Record
}

// continueRecord returns the continuation of a.previous, or nil if a fault can have begun or ended.
func (a continuationStage) continueRecord(ctx context.Context) (*analysis.Content, error) {
	defer steptimer.EndStep(ctx, "continue")
	baselineEnd, err := a.scoreServices(ctx)
	if err != nil {
		return nil, err
	}
	suspects, hasClearOnset := a.selectNewSuspects()
	if hasClearOnset {
		return nil, nil
	}
	task := a.planCheck(suspects, baselineEnd)
	if task.Progress, err = a.loadProgress(ctx, task.Services); err != nil {
		return nil, err
	}
	services, err := detailStep.runOnOwners(ctx, a.reader, task)
	if err != nil || !a.hasOngoingFaults(services, task.Progress) {
		return nil, err
	}
	timeline, signs := task.Layout.buildTimeline(), map[string][]analysis.Sign{}
	for _, service := range services {
		if found := listSigns(timeline, service); len(found) > 0 && task.Omitted[service.Service] == 0 {
			signs[service.Service] = found
		}
	}
	if a.hasNewSymptom(timeline, services) {
		return nil, nil
	}
	if err := a.boundMissingTraffic(ctx); err != nil {
		return nil, err
	}
	content := a.previous.Continue(a.windows.current, signs)
	content.Coverage = a.coverage
	return content, nil
}

// selectNewSuspects returns the worst services whose screen can show a new fault, and whether one is beyond doubt. A
// loss never is, because the screen takes late records for lost ones. Only the Score allows for those.
func (a continuationStage) selectNewSuspects() (names []string, hasClearOnset bool) {
	timeline := a.scope.Timeline
	names = a.scope.SelectNotable(func(service *detect.Findings) bool {
		isSuspect := service.MinScore >= detect.MinSuspectScore ||
			a.previous.IsRecent(timeline.Cells[service.LastEscalationCell])
		for index := range service.Symptoms {
			symptom := &service.Symptoms[index]
			if a.previous.CanBeNew(timeline, symptom) && (!symptom.IsLoss() || service.Score > detect.MinSuspectScore) {
				isAfterSearch := timeline.Cells[symptom.Cells.First].Start >= a.previous.SearchedNanos
				isSuspect, hasClearOnset = true, hasClearOnset ||
					isAfterSearch && symptom.IsTraceable() && !symptom.IsProvisional &&
						symptom.Evidence >= detect.ClearEvidence
			}
		}
		return isSuspect && service.Score >= detect.MinSuspectScore
	})
	slices.SortStableFunc(names, func(left, right string) int {
		return cmp.Compare(a.scope.Services[right].Score, a.scope.Services[left].Score)
	})
	return names[:min(len(names), smallScopeSize)], hasClearOnset
}

// planCheck returns the task for all details of suspects, and for the tables that show the fault of each episode. The
// others can need raw records, which are slow when the cluster is.
func (a continuationStage) planCheck(suspects []string, baselineEnd int64) servicesTask {
	task := servicesTask{
		Services: suspects, ObservedFromNanos: a.findObservedStart(), Omitted: map[string]summary.Tables{},
	}
	for _, episode := range a.previous.ListOngoingEpisodes() {
		fault := episode.Diagnosis.GetSymptom()
		baselineEnd = min(baselineEnd, episode.Times.Start)
		if !slices.Contains(task.Services, fault.Service) {
			task.Services, task.Omitted[fault.Service] = append(task.Services, fault.Service), optionalTables
		}
		task.Omitted[fault.Service] &^= selectTables(fault)
		if fault.Signal != model.Metrics { // They show the end of a version.
			task.Omitted[fault.Service] &^= summary.Instances
		}
	}
	task.Layout = detailPrecision.extendTo(2 * (a.windows.current.End - baselineEnd)).layOutCells(a.windows)
	return task
}

// hasOngoingFaults reports whether services show the fault of each episode. A doubt needs a search, because only that
// weighs all signs of a recovery. While searches are slow, it is left to the review.
func (a continuationStage) hasOngoingFaults(services []*detect.Findings, progress map[string]detect.Progress) bool {
	for _, episode := range a.previous.ListOngoingEpisodes() {
		fault, deliveredNanos := episode.Diagnosis.GetSymptom(), a.windows.current.End
		if delivery := progress[fault.Service]; delivery.IsIncomplete[fault.Signal] {
			deliveredNanos = min(deliveredNanos, delivery.DeliveredThrough[fault.Signal])
		}
		index := slices.IndexFunc(services, func(service *detect.Findings) bool {
			return service.Service == fault.Service
		})
		if index < 0 {
			return false
		}
		isGoingOn, hasEnded := episode.CheckFault(services[index], deliveredNanos)
		if hasEnded || !isGoingOn && !a.previous.IsSearchSlow {
			return false
		}
	}
	return true
}

// hasNewSymptom reports whether a search would select a symptom of services that the last one has not had. It sorts
// services, and removes the symptoms that chance explains.
func (a continuationStage) hasNewSymptom(timeline *changepoint.Timeline, services []*detect.Findings) bool {
	slices.SortFunc(services, func(left, right *detect.Findings) int {
		return cmp.Compare(left.Service, right.Service)
	})
	detect.SelectSymptoms(services, len(a.scope.Services))
	return slices.ContainsFunc(services, func(service *detect.Findings) bool {
		symptoms := slices.Concat(service.Symptoms, service.Escalations)
		return slices.ContainsFunc(symptoms, func(symptom detect.Symptom) bool {
			return (symptom.IsSelected || symptom.IsTooRecent || symptom.IsEscalation) &&
				a.previous.CanBeNew(timeline, &symptom)
		})
	})
}
