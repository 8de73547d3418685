package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkThatRunsAloneDoesNotWaitForAHolderInItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const poolBytes = 1 << 30
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		controller := NewController(Options{MemoryBytes: poolBytes})
		useMemory := func(ctx context.Context, request *Request, sizeBytes int64) {
			defer request.Finish()
			if err := UseMemory(ctx, sizeBytes, func(context.Context) error { return nil }); err != nil {
				t.Errorf("size_bytes=%d: %v", sizeBytes, err)
			}
		}
		rebuildContext, rebuild := controller.Start(ctx, Merge, "")
		if err := rebuild.Reserve(1 << 20); err != nil {
			t.Fatal(err)
		}
		var group sync.WaitGroup
		group.Go(func() {
			mergeContext, merge := controller.Start(ctx, Merge, "")
			useMemory(mergeContext, merge, poolBytes)
		})
		synctest.Wait()
		useMemory(rebuildContext, rebuild, 1)
		group.Wait()
	})
}

// Each chunk of a read holds working memory, and more of it within that, while the read reserves its whole limit.
func TestWorkingMemoryOfALoneReadLeavesItsLimitFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const poolBytes, chunkCount, chunkBytes, nestedBytes = 400 << 20, 32, 1500 << 10, 8 << 20
		ctx, request := NewController(Options{MemoryBytes: poolBytes}).Start(t.Context(), Read, "tenant")
		defer request.Finish()
		var group sync.WaitGroup
		defer group.Wait()
		for range chunkCount {
			group.Go(func() {
				if err := UseMemory(ctx, chunkBytes, func(ctx context.Context) error {
					time.Sleep(time.Millisecond)
					return UseMemory(ctx, nestedBytes, func(ctx context.Context) error { return Sleep(ctx, time.Second) })
				}); err != nil {
					t.Errorf("a chunk has error=%v", err)
				}
			})
		}
		time.Sleep(time.Second / 2)
		if err := request.Reserve(GetRequestLimit(ctx)); err != nil {
			t.Errorf("the reservation of the limit has error=%v", err)
		}
	})
}
