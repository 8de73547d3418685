package investigate

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestALossAfterALongSilenceIsFoundAtAnyTimeOfDay(t *testing.T) {
	t.Parallel()
	for _, timeOfDay := range []int64{23 * minute, 11*hour + 7*minute, 20*hour + 19*minute, 20*hour + 40*minute} {
		end := float64(model.FloorTime(telemetryEnd-day, day)+timeOfDay-telemetryEnd) / 1e9
		data := newSeededTelemetry(1)
		for _, period := range []struct{ start, end, rate float64 }{{-88000, -86000, 4}, {-3000, -1200, 4}, {-1200, 0, 0.6}} {
			for seconds := range data.generateTimes(end+period.start, end+period.end, period.rate) {
				data.addRequest(seconds, data.drawHop("payments", 4, 0))
			}
		}
		result := data.analyze(t, Request{Service: "payments", Current: newTestWindow(end-900, end)})
		if len(result.Causes) == 0 {
			t.Errorf("time_of_day_minutes=%d: verdict=%s, gaps=%q", timeOfDay/minute, result.Verdict, result.Gaps)
		}
	}
}
