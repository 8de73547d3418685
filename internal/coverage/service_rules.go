package coverage

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// maxOverlap is the longest time for which an instance runs beside its successor.
const maxOverlap = 5 * time.Minute

// signalSet has one bit for each model.Signal.
type signalSet uint8

func (s signalSet) contains(signal model.Signal) bool { return s&(1<<signal) != 0 }

// judgedInstance is an instance while the rules that compare origins are applied.
type judgedInstance struct {
	*instance
	judgements            [model.SignalCount]*judgement // Of its origins without declarations.
	signals               signalSet
	firstTime, newestTime int64
	quietTime             time.Duration // The shortest of its origins.
	isOpen                bool          // One of its origins has not ended.
	// isScrapeOfInstance means that it is INSTANCE@SOURCE of an INSTANCE with signals of its own, and so no further process.
	isScrapeOfInstance bool
	// carriedAge is the time by which the oldest instance that it has carried without watermarks precedes firstTime.
	carriedAge int64
	// hostAge is the same for the oldest instance of the host that it carries with watermarks, which is hostHash.
	hostAge  int64
	hostHash shard.HostHash
	// hostFirstTime is the lowest firstTime of the instances with origins on its host. It is zero without origins.
	hostFirstTime                    int64
	replacement                      *judgedInstance // See matchRestarts and matchEndedInstances.
	isRestart, replacesEndedInstance bool
	// isContinued means that the instance is running, or a chain of successors without a pause leads to one that is.
	isContinued bool
	runDuration int64      // The longest in the chain of the instance and its successors.
	host        *hostState // Points to the hostStorage of one instance of the host, or is nil.
	hostStorage hostState
}

// judgementBuffers is the memory that judgeService reuses.
type judgementBuffers struct {
	signals    signalSet // Those that the service has sent.
	judgements [model.SignalCount][]judgement
	instances  []judgedInstance
	hosts      map[string]*hostState // Empty between calls.
}

var judgementBufferPool = sync.Pool{New: func() any { return &judgementBuffers{hosts: map[string]*hostState{}} }}

// release keeps the buffers of a large service, and the instances that they point to, from occupying the pool.
func (b *judgementBuffers) release() {
	const maxPooledInstanceCount = 16 << 10
	if cap(b.instances) <= maxPooledInstanceCount {
		judgementBufferPool.Put(b)
	}
}

// judgeService calls visit for each signal that service has sent, with the judgements of its origins. Those of one
// instance are adjacent. visit must not retain the slice.
func (v *partitionView) judgeService(service *serviceView, visit func(model.Signal, []judgement)) {
	buffers := judgementBufferPool.Get().(*judgementBuffers)
	defer buffers.release()
	v.judgeInstances(&v.clock, service, buffers)
	v.markOverdueOrigins(service, buffers.instances)
	for index := range buffers.instances {
		v.clock.awaitUnsentSignals(&buffers.instances[index], buffers)
	}
	for _, signal := range model.Signals {
		if (buffers.signals | service.forgottenSignals).contains(signal) || len(buffers.judgements[signal]) > 0 {
			visit(signal, buffers.judgements[signal])
		}
	}
}

// judgeInstances replaces the contents of buffers with the judgements of the instances of service under c.
func (v *partitionView) judgeInstances(c *epochClock, service *serviceView, buffers *judgementBuffers) {
	var signals signalSet
	capacity := len(service.instances)
	for _, member := range service.instances {
		capacity += len(member.declarations)
		for index := range member.declarations {
			if streamDeclaration := &member.declarations[index]; streamDeclaration.carriesService {
				signals |= 1 << streamDeclaration.signal
			}
		}
		for signal := range member.origins {
			if !member.origins[signal].IsZero() {
				signals |= 1 << signal
			}
		}
	}
	result := &buffers.judgements
	for signal := range result {
		result[signal] = slices.Grow(result[signal][:0], capacity) // The pointers to its elements stay valid.
	}
	buffers.signals, buffers.instances = signals, slices.Grow(buffers.instances[:0], len(service.instances))
	isRecording := c.Reported.isRecording(service)
	for _, member := range service.listInstances() {
		buffers.instances = append(buffers.instances, v.judgeInstance(c, member, isRecording, buffers))
	}
	v.endSpreadOrigins(c, service, buffers.instances)
	c.applyHosts(buffers)
	service.markScrapes(buffers.instances)
	if slices.ContainsFunc(buffers.instances, func(member judgedInstance) bool { return member.isOpen && member.hasStopped() }) {
		v.setCarriedAges(buffers.instances)
		setHostAges(buffers.instances)
		compareHostProcesses(buffers.instances)
		c.matchEndedInstances(buffers.instances)
	}
	if slices.ContainsFunc(buffers.instances, func(member judgedInstance) bool { return member.hasStopped() }) {
		c.applySuccessors(buffers.instances)
	}
}

// markOverdueOrigins sets stateLagging on the origins that are timely only because a silence clock has stopped. They do
// not become silent, because that permits their retirement while the store can be the cause.
func (v *partitionView) markOverdueOrigins(service *serviceView, judgedInstances []judgedInstance) {
	runningClock := v.clock
	for signal := range runningClock.Silence {
		runningClock.Silence[signal] = v.clock.Reported
	}
	if runningClock == v.clock {
		return
	}
	buffers := judgementBufferPool.Get().(*judgementBuffers)
	defer buffers.release()
	v.judgeInstances(&runningClock, service, buffers)
	for index := range judgedInstances {
		for signal, j := range judgedInstances[index].judgements {
			if j == nil || (j.state != stateCurrent && j.state != stateIdle) {
				continue
			}
			if state := buffers.instances[index].judgements[signal].state; state == stateLagging || state == stateSilent {
				j.state = stateLagging
			}
		}
	}
}

// awaitUnsentSignals treats each signal that member has never sent, but may send, as an origin that pauses. Those are
// the signals of its service, and logs, because a process can log nothing but errors. A source that declares watermarks
// names its signals by its streams, so logs are not assumed of it.
func (c *epochClock) awaitUnsentSignals(member *judgedInstance, buffers *judgementBuffers) {
	signals := buffers.signals
	if slices.ContainsFunc(member.judgements[:], func(j *judgement) bool { return j != nil && j.state < stateRetired }) {
		signals |= 1 << model.Logs
	} else if !member.isOpen {
		return
	}
	for _, signal := range model.Signals {
		if (signals &^ member.signals).contains(signal) {
			coveredTime := c.Silence[signal].Time - int64(LatenessBound)
			buffers.judgements[signal] = append(buffers.judgements[signal], judgement{
				instance: member.instance, coveredTime: coveredTime, newestTime: coveredTime, state: stateUnlisted,
			})
		}
	}
}

// judgeInstance appends a judgement for each origin of member to buffers.
func (v *partitionView) judgeInstance(
	c *epochClock, member *instance, isRecording bool, buffers *judgementBuffers,
) judgedInstance {
	result := &buffers.judgements
	instanceJudgement := judgedInstance{instance: member, firstTime: math.MaxInt64, quietTime: math.MaxInt64}
	add := func(signal model.Signal, j judgement, firstTime int64) *judgement {
		instanceJudgement.signals |= 1 << signal
		instanceJudgement.firstTime, instanceJudgement.newestTime = min(instanceJudgement.firstTime,
			firstTime), max(instanceJudgement.newestTime, j.newestTime)
		instanceJudgement.isOpen = instanceJudgement.isOpen || j.isOpen()
		j.instance = member
		result[signal] = append(result[signal], j)
		return &result[signal][len(result[signal])-1]
	}
	isDeclaring := slices.ContainsFunc(member.declarations, c.isActive)
	sessions := c.judgeAnonymousSessions(member)
	for index := range member.declarations {
		streamDeclaration := &member.declarations[index]
		j, signal := c.judgeDeclaration(streamDeclaration), streamDeclaration.signal
		if streamDeclaration.isAnonymous {
			j, sessions = sessions[0], sessions[1:]
		}
		j.isHostActive = isDeclaring
		if !buffers.signals.contains(signal) && j.state == stateCurrent {
			j.state = stateUnlisted
		}
		// A source has not ended with its old session, or with a stream that never had the service.
		if (buffers.signals.contains(signal) || signal == model.Logs) &&
			(j.state != stateRetired || (streamDeclaration.carriesService && !streamDeclaration.isSuperseded)) {
			add(signal, j, streamDeclaration.firstTime)
		}
	}
	isLive, firstDelivery := instanceJudgement.isOpen, progress.Tick(math.MaxInt32)
	for signal := range member.origins {
		if origin := &member.origins[signal]; !origin.IsZero() {
			firstDelivery = min(firstDelivery, origin.FirstDelivery)
			quietTime := c.Silence[signal].getQuietTime(origin)
			instanceJudgement.quietTime = min(instanceJudgement.quietTime, quietTime)
			isLive = isLive || (!origin.HasClosure() && !v.isSenderClosed(origin) && quietTime < LatenessBound)
		}
	}
	for index := range member.origins {
		origin, signal := &member.origins[index], model.Signal(index)
		if origin.IsZero() {
			continue
		}
		j := c.Silence[signal].judgeOrigin(signal, origin, isRecording)
		// The first deliveries of an instance, and the signals of a recording, have rules of their own.
		j.hasLateRecords = !isRecording && c.Silence[signal].isRemembered(origin.LateDelivery) &&
			origin.LateDelivery.Sub(firstDelivery) >= ReorderBound
		if !isLive && v.isSenderClosed(origin) {
			j.retire()
		}
		instanceJudgement.judgements[signal] = add(signal, j, origin.GetFirstTime())
	}
	return instanceJudgement
}

// isActive reports whether the stream of d is open, and has had a batch within LatenessBound.
func (c *epochClock) isActive(d declaration) bool {
	return !d.isClosed && c.Silence[d.signal].Tick.Sub(d.delivery) < LatenessBound
}

// isSenderClosed reports whether the only sender of origin has closed its stream since the last delivery.
func (v *partitionView) isSenderClosed(origin *progress.Progress) bool {
	tick, exists := v.closures.values[origin.Sender]
	return exists && origin.LastDelivery.Sub(tick) <= maxTickSkew
}

// getHost returns the name under which the instances of a service share their liveness.
func (i *instance) getHost() string { return cmp.Or(i.name[:i.hostLength], i.name) }

// hostState summarizes the origins of a service on one host.
type hostState struct {
	coveredTime int64 // The highest of any origin, without retirement.
	newestTime  int64 // Of any origin that does not end with staleness markers.
	staleTime   int64 // Of any origin that does.
	isLive      bool  // One of its origins is not silent and has not ended.
	isActive    bool  // It has had a delivery within LatenessBound.
	isDeclaring bool
}

func (h *hostState) add(j *judgement, isStale bool) {
	h.coveredTime = max(h.coveredTime, min(j.coveredTime, j.newestTime))
	h.isLive = h.isLive || j.state == stateCurrent || j.state == stateLagging || j.state == stateIdle
	if isStale {
		h.staleTime = max(h.staleTime, j.newestTime)
	} else {
		h.newestTime = max(h.newestTime, j.newestTime)
	}
}

// dependsOnHost reports whether an origin of the instance is not current, or has paused.
func (c *epochClock) dependsOnHost(member *judgedInstance) bool {
	for signal, j := range member.judgements {
		if j != nil && (j.state != stateCurrent || j.isIdle && c.Silence[signal].getAge(j.coveredTime) >= LatenessBound) {
			return true
		}
	}
	return false
}

// applyHosts lets an idle origin follow its host, and end with it.
func (c *epochClock) applyHosts(buffers *judgementBuffers) {
	judgedInstances, hosts := buffers.instances, buffers.hosts
	for index := range judgedInstances {
		if member := &judgedInstances[index]; c.dependsOnHost(member) {
			hosts[member.getHost()] = &member.hostStorage
		}
	}
	if len(hosts) == 0 {
		return
	}
	for index := range judgedInstances {
		member := &judgedInstances[index]
		member.host = hosts[member.getHost()]
		if member.host == nil {
			continue
		}
		member.host.isActive = member.host.isActive || member.quietTime < LatenessBound ||
			slices.ContainsFunc(member.declarations, c.isActive)
		for index := range member.declarations {
			member.host.isDeclaring = true
			member.host.add(new(c.judgeDeclaration(&member.declarations[index])), false)
		}
		for signal, j := range member.judgements {
			if j != nil {
				member.host.add(j, member.origins[signal].HasTargetEnded())
			}
		}
	}
	for index := range judgedInstances {
		if member := &judgedInstances[index]; member.host != nil {
			c.applyHost(member, member.host)
			delete(hosts, member.getHost()) // The time of clear follows the capacity, which a larger service has set.
		}
	}
}

func (c *epochClock) applyHost(member *judgedInstance, host *hostState) {
	// Another Prometheus can have the marker, so an INSTANCE@SOURCE ends with its host only if it was idle by then.
	if host.staleTime > host.newestTime &&
		(!member.isNamedScrape() || host.staleTime-member.newestTime >= int64(continuousLatenessBound)) {
		member.end(false)
		return
	}
	for signal, j := range member.judgements {
		if j == nil {
			continue
		}
		origin, now := &member.origins[signal], c.Silence[signal]
		j.isHostActive = host.isActive
		if origin.HasClosure() && host.isDeclaring {
			j.state, j.isDeclared = stateUnlisted, true
		}
		if j.state >= stateRetired || !j.isIdle {
			continue
		}
		j.coveredTime = max(j.coveredTime, min(host.coveredTime, now.Time-int64(LatenessBound)))
		if host.isLive && now.getQuietTime(origin) >= LatenessBound {
			j.state = stateIdle
		}
	}
}

func (i *judgedInstance) end(isReplaced bool) {
	i.isOpen = false
	for _, j := range i.judgements {
		if j != nil && j.state != stateUnlisted {
			j.isReplaced = isReplaced && j.state != stateRetired
			j.end(i.quietTime)
		}
	}
}

// hasStopped reports whether the instance has ended, or is overdue and delivers nothing.
func (i *judgedInstance) hasStopped() bool {
	isOverdue := false
	for _, j := range i.judgements {
		if j != nil && !j.isQuiet {
			return !i.isOpen
		}
		isOverdue = isOverdue || (j != nil && (j.state == stateLagging || j.state == stateSilent))
	}
	return isOverdue || !i.isOpen
}

func (i *judgedInstance) hasOriginInState(states ...originState) bool {
	return slices.ContainsFunc(i.judgements[:], func(j *judgement) bool { return j != nil && slices.Contains(states, j.state) })
}

// isRunning reports whether the instance is open, and is neither a silent process nor a quiet one for which the agent of
// its host can stand.
func (i *judgedInstance) isRunning() bool {
	if !i.isOpen || len(i.declarations) > 0 {
		return i.isOpen
	}
	return i.hasOriginInState(stateCurrent, stateLagging, stateIdle) &&
		(i.host == nil || !i.host.isDeclaring || i.quietTime < LatenessBound)
}

// getMaxOverlap returns the longest time for which the instance can have run beside its successor.
func (i *judgedInstance) getMaxOverlap() int64 {
	return min(int64(maxOverlap), (i.newestTime-i.firstTime)/2)
}

// canSucceed reports whether successor can be a replacement of former, with one of its signals.
func (c *epochClock) canSucceed(successor, former *judgedInstance) bool {
	if former.isOpen && (!successor.isContinued && successor.runDuration < former.getMaxOverlap() ||
		successor.replacesEndedInstance || successor.continuesOlderHost(former) ||
		successor.isOlderCarrier(former) || successor.isGatewayOfOtherHosts(former)) {
		return false
	}
	commonSignals := successor.signals & former.signals
	if successor.judgements[model.Metrics] != nil && former.judgements[model.Metrics] != nil &&
		c.haveDifferentTransports(&successor.origins[model.Metrics], &former.origins[model.Metrics]) {
		commonSignals &^= 1 << model.Metrics
	}
	return commonSignals != 0 && (!successor.isScrapeOfInstance || former.getSourceIndex() >= 0)
}

// haveDifferentTransports reports whether two metrics origins differ in their protocol, or only one is a scrape. One
// process can have both, under names that cannot be matched. Origins record neither before model.Version040, so the
// successors of that time remain.
func (c *epochClock) haveDifferentTransports(successor, former *progress.Progress) bool {
	if c.Version040Tick != 0 && max(former.LastDelivery, successor.FirstDelivery).Sub(c.Version040Tick) <= maxTickSkew {
		return false
	}
	return successor.IsRemoteWrite() != former.IsRemoteWrite() || successor.IsScrape() != former.IsScrape()
}

// findSuccessor returns the index in candidates, which are sorted by firstTime, of the replacement of former, or else of its
// latest successor. It returns -1 if former has not stopped, or has neither.
func (c *epochClock) findSuccessor(candidates []*judgedInstance, former *judgedInstance) int {
	if !former.hasStopped() {
		return -1
	}
	if former.replacement != nil && c.canSucceed(former.replacement, former) {
		start := sort.Search(len(candidates), func(index int) bool { return candidates[index].firstTime >= former.replacement.firstTime })
		if index := slices.Index(candidates[start:], former.replacement); index >= 0 {
			return start + index
		}
	}
	minFirstTime := former.newestTime - former.getMaxOverlap()
	for index := len(candidates) - 1; index >= 0 && candidates[index].firstTime > minFirstTime; index-- {
		if c.canSucceed(candidates[index], former) {
			return index
		}
	}
	return -1
}

// applySuccessors ends each stopped instance that has a successor of its own: one with a common signal that started
// toward the end of the instance or later, and has outlived it. A short-lived process that has ended succeeds no open one.
func (c *epochClock) applySuccessors(judgedInstances []judgedInstance) {
	members := make([]*judgedInstance, len(judgedInstances))
	for index := range judgedInstances {
		members[index] = &judgedInstances[index]
	}
	slices.SortFunc(members, func(a, b *judgedInstance) int {
		if a.newestTime != b.newestTime {
			return cmp.Compare(b.newestTime, a.newestTime)
		}
		return cmp.Compare(a.name, b.name)
	})
	var available []*judgedInstance // The preceding members that succeed none, by firstTime.
	for _, member := range members {
		member.isContinued, member.runDuration = member.isRunning(), member.newestTime-member.firstTime
		if index := c.findSuccessor(available, member); index >= 0 {
			successor := available[index]
			// After a longer pause, both can be runs of a job.
			member.isContinued = member.isContinued ||
				successor.isContinued && successor.firstTime-member.newestTime < int64(LatenessBound)
			member.runDuration = max(member.runDuration, successor.runDuration)
			member.end(member.isOpen)
			available = slices.Delete(available, index, index+1)
		}
		index, _ := slices.BinarySearchFunc(
			available,
			member.firstTime+1,
			func(other *judgedInstance, firstTime int64) int {
				return cmp.Compare(other.firstTime, firstTime)
			},
		)
		available = slices.Insert(available, index, member)
	}
}
