package investigate

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

var requestCounter = blocktest.Row{"name": "http_requests_total", "attr.code": "200"}

func TestAnalyzeBlamesNoCalleeWhoseSpansAreLate(t *testing.T) {
	t.Parallel()
	for _, status := range []int{500, 503} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-600, 0, 6) {
			ledger := data.drawHop("ledger", 3, selectValue(seconds > -40, 0.4, 0))
			ledger.status = selectValue(ledger.status == 200, 200, status)
			data.addRequest(seconds, data.drawHop("gateway", 3, 0), data.drawHop("payments", 3, 0), ledger)
		}
		checkCauses(t, data.analyze(t, Request{Service: "gateway"}), "ledger service map[]")
		data.getDelay = func(_ model.Signal, service, _ string) float64 {
			return selectValue(service == "gateway", 0.0, 45)
		}
		result := data.analyze(t, Request{Service: "gateway"})
		if checkInconclusive(t, result); len(result.RuledOut) > 0 {
			t.Errorf("ruled_out=%v, expected nothing", result.RuledOut)
		}
	}
}

func TestAnalyzeBlamesNoHostsWhoseSpansAreLate(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-600, 0, 10) {
		payments := data.drawHop("payments", 4, 0)
		if payments.index == 0 && seconds > -40 {
			payments.version, payments.status = "v2", 500
		}
		data.addRequest(seconds, data.drawHop("gateway", 1, 0), payments)
	}
	data.getDelay = func(_ model.Signal, service, host string) float64 {
		return selectValue(service == "payments" && host != "payments-3", 45.0, 0)
	}
	checkInconclusive(t, data.analyze(t, Request{Service: "gateway"}))
}

func TestAnalyzeTakesNoLateCountersForLostThroughput(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 10 {
		data.addCounter(testInstance{service: "payments", index: index}, -1800, requestCounter,
			func(float64) float64 { return 200 + 14*data.NormFloat64() })
	}
	data.getDelay = func(_ model.Signal, _, host string) float64 { return selectValue(host == "payments-0", 0.0, 40) }
	checkInconclusive(t, data.analyze(t, Request{}))
	checkInconclusive(t, data.analyze(t, Request{Symptom: client.NamedSymptom{Metric: "http_requests_total"}}))
}

func TestAnalyzeTakesNoLateMetricsOfAWorkingCalleeForAnOutage(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 8) {
		hop := data.drawHop("payments", 8, 0)
		if hop.index == 0 && seconds > -120 {
			hop.version, hop.status = "v2", selectValue(data.Float64() < 0.4, 500, 200)
		}
		call := blocktest.Row{"name": "GET", "kind": semconv.KindClient, "attr.peer.service": "vault"}
		data.addSpan(hop.testInstance, data.addRequest(seconds, hop), call, seconds+0.001, seconds+0.004)
	}
	data.addCounter(testInstance{service: "vault"}, -900, requestCounter, func(float64) float64 { return 80 })
	data.getDelay = func(signal model.Signal, _, _ string) float64 {
		return selectValue(signal == model.Metrics, 45.0, 0)
	}
	checkCauses(t, data.analyze(t, Request{Service: "payments"}), "payments release map[service.version:v2]")
}

func TestAnalyzeStatesACalleeThatStalledBeforeTheWindows(t *testing.T) {
	t.Parallel()
	for key, request := range map[string]Request{
		"attr.peer.service": {Service: "gateway", Current: newTestWindow(-300, 0),
			Baseline: newTestWindow(-600, -300)},
		"attr.server.address": {Service: "gateway"},
	} {
		data, gateway := newTelemetry(), testInstance{service: "gateway"}
		for seconds := range data.generateTimes(-900, 0, 12) {
			span := data.addSpan(gateway, nil, newHTTPSpan("POST /pay", semconv.KindServer, 200), seconds, seconds+0.03)
			call := newHTTPSpan("POST", semconv.KindClient, 200)
			call[key] = selectValue(request.Current.IsZero(), "192.0.2.7", "payments")
			span = data.addSpan(gateway, span, call, seconds+0.001, seconds+0.025)
			data.addSpan(testInstance{service: "payments"}, span, newHTTPSpan("POST /charge", semconv.KindServer, 200),
				seconds+0.002, seconds+0.024)
		}
		data.getDelay = func(_ model.Signal, service, _ string) float64 {
			return selectValue(service == "payments", 700.0, 0)
		}
		result := data.analyze(t, request)
		if checkInconclusive(t, result); !strings.Contains(strings.Join(result.Gaps, " "), "traces of payments") {
			t.Errorf("%s: gaps=%q, expected the traces of payments", key, result.Gaps)
		}
	}
}

func TestOverviewTakesNoLateCountersForLostThroughput(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 10 {
		data.addCounter(testInstance{service: "payments", index: index}, -1800, requestCounter,
			func(float64) float64 { return 200 + 14*data.NormFloat64() })
	}
	data.getDelay = func(_ model.Signal, _, host string) float64 { return selectValue(host == "payments-0", 0.0, 200) }
	overview, err := data.newEngine().GetOverview(t.Context(), getTelemetrySnapshot(),
		OverviewRequest{Times: model.TimeRange{Start: convertSeconds(-900), End: telemetryEnd}})
	if err != nil || overview.UnhealthyCount != 0 {
		t.Errorf("err=%v overview=%+v, expected no unhealthy service", err, overview)
	}
}
