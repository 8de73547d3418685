package rollup

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestSaturatedIngestDoesNotStarvePartials(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestWhileStopped(time.Second)
	_, err := c.stores[0].getLogPartials(startSaturatedIngest(t), model.LogRange{Through: uint64(len(c.logs[0]))}, 0)
	c.requireSuccess(err)
}
