package investigate

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// recordSlice is the records of one service and signal in a time range.
type recordSlice struct {
	service string
	signal  model.Signal
	times   model.TimeRange
}

// sliceTask is the cache key of a task that reads only certain slices.
type sliceTask struct {
	task         any
	recordCounts [2]int64 // By slice.
}

// countSlice returns the number of records in the summary buckets, or for metrics the minutes, that overlap slice.
func (r reader) countSlice(ctx context.Context, slice recordSlice) (int64, error) {
	if slice.times.IsEmpty() {
		return 0, nil
	}
	summaries, err := r.queries.ReadSummaries(ctx, r.snapshot, []string{slice.service}, slice.times)
	if err != nil {
		return 0, err
	}
	if slice.signal == model.Metrics {
		return countPoints(summaries[0]), nil
	}
	buckets := model.TimeRange{Start: model.FloorTime(slice.times.Start, summary.BucketNanos), End: ceilTime(slice.times.End, summary.BucketNanos)}
	return countSpansAndLogs(summaries[0], buckets), nil
}

// getCachedBySlices is getCached for a task that reads only the given slices. The result is shared by all epochs in which
// they have the same records. It should run on the home node of their service, which has the summaries.
func getCachedBySlices[Value any](
	ctx context.Context, r reader, task any, slices [2]recordSlice, compute func(context.Context) (Value, int64, error),
) (value Value, err error) {
	key := sliceTask{task: task}
	for index, slice := range slices {
		if key.recordCounts[index], err = r.countSlice(ctx, slice); err != nil {
			return value, err
		}
	}
	return getCachedAcrossEpochs(ctx, r, key, compute)
}
