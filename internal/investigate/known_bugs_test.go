package investigate

import (
	"cmp"
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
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

// newFewBadRequests returns 75 requests, of which failureCount of the later half fail.
func newFewBadRequests(failureCount int) *testTelemetry {
	data := newTelemetry()
	for seconds := -600; seconds < 0; seconds += 8 {
		hop := data.drawHop("payments", 1, selectValue(seconds >= -64*failureCount && seconds%64 == 0, 1.0, 0))
		data.addRequest(float64(seconds), hop)
	}
	return data
}

func newOldPartlySkippedStep() *testTelemetry {
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for seconds := range data.generateTimes(-3600, 0, 3) {
		if data.addLog(instance, seconds, "request received", false); seconds < -1200 || data.IntN(2) == 0 {
			data.addLog(instance, seconds, "ledger entry written", false)
		}
	}
	return data
}

func newRelapseOfALongLoss() *testTelemetry {
	return newVaryingTraffic(false, -3000, func(seconds float64) float64 {
		return selectValue(-1200 < seconds && seconds < -300, 0.5, 0.1)
	})
}

func TestKnownBugARecurringStopInAFleetIsNoCause(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, "investigation_recurring_stop",
		compareCauses(newRecurringOutage("stopped counter", true, false).analyze(t, Request{}), paymentsLoss))
}

func TestKnownBugUndecidableFaultsAreNoCauses(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, "investigation_few_bad_requests",
		compareFirstCause(newFewBadRequests(3).analyze(t, Request{}), "payments service"))
	knownbugtest.ExpectFailure(t, "investigation_old_partly_skipped_step",
		compareFirstCause(newOldPartlySkippedStep().analyze(t, Request{}), "payments service"))
	knownbugtest.ExpectFailure(t, "investigation_relapse_of_long_loss",
		compareFirstCause(newRelapseOfALongLoss().analyze(t, Request{}), "payments traffic"))
}

func TestKnownBugStallsAsOldAsTheDataAreMissed(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := -9000.0; seconds < 0; seconds += 15 {
		isStalled := math.Mod(seconds+12200, 1200) < 300
		data.addRow(model.Metrics, testInstance{service: "payments"}, seconds,
			blocktest.Row{"name": "kafka_consumergroup_lag", "value": selectValue(isStalled, 3000.0, 3)})
	}
	knownbugtest.ExpectFailure(t, "investigation_periodic_load", compareCauses(data.analyze(t, Request{}), paymentsCause))
}

// newDeclines returns authorizations of which 20% are declined. In the last 400 s, so are all of one of issuerCount issuers.
func newDeclines(issuerCount int) *testTelemetry {
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 10) {
		issuer, hop := data.IntN(issuerCount), data.drawHop("authorizer", 2, 0)
		hop.attributes = blocktest.Row{
			"attr.issuer":      fmt.Sprint("bank-", issuer),
			"attr.auth.result": selectValue(data.IntN(5) == 0 || seconds > -400 && issuer == 1, "declined", "approved"),
		}
		data.addRequest(seconds, hop)
	}
	return data
}

func TestKnownBugDeclinesAreMissed(t *testing.T) {
	t.Parallel()
	const expected = "authorizer attribute map[issuer:bank-1]"
	data := newDeclines(4)
	checkCauses(t, data.analyze(t, Request{}), expected)
	data.addHealthyServices(largeTenantSize, -120)
	knownbugtest.ExpectFailure(t, "investigation_span_declines_in_large_tenant", compareCauses(data.analyze(t, Request{}), expected))
	knownbugtest.ExpectFailure(t, "investigation_declines_of_small_segment", compareCauses(newDeclines(25).analyze(t, Request{}), expected))
}

func TestKnownBugACoincidentChangeIsATrigger(t *testing.T) {
	t.Parallel()
	fleet := testFleet{instrumentation: peerNames, window: testWindow, applyFault: failWhen(isService("cart"))}
	fleet.generateRowsWithLogs([]testLog{{"cart", hostsPerService, -2, "reloaded revision 3fa9c1d"}})
	result, err := fleet.newEngine(math.MaxInt32).Analyze(t.Context(), fleet.getSnapshot(), fleet.newRequest("storefront"))
	if err != nil || len(result.Causes) != 1 {
		t.Fatalf("result=%+v err=%v, expected one cause", result, err)
	}
	if cause := result.Causes[0]; len(cause.Triggers) > 0 {
		checkOnlyCause(t, result, "the time links it")
		err = fmt.Errorf("summary=%q, expected no trigger", cause.Summary)
	}
	knownbugtest.ExpectFailure(t, "investigation_coincident_change", err)
}

func TestKnownBugALoweredSettingIsALossWithoutOtherRequestCounts(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addGauge("max_rps", 0, 0, newStep(-600, 500, 10))
	knownbugtest.ExpectFailure(t, "investigation_qualified_rate_gauge", compareCauses(data.analyze(t, Request{}), ""))
}

func TestKnownBugMicrometersMemoryPoolsShareALimit(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := -1799.0; seconds < 0; seconds += 15 {
		for pool, values := range map[string][2]float64{"Metaspace": {newStep(-600, 1e8, 1.3e8)(seconds), -1}, "Code": {2e7, 1.2e8}} {
			for index, name := range []string{"jvm_memory_used_bytes", "jvm_memory_max_bytes"} {
				data.addRow(model.Metrics, testInstance{service: "payments"}, seconds, blocktest.Row{"name": name, "attr.id": pool, "value": values[index]})
			}
		}
	}
	knownbugtest.ExpectFailure(t, "investigation_memory_pools_share_a_limit", compareCauses(data.analyzeAt(t, 0, Request{}), ""))
}

// analyzeQueues has a point of each of 40 queues every 15 s, unless getLag is negative.
func analyzeQueues(t *testing.T, getLag func(queueIndex int, seconds float64) float64) *report.Result {
	t.Helper()
	data := newTelemetry()
	for seconds := -1799.0; seconds < 0; seconds += 15 {
		for queueIndex := range 40 {
			if lag := getLag(queueIndex, seconds); lag >= 0 {
				data.addRow(model.Metrics, testInstance{service: "payments"}, seconds,
					blocktest.Row{"name": "kafka_consumergroup_lag", "attr.topic": fmt.Sprint("topic-", queueIndex), "value": lag})
			}
		}
	}
	return data.analyzeAt(t, 0, Request{})
}

func TestKnownBugsOfTheMeanOfQueues(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, "investigation_one_of_several_queues", compareCauses(analyzeQueues(t, func(queueIndex int, seconds float64) float64 {
		return selectValue(queueIndex == 0, 20+2*max(seconds+600, 0), 0)
	}), paymentsCause))
	knownbugtest.ExpectFailure(t, "investigation_changed_set_of_queues", compareCauses(analyzeQueues(t, func(queueIndex int, seconds float64) float64 {
		return selectValue(queueIndex == 0, 500, newStep(-600, 0, -1)(seconds))
	}), ""))
}

func TestKnownBugADrainedHostIsBlamedIfOthersDropSpans(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-2400, -1, 3) {
		caller, callee := data.drawHop("gateway", 2, 0), data.drawHop("ledger", 4, 0)
		hasFailed := seconds > -400 && callee.index == 0
		if seconds > -600 {
			callee.index = 1 + data.IntN(3)
		}
		if !hasFailed && (seconds < -600 || data.Float64() > 0.2) {
			data.addRequest(seconds, caller, callee)
			continue
		}
		status := selectValue(hasFailed, 502, 200)
		call := newHTTPSpan("POST", semconv.KindClient, status)
		call["attr.peer.service"] = "ledger"
		request := data.addSpan(caller.testInstance, nil, newHTTPSpan(caller.name, semconv.KindServer, status), seconds, seconds+0.04)
		data.addSpan(caller.testInstance, request, call, seconds+0.01, seconds+0.03)
	}
	knownbugtest.ExpectFailure(t, "investigation_drain_beside_dropped_spans", compareFirstCause(data.analyze(t, Request{}), "ledger service"))
}

// From second -700, shop rolls out a release that never calls ledger. Its polling route lasts until pollingEnd.
func TestKnownBugAReleaseThatDropsItsCallsIsMissedIfAnotherRouteStops(t *testing.T) {
	t.Parallel()
	compareRelease := func(pollingEnd float64) error {
		data := newTelemetry()
		for seconds := range data.generateTimes(-3600, -1, 3) {
			hops := []testHop{data.drawHop("gateway", 2, 0), data.drawHop("shop", 6, 0), data.drawHop("ledger", 2, 0)}
			if data.IntN(10) == 0 {
				data.addRequest(seconds, data.drawHop("billing", 1, 0), hops[2])
			}
			if seconds > -700+60*float64(hops[1].index) {
				hops[1].version, hops = "v2", hops[:2]
			}
			data.addRequest(seconds, hops...)
			if pollingHop := hops[1]; data.Float64() < 0.6 && seconds < pollingEnd {
				pollingHop.name = "GET /order-status"
				data.addRequest(seconds, pollingHop)
			}
		}
		return compareFirstCause(data.analyze(t, Request{}), "shop release")
	}
	if err := compareRelease(0); err != nil {
		t.Error(err)
	}
	knownbugtest.ExpectFailure(t, "investigation_release_drops_calls", compareRelease(-700))
}

func TestKnownBugConnectionsOfSeveralDatabasesAreNoSymptom(t *testing.T) {
	t.Parallel()
	result := analyzeConnections(t, "pg_stat_activity_count", "active", "pg_settings_max_connections", 25, 25)
	knownbugtest.ExpectFailure(t, "investigation_connections_of_several_databases", compareFirstCause(result, "payments resource"))
}

// After a steady hour at 200 ms, every request takes 1.7 times as long.
func TestKnownBugAModerateLatencyStepFadesAsItLasts(t *testing.T) {
	t.Parallel()
	compareStep := func(faultSeconds float64) error {
		data := newTelemetry()
		for seconds := range data.generateTimes(-3600-faultSeconds, -1, 5) {
			hop := data.drawHop("payments", 1, 0)
			hop.ownMillis = selectValue(seconds < -faultSeconds, 200.0, 340)
			data.addRequest(seconds, hop)
		}
		return compareCauses(data.analyze(t, Request{Service: "payments"}), paymentsCause)
	}
	if err := compareStep(300); err != nil {
		t.Error(err)
	}
	knownbugtest.ExpectFailure(t, "investigation_lasting_latency_step", compareStep(1200))
}

// From second -400, 3 pods on new nodes replace the old ones, and each uses all of its 0.5 cores.
func TestKnownBugSomeNodesAreBlamedIfAllNewPodsExhaustTheirCPU(t *testing.T) {
	t.Parallel()
	var violation error
	for _, interval := range []float64{10, 20, 40} {
		data := newTelemetry()
		for pod := range 6 {
			start, end, cores := -3600.0, -400+interval*float64(pod%3), 0.25
			if pod >= 3 {
				start, end, cores = end-15, 0, 0.493
			}
			node, podName := testInstance{service: "payments", index: pod}, fmt.Sprint("payments-pod-", pod)
			for seconds := start + float64(11*pod%30); seconds < end; seconds += 30 {
				data.addRow(model.Metrics, node, seconds, blocktest.Row{
					"name": "container_cpu_usage_seconds_total", "attr.pod": podName, "remote_write": true, "value": cores * (seconds - start),
				})
				data.addRow(model.Metrics, node, seconds, blocktest.Row{
					"name": "kube_pod_container_resource_limits", "attr.pod": podName, "attr.resource": "cpu", "value": 0.5,
				})
			}
		}
		violation = cmp.Or(violation, compareCauses(data.analyzeAt(t, 0, Request{}), "payments resource map[]"))
	}
	knownbugtest.ExpectFailure(t, "investigation_cpu_of_new_pods", violation)
}
