package query

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// scheduler limits the number of blocks that queries process at once, which leaves the other cores to ingest.
// Tenants take turns. The waiters of a tenant are served in order, and a task waits again for each block, so its
// tasks take turns too. The holder of a slot never waits for another slot.
type scheduler struct {
	slotCount int

	mutex     sync.Mutex
	freeCount int
	queues    []*tenantQueue // In turn order.
}

type tenantQueue struct {
	tenant  string
	waiters []chan struct{} // Not empty. A closed channel grants a slot.
}

func newScheduler(slotCount int) *scheduler {
	return &scheduler{slotCount: slotCount, freeCount: slotCount}
}

// run calls work while it holds a slot.
func (s *scheduler) run(ctx context.Context, tenant string, work func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if granted := s.enqueue(tenant); granted != nil {
		select {
		case <-granted:
		case <-ctx.Done():
			if !s.dequeue(granted) {
				s.release()
			}
			return ctx.Err()
		}
	}
	defer s.release()
	return work()
}

func (s *scheduler) hasWaiters() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queues) > 0
}

// enqueue returns nil if it took a free slot.
func (s *scheduler) enqueue(tenant string) chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount > 0 {
		s.freeCount--
		return nil
	}
	index := slices.IndexFunc(s.queues, func(queue *tenantQueue) bool { return queue.tenant == tenant })
	if index < 0 {
		index, s.queues = len(s.queues), append(s.queues, &tenantQueue{tenant: tenant})
	}
	granted := make(chan struct{})
	s.queues[index].waiters = append(s.queues[index].waiters, granted)
	return granted
}

// dequeue reports whether the waiter was still waiting.
func (s *scheduler) dequeue(granted chan struct{}) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for queueIndex, queue := range s.queues {
		if index := slices.Index(queue.waiters, granted); index >= 0 {
			if queue.waiters = slices.Delete(queue.waiters, index, index+1); len(queue.waiters) == 0 {
				s.queues = slices.Delete(s.queues, queueIndex, queueIndex+1)
			}
			return true
		}
	}
	return false
}

func (s *scheduler) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queues) == 0 {
		s.freeCount++
		return
	}
	queue := s.queues[0]
	close(queue.waiters[0])
	queue.waiters, s.queues = queue.waiters[1:], slices.Delete(s.queues, 0, 1)
	if len(queue.waiters) > 0 {
		s.queues = append(s.queues, queue)
	}
}

// RunScheduled calls work while it holds one of the slots that limit the CPU use of queries on this node.
// work must not call the Engine.
func (e *Engine) RunScheduled(ctx context.Context, tenant string, work func()) error {
	return e.scheduler.run(ctx, tenant, func() error {
		work()
		return nil
	})
}

// runEachScheduled calls work with each index in [0, count), in parallel and in scheduler slots. A slot is kept for up to
// maxTurnDuration, because a wait for each small item would make the whole as slow as count times the queue.
func (e *Engine) runEachScheduled(ctx context.Context, tenant string, count int, work func(index int) error) error {
	const maxTurnDuration = 5 * time.Millisecond
	var nextIndex atomic.Int64
	workerCount := min(count, e.scheduler.slotCount)
	return runInParallel(ctx, workerCount, workerCount, func(ctx context.Context, _ int) (err error) {
		for err == nil && nextIndex.Load() < int64(count) {
			err = e.scheduler.run(ctx, tenant, func() (err error) {
				for start := time.Now(); err == nil && time.Since(start) < maxTurnDuration; {
					index := int(nextIndex.Add(1) - 1)
					if index >= count {
						break
					}
					err = work(index)
				}
				return err
			})
		}
		return err
	})
}

// memoryPool limits the intermediate results of the queries on one node.
type memoryPool struct {
	limitBytes      int64
	queryLimitBytes int64
	usedBytes       atomic.Int64
}

// memoryAccount is the share of a memoryPool that one request or task holds.
type memoryAccount struct {
	pool      *memoryPool
	usedBytes atomic.Int64
}

func (p *memoryPool) newAccount() *memoryAccount { return &memoryAccount{pool: p} }

// reserve adds sizeBytes, which can be negative, to the account, also when it returns an error.
func (a *memoryAccount) reserve(sizeBytes int64) error {
	usedBytes, poolUsedBytes := a.usedBytes.Add(sizeBytes), a.pool.usedBytes.Add(sizeBytes)
	switch {
	case sizeBytes <= 0:
		return nil
	case usedBytes > a.pool.queryLimitBytes:
		return model.Errorf(model.CodeInvalidArgument,
			"the query needs more than query_memory_bytes=%d on one node: narrow its time range, filter, group_by or limit", a.pool.queryLimitBytes)
	case poolUsedBytes > a.pool.limitBytes && usedBytes > a.pool.limitBytes/smallQueryDivisor,
		poolUsedBytes > a.pool.limitBytes+a.pool.limitBytes/4:
		return model.Errorf(model.CodeRateLimited, "running queries use all of memory_bytes=%d on a node", a.pool.limitBytes)
	default:
		return nil
	}
}

// smallQueryDivisor defines a small query as a fraction of the pool. Small queries may exceed the pool by a quarter,
// so that another tenant's large queries cannot get them refused.
const smallQueryDivisor = 128

func (a *memoryAccount) releaseAll() { a.pool.usedBytes.Add(-a.usedBytes.Swap(0)) }

func (a *memoryAccount) release(sizeBytes int64) {
	a.usedBytes.Add(-sizeBytes)
	a.pool.usedBytes.Add(-sizeBytes)
}
