package rollup

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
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
	c.stores[0].logPartials = cache.New[partialsKey, *dividedPartials](1) // At the full load, it holds no two flushes.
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
	c.stores[0].flushReadAt.Store(new(time.Now().Add(-2 * fetchTimeout)))
	c.runOnAll((*Store).expireFlushPartials)
	if sizeBytes := c.stores[0].flushPartials.GetStatistics().SizeBytes; sizeBytes != 0 {
		t.Errorf("size_bytes=%d remain cached after the catch-up", sizeBytes)
	}
}

// A request starts between two cuts if its node has received only the first of two deliveries.
func TestRangeBetweenTheCutsOfAFlushIsSummarizedOnce(t *testing.T) {
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 1))
	store, opener := c.stores[0], &countingOpener{testCluster: c}
	store.parts = opener
	for range 6 {
		c.appendBatch(0, generateBatch(random, c.nowNanos))
	}
	c.sealEpoch()
	entries, rules := model.LogRange{After: 2, Through: 4}, selectPointRules(true)
	expected, _, err := store.buildMemtablePartials(t.Context(), entries, rules)
	c.requireSuccess(err)
	c.flushShard(0)
	flush := c.state.FindCoveragePart(0, 0)
	_, err = store.listFlushPartials(t.Context(), flush, flush.Log, rules)
	c.requireSuccess(err)
	for range 3 {
		partials, err := store.listFlushPartials(t.Context(), flush, entries, rules)
		c.requireSuccess(err)
		if len(partials) != 1 || len(partials[0].encoded) == 0 ||
			len(partials[0].encoded) > len(expected.partials[0].encoded) {
			t.Errorf("partial_count=%d, expected one of at most size_bytes=%d", len(partials), len(expected.partials[0].encoded))
		}
	}
	if openCount := opener.openCount.Load(); openCount != 2 {
		t.Errorf("open_count=%d, expected 2", openCount)
	}
}
