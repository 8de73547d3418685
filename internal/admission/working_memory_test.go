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
