package admission

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// Run calls work while it holds a CPU slot. Work that can exceed a few milliseconds calls Yield, and passes its context
// to whatever blocks. Inside another Run, it calls work at once. It returns a panic or Abort of work as an error.
func Run(ctx context.Context, work func(ctx context.Context) error) (err error) {
	defer RecoverPanic(&err)
	parent := getScope(ctx)
	if err := parent.yield(ctx); err != nil {
		return err
	}
	if parent.request.controller == nil || parent.slot != nil {
		return work(ctx)
	}
	slots := parent.request.controller.scheduler
	class := parent.request.class
	if class != Ingest && !parent.isSuspended && !slots.hasFreeSlot(class) && isInsideRun() {
		return work(ctx)
	}
	running := *parent
	running.Context, running.slot = ctx, &slot{request: parent.request}
	defer slots.release(running.slot, true)
	if err := slots.acquire(ctx, running.slot); err != nil {
		return err
	}
	return callInSlot(&running, work)
}

//go:noinline
func callInSlot(ctx context.Context, work func(context.Context) error) error { return work(ctx) }

// slotReturnAddress is on the stack of a goroutine during callInSlot.
var slotReturnAddress = func() uintptr {
	var addresses [1]uintptr
	_ = callInSlot(context.Background(), func(context.Context) error {
		runtime.Callers(2, addresses[:])
		return nil
	})
	return addresses[0]
}()

// isInsideRun detects a callback that has captured a context from outside Run, and would wait for its own slot to
// expire.
func isInsideRun() bool {
	var addresses [32]uintptr
	return slices.Contains(addresses[:runtime.Callers(3, addresses[:])], slotReturnAddress)
}

// Yield returns the error of ctx. Inside Run, once the time slice has ended, it first lets waiters take their turn.
// It costs about 50 ns otherwise. The caller must not hold a mutex.
func Yield(ctx context.Context) error { return getScope(ctx).yield(ctx) }

// YieldOrAbort is Yield for a callback that cannot return an error.
func YieldOrAbort(ctx context.Context) {
	if err := Yield(ctx); err != nil {
		Abort(err)
	}
}

func (s *scope) yield(ctx context.Context) error {
	if err := ctx.Err(); err != nil || s.slot == nil {
		return err
	}
	slots := s.slot.request.controller.scheduler
	if slots.getSliceAge(s.slot, slots.getTime()) < sliceDuration {
		return nil
	}
	return slots.acquire(ctx, s.slot)
}

// Suspension is the result of Suspend.
type Suspension struct {
	ctx  context.Context
	slot *slot
}

// Suspend releases the CPU slot of ctx, if it has one, for a call that blocks: `defer admission.Suspend(ctx).Resume()`.
// RPC calls, object store requests, waits for a cache's computation and all waits of this package do so themselves.
func Suspend(ctx context.Context) Suspension {
	held := getScope(ctx).slot
	if held != nil {
		held.request.controller.scheduler.release(held, false)
	}
	return Suspension{ctx, held}
}

// Resume waits for the slot again, or until the context ends.
func (s Suspension) Resume() {
	if s.slot != nil {
		s.slot.request.controller.scheduler.resume(s.ctx, s.slot)
	}
}

// GetContext returns a context for work during the suspension, in which Run acquires slots of its own.
func (s Suspension) GetContext() context.Context {
	if s.slot == nil {
		return s.ctx
	}
	detached := *getScope(s.ctx)
	detached.Context, detached.slot, detached.isSuspended = s.ctx, nil, true
	return &detached
}

// WaitForClose waits until done is closed, with the CPU slot of ctx suspended, or returns the error of ctx.
func WaitForClose(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	default:
	}
	defer Suspend(ctx).Resume()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetSlotCount returns the number of CPU slots that the request of ctx can hold at once.
func GetSlotCount(ctx context.Context) int {
	if controller := getScope(ctx).request.controller; controller != nil {
		return int(controller.scheduler.sharedSlotCount)
	}
	return runtime.GOMAXPROCS(0)
}

// CheckBacklog refuses a new request, with CodeRateLimited, if many others of its class and tenant have been waiting
// for CPU slots or working memory for maxBacklogDuration, or several have a block that has waited for maxMemoryDelay.
// A burst that drains sooner is never refused.
func (r *Request) CheckBacklog() error {
	const maxBacklogDuration, requestsPerSlot, minRequestCount = time.Second, 4, 16
	const maxMemoryDelay, minDelayedCount = 5 * time.Second, 4
	if r.controller == nil {
		return nil
	}
	s, memory := r.controller.scheduler, r.controller.memory.working[r.class]
	s.mutex.Lock()
	slotCount, slotDuration := s.classes[r.class].getBacklog(r.tenant)
	s.mutex.Unlock()
	memory.mutex.Lock()
	memoryCount, memoryDuration := memory.queue.getBacklog(r.tenant)
	isDelayed := memoryCount >= minDelayedCount && memory.queue.getStandingDelay(r.tenant) > maxMemoryDelay
	memory.mutex.Unlock()
	hasBacklog := slotCount+memoryCount >= max(requestsPerSlot*int(s.sharedSlotCount), minRequestCount) &&
		max(slotDuration, memoryDuration) >= maxBacklogDuration
	if !hasBacklog && !isDelayed {
		return nil
	}
	return model.Errorf(model.CodeRateLimited, "tenant=%q has request_count=%d of class=%s waiting on a node",
		r.tenant, slotCount+memoryCount, r.class)
}
