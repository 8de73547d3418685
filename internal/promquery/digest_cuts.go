package promquery

import (
	"math"

	"github.com/epochstore/epochstore/internal/model"
)

// minCutIntervalMillis is the least step of a graph that uses digests. Shorter segments are no smaller than samples.
const minCutIntervalMillis = 3_600_000

// digestCuts are the bounds of all windows of a graph, which no segment may cross. The zero value has none.
type digestCuts struct {
	IntervalMillis int64
	// A window starts after, and ends with, a millisecond that has one of these remainders.
	Phases [2]int64
}

func newDigestCuts(expression *seriesExpression) digestCuts {
	if expression.steps.count() == 1 {
		return digestCuts{}
	}
	cuts := digestCuts{IntervalMillis: expression.steps.Interval}
	endMillis := expression.steps.Start - expression.selector.OriginalOffset.Milliseconds()
	for index, millis := range []int64{endMillis - expression.rangeMillis, endMillis} {
		cuts.Phases[index] = millis - model.FloorTime(millis, cuts.IntervalMillis)
	}
	return cuts
}

// findLastMillis returns the last millisecond that a segment which starts in firstMillis can have.
func (c digestCuts) findLastMillis(firstMillis int64) int64 {
	lastMillis := int64(math.MaxInt64)
	for index := 0; c.IntervalMillis > 0 && index < len(c.Phases); index++ {
		phase := c.Phases[index]
		lastMillis = min(lastMillis, model.FloorTime(firstMillis-phase-1, c.IntervalMillis)+phase+c.IntervalMillis)
	}
	return lastMillis
}

// findEndNanos is findLastMillis for nanoseconds and an exclusive end.
func (c digestCuts) findEndNanos(firstNanos int64) int64 {
	return convertTimeRange(0, c.findLastMillis(floorMillis(firstNanos))).End
}
