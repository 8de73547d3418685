package scan

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

const (
	// minColdConcurrency exceeds the number of cores, because chunks of objects mostly wait for the object store.
	minColdConcurrency = 48
	// A block is decoded to about decodedRowBytes per row, and is cut at maxDecodedBlockBytes. Large dictionaries add to that.
	decodedRowBytes      = 256
	maxDecodedBlockBytes = 8 << 20
	// selectionRowBytes is the size of the row lists and group numbers of an evaluator.
	selectionRowBytes = 16
)

// estimateWorkingBytes returns the memory that visiting c takes, apart from its result. patterns selects its columns.
func (c *chunk) estimateWorkingBytes(patterns []string) int64 {
	sizeBytes := selectionRowBytes*int64(c.countRows()) + c.indexBytes
	if c.openedPart == nil || c.blockIndex == wholePartIndex {
		return sizeBytes
	}
	info, columnBytes := c.getInfo(), int64(0)
	for index := range info.Columns {
		if matchColumnName(patterns, info.Columns[index].Name) {
			columnBytes += info.Columns[index].EstimateDecodedBytes()
		}
	}
	return sizeBytes + info.SizeBytes + max(min(decodedRowBytes*int64(c.countRows()), maxDecodedBlockBytes), columnBytes)
}

// listReadColumns returns the patterns of the columns that a task for p can decode.
func (p *Program) listReadColumns() []string {
	switch {
	case p.Aggregation != nil:
		return slices.Concat(p.filterColumns, p.Aggregation.ListColumns())
	case p.Columns != nil:
		return slices.Concat(p.filterColumns, p.Columns)
	default:
		return slices.Concat(p.filterColumns, p.projection.ListColumns())
	}
}

// forEachChunk calls visit for each chunk, roughly in order, from several goroutines that each hold a CPU slot and the
// chunk's working memory.
func (w *worker) forEachChunk(
	ctx context.Context, chunks []chunk, visit func(context.Context, *kernel.Evaluator, *chunk) error,
) error {
	concurrency, patterns := admission.GetSlotCount(ctx), w.program.listReadColumns()
	if slices.ContainsFunc(chunks, func(c chunk) bool { return c.openedPart != nil && c.isCold }) {
		concurrency = max(2*concurrency, minColdConcurrency)
	}
	if w.IsSerial {
		concurrency = 1
	}
	copyCount := int64(1)
	if aggregation := w.program.Aggregation; aggregation != nil &&
		matchColumnName(aggregation.ListColumns(), block.ColumnBody) {
		copyCount = 3 // Bodies are mostly distinct, and a grouping copies each as an encoded value and as a key.
	}
	return admission.ForEach(ctx, len(chunks), concurrency, func(ctx context.Context, index int) error {
		return admission.Run(ctx, func(ctx context.Context) error {
			sizeBytes := copyCount * chunks[index].estimateWorkingBytes(patterns)
			return admission.UseMemory(ctx, sizeBytes, func(ctx context.Context) error {
				evaluator := kernel.AcquireEvaluator()
				evaluator.Context, evaluator.MasksStaleValues = ctx, w.program.SelectsRecordedPoints
				err := visit(ctx, evaluator, &chunks[index])
				evaluator.Release() // Not deferred: a panic can leave its buffers inconsistent.
				return err
			})
		})
	})
}
