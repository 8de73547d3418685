package coverage

import (
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/semconv"
)

// podList is an immutable list of the pods of one workload that have a progress.FactRunning, in any order.
type podList struct {
	pod  instance // It has only a name.
	next *podList
}

// addRunningPod adds the name of a new progress.FactRunning to a view that no reader has yet, if it is that of a pod.
func (v *partitionView) addRunningPod(name []byte) {
	if workload := string(semconv.GetPodWorkload(name)); len(workload) < len(name) {
		v.runningPods.set(workload, &podList{instance{name: string(name), hostLength: len(name)}, v.runningPods.values[workload]})
	}
}

// awaitRunningPods adds a status for each pod of the workload of service that is stated to run, and has never delivered. It
// lags in the signals that the other stated pods send without a pause. Without such a pod, the names of the facts need not
// be those of the instances.
func (v *partitionView) awaitRunningPods(service *serviceView, result *serviceStatus) {
	pods := v.runningPods.values[service.name]
	if pods == nil {
		return
	}
	hasDelivered := map[uint64]bool{}
	for element := pods; element != nil; element = element.next {
		hasDelivered[xxh3.HashString(element.pod.name)] = false
	}
	var sentSignals, continuousSignals signalSet
	for index := range result.instances {
		member := &result.instances[index]
		for key := range member.listNameHashes() {
			if _, isStated := hasDelivered[key]; isStated {
				hasDelivered[key] = true
				sentSignals, continuousSignals = sentSignals|member.signals, continuousSignals|member.getContinuousSignals()
			}
		}
	}
	for element := pods; element != nil; element = element.next {
		key := xxh3.HashString(element.pod.name)
		for _, signal := range model.Signals {
			if hasDelivered[key] || !(sentSignals & result.signals).contains(signal) {
				continue
			}
			status := v.clock.Silence[signal].classifyRunningPod(v.getFacts(key, 0), continuousSignals.contains(signal))
			status.instance = &element.pod
			result.statuses[signal] = append(result.statuses[signal], status)
		}
	}
}

// getContinuousSignals returns the signals in which the instance declares watermarks, or has never paused.
func (i *instanceStatus) getContinuousSignals() (signals signalSet) {
	for signal, status := range i.statuses {
		if status != nil && status.isContinuous {
			signals |= 1 << signal
		}
	}
	for index := range i.declarations {
		signals |= 1 << i.declarations[index].signal
	}
	return signals
}

// classifyRunningPod classifies one signal of a pod without records. isExpected means that it cannot be idle.
func (c clock) classifyRunningPod(facts nameFacts, isExpected bool) originStatus {
	startTime, boundTime := facts.firstTimes[progress.FactRunning], c.Time-int64(LatenessBound)
	endTime := max(facts.times[progress.FactEnded], facts.times[progress.FactObservedEnded])
	hasEnded := endTime >= facts.times[progress.FactRunning]
	status := originStatus{coveredTime: startTime, newestTime: startTime, state: stateUnlisted}
	// Later on, a spill can have removed the origins of an ended pod before its facts.
	hasBacklog := isExpected && endTime > startTime+int64(LatenessBound) && c.getAge(endTime) < continuousLatenessBound
	switch {
	case hasEnded && hasBacklog:
		status.state, status.stopTime, status.endTime = stateUnaccounted, startTime, endTime
	case hasEnded && endTime <= boundTime:
		status.markClosed()
		status.state = stateUnlisted
	case !hasEnded && isExpected && startTime < boundTime:
		status.state = stateLagging
	default:
		status.coveredTime = max(startTime, boundTime)
	}
	return status
}
