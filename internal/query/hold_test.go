package query

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

var _ dispatch.LayoutHolder = (*control.Client)(nil)

// TestReadInFlightOutlastsMerges flushes, merges and collects garbage between the plan of a read and its execution.
func TestReadInFlightOutlastsMerges(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var once sync.Once
		var holdCount atomic.Int64
		c := newTestCluster(t, random, Options{})
		c.holdLayout = func(layout catalog.Layout) func() {
			once.Do(func() {
				c.deleteMergedParts(func() {
					c.apply(catalog.Command{Hold: &layout})
					c.flush(model.ShardID(random.IntN(testShardCount)))
					c.rewrite()
				})
			})
			holdCount.Add(1)
			return func() { holdCount.Add(-1) }
		}
		var epochRows sealedRows
		for step := range int64(60) {
			signal, shardID := pickOne(random, model.Signals[:]...), model.ShardID(step%testShardCount)
			rows := generateRows(random, signal, step*(testSpanNanos/second)/60*second)
			batch := blocktest.Build("tenant", signal, rows...)
			epochRows.rows[signal], epochRows.blocks = append(epochRows.rows[signal],
				rows...), append(epochRows.blocks, batch)
			c.appendBatch(shardID, batch)
			if step%10 == 0 {
				c.flush(shardID)
			}
		}
		epochRows.snapshot = c.sealAndPin()
		pickOne(random, checkQuery, checkScan, checkCounts)(t, c, epochRows, generateRequest(random))
		c.deleteMergedParts(func() {})
		if holdCount.Load() != 0 || c.countMergedParts() != 0 {
			t.Errorf("seed=%d: %d holds and %d merged parts outlast the read", seed, holdCount.Load(),
				c.countMergedParts())
		}
	}
}
