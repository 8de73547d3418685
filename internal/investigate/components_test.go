package investigate

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// addDependencyCall adds a request of payments that waits for its pool, and then for a call with attributes.
func (d *testTelemetry) addDependencyCall(start, waitSeconds, callSeconds float64, attributes blocktest.Row) blocktest.Row {
	instance, end := testInstance{service: "payments"}, start+waitSeconds+callSeconds
	request := d.addSpan(instance, nil, newHTTPSpan("POST /pay", semconv.KindServer, 200), start-0.01, end)
	d.addSpan(instance, request, blocktest.Row{"name": "pool.acquire", "kind": semconv.KindInternal}, start, start+waitSeconds)
	call := blocktest.Row{"name": "call", "kind": semconv.KindClient}
	maps.Copy(call, attributes)
	return d.addSpan(instance, request, call, start+waitSeconds, end)
}

func TestAnalyzeJoinsADatabaseWithItsOwnTelemetry(t *testing.T) {
	for address, resource := range map[string]blocktest.Row{
		"ledger-db.data.internal":             {"host": "ledger-db"},
		"ledger-db":                           {"resource.service.instance.id": "ledger-db.data.internal:5432"},
		"10.4.0.7":                            {"resource.k8s.pod.ip": "10.4.0.7"},
		"ledger-db-rw.data.svc.cluster.local": {"resource.k8s.pod.name": "ledger-db-1"},
	} {
		t.Run(address, func(t *testing.T) {
			t.Parallel()
			data, database := newTelemetry(), testInstance{service: "postgres", resource: resource}
			for seconds := range data.generateTimes(-900, -4, 1) {
				data.addDependencyCall(seconds, selectValue(seconds > -240, 3.0, 0), selectValue(seconds > -240, 0.5, 0.005),
					blocktest.Row{"attr.db.system": "postgresql", "attr.server.address": address})
				data.addLog(database, seconds, selectValue(seconds > -240, "still waiting for lock", "connected"), seconds > -240)
			}
			data.addLog(database, -243, "statement: ALTER TABLE balances ADD COLUMN reserve", false)
			data.addLog(testInstance{service: "postgres", index: 1}, -241, "statement: DROP TABLE notes", false)
			data.addStepGauge(database, "blocked_sessions", 1, 70)
			data.addStepGauge(database, "table_bytes", 900, 950)
			for _, request := range []Request{{}, {Service: "payments"}} {
				result := data.analyze(t, request)
				checkOnlyCause(t, result, "The dependency "+address, "ALTER TABLE", "still waiting for lock", "blocked_sessions")
				if text := result.Causes[0].Summary; strings.Contains(text, "DROP") || strings.Contains(text, "table_bytes") {
					t.Errorf("summary=%q, expected no log of another database and no steady metric", text)
				}
			}
		})
	}
}

func TestAnalyzeBlamesAPoolWhoseDatabaseIsAsFastAsBefore(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, -4, 1) {
		data.addDependencyCall(seconds, selectValue(seconds > -240, 3.0, 0), 0.005, blocktest.Row{"attr.db.system": "mysql"})
	}
	checkCauses(t, data.analyze(t, Request{}), "payments resource map[]")
}

func TestAnalyzeTellsALockFromALeakWithoutEndedCalls(t *testing.T) {
	for expected, waitCount := range map[string]int{"ledger-db dependency map[]": 10, "payments resource map[]": 0} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, -4, 1) {
				data.addDependencyCall(seconds, selectValue(seconds > -240, 3.0, 0), 0.005,
					blocktest.Row{"attr.db.system": "mysql", "attr.server.address": "ledger-db"})
				if spans := &data.rows[model.Traces]; seconds > -240 {
					*spans = (*spans)[:len(*spans)-1]
				}
			}
			for index := range waitCount {
				data.addLog(testInstance{service: "ledger-db"}, float64(index)-239, "still waiting for lock", false)
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeNamesTheBrokersOfOneClusterOnce(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, -1, 3) {
		data.addDependencyCall(seconds, 0, selectValue(seconds > -240, 0.8, 0.005),
			blocktest.Row{"attr.messaging.system": "kafka", "attr.server.address": fmt.Sprint("broker-", data.IntN(2))})
	}
	data.addStepGauge(testInstance{service: "notifier"}, "kafka.consumer_group.lag", 5, 90_000)
	for seconds := range data.generateTimes(-900, -1, 1) {
		data.addRequest(seconds, data.drawHop("notifier", 1, 0))
	}
	checkOnlyCause(t, data.analyze(t, Request{}), "broker-0", "broker-1")
}

func TestAnalyzeFollowsTheLogOfAServiceWithoutSpans(t *testing.T) {
	for expected, upstreamMillis := range map[string]int{"api.acquirer.com dependency map[]": 900, "adapter dependency map[]": 40} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, -1, 1) {
				data.addDependencyCall(seconds, 0, selectValue(seconds > -240, 1, 0.05), blocktest.Row{"attr.peer.service": "adapter"})
				data.addLog(testInstance{service: "adapter"}, seconds, fmt.Sprintf("POST https://api.acquirer.com/charge took %d ms",
					selectValue(seconds > -240, upstreamMillis, 40)+data.IntN(10)), false)
			}
			checkCauses(t, data.analyze(t, Request{Service: "payments"}), expected)
		})
	}
}

func TestAnalyzeFindsAReleaseBehindAServiceThatDropsTheTraceContext(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, -1, 2) {
		rates := data.drawHop("rates", 2, 0)
		if rates.ownMillis = 20; seconds > -240 && rates.index == 0 {
			rates.version, rates.ownMillis = "v2", 700
		}
		data.addDependencyCall(seconds, 0, rates.ownMillis/1000, blocktest.Row{"attr.peer.service": "adapter"})
		data.addLog(testInstance{service: "adapter"}, seconds, "request handled", false)
		data.addRequest(seconds, rates)
	}
	checkCauses(t, data.analyze(t, Request{Service: "payments"}), "rates release map[service.version:v2]")
}

func TestAnalyzeBlamesAServiceWithoutSpansThatPassesTheTraceContext(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, -1, 1) {
		call := data.addDependencyCall(seconds, 0, selectValue(seconds > -240, 1, 0.05), blocktest.Row{"attr.peer.service": "adapter"})
		data.addLog(testInstance{service: "adapter"}, seconds, "request handled", false)
		data.addSpan(testInstance{service: "rates"}, call, newHTTPSpan("GET /", semconv.KindServer, 200), seconds+0.01, seconds+0.03)
	}
	checkCauses(t, data.analyze(t, Request{Service: "payments"}), "adapter dependency map[]")
}

func TestAnalyzeFollowsAFewFailedCallsAmongPoolTimeouts(t *testing.T) {
	for name, testCase := range map[string]struct {
		address, expected string
		isBlocked         bool
	}{
		"an unqualified name": {"ledger-db", "ledger-db", true},
		"an IP address":       {"10.4.0.7", "10.4.0.7", true},
		"a healthy database":  {"ledger-db", "adapter", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data, adapter := newTelemetry(), testInstance{service: "adapter"}
			database := testInstance{service: "postgres", resource: blocktest.Row{"host": "ledger-db", "resource.k8s.pod.ip": "10.4.0.7"}}
			for seconds := range data.generateTimes(-900, -1, 1) {
				data.addDependencyCall(seconds, 0, selectValue(seconds > -240, 1, 0.05), blocktest.Row{"attr.peer.service": "adapter"})
				isBlocked := seconds > -240 && testCase.isBlocked
				data.addLog(database, seconds, selectValue(isBlocked, "still waiting for lock", "connected"), isBlocked)
				if data.addLog(adapter, seconds, "request received", false); seconds > -240 {
					data.addLog(adapter, seconds, selectValue(data.IntN(8) == 0, "call to "+testCase.address+" failed", "pool timeout"), true)
				}
			}
			checkCauses(t, data.analyze(t, Request{Service: "payments"}), testCase.expected+" dependency map[]")
		})
	}
}

// From second -240, 40% of the calls to cache-0 fail. From -420, cache-1 is slow. Each of two services calls one of them, or both.
func TestNumberedDatastoresAreOneClusterOnlyWithACommonCaller(t *testing.T) {
	t.Parallel()
	for callsBoth, expectedCauseCount := range map[bool]int{false: 2, true: 1} {
		data := newTelemetry()
		for index, service := range []string{"payments", "search"} {
			for seconds := range data.generateTimes(-900, -1, 4) {
				instance, cacheIndex := testInstance{service: service}, selectValue(callsBoth, data.IntN(2), index)
				hasFailed := cacheIndex == 0 && seconds > -240 && data.Float64() < 0.4
				end := seconds + selectValue(cacheIndex == 1 && seconds > -420, 0.8, 0.01)
				request := data.addSpan(instance, nil, newHTTPSpan("GET /", semconv.KindServer, selectValue(hasFailed, 500, 200)), seconds, end+0.01)
				data.addSpan(instance, request, blocktest.Row{
					"name": "GET", "kind": semconv.KindClient, "status": selectValue(hasFailed, 2, 0), "attr.db.system": "redis",
					"attr.server.address": fmt.Sprint("cache-", cacheIndex),
				}, seconds+0.005, end)
				data.addSpan(instance, request, blocktest.Row{ // It refutes a fault of all calls.
					"name": "SELECT", "kind": semconv.KindClient, "attr.db.system": "mysql", "attr.server.address": service + "-db",
				}, seconds+0.001, seconds+0.004)
			}
		}
		if result := data.analyze(t, Request{}); len(result.Causes) != expectedCauseCount {
			t.Errorf("calls_both=%t: summary=%q, expected cause_count=%d", callsBoth, result.Summary, expectedCauseCount)
		}
	}
}
