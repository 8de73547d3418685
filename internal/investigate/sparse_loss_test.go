package investigate

import (
	"strings"
	"testing"
)

func TestAnEmptyLastCellIsNoStopOfTelemetry(t *testing.T) {
	t.Parallel()
	for _, end := range []float64{-15, -200} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-2400, -500, 1) {
			data.addRequest(seconds, data.drawHop("payments", 1, 0))
		}
		for seconds := -490.0; seconds < end; seconds += 12 {
			data.addRequest(seconds, data.drawHop("payments", 1, 0))
		}
		data.addHealthyServices(1, -2400)
		if result := data.analyze(t, Request{}); end == -15 {
			checkCauses(t, result, paymentsLoss)
		} else if checkInconclusive(t, result); !strings.Contains(result.Summary, "stopped sending") {
			t.Errorf("summary=%q, expected a stop", result.Summary)
		}
	}
}
