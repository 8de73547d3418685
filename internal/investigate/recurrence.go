package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// A short baseline can fall between two runs of a periodic job, whose next run then looks like a fault, and its few cells
// can understate the usual variation. This file compares such changes with the time around the baseline.

const (
	// minSufficientBaselineNanos is the length from which a baseline is not extended.
	minSufficientBaselineNanos = 10 * minute
	baselineMarginNanos        = 5 * minute
	// minLastingNanos is the duration from which a change that has not ended is never taken for a periodic one.
	minLastingNanos = 45 * second
)

// extendBaseline adds baselineMarginNanos to each side of the baseline. Toward the current window it adds at most an eighth
// of the gap, since the fault can have started in the gap.
func (w windows) extendBaseline() windows {
	getMargin := func(gapNanos int64) int64 { return min(baselineMarginNanos, max(gapNanos, 0)/8) }
	earlier, later := baselineMarginNanos, baselineMarginNanos
	if w.Baseline.Start <= w.Current.Start {
		later = getMargin(w.Current.Start - w.Baseline.End)
	} else {
		earlier = getMargin(w.Baseline.Start - w.Current.End)
	}
	// Whole minutes let concurrent investigations share the screening.
	extended := shrinkRange(model.TimeRange{Start: w.Baseline.Start - earlier, End: w.Baseline.End + later}, minute)
	return windows{Baseline: extended.Union(w.Baseline), Current: w.Current}
}

// mayRecur reports whether seen could be chance, or one run of a periodic job. Failed requests are a fault even if they
// recur.
func (w windows) mayRecur(seen *observation) bool {
	isLasting := getLength(seen.Times) >= minLastingNanos && seen.Times.End >= w.Current.End-onsetToleranceNanos
	return seen.Type != spanErrors && seen.Type != metricErrors && (seen.Strength < maxChanceStrength || !isLasting)
}

// getStrength returns the strength in s of the strongest anomaly of the same measurement as seen.
func (s *screening) getStrength(seen *anomaly) (strength float64) {
	candidates := slices.Concat(s.Anomalies, []anomaly{
		s.Spans.Entry.Errors, s.Spans.Entry.Latency, s.Spans.Remainder.Errors, s.Spans.Remainder.Latency, s.Spans.Surge, s.Spans.Drop,
	})
	for index := range s.Spans.Calls {
		made := &s.Spans.Calls[index]
		candidates = append(candidates, made.Changes.Errors, made.Changes.Latency, made.Amplification)
	}
	for _, found := range candidates {
		if found.Type == seen.Type && found.IsOutbound == seen.IsOutbound && found.Peer == seen.Peer {
			strength = max(strength, found.Strength)
		}
	}
	return strength
}

// isRecurring reports whether the changes of found also occur around a short baseline. It screens the observer against the
// baseline and against its extension, both from summaries, so that only the additional time can remove an anomaly.
func (r reader) isRecurring(ctx context.Context, s *scope, found *suspect) (bool, error) {
	// A weak rise of latency does not count against a job if a part of it is inherited.
	isPartlyInherited := func(seen *observation) bool {
		return seen.Type == spanLatency && !seen.IsOutbound && seen.Strength < 2*significant &&
			slices.ContainsFunc(seen.observer.edges, func(outgoing *edge) bool { return outgoing.Changes.Latency.exists() })
	}
	observer := found.observations[found.primary].observer
	strongest := slices.MaxFunc(found.observations, func(left, right observation) int { return cmp.Compare(left.Strength, right.Strength) })
	if getLength(s.windows.Baseline) >= minSufficientBaselineNanos || strongest.observer != observer || !s.windows.mayRecur(&strongest) {
		return false, nil
	}
	compared := [...]windows{s.windows, s.windows.extendBaseline()}
	var screenings [len(compared)][]screening
	err := runConcurrently(ctx, len(compared), func(ctx context.Context, index int) (err error) {
		screenings[index], err = r.screenOnHomeNodes(ctx, []string{observer.Service}, compared[index], max(s.size, busySize))
		return err
	})
	if err != nil {
		return false, err
	}
	// Summaries can show much less than the joined traces did, and then chance suffices to remove the anomaly.
	const minReproducedShare, maxRemainingShare, minRecordFactor = 0.7, 0.8, 1.5
	short, extended := screenings[0][0].getStrength(&strongest.anomaly), screenings[1][0].getStrength(&strongest.anomaly)
	signal := strongest.getSignal()
	hasMoreRecords := float64(screenings[1][0].Records[baseline][signal]) >= minRecordFactor*float64(screenings[0][0].Records[baseline][signal])
	isRemoved := hasMoreRecords && short >= minReproducedShare*min(strongest.Strength, 2*significant) && extended < min(maxRemainingShare*short, significant)
	return isRemoved && !slices.ContainsFunc(found.observations, func(seen observation) bool {
		remains := !s.windows.mayRecur(&seen) || screenings[1][0].getStrength(&seen.anomaly) >= significant
		return seen.isSignificant() && seen.observer == observer && remains && !isPartlyInherited(&seen)
	}), nil
}
