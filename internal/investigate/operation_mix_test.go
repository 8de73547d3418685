package investigate

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// The health checks, which are half of the spans, are filtered out 400 s before the request.
func TestAnalyzeDistinguishesFewerHealthChecksFromASlowdown(t *testing.T) {
	for name, test := range map[string]struct {
		filteredHostCount int // Of 4.
		slowHostFactor    float64
		expected          string
	}{
		"all hosts":            {4, 1, ""},
		"one host":             {1, 1, ""},
		"all hosts, slow host": {4, 4, "payments host map[host.name:payments-0]"},
		"no host, slow host":   {0, 4, "payments host map[host.name:payments-0]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1800, 0, 8) {
				hop := data.drawHop("payments", 4, 0)
				hop.ownMillis = 80 * selectValue(seconds > -400 && hop.index == 0, test.slowHostFactor, 1)
				if data.IntN(2) == 0 {
					hop.name, hop.ownMillis = "GET /healthz", 1
				}
				if hop.name == "" || seconds < -400 || hop.index >= test.filteredHostCount {
					data.addRequest(seconds, hop)
				}
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

func TestAnalyzeFindsLostRequestsBesideHealthChecks(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 8) {
		hop := data.drawHop("payments", 4, 0)
		if hop.name = selectValue(data.IntN(2) == 0, "GET /healthz", ""); hop.name != "" || seconds < -400 {
			data.addRequest(seconds, hop)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}

func TestAnalyzeReportsNoSlowdownForMoreRequestsOfASlowOperation(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 4) {
		hop := data.drawHop("payments", 4, 0)
		if data.Float64() < selectValue(seconds > -400, 0.12, 0.02) {
			hop.name, hop.ownMillis = "GET /report", 1000
		}
		data.addRequest(seconds, hop)
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeDistinguishesANewMixOfRoutesFromHarmInMetrics(t *testing.T) {
	type routeLoad struct{ count, meanSeconds float64 } // In each scrape.
	usualLoads := map[string]routeLoad{"/pay": {200, 0.05}, "/report": {5, 1}, "/healthz": {200, 0.001}}
	for name, test := range map[string]struct {
		loads    map[string]routeLoad // From 400 s before the request.
		expected string
	}{
		"more reports":           {map[string]routeLoad{"/report": {30, 1}}, ""},
		"no health checks":       {map[string]routeLoad{"/healthz": {}}, ""},
		"slow route":             {map[string]routeLoad{"/pay": {200, 0.25}}, paymentsCause},
		"slow route and reports": {map[string]routeLoad{"/pay": {200, 0.25}, "/report": {30, 1}}, paymentsCause},
		"slow route in a surge":  {map[string]routeLoad{"/pay": {200, 0.15}, "/report": {100, 1}}, paymentsCause},
		"lost route":             {map[string]routeLoad{"/pay": {10, 0.05}}, "payments traffic map[]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for _, route := range slices.Sorted(maps.Keys(usualLoads)) {
				var count, sum float64
				for seconds := -1791.0; seconds < 0; seconds += 10 {
					load, isChanged := test.loads[route]
					load = selectValue(isChanged && seconds > -400, load, usualLoads[route])
					count, sum = count+load.count, sum+load.count*load.meanSeconds*math.Exp(0.05*data.NormFloat64())
					for index, suffix := range []string{"_count", "_sum"} {
						data.addRow(model.Metrics, testInstance{service: "payments"}, seconds, blocktest.Row{
							"name": "http_server_requests_seconds" + suffix, "attr.uri": route,
							"value": selectValue(index == 0, count, sum),
							"kind":  block.Sum, "temporality": block.Cumulative, "monotonic": true,
						})
					}
				}
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

func TestAnalyzeDoesNotCompareRequestsWithABaselineOfProbes(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for route, meanSeconds := range map[string]float64{"/pay": 0.2, "/healthz": 0.001} {
		for count, seconds := 1.0, -1791.0; seconds < 0; seconds += 10 {
			count += selectValue(route == "/healthz" || seconds > -400, 2.0, 0)
			for suffix, value := range map[string]float64{"_count": count, "_sum": count * meanSeconds} {
				data.addRow(model.Metrics, testInstance{service: "payments"}, seconds, blocktest.Row{
					"name": "http_server_requests_seconds" + suffix, "attr.uri": route, "value": value,
					"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true,
				})
			}
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeReportsNoLossAtTheEndOfRejectedRequests(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 8) {
		hop := data.drawHop("payments", 2, 0)
		if hop.status = selectValue(data.IntN(5) < 3, 401, 200); hop.status == 200 || seconds < -240 {
			data.addRequest(seconds, hop)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}
