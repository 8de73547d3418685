package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The calls to a dependency fail, and then stop 150 s before the request.
func TestAnalyzeDistinguishesABackoffFromAFailoverInMetrics(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		data.addCounter(instance, -1500, requestCounter, func(float64) float64 { return 200 })
		addCalls := func(peer, status string, start, end float64) {
			labels := blocktest.Row{
				"name": "http_client_requests_total", "attr.server.address": peer, "attr.http.response.status_code": status,
			}
			data.addCounter(instance, -1500, labels, func(seconds float64) float64 {
				return selectValue(start < seconds && seconds < end, 100.0, 0)
			})
		}
		addCalls("a.example.com", "200", -1500, -270)
		addCalls("a.example.com", "500", -270, -150)
		addCalls("b.example.com", "200", selectValue(hasFailover, -150.0, 0), 0)
		if result := data.analyze(t, Request{}); (result.Verdict == report.VerdictNoAnomaly) != hasFailover {
			t.Errorf("has_failover=%t has verdict=%s and summary=%q", hasFailover, result.Verdict, result.Summary)
		}
	}
}

// No caller alone has enough failed calls.
func TestAnalyzeDistinguishesABackoffFromAFailoverInSummedCalls(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		data := newTelemetry()
		for index := range 20 {
			instance := testInstance{service: fmt.Sprint("caller-", index)}
			for seconds := range data.generateTimes(-900, 0, 0.1) {
				request, isIdle := data.addRequest(seconds, testHop{testInstance: instance}), seconds > -100
				hasFailed := seconds > -290 && !isIdle && data.Float64() < 0.16
				call := newHTTPSpan("GET", semconv.KindClient, selectValue(hasFailed, 500, 200))
				call["attr.server.address"] = selectValue(isIdle, "b.example.com", "a.example.com")
				if hasFailover || !isIdle {
					data.addSpan(instance, request, call, seconds, seconds+0.002)
				}
			}
		}
		if result := data.analyze(t, Request{}); (result.Verdict == report.VerdictNoAnomaly) != hasFailover {
			t.Errorf("has_failover=%t has verdict=%s and summary=%q", hasFailover, result.Verdict, result.Summary)
		}
	}
}
