package admission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// ForEach calls work with each index in [0, count), in ascending order from up to concurrency goroutines, which hold no
// CPU slot. The first error or panic cancels the others and is returned. A starved Read gets CodeRateLimited.
func ForEach(ctx context.Context, count, concurrency int, work func(ctx context.Context, index int) error) error {
	if request := getScope(ctx).request; request.class == Read && request.controller != nil {
		request.controller.executingReads.addLoops(request, 1)
		defer request.controller.executingReads.addLoops(request, -1)
		timer, uncheckedWork := &starvationTimer{request: request, checkedAt: time.Now()}, work
		work = func(ctx context.Context, index int) error {
			if err := timer.checkProgress(index, count); err != nil {
				return err
			}
			return uncheckedWork(ctx, index)
		}
	}
	suspension := Suspend(ctx)
	defer suspension.Resume()
	var nextIndex atomic.Int64
	return runWorkers(suspension.GetContext(), min(count, concurrency), func(ctx context.Context) error {
		return visitIndexes(ctx, &nextIndex, count, work)
	})
}

// RunEach is ForEach for computation: its goroutines hold CPU slots, and yield between indexes.
func RunEach(ctx context.Context, count int, work func(ctx context.Context, index int) error) error {
	if count > 1 {
		suspension := Suspend(ctx)
		defer suspension.Resume()
		ctx = suspension.GetContext()
	}
	var nextIndex atomic.Int64
	return runWorkers(ctx, min(count, GetSlotCount(ctx)), func(ctx context.Context) error {
		if nextIndex.Load() >= int64(count) {
			return nil
		}
		return Run(ctx, func(ctx context.Context) error { return visitIndexes(ctx, &nextIndex, count, work) })
	})
}

// CallAll is ForEach over different steps, all at once.
func CallAll(ctx context.Context, steps ...func(context.Context) error) error {
	return ForEach(ctx, len(steps), len(steps), func(ctx context.Context, index int) error { return steps[index](ctx) })
}

func runWorkers(ctx context.Context, workerCount int, work func(context.Context) error) (err error) {
	if workerCount <= 1 {
		defer RecoverPanic(&err)
		return work(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	for range workerCount {
		group.Go(func() error {
			growStack(0)
			return runWorkers(ctx, 1, work)
		})
	}
	return group.Wait()
}

// growStack gives a new goroutine a stack of 16 KiB in one step. Doubling it later would copy deep frames each time.
//
//go:noinline
func growStack(index int) byte {
	var frame [9 << 10]byte
	return frame[index]
}

func visitIndexes(
	ctx context.Context, nextIndex *atomic.Int64, count int, work func(context.Context, int) error,
) error {
	current := getScope(ctx)
	for nextIndex.Load() < int64(count) {
		if err := current.yield(ctx); err != nil {
			return err
		}
		if index := int(nextIndex.Add(1) - 1); index < count {
			if err := work(ctx, index); err != nil {
				return err
			}
		}
	}
	return nil
}
