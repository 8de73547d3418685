package scan

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"unsafe"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// wholePartIndex is the block index of a chunk that stands for the series index of its part.
const wholePartIndex = -1

// runScan is the state of a scan task whose selector has Runs.
type runScan struct {
	*worker
	*RunSelector

	parts map[*openedPart]*indexedPart
}

// indexedPart is the chunks of a part that has a series index.
type indexedPart struct {
	chunks    []chunk
	selection *runSelection // Nil unless a chunk remains to be read.
}

// scanIndexes selects the runs of each part that has a series index. It passes the results that the index alone
// decides to addResult, and returns the chunks that remain to be read.
func (s *runScan) scanIndexes(
	ctx context.Context, chunks []chunk, addResult func([]byte, error) error,
) (remaining []chunk, err error) {
	s.parts = map[*openedPart]*indexedPart{}
	var wholeParts []chunk // One for each part, in place of its index.
	for first, end := 0, 0; first < len(chunks); first = end {
		whole := chunk{unitIndex: chunks[first].unitIndex, openedPart: chunks[first].openedPart,
			blockIndex: wholePartIndex}
		whole.mask = getMask(&s.Units[whole.unitIndex])
		for end < len(chunks) && chunks[end].openedPart == whole.openedPart {
			end++
		}
		if whole.openedPart == nil || !whole.reader.HasSeriesIndex(s.Tenant) {
			remaining = append(remaining, chunks[first:end]...)
			continue
		}
		for index := first; index < end; index++ {
			chunks[index].times = chunks[index].getInfo().Times // The runs are not restricted to rowRanges.
			whole.times = whole.times.Union(chunks[index].times)
		}
		s.parts[whole.openedPart], wholeParts = &indexedPart{chunks: chunks[first:end]}, append(wholeParts, whole)
	}
	err = s.forEachChunk(ctx, wholeParts, func(ctx context.Context, _ *kernel.Evaluator, whole *chunk) error {
		return s.scanIndex(ctx, whole, addResult)
	})
	for _, whole := range wholeParts {
		remaining = append(remaining, s.parts[whole.openedPart].chunks...)
	}
	return remaining, err
}

// scanIndex is scanIndexes for one part. It removes the chunks that need not be read from its indexedPart.
func (s *runScan) scanIndex(ctx context.Context, whole *chunk, addResult func([]byte, error) error) error {
	partState := s.parts[whole.openedPart]
	selection, err := s.getSelection(ctx, whole.openedPart, s.ReduceKeys != nil && s.selectsAllBlocks(partState.chunks))
	switch {
	case err != nil:
	case len(s.Units[whole.unitIndex].Blocks) == 0: // Otherwise an earlier response had these results.
		err = cmp.Or(addResult(selection.keysPartial, nil),
			addResult(s.getScanResult(ctx, whole, func(ctx context.Context) ([]byte, error) {
				return s.reduceWithoutPoints(ctx, partState.chunks, selection)
			})))
	case s.ClassifyRuns != nil: // That of a node of release 0.6.0 had only those of whole blocks.
		err = addResult(s.reduceWithoutPoints(ctx, partState.chunks, selection))
	}
	if err == nil && s.ReduceDigests != nil {
		selection, err = s.scanDigests(ctx, whole, selection, addResult)
	}
	if err != nil {
		return err
	}
	partState.chunks = slices.DeleteFunc(partState.chunks, func(c chunk) bool {
		blockSelection := &selection.blocks[c.blockIndex]
		return len(blockSelection.runs) == 0 || (!blockSelection.needsPoints && s.isReducedWithPart(&c))
	})
	if len(partState.chunks) == 0 {
		return nil
	}
	partState.selection = selection
	return s.memory.Reserve(selection.sizeBytes)
}

func (s *runScan) getSelection(ctx context.Context, source *openedPart, reducesKeys bool) (*runSelection, error) {
	reader := source.reader
	key := cacheKey{
		kind: entryRunSelection, tenant: s.Tenant, part: source.id, computation: s.program.hash,
		variant: strconv.FormatBool(reducesKeys),
	}
	return getOrCompute(ctx, s.worker, key, func(ctx context.Context) (*runSelection, int64, error) {
		index, err := reader.ReadSeriesIndex(ctx, s.Tenant)
		var keysPartial []byte
		var table block.RunTable
		getDetail := s.GetDetail
		if err == nil && reducesKeys {
			keysPartial, getDetail, err = s.ReduceKeys(index)
		}
		if err == nil {
			table, err = index.ListRuns(getDetail, s.program.Services...)
		}
		if err == nil && s.NeedsScopes && table.Scopes.Len() == 0 {
			s.FilterRuns(ctx, &table)
			err = reader.ReadScopes(ctx, &table)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("read the series index of part=%d: %w", key.part, err)
		}
		selection, _ := s.newSelection(ctx, table)
		blockCount := len(reader.ListBlocks())
		sizeBytes := len(selection.Runs)*int(unsafe.Sizeof(block.SeriesRun{})) +
			blockCount*int(unsafe.Sizeof(blockRuns{})) +
			len(table.Resources.Data) + cap(table.Series.Data) + 5*(table.Resources.Len()+table.Series.Len()) +
			len(table.Scopes.Data) + cap(keysPartial)
		selection.keysPartial, selection.sizeBytes = keysPartial, int64(sizeBytes)
		selection.groupByBlock(blockCount)
		return selection, selection.sizeBytes, nil
	})
}

// selectsAllBlocks reports whether the chunks of a part have all of the tenant's metrics in it.
func (s *runScan) selectsAllBlocks(chunks []chunk) bool {
	first, end := findBlocks(chunks[0].reader.ListBlocks(), s.Tenant, model.Metrics, nil)
	return len(chunks) == end-first && !slices.ContainsFunc(chunks, func(c chunk) bool { return !s.selectsAllRows(&c) })
}

// selectsAllRows reports whether every row of the chunk's block is in the time range and under the snapshot.
func (s *runScan) selectsAllRows(c *chunk) bool {
	return c.mask.selectsAll() && c.isInOneRange(s.Ranges)
}

// isReducedWithPart reports whether reduceWithoutPoints has the runs of c that need no points.
func (s *runScan) isReducedWithPart(c *chunk) bool {
	return s.ClassifyRuns != nil || s.selectsAllRows(c)
}

func (s *runScan) reduceWithoutPoints(ctx context.Context, chunks []chunk, selection *runSelection) ([]byte, error) {
	if s.ClassifyRuns != nil && slices.ContainsFunc(chunks, func(c chunk) bool { return !s.selectsAllRows(&c) }) {
		hits, err := s.findClassHits(ctx, chunks, selection)
		return s.Reduce(selection.withRuns(hits), &block.Block{}), err
	}
	var runs []block.SeriesRun
	for index := range chunks {
		if c := &chunks[index]; s.selectsAllRows(c) {
			for _, run := range selection.blocks[c.blockIndex].runs {
				if !selection.needsPoints[run.Series] {
					runs = append(runs, run)
				}
			}
		}
	}
	return s.Reduce(selection.withRuns(runs), &block.Block{}), nil
}

// scanChunk reduces the runs of a chunk that scanIndexes has left.
func (s *runScan) scanChunk(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) ([]byte, error) {
	partState := s.parts[c.openedPart]
	if partState == nil {
		return s.getScanResult(ctx, c, func(ctx context.Context) ([]byte, error) {
			return s.scanRows(ctx, evaluator, c)
		})
	}
	selection, selectsAllRows := partState.selection, s.selectsAllRows(c)
	runs := slices.DeleteFunc(slices.Clone(selection.blocks[c.blockIndex].runs), func(run block.SeriesRun) bool {
		return s.isReducedWithPart(c) && !selection.needsPoints[run.Series]
	})
	slices.SortFunc(runs, func(a, b block.SeriesRun) int { return cmp.Compare(a.FirstRow, b.FirstRow) })
	columns := selection.columns
	if !c.mask.selectsAll() {
		columns = append(slices.Clip(columns), c.mask.getColumnName())
	}
	rowCount := 0
	for _, run := range runs {
		rowCount += int(run.RowCount)
	}
	if s.SelectsSeries && !c.isInOneRange(s.Ranges) && rowCount <= maxCachedPointRows {
		if key := s.getPointsKey(c, columns, runs); s.recordRequest(key) {
			result, err := s.getRunPoints(ctx, key, c, columns, runs)
			if err != nil {
				return nil, err
			}
			return s.Reduce(selection.withRuns(result.clipRuns(runs, s.Ranges[0])), result.points), nil
		}
	}
	return s.getScanResult(ctx, c, func(ctx context.Context) (data []byte, err error) {
		err = c.reader.VisitRuns(ctx, c.blockIndex, columns, runs, func(points *block.Block) {
			s.statistics.Add(dispatch.CounterScannedRows, int64(points.RowCount))
			rows := block.GetRowSequence(points.RowCount)
			if !selectsAllRows {
				evaluator.RowBuffer = append(evaluator.RowBuffer[:0], rows...)
				rows = c.mask.filterRows(points, filterRanges(points.GetTimes(), evaluator.RowBuffer, s.Ranges))
			}
			if len(rows) < points.RowCount {
				points = points.Take(rows)
			}
			data = s.Reduce(selection.withRuns(renumberRuns(runs, rows)), points)
		})
		return data, err
	})
}

// renumberRuns makes runs refer to positions in rows, which are ascending positions in the concatenation of the
// runs' rows. It removes the runs that have none of them.
func renumberRuns(runs []block.SeriesRun, rows []uint32) []block.SeriesRun {
	keptRuns, firstRow, endRow := runs[:0], 0, uint32(0)
	for _, run := range runs {
		endRow += run.RowCount
		rowCount, _ := slices.BinarySearch(rows[firstRow:min(len(rows), firstRow+int(run.RowCount))], endRow)
		if rowCount > 0 {
			run.FirstRow, run.RowCount = uint32(firstRow), uint32(rowCount)
			keptRuns, firstRow = append(keptRuns, run), firstRow+rowCount
		}
	}
	return keptRuns
}
