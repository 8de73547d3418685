package investigate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// The failures of tax have one level throughout, and are sampled at their onset.
func TestKnownBugAFaultThatMovesToTheCallerKeepsItsFirstCause(t *testing.T) {
	t.Parallel()
	const moveAge = 190 * time.Second
	fleet, requestCount := testFleet{instrumentation: peerNames, window: 5 * time.Minute}, 0
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		if sinceOnset >= 0 && request.service == selectValue(sinceOnset > moveAge, "tax", "rates-api") {
			requestCount++
			request.isError = request.isError || requestCount%5 < 2
		}
	}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	var violation error
	if causes := listOngoingCauses(f.record.Content); !slices.Equal(causes, []string{"tax"}) {
		violation = fmt.Errorf("causes=%q, expected only tax", causes)
	}
	knownbugtest.ExpectFailure(t, "investigation_moved_fault", violation)
}
