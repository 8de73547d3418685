package coverage

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// MeasuredSignals has the signals by how well their rate measures the traffic of an instance.
var MeasuredSignals = [model.SignalCount]model.Signal{model.Traces, model.Logs, model.Metrics}

// activity is the evidence that some origins, such as those of an instance or a host, give that they run. Its times are
// Unix nanoseconds, or zero without such an origin.
type activity struct {
	coveredTime int64 // The highest that any has reached by its records.
	liveTime    int64 // The last delivery of an open origin that is not overdue.
	runningTime int64 // The last delivery of an open origin with isDelivering.
	// signalTimes is liveTime for the origins that carry the service in each signal.
	signalTimes                        [model.SignalCount]int64
	hasDeclaration, hasOpenDeclaration bool
}

func (a *activity) addOrigin(status *originStatus, signal model.Signal, carriesService bool) {
	a.coveredTime = max(a.coveredTime, min(status.coveredTime, status.newestTime))
	if !status.isOpen() || status.isOverdue || status.endTime != 0 {
		return
	}
	a.liveTime = max(a.liveTime, status.activeTime)
	if status.isDelivering {
		a.runningTime = max(a.runningTime, status.activeTime)
	}
	if carriesService {
		a.signalTimes[signal] = max(a.signalTimes[signal], status.activeTime)
	}
}

func (a *activity) addActivity(other *activity) {
	a.coveredTime, a.liveTime = max(a.coveredTime, other.coveredTime), max(a.liveTime, other.liveTime)
	a.runningTime, a.hasDeclaration = max(a.runningTime, other.runningTime), a.hasDeclaration || other.hasDeclaration
	for signal := range a.signalTimes {
		a.signalTimes[signal] = max(a.signalTimes[signal], other.signalTimes[signal])
	}
}

// hasOutlived reports whether an origin that is not overdue has delivered well after status. The last batches of a process
// arrive together.
func (a *activity) hasOutlived(status *originStatus) bool {
	return a.liveTime > status.activeTime+int64(shard.MaxTimelyDelay)
}

// continuesSignal reports whether another origin has delivered signal since status did.
func (a *activity) continuesSignal(signal model.Signal, status *originStatus) bool {
	return a.signalTimes[signal] > status.activeTime+int64(shard.MaxTimelyDelay)
}

// hostState summarizes the origins of a service on one host.
type hostState struct {
	activity
	newestTime int64                    // Of any origin that does not end with staleness markers.
	staleTime  int64                    // Of any origin that does.
	scrapeTime int64                    // The last record that precedes such markers.
	stopTimes  [model.SignalCount]int64 // The highest stopTime of an unaccounted origin of each signal.
}

func (h *hostState) addInstance(member *instanceStatus) {
	h.addActivity(&member.activity)
	for index := range member.declarations {
		h.newestTime = max(h.newestTime, member.declarations[index].watermark)
	}
	for signal, status := range member.statuses {
		if status != nil && member.origins[signal].HasTargetEnded() {
			h.staleTime = max(h.staleTime, status.newestTime)
			h.scrapeTime = max(h.scrapeTime, member.origins[signal].GetPreviousRecordTime())
		} else if status != nil {
			h.newestTime = max(h.newestTime, status.newestTime)
		}
	}
}

// hasEndedInstance reports whether the staleness marker of a target on the host ends member. Another Prometheus can have
// the marker, so an INSTANCE@SOURCE ends with its host only if it was idle by then.
func (h *hostState) hasEndedInstance(member *instanceStatus) bool {
	isNamedScrape := member.signals == 1<<model.Metrics && strings.Contains(member.name[member.hostLength:], "@")
	return h.staleTime > h.newestTime && (!isNamedScrape || h.staleTime-member.newestTime >= int64(continuousLatenessBound))
}

// isMeasuredBy reports whether signal is the first of MeasuredSignals that among those that have stopped together on the host.
func (i *instanceStatus) isMeasuredBy(signal model.Signal) bool {
	stopTime := i.statuses[signal].stopTime
	return !slices.ContainsFunc(MeasuredSignals[:slices.Index(MeasuredSignals[:], signal)], func(other model.Signal) bool {
		return i.statuses[other] != nil && i.statuses[other].stopTime == stopTime ||
			i.statuses[other] == nil && time.Duration(i.host.stopTimes[other]-stopTime).Abs() < LatenessBound
	})
}

// getHost returns the name under which the instances of a service share their liveness.
func (i *instance) getHost() string { return cmp.Or(i.name[:i.hostLength], i.name) }

// dependsOnHost reports whether member has a fact that it has ended, or an origin that is not current or has paused.
func (c *epochClock) dependsOnHost(member *instanceStatus) bool {
	for signal, status := range member.statuses {
		if status == nil {
			continue
		}
		if status.state != stateCurrent || status.isIdle && c.Silence[signal].getAge(status.coveredTime) >= LatenessBound {
			return true
		}
	}
	return member.facts.endTime != 0 || member.facts.targetEndTime != 0
}

// applyHosts settles the state of each origin that its own records leave open.
func (c *epochClock) applyHosts(service *serviceStatus) {
	members, hosts := service.instances, service.hosts
	for index := range members {
		if member := &members[index]; c.dependsOnHost(member) {
			if member.host = hosts[member.getHost()]; member.host == nil {
				member.host = &member.hostStorage
				hosts[member.getHost()] = member.host
			}
		}
	}
	if len(hosts) == 0 {
		return
	}
	for index := range members {
		member := &members[index]
		if member.host == nil {
			member.host = hosts[member.getHost()]
		}
		if member.host != nil {
			member.host.addInstance(member)
		}
	}
	const minClearedHostCount = 256 // The time of clear follows the capacity, which a larger service can have set.
	if len(hosts) >= minClearedHostCount {
		clear(hosts)
	}
	for index := range members {
		if member := &members[index]; member.host != nil {
			c.applyHost(member)
			delete(hosts, member.getHost())
		}
	}
	for index := range members {
		for signal, status := range members[index].listOpenOrigins() {
			status.isMeasured = status.state == stateUnaccounted && members[index].isMeasuredBy(signal)
		}
	}
}

func (c *epochClock) applyHost(member *instanceStatus) {
	for signal, status := range member.statuses {
		if status != nil && member.origins[signal].HasClosure() && member.host.hasDeclaration {
			status.state, status.isDeclared = stateUnlisted, true
		}
	}
	for signal, status := range member.listOpenOrigins() {
		c.Silence[signal].advanceIdleOrigin(member, signal, status)
	}
	if endTime, ranThrough := member.findEnd(); endTime != 0 {
		member.applyEnd(c, endTime, ranThrough)
	} else {
		c.classifyOverdueOrigins(member)
	}
}

// hasStoppedEarly reports whether an origin of the instance is overdue, and stopped well before the others.
func (i *instanceStatus) hasStoppedEarly(status *originStatus) bool {
	return status.isOverdue && status.isContinuous && i.newestTime > status.expectedTime+int64(progress.ReorderBound)
}

// advanceIdleOrigin lets an origin that has paused cover as much as its host, up to LatenessBound ago. Only its own instance
// shows that a continuous one has nothing more to send, or a regular one whose signal another process of the host continues.
func (c clock) advanceIdleOrigin(member *instanceStatus, signal model.Signal, status *originStatus) {
	if !status.isIdle {
		return
	}
	evidence := member.activity
	if !status.isContinuous && (!status.isRegular || !member.host.continuesSignal(signal, status)) {
		factTime := member.facts.getRunningTime(c)
		evidence.addActivity(&member.host.activity)
		evidence.addActivity(&activity{coveredTime: factTime, liveTime: factTime})
	}
	status.coveredTime = max(status.coveredTime, min(evidence.coveredTime, c.Time-int64(LatenessBound)))
	if evidence.hasOutlived(status) && c.getAge(status.activeTime) >= LatenessBound {
		status.markIdle()
	}
}

// classifyOverdueOrigins makes the overdue origins of member lagging if it is known to run, and otherwise all its origins
// unaccounted.
func (c *epochClock) classifyOverdueOrigins(member *instanceStatus) {
	hasOverdueOrigin, isRunning := false, false
	for signal, status := range member.listOpenOrigins() {
		if status.isOverdue {
			hasOverdueOrigin, isRunning = true, isRunning || c.Silence[signal].isKnownToRun(member, signal, status)
		}
	}
	if hasOverdueOrigin && !isRunning {
		member.markUnaccounted()
		return
	}
	for _, status := range member.listOpenOrigins() {
		if status.isOverdue {
			status.state = stateLagging
		}
	}
}

// isKnownToRun reports whether member has run after the delivery that its overdue origin has missed. A host or a pod that
// runs shows that only unless another of its processes continues the signal, because that can be a restart.
func (c clock) isKnownToRun(member *instanceStatus, signal model.Signal, overdue *originStatus) bool {
	host, facts := member.host, &member.facts
	isHostRunning := host.runningTime > overdue.expectedTime && !host.continuesSignal(signal, overdue) &&
		c.getAge(overdue.activeTime) < continuousLatenessBound
	hasRunningFact := facts.getRunningTime(c) > overdue.expectedTime && !facts.group.continuesSignal(signal, overdue)
	return member.activity.runningTime > overdue.expectedTime || isHostRunning || hasRunningFact
}

// markUnaccounted sets stateUnaccounted on the open origins of the instance.
func (i *instanceStatus) markUnaccounted() {
	for signal, status := range i.listOpenOrigins() {
		status.state, status.stopTime = stateUnaccounted, i.newestTime
		if i.hasStoppedEarly(status) {
			status.stopTime = status.newestTime
		}
		i.host.stopTimes[signal] = max(i.host.stopTimes[signal], status.stopTime)
	}
}
