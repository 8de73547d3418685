package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// RunSelector selects and reduces metrics by run instead of by row. A part finds the runs in its series index, and
// decodes only their values. Each function is safe for concurrent use, and all but ReduceKeys are required.
type RunSelector struct {
	// GetDetail receives one series of a schema, and decides for all of them.
	GetDetail func(encodedSeries []byte) part.Detail
	// FilterRuns removes the runs that are not selected.
	FilterRuns func(table *block.RunTable)
	// ListColumns returns the columns that Reduce reads for a series, without ColumnTime.
	// If needsPoints is false, Reduce only needs to know that a run has a row in the time range.
	ListColumns func(encodedSeries []byte) (names []string, needsPoints bool)
	// Reduce converts runs to a partial result, and does not retain its arguments. Each run has a row, and those of a
	// series that needs points refer to the rows of points, which are in no particular order of time.
	Reduce func(table *block.RunTable, points *block.Block) []byte
	// ReduceKeys receives the index of a part whose rows are all in the request. It returns the result that the
	// resources and series determine without their runs, and the GetDetail for the rest.
	ReduceKeys func(index *part.SeriesIndex) (partial []byte, getDetail func(encodedSeries []byte) part.Detail, err error)
}

// runSelection is the selected runs of a part or of a chunk. It is immutable once it is cached.
type runSelection struct {
	block.RunTable

	columns     []string // What Reduce reads of any of the series, with ColumnTime.
	needsPoints []bool   // By series code.
	blocks      []blockRuns
	keysPartial []byte // The result of ReduceKeys.
}

// blockRuns is the runs of one block of a part.
type blockRuns struct {
	runs        []block.SeriesRun
	needsPoints bool // For any of them.
}

type runSelectionKey struct {
	part        model.PartID
	program     xxh3.Uint128
	tenant      string
	reducesKeys bool
}

// newSelection filters table, and reports whether any of the remaining runs needs points.
func (s *RunSelector) newSelection(table block.RunTable) (selection *runSelection, needsPoints bool) {
	s.FilterRuns(&table)
	selection = &runSelection{RunTable: table, columns: []string{block.ColumnTime}, needsPoints: make([]bool, table.Series.Len())}
	isVisited := make([]bool, table.Series.Len())
	for _, run := range table.Runs {
		if isVisited[run.Series] {
			continue
		}
		var names []string
		names, selection.needsPoints[run.Series] = s.ListColumns(table.Series.Get(run.Series))
		isVisited[run.Series], needsPoints = true, needsPoints || selection.needsPoints[run.Series]
		for _, name := range names {
			if !slices.Contains(selection.columns, name) {
				selection.columns = append(selection.columns, name)
			}
		}
	}
	return selection, needsPoints
}

// groupByBlock moves s.Runs to s.blocks.
func (s *runSelection) groupByBlock(blockCount int) {
	runCounts, grouped := make([]int, blockCount), make([]block.SeriesRun, len(s.Runs))
	for _, run := range s.Runs {
		runCounts[run.BlockIndex]++
	}
	s.blocks = make([]blockRuns, blockCount)
	for index, runCount := range runCounts {
		s.blocks[index].runs, grouped = grouped[:0:runCount], grouped[runCount:]
	}
	for _, run := range s.Runs {
		group := &s.blocks[run.BlockIndex]
		group.runs, group.needsPoints = append(group.runs, run), group.needsPoints || s.needsPoints[run.Series]
	}
	s.Runs = nil
}

// withRuns returns a table of runs and the dictionaries of s.
func (s *runSelection) withRuns(runs []block.SeriesRun) *block.RunTable {
	return &block.RunTable{Resources: s.Resources, Series: s.Series, Runs: runs}
}

// runScan is the state of a scan task whose selector has Runs.
type runScan struct {
	*worker
	*RunSelector

	parts map[*openedPart]*indexedPart
}

// indexedPart is the chunks of a part that has a series index.
type indexedPart struct {
	chunks    []chunk
	selection *runSelection
}

// scanIndexes selects the runs of each part that has a series index. It passes the result for the runs that the index
// alone decides to addResult, and returns the chunks that remain to be read.
func (s *runScan) scanIndexes(ctx context.Context, chunks []chunk, addResult func([]byte, error) error) ([]chunk, error) {
	s.parts = map[*openedPart]*indexedPart{}
	var wholeParts []chunk // One for each part, in place of its index.
	for first, end := 0, 0; first < len(chunks); first = end {
		whole := chunk{unitIndex: chunks[first].unitIndex, openedPart: chunks[first].openedPart, blockIndex: -1, mask: chunks[first].mask}
		for ; end < len(chunks) && chunks[end].openedPart == whole.openedPart; end++ {
			if c := &chunks[end]; c.openedPart != nil {
				c.times = c.getInfo().Times // The runs are not restricted to rowRanges.
				whole.times = whole.times.Union(c.times)
			}
		}
		if whole.openedPart != nil && whole.reader.HasSeriesIndex(s.Tenant) {
			s.parts[whole.openedPart], wholeParts = &indexedPart{chunks: chunks[first:end]}, append(wholeParts, whole)
		}
	}
	err := s.forEachChunk(ctx, wholeParts, func(ctx context.Context, _ *kernel.Evaluator, whole *chunk) (err error) {
		indexed := s.parts[whole.openedPart]
		key := runSelectionKey{whole.id, s.program.hash, s.Tenant, s.ReduceKeys != nil && s.selectsAllBlocks(indexed.chunks)}
		if indexed.selection, err = s.getSelection(ctx, key, whole.reader); err != nil || len(s.Units[whole.unitIndex].Blocks) > 0 {
			return err // The response that left these blocks unread had the result of the index.
		}
		if err := addResult(indexed.selection.keysPartial, nil); err != nil {
			return err
		}
		return addResult(s.getScanResult(ctx, whole, func(context.Context) ([]byte, error) { return s.reduceWithoutPoints(indexed), nil }))
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(chunks, func(c chunk) bool {
		indexed := s.parts[c.openedPart]
		if indexed == nil {
			return false
		}
		selected := &indexed.selection.blocks[c.blockIndex]
		return len(selected.runs) == 0 || (!selected.needsPoints && s.selectsAllRows(&c))
	}), nil
}

func (s *runScan) getSelection(ctx context.Context, key runSelectionKey, reader *part.Reader) (*runSelection, error) {
	return s.engine.runSelections.GetOrCompute(ctx, key, func(ctx context.Context) (*runSelection, int64, error) {
		index, err := reader.ReadSeriesIndex(ctx, s.Tenant)
		var keysPartial []byte
		var table block.RunTable
		getDetail := s.GetDetail
		if err == nil && key.reducesKeys {
			keysPartial, getDetail, err = s.ReduceKeys(index)
		}
		if err == nil {
			table, err = index.ListRuns(getDetail)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("read the series index of part=%d: %w", key.part, err)
		}
		selection, _ := s.newSelection(table)
		blockCount := len(reader.ListBlocks())
		sizeBytes := len(selection.Runs)*int(unsafe.Sizeof(block.SeriesRun{})) + blockCount*int(unsafe.Sizeof(blockRuns{})) +
			len(table.Resources.Data) + cap(table.Series.Data) + 5*(table.Resources.Len()+table.Series.Len()) + cap(keysPartial)
		selection.keysPartial = keysPartial
		selection.groupByBlock(blockCount)
		return selection, int64(sizeBytes), nil
	})
}

// selectsAllBlocks reports whether the chunks of a part have all of the tenant's metrics in it.
func (s *runScan) selectsAllBlocks(chunks []chunk) bool {
	first, end := findBlocks(chunks[0].reader.ListBlocks(), s.Tenant, model.Metrics, nil)
	return len(chunks) == end-first && !slices.ContainsFunc(chunks, func(c chunk) bool { return !s.selectsAllRows(&c) })
}

// selectsAllRows reports whether every row of the chunk's block is in the time range and under the snapshot.
func (s *runScan) selectsAllRows(c *chunk) bool {
	return c.mask.Through == 0 && c.isInOneRange(s.Ranges)
}

// reduceWithoutPoints reduces the runs for which no block has to be read.
func (s *runScan) reduceWithoutPoints(indexed *indexedPart) []byte {
	var runs []block.SeriesRun
	for index := range indexed.chunks {
		if c := &indexed.chunks[index]; s.selectsAllRows(c) {
			for _, run := range indexed.selection.blocks[c.blockIndex].runs {
				if !indexed.selection.needsPoints[run.Series] {
					runs = append(runs, run)
				}
			}
		}
	}
	return s.Reduce(indexed.selection.withRuns(runs), &block.Block{})
}

// scanChunk reduces the runs of a chunk that scanIndexes has left.
func (s *runScan) scanChunk(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) (encoded []byte, err error) {
	indexed := s.parts[c.openedPart]
	if indexed == nil {
		return s.scanRows(ctx, evaluator, c)
	}
	selection, selectsAllRows := indexed.selection, s.selectsAllRows(c)
	runs := slices.DeleteFunc(slices.Clone(selection.blocks[c.blockIndex].runs), func(run block.SeriesRun) bool {
		return selectsAllRows && !selection.needsPoints[run.Series]
	})
	slices.SortFunc(runs, func(a, b block.SeriesRun) int { return cmp.Compare(a.FirstRow, b.FirstRow) })
	columns := selection.columns
	if c.mask.Through != 0 {
		columns = append(slices.Clip(columns), block.ColumnLogIndex)
	}
	err = c.reader.VisitRuns(ctx, c.blockIndex, columns, runs, func(points *block.Block) {
		s.statistics.add(CounterScannedRows, int64(points.RowCount))
		rows := block.GetRowSequence(points.RowCount)
		if !selectsAllRows {
			evaluator.RowBuffer = append(evaluator.RowBuffer[:0], rows...)
			rows = c.filterLogIndexes(points, filterRanges(points.GetTimes(), evaluator.RowBuffer, s.Ranges))
		}
		if len(rows) < points.RowCount {
			points = points.Take(rows)
		}
		encoded = s.Reduce(selection.withRuns(renumberRuns(runs, rows)), points)
	})
	return encoded, err
}

// renumberRuns makes runs refer to positions in rows, which are ascending positions in the concatenation of the
// runs' rows. It removes the runs that have none of them.
func renumberRuns(runs []block.SeriesRun, rows []uint32) []block.SeriesRun {
	kept, firstRow, endRow := runs[:0], 0, uint32(0)
	for _, run := range runs {
		endRow += run.RowCount
		if rowCount, _ := slices.BinarySearch(rows[firstRow:min(len(rows), firstRow+int(run.RowCount))], endRow); rowCount > 0 {
			run.FirstRow, run.RowCount = uint32(firstRow), uint32(rowCount)
			kept, firstRow = append(kept, run), firstRow+rowCount
		}
	}
	return kept
}
