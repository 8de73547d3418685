package query

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// runsName is the key of a block's runs in the column cache. No column has this name.
const runsName = "\x00runs"

// selectsRuns reports whether p can decide on each run of rows with one origin and series, instead of on each row.
func (p *program) selectsRuns(c *chunk) bool {
	return c.memtable == nil && (p.Selector != "" || p.Distinct) && p.Signal == model.Metrics
}

// loadRuns returns a block with the origin and series of each run of the chunk's block, and the first row of each run.
func (w *worker) loadRuns(ctx context.Context, c *chunk) (runs *block.Block, starts []uint32, err error) {
	columns, err := w.engine.columns.GetOrCompute(ctx, columnKey{c.id, c.blockIndex, runsName},
		func(ctx context.Context) ([]block.Column, int64, error) {
			source, err := w.loadColumns(ctx, c, []string{block.ColumnOrigin, block.ColumnSeries})
			if err != nil {
				return nil, 0, err
			}
			firstRows, starts := source.TakeRunStarts()
			return append(firstRows.Columns, block.Column{Rows: starts}), int64(firstRows.SizeBytes() + 4*cap(starts)), nil
		})
	if err != nil {
		return nil, nil, err
	}
	starts = columns[len(columns)-1].Rows
	return &block.Block{Signal: model.Metrics, RowCount: len(starts), Columns: columns[:len(columns)-1]}, starts, nil
}

// selectRuns returns the row ranges of the chunk that pass the selector of p. It requires p.selectsRuns.
func (w *worker) selectRuns(ctx context.Context, evaluator *kernel.Evaluator, c *chunk, p *program) ([]rowRange, error) {
	runs, starts, err := w.loadRuns(ctx, c)
	if err != nil {
		return nil, err
	}
	candidates := evaluator.RowBuffer[:0]
	for _, selected := range c.rowRanges { // Each is the rows of whole services, and thus of whole runs.
		first, _ := slices.BinarySearch(starts, uint32(selected.first))
		end, _ := slices.BinarySearch(starts, uint32(selected.end))
		candidates = append(candidates, block.GetRowSequence(end)[first:]...)
	}
	evaluator.RowBuffer = candidates
	// applySelector would keep the result of MatchPair for each pair, but here no pair is repeated.
	withoutPairs := program{selector: Selector{MatchSeries: p.selector.MatchSeries, MatchOrigin: p.selector.MatchOrigin}}
	origins, series := runs.FindColumn(block.ColumnOrigin, block.Bytes), runs.FindColumn(block.ColumnSeries, block.Bytes)
	var ranges []rowRange
	for _, run := range applySelector(evaluator, &withoutPairs, runs, candidates) {
		if p.selector.MatchPair == nil || p.selector.MatchPair(origins.GetBytes(int(run)), series.GetBytes(int(run))) {
			selected := rowRange{int(starts[run]), c.getInfo().RowCount}
			if int(run)+1 < len(starts) {
				selected.end = int(starts[run+1])
			}
			ranges = append(ranges, selected)
		}
	}
	return ranges, nil
}
