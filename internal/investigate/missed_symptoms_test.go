package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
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
	if err := findMissedCause(t, generateTelemetry(6), generateTelemetry(600)); err != nil {
		t.Error(err)
	}
}

func TestAnalyzeFindsANewErrorAmongTemplatesThatComeAndGo(t *testing.T) {
	for _, expected := range []string{paymentsCause, ""} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data, instance := newTelemetry(), testInstance{service: "payments"}
			addError := func(seconds float64, number int) {
				data.addLog(instance, seconds, strings.Repeat(formatWord(number)+" ", 2)+formatWord(number), true)
			}
			for seconds := range data.generateTimes(-900, 0, 25) {
				addError(seconds, data.IntN(900))
			}
			for seconds := -890.0; seconds < 0; seconds += 3 { // Each of these templates lasts a minute.
				addError(seconds, 1000+int(-seconds/60))
			}
			for seconds := -290.0; seconds < 0 && expected != ""; seconds += 3 {
				data.addLog(instance, seconds, "cannot refund order", true)
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeFindsAnOwnFaultDuringALargerInheritedOne(t *testing.T) {
	t.Run("delay", func(t *testing.T) {
		t.Parallel()
		data := newTelemetry()
		data.addFaultAfterRelease(-200, 220)
		checkCauses(t, data.analyze(t, Request{}), "fraud service map[]; payments release map[service.version:v2]")
	})
	t.Run("delay of all instances without a release", func(t *testing.T) {
		t.Parallel()
		data := newTelemetry()
		data.addFaultAfterRelease(-200, 220)
		for _, row := range data.rows[model.Traces] {
			row["version"] = "v1"
		}
		checkPossibleSecondFault(t, data.analyze(t, Request{}), "fraud", "payments")
	})
	for version, expected := range map[string]string{"v2": "payments release map[service.version:v2]", "v1": paymentsCause} {
		t.Run("failures of "+version, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1200, 0, 4) {
				payments := data.drawHop("payments", 2, selectValue(seconds > -240, 0.13, 0))
				payments.version = selectValue(seconds > -240, version, "v1")
				data.addRequest(seconds, payments, data.drawHop("fraud", 2, selectValue(seconds > -700, 0.4, 0)))
			}
			checkCauses(t, data.analyze(t, Request{}), "fraud service map[]; "+expected)
		})
	}
}

func TestAnalyzeExaminesTheLastScrape(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for code, getIncrease := range map[int]func(isLast bool) float64{
		200: func(isLast bool) float64 { return selectValue(isLast, 1440.0, 1796) },
		500: func(isLast bool) float64 { return selectValue(isLast, 360.0, 4) },
	} {
		for total, seconds := 0.0, -1836.0; seconds < 0; seconds += 60 {
			total += getIncrease(seconds > -60)
			data.addRow(model.Metrics, testInstance{service: "payments"}, seconds, blocktest.Row{
				"name": "http_requests_total", "attr.code": code, "value": total,
				"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true,
			})
		}
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}
