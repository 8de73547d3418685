package investigate

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

var screenStep = findingsStep{remoteStep[[]byte]{"investigate.screen.5", examination{"screen", reader.examineCoarsely}.loadFindings}}

// examineCoarsely includes the operations, templates and instances, because the totals can dilute the degradation of one.
func (r reader) examineCoarsely(ctx context.Context, task servicesTask) ([]findingsEntry, error) {
	timeline, tables := task.Layout.buildTimeline(), detailTables
	if task.OmitsDetails {
		tables = summary.Health
	}
	isRecent := task.Layout.IsOpen && task.Layout.getBounds().End > r.snapshot.Epoch.SealedAt-minute
	task.isReadOnce = len(task.Partitions) > 0 && !isRecent // The next tick reads the recent cells again.
	return mapRollups(ctx, r, task, tables, func(rollups *summary.Summary) findingsEntry {
		return findingsEntry{service: rollups.Service, findings: r.screenService(timeline, task, rollups).Encode()}
	})
}

// screenService returns findings that hold in any scope.
func (r reader) screenService(timeline *changepoint.Timeline, task servicesTask, rollups *summary.Summary) *detect.Findings {
	if !task.OmitsDetails {
		task.MinEvidence, task.ObservedFromNanos = detect.ClearEvidence, timeline.Cells[0].Start
	}
	findings := r.findSymptoms(timeline, task, rollups)
	findings.HasDeclineLogs = detect.HasDeclineLogs(timeline, rollups)
	return findings.ReduceToScreening()
}

// runScreen screens services, or the whole tenant, on a.layout. It omits some services that have no record there.
func (a *screenStage) runScreen(ctx context.Context, services []string) ([]*detect.Findings, error) {
	if services == nil || a.isLarge {
		if err := waitForTurn(ctx, max(cmp.Or(len(services), a.tenantSize), smallScopeSize+1)); err != nil {
			return nil, err
		}
	}
	task := servicesTask{Services: services, Layout: a.layout, OmitsDetails: !a.isLarge && !a.layout.IsOpen && services != nil}
	findings, err := screenStep.runOnOwners(ctx, a.reader, task)
	return slices.DeleteFunc(findings, func(service *detect.Findings) bool { return service.Extent.IsEmpty() }), err
}

// scoreServices sets the Score of each service from its screen, and returns the earliest end of the baseline of a
// symptom that the finer timeline must include.
func (a *detectionStage) scoreServices(ctx context.Context) (baselineEnd int64, _ error) {
	baselineEnd, minEvidence := a.windows.current.End, detect.ComputeMinEvidence(len(a.scope.Services))
	for service := range a.scope.IterateNotable() {
		service.Score = service.ComputeScore(a.scope.Timeline, minEvidence)
		for index := range service.Symptoms {
			symptom := &service.Symptoms[index]
			isOfTotals := symptom.Signal == model.Metrics ||
				!a.isFleetWide && symptom.Name+symptom.Peer+symptom.Host+symptom.Version == ""
			isClear := symptom.ComputeScore(minEvidence) >= 1 && !symptom.IsProvisional ||
				symptom.IsSignificant() && symptom.Kind == detect.Failures
			if end := a.scope.Timeline.GetTimes(symptom.BaselineCells).End; isOfTotals ||
				isClear && end != 0 && !symptom.CanBeTimeOfDay(a.scope.Timeline) {
				baselineEnd = min(baselineEnd, end)
			}
		}
	}
	return baselineEnd, a.screenLateServices(ctx, minEvidence)
}

// screenLateServices scores the selected services again in the cells that they have delivered, if the late ones are
// many. The first screen does not have the coverage, and takes late records for lost ones.
func (a *detectionStage) screenLateServices(ctx context.Context, minEvidence float64) (err error) {
	names := a.scope.SelectNotable(func(service *detect.Findings) bool {
		// Late records neither fail nor slow down requests, so most victims of a wide fault keep their score.
		hasOnlyBadRecords := service.Score >= 1 && service.MinScore == 0 &&
			!slices.ContainsFunc(service.Symptoms, func(symptom detect.Symptom) bool { return symptom.IsLoss() })
		return service.Score >= detect.MinSuspectScore && !hasOnlyBadRecords
	})
	if len(names) <= smallScopeSize {
		return nil
	}
	task := servicesTask{Layout: a.layout}
	if task.Progress, err = a.loadProgress(ctx, names); err != nil || len(task.Progress) == 0 {
		return err
	}
	task.Services = slices.Sorted(maps.Keys(task.Progress))
	services, err := screenStep.runOnOwners(ctx, a.reader, task)
	for _, service := range services {
		a.scope.Services[service.Service].Score = service.ComputeScore(a.scope.Timeline, minEvidence)
	}
	return err
}
