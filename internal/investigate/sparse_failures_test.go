package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A node is drained at second -900. From second -600 on, 8% of the calls fail, and by chance none of the last ones.
func TestAChancePauseDoesNotEndSparseFailures(t *testing.T) {
	t.Parallel()
	data, lastFailureSeconds := newTelemetry(), -600.0
	for _, service := range []string{"ledger", "stock", "tax"} {
		for seconds := range data.generateTimes(-2400, -1, 0.5) {
			caller, callee := data.drawHop("gateway", 8, 0), data.drawHop(service, 6, 0)
			if seconds > -900 {
				callee.index = 1 + data.IntN(5)
			}
			caller.name, caller.resource = "POST /"+service, blocktest.Row{"resource.k8s.node.name": "edge"}
			callee.resource = blocktest.Row{"resource.k8s.node.name": fmt.Sprint("node-", callee.index)}
			if seconds < -600 || data.Float64() > 0.08 {
				data.addRequest(seconds, caller, callee)
				continue
			}
			lastFailureSeconds = max(lastFailureSeconds, seconds)
			request := data.addSpan(caller.testInstance, nil, newHTTPSpan(caller.name, semconv.KindServer, 502), seconds, seconds+0.02)
			data.addSpan(caller.testInstance, request, blocktest.Row{
				"name": "POST", "kind": semconv.KindClient, "status": 2, "attr.peer.service": service, "attr.error.type": "ECONNREFUSED",
			}, seconds+0.005, seconds+0.01)
		}
	}
	if result := data.analyze(t, Request{}); result.Verdict != report.VerdictCauseFound {
		t.Errorf("summary=%q with last_failure_seconds=%.0f, expected a cause", result.Summary, lastFailureSeconds)
	}
}
