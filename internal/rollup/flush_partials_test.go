package rollup

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/part"
)

type countingOpener struct {
	*testCluster
	openCount atomic.Int64
}

func (o *countingOpener) OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
	o.openCount.Add(1)
	return o.testCluster.OpenPart(ctx, entry)
}

func TestLaggingReplicasDecodeAFlushOnce(t *testing.T) {
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 1))
	opener := &countingOpener{testCluster: c}
	c.stores[0].parts = opener
	for range 3 * catchUpStride {
		c.nowNanos += int64(time.Second)
		c.appendBatch(0, generateBatch(random, c.nowNanos))
		c.sealEpoch()
	}
	c.flushShard(0)
	c.runOnAll((*Store).followEpochs)
	if openCount := opener.openCount.Load(); openCount != 1 {
		t.Errorf("open_count=%d, expected 1", openCount)
	}
	c.verifyStoredReads()
}
