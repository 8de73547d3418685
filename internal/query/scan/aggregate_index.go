package scan

import (
	"cmp"
	"context"
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

const (
	// maxBatchRows bounds the work of one goroutine. A request searches each group once per batch, so larger is
	// cheaper.
	maxBatchRows = 1 << 18
	// indexBytesPerMeasure is the memory of a row, and of each of its measures, in a kernel.IndexBuilder and its
	// result.
	indexBytesPerMeasure = 40
	// An index may take 1/indexesPerRequest of the memory of a request while it is built.
	indexesPerRequest = 8
	// maxWildcardExpansion bounds the rows of the index of a wildcard, which has a copy of each for every field.
	maxWildcardExpansion = 8
)

// listAggregateChunks is listAllChunks, except that one chunk stands for each batch that is to be indexed.
func (w *worker) listAggregateChunks(ctx context.Context) (selectedChunks []chunk, err error) {
	chunks, err := w.listChunksIn(ctx, func(u *dispatch.Unit) []model.TimeRange {
		if u.Part == 0 {
			return w.Ranges
		}
		return []model.TimeRange{model.AllTime} // The batches must not depend on the range.
	})
	rowBytes := indexBytesPerMeasure * int64(1+len(w.program.Grouping.Measures))
	rowLimit := int(min(maxBatchRows, admission.GetRequestLimit(ctx)/indexesPerRequest/rowBytes))
	for len(chunks) > 0 {
		whole := takeBatch(chunks, rowLimit)
		chunks = chunks[len(whole.batch):]
		members := whole.batch
		if whole.memtable == nil && !whole.isInOneRange(w.Ranges) && whole.indexRowLimit <= rowLimit &&
			!w.program.Aggregation.NeedsEachPoint() && kernel.CanIndex(maxBatchRows, whole.times) &&
			w.recordRequest(w.getAggregateKey(&whole)) {
			if w.program.Aggregation.IsWildcard() {
				whole.indexRowLimit = min(maxWildcardExpansion*whole.indexRowLimit, rowLimit)
			}
			whole.indexBytes = rowBytes * int64(whole.indexRowLimit)
			members = []chunk{whole}
		}
		for _, member := range members {
			if dispatch.OverlapsAny(w.Ranges, member.times) {
				selectedChunks = append(selectedChunks, member)
			}
		}
	}
	return selectedChunks, err
}

func getLength(times model.TimeRange) float64 { return float64(times.End) - float64(times.Start) }

// takeBatch returns a chunk for the first of chunks and those after it that probably have the same groups: blocks of
// the same part and service whose times mostly overlap. Blocks of objects stay apart, so that their reads overlap.
func takeBatch(chunks []chunk, rowLimit int) chunk {
	whole, count := chunks[0], 1
	whole.indexRowLimit = whole.countRows()
	for ; whole.memtable == nil && !whole.isCold && count < len(chunks); count++ {
		next := &chunks[count]
		rowCount := whole.indexRowLimit + next.countRows()
		if next.openedPart != whole.openedPart || next.mask != whole.mask || rowCount > rowLimit ||
			len(next.getInfo().Services) > 1 ||
			next.getInfo().Services[0].Service != whole.getInfo().Services[0].Service ||
			2*getLength(next.times.Intersect(whole.times)) < getLength(next.times.Union(whole.times)) {
			break
		}
		whole.times, whole.indexRowLimit = whole.times.Union(next.times), rowCount
	}
	whole.batch = chunks[:count]
	return whole
}

// isCacheable reports whether c stands for a batch, or is a chunk of a part that is inside the range.
func (w *worker) isCacheable(c *chunk) bool {
	return c.batch != nil || (c.memtable == nil && c.isInOneRange(w.Ranges))
}

func (w *worker) getAggregateKey(c *chunk) cacheKey {
	key := cacheKey{kind: entryGroupIndex, tenant: w.Tenant, part: c.id, mask: c.mask, computation: w.program.indexHash}
	members := c.batch
	if members == nil {
		key.kind, key.computation, members = entryPartial, w.program.partialHash, []chunk{*c}
	}
	var data []byte
	for index := range members {
		for _, rows := range members[index].rowRanges {
			for _, number := range [...]int{members[index].blockIndex, rows.first, rows.end} {
				data = binary.AppendUvarint(data, uint64(number))
			}
		}
	}
	key.variant = string(data)
	return key
}

// computeIndex returns nil if the index would be too large, as that of a wildcard can be.
func (w *worker) computeIndex(
	ctx context.Context, evaluator *kernel.Evaluator, batch []chunk, rowLimit int,
) (index *kernel.GroupIndex, sizeBytes int64, err error) {
	aggregation := w.program.Aggregation
	builder, columns := evaluator.StartIndex(aggregation), append(aggregation.ListColumns(), block.ColumnTime)
	for position := range batch {
		c, release := batch[position].withTransientColumns()
		source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, []model.TimeRange{c.times}, columns)
		isTooLarge := err == nil && len(rows) > 0 && !builder.AddRows(source, rows, rowLimit)
		release()
		if err := cmp.Or(err, admission.Yield(ctx)); err != nil || isTooLarge {
			return nil, 0, err
		}
	}
	index = builder.Finish()
	return index, index.GetSizeBytes(), nil
}
