package investigate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/report"
)

// maxNoteCount limits the notes of each kind of doubt.
const maxNoteCount = 5

// addDoubts states the changes that a fault would give, but that a harmless explanation fits as well.
func (a *coverageStage) addDoubts() {
	var notes []string
	for _, symptom := range a.scope.ListSymptoms() {
		isClear := a.scope.IsClear(symptom)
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
		case symptom.CanBeChronic || symptom.IsWarning || symptom.IsOutbound:
		case hasFewFailures(symptom) || symptom.IsSignificant() && !symptom.IsProvisional:
			a.weakSymptoms = append(a.weakSymptoms, new(*symptom)) // SelectSymptoms moves the original.
		}
	}
	notes = slices.Compact(slices.Sorted(slices.Values(notes)))
	a.notes = append(a.notes, notes[:min(len(notes), maxNoteCount)]...)
}

// addWeakSymptomNote states the clearest of g.weakSymptoms, for a result without a cause.
func (g *gaps) addWeakSymptomNote() {
	if len(g.weakSymptoms) > 0 {
		g.notes = append(g.notes, describeWeakSymptom(slices.MaxFunc(g.weakSymptoms, func(left, right *detect.Symptom) int {
			return cmp.Compare(left.Evidence, right.Evidence)
		})))
	}
}

// addDriftNotes turns the unexplained symptoms that some healthy service of a large scope always has into notes. The
// verdict check still forbids no_anomaly for a gross one.
func (a *coverageStage) addDriftNotes() {
	var services []string
	a.unexplained = slices.DeleteFunc(a.unexplained, func(symptom *detect.Symptom) bool {
		isDrift := explain.IsUsualDrift(a.scope, symptom)
		if isDrift && len(services) < maxNoteCount && !slices.Contains(services, symptom.Service) {
			services = append(services, symptom.Service)
			a.notes = append(a.notes, fmt.Sprintf(
				"%s Among %d services that can be chance; a later run, or a request about %s, would decide.",
				report.NewEvent(a.scope, symptom).Summary, len(a.scope.Services), symptom.Service))
		}
		return isDrift
	})
}

// hasFewFailures reports whether symptom is a large share of failures among all requests, however few those are.
func hasFewFailures(symptom *detect.Symptom) bool {
	return symptom.Kind == detect.Failures && symptom.IsTraceable() && symptom.Name+symptom.Host+symptom.Version == "" &&
		2*(symptom.Current-symptom.Baseline) >= detect.FailureTest.MaxDifference
}

func describeWeakSymptom(symptom *detect.Symptom) string {
	change := describeSubject(symptom) + " have changed"
	switch {
	case symptom.Peer != "" && symptom.Kind == detect.Latency:
		change = fmt.Sprintf("The typical duration of the calls to %s has changed from %.3g ms to %.0f ms", symptom.Peer, symptom.Baseline, symptom.Current)
	case symptom.Peer != "":
		change = fmt.Sprintf("The failures of the calls to %s have changed from %.1f%% to %.1f%%", symptom.Peer, 100*symptom.Baseline, 100*symptom.Current)
	case symptom.Kind == detect.Throughput && symptom.Baseline > 0:
		change = fmt.Sprintf("%s have fallen by %.0f%%", describeSubject(symptom), 100*(1-symptom.Current/symptom.Baseline))
	case hasFewFailures(symptom):
		change += fmt.Sprintf(" from %.1f%% to %.1f%% of its requests", 100*symptom.Baseline, 100*symptom.Current)
	}
	return change + ". The records since are too few to tell a fault from chance; a later run would decide."
}

func describeRecurrence(symptom *detect.Symptom) string {
	return describeSubject(symptom) + " are at a level that they have had before. That can be usual, or a fault that has recurred; " +
		"a baseline from a healthy time would decide."
}

func describeSubject(symptom *detect.Symptom) string {
	return "The " + cmp.Or(map[detect.Kind]string{
		detect.Lag: "backlogs", detect.Latency: "latencies", detect.Saturation: "resources", detect.Throughput: "request rates",
		detect.Unavailable: "available targets", detect.Named: "selected records",
	}[symptom.Kind], strings.ReplaceAll(string(symptom.Kind), "_", " ")) + " of " + symptom.Service
}
