package scan

import (
	"cmp"
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// What an aggregate derives from a block of a part does not depend on the request's range, services or page. A chunk
// inside the range yields a partial result. A batch of those that an end of the range divides yields a
// kernel.GroupIndex, which answers every range exactly.

// aggregate answers KindAggregate with one partial result.
func (w *worker) aggregate(ctx context.Context) (payload []byte, err error) {
	chunks, err := w.listAggregateChunks(ctx)
	if err != nil || len(chunks) == 0 {
		return nil, err
	}
	table, uncachedChunks := NewTable(w.program, w.Page, w.memory), chunks[:0]
	err = admission.Run(ctx, func(ctx context.Context) error {
		for index := range chunks { // A cached value costs less than starting a goroutine.
			c := &chunks[index]
			var cachedValue any
			if w.isCacheable(c) {
				cachedValue = w.findCached(w.getAggregateKey(c))
			}
			isAdded, err := w.addCached(table, cachedValue)
			if err := cmp.Or(err, admission.Yield(ctx)); err != nil {
				return err
			}
			if !isAdded {
				uncachedChunks = append(uncachedChunks, *c)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = w.forEachChunk(ctx, uncachedChunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		return w.aggregateChunk(ctx, evaluator, c, table)
	})
	if err != nil {
		return nil, err
	}
	err = admission.Run(ctx, func(context.Context) error {
		payload = table.EncodePartial(dispatch.TrailerBytes)
		table.Release()
		return nil
	})
	return payload, err
}

// addCached adds the value of a key of getAggregateKey to table, if that is possible.
func (w *worker) addCached(table *Table, cachedValue any) (isAdded bool, err error) {
	switch value := cachedValue.(type) {
	case []byte:
		return true, table.MergePartial(value)
	case *kernel.GroupIndex:
		if value != nil {
			return true, table.addIndex(value, w.Ranges)
		}
	}
	return false, nil
}

func (w *worker) aggregateChunk(ctx context.Context, evaluator *kernel.Evaluator, c *chunk, table *Table) error {
	if w.isCacheable(c) {
		key := w.getAggregateKey(c)
		cachedValue, err := getOrCompute(ctx, w, key, func(ctx context.Context) (any, int64, error) {
			if key.kind == entryPartial {
				partial, err := w.computePartial(ctx, evaluator, c)
				return partial, int64(cap(partial)), err
			}
			return w.computeIndex(ctx, evaluator, c.batch, c.indexRowLimit)
		})
		if err != nil {
			return err
		}
		if isAdded, err := w.addCached(table, cachedValue); isAdded {
			return err
		}
	}
	members := c.batch
	if members == nil {
		members = []chunk{*c}
	}
	for index := range members {
		partial, err := w.computePartial(ctx, evaluator, &members[index])
		if err := cmp.Or(err, table.MergePartial(partial), admission.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) computePartial(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) ([]byte, error) {
	c, release := c.withTransientColumns()
	defer release()
	aggregation := w.program.Aggregation
	source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, w.Ranges, aggregation.ListColumns())
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	return evaluator.Aggregate(aggregation, source, rows, nil), nil
}
