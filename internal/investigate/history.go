package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// If the baseline is not adjacent, a change that is present from the start of the current window can be of any age up to
// the baseline's. This file dates such rollouts and increases of traffic.

// historyNanos is the time before the current window in which the start of a change is searched.
const historyNanos = 10 * minute

func (w windows) hasGap() bool { return w.Current.Start-w.Baseline.End > onsetToleranceNanos }

// screenHistory compares the current window of a service with the time just before it.
func (r reader) screenHistory(ctx context.Context, s *scope, name string) (*service, error) {
	window := s.windows.Current
	compared := windows{Baseline: model.TimeRange{Start: max(s.windows.Baseline.End, window.Start-historyNanos), End: window.Start}, Current: window}
	screenings, err := r.screenOnHomeNodes(ctx, []string{name}, compared, s.size)
	if err != nil {
		return nil, err
	}
	return &service{screening: screenings[0]}, nil
}

// checkSurgeHistory sets d.isDailyVariation if the traffic is moderately above that of a distant baseline throughout the
// current window, and did not step up at its start.
func (r reader) checkSurgeHistory(ctx context.Context, s *scope, d *diagnosis) error {
	if !s.windows.hasGap() || d.explained.Times.Start >= s.windows.Current.Start+onsetToleranceNanos || d.explained.getRatio() >= minHarmlessFactor {
		return nil
	}
	history, err := r.screenHistory(ctx, s, d.name)
	if err != nil {
		return err
	}
	step := history.findSurge()
	d.isDailyVariation = !step.exists()
	return nil
}

// mayPrecedeWindow reports whether the version is in the first cell of the current window, so that it can have started
// at any time since the end of a baseline that is not adjacent.
func (s *scope) mayPrecedeWindow(rolled rollout) bool {
	return s.windows.hasGap() && rolled.Times.Start < s.windows.Current.Start+rolled.Tolerance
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
// first seen at the start of the current window.
func (r reader) checkRolloutHistory(ctx context.Context, s *scope, d *diagnosis) error {
	candidate := d.findCompleteRollout()
	if candidate == nil || !s.mayPrecedeWindow(*candidate) {
		return nil
	}
	history, err := r.screenHistory(ctx, s, d.name)
	if err != nil {
		return err
	}
	onset, signal := d.explained.Times.Start, d.explained.getSignal()
	// A leak shows long after its release, so its onset does not contradict one.
	isLeak := d.findObservation(resourceUsage).IsGradual
	if dated := history.findRollout(candidate.Version); dated != nil {
		hasKnownOnset := onset >= s.windows.Current.Start+onsetToleranceNanos/2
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
