package scan

import (
	"cmp"
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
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
				return w.computePartial(ctx, evaluator, c)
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
		if err := cmp.Or(w.addChunkRows(ctx, evaluator, &members[index], table), admission.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// computePartial returns the value of an entryPartial, which is nil if the groups of c are too large for one batch.
func (w *worker) computePartial(
	ctx context.Context, evaluator *kernel.Evaluator, c *chunk,
) (value any, sizeBytes int64, err error) {
	value = []byte(nil)
	err = w.visitAggregatedRows(ctx, evaluator, c, func(source *block.Block, rows []uint32) error {
		if partial, ok := evaluator.Aggregate(w.program.Aggregation, source, rows, nil); ok {
			value, sizeBytes = partial, int64(cap(partial))
		} else {
			value = nil
		}
		return nil
	})
	return value, sizeBytes, err
}

func (w *worker) addChunkRows(ctx context.Context, evaluator *kernel.Evaluator, c *chunk, table *Table) error {
	return w.visitAggregatedRows(ctx, evaluator, c, func(source *block.Block, rows []uint32) error {
		if partial, ok := evaluator.Aggregate(w.program.Aggregation, source, rows, nil); ok {
			return table.MergePartial(partial)
		}
		return admission.UseMemory(ctx, kernel.BatchMemoryBytes, func(ctx context.Context) error {
			return evaluator.AggregateInBatches(w.program.Aggregation, source, rows, nil, func(partial []byte) error {
				return cmp.Or(table.MergePartial(partial), admission.Yield(ctx))
			})
		})
	})
}

// visitAggregatedRows calls visit if c has selected rows, which are valid during the call.
func (w *worker) visitAggregatedRows(
	ctx context.Context, evaluator *kernel.Evaluator, c *chunk, visit func(*block.Block, []uint32) error,
) error {
	c, release := c.withTransientColumns()
	defer release()
	columns := w.program.Aggregation.ListColumns()
	source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, w.Ranges, columns)
	if err != nil || len(rows) == 0 {
		return err
	}
	return visit(source, rows)
}
