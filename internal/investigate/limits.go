package investigate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// addComparisonOmissions records the comparisons that can hide degradation: that of overlapping windows, of spans with a
// baseline that has none, and of metrics whose series the rollups have merged.
func (a *coverageStage) addComparisonOmissions() {
	if a.windows.baseline.Overlaps(a.windows.current) {
		a.omissions = append(a.omissions, "The baseline overlaps the current window, so it can contain the same degradation.")
	}
	var hasBaselineSpans, hasCurrentSpans bool
	for service := range a.scope.IterateFindings() {
		if a.scope.Root == "" || service.Service == a.scope.Root {
			hasBaselineSpans = hasBaselineSpans || service.HasBaseline(model.Traces)
			hasCurrentSpans = hasCurrentSpans || service.CurrentRecords[model.Traces] > 0
		}
	}
	if hasCurrentSpans && !hasBaselineSpans {
		a.omissions = append(a.omissions, "The requests cannot be compared, because the baseline has no traces.")
	}
	if names := a.scope.SelectNotable(func(service *detect.Findings) bool { return service.IsFolded }); len(names) > 0 {
		a.notes = append(a.notes, fmt.Sprintf("The operations, error templates or hosts of %s exceed the series "+
			"limit, so only the clearest changes among them were examined.", names[0]))
	}
	names := a.scope.SelectNotable(func(service *detect.Findings) bool { return len(service.OverflowMetrics) > 0 })
	if len(names) > 0 {
		a.omissions = append(a.omissions, fmt.Sprintf(
			"Metrics of %d services exceed the series limit and were examined without their labels, such as %s of %s.",
			len(names), cmp.Or(a.scope.Services[names[0]].OverflowMetrics[0], "those"), names[0]))
	}
	a.addUnusableCounters()
}

// addUnusableCounters states the counters without increases. A few short-lived jobs in a fleet are only a note.
func (a *coverageStage) addUnusableCounters() {
	const minShareDivisor = 10
	names := a.scope.SelectNotable(func(service *detect.Findings) bool { return service.UnusableCounter != "" })
	if len(names) == 0 {
		return
	}
	example, statements := names[0], &a.notes
	if slices.Contains(names, a.scope.Root) {
		example = a.scope.Root
	}
	if example == a.scope.Root || minShareDivisor*len(names) >= len(a.scope.Services) {
		statements = &a.omissions
	}
	*statements = append(*statements, fmt.Sprintf("Cumulative metrics of %d services have no known increase, such as "+
		"%s of %s: no two points within 6 minutes have the same start time and resource.",
		len(names), a.scope.Services[example].UnusableCounter, example))
}

// removeSymptomsOfEmptyWindow removes the symptoms that no current record supports, because an open timeline extends
// its last level into the current window. Provisional losses of throughput remain, since they yield no cause.
func (a *coverageStage) removeSymptomsOfEmptyWindow() {
	isScopeEmpty := true
	for service := range a.scope.IterateFindings() {
		isScopeEmpty = isScopeEmpty && service.CurrentRecords == detect.RecordCounts{}
	}
	isUnsupported := func(symptom detect.Symptom) bool {
		if symptom.Kind == detect.Throughput {
			return isScopeEmpty && !symptom.IsProvisional
		}
		return isScopeEmpty || !a.request.Current.IsZero() && symptom.Signal == model.Metrics &&
			symptom.Kind != detect.Unavailable && a.scope.Services[symptom.Service].CurrentRecords[model.Metrics] == 0
	}
	for _, symptom := range a.scope.ListSymptoms() {
		if !isScopeEmpty && !symptom.IsProvisional && isUnsupported(*symptom) {
			a.unexplained = append(a.unexplained, new(*symptom))
		}
	}
	for service := range a.scope.IterateNotable() {
		service.Symptoms = slices.DeleteFunc(service.Symptoms, isUnsupported)
		service.Escalations = slices.DeleteFunc(service.Escalations, isUnsupported)
	}
}
