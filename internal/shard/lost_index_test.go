package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

// storeWithReversibleLoss has objects, of which the untimed ones are lost while isLost is set.
type storeWithReversibleLoss struct {
	FileStore
	objects     map[model.PartID][]byte
	isLost      *atomic.Bool
	areRowsLost bool
}

func (s storeWithReversibleLoss) IsLost(_ context.Context, entry *catalog.Part) bool {
	return s.isLost.Load() && s.objects[entry.ID] != nil && entry.Times.Start == batchindex.Untimed
}

func (s storeWithReversibleLoss) IsLostWithRows(ctx context.Context, entry *catalog.Part, _ catalog.Selector) bool {
	return s.areRowsLost && s.IsLost(ctx, entry)
}

func (s storeWithReversibleLoss) ReadFile(ctx context.Context, entry *catalog.Part) ([]byte, error) {
	if s.IsLost(ctx, entry) {
		return nil, model.Errorf(model.CodeNotFound, "part=%d has no object", entry.ID)
	}
	return s.objects[entry.ID], nil
}

// loseUntimedIndexes flushes, and loses the untimed files until isLost is cleared.
func (c *fakeCluster) loseUntimedIndexes(t *testing.T, areRowsLost bool) (isLost *atomic.Bool) {
	c.flushAndRelease(t)
	manager := c.leader.replica.manager
	store := storeWithReversibleLoss{manager.options.Store, map[model.PartID][]byte{}, &atomic.Bool{}, areRowsLost}
	for _, entry := range c.catalog.ListBatchIndexes(0, model.AllTime) {
		store.objects[entry.ID], _ = store.FileStore.ReadFile(t.Context(), entry)
	}
	c.moveIndexesToBucket(t)
	store.isLost.Store(true)
	manager.options.Store = store
	manager.setIndexDirectory("")
	return store.isLost
}

func TestIndexIsReadAgainOnceItsObjectReturns(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.mustSend(t, newUntimedTestBatch("first"))
	isLost := cluster.loseUntimedIndexes(t, true)
	cluster.mustSend(t, newUntimedTestBatch("during the loss"))
	isLost.Store(false)
	time.Sleep(time.Second) // The lookup of the lost object holds for at most that long.
	if !cluster.mustSend(t, newUntimedTestBatch("first")).IsDuplicate {
		t.Error("the retry is stored again")
	}
}

func TestLostUntimedIndexStopsNoNewStreamAndDoublesNoRetry(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.raiseVersion()
	numbered := []testBatch{newTestBatch(Metadata{Sequence: 1}, "a", time.Second), newTestBatch(Metadata{Sequence: 2}, "b", 2*time.Second)}
	for _, batch := range numbered {
		cluster.mustSend(t, batch)
	}
	cluster.spillStreams(t)
	cluster.loseUntimedIndexes(t, false)
	for index, batch := range numbered {
		if !cluster.mustSend(t, batch).IsDuplicate {
			t.Errorf("the retry of sequence=%d is stored again", index+1)
		}
	}
	withoutIdentity := newUntimedTestBatch("")
	for source, batch := range map[string]testBatch{
		"numbered": newTestBatch(Metadata{Sequence: 1}, "c", time.Second), "id": newTestBatch(Metadata{BatchID: "a"}, "d", time.Second),
		"empty": newTestBatch(Metadata{BatchID: "a"}, ""), "untimed": withoutIdentity,
	} {
		batch.Stream.Source = source
		if receipt, err := cluster.send(t, batch); err != nil || receipt.IsDuplicate {
			t.Errorf("source=%s: receipt=%+v error=%v, expected a stored batch", source, receipt, err)
		}
	}
}
