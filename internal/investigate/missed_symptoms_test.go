package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// findMissedCause requires a cause in control, and returns an error if trigger has none.
func findMissedCause(t *testing.T, control, trigger *testTelemetry) error {
	request := Request{Current: newTestWindow(-300, 0), Baseline: newTestWindow(-600, -300)}
	if result := control.analyze(t, request); result.Verdict != report.VerdictCauseFound {
		t.Fatalf("the control has verdict=%s summary=%q, expected a cause", result.Verdict, result.Summary)
	}
	if result := trigger.analyze(t, request); result.Verdict != report.VerdictCauseFound {
		return fmt.Errorf("verdict=%s summary=%q, expected a cause", result.Verdict, result.Summary)
	}
	return nil
}

func TestAnalyzeFindsAStepThatHalfOfTheRequestsSkip(t *testing.T) {
	t.Parallel()
	generateTelemetry := func(skippedShare float64) *testTelemetry {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		for seconds := range data.generateTimes(-600, 0, 10) {
			data.addRequest(seconds, testHop{testInstance: instance})
			data.addLog(instance, seconds, "request handled", false)
			if seconds < -300 || data.Float64() >= skippedShare {
				data.addLog(instance, seconds, "wrote the ledger entry", false)
			}
		}
		return data
	}
	if err := findMissedCause(t, generateTelemetry(0.9), generateTelemetry(0.5)); err != nil {
		t.Error(err)
	}
}

func TestAnalyzeFindsHarmThatDoesNotMoveAnOverflowSeries(t *testing.T) {
	t.Parallel()
	generateTelemetry := func(operationCount int) *testTelemetry {
		data := newTelemetry()
		for seconds := range data.generateTimes(-600, 0, 30) {
			hop := data.drawHop("payments", 1, 0.2)
			hop.name = "GET /users/" + formatWord(data.IntN(operationCount))
			data.addRequest(seconds, hop)
		}
		for seconds := range data.generateTimes(-600, 0, 0.2) {
			hop := data.drawHop("payments", 1, selectValue(seconds > -300, 0.9, 0))
			hop.name = "POST /v1/refunds"
			data.addRequest(seconds, hop)
		}
		return data
	}
	knownbugtest.ExpectFailure(t, "rollup_overflow_hides_neighbor",
		findMissedCause(t, generateTelemetry(6), generateTelemetry(600)))
}
