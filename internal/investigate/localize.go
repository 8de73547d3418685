package investigate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// The shares of a service's excess errors or time that decide who is responsible.
const (
	minContribution   = 0.25 // From which a call is followed.
	maxInherited      = 0.55 // Below which the service is responsible itself.
	minRemainderShare = 0.05 // Below which a change of the remainder can be an error of the subtraction.
	minCalleeShare    = 0.35 // Of a call's excess, from which the callee's entry explains it.
)

// unexplainedCall is a change of a call that its target does not show.
type unexplainedCall struct {
	*edge
	found           anomaly
	path            []*service
	triggerStrength float64
}

// localizer follows anomalies along the call graph to the suspects.
type localizer struct {
	*scope
	suspects []*suspect
	// victims has, for each service that inherits an anomaly, the first target that it inherits from.
	victims         map[*service]string
	unexplained     []unexplainedCall
	remaining       int     // The steps left in the walk from one anomaly, whose number of paths can be exponential.
	triggerStrength float64 // Of that anomaly.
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
	var suspects []*suspect
	for _, found := range l.suspects {
		if found.getStrength() >= s.getMinStrength() {
			suspects = append(suspects, found)
		} else {
			reason := fmt.Sprintf("among %d services so small a change occurs by chance", len(s.services))
			s.dismissed = append(s.dismissed, dismissal{found, reason})
		}
	}
	return suspects, l.victims
}

// getMinStrength returns the strength that a cause needs. The thresholds suit a few dozen services, and more of them have more
// series that reach one by chance. With normal tails the factor of the logarithm would be 2, but those of durations are heavier.
func (s *scope) getMinStrength() float64 {
	const usualServiceCount, tailFactor = 64, 3
	return math.Sqrt(1 + tailFactor*math.Log(max(1, float64(len(s.services))/usualServiceCount))/(aggregateZ*aggregateZ))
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
	blamed.triggerStrength = max(blamed.triggerStrength, l.triggerStrength)
}

// followService starts a walk from each significant anomaly of the requests and calls of member.
func (l *localizer) followService(member *service) {
	path := []*service{member}
	for _, changed := range [...]anomalyType{spanErrors, spanLatency} {
		l.remaining = maxWalkSteps
		if entry := member.entry.get(changed); entry.isSignificant() && (entry.getSignal() == model.Traces || len(member.edges)+len(member.callers) > 0) {
			l.triggerStrength = entry.Strength
			l.followEntry(changed, path)
		}
		if member.joined != nil {
			own := *member.joined.own.Entry.get(changed)
			if l.triggerStrength = own.Strength; own.isSignificant() && !l.followSilentCallee(own, path) {
				l.blame(member.Service, member, own, path)
			}
		}
		for _, outgoing := range member.edges {
			l.triggerStrength = max(outgoing.Changes.get(changed).Strength, outgoing.network.get(changed).Strength)
			if !outgoing.isDirect && l.triggerStrength >= significant {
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
	// The spans of the calls have not arrived, so a callee with a problem is the more probable origin.
	if entry.getSignal() == model.Metrics && inherited == 0 && !member.isCovered(model.Traces) {
		if source := l.findFaultyDependency(member, entry); source != "" {
			l.victims[member], isOwn = cmp.Or(l.victims[member], source), false
		}
	}
	if member.joined != nil && entry.getSignal() == model.Traces {
		own := member.joined.own.Entry.get(changed)
		isOwn = own.isSignificant() || (own.exists() && isOwn) || (inherited < minContribution && (changed == spanErrors || !member.isRetrying()))
	}
	if member.joined == nil && entry.getSignal() == model.Traces && !slices.ContainsFunc(member.edges, func(outgoing *edge) bool { return outgoing.isDirect }) {
		remainder := member.Spans.Remainder.get(changed)
		if !isOwn && remainder.isSignificant() && remainder.Current-remainder.Baseline >= minRemainderShare*(entry.Current-entry.Baseline) {
			isOwn, entry, inherited = true, *remainder, 0
		} else if isOwn && changed == spanErrors && !remainder.exists() && l.followChangedCallees(entry, path) {
			isOwn = false
		}
	}
	if isOwn && member.isSlowedByCalls(&entry) {
		if !l.followChangedCallees(entry, path) && entry.Strength < maxChanceStrength {
			l.dismissVictim(entry, path)
		}
		return
	}
	if !isOwn || l.followSilentCallee(entry, path) {
		return
	}
	entry.Strength *= 1 - min(inherited, maxInherited)
	// A weak rest beside a call that was followed is within the error of the shares.
	if inherited >= minContribution && !entry.isSignificant() && !member.showsOwnChange(changed) {
		return
	}
	l.blame(member.Service, member, entry, path)
}

// showsOwnChange reports whether the errors or the latency of the service changed after those of its calls are subtracted.
func (s *service) showsOwnChange(changed anomalyType) bool {
	return s.Spans.Remainder.get(changed).exists() || (s.joined != nil && s.joined.own.Entry.get(changed).exists())
}

// dismissVictim records that the latency of the last service of path is time in calls that changed only by chance.
func (l *localizer) dismissVictim(entry anomaly, path []*service) {
	member := path[len(path)-1]
	index := slices.IndexFunc(l.dismissed, func(found dismissal) bool { return found.service == member })
	if index < 0 {
		victim := &suspect{name: member.Service, service: member, observations: []observation{{entry, member}}, paths: map[*service][]*service{}}
		index, l.dismissed = len(l.dismissed), append(l.dismissed, dismissal{victim, "it spent that time in calls, none of which changed significantly"})
	}
	l.dismissed[index].addPath(path)
}

// isSlowedByCalls reports whether a weak rise of the latency of the requests is mostly time spent in calls, although no
// single call changed enough to be detected.
func (s *service) isSlowedByCalls(entry *anomaly) bool {
	if entry.Type != spanLatency || entry.IsExclusive || entry.Strength >= 2*significant || (s.joined != nil && s.joined.own.Entry.Latency.exists()) {
		return false
	}
	return len(s.Spans.Calls) > 0 && s.Spans.OwnLatencyExcess < (1-maxInherited)*entry.Excess && !s.Spans.Remainder.Latency.isSignificant() &&
		!slices.ContainsFunc(s.edges, func(outgoing *edge) bool { return outgoing.Amplification.exists() })
}

// isRetrying reports whether the service makes more calls to a target that fails, which takes time although no call is slower.
func (s *service) isRetrying() bool {
	return slices.ContainsFunc(s.edges, func(outgoing *edge) bool {
		return outgoing.Changes.Errors.isSignificant() &&
			(outgoing.Amplification.exists() || (outgoing.isDirect && outgoing.callee != nil && outgoing.callee.Spans.Surge.exists()))
	})
}

// mayHaveTimedOut reports whether the service's own errors started together with a much slower call, so that its requests
// can be exceeding their deadline.
func (s *service) mayHaveTimedOut(errors *anomaly) bool {
	const minSlowdown = 2
	return errors.Type == spanErrors && !errors.IsOutbound && s.entry.Latency.getRatio() >= minSlowdown && !s.hasOwnLatency() &&
		slices.ContainsFunc(s.edges, func(outgoing *edge) bool { return startsNear(&outgoing.Changes.Latency, errors) })
}

// followChangedCallees follows the callees whose requests account for a part of entry although the calls to them show no
// significant change, and reports whether there is one.
func (l *localizer) followChangedCallees(entry anomaly, path []*service) (isFound bool) {
	member := path[len(path)-1]
	for _, outgoing := range member.edges {
		callee := outgoing.callee
		if callee == nil || slices.Contains(path, callee) || l.remaining <= 0 {
			continue
		}
		if change := callee.entry.get(entry.Type); change.exists() && outgoing.Rates[current]*(change.Current-change.Baseline) >= minContribution*entry.Excess {
			l.remaining--
			l.victims[member], isFound = cmp.Or(l.victims[member], callee.Service), true
			l.followEntry(entry.Type, append(slices.Clip(path), callee))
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
		l.unexplained = append(l.unexplained, unexplainedCall{outgoing, *network, path, l.triggerStrength})
	} else if !isExplained && found.exists() {
		l.unexplained = append(l.unexplained, unexplainedCall{outgoing, found, path, l.triggerStrength})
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
		l.triggerStrength = made.triggerStrength
		l.blame(target, caller, made.found, made.path)
	}
}
