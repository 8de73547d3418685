package report

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestSelectSliceGivesOverlappingWindowsFewDistinctSlices(t *testing.T) {
	const secondNanos = int64(time.Second)
	origin, distinct := time.Date(2027, time.January, 5, 10, 0, 0, 0, time.UTC).UnixNano(), map[model.TimeRange]bool{}
	for start := range int64(120) {
		for length := int64(60); length <= 180; length++ {
			window := model.TimeRange{Start: origin + start*secondNanos, End: origin + (start+length)*secondNanos}
			slice := SelectSlice(window, minuteNanos)
			if slice.IsEmpty() || slice.Intersect(window) != slice || slice.Start%(slice.End-slice.Start) != 0 {
				t.Fatalf("window=%v has slice=%v, expected an aligned part of it", window, slice)
			}
			distinct[slice] = true
		}
	}
	if len(distinct) > 10 {
		t.Errorf("the windows of 5 minutes have slice_count=%d, expected at most 10", len(distinct))
	}
	if slice := SelectSlice(
		model.TimeRange{Start: origin + secondNanos, End: origin + 59*secondNanos},
		minuteNanos,
	); !slice.IsEmpty() {
		t.Errorf("slice=%v, expected none", slice)
	}
}
