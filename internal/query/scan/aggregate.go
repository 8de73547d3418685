package scan

import (
	"cmp"
	"context"
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// What an aggregate derives from a block of a part does not depend on the request's range, services or page. A chunk
// inside the range yields a partial result. One that an end of the range divides yields a kernel.GroupIndex, which
// answers every range exactly.

// maxIndexedWildcardRows bounds the index of a wildcard, which has a copy of the rows for each attribute.
const maxIndexedWildcardRows = 4096

// chunkIndex is the index of the selected rows of a chunk, unless it would be too large.
type chunkIndex struct {
	kernel.GroupIndex
	isTooLarge bool
}

// aggregate answers KindAggregate with one partial result.
func (w *worker) aggregate(ctx context.Context) (payload []byte, err error) {
	chunks, err := w.listAllChunks(ctx)
	if err != nil || len(chunks) == 0 {
		return nil, err
	}
	table, uncached := NewTable(w.program, w.Page, w.memory), chunks[:0]
	err = admission.Run(ctx, func(ctx context.Context) error {
		for index := range chunks { // A cached value costs less than starting a goroutine.
			c := &chunks[index]
			var cached any
			if key, isCacheable := w.getAggregateKey(c); isCacheable {
				cached = w.findCached(key)
			}
			isAdded, err := w.addCached(table, cached)
			if err := cmp.Or(err, admission.Yield(ctx)); err != nil {
				return err
			}
			if !isAdded {
				uncached = append(uncached, *c)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = w.forEachChunk(ctx, uncached, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		return w.aggregateChunk(ctx, evaluator, c, table)
	})
	if err != nil {
		return nil, err
	}
	err = admission.Run(ctx, func(context.Context) error {
		payload = table.EncodePartial()
		return nil
	})
	return payload, err
}

func (w *worker) getAggregateKey(c *chunk) (key cacheKey, isCacheable bool) {
	if c.memtable != nil {
		return key, false
	}
	key = cacheKey{
		kind: entryPartial, tenant: w.Tenant, part: c.id, blockIndex: c.blockIndex, mask: c.mask,
		computation: w.program.partialHash,
	}
	if c.countRows() < c.getInfo().RowCount {
		var encoded []byte
		for _, rows := range c.rowRanges {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(rows.first)), uint64(rows.end))
		}
		key.variant = string(encoded)
	}
	if c.isInOneRange(w.Ranges) {
		return key, true
	}
	key.kind, key.computation = entryGroupIndex, w.program.indexHash
	return key, kernel.CanIndex(c.countRows(), c.times)
}

// addCached adds the value of a key of getAggregateKey to table, if that is possible.
func (w *worker) addCached(table *Table, cached any) (isAdded bool, err error) {
	switch value := cached.(type) {
	case []byte:
		return true, table.MergePartial(value)
	case chunkIndex:
		return !value.isTooLarge, table.addIndex(value.GroupIndex, w.Ranges)
	default:
		return false, nil
	}
}

func (w *worker) aggregateChunk(ctx context.Context, evaluator *kernel.Evaluator, c *chunk, table *Table) error {
	if key, isCacheable := w.getAggregateKey(c); isCacheable {
		cached, err := getOrCompute(ctx, w, key, func(ctx context.Context) (any, int64, error) {
			if key.kind == entryPartial {
				partial, err := w.computePartial(ctx, evaluator, c)
				return partial, int64(cap(partial)), err
			}
			index, err := w.computeIndex(ctx, evaluator, c)
			return index, index.GetSizeBytes(), err
		})
		if err != nil {
			return err
		}
		if isAdded, err := w.addCached(table, cached); isAdded {
			return err
		}
	}
	partial, err := w.computePartial(ctx, evaluator, c)
	if err != nil {
		return err
	}
	return table.MergePartial(partial)
}

func (w *worker) computePartial(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) ([]byte, error) {
	aggregation := w.program.Aggregation
	source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, w.Ranges, aggregation.ListColumns())
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	return evaluator.Aggregate(aggregation, source, rows, nil), nil
}

func (w *worker) computeIndex(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) (chunkIndex, error) {
	aggregation, allTimes := w.program.Aggregation, []model.TimeRange{c.times}
	columns := append(aggregation.ListColumns(), block.ColumnTime)
	source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, allTimes, columns)
	switch {
	case err != nil || len(rows) == 0:
		return chunkIndex{}, err
	case aggregation.IsWildcard() && len(rows) > maxIndexedWildcardRows:
		return chunkIndex{isTooLarge: true}, nil
	default:
		return chunkIndex{GroupIndex: evaluator.IndexRows(aggregation, source, rows)}, nil
	}
}
