package investigate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

func checkSummary(t *testing.T, result *report.Result, expectedVerdict string, expectedText string) {
	t.Helper()
	if result.Verdict != expectedVerdict || !strings.Contains(result.Summary, expectedText) {
		t.Errorf("verdict=%s summary=%q, expected %s with %q", result.Verdict, result.Summary, expectedVerdict,
			expectedText)
	}
}

func TestACanaryIsFoundAlthoughTheTotalsDiluteItsFailures(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 8 * testWindow, getVersion: rollOut("tax", 1, 0)}
	fleet.signals = []model.Signal{model.Traces}
	requestCounts := map[any]int{}
	fleet.changeRequests("tax", func(row blocktest.Row, _ bool) {
		requestCounts[row["version"]]++
		if requestCounts[row["version"]]%map[any]int{"v1": 30, "v2": 8}[row["version"]] == 0 {
			row["status"] = semconv.StatusError
		}
		row["host"] = fmt.Sprint(row["host"], "-", fleet.random.IntN(10))
	})
	result := fleet.analyzeRows(t, fleet.newRequest("tax"))
	checkCauses(t, result, "tax release map[service.version:v2]")
	if figures := result.Causes[0].Figures; !figures[0].IsBaselineUnknown || figures[1].IsBaselineUnknown {
		t.Errorf("figures=%+v, expected a baseline only for the old version", figures)
	}
}

func TestAnAttributeOfACallerIsACause(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow}
	fleet.applyFault = delayWhen(func(request *testRequest) bool {
		return request.service == "inventory" && request.country == "DE"
	})
	fleet.generateRows()
	for _, row := range fleet.rows[model.Traces] {
		if row["service"] != "storefront" {
			delete(row, "attr.country")
		}
	}
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), "inventory attribute map[country:DE]")
}

func TestInvalidRequestsOfOneKindOfClientAreAttributedToTheirSender(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow}
	fleet.changeRequests("tax", func(row blocktest.Row, isAfterOnset bool) {
		if isAfterOnset && row["attr.country"] == "DE" {
			row["attr.http.response.status_code"] = 400
		}
		delete(row, "attr.country")
	})
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), "storefront attribute map[country:DE]")
}

func TestADependencyThatRejectsCallsIsTheSubjectOfTheSummary(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow}
	fleet.generateRows()
	for _, row := range fleet.rows[model.Traces] {
		if row["attr.peer.service"] == "rates-api" && row["time"].(int64) >= fleet.getOnset() {
			row["attr.http.response.status_code"] = 401
		}
	}
	checkSummary(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), report.VerdictCauseFound,
		"The dependency rates-api rejects requests")
}

func TestAnInstanceThatRefusesConnectionsIsNamed(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 2 * testWindow}
	fleet.applyFault = func(request *testRequest, random *rand.Rand) {
		request.isRefused = request.host == "cart-2" && random.IntN(4) > 0
	}
	checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), "cart host map[host.name:cart-2]")
}

func TestTheMetricsOfAMachineExplainASlowHost(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 2 * testWindow}
	fleet.applyFault = delayWhen(func(request *testRequest) bool { return request.host == "cart-1" })
	for busyTarget, isExplained := range map[string]bool{"cart-1.internal:9100": true, "cart-10:9100": false} {
		fleet.generateRows()
		for _, target := range []string{"cart-1.internal:9100", "cart-10:9100"} {
			idleSeconds := 0.0
			for timeNanos := testStart; timeNanos < fleet.getEnd(); timeNanos += 15 * second {
				if timeNanos < fleet.getOnset() || target != busyTarget {
					idleSeconds += 10
				}
				fleet.rows[model.Metrics] = append(fleet.rows[model.Metrics], blocktest.Row{
					"time": timeNanos, "service": "node", "host": target, "name": "node_cpu_seconds_total",
					"attr.mode": "idle", "kind": block.Sum, "temporality": block.Cumulative, "monotonic": true,
					"value": idleSeconds,
				})
			}
		}
		result := fleet.analyzeRows(t, fleet.newRequest("storefront"))
		checkCauses(t, result, "cart host map[host.name:cart-1]")
		if strings.Contains(result.Summary, "short of CPU") != isExplained {
			t.Errorf("summary=%q with busy_target=%s", result.Summary, busyTarget)
		}
	}
}

func stopTax(service string, _ int, sinceOnset time.Duration, gauges map[string]float64) map[string]float64 {
	if service == "tax" && sinceOnset >= 0 {
		return nil
	}
	return gauges
}

func refuseTax(request *testRequest, _ *rand.Rand) { request.isRefused = request.service == "tax" }

func TestAServiceWithOnlyMetricsThatStopsIsACauseOfFailures(t *testing.T) {
	fleet := testFleet{window: 2 * testWindow, signals: []model.Signal{model.Metrics}, getGauges: stopTax}
	fleet.sealDelayNanos = second
	for _, request := range []Request{fleet.newRequest(""), {}} {
		fleet.applyFault = nil
		checkSummary(t, fleet.analyze(t, request), report.VerdictInconclusive, "tax has stopped sending")
		fleet.applyFault = refuseTax
		checkSummary(t, fleet.analyze(t, request), report.VerdictCauseFound, "tax is unavailable")
	}
}

func TestTheOverviewListsACrashedServiceBeforeItsCallers(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 3 * testWindow, applyFault: refuseTax, getGauges: stopTax}
	fleet.generateRows()
	fleet.sealDelayNanos = second
	request := OverviewRequest{Times: model.TimeRange{Start: testStart, End: fleet.getEnd()}}
	overview, err := fleet.newEngine(math.MaxInt32).GetOverview(t.Context(), fleet.getSnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	if services := overview.Services; services[0].Service != "tax" || services[1].Service != "storefront" {
		t.Errorf("services=%+v, expected tax and then storefront", services)
	}
}

func TestAFaultInTheLastSecondsIsNeverNoAnomaly(t *testing.T) {
	faults := map[string]func(*testRequest){
		"latency":  func(request *testRequest) { request.addedMillis = 80 },
		"failures": func(request *testRequest) { request.isError = request.country == "DE" },
		"error logs": func(request *testRequest) {
			request.logLine = map[string]string{"DE": "bad row"}[request.country]
		},
	}
	for name, applyFault := range faults {
		fleet := testFleet{instrumentation: peerNames, window: 4 * testWindow}
		fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
			if request.service == "tax" && sinceOnset > fleet.window-20*time.Second {
				applyFault(request)
			}
		}
		for _, request := range []Request{fleet.newRequest("storefront"), {Service: "storefront"}} {
			if result := fleet.analyze(t, request); result.Verdict == report.VerdictNoAnomaly {
				t.Errorf("verdict=%s for fault=%q current=%v", result.Verdict, name, request.Current)
			}
		}
	}
}

func TestASampleHasABaselineAfterAGapInTheData(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow, baselineGap: 15 * time.Minute}
	fleet.signals = []model.Signal{model.Traces}
	fleet.applyFault = delayWhen(func(request *testRequest) bool { return request.host == "tax-1" })
	fleet.generateRows()
	gap := model.TimeRange{Start: testStart + minute, End: fleet.getOnset() - 20*second}
	fleet.rows[model.Traces] = slices.DeleteFunc(fleet.rows[model.Traces], func(row blocktest.Row) bool {
		return gap.Contains(row["time"].(int64))
	})
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), "tax host map[host.name:tax-1]")
}

func TestMemoryWithoutALimitIsACauseOnlyWhileItGrows(t *testing.T) {
	for growthDuration, expected := range map[time.Duration]string{
		time.Hour: "tax resource map[]", 20 * time.Second: "",
	} {
		fleet := testFleet{instrumentation: peerNames, window: 3 * testWindow}
		fleet.getGauges = func(service string, _ int, age time.Duration, gauges map[string]float64) map[string]float64 {
			if service == "tax" {
				gauges["heap_bytes"] += 1e8 * min(max(age, 0), growthDuration).Seconds()
			}
			return gauges
		}
		checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), expected)
	}
}

func TestTheFiguresCoverAFaultThatGrows(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 8 * testWindow, signals: []model.Signal{model.Traces}}
	fleet.surgeFactor, fleet.surgeLead = 3, time.Hour
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		request.isError = request.service == "tax" && fleet.random.Float64() < float64(sinceOnset)/float64(fleet.window)
	}
	result := fleet.analyze(t, fleet.newRequest("tax"))
	if len(result.Symptoms) == 0 || result.Symptoms[0].Figure.Current < 0.4 {
		t.Errorf("symptoms=%+v, expected that about half of the requests fail", result.Symptoms)
	}
}

func TestANamedFilterOfLogsNamesAHostWithoutWindows(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 3 * testWindow, sealDelayNanos: second}
	fleet.generateRows()
	for _, row := range fleet.rows[model.Logs] {
		row["attr.cache"] = "hit"
		if row["host"] == "cart-3" && row["time"].(int64) >= fleet.getOnset() {
			row["attr.cache"] = "miss"
		}
	}
	for value, expected := range map[string]string{"miss": "cart host map[host.name:cart-3]", "stale": ""} {
		symptom := client.NamedSymptom{
			Signal: client.Logs, Filter: []query.Filter{report.FilterEqual("attr.cache", value)},
		}
		checkCauses(t, fleet.analyzeRows(t, Request{Service: "storefront", Symptom: symptom}), expected)
	}
}

func TestABacklogConfirmsThatASilentConsumerIsDown(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 2 * testWindow}
	fleet.generateRows()
	for timeNanos := testStart; timeNanos < fleet.getEnd(); timeNanos += second / 2 {
		fleet.rows[model.Metrics] = append(fleet.rows[model.Metrics], blocktest.Row{
			"time": timeNanos, "service": "kafka", "name": "kafka_consumergroup_lag",
			"value": 2 * time.Duration(max(timeNanos-fleet.getOnset(), 0)).Seconds(),
		})
		if timeNanos < fleet.getOnset() {
			fleet.rows[model.Traces] = append(fleet.rows[model.Traces], blocktest.Row{
				"time": timeNanos, "service": "mailer", "kind": semconv.KindConsumer,
				"name": "process", "duration_ns": 1000,
			})
		}
	}
	checkSummary(t, fleet.analyzeRows(t, fleet.newRequest("")), report.VerdictCauseFound, "mailer is unavailable")
}

func TestAFullReleaseIsNamedInAWindowThatStartsAfterIt(t *testing.T) {
	fleet := testFleet{
		instrumentation: peerNames, window: 5 * testWindow, signals: []model.Signal{model.Traces},
		getVersion: rollOut("tax", hostsPerService, 0), applyFault: failWhen(isService("tax")),
	}
	result := fleet.analyze(t, Request{
		Baseline: report.NewWindow(model.TimeRange{Start: testStart, End: testStart + 2*minute}),
		Current:  report.NewWindow(model.TimeRange{Start: fleet.getEnd() - 2*minute, End: fleet.getEnd()}),
	})
	checkCauses(t, result, "tax release map[service.version:v2]")
}

func TestADependencyAndItsExporterAreOneCause(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow, applyFault: failWhen(isService("redis"))}
	fleet.generateRows()
	for timeNanos := testStart; timeNanos < fleet.getEnd(); timeNanos += 5 * second {
		row := blocktest.Row{"time": timeNanos, "service": "redis-exporter", "name": "redis_up", "value": 1.0}
		if timeNanos >= fleet.getOnset() {
			row["value"] = 0.0
		}
		fleet.rows[model.Metrics] = append(fleet.rows[model.Metrics], row)
	}
	if result := fleet.analyzeRows(t, fleet.newRequest("")); len(result.Causes) != 1 {
		t.Errorf("causes=%q, expected one", formatCauses(result))
	}
}
