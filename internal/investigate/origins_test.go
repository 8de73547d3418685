package investigate

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeFindsTheDelayedCalleeOfCallsWithoutAPeerName(t *testing.T) {
	t.Parallel()
	for delaySeconds, expected := range map[float64]string{0: "", 0.3: "food service map[]"} {
		data, gateway := newTelemetry(), testInstance{service: "gateway"}
		for start := range data.generateTimes(-600, 0, 2) {
			callee, ownSeconds, transitSeconds := "orders", 0.3*math.Exp(data.NormFloat64()), 0.003
			if data.IntN(12) == 0 {
				callee, ownSeconds, transitSeconds = "food", 0.05, transitSeconds+selectValue(start > -180, delaySeconds, 0)
			}
			end := start + transitSeconds + ownSeconds
			request := data.addSpan(gateway, nil, newHTTPSpan("/*", semconv.KindServer, 200), start-1e-3, end+1e-3)
			call := data.addSpan(gateway, request, newHTTPSpan("GET", semconv.KindClient, 200), start, end)
			data.addSpan(testInstance{service: callee}, call, newHTTPSpan("GET /", semconv.KindServer, 200), start, start+ownSeconds)
		}
		checkCauses(t, data.analyze(t, Request{Baseline: newTestWindow(-600, -180), Current: newTestWindow(-180, 0)}), expected)
	}
}

func TestAnalyzeExplainsAWaitWithoutASpanByADelayedService(t *testing.T) {
	t.Parallel()
	data, web := newTelemetry(), testInstance{service: "web"}
	for start := range data.generateTimes(-900, 0, 3) {
		delaySeconds := selectValue(start > -200, 0.6, 0.001)
		request := data.addSpan(web, nil, newHTTPSpan("GET /", semconv.KindServer, 200), start-0.08, start+delaySeconds+0.01)
		call := data.addSpan(web, request, newHTTPSpan("GET", semconv.KindClient, 200), start, start+delaySeconds+0.005)
		call["attr.peer.service"] = "currency"
		data.addSpan(testInstance{service: "currency"}, call, newHTTPSpan("GET /", semconv.KindServer, 200), start, start+0.005)
		data.addRequest(start, testHop{testInstance: testInstance{service: "checkout"}, ownMillis: 20 + 2000*delaySeconds})
	}
	checkCauses(t, data.analyze(t, Request{}), "currency service map[]")
}

func TestAnalyzeFindsAnAttributeOfADistantRootSpan(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 3) {
		var hops []testHop
		for depth := range 7 {
			hops = append(hops, data.drawHop(fmt.Sprint("tier-", depth), 2, 0))
		}
		platform := selectValue(data.IntN(4) == 0, "android", "ios")
		hops[0].attributes = blocktest.Row{"attr.app.platform": platform}
		hops[6].status = selectValue(platform == "android" && seconds > -200, 500, 200)
		data.addRequest(seconds, hops...)
	}
	checkCauses(t, data.analyze(t, Request{}), "tier-6 attribute map[app.platform:android]")
}

func TestAnalyzePrefersAnEnvironmentToItsOnlyHost(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 4) {
		hop := data.drawHop("web", 2, 0)
		hop.resource = blocktest.Row{"resource.deployment.environment.name": selectValue(hop.index == 0, "production", "staging")}
		hop.status = selectValue(hop.index == 1 && seconds > -200, 500, 200)
		data.addRequest(seconds, hop)
	}
	checkCauses(t, data.analyze(t, Request{}), "web attribute map[deployment.environment.name:staging]")
}
