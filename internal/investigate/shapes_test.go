package investigate

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAnalyzeFindsAFlappingCalleeBetweenItsBursts(t *testing.T) {
	t.Parallel()
	checkCauses(t, newFlappingCallee(1, -830, 110).analyze(t, Request{}), "fraud service map[]")
}

func TestAnalyzeFindsAGradualLossOfThreeQuartersOfTheRequests(t *testing.T) {
	t.Parallel()
	data := newVaryingTraffic(true, -2400, func(seconds float64) float64 { return 10 * min(1, max(0.25, (-60-seconds)/300)) })
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}

func TestAnalyzeTakesNoContentionOfAFewMillisecondsForACause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 10) {
		// Both services share a machine, whose other load makes each of them 2.5 times as slow.
		gateway, cart := data.drawHop("gateway", 2, 0), data.drawHop("cart", 2, 0)
		gateway.ownMillis = selectValue(seconds > -240, 10.0, 4)
		cart.ownMillis = gateway.ownMillis
		data.addRequest(seconds, gateway, cart)
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoBurstInAFailureCounterForACause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 4 {
		data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "payment_errors_total"},
			12*float64(index)-2395, 0, 60, func(seconds float64) float64 { return selectValue(-80 < seconds && seconds < -70, 2, 0.02) })
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoPeriodicBacklogWithAShortHistoryForACause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := -5400.0; seconds < 0; seconds += 15 {
		data.addRow(model.Metrics, testInstance{service: "kafka"}, seconds, blocktest.Row{
			"name": "kafka_consumergroup_lag", "value": selectValue(math.Mod(seconds+200+36000, 1200) < 300, 3000.0, 3),
		})
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeFindsARecentLossInUnequalStreams(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index, rate := range []float64{20, 0.2, 20, 0.2, 0.2} {
		data.addSparseCounter(testInstance{service: "payments", index: index}, requestCounter, 11*float64(index)-2395, 0, 60,
			func(seconds float64) float64 { return selectValue(seconds > -240, rate/2, rate) })
	}
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}

func TestAnalyzeBlamesNoRolloutShortlyBeforeTheFallOfACounter(t *testing.T) {
	t.Parallel()
	for _, rolloutSeconds := range []float64{-370, -390, -420} {
		data, labels := newTelemetry(), blocktest.Row{"name": "orders_settled"}
		getRate := func(seconds float64) float64 { return selectValue(seconds > -240, 4.0, 10) }
		for index := range 4 {
			end := rolloutSeconds + 5*float64(index)
			data.addSparseCounter(testInstance{service: "payments", index: index}, labels, 60*data.Float64()-2400, end, 60, getRate)
			data.addSparseCounter(testInstance{service: "payments", index: 4 + index, version: "v2"}, labels, end+60, 0, 60, getRate)
		}
		checkCauses(t, data.analyze(t, newNamedCounterRequest()), paymentsCause)
	}
}

func TestAnalyzeFindsASlowReleaseBesideFastRejections(t *testing.T) {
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
	checkCauses(t, data.analyze(t, Request{}), "payments release map[service.version:v2]")
}

func TestAnalyzeTakesNoReadinessProbesOfStartingPodsForACause(t *testing.T) {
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
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeFindsLostRequestsAmongManyProbes(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 6) {
		hop := data.drawHop("payments", 2, 0)
		if hop.name = selectValue(data.IntN(4) > 0, "GET /healthz", ""); hop.name != "" || seconds < -300 {
			data.addRequest(seconds, hop)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}

func TestAnalyzeListsNoEndedOutageWhileItsCalleeFails(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3600, 0, 4) {
		data.addRequest(seconds, data.drawHop("auth", 2, selectValue(-1500 < seconds && seconds < -350, 0.8, 0)),
			data.drawHop("payments", 2, selectValue(seconds > -300, 0.06, 0)))
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeFindsAnOldLossOfHalfOfTheRequests(t *testing.T) {
	t.Parallel()
	data := newVaryingTraffic(true, -8*3600, func(seconds float64) float64 { return selectValue(seconds > -7000, 0.5, 1) })
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}

// The first scrape of a process has the failures of its whole life, but a new series only those of one interval.
func TestAnalyzeCountsTheFirstValueOfANewSeriesOfFailures(t *testing.T) {
	t.Parallel()
	for index, expected := range []string{paymentsCause, ""} {
		data := newTelemetry()
		getRequests := func(seconds float64) float64 { return selectValue(seconds == -131, 20.0, 100) }
		success := blocktest.Row{"name": "http_requests_total", "attr.code": 200}
		data.addCounter(testInstance{service: "payments"}, -1800, success, getRequests)
		instance := testInstance{service: "payments", index: index}
		if index > 0 {
			data.addCounter(instance, -140, success, getRequests)
		}
		data.addCounter(instance, -140, blocktest.Row{"name": "http_requests_total", "attr.code": 500},
			func(seconds float64) float64 { return selectValue(seconds == -131, 500.0, 0) })
		data.rows[model.Metrics] = slices.DeleteFunc(data.rows[model.Metrics], func(row blocktest.Row) bool {
			return (row["time"].(int64)-convertSeconds(-131))%minute != 0
		})
		result := data.analyze(t, Request{Current: newTestWindow(-300, 0)})
		if checkCauses(t, result, expected); expected != "" {
			checkFigure(t, result, 0, 0.49)
		}
	}
}

func TestAnalyzeScoresLateServicesOnlyInTheirDeliveredCells(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range maxDetailedServices + 4 {
		data.addCounter(testInstance{service: fmt.Sprint("late-", index)}, -900, requestCounter, func(float64) float64 { return 100 })
	}
	data.getDelay = func(model.Signal, string, string) float64 { return 180 }
	result := data.analyze(t, Request{Current: newTestWindow(-400, 0), Baseline: newTestWindow(-800, -400)})
	if checkInconclusive(t, result); strings.Contains(fmt.Sprint(result.Gaps), "has moved") {
		t.Errorf("gaps=%q, expected no change of health", result.Gaps)
	}
}

func TestAnalyzeTakesASlowdownOfEachDayForUsual(t *testing.T) {
	t.Parallel()
	for earlierMillis, expected := range map[float64]string{200: "", 50: paymentsCause, 20: paymentsCause} {
		data := newTelemetry()
		for days := range 3 {
			for seconds := range data.generateTimes(-2400, float64(min(days, 1))*900, 1) {
				hop := data.drawHop("payments", 2, 0)
				hop.ownMillis = selectValue(seconds < -400, 20, selectValue(days == 0, 200, earlierMillis))
				data.addRequest(seconds-86400*float64(days), hop)
			}
		}
		result := data.analyze(t, Request{})
		if checkCauses(t, result, expected); strings.Contains(fmt.Sprint(result.Gaps), "usual") != (expected == "") {
			t.Errorf("earlier_millis=%g: gaps=%q", earlierMillis, result.Gaps)
		}
	}
}

// The onset falls at each phase of the cells of an hour and of 6 hours.
func TestAnalyzeFindsFailuresOfAnyAgeUpToADay(t *testing.T) {
	t.Parallel()
	for ageHours := 3.0; ageHours < 26; ageHours += 1.4 {
		data := newTelemetry().addOutages("failures", -(ageHours+14)*3600, 0.02, [2]float64{-ageHours * 3600, 0})
		checkCauses(t, data.analyze(t, Request{}), paymentsCause)
	}
}
