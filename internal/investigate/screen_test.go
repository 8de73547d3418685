package investigate

import (
	"math"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// TestScreeningsOfEarlierEpochsDoNotChangeAResult screens windows that end before, in and after the records that arrive
// between two epochs.
func TestScreeningsOfEarlierEpochsDoNotChangeAResult(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 3 * time.Minute, lagging: map[model.Signal][]string{}}
	for _, signal := range model.Signals {
		fleet.lagging[signal] = testServices[:2]
	}
	fleet.generateRows()
	earlier := reader{fleet.newEngine(math.MaxInt32), fleet.getSnapshot()}
	fleet.lagging = nil
	fleet.generateRows()
	later, uncached := reader{fleet.newEngine(math.MaxInt32), fleet.getSnapshot()}, reader{fleet.newEngine(math.MaxInt32), fleet.getSnapshot()}
	later.results, later.snapshot.Epoch.Number = earlier.results, earlier.snapshot.Epoch.Number+1

	for end := fleet.getEnd() - 2*lagNanos; end <= fleet.getEnd(); end += summary.BucketNanos {
		task := servicesTask{Services: testServices, FleetSize: getFleetSize(1 << 20), Windows: windows{
			Baseline: model.TimeRange{Start: testStart, End: fleet.getOnset()}, Current: model.TimeRange{Start: fleet.getOnset(), End: end},
		}}
		var screenings [3][][]byte
		for index, r := range []reader{earlier, later, uncached} {
			var err error
			if screenings[index], err = r.screenServices(t.Context(), task); err != nil {
				t.Fatal(err)
			}
		}
		if difference := cmp.Diff(screenings[2], screenings[1]); difference != "" {
			t.Errorf("end=%s: the screenings differ from those without a cache:\n%s", model.Time(end), difference)
		}
		if end == fleet.getEnd() && cmp.Equal(screenings[0], screenings[1]) {
			t.Error("the late records changed no screening")
		}
	}
}
