package scan

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part"
)

// RunSelector selects and reduces metrics by run instead of by row. A part finds the runs in its series index, and
// decodes only their values. Each function is safe for concurrent use, and all are required except
// for AddColumns, ClassifyRuns, ReduceDigests and ReduceKeys.
type RunSelector struct {
	// GetDetail receives one series of a schema, and decides for all of them.
	GetDetail func(encodedSeries []byte) part.Detail
	// SelectsSeries states that GetDetail never returns part.DetailSchema, whose runs are not in order of time.
	SelectsSeries bool
	// NeedsScopes states that Reduce reads the scopes of runs.
	NeedsScopes bool
	// FilterRuns removes the runs that are not selected. It can first be called while their scopes are unknown.
	FilterRuns func(ctx context.Context, table *block.RunTable)
	// ListColumns returns the columns that Reduce reads for a series, without ColumnTime.
	// If needsPoints is false, Reduce only needs to know that a run has a row in the time range.
	ListColumns func(encodedSeries []byte) (names []string, needsPoints bool)
	// AddColumns returns points with columns that Reduce would otherwise derive in each call. The result is cached, so
	// all selectors that have this function must have the same one.
	AddColumns func(points *block.Block) *block.Block
	// Reduce converts runs to a partial result, and does not retain its arguments. Each run has a row, and those of a
	// series that needs points refer to the rows of points, which are in no particular order of time.
	Reduce func(table *block.RunTable, points *block.Block) []byte
	// ClassifyRuns returns the classifier, for one goroutine, of the runs with the dictionaries of table that need no
	// points. Reduce then receives at least one of each class instead of all.
	ClassifyRuns func(table *block.RunTable) func(block.SeriesRun) RunClass
	// ReduceDigests is Reduce for those of runs whose digests suffice, which it marks. Each run decides alone.
	ReduceDigests func(table *block.RunTable, runs []DigestedRun) []byte
	// ReduceKeys receives the keys of rows that are all in the request. It returns the result that these determine
	// without their runs, and the GetDetail for the rest. The result of Reduce can be appended to its result.
	ReduceKeys func(keys SeriesKeys) (partial []byte, getDetail func(encodedSeries []byte) part.Detail, err error)
}

// SeriesKeys is the resources and the series of some rows, without their pairing. A part.SeriesIndex implements it.
type SeriesKeys interface {
	ListResources() (block.Dictionary, []part.Protocols, error)
	ListSeries(getDetail func(encodedSeries []byte) part.Detail) (block.Dictionary, error)
}

// runSelection is the selected runs of a part or of a chunk. It is immutable once it is cached.
type runSelection struct {
	block.RunTable

	columns     []string // What Reduce reads of any of the series, with ColumnTime.
	needsPoints []bool   // By series code.
	blocks      []blockRuns
	keysPartial []byte // The result of ReduceKeys.
	sizeBytes   int64
}

// blockRuns is the runs of one block of a part.
type blockRuns struct {
	runs        []block.SeriesRun
	needsPoints bool // For any of them.
}

// newSelection filters table, and reports whether any of the remaining runs needs points.
func (s *RunSelector) newSelection(
	ctx context.Context, table block.RunTable,
) (selection *runSelection, needsPoints bool) {
	s.FilterRuns(ctx, &table)
	selection = &runSelection{RunTable: table, columns: []string{block.ColumnTime},
		needsPoints: make([]bool, table.Series.Len())}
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
	runCounts, groupedRuns := make([]int, blockCount), make([]block.SeriesRun, len(s.Runs))
	for _, run := range s.Runs {
		runCounts[run.BlockIndex]++
	}
	s.blocks = make([]blockRuns, blockCount)
	for index, runCount := range runCounts {
		s.blocks[index].runs, groupedRuns = groupedRuns[:0:runCount], groupedRuns[runCount:]
	}
	for _, run := range s.Runs {
		group := &s.blocks[run.BlockIndex]
		group.runs, group.needsPoints = append(group.runs, run), group.needsPoints || s.needsPoints[run.Series]
	}
	s.Runs = nil
}

// withRuns returns a table of runs and the dictionaries of s.
func (s *runSelection) withRuns(runs []block.SeriesRun) *block.RunTable {
	return &block.RunTable{Resources: s.Resources, Scopes: s.Scopes, Series: s.Series, Runs: runs}
}
