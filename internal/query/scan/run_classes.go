package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

// RunClass is equal for runs that add the same to a listing, so that it can stop at the first with a selected row.
type RunClass [3]uint32

// findClassHits returns a run with a selected row for each class that has one in chunks, among the runs that need no
// points. Each round reads more runs of the classes without a hit, and most end in the first.
func (s *runScan) findClassHits(
	ctx context.Context, chunks []chunk, selection *runSelection,
) ([]block.SeriesRun, error) {
	const growthFactor, concurrency = 16, 8
	classify, isHit := s.ClassifyRuns(selection.withRuns(nil)), map[RunClass]bool{}
	var hits []block.SeriesRun
	addHits := func(runs []block.SeriesRun) {
		for _, run := range runs {
			if class := classify(run); !isHit[class] {
				isHit[class], hits = true, append(hits, run)
			}
		}
	}
	unread := make([][]block.SeriesRun, len(chunks))
	for index := range chunks {
		unread[index] = slices.DeleteFunc(slices.Clone(selection.blocks[chunks[index].blockIndex].runs),
			func(run block.SeriesRun) bool { return selection.needsPoints[run.Series] })
		if s.selectsAllRows(&chunks[index]) {
			addHits(unread[index])
			unread[index] = nil
		}
	}
	for limit := 1; ; limit *= growthFactor {
		batches, counts := make([][]block.SeriesRun, len(chunks)), map[RunClass]int{}
		for index := range chunks {
			unread[index] = slices.DeleteFunc(unread[index], func(run block.SeriesRun) bool {
				class := classify(run)
				if isHit[class] || counts[class] == limit {
					return isHit[class]
				}
				counts[class]++
				batches[index] = append(batches[index], run)
				return true
			})
		}
		if len(counts) == 0 {
			return hits, nil
		}
		err := admission.ForEach(ctx, len(chunks), concurrency, func(ctx context.Context, index int) error {
			if len(batches[index]) == 0 {
				return nil
			}
			return admission.Run(ctx, func(ctx context.Context) (err error) {
				batches[index], err = s.filterRunsByRows(ctx, &chunks[index], batches[index])
				return err
			})
		})
		if err != nil {
			return nil, err
		}
		addHits(slices.Concat(batches...))
	}
}

// filterRunsByRows removes the runs of c without a row in the time range and under the snapshot.
func (s *runScan) filterRunsByRows(ctx context.Context, c *chunk, runs []block.SeriesRun) ([]block.SeriesRun, error) {
	slices.SortFunc(runs, func(a, b block.SeriesRun) int { return cmp.Compare(a.FirstRow, b.FirstRow) })
	columns := []string{block.ColumnTime}
	if !c.mask.selectsAll() {
		columns = append(columns, c.mask.getColumnName())
	}
	err := c.reader.VisitRuns(ctx, c.blockIndex, columns, runs, func(points *block.Block) {
		s.statistics.Add(dispatch.CounterScannedRows, int64(points.RowCount))
		rows := slices.Clone(block.GetRowSequence(points.RowCount))
		runs = renumberRuns(runs, c.mask.filterRows(points, filterRanges(points.GetTimes(), rows, s.Ranges)))
	})
	return runs, err
}
