package rollup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSaturatedIngestDoesNotStarvePartials(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestWhileStopped(time.Second)
	controller := admission.NewController(admission.Options{ProcessorCount: 2})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	started := make(chan struct{}, 2)
	for _, tenant := range []string{"first", "second"} {
		senders.Go(func() {
			ctx, _ := controller.Start(ctx, admission.Ingest, tenant)
			_ = admission.Run(ctx, func(ctx context.Context) error {
				for started <- struct{}{}; admission.Yield(ctx) == nil; {
					time.Sleep(time.Millisecond)
				}
				return nil
			})
		})
		<-started
	}
	flushContext, _ := controller.Start(ctx, admission.Flush, "")
	_, err := c.stores[0].getLogPartials(flushContext, model.LogRange{Through: uint64(len(c.logs[0]))}, 0)
	c.requireSuccess(err)
}
