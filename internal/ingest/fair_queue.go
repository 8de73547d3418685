package ingest

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// queueTimeout bounds the wait for a processor. The memory budget bounds the length of the queue.
const queueTimeout = 2 * time.Second

// fairQueue limits the number of concurrent decodings. A free slot goes to the waiting tenant that holds the fewest,
// and no tenant holds all of them, so a tenant with little traffic does not wait behind the backlog of another.
type fairQueue struct {
	slotCount, maxSlotsPerTenant int

	mutex        sync.Mutex
	runningCount int
	grantCount   uint64
	tenants      map[string]*tenantQueue // Only those that hold or await a slot.
}

type tenantQueue struct {
	runningCount int
	lastGrant    uint64    // The value of grantCount, which rotates the slots among equal tenants.
	waiters      list.List // Of chan struct{}, each of which closes when it has a slot.
}

func newFairQueue(slotCount int) *fairQueue {
	return &fairQueue{slotCount: slotCount, maxSlotsPerTenant: max(1, slotCount*3/4), tenants: map[string]*tenantQueue{}}
}

func (q *fairQueue) acquire(ctx context.Context, tenant string) error {
	q.mutex.Lock()
	queue := q.tenants[tenant]
	if queue == nil {
		queue = &tenantQueue{}
		q.tenants[tenant] = queue
	}
	if q.runningCount < q.slotCount && queue.runningCount < q.maxSlotsPerTenant {
		q.grantLocked(queue)
		q.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	waiter := queue.waiters.PushBack(granted)
	q.mutex.Unlock()

	var err error
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(queueTimeout):
		err = model.Errorf(model.CodeRateLimited, "tenant=%q exceeds its share of the node's processors: the batch waited for %s", tenant, queueTimeout)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-granted:
		return nil
	default:
		queue.waiters.Remove(waiter)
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
	var next *tenantQueue
	for _, queue := range q.tenants {
		if queue.waiters.Len() > 0 && queue.runningCount < q.maxSlotsPerTenant && (next == nil || queue.precedes(next)) {
			next = queue
		}
	}
	if next != nil {
		q.grantLocked(next)
		close(next.waiters.Remove(next.waiters.Front()).(chan struct{}))
	}
}

func (q *tenantQueue) precedes(other *tenantQueue) bool {
	return q.runningCount < other.runningCount || (q.runningCount == other.runningCount && q.lastGrant < other.lastGrant)
}
