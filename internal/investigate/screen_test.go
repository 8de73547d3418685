package investigate

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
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

func TestOnlyShortWindowsOfABusyTenantAvoidRawRecords(t *testing.T) {
	start := ceilTime(testStart, minute)
	spans := block.NewBuilder(testTenant, model.Traces)
	oneSecond := blocktest.Build(testTenant, model.Traces, slices.Repeat([]blocktest.Row{{"time": start, "service": "cart"}}, busyRecordsPerSecond)...)
	for range minute / second {
		spans.AppendBlock(oneSecond)
	}
	r := reader{NewEngine(EngineOptions{Queries: query.NewMemoryEngine([]*block.Block{spans.Snapshot()})}), new(testFleet).getSnapshot()}
	testCases := []struct {
		name             string
		endNanos, length int64
		expected         bool
	}{
		{"short window", start + minute + second, 2 * minute, true},
		{"long window", start + minute + second, 5 * minute, false},
		{"after the traffic", start + 2*minute, 2 * minute, false},
	}
	for _, testCase := range testCases {
		compared := windows{getPrecedingRange(start-10*minute, testCase.length), getPrecedingRange(testCase.endNanos, testCase.length)}
		if actual, err := r.isBusy(t.Context(), compared); err != nil || actual != testCase.expected {
			t.Errorf("%s: is_busy=%t err=%v, expected %t", testCase.name, actual, err, testCase.expected)
		}
	}
}
