package query

import (
	"context"

	"github.com/epochstore/epochstore/internal/block"
)

// readRows is Reader.ReadRows, which it spreads over the scheduler slots that are free. A lookup reads few blocks, and
// decompressing the columns of one in turn is most of its latency.
func (w *worker) readRows(ctx context.Context, c *chunk, names []string, rows []uint32) (*block.Block, error) {
	const maxGroupCount, minGroupBytes = 4, 128 << 10
	groupCount := 1
	for !c.isCold && groupCount < min(maxGroupCount, int(c.getInfo().SizeBytes/minGroupBytes)) && w.engine.scheduler.tryAcquire() {
		defer w.engine.scheduler.release()
		groupCount++
	}
	if groupCount == 1 {
		return c.reader.ReadRows(ctx, c.blockIndex, names, rows)
	}
	groups := c.getInfo().GroupColumns(names, groupCount)
	blocks := make([]*block.Block, len(groups))
	err := runInParallel(ctx, len(groups), len(groups), func(ctx context.Context, index int) (err error) {
		blocks[index], err = c.reader.ReadRows(ctx, c.blockIndex, groups[index], rows)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, other := range blocks[1:] {
		blocks[0].Columns = append(blocks[0].Columns, other.Columns...)
	}
	blocks[0].SortColumns()
	return blocks[0], nil
}

// tryAcquire takes a slot if one is free.
func (s *scheduler) tryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount == 0 {
		return false
	}
	s.freeCount--
	return true
}
