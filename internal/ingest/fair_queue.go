package ingest

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxStandingDelay is the age of a tenant's oldest waiter above which new batches are refused without waiting.
	maxStandingDelay = 500 * time.Millisecond
	// queueTimeout bounds the wait for a slot. The memory budget bounds the length of the queue.
	queueTimeout = 2 * time.Second
)

// fairQueue limits concurrency. A free slot goes to the waiting tenant that holds the fewest, and no tenant holds all
// of them, so a tenant with little traffic does not wait behind the backlog of another.
type fairQueue struct {
	slotCount int
	// getLimit returns the number of slots that a tenant may hold. It is called with mutex held.
	getLimit func(tenant string) int

	mutex        sync.Mutex
	runningCount int
	grantCount   uint64
	tenants      map[string]*tenantQueue // Only those that hold or await a slot.
}

type tenantQueue struct {
	runningCount int
	lastGrant    uint64    // The value of grantCount, which rotates the slots among equal tenants.
	waiters      list.List // Of *waiter.
}

type waiter struct {
	queuedAt time.Time
	granted  chan struct{}
}

func newFairQueue(slotCount int, getLimit func(tenant string) int) *fairQueue {
	return &fairQueue{slotCount: slotCount, getLimit: getLimit, tenants: map[string]*tenantQueue{}}
}

func newOverloadError(tenant string, delay time.Duration) error {
	return model.Errorf(model.CodeRateLimited,
		"tenant=%q sends batches faster than they are committed: its queue has delay=%s", tenant, delay)
}

func (q *fairQueue) acquire(ctx context.Context, tenant string) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.tenants[tenant]
	if queue == nil {
		queue = &tenantQueue{}
		q.tenants[tenant] = queue
	}
	if oldest := queue.waiters.Front(); oldest != nil {
		if delay := time.Since(oldest.Value.(*waiter).queuedAt); delay > maxStandingDelay {
			return newOverloadError(tenant, delay.Round(time.Millisecond))
		}
	} else if q.runningCount < q.slotCount && queue.runningCount < q.getLimit(tenant) {
		q.grantLocked(queue)
		return nil
	}
	granted := make(chan struct{})
	element := queue.waiters.PushBack(&waiter{time.Now(), granted})

	q.mutex.Unlock()
	var err error
	select {
	case <-granted:
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(queueTimeout):
		err = newOverloadError(tenant, queueTimeout)
	}
	q.mutex.Lock()
	select {
	case <-granted:
		return nil
	default:
		queue.waiters.Remove(element)
		q.deleteIfIdleLocked(tenant)
		return err
	}
}

func (q *fairQueue) grantLocked(queue *tenantQueue) {
	q.runningCount++
	q.grantCount++
	queue.runningCount++
	queue.lastGrant = q.grantCount
}

func (q *fairQueue) deleteIfIdleLocked(tenant string) {
	if queue := q.tenants[tenant]; queue.runningCount == 0 && queue.waiters.Len() == 0 {
		delete(q.tenants, tenant)
	}
}

func (q *fairQueue) release(tenant string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runningCount--
	q.tenants[tenant].runningCount--
	q.deleteIfIdleLocked(tenant)
	for q.runningCount < q.slotCount {
		var next *tenantQueue
		for name, queue := range q.tenants {
			if queue.waiters.Len() > 0 && queue.runningCount < q.getLimit(name) && (next == nil || queue.precedes(next)) {
				next = queue
			}
		}
		if next == nil {
			return
		}
		q.grantLocked(next)
		close(next.waiters.Remove(next.waiters.Front()).(*waiter).granted)
	}
}

func (q *tenantQueue) precedes(other *tenantQueue) bool {
	return q.runningCount < other.runningCount || (q.runningCount == other.runningCount && q.lastGrant < other.lastGrant)
}
