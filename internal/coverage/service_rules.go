package coverage

import (
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// signalSet has one bit for each model.Signal.
type signalSet uint8

func (s signalSet) contains(signal model.Signal) bool { return s&(1<<signal) != 0 }

// instanceStatus is an instance while its origins are classified.
type instanceStatus struct {
	*instance
	statuses    [model.SignalCount]*originStatus // Of its origins without declarations.
	signals     signalSet
	newestTime  int64         // The highest of its origins.
	quietTime   time.Duration // The shortest of its origins.
	activity    activity
	facts       instanceFacts
	host        *hostState // Points to the hostStorage of one instance of the host, or is nil.
	hostStorage hostState
}

// listOpenOrigins iterates over the origins without declarations that have not ended.
func (i *instanceStatus) listOpenOrigins() iter.Seq2[model.Signal, *originStatus] {
	return func(yield func(model.Signal, *originStatus) bool) {
		for signal, status := range i.statuses {
			if status != nil && status.isOpen() && !yield(model.Signal(signal), status) {
				return
			}
		}
	}
}

// serviceStatus is the classified origins of one service. Its memory is reused.
type serviceStatus struct {
	signals   signalSet // Those that the service has sent.
	statuses  [model.SignalCount][]originStatus
	instances []instanceStatus
	hosts     map[string]*hostState // Empty between calls.
}

var serviceStatusPool = sync.Pool{New: func() any { return &serviceStatus{hosts: map[string]*hostState{}} }}

// release must not be deferred, because a panic can leave entries in s.hosts. It keeps the buffers of a large service, and
// the instances that they point to, from occupying the pool.
func (s *serviceStatus) release() {
	const maxPooledInstanceCount = 16 << 10
	if cap(s.instances) <= maxPooledInstanceCount {
		serviceStatusPool.Put(s)
	}
}

// classifyService calls visit for each signal that service has sent, with the statuses of its origins. Those of one
// instance are adjacent. visit must not retain the slice.
func (v *partitionView) classifyService(service *serviceView, visit func(model.Signal, []originStatus)) {
	result := v.classifyInstances(&v.clock, service)
	v.markOverdueOrigins(service, result.instances)
	for index := range result.instances {
		v.clock.awaitUnsentSignals(&result.instances[index], result)
	}
	for _, signal := range model.Signals {
		if (result.signals | service.forgottenSignals).contains(signal) || len(result.statuses[signal]) > 0 {
			visit(signal, result.statuses[signal])
		}
	}
	result.release()
}

// classifyInstances classifies each origin of service under c: by its own records, then by its instance and host.
func (v *partitionView) classifyInstances(c *epochClock, service *serviceView) *serviceStatus {
	result, capacity := serviceStatusPool.Get().(*serviceStatus), len(service.instances)
	result.signals = 0
	for _, member := range service.instances {
		capacity += len(member.declarations)
		for index := range member.declarations {
			if streamDeclaration := &member.declarations[index]; streamDeclaration.carriesService {
				result.signals |= 1 << streamDeclaration.signal
			}
		}
		for signal := range member.origins {
			if !member.origins[signal].IsZero() {
				result.signals |= 1 << signal
			}
		}
	}
	for signal := range result.statuses {
		result.statuses[signal] = slices.Grow(result.statuses[signal][:0], capacity) // Pointers to elements stay valid.
	}
	result.instances = slices.Grow(result.instances[:0], len(service.instances))[:len(service.instances)]
	isRecording := c.Reported.isRecording(service)
	for index, member := range service.instances {
		status := &result.instances[index]
		*status = instanceStatus{instance: member, quietTime: math.MaxInt64}
		v.classifyDeclarations(c, status, result)
		v.classifyOrigins(c, status, isRecording, result)
	}
	if hasDeclarations := capacity > len(service.instances); hasDeclarations {
		c.endOriginsOfDeclaringSenders(result.instances)
	}
	v.attachFacts(result.instances)
	c.applyHosts(result)
	return result
}

func (s *serviceStatus) addOrigin(member *instanceStatus, signal model.Signal, status originStatus) *originStatus {
	member.signals |= 1 << signal
	status.instance = member.instance
	s.statuses[signal] = append(s.statuses[signal], status)
	return &s.statuses[signal][len(s.statuses[signal])-1]
}

// classifyDeclarations adds a status for each stream of member that declares watermarks to result.
func (v *partitionView) classifyDeclarations(c *epochClock, member *instanceStatus, result *serviceStatus) {
	var storage [2 * model.SignalCount]uint64
	deliveringSessions := storage[:0]
	for index := range member.declarations {
		if current := &member.declarations[index]; !current.isClosed && c.Reported.Tick.Sub(current.delivery) <= shard.MaxTimelyDelay {
			deliveringSessions = append(deliveringSessions, current.sessionHash)
		}
	}
	for index := range member.declarations {
		current := new(v.applyLaterFacts(member.declarations[index].applySuccessors(member.declarations), member.name))
		status, isSent := c.classifyDeclaration(current), result.signals.contains(current.signal)
		// Without X-Source-Id, another session of the host can be a restart of this process, or run beside it.
		if current.isAnonymous && status.isOverdue && len(deliveringSessions) > 0 &&
			!slices.Contains(deliveringSessions, current.sessionHash) {
			status.state = stateUnaccounted
		}
		if current.isSuperseded && current.endTime == 0 && status.isOverdue { // It has run beside its successors.
			status.state = stateUnaccounted
		}
		if status.state == stateUnaccounted {
			status.stopTime, status.isMeasured = status.newestTime, c.isMeasuredStream(member, current)
		}
		member.activity.addOrigin(&status, current.signal, current.carriesService)
		member.activity.hasDeclaration = true
		if !isSent && status.state == stateCurrent {
			status.state = stateUnlisted
		}
		// A source has not ended with its old session, or with a stream that never had the service.
		if status.isFinal() && (current.isSuperseded || !current.carriesService) {
			status.state = stateUnlisted
		}
		describesSource := !status.isFinal() || status.state != stateUnlisted || isSent && status.endTime != 0
		if (isSent || current.signal == model.Logs) && describesSource {
			result.addOrigin(member, current.signal, status)
			member.activity.hasOpenDeclaration = member.activity.hasOpenDeclaration || status.isOpen() && status.endTime == 0
		}
	}
}

// isMeasuredStream reports whether an unaccounted stream has the first of MeasuredSignals in which its session has
// carried the service and has stopped with it. Otherwise another stream measures their traffic.
func (c *epochClock) isMeasuredStream(member *instanceStatus, stream *declaration) bool {
	getRank := func(ranked *declaration) int {
		if !ranked.carriesService {
			return model.SignalCount + slices.Index(MeasuredSignals[:], ranked.signal)
		}
		return slices.Index(MeasuredSignals[:], ranked.signal)
	}
	return !slices.ContainsFunc(member.declarations, func(other declaration) bool {
		return other.sessionHash == stream.sessionHash && other.carriesService && getRank(&other) < getRank(stream) &&
			c.classifyDeclaration(&other).state < stateCurrent &&
			time.Duration(other.watermark-stream.watermark).Abs() < LatenessBound
	})
}

// classifyOrigins adds a status for each origin of member without declarations to result.
func (v *partitionView) classifyOrigins(c *epochClock, member *instanceStatus, isRecording bool, result *serviceStatus) {
	isLive, firstDelivery := member.activity.hasOpenDeclaration, progress.Tick(math.MaxInt32)
	for signal := range member.origins {
		if origin := &member.origins[signal]; !origin.IsZero() {
			firstDelivery = min(firstDelivery, origin.FirstDelivery)
			quietTime := c.Silence[signal].getQuietTime(origin)
			member.quietTime = min(member.quietTime, quietTime)
			isLive = isLive || (!origin.HasClosure() && !v.isSenderClosed(origin) && quietTime < LatenessBound)
		}
	}
	for index := range member.origins {
		origin, signal := &member.origins[index], model.Signal(index)
		if origin.IsZero() {
			continue
		}
		status := result.addOrigin(member, signal, c.Silence[signal].classifyOrigin(signal, origin, isRecording))
		// The first deliveries of an instance, and the signals of a recording, have rules of their own.
		status.hasLateRecords = !isRecording && c.Silence[signal].isRemembered(origin.LateDelivery) &&
			origin.LateDelivery.Sub(firstDelivery) >= progress.ReorderBound
		if !isLive && v.isSenderClosed(origin) {
			status.markClosed()
		}
		member.statuses[signal], member.newestTime = status, max(member.newestTime, status.newestTime)
		member.activity.addOrigin(status, signal, true)
	}
}

// isSenderClosed reports whether the only sender of origin has closed its stream since the last delivery.
func (v *partitionView) isSenderClosed(origin *progress.Progress) bool {
	tick, exists := v.closures.values[origin.Sender]
	return exists && origin.LastDelivery.Sub(tick) <= progress.MaxTickSkew
}

// endOriginsOfDeclaringSenders ends each origin whose only sender has since delivered its service with watermarks. The
// stream of that sender has not closed the origins of its spread batches.
func (c *epochClock) endOriginsOfDeclaringSenders(members []instanceStatus) {
	var senders map[progress.Sender]declaringSender
	for index := range members {
		member := &members[index]
		for signal, status := range member.listOpenOrigins() {
			origin := &member.origins[signal]
			quietTime := c.Silence[signal].getQuietTime(origin)
			if origin.Sender == 0 || quietTime <= shard.MaxTimelyDelay {
				continue
			}
			if senders == nil {
				senders = listDeclaringSenders(members)
			}
			// The anonymous batches of a host have its name as their source too, but are not those of its agent.
			if sender := senders[origin.Sender]; sender.delivery > origin.LastDelivery && sender.source != member.getHost() {
				status.applyEnd(originEnd{}, quietTime)
			}
		}
	}
}

// declaringSender is a source and signal that declares watermarks for a service.
type declaringSender struct {
	source   string
	delivery progress.Tick // The last, in any session.
}

func listDeclaringSenders(members []instanceStatus) map[progress.Sender]declaringSender {
	senders := map[progress.Sender]declaringSender{}
	for index := range members {
		source := members[index].name
		for _, current := range members[index].declarations {
			if current.carriesService {
				key := shard.GetSender(model.StreamKey{Source: source, Signal: current.signal})
				senders[key] = declaringSender{source, max(senders[key].delivery, current.delivery)}
			}
		}
	}
	return senders
}

// markOverdueOrigins sets stateLagging on the origins that are current only because a silence clock has stopped. They do
// not become unaccounted, because the store can be the cause.
func (v *partitionView) markOverdueOrigins(service *serviceView, members []instanceStatus) {
	runningClock := v.clock
	for signal := range runningClock.Silence {
		runningClock.Silence[signal] = v.clock.Reported
	}
	if runningClock == v.clock {
		return
	}
	running := v.classifyInstances(&runningClock, service)
	for index := range members {
		for signal, status := range members[index].listOpenOrigins() {
			if status.state == stateCurrent && running.instances[index].statuses[signal].state < stateCurrent {
				status.state = stateLagging
			}
		}
	}
	running.release()
}

// awaitUnsentSignals treats each signal that member has never sent, but may send, as an origin that pauses. Those are
// the signals of its service, and logs, because a process can log nothing but errors. A source that declares watermarks
// names its signals by its streams, so logs are not assumed of it.
func (c *epochClock) awaitUnsentSignals(member *instanceStatus, result *serviceStatus) {
	signals := result.signals
	if slices.ContainsFunc(member.statuses[:], func(status *originStatus) bool { return status != nil && !status.isFinal() }) {
		signals |= 1 << model.Logs
	} else if !member.activity.hasOpenDeclaration {
		return
	}
	for _, signal := range model.Signals {
		if (signals &^ member.signals).contains(signal) {
			coveredTime := c.Silence[signal].Time - int64(LatenessBound)
			result.addOrigin(member, signal, originStatus{coveredTime: coveredTime, newestTime: coveredTime, state: stateUnlisted})
		}
	}
}
