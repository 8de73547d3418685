package investigate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// addDoubts states the changes that a fault would give, but that a harmless explanation fits as well.
func (a *detectionStage) addDoubts() {
	const maxNoteCount = 5
	var notes []string
	var fewFailures []*detect.Symptom
	hasClearSymptom := false
	for _, symptom := range a.scope.ListSymptoms() {
		isClear := a.scope.IsClear(symptom)
		hasClearSymptom = hasClearSymptom || isClear && !symptom.IsWarning
		switch {
		case !symptom.IsOngoing:
		case symptom.Kind == detect.MissingLogs:
			if symptom.IsWarning && isClear {
				notes = append(notes, fmt.Sprintf("Fewer requests of %s log %q. They can be skipping a step, or a new cache can be saving it.",
					symptom.Service, symptom.Name))
			}
		case isClear:
		case symptom.CanBeChronic && !symptom.IsProvisional:
			notes = append(notes, describeRecurrence(symptom))
		case symptom.Kind == detect.Failures && symptom.IsTraceable() && !symptom.IsOutbound && !symptom.CanBeChronic &&
			symptom.Name+symptom.Host+symptom.Version == "" && 2*(symptom.Current-symptom.Baseline) >= detect.FailureTest.MaxDifference:
			fewFailures = append(fewFailures, symptom)
		}
	}
	notes = slices.Compact(slices.Sorted(slices.Values(notes)))
	a.notes = append(a.notes, notes[:min(len(notes), maxNoteCount)]...)
	if len(fewFailures) > 0 && !hasClearSymptom {
		symptom := slices.MaxFunc(fewFailures, func(left, right *detect.Symptom) int { return cmp.Compare(left.Evidence, right.Evidence) })
		a.notes = append(a.notes, fmt.Sprintf("%.0f%% of the latest requests of %s failed, against %.1f%% before. "+
			"They are too few to tell a fault from chance; more requests would decide.", 100*symptom.Current, symptom.Service, 100*symptom.Baseline))
	}
}

func describeRecurrence(symptom *detect.Symptom) string {
	subject := cmp.Or(map[detect.Kind]string{
		detect.Lag: "backlogs", detect.Latency: "latencies", detect.Saturation: "resources", detect.Throughput: "request rates",
	}[symptom.Kind], strings.ReplaceAll(string(symptom.Kind), "_", " "))
	return fmt.Sprintf("The %s of %s are at a level that they have had before. That can be usual, or a fault that has recurred; "+
		"a baseline from a healthy time would decide.", subject, symptom.Service)
}
