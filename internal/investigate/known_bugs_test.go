package investigate

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

// compareFirstCause returns an error unless the first cause of result is expected, which is a service and a kind.
func compareFirstCause(result *report.Result, expected string) error {
	if len(result.Causes) > 0 && result.Causes[0].Service+" "+result.Causes[0].Kind == expected {
		return nil
	}
	return fmt.Errorf("summary=%q, expected the cause %q", result.Summary, expected)
}

// compareCauses returns an error unless formatCauses returns expected for result.
func compareCauses(result *report.Result, expected string) error {
	if actual := formatCauses(result); actual != expected {
		return fmt.Errorf("causes=%q, expected %q", actual, expected)
	}
	return nil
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

func TestKnownBugOldLossOfHalfOfTheRequestsIsMissed(t *testing.T) {
	t.Parallel()
	data := newVaryingTraffic(true, -8*3600, func(seconds float64) float64 { return selectValue(seconds > -7000, 0.5, 1) })
	knownbugtest.ExpectFailure(t, "investigation_old_partial_loss",
		compareFirstCause(data.analyze(t, Request{}), "payments traffic"))
}

func TestKnownBugRelapseOfALongLossIsMissed(t *testing.T) {
	t.Parallel()
	data := newVaryingTraffic(true, -9000, func(seconds float64) float64 {
		return selectValue(seconds < -6600 || -1200 < seconds && seconds < -300, 1, 0.2)
	})
	knownbugtest.ExpectFailure(t, "investigation_relapse_of_long_loss",
		compareFirstCause(data.analyze(t, Request{}), "payments traffic"))
}

func TestKnownBugHealthChecksHideLostRequests(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 6) {
		hop := data.drawHop("payments", 2, 0)
		if hop.name = selectValue(data.IntN(4) > 0, "GET /healthz", ""); hop.name != "" || seconds < -300 {
			data.addRequest(seconds, hop)
		}
	}
	knownbugtest.ExpectFailure(t, "investigation_loss_among_health_checks",
		compareFirstCause(data.analyze(t, Request{}), "payments traffic"))
}

func TestKnownBugReadinessChecksOfStartingPodsAreACause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 3) {
		data.addRequest(seconds, data.drawHop("payments", 2, 0))
	}
	for index := range 8 { // From the third on, a pod starts every 30 s, and is ready 30 s later.
		start := selectValue(index < 2, -1500, -240+30*float64(index))
		for seconds := max(start, -1200); seconds < 0; seconds += 2 {
			data.addRequest(seconds, testHop{
				testInstance: testInstance{service: "payments", index: index}, name: "GET /readyz",
				status: selectValue(seconds < start+30, 503, 200),
			})
		}
	}
	knownbugtest.ExpectFailure(t, "investigation_readiness_failures", compareCauses(data.analyze(t, Request{}), ""))
}

func TestKnownBugPeriodicBacklogWithAShortHistoryIsACause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := -5400.0; seconds < 0; seconds += 15 {
		data.addRow(model.Metrics, testInstance{service: "kafka"}, seconds, blocktest.Row{
			"name": "kafka_consumergroup_lag", "value": selectValue(math.Mod(seconds+200+36000, 1200) < 300, 3000.0, 3),
		})
	}
	knownbugtest.ExpectFailure(t, "investigation_periodic_load", compareCauses(data.analyze(t, Request{}), ""))
}

func TestKnownBugSlowHostOfACallerIsHiddenByAnInheritedDelay(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 4) {
		gateway, payments := data.drawHop("gateway", 4, 0), data.drawHop("payments", 2, 0)
		gateway.ownMillis = selectValue(seconds > -300 && gateway.index == 1, 300.0, 20)
		payments.ownMillis = selectValue(seconds > -800, 1000.0, 20)
		data.addRequest(seconds, gateway, payments)
	}
	knownbugtest.ExpectFailure(t, "investigation_hidden_second_fault",
		compareCauses(data.analyze(t, Request{}), paymentsCause+"; gateway host map[host.name:gateway-1]"))
}

func TestKnownBugEndedOutageIsACauseWhileItsCalleeFails(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3600, 0, 4) {
		data.addRequest(seconds, data.drawHop("auth", 2, selectValue(-1500 < seconds && seconds < -350, 0.8, 0)),
			data.drawHop("payments", 2, selectValue(seconds > -300, 0.06, 0)))
	}
	knownbugtest.ExpectFailure(t, "investigation_ended_fault_is_cause",
		compareCauses(data.analyze(t, Request{}), paymentsCause))
}

func TestKnownBugSlowReleaseIsMissedBesideFastRejections(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-2400, 0, 8) {
		hop := data.drawHop("payments", 2, 0)
		hop.version, hop.ownMillis = selectValue(seconds > -500, "v2", "v1"), selectValue(seconds > -500, 160.0, 80)
		if data.IntN(3) > 0 {
			hop.status, hop.ownMillis = 401, 1
		}
		if hop.status == 200 || seconds < -150 {
			data.addRequest(seconds, hop)
		}
	}
	knownbugtest.ExpectFailure(t, "investigation_bad_release_not_named",
		compareFirstCause(data.analyze(t, Request{}), "payments release"))
}

func TestKnownBugRecentLossInUnequalStreamsIsMissed(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index, rate := range []float64{20, 0.2, 20, 0.2, 0.2} {
		data.addSparseCounter(testInstance{service: "payments", index: index}, requestCounter, 11*float64(index)-2395, 0, 60,
			func(seconds float64) float64 { return selectValue(seconds > -240, rate/2, rate) })
	}
	knownbugtest.ExpectFailure(t, "investigation_recent_loss_in_sparse_points",
		compareFirstCause(data.analyze(t, Request{}), "payments traffic"))
}

func TestKnownBugRolloutShortlyBeforeTheFallOfACounterIsBlamed(t *testing.T) {
	t.Parallel()
	var violation error
	for _, rolloutSeconds := range []float64{-370, -390, -420} {
		data, labels := newTelemetry(), blocktest.Row{"name": "orders_settled"}
		getRate := func(seconds float64) float64 { return selectValue(seconds > -240, 4.0, 10) }
		for index := range 4 {
			end := rolloutSeconds + 5*float64(index)
			data.addSparseCounter(testInstance{service: "payments", index: index}, labels, 60*data.Float64()-2400, end, 60, getRate)
			data.addSparseCounter(testInstance{service: "payments", index: 4 + index, version: "v2"}, labels, end+60, 0, 60, getRate)
		}
		violation = errors.Join(violation, compareFirstCause(data.analyze(t, newNamedCounterRequest()), "payments service"))
	}
	knownbugtest.ExpectFailure(t, "investigation_rollout_before_counter_fall", violation)
}

func TestKnownBugBurstInAFailureCounterIsACause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 4 {
		data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "payment_errors_total"},
			12*float64(index)-2395, 0, 60, func(seconds float64) float64 { return selectValue(-80 < seconds && seconds < -70, 2, 0.02) })
	}
	knownbugtest.ExpectFailure(t, "investigation_burst_in_sparse_points", compareCauses(data.analyze(t, Request{}), ""))
}
