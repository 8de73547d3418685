package rollup

import (
	"math"
	"strings"

	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// listOperationCounts returns the counts of query.CountByOutcome or query.CountByOperation.
func listOperationCounts(
	decodedSummary *summary.Summary, grids summary.Grids, request *query.CountRequest,
) (counts []query.Count, _ error) {
	hasKeys := request.Field == query.CountByOperation
	for _, operation := range decodedSummary.Operations {
		// The first and the last value also stand for invalid kinds, and the first for those of an overflow.
		hasKind := operation.Kind > semconv.KindUnspecified && operation.Kind <= semconv.KindConsumer
		// In a key, a space also replaces the separators.
		if !hasKind || hasKeys && (operation.IsOverflow || strings.Contains(operation.Peer.Name, " ")) {
			return nil, query.ErrNotIndexed
		}
		for index := range operation.Cells {
			cell, firstIndex := &operation.Cells[index], len(counts)
			for _, count := range [...]query.Count{
				{RecordCount: cell.Count - cell.FailureCount - cell.RejectionCount},
				{RecordCount: cell.FailureCount, IsError: true}, {RecordCount: cell.RejectionCount, IsRejected: true},
			} {
				if count.RecordCount > 0 {
					count.TimeNanos, count.SpanKind = grids.GetCellTimes(index).Start, operation.Kind
					if count.CellIndex = index; hasKeys {
						count.Value, count.Peer = operation.Name, operation.Peer.Name
					}
					counts = append(counts, count)
				}
			}
			if hasKeys && !hasExactDuration(cell) {
				return nil, query.ErrNotIndexed
			} else if hasKeys && firstIndex < len(counts) {
				counts[firstIndex].DurationNanos = 1000 * cell.DurationMicros
			}
		}
	}
	return counts, nil
}

// hasExactDuration reports whether the DurationMicros of cell has not overflowed, and fits an int64 as nanoseconds. A
// span without a start time lasts for decades.
func hasExactDuration(cell *summary.SpanCell) bool {
	const maxLongSpanCount = 512 // Each has at most math.MaxInt64/1000 microseconds.
	return cell.SlowCounts[summary.SlowOctaveCount-1] <= maxLongSpanCount && cell.DurationMicros <= math.MaxInt64/1000
}
