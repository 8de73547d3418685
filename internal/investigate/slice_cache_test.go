package investigate

import (
	"math"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/model"
)

func TestExplanationsAndEvidenceOfAnEarlierEpochDoNotChangeAResult(t *testing.T) {
	for _, name := range []string{"attribute", "two faults"} {
		fleet := findScenario(name).fleet
		fleet.instrumentation, fleet.window = peerNames, testWindow
		fleet.generateRows()
		complete := fleet.rows
		later, expected := fleet.newEngine(math.MaxInt32), fleet.analyzeWith(t, fleet.newEngine(math.MaxInt32))
		// The earlier epoch lacks every 50th record, so it has the same slices but other rows.
		for _, signal := range model.Signals {
			fleet.rows[signal] = nil
			for index, row := range complete[signal] {
				if index%50 != 0 {
					fleet.rows[signal] = append(fleet.rows[signal], row)
				}
			}
		}
		earlier := fleet.newEngine(math.MaxInt32)
		fleet.analyzeWith(t, earlier)

		later.results = earlier.results
		snapshot := fleet.getSnapshot()
		snapshot.Epoch.Number++
		actual, err := later.Analyze(t.Context(), snapshot, fleet.newRequest("storefront"))
		if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
			t.Errorf("scenario=%q err=%v: the result differs from that without a cache:\n%s", name, err, difference)
		}
	}
}
