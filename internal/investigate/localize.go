package investigate

import (
	"cmp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
)

// The shares of a service's excess errors or time that decide who is responsible.
const (
	minContribution   = 0.25 // From which a call is followed.
	maxInherited      = 0.55 // Below which the service is responsible itself.
	minRemainderShare = 0.05 // Below which a change of the remainder can be an error of the subtraction.
	minCalleeShare    = 0.35 // Of a call's excess, from which the callee's entry explains it.
)

// observation is an anomaly and the service whose telemetry shows it.
type observation struct {
	anomaly
	observer *service
}

// suspect is a service or an uninstrumented dependency whose anomalies nothing deeper explains.
type suspect struct {
	name         string
	service      *service // Nil for an uninstrumented dependency.
	isTraffic    bool
	observations []observation
	// primary is the index of the observation that is explained. The others support it.
	primary int
	// paths has, for each service that inherits the anomaly, the services from there to the suspect.
	paths         map[*service][]*service
	windowSeconds float64
	// hasHealthyTarget is set if the suspect's calls to a target changed while those of its other callers did not.
	hasHealthyTarget bool
	// discount lowers the score of a suspect that can be an effect of another.
	discount float64
}

func (s *suspect) addObservation(observer *service, found anomaly) {
	index := slices.IndexFunc(s.observations, func(other observation) bool {
		return other.observer == observer && other.Type == found.Type && other.IsOutbound == found.IsOutbound
	})
	if index < 0 {
		s.observations = append(s.observations, observation{found, observer})
	} else {
		s.observations[index].keepStronger(found)
	}
}

// addPath records that each service on path inherits the suspect's anomaly.
func (s *suspect) addPath(path []*service) {
	for index, victim := range path {
		if victim != s.service && s.paths[victim] == nil {
			s.paths[victim] = slices.Clone(path[index:])
		}
	}
}

// findObservation returns the strongest of the suspect's own anomalies of one type.
func (s *suspect) findObservation(changed anomalyType) (strongest anomaly) {
	for _, seen := range s.observations {
		if seen.Type == changed && seen.observer == s.service {
			strongest.keepStronger(seen.anomaly)
		}
	}
	return strongest
}

// getScore combines the strongest anomaly, the agreement of the other types, and the reach of the fault.
func (s *suspect) getScore() float64 {
	const supportShare, victimBonus, maxVictims = 0.25, 0.1, 3
	var byType [anomalyTypeCount]float64
	for _, seen := range s.observations {
		// A change that lasts explains more of the window than a brief one.
		const lastingShare, lastingSeconds = 0.6, 180
		persistence := min(1, getSeconds(seen.Times)/min(lastingShare*s.windowSeconds, lastingSeconds))
		byType[seen.Type] = max(byType[seen.Type], seen.getScore()*(1+persistence)/2)
	}
	strongest := slices.Max(byType[:])
	score := strongest + min(supportShare*(sumFloats(byType[:])-strongest), strongest)
	return score * (1 + victimBonus*float64(min(len(s.paths), maxVictims))) * s.discount
}

// unexplainedCall is a change of a call that its target does not show.
type unexplainedCall struct {
	*edge
	found anomaly
	path  []*service
}

// localizer follows anomalies along the call graph to the suspects.
type localizer struct {
	*scope
	suspects []*suspect
	// victims has, for each service that inherits an anomaly, the first target that it inherits from.
	victims     map[*service]string
	unexplained []unexplainedCall
	remaining   int // The steps left in the walk from one anomaly, whose number of paths can be exponential.
}

const maxWalkSteps = 256

// localize returns the suspects in descending order of score, and the victims.
func (s *scope) localize() ([]*suspect, map[*service]string) {
	l := &localizer{scope: s, victims: map[*service]string{}}
	for _, member := range s.services {
		l.followService(member)
	}
	l.assignUnexplainedCalls()
	for _, member := range s.services {
		l.examineTraffic(member)
	}
	for _, member := range s.services {
		l.examineLogsAndMetrics(member)
	}
	for _, member := range s.services {
		l.examineAbsence(member)
	}
	for _, found := range l.suspects {
		l.addSupport(found)
	}
	slices.SortStableFunc(l.suspects, func(left, right *suspect) int { return cmp.Compare(right.getScore(), left.getScore()) })
	return l.suspects, l.victims
}

func (l *localizer) findSuspect(name string, isTraffic bool) *suspect {
	for _, found := range l.suspects {
		if found.name == name && found.isTraffic == isTraffic {
			return found
		}
	}
	return nil
}

// addSuspect returns the suspect with the given name, which it creates if necessary.
func (l *localizer) addSuspect(name string, isTraffic bool) *suspect {
	found := l.findSuspect(name, isTraffic)
	if found == nil {
		found = &suspect{name: name, service: l.byName[name], isTraffic: isTraffic, paths: map[*service][]*service{}, discount: 1, windowSeconds: getSeconds(l.windows.Current)}
		l.suspects = append(l.suspects, found)
	}
	return found
}

// blame adds an anomaly that observer shows to the named suspect. The anomaly explains a significant one, so it counts
// as significant.
func (l *localizer) blame(name string, observer *service, found anomaly, path []*service) {
	found.Strength = max(found.Strength, significant)
	blamed := l.addSuspect(name, false)
	blamed.addObservation(observer, found)
	blamed.addPath(path)
}

// followService starts a walk from each significant anomaly of the requests and calls of member.
func (l *localizer) followService(member *service) {
	path := []*service{member}
	for _, changed := range [...]anomalyType{spanErrors, spanLatency} {
		l.remaining = maxWalkSteps
		if entry := member.entry.get(changed); entry.isSignificant() && (entry.getSignal() == model.Traces || len(member.edges)+len(member.callers) > 0) {
			l.followEntry(changed, path)
		}
		if member.joined != nil {
			if own := *member.joined.own.Entry.get(changed); own.isSignificant() && !l.followSilentCallee(own, path) {
				l.blame(member.Service, member, own, path)
			}
		}
		for _, outgoing := range member.edges {
			if !outgoing.isDirect && (outgoing.Changes.get(changed).isSignificant() || outgoing.network.get(changed).isSignificant()) {
				l.followCall(outgoing, changed, path)
			}
		}
	}
}

// getShare returns the part of whole's excess that part accounts for. Metrics give no excess, so they count in full.
func getShare(part, whole *anomaly) float64 {
	overlap := getSeconds(part.Times.Intersect(whole.Times))
	if !part.exists() || overlap == 0 {
		return 0
	}
	if part.Excess == 0 || whole.Excess == 0 {
		return 1
	}
	// Onsets are estimates, so an overlap of half of the shorter interval counts as the same interval.
	return part.Excess / whole.Excess * min(1, 2*overlap/getSeconds(whole.Times))
}

// followEntry divides the errors or the latency of the last service of path between itself and its calls.
func (l *localizer) followEntry(changed anomalyType, path []*service) {
	member := path[len(path)-1]
	entry := *member.entry.get(changed)
	var inherited float64
	for _, outgoing := range member.edges {
		inherited += getShare(outgoing.Changes.get(changed), &entry)
	}
	for _, outgoing := range member.edges {
		if getShare(outgoing.Changes.get(changed), &entry) >= minContribution*max(min(inherited, 1), maxInherited) {
			l.followCall(outgoing, changed, path)
		}
	}
	isOwn := inherited < maxInherited
	if member.joined != nil && entry.getSignal() == model.Traces {
		own := member.joined.own.Entry.get(changed)
		isOwn = own.isSignificant() || (own.exists() && isOwn) || inherited < minContribution
	}
	if member.joined == nil && entry.getSignal() == model.Traces && !slices.ContainsFunc(member.edges, func(outgoing *edge) bool { return outgoing.isDirect }) {
		remainder := member.Spans.Remainder.get(changed)
		if !isOwn && remainder.isSignificant() && remainder.Current-remainder.Baseline >= minRemainderShare*(entry.Current-entry.Baseline) {
			isOwn, entry, inherited = true, *remainder, 0
		} else if isOwn && changed == spanErrors && !remainder.exists() && l.followFailingCallees(entry, path) {
			isOwn = false
		}
	}
	if !isOwn || l.followSilentCallee(entry, path) {
		return
	}
	entry.Strength *= 1 - min(inherited, maxInherited)
	l.blame(member.Service, member, entry, path)
}

// mayHaveTimedOut reports whether the service's own errors started together with a much slower call, so that its requests
// can be exceeding their deadline.
func (s *service) mayHaveTimedOut(errors *anomaly) bool {
	const minSlowdown = 2
	return errors.Type == spanErrors && !errors.IsOutbound && s.entry.Latency.getRatio() >= minSlowdown && !s.hasOwnLatency() &&
		slices.ContainsFunc(s.edges, func(outgoing *edge) bool { return startsNear(&outgoing.Changes.Latency, errors) })
}

// followFailingCallees follows the callees whose requests fail during entry although the calls to them show no
// significant change, and reports whether there is one.
func (l *localizer) followFailingCallees(entry anomaly, path []*service) (isFound bool) {
	member := path[len(path)-1]
	for _, outgoing := range member.edges {
		if callee := outgoing.callee; callee != nil && !slices.Contains(path, callee) && callee.entry.Errors.exists() && l.remaining > 0 &&
			outgoing.Rates[current]*(callee.entry.Errors.Current-callee.entry.Errors.Baseline) >= minContribution*entry.Excess {
			l.remaining--
			l.victims[member], isFound = cmp.Or(l.victims[member], callee.Service), true
			l.followEntry(spanErrors, append(slices.Clip(path), callee))
		}
	}
	return isFound
}

func startsNear(left, right *anomaly) bool {
	const tolerance = 30 * second
	return left.isSignificant() && max(left.Times.Start-right.Times.Start, right.Times.Start-left.Times.Start) <= tolerance
}

func (s *service) hasOwnLatency() bool {
	var inherited float64
	for _, outgoing := range s.edges {
		inherited += getShare(&outgoing.Changes.Latency, &s.entry.Latency)
	}
	return inherited < maxInherited || (s.joined != nil && s.joined.own.Entry.Latency.isSignificant())
}

// followSilentCallee handles a caller without outbound spans whose callee's spans are missing during entry, and reports
// whether there is one. A callee that stopped every signal is blamed. If only its traces lag, nobody is.
func (l *localizer) followSilentCallee(entry anomaly, path []*service) bool {
	member := path[len(path)-1]
	for _, outgoing := range member.edges {
		callee := outgoing.callee
		if !outgoing.isDirect || callee == nil || (!callee.Spans.Drop.isSignificant() && callee.isCovered(model.Traces)) {
			continue
		}
		hasOnlyLaggingTraces := !callee.isCovered(model.Traces) && callee.coverage[model.Metrics] == nil && callee.coverage[model.Logs] == nil
		if entry.Type == spanErrors && startsNear(&callee.Spans.Drop, &entry) && (callee.HasMetricsStopped || hasOnlyLaggingTraces) {
			l.victims[member] = cmp.Or(l.victims[member], callee.Service)
			l.blame(callee.Service, member, entry, path)
			return true
		}
		if callee.getCoveredThrough(model.Traces) < entry.Times.Start+getLength(entry.Times)/2 {
			return true
		}
	}
	return false
}

func (e *edge) getTargetName() string { return cmp.Or(e.Callee, e.Peer) }

// followCall finds who is responsible for the errors or the latency of outgoing.
func (l *localizer) followCall(outgoing *edge, changed anomalyType, path []*service) {
	callee, found := outgoing.callee, *outgoing.Changes.get(changed)
	if l.remaining--; l.remaining < 0 || slices.Contains(path, callee) {
		return
	}
	if outgoing.getTargetName() == "" {
		l.blame(outgoing.caller.Service, outgoing.caller, found, path)
		return
	}
	l.victims[outgoing.caller] = cmp.Or(l.victims[outgoing.caller], outgoing.getTargetName())
	isExplained := false
	if callee != nil {
		extended := append(slices.Clip(path), callee)
		switch {
		case getShare(callee.entry.get(changed), &found) >= minCalleeShare:
			l.followEntry(changed, extended)
			isExplained = true
		case changed == spanErrors && callee.entry.Latency.isSignificant():
			l.followEntry(spanLatency, extended)
			return
		default:
			// Other traffic can dilute the change in the callee's requests below detection, but not in its calls.
			for _, next := range callee.edges {
				if getShare(next.Changes.get(changed), &found) >= minCalleeShare {
					l.followCall(next, changed, extended)
					isExplained = true
				}
			}
		}
	}
	if network := outgoing.network.get(changed); network.isSignificant() && (!isExplained || changed == spanLatency) {
		l.unexplained = append(l.unexplained, unexplainedCall{outgoing, *network, path})
	} else if !isExplained && found.exists() {
		l.unexplained = append(l.unexplained, unexplainedCall{outgoing, found, path})
	}
}

// assignUnexplainedCalls blames the target of each unexplained call, unless the caller is the common factor: it has
// more affected neighbors than the target, or lacks a resource or was just released while the target serves others normally.
func (l *localizer) assignUnexplainedCalls() {
	neighbors := map[string][]string{}
	for _, made := range l.unexplained {
		insertSorted(neighbors, made.caller.Service, made.getTargetName())
		insertSorted(neighbors, made.getTargetName(), made.caller.Service)
	}
	for _, made := range l.unexplained {
		caller, target := made.caller, made.getTargetName()
		hasHealthyCaller := slices.ContainsFunc(l.services, func(other *service) bool {
			return other != caller && slices.ContainsFunc(other.edges, func(outgoing *edge) bool {
				return outgoing.getTargetName() == target && outgoing.Rates[current] >= made.Rates[current]/4 &&
					!outgoing.Changes.Errors.exists() && !outgoing.Changes.Latency.exists()
			})
		})
		lacksResource := slices.ContainsFunc(caller.Anomalies, func(found anomaly) bool {
			return found.isSignificant() && ((found.Type == resourceUsage && made.callee != nil) || (found.Type == concurrencyUsage && hasHealthyCaller))
		})
		isReleased := hasHealthyCaller && slices.ContainsFunc(caller.Rollouts, func(rolled rollout) bool { return rolled.coincidesWith(made.found.Times.Start, 0) })
		isTargetSilent := made.callee != nil && made.callee.Spans.Drop.isSignificant()
		if !isTargetSilent && (len(neighbors[caller.Service]) > len(neighbors[target]) || ((lacksResource || isReleased) && len(neighbors[target]) == 1)) {
			target = caller.Service
			l.addSuspect(target, false).hasHealthyTarget = hasHealthyCaller
		}
		l.blame(target, caller, made.found, made.path)
	}
}

// findSurge returns the increase of the request rate, from spans or else from metrics.
func (s *service) findSurge() anomaly {
	if s.hasSpans(baseline) && s.hasSpans(current) {
		return s.Spans.Surge
	}
	for _, found := range s.Anomalies {
		if found.Type == metricThroughput && !found.IsOutbound {
			return found
		}
	}
	return anomaly{}
}

// examineTraffic adds a suspect if additional requests or calls originate at member.
func (l *localizer) examineTraffic(member *service) {
	if slices.ContainsFunc(member.callers, func(incoming *edge) bool {
		surge := incoming.caller.findSurge()
		return surge.exists() || incoming.Amplification.exists()
	}) {
		return
	}
	if surge := member.findSurge(); surge.isSignificant() {
		l.addSuspect(member.Service, true).addObservation(member, surge)
		return
	}
	for _, outgoing := range member.edges {
		// One more call for each failed call is the reaction to a fault, not a fault.
		const retriesPerFailure = 1.2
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

// showsProblem reports whether the service has failures or latency during times, whatever their origin.
func (s *service) showsProblem(times model.TimeRange) bool {
	isProblem := func(found anomaly) bool {
		isConfirmed := found.Type != metricLatency || (s.needsMetricProfile() && (!found.IsOutbound || found.Peer != ""))
		return found.isSignificant() && found.Times.Overlaps(times) && isConfirmed && (found.getSignal() == model.Traces || found.Type.isPropagated())
	}
	return isProblem(s.entry.Errors) || isProblem(s.entry.Latency) || slices.ContainsFunc(s.Anomalies, isProblem)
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
		hasErrorFreeSpans := !member.needsMetricProfile() && !member.entry.Errors.exists() &&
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
		if found.isSignificant() && !found.IsOutbound && (found.Type == vanishedTemplate || (found.Type == metricOther && !member.Spans.Drop.exists())) {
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
