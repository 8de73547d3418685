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
	// displacementDelay is the shorter time after which a higher class no longer waits for that slot. The interactive
	// classes get their first bulkSlotCount slots without any wait for the background ones.
	displacementDelay = 10 * time.Millisecond
	// A class preempts the lower ones while its saturatedUntil is minSaturationLead ahead, which takes twice that time
	// with all shared slots.
	minSaturationLead, maxSaturationLead = 250 * time.Millisecond, time.Second
	// maxGuaranteedCredit is the idle time for which a class accumulates its guaranteed share. The longer one covers a
	// burst of investigations.
	maxGuaranteedCredit, maxInteractiveCredit = 50 * time.Millisecond, 500 * time.Millisecond
	// On a node that is behind, a goroutine waits 25 to 100 ms in Go's run queues after each turn, so one slot would give an
	// interactive class a twentieth of a processor. Its guaranteed share can then use behindSlotsPerProcessor, and each turn
	// lasts behindTurnDuration, just below the 10 ms after which Go preempts it. maxBehindDebt limits their sum to that share.
	behindSlotsPerProcessor           = 2
	behindTurnDuration, maxBehindDebt = 8 * time.Millisecond, 100 * time.Millisecond
)

// IngestQueueLimits applies to each queue in which a batch waits.
var IngestQueueLimits = QueueLimits{
	Resource: "committing batches", MaxStandingDelay: 900 * time.Millisecond, Timeout: 2 * time.Second,
}

// scheduler grants the CPU slots. Go's scheduler has no priorities, and polls the network only every 10 ms unless a
// processor is idle. So all classes but Ingest share fewer slots than there are processors. Flush and Ingest wait only
// for each other, and displace the other classes at their next Yield.
type scheduler struct {
	processorCount  int64
	sharedSlotCount int64
	// bulkSlotCount limits Analysis, and Flush together with the background classes, so that their long computations
	// leave a shared slot to short ones. While isBehind, Flush can use all shared slots.
	bulkSlotCount int64
	isBehind      atomic.Bool
	origin        time.Time // Of the monotonic times below.

	rescheduledAtNanos atomic.Int64
	interactiveNanos   atomic.Int64 // The slot time of the interactive classes since their last reschedule.

	mutex           sync.Mutex
	classes         [classCount]classQueue
	holders         []*slot
	waiterCount     int
	isExpiryPending bool

	waitingInvestigations movingAverage // Sampled by GetLoad.
}

type classQueue struct {
	fairQueue

	guaranteedAt time.Duration // From when the class has had less than its guaranteed share.
	busyTime     time.Duration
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
		processorCount: max(processorCount, 2), sharedSlotCount: max(processorCount*3/4, 1),
		bulkSlotCount: max(processorCount/2, 1), origin: time.Now(),
	}
	// Decoding does not yield, so a tenant gets at most 3/4 of processorCount.
	s.classes[Ingest].getTenantLimit = func(string) int64 { return s.processorCount * 3 / 4 }
	return s
}

func (s *scheduler) getTime() time.Duration { return time.Since(s.origin) }

func (s *scheduler) getSliceAge(heldSlot *slot, now time.Duration) time.Duration {
	return now - time.Duration(heldSlot.sliceStartNanos.Load())
}

// GetIngestDelay returns for how long the next batch of tenant has waited for a CPU slot, or 0 if none waits.
func (c *Controller) GetIngestDelay(tenant string) time.Duration {
	if c == nil {
		return 0
	}
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	return c.scheduler.classes[Ingest].getStandingDelay(tenant)
}

// countSharedSlotsLocked returns the number of shared slots that class has to wait for, and how many of those are of
// Flush or a background class.
func (s *scheduler) countSharedSlotsLocked(class Class, now time.Duration) (count, bulkCount int64) {
	displacesBackground := class.isInteractive() && s.classes[Analysis].held+s.classes[Investigation].held < s.bulkSlotCount
	for _, heldSlot := range s.holders {
		owner := heldSlot.request.class
		if owner == Ingest || displacesBackground && owner.isBackground() ||
			ranks[owner] > ranks[class] && s.getSliceAge(heldSlot, now) >= displacementDelay {
			continue
		}
		if count++; owner == Flush || owner.isBackground() {
			bulkCount++
		}
	}
	return count, bulkCount
}

// isPreemptedLocked reports whether a higher class has been using most of the shared slots.
func (s *scheduler) isPreemptedLocked(class Class) bool {
	threshold := s.getTime() + minSaturationLead
	return slices.ContainsFunc(priorityOrder[:ranks[class]], func(higher Class) bool {
		return higher != Ingest && s.classes[higher].saturatedUntil > threshold
	})
}

func (s *scheduler) hasFreeSlotLocked(class Class, now time.Duration) bool {
	ingestCount, flushCount := s.classes[Ingest].held, s.classes[Flush].held
	if class == Ingest || class == Flush {
		return ingestCount+flushCount < s.processorCount &&
			(class == Ingest || flushCount < s.bulkSlotCount || flushCount < s.sharedSlotCount && s.isBehind.Load())
	}
	count, bulkCount := s.countSharedSlotsLocked(class, now)
	return count < min(s.sharedSlotCount, s.processorCount-ingestCount) &&
		(class != Analysis || s.classes[Analysis].held < s.bulkSlotCount) &&
		(!class.isBackground() || bulkCount < s.bulkSlotCount)
}

// isBelowGuaranteeLocked reports whether class gets a slot ahead of the higher classes. An interactive class gets it
// beside them, so that it does not depend on how often they yield.
func (s *scheduler) isBelowGuaranteeLocked(class Class, now time.Duration) bool {
	queue := &s.classes[class]
	if class.isInteractive() && s.isBehind.Load() {
		return now >= queue.guaranteedAt && queue.held < behindSlotsPerProcessor*s.processorCount
	}
	if now < queue.guaranteedAt || queue.held*100 >= policies[class].guaranteedCPUPercent*s.sharedSlotCount {
		return false
	}
	count, _ := s.countSharedSlotsLocked(class, now)
	return class.isInteractive() || count < s.sharedSlotCount
}

// acquire ends the slice of target, if it has one, and waits for its next. It returns at once if another goroutine
// that shares target has suspended it or waits for it.
func (s *scheduler) acquire(ctx context.Context, target *slot) error {
	var limits QueueLimits
	if (target.request.class == Ingest || target.request.isBatch) && target.request.tenant != "" { // The node's own work has no sender to refuse.
		limits = IngestQueueLimits
	}
	defer s.reschedule(target)
	queuedWaiter, err := s.acquireOrEnqueue(target, &limits)
	if queuedWaiter == nil {
		return err
	}
	select {
	case <-queuedWaiter.granted:
		if target.request.class.isInteractive() && s.isBehind.Load() { // The wait for a processor uses none of the guarantee.
			target.sliceStartNanos.Store(int64(s.getTime()))
		}
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-limits.startTimeout():
		err = limits.NewRefusal(queuedWaiter.tenant, limits.Timeout)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.classes[target.request.class].remove(queuedWaiter) {
		s.waiterCount--
		target.isQueued = false
	}
	return err
}

// reschedule lets the goroutines without a slot run. A slot passes from goroutine to goroutine ahead of the processor's
// run queue, which would otherwise wait for up to 10 ms. On a busy node the caller then waits for milliseconds itself, so
// the interactive classes do that once per sliceDuration of their work, and the wait is not part of the new slice.
func (s *scheduler) reschedule(target *slot) {
	switch class, now := target.request.class, int64(s.getTime()); {
	case class.isInteractive():
		turnDuration := sliceDuration
		if s.isBehind.Load() {
			turnDuration = behindTurnDuration
		}
		if s.interactiveNanos.Load() < int64(turnDuration) {
			return
		}
		s.interactiveNanos.Store(0)
	case ranks[class] > ranks[Upload] && now-s.rescheduledAtNanos.Load() >= minRescheduleNanos:
		s.rescheduledAtNanos.Store(now)
	default:
		return
	}
	startNanos := int64(s.getTime())
	runtime.Gosched()
	target.sliceStartNanos.Add(int64(s.getTime()) - startNanos)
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
	if percent := policies[target.request.class].guaranteedCPUPercent; percent > 0 {
		maxCredit, maxDebt := maxGuaranteedCredit, time.Duration(0)
		if target.request.class.isInteractive() {
			maxCredit = maxInteractiveCredit
			s.interactiveNanos.Add(int64(elapsedTime))
			if s.isBehind.Load() {
				maxDebt = maxBehindDebt
			}
		}
		// The upper bound keeps time that no other class needed from counting against the guarantee later.
		repayment := elapsedTime * 100 / time.Duration(percent*s.sharedSlotCount)
		queue.guaranteedAt = min(max(queue.guaranteedAt, now-elapsedTime-maxCredit), now+maxDebt) + repayment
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
	for _, class := range priorityOrder {
		if s.classes[class].waiterCount > 0 && s.isBelowGuaranteeLocked(class, now) {
			return s.classes[class].peek()
		}
	}
	for _, class := range priorityOrder {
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
