package rollup

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// CountStoredRows returns the number of rows of signal that services have in the buckets that overlap times. Epochs
// only add rows, so two snapshots with the same count have the same rows there, however those are stored. isKnown is
// false if the count would need a scan, which it does once retention can have removed one of the rows.
func (r *Reader) CountStoredRows(
	ctx context.Context, snapshot catalog.Snapshot, signal model.Signal, services []string, times model.TimeRange,
) (rowCount int64, isKnown bool, err error) {
	if r.store == nil || len(services) == 0 || slices.Contains(services, segment.AllServices) ||
		times.Intersect(summary.ValidTimes) != times {
		return 0, false, nil
	}
	grids := appendInnerGrids(nil, summary.AlignTimes(times, summary.BucketNanos), 0)
	var total atomic.Int64
	read := summaryRead{request: Request{Services: services, Grids: grids, Tables: summary.Activity}}
	read.visit = func(decodedSummary *summary.Summary) error {
		for index := range decodedSummary.Activity {
			total.Add(decodedSummary.Activity[index].CountRecords(signal))
		}
		return nil
	}
	pieces := pieceRead{
		Reader: r, snapshot: snapshot, ranges: read.request.listRanges(), omittedSignals: selectOtherSignals(signal),
		visit: func(tools *workspace, foundPieces servicePieces) error {
			return read.visitService(tools, foundPieces, nil)
		},
	}
	remaining, err := pieces.readStored(ctx, read.request.listScopes(snapshot.Tenant))
	if err == nil {
		remaining, err = pieces.readFromRank(ctx, remaining, 0, false)
	}
	return total.Load(), err == nil && len(remaining) == 0, err
}
