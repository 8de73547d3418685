package investigate

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// checkHasAlternative fails unless the first cause of result has the alternative expected, in the form of formatCauses,
// and their probabilities add up to at most 1.
func checkHasAlternative(t *testing.T, result *report.Result, expected string) {
	t.Helper()
	if len(result.Causes) == 0 {
		t.Fatalf("summary=%q, expected a cause", result.Summary)
	}
	isFound, total := false, result.Causes[0].Probability
	for _, other := range result.Causes[0].Alternatives {
		isFound = isFound || other.Distinction != "" && fmt.Sprint(other.Service, " ", other.Kind, " ", other.Attributes) == expected
		total += other.Probability
	}
	if !isFound || total > 1.03 {
		t.Errorf("alternatives=%v total_probability=%g, expected %q", result.Causes[0].Alternatives, total, expected)
	}
}

// checkPossibleSecondFault fails unless first is the first cause, and second is an uncertain cause or a stated candidate.
func checkPossibleSecondFault(t *testing.T, result *report.Result, first, second string) {
	t.Helper()
	isListed := len(result.Causes) == 2 && result.Causes[1].Service == second && result.Causes[1].Probability < 0.9
	isCandidate := len(result.Causes) == 1 && strings.Contains(fmt.Sprint(result.Gaps), "than a fault: "+second)
	if !isListed && !isCandidate || result.Causes[0].Service != first {
		t.Errorf("causes=%q gaps=%q, expected %s, and possibly %s", formatCauses(result), result.Gaps, first, second)
	}
}

func TestAnalyzeStatesThatOwnTimeCanBeAnUnrecordedCall(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 2) {
		// Both wait for currency, but checkout calls it ten times, and passes no trace context.
		checkout, currency := data.drawHop("checkout", 1, 0), data.drawHop("currency", 1, 0)
		currency.ownMillis = selectValue(seconds > -240, 100.0, 5)
		checkout.ownMillis = 10 * currency.ownMillis
		data.addRequest(seconds, data.drawHop("web", 1, 0), currency)
		data.addRequest(seconds, data.drawHop("web", 1, 0), checkout)
	}
	result := data.analyze(t, Request{})
	if first := result.Causes[0]; first.Probability > 0.8 || !strings.Contains(result.Summary, "waits for the other") {
		t.Errorf("probability=%g summary=%q, expected a stated doubt", first.Probability, result.Summary)
	}
	checkHasAlternative(t, result, selectValue(result.Causes[0].Service == "currency", "checkout", "currency")+" service map[]")
}

func TestAnalyzeBlamesNoGradualGrowthForSuddenFailures(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-2400, 0, 9) {
		if data.Float64() < max(0.28, 1+seconds/1600) {
			data.addRequest(seconds, data.drawHop("gateway", 2, 0), data.drawHop("payments", 2, selectValue(seconds > -300, 0.1, 0)))
		}
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeNamesANodeUnderSeveralServicesOnce(t *testing.T) {
	for badValue, expected := range map[string]string{
		"node-3": "map[k8s.node.name:node-3]", "service-1-2": "map[host.name:service-1-2]",
	} {
		t.Run(badValue, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for serviceIndex := range 4 {
				for seconds := range data.generateTimes(-900, 0, 2) {
					hop := data.drawHop(fmt.Sprint("service-", serviceIndex), 4, 0)
					node := fmt.Sprint("node-", serviceIndex+hop.index)
					isBad := seconds > -240 && (badValue == node || badValue == fmt.Sprint(hop.service, "-", hop.index))
					hop.resource, hop.ownMillis = blocktest.Row{"resource.k8s.node.name": node}, selectValue(isBad, 400.0, 20)
					data.addRequest(seconds, hop)
				}
			}
			result := data.analyze(t, Request{})
			if len(result.Causes) != 1 || fmt.Sprint(result.Causes[0].Attributes) != expected {
				t.Errorf("causes=%q, expected one with %s", formatCauses(result), expected)
			}
		})
	}
}

func TestAnalyzeDoesNotRuleOutAReleaseThatBreaksItsCaller(t *testing.T) {
	for _, updatedCount := range []int{2, 4} {
		t.Run(fmt.Sprint(updatedCount, " of 4 instances"), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, 0, 3) {
				ledger := data.drawHop("ledger", 4, 0)
				ledger.version = selectValue(seconds > -200 && ledger.index < updatedCount, "v2", "v1")
				data.addRequest(seconds, data.drawHop("payments", 2, 0), ledger)
				if spans := data.rows[model.Traces]; ledger.version == "v2" && data.IntN(2) == 0 {
					maps.Copy(spans[len(spans)-3], newHTTPSpan("POST /pay", semconv.KindServer, 500))
				}
			}
			const expected = "ledger release map[service.version:v2]"
			result := data.analyze(t, Request{})
			if updatedCount < 4 {
				checkCauses(t, result, expected)
			} else if formatCauses(result) != expected {
				checkHasAlternative(t, result, expected)
			}
			if slices.ContainsFunc(result.RuledOut, func(entry report.RuledOut) bool { return entry.Service == "ledger" }) {
				t.Errorf("ruled_out=%v, expected no entry for ledger", result.RuledOut)
			}
		})
	}
}

func TestAnalyzeFindsASlowHostOfACallerDuringAnInheritedDelay(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 4) {
		gateway, payments := data.drawHop("gateway", 4, 0), data.drawHop("payments", 2, 0)
		gateway.ownMillis = selectValue(seconds > -300 && gateway.index == 1, 300.0, 20)
		payments.ownMillis = selectValue(seconds > -800, 1000.0, 20)
		data.addRequest(seconds, gateway, payments)
	}
	checkCauses(t, data.analyze(t, Request{}), "gateway host map[host.name:gateway-1]; "+paymentsCause)
}

func TestAnalyzeFindsOwnFailuresThatStartWithLargerInheritedOnes(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 6) {
		data.addRequest(seconds, data.drawHop("payments", 2, selectValue(seconds > -240, 0.12, 0)),
			data.drawHop("fraud", 2, selectValue(seconds > -240, 0.7, 0)))
	}
	checkCauses(t, data.analyze(t, Request{}), "fraud service map[]; "+paymentsCause)
}

func TestAnalyzeBlamesAReleaseThatDropsItsCalls(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 4) {
		hops := []testHop{data.drawHop("payments", 2, 0), data.drawHop("ledger", 2, 0)}
		if seconds > -240 {
			hops[0].version, hops = "v2", hops[:selectValue(data.IntN(20) == 0, 2, 1)]
		}
		data.addRequest(seconds, hops...)
	}
	checkCauses(t, data.analyze(t, Request{}), "payments release map[service.version:v2]")
}

func TestAnalyzeNamesAZoneAtEitherEndOfSlowCalls(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	drawInstance := func(service string) testInstance {
		index := data.IntN(9)
		return testInstance{
			service: service, index: index,
			resource: blocktest.Row{"resource.cloud.availability_zone": fmt.Sprint("zone-", index%3)},
		}
	}
	for pair := range 3 {
		for seconds := range data.generateTimes(-900, 0, 2) {
			caller, callee, delay := drawInstance(fmt.Sprint("web-", pair)), drawInstance(fmt.Sprint("api-", pair)), 0.001
			if seconds > -240 && (caller.index%3 == 1 || callee.index%3 == 1) {
				delay = 0.2
			}
			end := seconds + delay + 0.01 + 0.005*data.Float64()
			request := data.addSpan(caller, nil, newHTTPSpan("GET /", semconv.KindServer, 200), seconds, end+0.005)
			call := newHTTPSpan("GET", semconv.KindClient, 200)
			call["attr.peer.service"] = callee.service
			data.addSpan(callee, data.addSpan(caller, request, call, seconds, end),
				newHTTPSpan("GET /", semconv.KindServer, 200), seconds+delay, end)
		}
	}
	result := data.analyze(t, Request{})
	if len(result.Causes) != 1 || fmt.Sprint(result.Causes[0].Attributes) != "map[cloud.availability_zone:zone-1]" {
		t.Errorf("causes=%q, expected only zone-1", formatCauses(result))
	}
}

// With these seeds, the new version fails a little more often by chance, so that the series shows no recovery.
func TestAnalyzeBlamesNoVersionThatAHealthyOneHasReplaced(t *testing.T) {
	for _, seed := range []uint64{11, 78, 98} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			data := newSeededTelemetry(seed)
			for seconds := range data.generateTimes(-1500, 0, 4) {
				hop := data.drawHop("payments", 6, 0.002)
				if stopTime := -400 + 50*float64(hop.index); seconds > stopTime {
					hop.version, hop.index = "v2", hop.index+6
				} else if seconds > stopTime-5 {
					hop.status = 500
				}
				data.addRequest(seconds, data.drawHop("gateway", 2, 0.001), hop)
			}
			if result := data.analyze(t, Request{}); len(result.Causes) > 0 {
				t.Errorf("summary=%q, expected no cause", result.Summary)
			}
		})
	}
}

func TestAnalyzeKeepsUnrelatedSimultaneousFaultsApart(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for _, service := range []string{"auth", "cart", "ledger", "search"} {
		for seconds := range data.generateTimes(-900, 0, 3) {
			hop := data.drawHop(service, 6, 0)
			hop.resource = blocktest.Row{"resource.cloud.availability_zone": fmt.Sprint("zone-", hop.index%3)}
			if seconds > -240 && service == "search" {
				hop.ownMillis = 120
			} else if seconds > -240 && hop.index == 1 && data.IntN(3) == 0 {
				hop.status = 500
			}
			data.addRequest(seconds, hop)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "auth host map[host.name:auth-1]; cart host map[host.name:cart-1]; "+
		"ledger host map[host.name:ledger-1]; search service map[]")
}
