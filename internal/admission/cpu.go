package admission

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"
)

// Run calls work while it holds a CPU slot. Work that can exceed a few milliseconds calls Yield, and passes its context
// to whatever blocks. Inside another Run, it calls work at once. It returns a panic or Abort of work as an error.
func Run(ctx context.Context, work func(ctx context.Context) error) (err error) {
	defer RecoverPanic(&err)
	parent := getScope(ctx)
	if err := parent.yield(ctx); err != nil {
		return err
	}
	if parent.request.controller == nil || parent.slot != nil || ctx.Value(unqueuedKey{}) != nil {
		return work(ctx)
	}
	wasHolder := setSlotHolder(true)
	defer setSlotHolder(wasHolder)
	if wasHolder { // A callback has captured a context from outside Run, and would wait for its own slot.
		return work(ctx)
	}
	slots, running := parent.request.controller.scheduler, *parent
	running.Context, running.slot = ctx, &slot{request: parent.request}
	defer slots.release(running.slot, true)
	if err := slots.acquire(ctx, running.slot); err != nil {
		return err
	}
	return work(&running)
}

// setSlotHolder records whether the calling goroutine holds a CPU slot, and returns the previous value. The flag of
// SetPanicOnFault is the only goroutine-local variable that Go lets a program read. Its own effect is harmless here,
// because Run recovers from panics.
func setSlotHolder(isHolder bool) (wasHolder bool) { return debug.SetPanicOnFault(isHolder) }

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
	if !s.pauseDeadline.IsZero() {
		if err := WaitUntilCaughtUp(ctx, time.Until(s.pauseDeadline)); err != nil {
			return err
		}
		if slots.getSliceAge(s.slot, slots.getTime()) < sliceDuration {
			return nil // The end of a pause has begun a new slice.
		}
	}
	return slots.acquire(ctx, s.slot)
}

// WithPauses returns ctx for work that can wait. During the next maxDelay, Yield blocks while the node is behind.
func WithPauses(ctx context.Context, maxDelay time.Duration) context.Context {
	pausingScope := *getScope(ctx)
	pausingScope.Context, pausingScope.pauseDeadline = ctx, time.Now().Add(maxDelay)
	return &pausingScope
}

type unqueuedKey struct{}

// WithoutQueueing returns ctx for work of a few milliseconds that a user waits for. Run then takes no CPU slot on this node,
// because the wait for one would be far longer than the work. It has no effect while the node is behind.
func WithoutQueueing(ctx context.Context) context.Context {
	if getScope(ctx).request.class != Investigation || GetLoad(ctx).IsBehind() {
		return ctx
	}
	return context.WithValue(ctx, unqueuedKey{}, true)
}

// Suspension is the result of Suspend.
type Suspension struct {
	ctx       context.Context
	slot      *slot
	wasHolder bool
}

// Suspend releases the CPU slot of ctx, if it has one, for a call that blocks: `defer admission.Suspend(ctx).Resume()`.
// RPC calls, object store requests, waits for a cache's computation and all waits of this package do so themselves.
func Suspend(ctx context.Context) Suspension {
	heldSlot := getScope(ctx).slot
	if heldSlot != nil {
		heldSlot.request.controller.scheduler.release(heldSlot, false)
	}
	return Suspension{ctx, heldSlot, heldSlot != nil && setSlotHolder(false)}
}

// Resume waits for the slot again, or until the context ends. The goroutine that called Suspend calls it.
func (s Suspension) Resume() {
	if s.slot != nil {
		setSlotHolder(s.wasHolder)
		s.slot.request.controller.scheduler.resume(s.ctx, s.slot)
	}
}

// GetContext returns a context for work during the suspension, in which Run acquires slots of its own.
func (s Suspension) GetContext() context.Context { return DetachSlot(s.ctx) }

// DetachSlot returns ctx without its CPU slot, for a goroutine that runs beside the holder.
func DetachSlot(ctx context.Context) context.Context {
	if getScope(ctx).slot == nil {
		return ctx
	}
	detachedScope := *getScope(ctx)
	detachedScope.Context, detachedScope.slot = ctx, nil
	return &detachedScope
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
