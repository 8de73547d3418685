package query

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// ScannedRows describes the rows that one call of Selector.Reduce received.
type ScannedRows struct {
	Count int
	Times model.TimeRange
}

// DescribeRows returns the ScannedRows of the times of a block.
func DescribeRows(times []int64) ScannedRows {
	rows := ScannedRows{Count: len(times)}
	for _, timeNanos := range times {
		rows.Times = rows.Times.Union(model.TimeRange{Start: timeNanos, End: timeNanos + 1})
	}
	return rows
}

// ScanInBatches finds the first results of a Selector.Reduce that drops rows. It runs ScanReduced on the first
// request.Limit rows, and then on ever larger batches of the following ones, until isComplete is true after a batch.
func (e *Engine) ScanInBatches(
	ctx context.Context, snapshot catalog.Snapshot, request ScanRequest,
	visit func(partial []byte) (ScannedRows, error), isComplete func() bool,
) (err error) {
	const growthFactor, maxBatchRows = 16, 1 << 19
	for ; !request.Times.IsEmpty(); request.Limit = min(request.Limit*growthFactor, maxBatchRows) {
		if request.Times, err = e.ScanFirstBatch(ctx, snapshot, request, visit); err != nil || isComplete() {
			return err
		}
	}
	return nil
}

// ScanFirstBatch runs ScanReduced on the first request.Limit rows, and returns the times of the rows that follow.
func (e *Engine) ScanFirstBatch(
	ctx context.Context, snapshot catalog.Snapshot, request ScanRequest, visit func(partial []byte) (ScannedRows, error),
) (remaining model.TimeRange, err error) {
	var batch ScannedRows
	err = e.ScanReduced(ctx, snapshot, request, func(partial []byte) error {
		rows, err := visit(partial)
		batch = ScannedRows{batch.Count + rows.Count, batch.Times.Union(rows.Times)}
		return err
	})
	switch {
	case err != nil || batch.Count < request.Limit:
		return model.TimeRange{}, err
	case request.Descending:
		return model.TimeRange{Start: request.Times.Start, End: batch.Times.Start}, nil
	default:
		return model.TimeRange{Start: batch.Times.End, End: request.Times.End}, nil
	}
}
