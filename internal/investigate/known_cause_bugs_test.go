package investigate

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestKnownBugAFirstLimitIsNoChange(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addContainerMemory("attr.container", []testContainer{{name: "server", uses: [2]float64{490, 490}, limits: [2]float64{0, 500}}})
	knownbugtest.ExpectFailure(t, "investigation_first_limit", compareFirstCause(data.analyze(t, Request{}), "payments resource"))
}

func TestKnownBugTheFigureOfAFullPodIsThatOfALargerOne(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index, container := range []testContainer{
		{uses: [2]float64{600, 600}, limits: [2]float64{4000, 4000}}, {uses: [2]float64{200, 492}, limits: [2]float64{500, 500}},
	} {
		// The resource is that of the exporter, which both pods share.
		container.name, container.hosts = "node-0", []int{index}
		data.addContainerMemory("resource.host.name", []testContainer{container})
	}
	result := data.analyze(t, Request{})
	var err error
	if !strings.Contains(result.Summary, " to 49") {
		err = fmt.Errorf("summary=%q, expected the use of the full pod", result.Summary)
	}
	knownbugtest.ExpectFailure(t, "investigation_figure_of_larger_pod", err)
}

func TestKnownBugADrainedNodeIsBlamed(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for _, service := range []string{"ledger", "stock", "tax"} {
		for seconds := range data.generateTimes(-2400, -1, 0.5) {
			caller, callee := data.drawHop("gateway", 8, 0), data.drawHop(service, 6, 0)
			if seconds > -900 {
				callee.index = 1 + data.IntN(5)
			}
			caller.name, caller.resource = "POST /"+service, blocktest.Row{"resource.k8s.node.name": "edge"}
			callee.resource = blocktest.Row{"resource.k8s.node.name": fmt.Sprint("node-", callee.index)}
			if seconds < -600 || data.IntN(6) > 0 {
				data.addRequest(seconds, caller, callee)
				continue
			}
			request := data.addSpan(caller.testInstance, nil, newHTTPSpan(caller.name, semconv.KindServer, 502), seconds, seconds+0.02)
			data.addSpan(caller.testInstance, request, blocktest.Row{
				"name": "POST", "kind": semconv.KindClient, "status": 2, "attr.peer.service": service, "attr.error.type": "ECONNREFUSED",
			}, seconds+0.005, seconds+0.01)
		}
	}
	var err error
	if causes := formatCauses(data.analyze(t, Request{})); strings.Contains(causes, "node-0") {
		err = fmt.Errorf("causes=%q, expected another than the drained node", causes)
	}
	knownbugtest.ExpectFailure(t, "investigation_drained_node", err)
}

func TestKnownBugTheOnsetOfOldFailuresIsLate(t *testing.T) {
	t.Parallel()
	const onsetSeconds = -2595
	data := &testTelemetry{Rand: rand.New(rand.NewPCG(26, 0))}
	for seconds := range data.generateTimes(onsetSeconds-2400, -3, 1) {
		data.addRequest(seconds, data.drawHop("gateway", 4, 0), data.drawHop("ledger", 4, selectValue(seconds > onsetSeconds, 0.4, 0.002)))
	}
	result := data.analyze(t, Request{})
	checkCauses(t, result, "ledger service map[]")
	var err error
	for _, cause := range result.Causes {
		if delay := time.Duration(cause.Onset.UnixNano() - convertSeconds(onsetSeconds)); delay > 30*time.Second {
			err = fmt.Errorf("onset is late by %s, expected at most 30s", delay)
		}
	}
	knownbugtest.ExpectFailure(t, "investigation_late_onset", err)
}
