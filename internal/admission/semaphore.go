package admission

import (
	"context"
	"sync"
	"time"
)

// SemaphoreOptions configures a Semaphore.
type SemaphoreOptions struct {
	QueueLimits

	Capacity int64
	// GetTenantLimit, if set, returns the weight at which a tenant waits. It must not call the Semaphore.
	GetTenantLimit func(tenant string) int64
}

// Semaphore is a weighted semaphore that tenants, and the requests of each, share fairly.
type Semaphore struct {
	options SemaphoreOptions

	mutex sync.Mutex
	queue fairQueue
}

// NewSemaphore returns a Semaphore that nobody holds.
func NewSemaphore(options SemaphoreOptions) *Semaphore {
	return &Semaphore{options: options, queue: fairQueue{getTenantLimit: options.GetTenantLimit}}
}

// Acquire waits for weight, with the CPU slot of ctx suspended. A weight above the capacity is granted alone.
// The error is that of ctx, or CodeRateLimited.
func (s *Semaphore) Acquire(ctx context.Context, tenant string, weight int64) error {
	queuedWaiter, err := s.acquireOrEnqueue(ctx, tenant, weight)
	if queuedWaiter == nil {
		return err
	}
	defer Suspend(ctx).Resume()
	select {
	case <-queuedWaiter.granted:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-s.options.startTimeout():
		err = s.options.NewRefusal(tenant, s.options.Timeout)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.queue.remove(queuedWaiter) {
		return nil
	}
	s.grantLocked()
	return err
}

func (s *Semaphore) acquireOrEnqueue(
	ctx context.Context, tenant string, weight int64,
) (queuedWaiter *waiter, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue.waiterCount == 0 && s.hasCapacityLocked(weight) && s.queue.isBelowTenantLimit(tenant) {
		s.queue.addHeld(tenant, weight)
		return nil, nil
	}
	if err := s.options.checkStandingDelay(&s.queue, tenant); err != nil {
		return nil, err
	}
	queuedWaiter = &waiter{request: getScope(ctx).request, tenant: tenant, weight: weight}
	s.queue.push(queuedWaiter, false)
	s.grantLocked()
	return queuedWaiter, nil
}

// Release returns weight that tenant has acquired.
func (s *Semaphore) Release(tenant string, weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.addHeld(tenant, -weight)
	s.grantLocked()
}

// GetHeldWeight returns the weight that tenant holds.
func (s *Semaphore) GetHeldWeight(tenant string) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.getHeld(tenant)
}

// GetStandingDelay returns for how long the next waiter of tenant has waited, or 0 if it has none.
func (s *Semaphore) GetStandingDelay(tenant string) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.getStandingDelay(tenant)
}

func (s *Semaphore) hasCapacityLocked(weight int64) bool {
	return s.queue.held == 0 || weight <= s.options.Capacity-s.queue.held
}

func (s *Semaphore) grantLocked() {
	for next := s.queue.peek(); next != nil && s.hasCapacityLocked(next.weight); next = s.queue.peek() {
		s.queue.addHeld(next.tenant, next.weight)
		s.queue.pop(next)
	}
}
