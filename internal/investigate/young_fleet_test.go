package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/report"
)

// The default window, extended to a whole minute, has all records. The fleet is too large for a read of all details.
func TestHealthyFleetWithFiveMinutesOfRecordsHasNoAnomaly(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 100 {
		for seconds := -320.0; seconds < 0; seconds += 4 {
			data.addRequest(seconds, data.drawHop(fmt.Sprint("service-", index), 1, 0))
		}
	}
	if result := data.analyze(t, Request{}); result.Verdict != report.VerdictNoAnomaly {
		t.Errorf("verdict=%s summary=%q, expected no_anomaly", result.Verdict, result.Summary)
	}
}
