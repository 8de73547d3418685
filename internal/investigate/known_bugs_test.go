package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/semconv"
)

// compareFirstCause returns an error unless the first cause of result is expected, which is a service and a kind.
func compareFirstCause(result *report.Result, expected string) error {
	if len(result.Causes) > 0 && result.Causes[0].Service+" "+result.Causes[0].Kind == expected {
		return nil
	}
	return fmt.Errorf("summary=%q, expected the cause %q", result.Summary, expected)
}

func TestKnownBugReleaseCoincidesWithAnUnrelatedFault(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 3) {
		hop := data.drawHop("payments", 4, selectValue(seconds > -180, 0.3, 0))
		hop.version = selectValue(seconds > -200, "v2", "v1")
		data.addRequest(seconds, hop)
	}
	knownbugtest.ExpectFailure(t, "investigation_coincident_release",
		compareFirstCause(data.analyze(t, Request{}), "payments service"))
}

func TestKnownBugDeletedDataIsBlamedOnTheCaller(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 3) {
		catalog := data.drawHop("catalog", 2, 0)
		catalog.status = selectValue(seconds > -240 && data.IntN(3) == 0, 404, 200)
		data.addRequest(seconds, data.drawHop("web", 2, 0), catalog)
	}
	knownbugtest.ExpectFailure(t, "investigation_deleted_data",
		compareFirstCause(data.analyze(t, Request{}), "catalog service"))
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

func TestKnownBugCrashedConsumerWithoutALagMetricIsInconclusive(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 2) {
		request := data.addRequest(seconds, data.drawHop("orders", 1, 0))
		producer := data.addSpan(testInstance{service: "orders"}, request,
			blocktest.Row{"name": "publish", "kind": semconv.KindProducer}, seconds, seconds+0.002)
		if seconds < -240 {
			data.addSpan(testInstance{service: "mailer"}, producer,
				blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, seconds+0.05, seconds+0.07)
		}
	}
	knownbugtest.ExpectFailure(t, "investigation_silent_consumer",
		compareFirstCause(data.analyze(t, Request{}), "mailer service"))
}

func TestKnownBugPauseOfFrequentChronicFailuresIsTheBaseline(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1380, 0, 3) {
		data.addRequest(seconds, data.drawHop("payments", 1, selectValue(-780 < seconds && seconds < -680, 0, 0.15)))
	}
	var violation error
	if result := data.analyze(t, Request{}); len(result.Causes) > 0 {
		violation = fmt.Errorf("summary=%q, expected no cause", result.Summary)
	}
	knownbugtest.ExpectFailure(t, "investigation_pause_of_chronic_failures", violation)
}
