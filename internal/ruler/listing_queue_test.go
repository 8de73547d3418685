package ruler

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

// Each listing reserves its memory in four steps, between which it waits for an owner.
func TestBurstOfLargeListingsIsNotRefusedWhole(t *testing.T) {
	const requestCount, stepCount = 50, 4
	for _, isLarge := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			controller, queue := admission.NewController(admission.Options{MemoryBytes: 64 << 20}), newListingQueue()
			sizeBytes, expectedCount := int64(1<<10), int64(requestCount)
			if isLarge {
				sizeBytes, expectedCount = controller.GetRequestLimit(admission.Read), 5
			}
			var answerCount atomic.Int64
			sendRequest := func() {
				ctx, request := controller.Start(t.Context(), admission.Read, "tenant")
				defer request.Finish()
				if queue.runListing(ctx, "tenant", func() (_ int64, err error) {
					for step := 0; step < stepCount && err == nil; step++ {
						err = admission.ReserveResponse(ctx, sizeBytes/stepCount)
						time.Sleep(100 * time.Millisecond)
					}
					return sizeBytes, err
				}) == nil {
					answerCount.Add(1)
				}
			}
			sendRequest()
			answerCount.Store(0)
			var requests sync.WaitGroup
			for range requestCount {
				requests.Go(sendRequest)
			}
			if requests.Wait(); answerCount.Load() < expectedCount {
				t.Errorf("is_large=%t: answer_count=%d, expected at least %d", isLarge, answerCount.Load(), expectedCount)
			}
		})
	}
}
