package admission

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sliceDuration is the time after which Yield offers a slot to the waiters.
	sliceDuration = 2 * time.Millisecond
	// minRescheduleNanos bounds the cost of runtime.Gosched for short work.
	minRescheduleNanos = 100_000
	// slotLease is the time without Yield after which waiters take a slot. Its holder continues without one.
	slotLease = 250 * time.Millisecond
	// displacementDelay is the shorter time after which a higher class no longer waits for that slot.
	displacementDelay = 10 * time.Millisecond
	// A class preempts the lower ones while its saturatedUntil is minSaturationLead ahead, which takes twice that time
	// with all shared slots.
	minSaturationLead, maxSaturationLead = 250 * time.Millisecond, time.Second
	// maxGuaranteedCredit is the idle time for which a class accumulates its guaranteed share.
	maxGuaranteedCredit = 50 * time.Millisecond
	// The guarantee of Merge at the highest urgency. With those of the other classes, it leaves a quarter to Flush. The
	// credit covers the waits for remote inputs.
	urgentMergePercent, urgentMergeCredit = 45, 500 * time.Millisecond
)

// IngestQueueLimits applies to each queue in which a batch waits.
var IngestQueueLimits = QueueLimits{
	Resource: "committing batches", MaxStandingDelay: 500 * time.Millisecond, Timeout: 2 * time.Second,
}

// scheduler grants the CPU slots. Go's scheduler has no priorities, and polls the network only every 10 ms unless a
// processor is idle. So the classes below Ingest share fewer slots than there are processors, and Ingest, which does
// not wait for them, also displaces them.
type scheduler struct {
	processorCount  int64
	sharedSlotCount int64
	origin          time.Time // Of the monotonic times below.

	rescheduledAtNanos atomic.Int64

	mutex           sync.Mutex
	classes         [classCount]classQueue
	holders         []*slot
	waiterCount     int
	isExpiryPending bool

	waitingInvestigations movingAverage // Sampled by GetLoad.
}

type classQueue struct {
	fairQueue

	guaranteedPercent int64         // See classPolicy and SetMergeUrgency.
	maxCredit         time.Duration // See maxGuaranteedCredit.
	guaranteedAt      time.Duration // From when the class has had less than its guaranteed share.
	busyTime          time.Duration
	load              loadAverage
	// saturatedUntil lies ahead while the class has recently used more than two thirds of the shared slots.
	saturatedUntil time.Duration
	expiredCount   int64
}

// slot is the state of one call of Run. The scheduler's mutex guards it.
type slot struct {
	request         *Request
	sliceStartNanos atomic.Int64 // Also read without the mutex.
	hasStarted      bool
	isHeld          bool
	isQueued        bool
	isEnded         bool
	suspendCount    int
}

func newScheduler(processorCount int64) *scheduler {
	s := &scheduler{
		processorCount: max(processorCount, 2), sharedSlotCount: max(processorCount*3/4, 1), origin: time.Now(),
	}
	// Decoding does not yield, so a tenant gets at most 3/4 of processorCount.
	s.classes[Ingest].getTenantLimit = func(string) int64 { return s.processorCount * 3 / 4 }
	for class, policy := range policies {
		s.classes[class].guaranteedPercent, s.classes[class].maxCredit = policy.guaranteedCPUPercent, maxGuaranteedCredit
	}
	return s
}

// SetMergeUrgency raises the guaranteed share of Merge on the node of ctx in proportion to urgency, which is from 0 to 1.
func SetMergeUrgency(ctx context.Context, urgency float64) {
	controller := getScope(ctx).request.controller
	if controller == nil {
		return
	}
	s, basePercent := controller.scheduler, policies[Merge].guaranteedCPUPercent
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.classes[Merge].guaranteedPercent = basePercent + int64(urgency*float64(urgentMergePercent-basePercent))
	s.classes[Merge].maxCredit = maxGuaranteedCredit + time.Duration(urgency*float64(urgentMergeCredit-maxGuaranteedCredit))
}

func (s *scheduler) getTime() time.Duration { return time.Since(s.origin) }

func (s *scheduler) getSliceAge(heldSlot *slot, now time.Duration) time.Duration {
	return now - time.Duration(heldSlot.sliceStartNanos.Load())
}

func (s *scheduler) hasWaiters(class Class) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.classes[class].waiterCount > 0
}

// countSharedSlotsLocked returns the number of shared slots that class has to wait for.
func (s *scheduler) countSharedSlotsLocked(class Class, now time.Duration) (count int64) {
	for _, heldSlot := range s.holders {
		owner := heldSlot.request.class
		if owner != Ingest && (owner <= class || s.getSliceAge(heldSlot, now) < displacementDelay) {
			count++
		}
	}
	return count
}

// isPreemptedLocked reports whether a higher class has been using most of the shared slots.
func (s *scheduler) isPreemptedLocked(class Class) bool {
	threshold := s.getTime() + minSaturationLead
	for higher := Flush; higher < class; higher++ {
		if s.classes[higher].saturatedUntil > threshold {
			return true
		}
	}
	return false
}

func (s *scheduler) hasFreeSlotLocked(class Class, now time.Duration) bool {
	freeCount := s.processorCount - s.classes[Ingest].held
	if class == Ingest {
		return freeCount > 0
	}
	return s.countSharedSlotsLocked(class, now) < min(s.sharedSlotCount, freeCount)
}

// acquire ends the slice of target, if it has one, and waits for its next. It returns at once if another goroutine
// that shares target has suspended it or waits for it.
func (s *scheduler) acquire(ctx context.Context, target *slot) error {
	var limits QueueLimits
	if target.request.class == Ingest && target.request.tenant != "" { // The node's own work has no sender to refuse.
		limits = IngestQueueLimits
	}
	// A slot passes from goroutine to goroutine ahead of the processor's run queue, which would wait up to 10 ms.
	now := int64(s.getTime())
	if target.request.class > Flush && now-s.rescheduledAtNanos.Load() >= minRescheduleNanos {
		s.rescheduledAtNanos.Store(now)
		defer runtime.Gosched()
	}
	queuedWaiter, err := s.acquireOrEnqueue(target, &limits)
	if queuedWaiter == nil {
		return err
	}
	select {
	case <-queuedWaiter.granted:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-limits.startTimeout():
		err = limits.newRefusal(queuedWaiter.tenant, limits.Timeout)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.classes[target.request.class].remove(queuedWaiter) {
		s.waiterCount--
		target.isQueued = false
	}
	return err
}

func (s *scheduler) acquireOrEnqueue(target *slot, limits *QueueLimits) (queuedWaiter *waiter, err error) {
	request, now := target.request, s.getTime()
	queue := &s.classes[request.class].fairQueue
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target.isEnded || target.isQueued || target.suspendCount > 0 {
		return nil, nil
	}
	if s.waiterCount == 0 {
		s.releaseLocked(target, now)
		if s.hasFreeSlotLocked(request.class, now) && queue.isBelowTenantLimit(request.tenant) {
			s.holdLocked(target, now)
			return nil, nil
		}
	}
	if err := limits.checkStandingDelay(queue, request.tenant); err != nil {
		return nil, err
	}
	queuedWaiter = &waiter{request: request, tenant: request.tenant, slot: target}
	// The push precedes the release, which would delete the tenant's position in the rotation.
	queue.push(queuedWaiter, target.hasStarted)
	target.isQueued = true
	s.waiterCount++
	s.releaseLocked(target, now)
	s.grantLocked(now)
	return queuedWaiter, nil
}

func (s *scheduler) holdLocked(target *slot, now time.Duration) {
	target.isHeld, target.hasStarted = true, true
	target.sliceStartNanos.Store(int64(now))
	s.holders = append(s.holders, target)
	s.classes[target.request.class].addHeld(target.request.tenant, 1)
}

func (s *scheduler) releaseLocked(target *slot, now time.Duration) {
	if !target.isHeld {
		return
	}
	target.isHeld = false
	index := slices.Index(s.holders, target)
	s.holders = slices.Delete(s.holders, index, index+1)
	queue, elapsedTime := &s.classes[target.request.class], max(s.getSliceAge(target, now), 0)
	queue.addHeld(target.request.tenant, -1)
	queue.busyTime += elapsedTime
	queue.saturatedUntil = min(max(queue.saturatedUntil, now)+3*elapsedTime/time.Duration(2*s.sharedSlotCount),
		now+maxSaturationLead)
	if percent := queue.guaranteedPercent; percent > 0 {
		// The upper bound keeps time that no other class needed from counting against the guarantee later.
		repayment := elapsedTime * 100 / time.Duration(percent*s.sharedSlotCount)
		queue.guaranteedAt = min(max(queue.guaranteedAt, now-elapsedTime-queue.maxCredit), now) + repayment
	}
}

// grantLocked gives the free slots to waiters.
func (s *scheduler) grantLocked(now time.Duration) {
	for s.waiterCount > 0 {
		next := s.selectWaiterLocked(now)
		if next == nil {
			if !s.isExpiryPending {
				s.isExpiryPending = true
				time.AfterFunc(displacementDelay, s.expireSlots)
			}
			return
		}
		s.waiterCount--
		next.slot.isQueued = false
		if !next.slot.isEnded && next.slot.suspendCount == 0 {
			s.holdLocked(next.slot, now)
		}
		s.classes[next.request.class].pop(next)
	}
}

func (s *scheduler) selectWaiterLocked(now time.Duration) *waiter {
	for class := range classCount {
		queue := &s.classes[class]
		if queue.waiterCount > 0 && now >= queue.guaranteedAt &&
			s.countSharedSlotsLocked(class, now) < s.sharedSlotCount &&
			queue.held*100 < queue.guaranteedPercent*s.sharedSlotCount {
			return queue.peek()
		}
	}
	for class := range classCount {
		if s.classes[class].waiterCount > 0 && s.hasFreeSlotLocked(class, now) {
			if next := s.classes[class].peek(); next != nil {
				return next
			}
		}
	}
	return nil
}

func (s *scheduler) expireSlots() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.getTime()
	for _, heldSlot := range slices.Clone(s.holders) {
		if s.getSliceAge(heldSlot, now) >= slotLease {
			s.classes[heldSlot.request.class].expiredCount++
			s.releaseLocked(heldSlot, now)
		}
	}
	s.isExpiryPending = false
	s.grantLocked(now)
}

// release gives up target until resume or, with isEnded, for good.
func (s *scheduler) release(target *slot, isEnded bool) {
	now := s.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.isEnded = target.isEnded || isEnded
	target.suspendCount++
	s.releaseLocked(target, now)
	s.grantLocked(now)
}

func (s *scheduler) resume(ctx context.Context, target *slot) {
	s.mutex.Lock()
	target.suspendCount--
	s.mutex.Unlock()
	if ctx.Err() != nil || s.acquire(ctx, target) != nil {
		target.sliceStartNanos.Add(-int64(sliceDuration)) // The next Yield acquires a slot or reports the error.
	}
}
