package progress

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

func TestMarkersOfAllSeriesEndAnOTLPTargetWithoutUp(t *testing.T) {
	delivery := Delivery{ReceiveTime: testStartTime + 100e9, MaxTime: testStartTime + 100e9, TracksOTLPScrapes: true}
	run := collectRun(t, delivery, formatResource("a", "", "load", 0, 0), formatResource("a", "", "load", 15, 1))
	var violation error
	for origin := range run.Origins() {
		if !origin.HaveAllSeriesEnded() {
			violation = fmt.Errorf("progress=%+v is open after the marker of its only series", origin.Progress)
		}
	}
	knownbugtest.ExpectFailure(t, "forwarded_target_without_up_stays_silent", violation)
}
