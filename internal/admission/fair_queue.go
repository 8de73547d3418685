package admission

import (
	"cmp"
	"container/list"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// fairQueue orders the waiters for one resource. The next one belongs to the tenant that holds the least, and the
// requests of a tenant take turns, however many goroutines each has. Its owner synchronizes it.
type fairQueue struct {
	getTenantLimit func(tenant string) int64 // Optional. A tenant that holds this much waits.

	tenants     map[string]*tenantQueue // Only those that hold or wait.
	held        int64
	waiterCount int
	grantCount  uint64
}

type tenantQueue struct {
	held      int64
	lastGrant uint64 // The value of fairQueue.grantCount, which rotates the grants among equal tenants.

	requests     map[turnKey]*requestQueue // Only those that wait.
	turns        list.List                 // Of *requestQueue, in turn order.
	waitingSince time.Time                 // Since when turns has not been empty.
	isOldestNext bool                      // See getNextGrant.
}

// turnKey is equal for the requests that share a turn. One of its fields is set.
type turnKey struct {
	origin  originID
	request *Request
}

func (r *Request) getTurnKey() turnKey {
	if r.origin != 0 {
		return turnKey{origin: r.origin}
	}
	return turnKey{request: r}
}

type requestQueue struct {
	origin  originID
	turn    *list.Element
	waiters list.List // Of *waiter.
}

type waiter struct {
	request *Request
	tenant  string
	weight  int64
	slot    *slot // Nil in a Semaphore.

	queuedAt time.Time
	element  *list.Element // Nil once the waiter has left the queue.
	granted  chan struct{} // Closed by pop.
}

// getNext returns nil if the tenant has no waiter.
func (q *tenantQueue) getNext() *waiter {
	if q == nil || q.turns.Len() == 0 {
		return nil
	}
	return q.turns.Front().Value.(*requestQueue).waiters.Front().Value.(*waiter)
}

// getNextGrant is getNext, but gives every second CPU slot to the oldest investigation. With equal turns alone, overload
// would let each large one use CPU time until its deadline, and none finish.
func (q *tenantQueue) getNextGrant() *waiter {
	next := q.getNext()
	if next == nil || !q.isOldestNext || next.slot == nil || next.request.origin == 0 {
		return next
	}
	oldest := q.turns.Front().Value.(*requestQueue)
	for turn := q.turns.Front(); turn != nil; turn = turn.Next() {
		if candidate := turn.Value.(*requestQueue); candidate.origin < oldest.origin {
			oldest = candidate
		}
	}
	return oldest.waiters.Front().Value.(*waiter)
}

func (q *fairQueue) getTenant(tenant string) *tenantQueue {
	queue := q.tenants[tenant]
	if queue == nil {
		if q.tenants == nil {
			q.tenants = map[string]*tenantQueue{}
		}
		queue = &tenantQueue{}
		q.tenants[tenant] = queue
	}
	return queue
}

func (q *fairQueue) getHeld(tenant string) int64 {
	if queue := q.tenants[tenant]; queue != nil {
		return queue.held
	}
	return 0
}

// getBacklog returns how many requests of tenant wait, and for how long at least one has.
func (q *fairQueue) getBacklog(tenant string) (requestCount int, duration time.Duration) {
	if queue := q.tenants[tenant]; queue.getNext() != nil {
		return queue.turns.Len(), time.Since(queue.waitingSince)
	}
	return 0, 0
}

// countWaitingRequests counts all calls of an investigation as one.
func (q *fairQueue) countWaitingRequests() (requestCount int) {
	for _, queue := range q.tenants {
		requestCount += queue.turns.Len()
	}
	return requestCount
}

func (q *fairQueue) getStandingDelay(tenant string) time.Duration {
	if next := q.tenants[tenant].getNext(); next != nil {
		return time.Since(next.queuedAt)
	}
	return 0
}

func (q *fairQueue) isBelowTenantLimit(tenant string) bool {
	return q.getTenantLimit == nil || q.getHeld(tenant) < q.getTenantLimit(tenant)
}

// addHeld records a grant or, with a negative weight, a release.
func (q *fairQueue) addHeld(tenant string, weight int64) {
	queue := q.getTenant(tenant)
	q.held += weight
	queue.held += weight
	if weight > 0 {
		q.grantCount++
		queue.lastGrant = q.grantCount
	} else if queue.held == 0 && queue.turns.Len() == 0 {
		delete(q.tenants, tenant)
	}
}

// push adds a waiter. Work that has started goes ahead of its request's other work, which has allocated nothing yet.
func (q *fairQueue) push(addedWaiter *waiter, hasStarted bool) {
	queue := q.getTenant(addedWaiter.tenant)
	q.waiterCount++
	addedWaiter.queuedAt, addedWaiter.granted = time.Now(), make(chan struct{})
	if queue.turns.Len() == 0 {
		queue.waitingSince = addedWaiter.queuedAt
	}
	request := queue.requests[addedWaiter.request.getTurnKey()]
	if request == nil {
		if queue.requests == nil {
			queue.requests = map[turnKey]*requestQueue{}
		}
		request = &requestQueue{origin: addedWaiter.request.origin}
		queue.requests[addedWaiter.request.getTurnKey()], request.turn = request, queue.turns.PushBack(request)
	}
	addedWaiter.element = request.waiters.PushBack(addedWaiter)
	if hasStarted {
		request.waiters.MoveToFront(addedWaiter.element)
	}
}

// peek returns the next waiter, or nil if every tenant that waits is at its limit.
func (q *fairQueue) peek() *waiter {
	if q.waiterCount == 0 {
		return nil
	}
	var next *tenantQueue
	for tenant, queue := range q.tenants {
		if queue.turns.Len() == 0 || !q.isBelowTenantLimit(tenant) {
			continue
		}
		if next == nil || cmp.Or(cmp.Compare(queue.held, next.held), cmp.Compare(queue.lastGrant, next.lastGrant)) < 0 {
			next = queue
		}
	}
	return next.getNextGrant()
}

// pop removes and wakes the result of peek.
func (q *fairQueue) pop(next *waiter) {
	queue := q.tenants[next.tenant]
	queue.isOldestNext = !queue.isOldestNext
	queue.turns.MoveToBack(queue.requests[next.request.getTurnKey()].turn)
	q.remove(next)
	close(next.granted)
}

// remove reports whether the waiter was still in the queue.
func (q *fairQueue) remove(removedWaiter *waiter) bool {
	if removedWaiter.element == nil {
		return false
	}
	queue := q.tenants[removedWaiter.tenant]
	request := queue.requests[removedWaiter.request.getTurnKey()]
	request.waiters.Remove(removedWaiter.element)
	removedWaiter.element = nil
	q.waiterCount--
	if request.waiters.Len() == 0 {
		queue.turns.Remove(request.turn)
		delete(queue.requests, removedWaiter.request.getTurnKey())
	}
	q.addHeld(removedWaiter.tenant, 0)
	return true
}

// QueueLimits bounds the waits in a queue. A zero duration is no limit.
type QueueLimits struct {
	Resource string // Names the resource in refusals.
	// MaxStandingDelay is the age of a tenant's next waiter above which new ones are refused without waiting.
	MaxStandingDelay time.Duration
	Timeout          time.Duration
}

func (l *QueueLimits) checkStandingDelay(q *fairQueue, tenant string) error {
	if delay := q.getStandingDelay(tenant); l.MaxStandingDelay > 0 && delay > l.MaxStandingDelay {
		return l.NewRefusal(tenant, delay)
	}
	return nil
}

// startTimeout returns nil, which never receives, if there is no timeout.
func (l *QueueLimits) startTimeout() <-chan time.Time {
	if l.Timeout == 0 {
		return nil
	}
	return time.After(l.Timeout)
}

// ErrQueueIsFull is in each result of NewRefusal.
var ErrQueueIsFull = model.Errorf(model.CodeRateLimited, "exceeds a node's capacity")

// NewRefusal returns the error for a waiter of tenant whose queue has delay.
func (l *QueueLimits) NewRefusal(tenant string, delay time.Duration) error {
	return fmt.Errorf("tenant=%q %w: its queue for %s has delay=%s", tenant, ErrQueueIsFull, l.Resource,
		delay.Round(time.Millisecond))
}
