package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// compareFirstCause returns an error unless the first cause of result is expected, which is a service and a kind.
func compareFirstCause(result *report.Result, expected string) error {
	if len(result.Causes) > 0 && result.Causes[0].Service+" "+result.Causes[0].Kind == expected {
		return nil
	}
	return fmt.Errorf("summary=%q, expected the cause %q", result.Summary, expected)
}

func TestKnownBugFewBadRequestsAreMissed(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := -600; seconds < 0; seconds += 8 {
		hop := data.drawHop("payments", 1, selectValue(seconds > -300 && seconds%64 == 0, 1.0, 0))
		data.addRequest(float64(seconds), hop)
	}
	knownbugtest.ExpectFailure(t, "investigation_few_bad_requests",
		compareFirstCause(data.analyze(t, Request{}), "payments service"))
}

func TestKnownBugUnrecordedCallIsTheCallersOwnTime(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 2) {
		// Both wait for currency, but checkout calls it ten times, and passes no trace context.
		checkout, currency := data.drawHop("checkout", 1, 0), data.drawHop("currency", 1, 0)
		currency.ownMillis = selectValue(seconds > -240, 100.0, 5)
		checkout.ownMillis = 10 * currency.ownMillis
		data.addRequest(seconds, data.drawHop("web", 1, 0), currency)
		data.addRequest(seconds, data.drawHop("web", 1, 0), checkout)
	}
	result, violation := data.analyze(t, Request{}), error(nil)
	if formatCauses(result) != "currency service map[]" {
		violation = fmt.Errorf("causes=%q, expected only currency", formatCauses(result))
	}
	knownbugtest.ExpectFailure(t, "investigation_recorded_misses", violation)
}

func TestKnownBugContentionOfAFewMillisecondsIsACause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 10) {
		// Both services share a machine, whose other load makes each of them 2.5 times as slow.
		gateway, cart := data.drawHop("gateway", 2, 0), data.drawHop("cart", 2, 0)
		gateway.ownMillis = selectValue(seconds > -240, 10.0, 4)
		cart.ownMillis = gateway.ownMillis
		data.addRequest(seconds, gateway, cart)
	}
	result, violation := data.analyze(t, Request{}), error(nil)
	if len(result.Causes) > 0 {
		violation = fmt.Errorf("summary=%q, expected no cause", result.Summary)
	}
	knownbugtest.ExpectFailure(t, "investigation_machine_contention", violation)
}

func TestKnownBugGradualLossOfThreeQuartersOfTheRequestsIsMissed(t *testing.T) {
	t.Parallel()
	data := newVaryingTraffic(true, -2400, func(seconds float64) float64 { return 10 * min(1, max(0.25, (-60-seconds)/300)) })
	knownbugtest.ExpectFailure(t, "investigation_gradual_loss", compareFirstCause(data.analyze(t, Request{}), "payments traffic"))
}

func TestKnownBugFlappingCalleeIsNoCauseBetweenItsBursts(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, "investigation_flapping_fault",
		compareFirstCause(newFlappingCallee(1, -830, 110).analyze(t, Request{}), "fraud service"))
}

func TestKnownBugGradualRiseOfDemandIsBlamedForFailures(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-2400, 0, 9) {
		if data.Float64() < max(0.28, 1+seconds/1600) {
			data.addRequest(seconds, data.drawHop("gateway", 2, 0), data.drawHop("payments", 2, selectValue(seconds > -300, 0.1, 0)))
		}
	}
	knownbugtest.ExpectFailure(t, "investigation_fault_during_growth",
		compareFirstCause(data.analyze(t, Request{}), "payments service"))
}

func TestKnownBugOldPartlySkippedStepIsMissed(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for seconds := range data.generateTimes(-3600, 0, 3) {
		if data.addLog(instance, seconds, "request received", false); seconds < -1200 || data.IntN(2) == 0 {
			data.addLog(instance, seconds, "ledger entry written", false)
		}
	}
	knownbugtest.ExpectFailure(t, "investigation_old_partly_skipped_step",
		compareFirstCause(data.analyze(t, Request{}), "payments service"))
}
