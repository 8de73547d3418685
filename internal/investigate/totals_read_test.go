package investigate

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/model"
)

func TestTotalsOfABaselineAreFewCellsInsideIt(t *testing.T) {
	for _, length := range []int64{2 * minute, 7 * minute, 15 * minute, hour, 5 * hour, 7 * day} {
		for start := testStart; start < testStart+2*hour; start += 37 * second {
			baseline := model.TimeRange{Start: start, End: start + length}
			grid := selectBaselineTotals(baseline)
			times := grid.GetTimes()
			if times.Intersect(baseline) != times || grid.CellCount > 4 || 6*(times.End-times.Start) < length {
				t.Fatalf("baseline=%v: grid=%+v, expected up to 4 cells with a sixth of it", baseline, grid)
			}
		}
	}
}

func TestTheMembersOfAnEpisodeAreNotExaminedAsSuspects(t *testing.T) {
	t.Parallel()
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, 5*time.Minute
	fleet.generateRows()
	fleet.addQuietServices()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	countServices := func(step string) float64 {
		return testutil.ToFloat64(f.engine.examinedServices.WithLabelValues(step))
	}
	previousCount := countServices("details")
	result := f.project(Request{
		Current: f.getWindow(time.Minute, 4*time.Minute), Baseline: f.getWindow(-4*time.Minute, -time.Minute),
	})
	checkCauses(t, result, "rates-api dependency map[]")
	if detailCount := countServices("details") - previousCount; detailCount > 0 || countServices("regressions") == 0 {
		t.Errorf("detail_count=%g, regression_count=%g, expected only regressions", detailCount, countServices("regressions"))
	}
}
