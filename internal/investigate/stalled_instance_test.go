package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

// One host of 16 gets its requests, but has delivered none for 4 minutes. They can all have failed.
func TestSmallStalledInstanceExcludesNoAnomaly(t *testing.T) {
	t.Parallel()
	const hostCount, rate, stopSeconds = 16, 5, -240
	data := newTelemetry()
	for number := range 1800 * rate {
		seconds, hop := float64(number)/rate-1800, data.drawHop("tax", 1, 0)
		if hop.index = number % hostCount; hop.index > 0 || seconds <= stopSeconds {
			data.addRequest(seconds, hop)
		}
	}
	result := data.analyzeWithCoverage(t, Request{Service: "tax"}, func(window model.TimeRange) []coverage.Coverage {
		return []coverage.Coverage{newStoppedCoverage("tax", window, convertSeconds(stopSeconds), "tax-0")}
	})
	var violation error
	if result.Verdict == report.VerdictNoAnomaly {
		violation = fmt.Errorf("summary=%q", result.Summary)
	}
	knownbugtest.ExpectFailure(t, "small_stalled_instance_permits_no_anomaly", violation)
}
