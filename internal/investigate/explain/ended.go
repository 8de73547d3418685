package explain

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// MoveEndedLast moves each of incidents whose fault is over behind the definite ones that go on and have a later
// onset. An ongoing incident with the same onset can be its aftermath, such as a backlog.
func MoveEndedLast(scope *localize.Scope, incidents []*Incident) {
	for index := len(incidents) - 2; index >= 0; index-- {
		ended := incidents[index]
		endNanos, position := ended.findEnd(scope), index
		for later := index + 1; later < len(incidents) && endNanos != 0; later++ {
			if other := incidents[later]; other.findEnd(scope) == 0 && !other.IsProvisional() &&
				scope.IsClear(other.GetSymptom()) && !isAftermath(scope, other, ended) {
				position = later
			}
		}
		copy(incidents[index:], incidents[index+1:position+1])
		incidents[position] = ended
	}
}

// isAftermath reports whether ongoing can have been started by ended: both begin together, and no trace leads to
// another origin.
func isAftermath(scope *localize.Scope, ongoing, ended *Incident) bool {
	return startTogether(scope, ongoing.GetSymptom(), ended.GetSymptom()) && len(ongoing.CallPaths) == 0
}

// findEnd returns the time at which the fault of i or the version that has it has ended, or 0 if it goes on.
func (i *Incident) findEnd(scope *localize.Scope) int64 {
	best, cells := i.Mechanisms[0], scope.Timeline.Cells
	if symptom := i.GetSymptom(); !symptom.IsOngoing {
		return scope.Timeline.GetTimes(symptom.Cells).End
	}
	rollouts := listRollouts(scope, best.Service)
	index := slices.IndexFunc(rollouts, func(rollout detect.Rollout) bool {
		return rollout.Version == best.GetVersion() && rollout.End+maxDelay <= min(rollout.OthersEnd, cells[len(cells)-1].End)
	})
	if best.Kind != attribution.KindRelease || index < 0 {
		return 0
	}
	return rollouts[index].End
}
