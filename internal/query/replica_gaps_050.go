package query

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// findGapsByMedian is block.FindReplicaGaps for epochs before model.Version060. It depends on the range of a query.
func findGapsByMedian(preferredTimes, otherTimes []int64) (gaps []model.TimeRange) {
	if len(preferredTimes) == 0 {
		return []model.TimeRange{model.AllTime}
	}
	interval := min(findMedianInterval(preferredTimes), findMedianInterval(otherTimes))
	if len(otherTimes) == 0 || interval == math.MaxInt64 {
		return nil
	}
	half := interval / 2 // A point stands for half an interval on each side.
	innerLimit, outerLimit := interval+half, interval+interval/8
	if first := preferredTimes[0]; first-otherTimes[0] > outerLimit {
		gaps = append(gaps, model.TimeRange{Start: model.AllTime.Start, End: first - half})
	}
	for index, end := range preferredTimes[1:] {
		if start := preferredTimes[index]; end-start > innerLimit {
			gaps = append(gaps, model.TimeRange{Start: start + half, End: end - half})
		}
	}
	if last := preferredTimes[len(preferredTimes)-1]; otherTimes[len(otherTimes)-1]-last > outerLimit {
		gaps = append(gaps, model.TimeRange{Start: last + half, End: model.AllTime.End})
	}
	return gaps
}

// findMedianInterval returns math.MaxInt64 for fewer than two distinct times.
func findMedianInterval(times []int64) int64 {
	intervals := make([]int64, 0, len(times))
	for index := 1; index < len(times); index++ {
		if interval := times[index] - times[index-1]; interval > 0 {
			intervals = append(intervals, interval)
		}
	}
	if len(intervals) == 0 {
		return math.MaxInt64
	}
	slices.Sort(intervals)
	return intervals[(len(intervals)-1)/2]
}
