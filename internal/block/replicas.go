package block

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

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

// ReplicaMargin bounds the distance of the points that decide whether one fills a gap, unless they are minutes apart.
// A read that loads this margin around its range therefore selects the same points as a read of any longer range.
const ReplicaMargin = 6 * time.Minute

// FindReplicaGaps returns the ascending ranges in which the points of a replica at otherTimes replace those that are
// missing from preferredTimes. Both lists are ascending.
func FindReplicaGaps(preferredTimes, otherTimes []int64) (gaps []model.TimeRange) {
	if len(preferredTimes) == 0 {
		return []model.TimeRange{model.AllTime}
	}
	preferredTimes, otherTimes = slices.Compact(slices.Clone(preferredTimes)), slices.Compact(slices.Clone(otherTimes))
	nextIndex, extendsGap := 0, false
	for index, timeNanos := range otherTimes {
		for nextIndex < len(preferredTimes) && preferredTimes[nextIndex] <= timeNanos {
			nextIndex++
		}
		fills := fillsGap(preferredTimes, nextIndex, otherTimes, index)
		if fills && extendsGap {
			gaps[len(gaps)-1].End = timeNanos + int64(time.Millisecond)
		} else if fills { // Native aggregates know only the milliseconds of a point.
			gaps = append(gaps, model.TimeRange{Start: timeNanos, End: timeNanos + int64(time.Millisecond)})
		}
		extendsGap = fills
	}
	return gaps
}

// fillsGap decides on otherTimes[index], which preferredTimes[nextIndex] is the first to follow.
func fillsGap(preferredTimes []int64, nextIndex int, otherTimes []int64, index int) bool {
	timeNanos := otherTimes[index]
	interval, isKnown := findScrapeInterval(timeNanos,
		preferredTimes[max(nextIndex-3, 0):min(nextIndex+3, len(preferredTimes))],
		otherTimes[max(index-2, 0):min(index+3, len(otherTimes))])
	measureDistance := func(times []int64, position int) int64 {
		if position < 0 || position >= len(times) {
			return math.MaxInt64 / 4
		}
		return max(times[position]-timeNanos, timeNanos-times[position])
	}
	before, after := measureDistance(preferredTimes, nextIndex-1), measureDistance(preferredTimes, nextIndex)
	switch half := interval / 2; { // A point stands for half an interval on each side.
	case !isKnown, before < half, after <= half, before+after <= GetMaxScrapeInterval(interval):
		return false
	case min(before, after) >= interval, before+after <= 3*interval:
		return true
	case before < after: // The series can have ended for both replicas, unless this one continues.
		return measureDistance(otherTimes, index+1) <= 2*interval
	default:
		return measureDistance(otherTimes, index-1) <= 2*interval
	}
}

// findScrapeInterval returns the second shortest interval in lists, because the restart of a server shortens one. It
// prefers those within ReplicaMargin of timeNanos.
func findScrapeInterval(timeNanos int64, lists ...[]int64) (interval int64, isKnown bool) {
	for _, maxDistance := range [...]int64{int64(ReplicaMargin), math.MaxInt64} {
		shortest, second := int64(math.MaxInt64), int64(math.MaxInt64)
		for _, times := range lists {
			for index := 1; index < len(times); index++ {
				if max(timeNanos-times[index-1], times[index]-timeNanos) <= maxDistance {
					current := times[index] - times[index-1]
					shortest, second = min(shortest, current), min(second, max(shortest, current))
				}
			}
		}
		if second < math.MaxInt64 {
			return second, true
		} else if shortest < math.MaxInt64 {
			return shortest, true
		}
	}
	return 0, false
}

// GetMaxScrapeInterval returns the longest time between two points of the preferred replica that is no gap. Before its
// first point and after its last, there is none unless another replica has a point at least interval away.
func GetMaxScrapeInterval(interval int64) int64 { return interval + interval/2 }

// IsInGap reports whether a result of FindReplicaGaps contains timeNanos.
func IsInGap(gaps []model.TimeRange, timeNanos int64) bool {
	index, _ := slices.BinarySearchFunc(gaps, timeNanos, func(gap model.TimeRange, timeNanos int64) int {
		return cmp.Compare(gap.End-1, timeNanos)
	})
	return index < len(gaps) && gaps[index].Start <= timeNanos
}
