package investigate

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// The regression is in the entry service, so no caller shows it, and only the request's baseline precedes it.
func TestAFleetWideProjectionStatesARegressionThatOnlyItsBaselineShows(t *testing.T) {
	const historyAge = 4 * 24 * time.Hour
	for name, testCase := range map[string]struct {
		addedMillis float64
		hasSign     bool
	}{"moderate": {70, false}, "gross, beside a sign": {3000, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := testFleet{instrumentation: peerNames, window: 6 * time.Minute}
			fleet.applyFault = func(request *testRequest, _ *rand.Rand) {
				if request.service == "storefront" {
					request.addedMillis = testCase.addedMillis
				}
			}
			fleet.generateRows()
			fleet.addLargeTenant(0)
			for _, rows := range fleet.rows {
				for _, row := range rows {
					if timeNanos := row["time"].(int64); timeNanos < fleet.getOnset() {
						row["time"] = timeNanos - int64(historyAge)
					}
				}
			}
			f := newAnalyzedFleet(t, &fleet)
			if f.runTick(fleet.window); len(f.record.Episodes) > 0 {
				t.Fatalf("episodes=%+v, expected none", f.record.Episodes)
			}
			request := Request{
				Current:  f.getWindow(4*time.Minute, 350*time.Second),
				Baseline: f.getWindow(-historyAge-5*time.Minute, -historyAge-time.Minute),
			}
			if testCase.hasSign {
				f.record.Signs["storefront"] = []analysis.Sign{{
					Times: model.TimeRange{Start: f.getOnset() + minute, End: f.getOnset() + 2*minute}, Evidence: 4,
				}}
			}
			result := f.project(request)
			isNamed := slices.ContainsFunc(result.Gaps, func(gap string) bool { return strings.Contains(gap, "storefront") })
			if result.Verdict == report.VerdictNoAnomaly && (testCase.hasSign || !isNamed) {
				t.Errorf("summary=%q, gaps=%q, expected the regression of storefront", result.Summary, result.Gaps)
			}
		})
	}
}
