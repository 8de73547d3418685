package investigate

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAFleetWideRequestFindsAFaultOf17Hours(t *testing.T) {
	t.Parallel()
	end := float64(model.FloorTime(telemetryEnd-day, day)+17*hour+51*minute-telemetryEnd) / 1e9
	data := newSeededTelemetry(27)
	for seconds := end - 48*3600 + 9; seconds < end; seconds += 10 {
		data.addRequest(seconds, data.drawHop("payments", 1, selectValue(seconds > end-17*3600, 0.5, 0.001)))
	}
	result := data.analyze(t, Request{Current: newTestWindow(end-550, end)})
	checkCauses(t, result, paymentsCause)
}

func TestSimultaneousFaultsOfServicesWithoutCallsAreTwoCauses(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 5) {
		data.addRequest(seconds, data.drawHop("payments", 5, selectValue(seconds > -600, 0.3, 0)))
		hop := data.drawHop("search", 5, 0)
		hop.ownMillis = selectValue(seconds > -600, 60, 15.0)
		data.addRequest(seconds, hop)
	}
	if result := data.analyze(t, Request{Current: newTestWindow(-660, -60)}); len(result.Causes) != 2 || result.Causes[1].Probability < 0.9 {
		t.Errorf("causes=%q, expected one in each service with a probability of at least 0.9", formatCauses(result))
	}
}

// addRarelySlowCalls adds 10 requests a second to service, of which callShare call a dependency that adds delayMillis
// from onset on.
func (d *testTelemetry) addRarelySlowCalls(service string, callShare, onset, delayMillis float64) {
	drawMillis := func(medianMillis, sigma float64) float64 { return medianMillis * math.Exp(sigma*d.NormFloat64()) }
	for seconds := range d.generateTimes(-1200, 0, 10) {
		hop, callMillis := d.drawHop(service, 4, 0), 0.0
		if d.Float64() < callShare {
			callMillis = drawMillis(55, 0.7) + drawMillis(selectValue(seconds >= onset, delayMillis, 0), 0.4)
		}
		hop.ownMillis = callMillis + drawMillis(4, 1.5)
		if request := d.addRequest(seconds, hop); callMillis > 0 {
			call := newHTTPSpan("GET", semconv.KindClient, 200)
			call["attr.server.address"] = "switch.example"
			d.addSpan(hop.testInstance, request, call, seconds, seconds+callMillis/1000)
		}
	}
}

func TestFewSlowCallsToADependency(t *testing.T) {
	for name, testCase := range map[string]struct {
		// otherOnset is that of the delay of a busy caller outside the scope, and -1 omits that caller.
		onset, otherOnset float64
		// Of 15 results, expectedCount name the dependency in a cause or a gap, and at least minCauseCount in a cause.
		expectedCount, minCauseCount int
	}{
		"the only caller":            {-600, -1, 15, 0},
		"another caller is slow too": {-600, -600, 15, 14},
		"only another caller":        {0, -600, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			if data.addRarelySlowCalls("payments", 0.02, testCase.onset, 90); testCase.otherOnset != -1 {
				data.addRarelySlowCalls("refunds", 0.5, testCase.otherOnset, 90)
			}
			engine, causeCount, mentionCount := data.newEngine(), 0, 0
			for baselineStart := -1200.0; baselineStart < -720; baselineStart += 160 {
				for currentStart := -600.0; currentStart <= -120; currentStart += 120 {
					result := analyzeWith(t, engine, Request{
						Service: "payments", Current: newTestWindow(currentStart, currentStart+120),
						Baseline: newTestWindow(baselineStart, baselineStart+120),
					})
					if len(result.Causes) > 0 && result.Causes[0].Service == "switch.example" {
						causeCount++
					} else if strings.Contains(fmt.Sprint(result.Gaps), "switch.example") {
						mentionCount++
					}
				}
			}
			if causeCount+mentionCount != testCase.expectedCount || causeCount < testCase.minCauseCount {
				t.Errorf("cause_count=%d mention_count=%d, expected %d in all and at least %d causes",
					causeCount, mentionCount, testCase.expectedCount, testCase.minCauseCount)
			}
		})
	}
}

func TestFaultsOfAServiceAndItsCalleeForOneValue(t *testing.T) {
	const caller, callee = "payments attribute map[card.network:diners]", "ledger attribute map[card.network:diners]"
	for name, testCase := range map[string]struct {
		callerOnset, calleeOnset float64
		expected                 []string
	}{
		"the same onset":      {-300, -300, []string{callee}},
		"the caller is first": {-600, -200, []string{callee, caller}},
		"the callee is first": {-200, -600, []string{callee, caller}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1800, 0, 5) {
				network := [...]string{"diners", "visa", "rupay", "amex"}[data.IntN(4)]
				drawHop := func(service string, onset float64) testHop {
					hop := data.drawHop(service, 3, selectValue(seconds > onset && network == "diners", 0.4, 0))
					hop.attributes = blocktest.Row{"attr.card.network": network}
					return hop
				}
				data.addRequest(seconds, drawHop("payments", testCase.callerOnset), drawHop("ledger", testCase.calleeOnset))
			}
			result := data.analyze(t, Request{})
			if actual := slices.Sorted(strings.SplitSeq(formatCauses(result), "; ")); !slices.Equal(actual, testCase.expected) {
				t.Fatalf("causes=%q, expected %q", actual, testCase.expected)
			}
			if len(result.Causes) == 1 {
				checkOnlyCause(t, result, "also confined to card.network=diners in payments")
			}
		})
	}
}

func TestAModerateSlowdownAmongThousandsOfServicesIsOnlyACandidate(t *testing.T) {
	for name, testCase := range map[string]struct {
		serviceCount    int
		ownMillis       float64
		hasOtherFault   bool
		expectedVerdict string
		expectedCount   int
	}{
		"a small scope":      {10, 70, false, report.VerdictCauseFound, 1},
		"a large scope":      {2000, 70, false, report.VerdictInconclusive, 0},
		"a severe slowdown":  {2000, 700, false, report.VerdictCauseFound, 1},
		"beside a clear one": {2000, 70, true, report.VerdictCauseFound, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addHealthyServices(testCase.serviceCount, -60)
			for seconds := range data.generateTimes(-600, 0, 2) {
				hop := data.drawHop("payments", 2, 0)
				hop.ownMillis = selectValue(seconds > -180, testCase.ownMillis, 20)
				data.addRequest(seconds, hop)
				data.addRequest(seconds, data.drawHop("search", 2, selectValue(seconds > -180 && testCase.hasOtherFault, 0.5, 0)))
			}
			result := data.analyze(t, Request{})
			if result.Verdict != testCase.expectedVerdict || len(result.Causes) != testCase.expectedCount ||
				!strings.Contains(result.Summary+formatCauses(result), "payments") {
				t.Errorf("summary=%q causes=%q, expected verdict=%s with cause_count=%d, and the service payments",
					result.Summary, formatCauses(result), testCase.expectedVerdict, testCase.expectedCount)
			}
		})
	}
}

func TestAWeakLossOfRequestsIsStated(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(20, -1800)
	for seconds := range data.generateTimes(-1800, 0, 3) {
		if seconds < -60 || data.Float64() < 0.45 {
			data.addRequest(seconds, data.drawHop("payments", 2, 0))
		}
	}
	result := data.analyze(t, Request{})
	if len(result.Causes) > 0 || !strings.Contains(fmt.Sprint(result.Gaps), "rates of payments have fallen by") {
		t.Errorf("summary=%q gaps=%q, expected no cause and a gap about the loss", result.Summary, result.Gaps)
	}
}

func TestNoReleaseIsRuledOutWithoutABaseline(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 3) {
		hop := data.drawHop("payments", 2, selectValue(seconds > -300, 0.2, 0))
		hop.version = selectValue(seconds > -300, "v2", "v1")
		data.addRequest(seconds, hop)
	}
	result := data.analyze(t, Request{Current: newTestWindow(-900, 0), BaselineOffset: "1w"})
	if checkInconclusive(t, result); len(result.RuledOut) > 0 {
		t.Errorf("ruled_out=%v, expected nothing", result.RuledOut)
	}
}
