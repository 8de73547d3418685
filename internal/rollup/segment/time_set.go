package segment

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// TimeSet is ascending, nonempty ranges that neither overlap nor touch. It is immutable.
type TimeSet []model.TimeRange

// NewTimeSet returns the union of ranges, whose memory it reuses.
func NewTimeSet(ranges ...model.TimeRange) TimeSet {
	slices.SortFunc(ranges, func(left, right model.TimeRange) int { return cmp.Compare(left.Start, right.Start) })
	set := ranges[:0]
	for _, next := range ranges {
		switch last := len(set) - 1; {
		case next.IsEmpty():
		case last >= 0 && next.Start <= set[last].End:
			set[last].End = max(set[last].End, next.End)
		default:
			set = append(set, next)
		}
	}
	return set
}

// GetBounds returns the smallest range that contains s.
func (s TimeSet) GetBounds() model.TimeRange {
	if len(s) == 0 {
		return model.TimeRange{}
	}
	return model.TimeRange{Start: s[0].Start, End: s[len(s)-1].End}
}

// Overlaps reports whether s and times share a timestamp.
func (s TimeSet) Overlaps(times model.TimeRange) bool { return slices.ContainsFunc(s, times.Overlaps) }

// Union returns the timestamps of s and of other.
func (s TimeSet) Union(other TimeSet) TimeSet {
	switch {
	case len(other) == 0:
		return s
	case len(s) == 0:
		return other
	default:
		return NewTimeSet(slices.Concat(s, other)...)
	}
}

// Subtract returns the timestamps of s that other lacks.
func (s TimeSet) Subtract(other TimeSet) (difference TimeSet) {
	if !other.Overlaps(s.GetBounds()) {
		return s
	}
	for _, rest := range s {
		for _, removedRange := range other {
			if !removedRange.Overlaps(rest) {
				continue
			}
			if rest.Start < removedRange.Start {
				difference = append(difference, model.TimeRange{Start: rest.Start, End: removedRange.Start})
			}
			rest.Start = removedRange.End
		}
		if !rest.IsEmpty() {
			difference = append(difference, rest)
		}
	}
	return difference
}

// Intersect returns the timestamps that s and other share.
func (s TimeSet) Intersect(other TimeSet) TimeSet { return s.Subtract(s.Subtract(other)) }

// Align returns the cells of stepNanos that overlap s.
func (s TimeSet) Align(stepNanos int64) TimeSet {
	alignedRanges := make([]model.TimeRange, len(s))
	for index, times := range s {
		alignedRanges[index] = summary.AlignTimes(times, stepNanos)
	}
	return NewTimeSet(alignedRanges...)
}

// maxRangeCount bounds the size of a stored TimeSet.
const maxRangeCount = 32

// Simplify returns a superset of s with at most maxRangeCount ranges, by joining the closest ones.
func (s TimeSet) Simplify() TimeSet {
	if len(s) <= maxRangeCount {
		return s
	}
	distances := make([]uint64, len(s)-1)
	for index := range distances {
		distances[index] = uint64(s[index+1].Start - s[index].End)
	}
	limit, joinedSet := slices.Sorted(slices.Values(distances))[len(s)-maxRangeCount-1], slices.Clone(s)
	for index, distance := range distances {
		if distance <= limit {
			joinedSet[index].End = s[index+1].Start
		}
	}
	return slices.Clone(NewTimeSet(joinedSet...))
}
