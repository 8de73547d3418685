package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// checkOnlyCause fails unless result has one cause, whose summary contains each of expected.
func checkOnlyCause(t *testing.T, result *report.Result, expected ...string) {
	t.Helper()
	if len(result.Causes) != 1 {
		t.Fatalf("causes=%q summary=%q, expected one cause", formatCauses(result), result.Summary)
	}
	for _, text := range expected {
		if !strings.Contains(result.Causes[0].Summary, text) {
			t.Errorf("summary=%q, expected it to contain %q", result.Causes[0].Summary, text)
		}
	}
}

// drawPod returns one of the three pods of a service, and the index of its node. Node n is in zone n%3.
func (d *testTelemetry) drawPod(serviceIndex int) (_ testInstance, nodeIndex int) {
	index := d.IntN(3)
	nodeIndex = (serviceIndex + index) % 6
	return testInstance{service: fmt.Sprint("service-", serviceIndex), index: index, resource: blocktest.Row{
		"resource.k8s.node.name":           fmt.Sprint("node-", nodeIndex),
		"resource.cloud.availability_zone": fmt.Sprint("zone-", nodeIndex%3),
		"resource.os.version":              selectValue(nodeIndex < 2, "6.5", "5.15"),
	}}, nodeIndex
}

func newCallTelemetry(isDelayed func(client, server int) bool) *testTelemetry {
	return newDelayedCalls(0.4, isDelayed)
}

// newDelayedCalls returns six services, each of which calls another. For the last 240 s, a call is delayed in the
// network if isDelayed is true for the indexes of the nodes at its ends.
func newDelayedCalls(delaySeconds float64, isDelayed func(client, server int) bool) *testTelemetry {
	d := newTelemetry()
	for serviceIndex := range 6 {
		for start := range d.generateTimes(-900, 0, 1) {
			client, clientNode := d.drawPod(serviceIndex)
			server, serverNode := d.drawPod(serviceIndex + 8)
			delay := selectValue(start > -240 && isDelayed(clientNode, serverNode), delaySeconds, 0.0001)
			call := newHTTPSpan("POST", semconv.KindClient, 200)
			call["attr.peer.service"] = server.service
			request := d.addSpan(client, nil, newHTTPSpan("POST /pay", semconv.KindServer, 200), start, start+delay+0.02)
			d.addSpan(client, request, call, start+0.005, start+delay+0.015)
			d.addSpan(server, call, newHTTPSpan("POST /pay", semconv.KindServer, 200), start+delay+0.005, start+delay+0.015)
		}
	}
	return d
}

func TestAnalyzeNamesWhatDelaysTheCallsOfSeveralServices(t *testing.T) {
	for expected, isDelayed := range map[string]func(client, server int) bool{
		"from and to cloud.availability_zone=zone-1": func(client, server int) bool { return client%3 == 1 || server%3 == 1 },
		"way to cloud.availability_zone=zone-2":      func(_, server int) bool { return server%3 == 2 },
		"between cloud.availability_zone=zone-1 and zone-2": func(client, server int) bool {
			return client%3*(server%3) == 2
		},
		"from k8s.node.name=node-4": func(client, _ int) bool { return client == 4 },
		"from os.version=6.5":       func(client, _ int) bool { return client < 2 },
		"of DNS or of a proxy":      func(_, _ int) bool { return true },
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			checkOnlyCause(t, newCallTelemetry(isDelayed).analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeBlamesTheServiceWhoseLogChangesWithAllCalls(t *testing.T) {
	t.Parallel()
	data := newCallTelemetry(func(_, _ int) bool { return true })
	for seconds := range data.generateTimes(-900, 0, 0.5) {
		data.addLog(testInstance{service: "egress-proxy"}, seconds, "tunnel opened", false)
		data.addLog(testInstance{service: "coredns"}, seconds,
			selectValue(seconds > -240, "upstream timeout", "query answered"), seconds > -240)
	}
	result := data.analyze(t, Request{})
	checkCauses(t, result, "coredns dependency map[]")
	checkOnlyCause(t, result, `logged "upstream timeout"`)
}

// addStepGauge adds a gauge that changes from baseline to current 240 s before the end.
func (d *testTelemetry) addStepGauge(instance testInstance, name string, baseline, current float64) {
	for seconds := -895.0; seconds < 0; seconds += 15 {
		value := selectValue(seconds > -240, current, baseline) * (1 + d.Float64()/10)
		d.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": name, "value": value})
	}
}

func TestAnalyzeNamesThePodThatLoadsANode(t *testing.T) {
	t.Parallel()
	data := newCallTelemetry(func(client, _ int) bool { return client == 4 })
	for _, pod := range []struct {
		name, node string
		cores      float64
	}{{"transcoder-0", "node-4", 9}, {"mailer-0", "node-4", 0.3}, {"indexer-0", "node-5", 14}} {
		resource := blocktest.Row{"resource.k8s.node.name": pod.node, "resource.k8s.pod.name": pod.name}
		data.addStepGauge(testInstance{service: "kubeletstats", resource: resource}, "k8s.pod.cpu.usage", 0.3, pod.cores)
	}
	data.addLog(testInstance{service: "events"}, -235, "Node node-4 has PID pressure", false)
	data.addLog(testInstance{service: "events"}, -238, "Node node-41 was rebooted", false)
	result := data.analyze(t, Request{})
	checkOnlyCause(t, result, "The pod transcoder-0 loads node-4", "has PID pressure")
	if strings.Contains(result.Causes[0].Summary, "rebooted") {
		t.Errorf("summary=%q, expected no event of another node", result.Causes[0].Summary)
	}
}

func TestAnalyzeKeepsASlowDatabaseApartFromContention(t *testing.T) {
	t.Parallel()
	data := newDelayedCalls(0.004, func(_, _ int) bool { return true })
	for seconds := range data.generateTimes(-900, -1, 1) {
		data.addDependencyCall(seconds, 0, selectValue(seconds > -240, 0.06, 0.001), blocktest.Row{"attr.db.system": "mysql"})
	}
	checkCauses(t, data.analyze(t, Request{}), "mysql dependency map[]")
}

func TestADeadNodeIsBlamedIfItsLastSpansAreLost(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		services     []string
		lastSpan     float64
		isDrained    bool
		sampledShare float64 // Of the spans of the callees.
	}{
		{[]string{"ledger", "tax"}, -490, false, 1},
		{[]string{"ledger", "tax"}, -600, false, 1},
		{[]string{"ledger", "tax"}, -600, true, 1},
		{[]string{"ledger", "tax"}, -600, true, 0.8},
		{[]string{"ledger"}, -490, false, 1},
		{[]string{"ledger"}, -600, false, 1},
		{[]string{"ledger"}, -600, true, 1},
		{[]string{"ledger"}, -600, true, 0.8},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for _, service := range testCase.services {
				for seconds := range data.generateTimes(-2400, -1, 3) {
					caller, callee := data.drawHop("gateway", 2, 0), data.drawHop(service, 4, 0)
					hasFailed := seconds > -400 && callee.index == 0
					if testCase.isDrained && seconds > testCase.lastSpan {
						callee.index = 1 + data.IntN(3)
					}
					caller.name, caller.resource = "POST /"+service, blocktest.Row{"resource.k8s.node.name": "edge"}
					callee.resource = blocktest.Row{"resource.k8s.node.name": fmt.Sprint("node-", callee.index)}
					if !hasFailed && (callee.index > 0 || seconds < testCase.lastSpan) && data.Float64() < testCase.sampledShare {
						data.addRequest(seconds, caller, callee)
						continue
					}
					status := selectValue(hasFailed, 502, 200)
					call := newHTTPSpan("POST", semconv.KindClient, status)
					call["attr.peer.service"] = service
					request := data.addSpan(caller.testInstance, nil, newHTTPSpan(caller.name, semconv.KindServer, status), seconds, seconds+0.04)
					data.addSpan(caller.testInstance, request, call, seconds+0.01, seconds+0.03)
				}
			}
			result := data.analyze(t, Request{})
			causes := formatCauses(result)
			if causes == "" || testCase.isDrained == (strings.Contains(causes, "node-0") || strings.Contains(causes, " host ")) {
				t.Errorf("causes=%q, expected some, and the node among them: %t", causes, !testCase.isDrained)
			}
		})
	}
}

func TestANodeIsBlamedOnlyIfItsRequestsEndWithTheOnset(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		lastRequest, failureShare float64
		isBlamed                  bool
	}{{-900, 1.0 / 6, false}, {-900, 0.1, false}, {-900, 0.35, false}, {-630, 1.0 / 6, true}, {-600, 1.0 / 6, true}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for _, service := range []string{"ledger", "stock", "tax"} {
				for seconds := range data.generateTimes(-2400, -1, 0.5) {
					caller, callee := data.drawHop("gateway", 8, 0), data.drawHop(service, 6, 0)
					if seconds > testCase.lastRequest {
						callee.index = 1 + data.IntN(5)
					}
					caller.name, caller.resource = "POST /"+service, blocktest.Row{"resource.k8s.node.name": "edge"}
					callee.resource = blocktest.Row{"resource.k8s.node.name": fmt.Sprint("node-", callee.index)}
					if seconds < -600 || data.Float64() > testCase.failureShare {
						data.addRequest(seconds, caller, callee)
						continue
					}
					request := data.addSpan(caller.testInstance, nil, newHTTPSpan(caller.name, semconv.KindServer, 502), seconds, seconds+0.02)
					data.addSpan(caller.testInstance, request, blocktest.Row{
						"name": "POST", "kind": semconv.KindClient, "status": 2, "attr.peer.service": service, "attr.error.type": "ECONNREFUSED",
					}, seconds+0.005, seconds+0.01)
				}
			}
			if causes := formatCauses(data.analyze(t, Request{})); causes == "" || strings.Contains(causes, "node-0") != testCase.isBlamed {
				t.Errorf("causes=%q, expected some, and node-0 among them: %t", causes, testCase.isBlamed)
			}
		})
	}
}

// analyzeDeadNode stops node-0 at second -400, and loses its last 120 s of spans. The callees keep sampledShare of their spans.
func analyzeDeadNode(t *testing.T, sampledShare float64) *report.Result {
	t.Helper()
	data := newSeededTelemetry(8) // With this seed, the sampled spans are nearer to those of a drain.
	for _, service := range []string{"ledger", "tax"} {
		for seconds := range data.generateTimes(-2400, -1, 3) {
			caller, callee := data.drawHop("gateway", 2, 0), data.drawHop(service, 10, 0)
			caller.name, caller.resource = "POST /"+service, blocktest.Row{"resource.k8s.node.name": "edge"}
			callee.resource = blocktest.Row{"resource.k8s.node.name": fmt.Sprint("node-", callee.index)}
			if data.Float64() < sampledShare && (callee.index > 0 || seconds < -520) {
				data.addRequest(seconds, caller, callee)
				continue
			}
			status := selectValue(seconds > -400 && callee.index == 0, 502, 200)
			call := newHTTPSpan("POST", semconv.KindClient, status)
			call["attr.peer.service"] = service
			request := data.addSpan(caller.testInstance, nil, newHTTPSpan(caller.name, semconv.KindServer, status), seconds, seconds+0.04)
			data.addSpan(caller.testInstance, request, call, seconds+0.01, seconds+0.03)
		}
	}
	return data.analyze(t, Request{})
}

func TestADeadNodeIsBlamedIfCalleesSampleSpans(t *testing.T) {
	t.Parallel()
	for _, sampledShare := range []float64{1, 0.5} {
		if causes := formatCauses(analyzeDeadNode(t, sampledShare)); !strings.Contains(causes, "k8s.node.name:node-0") {
			t.Errorf("sampled_share=%g: causes=%q, expected node-0", sampledShare, causes)
		}
	}
}
