package investigate

import (
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// optionalTables are those that the detailStep can omit.
const optionalTables = summary.HealthMetrics | summary.Operations | summary.Templates | summary.Instances

// selectTables returns the optionalTables that show change.
func selectTables(change *detect.Symptom) summary.Tables {
	tables := [...]summary.Tables{
		model.Metrics: summary.HealthMetrics, model.Traces: summary.Operations,
		model.Logs: summary.Templates | summary.Operations,
	}[change.Signal]
	if change.Host+change.Version != "" {
		tables |= summary.Instances
	}
	return tables
}

// weighLosses examines the last hours of the services whose lost throughput a given baseline leaves in doubt.
func (a *onsetStage) weighLosses(ctx context.Context) error {
	if a.scope.Timeline.IsOpen {
		return nil
	}
	minEvidence := detect.ComputeMinEvidence(len(a.scope.Services))
	return a.readLookback(ctx, detailPrecision, func(service *detect.Findings) (tables summary.Tables) {
		for _, symptom := range service.Symptoms {
			if symptom.Kind == detect.Throughput && !symptom.IsProvisional && symptom.IsSignificant() &&
				symptom.Evidence < minEvidence {
				tables |= selectTables(&symptom) | summary.HealthMetrics
			}
		}
		return tables
	}, (*detect.Findings).AdoptLossEvidence)
}

// dateOnsets compares the current window with the time just before it, for the changes that a distant baseline shows to
// be present from its start.
func (a *onsetStage) dateOnsets(ctx context.Context) error {
	timeline := a.scope.Timeline
	if start := timeline.CurrentStart; start == 0 || timeline.Cells[start-1].End == timeline.Cells[start].Start {
		return nil
	}
	a.scope.SelectSymptoms()
	if err := a.readLookback(ctx, detailPrecision, a.selectUndatedTables, (*detect.Findings).AdoptOnsets); err != nil {
		return err
	}
	// A release that is older than that timeline can be blamed only if its onset is that of the degradation.
	distance := a.windows.current.End - a.windows.baseline.End
	return a.readLookback(ctx, detailPrecision.extendTo(distance), func(service *detect.Findings) summary.Tables {
		if !slices.ContainsFunc(service.Rollouts, func(rollout detect.Rollout) bool { return !rollout.HasOnset }) {
			return 0
		}
		return a.selectUndatedTables(service)
	}, (*detect.Findings).AdoptOnsets)
}

// readLookback examines each notable service for which getTables returns any on an open timeline of cells, and passes its
// present and new findings to adopt.
func (a *onsetStage) readLookback(
	ctx context.Context, cells precision, getTables func(*detect.Findings) summary.Tables,
	adopt func(*detect.Findings, *changepoint.Timeline, *detect.Findings, *changepoint.Timeline),
) error {
	task := servicesTask{Layout: a.layOutLookback(cells), Omitted: map[string]summary.Tables{}}
	for service := range a.scope.IterateNotable() {
		if tables := getTables(service); tables != 0 {
			task.Services, task.Omitted[service.Service] = append(task.Services, service.Service), optionalTables&^tables
		}
	}
	if len(task.Services) == 0 {
		return nil
	}
	services, err := a.readDetails(ctx, task)
	for _, adjacent := range services {
		adopt(a.scope.Services[adjacent.Service], a.scope.Timeline, adjacent, task.Layout.buildTimeline())
	}
	return err
}

// layOutLookback returns an open timeline of the current window. In a large tenant that is rounded outward, so that
// requests share the findings.
func (a *onsetStage) layOutLookback(cells precision) cellLayout {
	const stepNanos = 4 * minute
	current := a.windows.current
	if (a.isLarge || a.tenantSize > 2*smallScopeSize) && current.End-current.Start >= stepNanos && a.windows.retainedFrom <= getHistoryLimit(current.Start-stepNanos) {
		current = model.TimeRange{Start: model.FloorTime(current.Start, stepNanos), End: roundPastEnd(current.End, a.snapshot.Epoch.SealedAt)}
		cells.cellsPerWindow += (stepNanos + minute) / summary.BucketNanos
	}
	return cells.layOutCells(windowPair{
		current: current, retainedFrom: a.windows.retainedFrom, explainedTimes: a.windows.explainedTimes,
	})
}

// removeUndatedSymptoms removes the losses of throughput that can be the time of day, or the share of stalled instances.
func (a *onsetStage) removeUndatedSymptoms() {
	for service := range a.scope.IterateNotable() {
		service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return symptom.NeedsOnset && !symptom.HasOnset && symptom.BeforeOnset.IsEmpty() ||
				symptom.IsPartialLoss() && slices.Contains(a.possiblyStalledServices, service.Service)
		})
	}
}

// removeLossesOfCallees turns a partial loss of requests into a note unless they enter at that service, because a
// caller can need its callee less. Metrics name no callers, so there most services, or the root, must have the loss.
func (a *onsetStage) removeLossesOfCallees(ctx context.Context) (err error) {
	losingServices, isCalled := map[string]bool{}, map[string]bool{}
	for _, symptom := range a.scope.ListSymptoms() {
		losingServices[symptom.Service] = losingServices[symptom.Service] || symptom.Kind == detect.Throughput
		if symptom.IsPartialLoss() && symptom.Service == a.scope.Root && len(isCalled) == 0 {
			var callers []*detect.Findings
			isRoot := func(peer summary.Peer) bool { return a.scope.ResolvePeer(peer) == a.scope.Root }
			if callers, err = a.listTenantCallers(ctx, isRoot); err != nil {
				return err
			}
			isCalled[a.scope.Root] = slices.ContainsFunc(callers, func(caller *detect.Findings) bool {
				return caller.Service != a.scope.Root
			})
		}
	}
	maps.DeleteFunc(losingServices, func(_ string, hasLoss bool) bool { return !hasLoss })
	for _, name := range slices.Sorted(maps.Keys(losingServices)) {
		service := a.scope.Services[name]
		service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			isCallee := isCalled[name] || len(a.scope.Graph.ListCallers(name)) > 0 ||
				symptom.Signal == model.Metrics && name != a.scope.Root && 2*len(losingServices) <= len(a.scope.Services)
			isRemoved := isCallee && symptom.IsPartialLoss() && symptom.GradualVersion == ""
			if isRemoved && symptom.IsOngoing {
				a.notes = append(a.notes, name+" gets fewer requests, which can be the demand of its callers.")
			}
			return isRemoved
		})
	}
	return nil
}

// selectUndatedTables returns the tables that show those changes of service whose onset is unknown and can matter. Degradation
// in its spans takes precedence over its logs and metrics, and degradation that it inherits is dated at its origin.
func (a *onsetStage) selectUndatedTables(service *detect.Findings) (tables summary.Tables) {
	if len(service.Symptoms)+len(service.Observations) == 0 ||
		len(service.Observations) == 0 && a.scope.InheritsAllDegradation(service) {
		return 0
	}
	hasTracedDegradation := slices.ContainsFunc(service.Symptoms, func(symptom detect.Symptom) bool {
		return symptom.IsTraceable() && !symptom.IsProvisional
	})
	for _, change := range slices.Concat(service.Symptoms, service.Observations) {
		if change.HasOnset && !a.scope.NeedsEarlierCells(&change) ||
			hasTracedDegradation && change.Signal != model.Traces && change.Kind != detect.Traffic {
			continue
		}
		tables |= selectTables(&change)
	}
	if len(service.Rollouts) > 0 {
		tables |= summary.Instances
	}
	return tables
}
