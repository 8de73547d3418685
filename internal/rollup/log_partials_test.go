package rollup

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestSaturatedIngestDoesNotStarvePartials(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestWhileStopped(time.Second)
	ctx, store := startSaturatedIngest(t), c.stores[0]
	store.PrepareCuts(ctx, []model.LogRange{{Through: uint64(len(c.logs[0]))}})
	c.requireSuccess(ctx.Err())
	c.requireSuccess(store.followEpochs(ctx))
}
