package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// historyNanos is the time before the current window in which the start of a rollout is searched.
const historyNanos = 10 * minute

// mayPrecedeWindow reports whether the version is in the first cell of the current window, so that it can have started
// at any time since the end of a baseline that is not adjacent.
func (s *scope) mayPrecedeWindow(rolled rollout) bool {
	return s.windows.Current.Start-s.windows.Baseline.End > onsetToleranceNanos && rolled.Times.Start < s.windows.Current.Start+rolled.Tolerance
}

// hasRoutineRollouts reports whether most services other than excluded also changed their version between the windows.
// A different version then says nothing about a fault.
func (s *scope) hasRoutineRollouts(excluded *service) bool {
	const minChangedCount = 2
	changedCount := 0
	for _, member := range s.services {
		if member != excluded && slices.ContainsFunc(member.Rollouts, s.mayPrecedeWindow) {
			changedCount++
		}
	}
	return changedCount >= minChangedCount && 2*changedCount >= len(s.services)-1
}

// checkRolloutHistory sets d.isRolloutUnrelated if a rollout only appears to start with the fault, because both are
// first seen at the start of the current window. It compares that window with the time just before it.
func (r reader) checkRolloutHistory(ctx context.Context, s *scope, d *diagnosis) error {
	candidate := d.findCompleteRollout()
	if candidate == nil || !s.mayPrecedeWindow(*candidate) {
		return nil
	}
	window, onset := s.windows.Current, d.explained.Times.Start
	compared := windows{Baseline: model.TimeRange{Start: max(s.windows.Baseline.End, window.Start-historyNanos), End: window.Start}, Current: window}
	screenings, err := r.screenOnHomeNodes(ctx, []string{d.name}, compared, s.size)
	if err != nil {
		return err
	}
	history, signal := &service{screening: screenings[0]}, d.explained.getSignal()
	// A leak shows long after its release, so its onset does not contradict one.
	isLeak := d.findObservation(resourceUsage).IsGradual
	if dated := history.findRollout(candidate.Version); dated != nil {
		hasKnownOnset := onset >= window.Start+onsetToleranceNanos/2
		d.isRolloutUnrelated = hasKnownOnset && !isLeak && !dated.coincidesWith(onset, getRolloutTolerance(signal))
		return nil
	}
	ranBeforeOnset := history.Records[baseline][signal] > 0 && history.BaselineExtents[signal].Start < onset-2*onsetToleranceNanos
	d.isRolloutUnrelated = (ranBeforeOnset && !isLeak && history.hasAnomaly(d.explained.Type)) || s.hasRoutineRollouts(d.service)
	return nil
}

// hasAnomaly reports whether the requests, logs or metrics of the service have a significant anomaly of a type.
func (s *screening) hasAnomaly(changed anomalyType) bool {
	if changed == spanErrors || changed == spanLatency {
		return s.Spans.Entry.get(changed).isSignificant()
	}
	return slices.ContainsFunc(s.Anomalies, func(found anomaly) bool { return found.Type == changed && found.isSignificant() })
}

// getRolloutTolerance returns the least uncertainty of an onset in a signal, beyond that of the rollout itself.
func getRolloutTolerance(signal model.Signal) int64 {
	if signal == model.Metrics {
		return 30 * second
	}
	return 0
}
