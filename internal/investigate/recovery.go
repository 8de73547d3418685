package investigate

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// shareRecoveries ends the symptoms that began with degradation that is over, and have not shown since. Its callers,
// logs and sparse metrics dilute a fault, and can have too few later records to show their own recovery.
func (a *recoveryStage) shareRecoveries() {
	var ongoing, ended []*detect.Symptom
	for _, name := range a.scope.ListExamined() {
		service := a.scope.Services[name]
		for _, symptoms := range [...][]detect.Symptom{service.Symptoms, service.Escalations} {
			for index := range symptoms {
				if symptom := &symptoms[index]; symptom.IsOngoing {
					ongoing = append(ongoing, symptom)
				} else if symptom.IsSelected {
					ended = append(ended, symptom)
				}
			}
		}
	}
	for _, symptom := range ongoing {
		if end := cmp.Or(a.findRetirement(symptom), a.findSharedEnd(symptom, ended)); end != 0 {
			symptom.IsOngoing = false
			symptom.Cells.End = max(a.scope.Timeline.FindCell(symptom.Cells, end), symptom.Cells.First+1)
		}
	}
}

func isFailure(symptom *detect.Symptom) bool {
	return symptom.Kind == detect.Failures || symptom.Kind == detect.ErrorLogs
}

// canEndWith reports whether symptom overlaps times, and its last excess is nearer to their end than to the present.
func (a *recoveryStage) canEndWith(symptom *detect.Symptom, times model.TimeRange) bool {
	return a.scope.Timeline.GetTimes(symptom.Cells).Overlaps(times) && symptom.LikelyEnd <= times.End/2+a.windows.current.End/2
}

// findRetirement returns the end of the RetiredFailures that include symptom, in its service or a callee, or 0.
func (a *recoveryStage) findRetirement(symptom *detect.Symptom) int64 {
	if !isFailure(symptom) {
		return 0
	}
	for _, name := range a.scope.Graph.ListDownstream(symptom.Service) {
		retired := cmp.Or(a.scope.Services[name], &detect.Findings{}).RetiredFailures
		isSameRequests := name == symptom.Service && symptom.IsTraceable() && !symptom.IsOutbound &&
			a.scope.Timeline.GetTimes(symptom.Cells).Overlaps(retired)
		if !retired.IsEmpty() && (isSameRequests || a.canEndWith(symptom, retired)) {
			return retired.End
		}
	}
	return 0
}

// findSharedEnd returns the end of one of ended that is a clearer measurement of the degradation of symptom, or 0.
func (a *recoveryStage) findSharedEnd(symptom *detect.Symptom, ended []*detect.Symptom) int64 {
	if symptom.LikelyEnd == 0 || symptom.LikelyEnd >= a.scope.Timeline.GetTimes(symptom.Cells).End {
		return 0 // Its last records are degraded.
	}
	endedTimes := slices.Clone(a.windows.explainedTimes) // They hide the symptoms that have ended with them.
	for _, other := range ended {
		if (other.Kind == symptom.Kind || isFailure(other) && isFailure(symptom)) && other.Z > symptom.Z {
			endedTimes = append(endedTimes, a.scope.Timeline.GetTimes(other.Cells))
		}
	}
	for _, times := range endedTimes {
		if a.canEndWith(symptom, times) && symptom.LikelyEnd <= times.End+minute+symptom.IntervalNanos {
			return times.End
		}
	}
	return 0
}

// separateEndedSymptoms leaves only the degradation that is going on, and returns the rest.
func (a *recoveryStage) separateEndedSymptoms() (endedSymptoms []*detect.Symptom) {
	for _, symptom := range a.scope.ListSymptoms() {
		if !symptom.IsOngoing && !symptom.IsProvisional {
			endedSymptoms = append(endedSymptoms, new(*symptom))
		}
	}
	for service := range a.scope.IterateNotable() {
		hasEnded := func(symptom detect.Symptom) bool { return !symptom.IsOngoing }
		service.Symptoms = slices.DeleteFunc(service.Symptoms, hasEnded)
		service.Escalations = slices.DeleteFunc(service.Escalations, hasEnded)
	}
	return endedSymptoms
}
