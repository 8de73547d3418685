package control

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

// batchCountHalfLife is the time after which a batch counts half in the share of refusals.
const batchCountHalfLife = 30 * time.Second

// batchCounter counts the batches that this node has recently answered. The zero value is ready for concurrent use.
type batchCounter struct {
	mutex    sync.Mutex
	counts   map[catalog.RefusalKey]*batchCounts
	halvedAt time.Time
}

type batchCounts struct{ totalCount, refusedCount int }

// addBatch counts a batch of key, and returns the share of those that were refused. That is 1 for an untracked key.
func (c *batchCounter) addBatch(now time.Time, key catalog.RefusalKey, isRefused bool) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[catalog.RefusalKey]*batchCounts{}
	}
	if periodCount := now.Sub(c.halvedAt) / batchCountHalfLife; periodCount > 0 {
		c.halvedAt = now
		for countedKey, counts := range c.counts {
			if *counts = (batchCounts{counts.totalCount >> periodCount, counts.refusedCount >> periodCount}); counts.totalCount == 0 {
				delete(c.counts, countedKey)
			}
		}
	}
	counts := c.counts[key]
	if counts == nil {
		if len(c.counts) >= catalog.MaxRefusalKeys {
			return 1
		}
		counts = &batchCounts{}
		c.counts[key] = counts
	}
	if counts.totalCount++; isRefused {
		counts.refusedCount++
	}
	return float64(counts.refusedCount) / float64(counts.totalCount)
}
