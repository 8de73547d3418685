package investigate

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

const (
	maxSuspects = 8
	maxCauses   = 5
	// minScoreShare is the share of the best score below which a suspect is dropped.
	minScoreShare = 0.25
	// An explanation reads about this many records of each window.
	sliceSpanCount = 8_000
	sliceLogCount  = 10_000
	// onsetToleranceNanos is the uncertainty of an onset.
	onsetToleranceNanos = 20 * second
)

// diagnosis is a suspect with the narrowest explanation that its records support.
type diagnosis struct {
	*suspect
	explained observation
	// separated is the observation whose records have the attributes. It is explained, or that of a caller.
	separated   observation
	explanation explanation
	// isRolloutUnrelated is set if the only running version differs from the baseline's but did not start with the fault.
	isRolloutUnrelated bool
	// isDailyVariation is set for additional traffic that only differs from that of a distant baseline.
	isDailyVariation bool
	isRecurring      bool

	serviceName string // Of the cause. It is the caller's if only some of its calls to the suspect are affected.
	kind        Kind
	separator   *separator // Nil if the kind does not rest on a control group.
	attributes  []attribute
	score       float64
	// merged has the other services that show the same fault.
	merged []string
	// alternativeTo is the diagnosis of a host that explains the same records equally well.
	alternativeTo *diagnosis
}

// diagnoseSuspects explains the best suspects, which are sorted by score.
func (r reader) diagnoseSuspects(ctx context.Context, s *scope, suspects []*suspect) ([]*diagnosis, error) {
	var diagnoses []*diagnosis
	for index, found := range suspects {
		if found.isTraffic || (index < maxSuspects && found.getScore() >= getMinScore(suspects[0].getScore())) {
			primary := found.observations[found.primary]
			diagnoses = append(diagnoses, &diagnosis{suspect: found, explained: primary, separated: primary, score: found.getScore()})
		}
	}
	err := runConcurrently(ctx, len(diagnoses), func(ctx context.Context, index int) (err error) {
		d := diagnoses[index]
		if d.isRecurring, err = r.isRecurring(ctx, s, d.suspect); err != nil || d.isRecurring {
			return err
		}
		// These have no bad records to separate.
		if d.explained.isAbsence() {
			return nil
		}
		if d.explained.Type == requestSurge || d.explained.Type == metricThroughput {
			return r.checkSurgeHistory(ctx, s, d)
		}
		observer := d.explained.observer.Service
		task := explainTask{
			Service: observer, Slices: s.selectSlices(d.explained), Type: d.explained.Type, Subject: d.explained.Subject, Peer: d.explained.Peer,
			IsOutbound: d.explained.IsOutbound, IsDecrease: d.explained.Current < d.explained.Baseline,
		}
		if d.explained.getSignal() == model.Traces && (!task.IsOutbound || task.Peer != "") {
			task.Subject = ""
		}
		if d.explained.getSignal() == model.Traces && !task.IsOutbound {
			task.DirectCallees = joinNames(s.graph.directCallees[observer])
		}
		if d.explanation, err = explainStep.runOn(ctx, r, r.getHomeNode(observer), task); err != nil {
			return err
		}
		return r.checkRolloutHistory(ctx, s, d)
	})
	if err != nil {
		return nil, err
	}
	for _, d := range diagnoses {
		if d.isRecurring {
			s.dismissed = append(s.dismissed, dismissal{d.suspect, "that is within the variation of the minutes around the baseline"})
		}
	}
	diagnoses = slices.DeleteFunc(diagnoses, func(d *diagnosis) bool { return d.isRecurring })
	for _, d := range diagnoses {
		d.classify(diagnoses)
	}
	return diagnoses, runConcurrently(ctx, min(len(diagnoses), maxCauses), func(ctx context.Context, index int) error {
		if err := r.findRecentResource(ctx, s, diagnoses[index]); err != nil {
			return err
		}
		return r.explainInRequests(ctx, s, diagnoses[index])
	})
}

// findRecentResource screens the end of a long window again for a fault that has just started. Summaries have metrics only
// for whole minutes, so the first screening can have missed an exhausted resource.
func (r reader) findRecentResource(ctx context.Context, s *scope, d *diagnosis) error {
	const recentNanos = 2 * minute
	recent := model.TimeRange{Start: d.explained.Times.Start, End: s.windows.Current.End}
	if d.kind != KindService || d.service == nil || getLength(recent) > recentNanos || (getLength(s.windows.Current) <= recentNanos && s.size == 1) ||
		d.service.Records[current][model.Metrics] == 0 {
		return nil
	}
	compared := windows{Baseline: selectSlice(d.service.BaselineExtents[model.Metrics], recentNanos), Current: recent}
	screenings, err := r.screenOnHomeNodes(ctx, []string{d.name}, compared, getFleetSize(1))
	if err != nil {
		return err
	}
	for _, found := range screenings[0].Anomalies {
		if found.isSignificant() && (found.Type == resourceUsage || found.Type == concurrencyUsage) {
			d.addObservation(d.service, found)
			d.kind = KindResource
		}
	}
	return nil
}

// explainInRequests narrows a fault of a part of the requests to an attribute that the explained records lack.
func (r reader) explainInRequests(ctx context.Context, s *scope, d *diagnosis) error {
	// The value must raise the share of bad requests. One that merely selects the requests that reach the suspect does not.
	const minConcentration = 1.5
	minBadShare := minConcentration * d.explanation.BadShare
	if (d.kind != KindService && d.kind != KindDependency) || minBadShare == 0 || minBadShare > 1 {
		return nil
	}
	affected := s.listAffectedRequests(d)
	explanations := make([]explanation, len(affected))
	err := runConcurrently(ctx, len(affected), func(ctx context.Context, index int) (err error) {
		seen := affected[index]
		task := explainTask{Service: seen.observer.Service, Slices: s.selectSlices(seen), Type: seen.Type, IncludesCalls: true}
		explanations[index], err = explainStep.runOn(ctx, r, r.getHomeNode(task.Service), task)
		return err
	})
	for index, found := range explanations {
		if chosen := found.findSeparator(dimensionOther); found.isNearBest(chosen) && !chosen.Attribute.IsResource && chosen.BadShare >= minBadShare {
			d.applySeparator(chosen)
			d.separated = affected[index]
			break
		}
	}
	return err
}

// listAffectedRequests returns the anomalies of the entry spans of the nearest and the outermost caller or, if logs or
// metrics were explained, of the suspect itself.
func (s *scope) listAffectedRequests(d *diagnosis) (affected []observation) {
	changed, members := d.explained.Type, s.findLongestPath(d)
	if changed != spanErrors && changed != spanLatency {
		changed, members = spanErrors, []*service{d.explained.observer}
	}
	for _, member := range slices.Backward(members) {
		if entry := *member.entry.get(changed); entry.exists() && entry.Type == changed && (member != d.service || changed != d.explained.Type) {
			affected = append(affected[:min(len(affected), 1)], observation{entry, member})
		}
	}
	return affected
}

// selectSlices returns the parts of the windows whose raw records explain seen. The current slice starts at the onset:
// there a rollout still has the old version as a control, and investigations with different windows agree on it.
func (s *scope) selectSlices(seen observation) windows {
	signal := seen.getSignal()
	extent, lengthNanos := seen.observer.BaselineExtents[signal], 5*minute
	if signal != model.Metrics {
		recordCount := float64(sliceSpanCount)
		if signal == model.Logs {
			recordCount = sliceLogCount
		}
		rate := max(float64(seen.observer.Records[baseline][signal])/max(getSeconds(extent), 1),
			float64(seen.observer.Records[current][signal])/getSeconds(s.windows.Current), 1e-3)
		// Rounding to a power of two makes similar rates give the same slice.
		lengthNanos = summary.BucketNanos << int(min(max(math.Round(math.Log2(recordCount/rate/10)), 0), 12))
	}
	times := seen.Times
	if getLength(times) > lengthNanos {
		// The first seconds of a fault are often partial, and a window that starts after the onset has no common start.
		switch {
		case times.Start-s.windows.Current.Start < minute && len(seen.observer.Rollouts) == 0:
			times = selectSlice(times, lengthNanos)
		case seen.IsTail:
			times.Start = min(times.Start+minute, times.End-lengthNanos)
		case getLength(times) >= lengthNanos+summary.BucketNanos:
			times.Start += summary.BucketNanos
		}
		times.End = times.Start + lengthNanos
	}
	return windows{Baseline: selectSlice(extent, lengthNanos), Current: times}
}
