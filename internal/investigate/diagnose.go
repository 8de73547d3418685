package investigate

import (
	"cmp"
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
	// minResourceStrength is the strength from which a resource explains a fault that is significant by itself.
	minResourceStrength = 0.7
	// minHarmlessFactor is the increase of traffic from which it is a cause even without an effect.
	minHarmlessFactor = 2.4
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
		if found.isTraffic || (index < maxSuspects && found.getScore() >= minScoreShare*suspects[0].getScore()) {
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
			s.dismissed = append(s.dismissed, dismissal{d.suspect, "such changes also occur in the minutes around the baseline"})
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
		case getLength(times) >= lengthNanos+summary.BucketNanos:
			times.Start += summary.BucketNanos
		}
		times.End = times.Start + lengthNanos
	}
	return windows{Baseline: selectSlice(extent, lengthNanos), Current: times}
}

func (e *explanation) findSeparator(expected dimension) *separator {
	for index := range e.Separators {
		if e.Separators[index].Attribute.isDimension(expected) {
			return &e.Separators[index]
		}
	}
	return nil
}

func (s *service) findRollout(version string) *rollout {
	for index := range s.Rollouts {
		if s.Rollouts[index].Version == version {
			return &s.Rollouts[index]
		}
	}
	return nil
}

// isNearBest reports whether candidate separates almost as well as the best separator.
func (e *explanation) isNearBest(candidate *separator) bool {
	const minShare = 0.8
	return candidate != nil && !slices.ContainsFunc(e.Separators, func(other separator) bool {
		return !other.Attribute.isDimension(dimensionOperation) && candidate.G < minShare*other.G
	})
}

// selectSeparator chooses among separators of similar quality. all has the other diagnoses, which tell a zone from a host.
func (d *diagnosis) selectSeparator(all []*diagnosis) *separator {
	found := &d.explanation
	version, host, zone := found.findSeparator(dimensionVersion), found.findSeparator(dimensionHost), found.findSeparator(dimensionZone)
	// Once a version makes most calls to a dependency, those of the old one can all precede the fault and are no control.
	const maxCanaryShare = 0.6
	if version != nil && d.service == nil && found.BadShare-version.OtherBadShare > maxCanaryShare*(version.BadShare-version.OtherBadShare) {
		version = nil
	}
	if version != nil && d.explained.observer.findRollout(version.Attribute.Text) != nil {
		// A release can break one kind of request. It is not the cause if only one of its hosts is affected.
		const hostAdvantage = 1.5
		if (host == nil || len(host.Others) > 0 || host.G < hostAdvantage*version.G) && (zone == nil || zone.G < hostAdvantage*version.G) {
			return version
		}
	}
	if found.isNearBest(zone) && (!found.isNearBest(host) || len(host.Others) > 0 || slices.ContainsFunc(all, func(other *diagnosis) bool {
		otherZone, otherHost := other.explanation.findSeparator(dimensionZone), other.explanation.findSeparator(dimensionHost)
		// A canary can happen to run in one zone.
		isCanary := other.explanation.isNearBest(other.explanation.findSeparator(dimensionVersion))
		return otherZone != nil && otherZone.Attribute == zone.Attribute && !isCanary && (otherHost == nil || otherHost.Attribute != host.Attribute)
	})) {
		return zone
	}
	if found.isNearBest(host) && len(host.Others) == 0 {
		return host
	}
	for _, candidate := range [...]*separator{found.findSeparator(dimensionOther), version, host} {
		if found.isNearBest(candidate) {
			return candidate
		}
	}
	return nil
}

// findCompleteRollout returns the rollout that explains a fault of every instance: the fault starts with it, and the
// old version is no longer running to serve as a control.
func (d *diagnosis) findCompleteRollout() *rollout {
	observer, onset := d.explained.observer, d.explained.Times.Start
	candidate := observer.findRollout(d.explanation.SoleVersion)
	if candidate == nil || d.isRolloutUnrelated || observer != d.service || (d.explained.IsOutbound && d.explained.Type != callAmplification && !d.hasHealthyTarget) {
		return nil
	}
	// Logs and metrics cannot tell a fault from an inherited one, and the spans that could have not arrived. The sources of
	// replaced hosts also lag, but then the spans continue at their usual rate.
	lacksSpans := observer.getCoveredThrough(model.Traces) < onset+onsetToleranceNanos && (observer.Spans.Drop.exists() || !observer.hasSpans(current))
	if d.explained.getSignal() != model.Traces && d.explained.Type != resourceUsage && lacksSpans {
		return nil
	}
	// A leak starts with the process, but takes time to show.
	const leakNanos = 5 * minute
	usage := d.findObservation(resourceUsage)
	isLeak := usage.IsGradual && onset >= candidate.Times.Start && usage.Times.Start < candidate.Times.End+leakNanos
	if !isLeak && !candidate.coincidesWith(onset, getRolloutTolerance(d.explained.getSignal())) {
		return nil
	}
	return candidate
}

// findResource returns the exhausted resource that accompanies the suspect's own fault.
func (d *diagnosis) findResource() anomaly {
	usage := d.findObservation(resourceUsage)
	if pool := d.findObservation(concurrencyUsage); !usage.isSignificant() || pool.Strength > 2*usage.Strength {
		usage.keepStronger(pool)
	}
	return usage
}

// classify sets the kind and the attributes.
func (d *diagnosis) classify(all []*diagnosis) {
	observer := d.explained.observer
	d.serviceName, d.kind = d.name, KindService
	chosen, complete := d.selectSeparator(all), d.findCompleteRollout()
	isLocation := chosen != nil && chosen.Attribute.IsResource
	resource := d.findResource()
	switch {
	case complete != nil && !isLocation:
		d.kind, d.attributes = KindRelease, []attribute{newVersionAttribute(complete.Version)}
	case d.isTraffic && (chosen == nil || !chosen.Attribute.isDimension(dimensionVersion)):
		d.kind = KindTraffic
	case chosen != nil:
		d.applySeparator(chosen)
	case d.service == nil:
		d.kind = KindDependency
	case resource.Strength >= minResourceStrength:
		d.kind = KindResource
	case observer != d.service && !d.service.hasSpans(baseline) && !d.service.hasSpans(current) && observer.hasSpans(current):
		d.kind = KindDependency
	case observer != d.service && len(d.service.SilentHosts) == 1:
		d.kind, d.attributes = KindHost, []attribute{newHostAttribute(d.service.SilentHosts[0])}
	case !d.explained.IsOutbound:
		if operation := d.explanation.findOperationSeparator(); operation != nil {
			d.applySeparator(operation)
		}
	}
}

// findOperationSeparator returns the route that is affected while the others are spared, or else the best separator whose
// key describes the operation.
func (e *explanation) findOperationSeparator() *separator {
	for index := range e.Separators {
		if slices.Contains(routeKeys, e.Separators[index].Attribute.Key) {
			return &e.Separators[index]
		}
	}
	return e.findSeparator(dimensionOperation)
}

func (d *diagnosis) applySeparator(chosen *separator) {
	observer := d.explained.observer
	d.separator, d.serviceName, d.kind, d.attributes = chosen, observer.Service, KindAttribute, []attribute{chosen.Attribute}
	switch {
	case chosen.Attribute.isDimension(dimensionHost):
		d.kind = KindHost
	case chosen.Attribute.isDimension(dimensionVersion) && observer.findRollout(chosen.Attribute.Text) != nil:
		d.kind = KindRelease
	case !chosen.Attribute.IsResource && d.service != nil:
		d.serviceName = d.name
	}
}

// rankDiagnoses merges the diagnoses of one fault and returns the rest, the best first.
func (s *scope) rankDiagnoses(diagnoses []*diagnosis) []*diagnosis {
	// Errors that can be timeouts are a cause only if a control group shows that they are not.
	diagnoses = slices.DeleteFunc(diagnoses, func(d *diagnosis) bool {
		return d.separator == nil && d.service != nil && d.service.mayHaveTimedOut(&d.explained.anomaly)
	})
	diagnoses = slices.DeleteFunc(diagnoses, func(d *diagnosis) bool { return d.isDailyVariation })
	diagnoses = mergeSharedAttributes(absorbIntoTraffic(diagnoses))
	if s.symptom != nil && s.symptom.showsProblem(s.windows.Current) {
		for _, d := range diagnoses {
			// A fault that does not reach the symptom is less likely to be the one that is being investigated.
			if d.service != s.symptom && d.paths[s.symptom] == nil {
				d.score *= 0.8
			}
			// Without a call graph, an unspecific fault of the symptom's service is probably inherited.
			if d.service == s.symptom && s.isTenantWide && d.kind == KindService {
				d.score *= 0.6
			}
		}
	}
	slices.SortStableFunc(diagnoses, func(left, right *diagnosis) int { return cmp.Compare(right.score, left.score) })
	diagnoses = diagnoses[:min(len(diagnoses), maxCauses)]
	for len(diagnoses) > 0 && diagnoses[len(diagnoses)-1].score < minScoreShare*diagnoses[0].score {
		diagnoses = diagnoses[:len(diagnoses)-1]
	}
	return appendEquivalentZones(diagnoses)
}

// findEquivalentZone returns the zone whose records are exactly those of the host that is the cause, or nil.
func (d *diagnosis) findEquivalentZone() *separator {
	zone := d.explanation.findSeparator(dimensionZone)
	if d.kind != KindHost || d.separator == nil || zone == nil || len(d.separator.Others) > 0 ||
		zone.BadShare != d.separator.BadShare || zone.G != d.separator.G {
		return nil
	}
	return zone
}

// appendEquivalentZones adds the zone of each faulty host that is alone in it. The records cannot tell the two apart. The
// zone ranks last, because a host fails more often than the part of a zone that runs one service.
func appendEquivalentZones(ranked []*diagnosis) []*diagnosis {
	for _, d := range ranked {
		if zone := d.findEquivalentZone(); zone != nil && len(ranked) < maxCauses {
			alternative := *d
			alternative.applySeparator(zone)
			alternative.alternativeTo, alternative.score = d, min(d.score/2, ranked[len(ranked)-1].score)
			ranked = append(ranked, &alternative)
		}
	}
	return ranked
}

func (d *diagnosis) absorb(other *diagnosis) {
	d.score = max(d.score, other.score) * 1.05
	if other.serviceName != d.serviceName {
		d.merged = append(d.merged, other.serviceName)
	}
	for victim, path := range other.paths {
		if d.paths[victim] == nil && victim != d.service {
			d.paths[victim] = path
		}
	}
}

// absorbIntoTraffic attributes the overload of services that receive additional requests to the origin of these requests.
// Additional requests without any effect are a cause only if they exceed daily variation.
func absorbIntoTraffic(diagnoses []*diagnosis) []*diagnosis {
	const minLoadFactor, maxOnsetDistance = 1.25, 90 * second
	isAbsorbed := map[*diagnosis]bool{}
	for _, traffic := range diagnoses {
		if !traffic.isTraffic {
			continue
		}
		descendants, increase := traffic.service.listDescendants(), &traffic.explained
		hasEffect := false
		for _, other := range diagnoses {
			observer, onsetDistance := other.explained.observer, other.explained.Times.Start-increase.Times.Start
			surge := observer.findSurge()
			isLoaded := observer == traffic.service || (descendants[observer] && max(observer.Spans.getTrafficRatio(), surge.getRatio()) >= minLoadFactor) ||
				(other.service != nil && descendants[other.service] && other.service.Spans.getTrafficRatio() >= minLoadFactor)
			isUnspecific := other.attributes == nil || other.attributes[0].isDimension(dimensionOperation)
			followsIncrease := onsetDistance >= -maxOnsetDistance/3 && (onsetDistance <= maxOnsetDistance || increase.getRatio() >= minHarmlessFactor)
			if !other.isTraffic && !isAbsorbed[other] && isUnspecific && isLoaded && followsIncrease {
				traffic.absorb(other)
				traffic.observations = append(traffic.observations, other.observations...)
				isAbsorbed[other], hasEffect = true, true
			}
		}
		isAbsorbed[traffic] = !hasEffect && increase.getRatio() < minHarmlessFactor
	}
	return slices.DeleteFunc(diagnoses, func(d *diagnosis) bool { return isAbsorbed[d] })
}

// mergeSharedAttributes makes a fault across services, such as a zone's, one cause under the deepest of them.
func mergeSharedAttributes(diagnoses []*diagnosis) (merged []*diagnosis) {
	for _, d := range diagnoses {
		index := slices.IndexFunc(merged, func(other *diagnosis) bool {
			return d.attributes != nil && slices.Equal(d.attributes, other.attributes) && d.kind == other.kind &&
				(d.serviceName == other.serviceName || !d.attributes[0].isDimension(dimensionVersion))
		})
		switch {
		case index < 0:
			merged = append(merged, d)
		case d.isDeeperThan(merged[index]):
			d.absorb(merged[index])
			d.merged, merged[index] = append(d.merged, merged[index].merged...), d
		default:
			merged[index].absorb(d)
		}
	}
	return merged
}

func (d *diagnosis) isDeeperThan(other *diagnosis) bool {
	own, others := d.explained.observer, other.explained.observer
	if isBelow, isAbove := others.listDescendants()[own], own.listDescendants()[others]; isBelow != isAbove {
		return isBelow
	}
	return own.depth > others.depth
}
