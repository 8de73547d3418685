package changes

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestPlanReadsBoundsTheScanOfABusyServiceBeforeAnOnset(t *testing.T) {
	getTimes := func(firstMinute, endMinute int64) model.TimeRange {
		return model.TimeRange{Start: firstMinute * int64(time.Minute), End: endMinute * int64(time.Minute)}
	}
	indexes := []ServiceIndex{{Service: "cart", HasSpans: true, LogRate: 2500, Statements: []Statement{
		{Template: "reloaded revision <*>", SuggestsChange: true, Count: 15, CellCount: 1, Times: getTimes(65, 66)},
		{Template: "transaction rolled back", SuggestsChange: true, Count: 20, CellCount: 12, Times: getTimes(60, 92)},
	}}}
	for endsAtOnset, expectedDuration := range map[bool]time.Duration{false: 32 * time.Minute, true: 5 * time.Minute} {
		lookup := Lookup{Times: getTimes(60, 92), Names: []string{"cart"}, EndsAtOnset: endsAtOnset}
		duration, hasReload := time.Duration(0), false
		for _, read := range NewSearch(lookup, Directory{Services: lookup.Names}, indexes).PlanReads() {
			times := model.TimeRange{Start: int64(read.Request.Start), End: int64(read.Request.End)}
			duration, hasReload = duration+time.Duration(times.End-times.Start), hasReload || times.Overlaps(getTimes(65, 66))
		}
		if duration != expectedDuration || !hasReload {
			t.Errorf("ends_at_onset=%t: duration=%s has_reload=%t, expected %s with the reload", endsAtOnset, duration, hasReload, expectedDuration)
		}
	}
}
