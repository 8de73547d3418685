package investigate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// addComparisonOmissions records the comparisons that can hide harm: that of overlapping windows, and that of metrics
// whose series the rollups have merged.
func (a *analysis) addComparisonOmissions() {
	if a.windows.baseline.Overlaps(a.windows.current) {
		a.omissions = append(a.omissions, "The baseline overlaps the current window, so it can contain the same harm.")
	}
	names := slices.DeleteFunc(a.scope.ListServices(), func(name string) bool {
		return len(a.scope.Services[name].OverflowMetrics) == 0
	})
	if len(names) > 0 {
		a.omissions = append(a.omissions, fmt.Sprintf(
			"Metrics of %d services exceed the series limit and were examined without their labels, such as %s of %s.",
			len(names), cmp.Or(a.scope.Services[names[0]].OverflowMetrics[0], "those"), names[0]))
	}
}

// removeSymptomsOfEmptyWindow leaves only provisional losses of throughput, which yield no cause, if no service in
// scope has a record in the current window. An open timeline extends the last level that it has seen into that window.
func (a *analysis) removeSymptomsOfEmptyWindow() {
	for _, service := range a.scope.Services {
		if service.CurrentRecords != (detect.RecordCounts{}) {
			return
		}
	}
	for _, service := range a.scope.Services {
		service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return symptom.Kind != detect.Throughput || !symptom.IsProvisional
		})
	}
}
