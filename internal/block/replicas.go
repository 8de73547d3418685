package block

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// Redundant Prometheus servers, the replicas, send each series once each, at different times. All copies are stored.
// A read takes the points of the replica whose name sorts first, and fills its gaps with those of the others.

// SplitReplica returns the joined values of the replica labels of s, and its other attributes. Deltas have no replica,
// because those of two servers cover different intervals.
func (s *Series) SplitReplica() (replica string, attributes []Attribute) {
	isReplica := func(attribute Attribute) bool { return s.Temporality != Delta && semconv.IsReplicaLabel(attribute.Key) }
	for _, attribute := range s.Attributes {
		if isReplica(attribute) {
			replica += attribute.Value.String() + "\x00"
		}
	}
	if replica == "" {
		return "", s.Attributes
	}
	return replica, slices.DeleteFunc(slices.Clone(s.Attributes), isReplica)
}

// HasReplicaLabel reports whether an encoded Series has an attribute for which semconv.IsReplicaLabel holds.
func HasReplicaLabel(encodedSeries []byte) bool {
	_, attributes := SplitSeries(encodedSeries)
	if !bytes.Contains(attributes, []byte(semconv.ReplicaLabelInfix)) {
		return false
	}
	for message := wire.NewMessage(attributes); message.Next(); {
		if key, _ := ParseKeyValue(message.Bytes()); semconv.IsReplicaLabel(key) {
			return true
		}
	}
	return false
}

// FindReplicaGaps returns the ascending ranges in which the points of a replica at otherTimes replace those that are
// missing from preferredTimes. Both lists are ascending.
func FindReplicaGaps(preferredTimes, otherTimes []int64) (gaps []model.TimeRange) {
	if len(preferredTimes) == 0 {
		return []model.TimeRange{model.AllTime}
	}
	interval := min(findMedianInterval(preferredTimes), findMedianInterval(otherTimes))
	if len(otherTimes) == 0 || interval == math.MaxInt64 {
		return nil
	}
	half := interval / 2 // A point stands for half an interval on each side.
	innerLimit, outerLimit := GetReplicaGapLimits(interval)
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

// GetReplicaGapLimits returns the longest times that are no gap: between two points of the preferred replica, and from
// its first or last point to that of another, which must be beyond the point that was due.
func GetReplicaGapLimits(interval int64) (inner, outer int64) {
	return interval + interval/2, interval + interval/8
}

// IsInGap reports whether a result of FindReplicaGaps contains timeNanos.
func IsInGap(gaps []model.TimeRange, timeNanos int64) bool {
	index, _ := slices.BinarySearchFunc(gaps, timeNanos, func(gap model.TimeRange, timeNanos int64) int {
		return cmp.Compare(gap.End-1, timeNanos)
	})
	return index < len(gaps) && gaps[index].Start <= timeNanos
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
