package promquery

import (
	"math"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part"
)

// The batches of one series can arrive from several sources, whose runs then alternate in time. A node divides long runs
// at their gaps, so that the coordinator can concatenate their chunks or use their digests.

// visitDividedRuns is visitRuns with the results of appendDividedRun.
func (s *selector) visitDividedRuns(table *block.RunTable, points *pointColumns, visit func(block.SeriesRun, *selectedFamily)) {
	var divided []block.SeriesRun
	s.visitRuns(table, func(run block.SeriesRun, metricFamily *selectedFamily) {
		if divided = append(divided[:0], run); metricFamily.family != targetInfoFamily { // That is deduplicated by run.
			divided = appendDividedRun(divided[:0], run, points.getTimes(run))
		}
		for _, piece := range divided {
			visit(piece, metricFamily)
		}
	})
}

// appendDividedRun appends the parts of run between its gaps, or run itself if they would be short.
func appendDividedRun(runs []block.SeriesRun, run block.SeriesRun, times []int64) []block.SeriesRun {
	const minMeanRowCount, minGapFactor = 16, part.GapFactor
	length, remaining, first := len(runs), run, 0
	if len(times) < 2*minMeanRowCount || !hasLongInterval(times, minGapFactor) {
		return append(runs, run)
	}
	for index := 1; index < len(times); index++ {
		neighbor := index - 1 // The end of the interval to compare with.
		if neighbor == first {
			neighbor = min(index+1, len(times)-1)
		}
		if (times[index]-times[index-1])/minGapFactor <= times[neighbor]-times[neighbor-1] {
			continue
		}
		if (len(runs)-length+2)*minMeanRowCount > len(times) {
			return append(runs[:length], run)
		}
		piece := remaining
		piece.RowCount, first = uint32(index-first), index
		remaining.FirstRow, remaining.RowCount = remaining.FirstRow+piece.RowCount, remaining.RowCount-piece.RowCount
		runs = append(runs, piece)
	}
	return append(runs, remaining)
}

// hasLongInterval is false only if no interval of times exceeds factor times another.
func hasLongInterval(times []int64, factor int64) bool {
	previous, minInterval, maxInterval := times[0], int64(math.MaxInt64), int64(0)
	for _, timeNanos := range times[1:] {
		interval := timeNanos - previous
		minInterval, maxInterval, previous = min(minInterval, interval), max(maxInterval, interval), timeNanos
	}
	return maxInterval/factor > minInterval
}
