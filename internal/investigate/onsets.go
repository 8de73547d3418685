package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// dateOnsets compares the current window with the time just before it, for the changes that a distant baseline shows to
// be present from its start.
func (a *analysis) dateOnsets(ctx context.Context) error {
	timeline := a.scope.Timeline
	if start := timeline.CurrentStart; start == 0 || timeline.Cells[start-1].End == timeline.Cells[start].Start {
		return nil
	}
	a.scope.RemoveChanceSymptoms()
	task := servicesTask{Layout: detailPrecision.layOutCells(windowPair{current: a.windows.current})}
	task.Omitted = map[string]summary.Tables{}
	for name, service := range a.scope.Services {
		if tables := a.selectUndatedTables(service); tables != 0 {
			const optional = summary.HealthMetrics | summary.Operations | summary.Templates | summary.Instances
			task.Services, task.Omitted[name] = append(task.Services, name), optional&^tables
		}
	}
	if len(task.Services) == 0 {
		return nil
	}
	services, err := detailStep.runOnOwners(ctx, a.reader, task)
	for _, adjacent := range services {
		a.scope.Services[adjacent.Service].AdoptOnsets(timeline, adjacent, task.Layout.buildTimeline())
	}
	return err
}

// selectUndatedTables returns the tables that show those changes of service whose onset is unknown and can matter. Harm
// in its spans takes precedence over its logs and metrics, and harm that it inherits is dated at its origin.
func (a *analysis) selectUndatedTables(service *detect.Findings) (tables summary.Tables) {
	if len(service.Symptoms)+len(service.Observations) == 0 ||
		len(service.Observations) == 0 && a.scope.InheritsAllHarm(service) {
		return 0
	}
	hasTracedHarm := slices.ContainsFunc(service.Symptoms, func(symptom detect.Symptom) bool {
		return symptom.IsTraceable() && !symptom.IsProvisional
	})
	tablesBySignal := [...]summary.Tables{
		model.Metrics: summary.HealthMetrics, model.Traces: summary.Operations,
		model.Logs: summary.Templates | summary.Operations,
	}
	for _, change := range slices.Concat(service.Symptoms, service.Observations) {
		if change.HasOnset && !a.scope.NeedsEarlierCells(&change) ||
			hasTracedHarm && change.Signal != model.Traces && change.Kind != detect.Traffic {
			continue
		}
		tables |= tablesBySignal[change.Signal]
		if change.Host != "" {
			tables |= summary.Instances
		}
	}
	if len(service.Rollouts) > 0 {
		tables |= summary.Instances
	}
	return tables
}
