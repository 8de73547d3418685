package investigate

import (
	"cmp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
)

// This file finds the suspects that the walk along failed and slow calls cannot: those of traffic, logs and metrics.

// findSurge returns the increase of the request rate, from spans or else from metrics.
func (s *service) findSurge() anomaly {
	if s.hasSpans(baseline) && s.hasSpans(current) {
		return s.Spans.Surge
	}
	for _, found := range s.Anomalies {
		if found.Type == metricThroughput && !found.IsOutbound && !found.IsOneHost {
			return found
		}
	}
	return anomaly{}
}

// retriesPerFailure is the most additional calls for each failed call that are the reaction to a fault, not a fault.
const retriesPerFailure = 1.2

// examineTraffic adds a suspect if additional requests or calls originate at member.
func (l *localizer) examineTraffic(member *service) {
	if slices.ContainsFunc(member.callers, func(incoming *edge) bool {
		surge := incoming.caller.findSurge()
		return surge.exists() || incoming.Amplification.exists()
	}) {
		return
	}
	if surge := member.findSurge(); surge.isSignificant() {
		// Callers without outbound spans show their retries only here.
		errors := &member.Spans.Entry.Errors
		isRetried := len(member.callers) > 0 && surge.Current-surge.Baseline <= retriesPerFailure*surge.Current*(errors.Current-errors.Baseline)
		if !isRetried {
			l.addSuspect(member.Service, true).addObservation(member, surge)
		}
		return
	}
	for _, outgoing := range member.edges {
		// These calls are not additional ones. The spans of their callee are missing.
		if outgoing.callee == nil && len(l.graph.callees[callTarget{member.Service, outgoing.Peer, outgoing.Name}]) > 0 {
			continue
		}
		if found := outgoing.Amplification; found.isSignificant() && !member.hasLostRequests() && found.Excess > retriesPerFailure*outgoing.Changes.Errors.Excess {
			l.addSuspect(member.Service, true).addObservation(member, found)
		}
	}
}

// hasLostRequests reports whether the request rate fell. The remaining requests then have another mix of operations, which
// changes the calls and the logs of the average request.
func (s *service) hasLostRequests() bool {
	const maxRemainingShare = 0.7
	return s.Spans.Drop.exists() || s.Spans.RequestRates[current] < maxRemainingShare*s.Spans.RequestRates[baseline]
}

// isPropagated reports whether callers of a faulty service also show anomalies of this type.
func (t anomalyType) isPropagated() bool {
	return t == problemLogs || t == skippedTemplate || t == metricErrors || t == metricLatency || t == concurrencyUsage
}

// findProblem returns the strongest anomaly of the failures or the latency of the service during times, whatever their origin.
func (s *service) findProblem(times model.TimeRange) (strongest anomaly) {
	add := func(found *anomaly) {
		isConfirmed := found.Type != metricLatency || (s.needsMetricProfile() && (!found.IsOutbound || found.Peer != ""))
		if found.Times.Overlaps(times) && isConfirmed && (found.getSignal() == model.Traces || found.Type.isPropagated()) {
			strongest.keepStronger(*found)
		}
	}
	add(&s.entry.Errors)
	add(&s.entry.Latency)
	for index := range s.Anomalies {
		add(&s.Anomalies[index])
	}
	return strongest
}

func (s *service) showsProblem(times model.TimeRange) bool {
	return s.findProblem(times).Strength >= significant
}

// hasSpansOfOnset reports whether all sources have delivered the spans of the start of found.
func (s *service) hasSpansOfOnset(found *anomaly) bool {
	return s.getCoveredThrough(model.Traces) >= found.Times.Start+onsetToleranceNanos
}

// findFaultyDependency returns a service with a problem that member calls, or names in the log template of found.
func (l *localizer) findFaultyDependency(member *service, found anomaly) string {
	for _, outgoing := range member.edges {
		if outgoing.callee != nil && outgoing.callee != member && outgoing.callee.showsProblem(found.Times) {
			return outgoing.Callee
		}
	}
	// A request that stops halfway in one service also fails or stops halfway in its callers.
	descendants := member.listDescendants()
	for _, other := range l.services {
		if descendants[other] && other != member && slices.ContainsFunc(other.Anomalies, func(skipped anomaly) bool {
			return skipped.Type == skippedTemplate && skipped.isSignificant() && 2*getLength(skipped.Times.Intersect(found.Times)) >= getLength(found.Times)
		}) {
			return other.Service
		}
	}
	if found.Type == problemLogs && len(member.edges) == 0 {
		for word := range strings.FieldsFuncSeq(found.Subject, func(character rune) bool { return strings.ContainsRune(" :=,'\"()[]/", character) }) {
			if named := l.byName[word]; named != nil && named != member && (named.showsProblem(found.Times) || named.HasMetricsStopped) {
				return word
			}
		}
	}
	return ""
}

// examineLogsAndMetrics adds a suspect for a service whose spans show no fault of its own but whose other signals do.
func (l *localizer) examineLogsAndMetrics(member *service) {
	if l.findSuspect(member.Service, false) != nil {
		return
	}
	for _, found := range member.Anomalies {
		if !found.isSignificant() || found.IsOutbound || (found.Type != resourceUsage && !found.Type.isPropagated()) {
			continue
		}
		if found.Type == skippedTemplate && l.hasLostRequestsToAFault(member) {
			continue
		}
		// A failure that a callee causes would also show in the spans.
		hasErrorFreeSpans := !member.needsMetricProfile() && member.hasSpansOfOnset(&found) &&
			!member.entry.Errors.exists() &&
			!slices.ContainsFunc(member.edges, func(outgoing *edge) bool { return outgoing.Changes.Errors.exists() })
		if found.Type.isPropagated() && (found.Type != metricErrors || !hasErrorFreeSpans) {
			if source := cmp.Or(l.victims[member], l.findFaultyDependency(member, found)); source != "" {
				l.victims[member] = source
				continue
			}
		}
		// The spans measure the same latency for each request, and do not confirm the change.
		if found.Type == metricLatency && !member.needsMetricProfile() {
			if found.Strength < 2*significant {
				continue
			}
			found.Strength = significant
		}
		added := l.addSuspect(member.Service, false)
		added.addObservation(member, found)
		if l.victims[member] != "" {
			added.discount = 0.6
		}
	}
}

// examineAbsence adds a suspect for the weakest kinds of evidence: requests or a log template that stopped, and a
// metric of unknown meaning. Any fault upstream or downstream can have these effects.
func (l *localizer) examineAbsence(member *service) {
	if l.findSuspect(member.Service, false) != nil || l.hasLostRequestsToAFault(member) {
		return
	}
	var candidates []anomaly
	for _, found := range member.Anomalies {
		// Most series are of unknown meaning, so on some host one of them always moves a little.
		isUnknownMetric := found.Type == metricOther && !member.Spans.Drop.exists() && (!found.IsOneHost || found.Strength >= 2*significant)
		if found.isSignificant() && !found.IsOutbound && (found.Type == vanishedTemplate || isUnknownMetric) {
			candidates = append(candidates, found)
		}
	}
	hasQuietCaller := slices.ContainsFunc(member.callers, func(incoming *edge) bool {
		return incoming.caller.Spans.Drop.exists() || incoming.Rates[current] < minDropShare*incoming.Rates[baseline]
	})
	if member.hasCoveredDrop() && !hasQuietCaller {
		candidates = append(candidates, member.Spans.Drop)
	}
	if len(candidates) == 0 {
		return
	}
	descendants := member.listDescendants()
	isRelated := l.victims[member] != "" || slices.ContainsFunc(l.suspects, func(other *suspect) bool {
		isStrong := slices.ContainsFunc(other.observations, func(seen observation) bool { return seen.getSignal() == model.Traces })
		return isStrong && other.service != nil && (other.service == member || descendants[other.service] || other.service.listDescendants()[member])
	})
	added := l.addSuspect(member.Service, false)
	for _, found := range candidates {
		added.addObservation(member, found)
	}
	if isRelated {
		added.discount = 0.5
	}
}

// hasLostRequestsToAFault reports whether member gets fewer requests while failures elsewhere end requests early.
func (l *localizer) hasLostRequestsToAFault(member *service) bool {
	return member.hasLostRequests() && slices.ContainsFunc(l.suspects, func(other *suspect) bool {
		return slices.ContainsFunc(other.observations, func(seen observation) bool { return seen.Type == spanErrors })
	})
}

// hasCoveredDrop reports whether the requests stopped at a time that all sources have covered and none had ended.
func (s *service) hasCoveredDrop() bool {
	traces := s.coverage[model.Traces]
	return s.Spans.Drop.isSignificant() && (traces == nil || (traces.Complete && len(traces.Ended) == 0)) && !s.hasLostOnlySpans()
}

// hasLostOnlySpans reports whether all spans stopped while the other signals continued, which is what a failure of the
// tracing pipeline looks like.
func (s *service) hasLostOnlySpans() bool {
	hasMetrics, hasLogs := s.Records[baseline][model.Metrics] > 0, s.Records[baseline][model.Logs] > 0
	// The logs have fallen if their number for each span is at most twice that of the baseline. A few remain after a stop.
	logsPerSpan := float64(s.Records[baseline][model.Logs]) / float64(max(s.Records[baseline][model.Traces], 1))
	haveLogsFallen := float64(s.Records[current][model.Logs]) <= 2*logsPerSpan*float64(s.Records[current][model.Traces])+float64(s.Records[baseline][model.Logs])/10
	return s.Spans.Drop.Current == 0 && ((hasLogs && !haveLogsFallen) || (!hasLogs && hasMetrics && !s.HasMetricsStopped))
}

// addSupport selects the primary observation of found and adds the other anomalies of its service.
func (l *localizer) addSupport(found *suspect) {
	getPriority := func(seen *observation) float64 {
		if seen.observer == found.service && !seen.IsOutbound {
			return 2 * seen.getScore()
		}
		return seen.getScore()
	}
	for index := range found.observations {
		if getPriority(&found.observations[index]) > getPriority(&found.observations[found.primary]) {
			found.primary = index
		}
	}
	if found.service == nil || found.isTraffic {
		return
	}
	if primary := found.observations[found.primary]; primary.Type == spanLatency && primary.getRatio() < minLatencyFactor && l.hasLostRequestsToAFault(found.service) {
		found.discount = minScoreShare
		return
	}
	for _, other := range found.service.Anomalies {
		if !other.IsOutbound && other.Type != metricThroughput && other.Times.Overlaps(found.observations[found.primary].Times) {
			found.addObservation(found.service, other)
		}
	}
	if drop := found.service.Spans.Drop; drop.isSignificant() && found.observations[found.primary].observer != found.service {
		found.addObservation(found.service, drop)
	}
}
