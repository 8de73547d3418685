package investigate

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	// busyRecordsPerSecond is the rate of a tenant from which summaries have enough records for a short window too, and
	// the raw records of concurrent investigations would take minutes of CPU time.
	busyRecordsPerSecond = 12_000
	// busySize gives a busy tenant the limits of a fleet of 2,000 services.
	busySize fleetSize = 64
)

// rateTask is the cache key of the number of records per second in the minute before endNanos.
type rateTask struct{ endNanos int64 }

// isBusy reports whether the windows are short and the tenant sent at least busyRecordsPerSecond near their end.
func (r reader) isBusy(ctx context.Context, compared windows) (bool, error) {
	if compared.getShorterLength() >= shortWindowNanos {
		return false, nil
	}
	task := rateTask{model.FloorTime(compared.Current.End, minute)}
	rate, err := getCached(ctx, r, task, func(ctx context.Context) (float64, int64, error) {
		var counts [model.SignalCount]float64
		err := runConcurrently(ctx, len(counts), func(ctx context.Context, index int) error {
			counted, err := r.queries.Execute(ctx, r.snapshot, query.Request{
				Signal: model.Signals[index], Start: model.Time(task.endNanos - minute), End: model.Time(task.endNanos),
				Aggregates: []query.Aggregate{{Op: query.OpCount}},
			})
			if err == nil {
				counts[index] = counted.Rows[0].Values[0]
			}
			return err
		})
		return sumFloats(counts[:]) / float64(minute/second), 0, err
	})
	return rate >= busyRecordsPerSecond, err
}

// acquireRawRead waits until this node may process the raw records of one more service or join, which bounds their
// memory and the goroutines that compete with ingest. The caller must not call another node's steps before release.
func (r reader) acquireRawRead(ctx context.Context) (release func(), err error) {
	select {
	case r.rawReads <- struct{}{}:
		return func() { <-r.rawReads }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// listSkippedMetrics returns a gap if the limits on raw records left too little of the metrics to compare.
func (s *scope) listSkippedMetrics() []string {
	if !s.size.isLarge() || s.windows.shrink(minute).getShorterLength() >= 2*minute {
		return nil
	}
	return []string{"At this volume, metrics are compared in whole minutes, and a window has fewer than two. Use windows of at least 3 minutes to include them."}
}
