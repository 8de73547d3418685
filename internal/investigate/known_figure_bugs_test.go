package investigate

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

func TestKnownBugEventsAreDatedByTheirCell(t *testing.T) {
	t.Parallel()
	analyzeCanary := func(release float64) error {
		data := newTelemetry()
		for seconds := range data.generateTimes(release-1800, 0, 4) {
			hop := data.drawHop("payments", 8, 0.002)
			if seconds >= release && hop.index < 2 {
				hop.version, hop.status = "v2", selectValue(data.Float64() < 0.6, 500, 200)
			}
			data.addRequest(seconds, data.drawHop("shop", 2, 0), hop)
		}
		result := data.analyze(t, Request{})
		if err := compareFirstCause(result, "payments release"); err != nil {
			t.Fatal(err)
		}
		for _, event := range result.Causes[0].Events {
			if delay := float64(event.Time.UnixNano()-convertSeconds(release)) / 1e9; math.Abs(delay) > 30 {
				return fmt.Errorf("event=%q is %.0f s after the release, expected at most 30 s", event.Summary, delay)
			}
		}
		return nil
	}
	if err := analyzeCanary(-320); err != nil {
		t.Error(err)
	}
	knownbugtest.ExpectFailure(t, "report_dates_onset_by_cell", analyzeCanary(-2120))
}
