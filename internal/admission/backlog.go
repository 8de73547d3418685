package admission

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxBacklogDuration is the time within which a burst can drain without a refusal.
	maxBacklogDuration = time.Second
	// A backlog is backlogRequestsPerSlot waiting requests for each slot, and at least minBacklogRequestCount.
	backlogRequestsPerSlot, minBacklogRequestCount = 4, 16
	// slowBacklogRequestCount is the smaller backlog of requests that get little CPU time or memory.
	slowBacklogRequestCount = 4
	maxMemoryDelay          = 5 * time.Second
	maxStarvedTime          = 40 * time.Second
)

// CheckBacklog refuses a new request, with CodeRateLimited, if its class and tenant have a lasting backlog on this
// node.
func (r *Request) CheckBacklog() error {
	if r.controller == nil {
		return nil
	}
	s, memory := r.controller.scheduler, r.controller.memory.working[r.class]
	s.mutex.Lock()
	slotCount, slotDuration := s.classes[r.class].getBacklog(r.tenant)
	isPreempted := s.isPreemptedLocked(r.class)
	s.mutex.Unlock()
	memory.mutex.Lock()
	memoryCount, memoryDuration := memory.queue.getBacklog(r.tenant)
	memoryDelay := memory.queue.getStandingDelay(r.tenant)
	memory.mutex.Unlock()
	executingCount, executingDuration := r.controller.executingReads.getBacklog(r.tenant)
	waitingCount := slotCount + memoryCount
	switch {
	case waitingCount >= max(backlogRequestsPerSlot*int(s.sharedSlotCount), minBacklogRequestCount) &&
		max(slotDuration, memoryDuration) >= maxBacklogDuration:
	case memoryCount >= slowBacklogRequestCount && memoryDelay > maxMemoryDelay:
	// More than slowBacklogRequestCount reads would divide guaranteedCPUPercent until each of them timed out.
	case isPreempted && executingCount >= slowBacklogRequestCount && executingDuration >= maxBacklogDuration:
	default:
		return nil
	}
	return model.Errorf(model.CodeRateLimited, "tenant=%q has request_count=%d of class=%s waiting on a node",
		r.tenant, max(waitingCount, executingCount), r.class)
}

// starvationTimer measures for how long higher classes have had the slots during one ForEach of class Read.
type starvationTimer struct {
	request *Request

	mutex       sync.Mutex
	checkedAt   time.Time
	starvedTime time.Duration
}

// checkProgress refuses, with CodeRateLimited, a loop that has been starved for maxStarvedTime and has started less
// than half of its count indexes. It would hold memory and its client for minutes, and end in a timeout.
func (t *starvationTimer) checkProgress(index, count int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if elapsedTime := time.Since(t.checkedAt); elapsedTime >= time.Second {
		s := t.request.controller.scheduler
		s.mutex.Lock()
		if t.checkedAt = time.Now(); s.isPreemptedLocked(Read) {
			t.starvedTime += elapsedTime
		}
		s.mutex.Unlock()
	}
	if t.starvedTime < maxStarvedTime || 2*index >= count {
		return nil
	}
	return model.Errorf(model.CodeRateLimited,
		"a read of tenant=%q has reached step %d of %d, while higher classes had a node's processors for %s",
		t.request.tenant, index, count, t.starvedTime.Round(time.Second))
}

// executingReads has the requests of class Read that are inside ForEach. Unlike the queues, it includes those that wait
// for other nodes. Unlike all open requests, it excludes those that wait for their clients.
type executingReads struct {
	mutex    sync.Mutex
	requests map[*Request]executingRead
}

type executingRead struct {
	loopCount int
	startedAt time.Time
}

// addLoops records that request has started loopCount calls of ForEach or, if it is negative, ended them.
func (e *executingReads) addLoops(request *Request, loopCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	read, exists := e.requests[request]
	if !exists {
		read.startedAt = time.Now()
	}
	read.loopCount += loopCount
	if read.loopCount == 0 {
		delete(e.requests, request)
	} else {
		e.requests[request] = read
	}
}

// getBacklog returns the number of requests of tenant, and the time for which the oldest has been executing.
func (e *executingReads) getBacklog(tenant string) (requestCount int, duration time.Duration) {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for request, read := range e.requests {
		if request.tenant == tenant {
			requestCount, duration = requestCount+1, max(duration, now.Sub(read.startedAt))
		}
	}
	return requestCount, duration
}
