package rollup

import (
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// addLogLevels adds summary.WithLogLevels to tables if all nodes can read its keys under epoch, which can be nil.
func addLogLevels(tables summary.Tables, epoch *catalog.Epoch) summary.Tables {
	if epoch != nil && epoch.ClusterVersion >= model.Version050 {
		return tables | summary.WithLogLevels
	}
	return tables
}

// alignCountRequest returns the times whose cells answer request, and a multiple of their steps. A range (a, b] with
// aligned ends needs no rows: it is the cells of [a, b) without the start of the first, and the start of lastBucket.
func alignCountRequest(request *query.CountRequest) (times, lastBucket model.TimeRange, stepNanos int64) {
	if !request.SeparatesStepStarts {
		return request.Times, lastBucket, request.StepNanos
	}
	times = request.Times.Intersect(summary.ValidTimes)
	if (times.Start-1)%summary.BucketNanos == 0 {
		times.Start--
	}
	if (times.End-1)%summary.BucketNanos == 0 {
		times.End--
		lastBucket = model.TimeRange{Start: times.End, End: times.End + summary.BucketNanos}
	}
	for _, stepNanos = range innerSteps { // Only the cells of stored steps have the counts of their starts.
		if stepNanos <= summary.HourNanos && request.StepNanos%stepNanos == 0 {
			break
		}
	}
	return times, lastBucket, stepNanos
}

// listLevelCounts returns query.ErrNotIndexed if a cell has records from before model.Version050.
func listLevelCounts(
	decodedSummary *summary.Summary, grids summary.Grids, request *query.CountRequest,
) (counts []query.Count, err error) {
	var uncountedCount int64
	for _, cell := range decodedSummary.Activity {
		uncountedCount += cell.LogCount
	}
	for _, level := range decodedSummary.LogLevels {
		if level.IsRecordedPoints {
			continue
		}
		addCount := func(cellIndex int, timeNanos, recordCount int64) {
			if recordCount > 0 && request.Times.Contains(timeNanos) {
				counts = append(counts, query.Count{
					TimeNanos: timeNanos, Value: level.Name, RecordCount: recordCount, CellIndex: cellIndex,
				})
			}
		}
		for index, cell := range level.Cells {
			times, startCount := grids.GetCellTimes(index), cell.Count
			if request.SeparatesStepStarts {
				startCount = cell.GetStartCount(times.End - times.Start)
			}
			addCount(index, times.Start, startCount)
			addCount(index, times.Start+1, cell.Count-startCount)
			uncountedCount -= cell.Count
		}
	}
	if uncountedCount != 0 {
		return nil, query.ErrNotIndexed
	}
	return counts, nil
}
