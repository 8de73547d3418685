package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestTimeSetsMatchTheirTimestamps(t *testing.T) {
	const endNanos = 500
	random := rand.New(rand.NewPCG(1, 1))
	generateSet := func() TimeSet {
		ranges := make([]model.TimeRange, random.IntN(100))
		for index := range ranges {
			start := random.Int64N(endNanos)
			ranges[index] = model.TimeRange{Start: start, End: start + random.Int64N(6)}
		}
		return NewTimeSet(ranges...)
	}
	for range 100 {
		left, right := generateSet(), generateSet()
		union, difference, sharedSet := left.Union(right), left.Subtract(right), left.Intersect(right)
		simplifiedSet := left.Simplify()
		for timeNanos := range int64(endNanos) {
			has := func(set TimeSet) bool { return set.Overlaps(model.TimeRange{Start: timeNanos, End: timeNanos + 1}) }
			inLeft, inRight := has(left), has(right)
			actual := []bool{has(union), has(difference), has(sharedSet), has(simplifiedSet) && inLeft}
			if !slices.Equal(actual, []bool{inLeft || inRight, inLeft && !inRight, inLeft && inRight, inLeft}) {
				t.Fatalf("left=%v right=%v time=%d: the results contain it: %v", left, right, timeNanos, actual)
			}
		}
		if len(simplifiedSet) > maxRangeCount {
			t.Fatalf("Simplify returned range_count=%d, expected at most %d", len(simplifiedSet), maxRangeCount)
		}
	}
}
