package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/semconv"
)

// formatWord returns a distinct word without digits, which neither span names nor templates mask.
func formatWord(number int) string {
	return string([]rune{rune('k' + number/100), rune('a' + number/10%10), rune('k' + number%10)})
}

// addMessages adds a message from payments to consumer every 2 s. getDelay has the time of consumption.
func (d *testTelemetry) addMessages(consumer string, start float64, getDelay func(seconds float64) float64) {
	for seconds := range d.generateTimes(start, -0.1, 0.5) {
		sendTime := seconds - getDelay(seconds)
		producer := d.addSpan(testInstance{service: "payments"}, nil,
			blocktest.Row{"name": "publish", "kind": semconv.KindProducer, "attr.messaging.system": "kafka"},
			sendTime-0.005, sendTime)
		d.addSpan(testInstance{service: consumer}, producer,
			blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, seconds, seconds+0.02)
	}
	for seconds := range d.generateTimes(start, 0, 0.2) {
		d.addRequest(seconds, d.drawHop("payments", 1, 0))
	}
}

func TestAnalyzeFindsSeveralBadHostsThatTheTotalsDilute(t *testing.T) {
	for name, testCase := range map[string]struct {
		badCount, hostCount int
		usualShare          float64
		expected            string
	}{
		"failures of 7 hosts": {7, 100, 0.09, paymentsCause},
		"failures of 1 host":  {1, 300, 0.03, "payments host map[host.name:payments-0]"},
		"latency of 8 hosts":  {8, 200, 0, paymentsCause},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-720, 0, 30) {
				hop := data.drawHop("payments", testCase.hostCount, testCase.usualShare)
				if isBad := hop.index < testCase.badCount && seconds > -300; isBad && testCase.usualShare > 0 {
					hop.status = 500
				} else if isBad {
					hop.ownMillis = 300
				}
				data.addRequest(seconds, hop)
			}
			checkCauses(t, data.analyze(t, Request{}), testCase.expected)
		})
	}
}

func TestAnalyzeFindsDilutedHarmInALargeFleet(t *testing.T) {
	for name, expected := range map[string]string{
		"canary": "payments release map[service.version:v2]", "operation": paymentsCause,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addHealthyServices(smallScopeSize+6, -720)
			for seconds := range data.generateTimes(-720, 0, 20) {
				hop := data.drawHop("payments", 4, 0.04)
				if isRare := data.Float64() < 0.02; isRare && name == "operation" {
					hop.name, hop.status = "POST /refund", selectValue(seconds > -300 && data.Float64() < 0.4, 500, 200)
				} else if isRare && seconds > -300 {
					hop.index, hop.version, hop.status = 9, "v2", selectValue(data.Float64() < 0.4, 500, 200)
				}
				data.addRequest(seconds, hop)
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeMeasuresEachQueueOfALargeFleet(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(smallScopeSize+6, -1500)
	for index := range 6 {
		data.addMessages(fmt.Sprint("consumer-", index), -1500, func(seconds float64) float64 {
			return selectValue(index == 5 && seconds > -600, 120, 0.05)
		})
	}
	checkCauses(t, data.analyze(t, Request{}), "consumer-5 service map[]")
}

func TestAnalyzeStatesMissingSpansInALargeFleet(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(smallScopeSize+6, -900)
	for seconds := range data.generateTimes(-900, 0, 3) {
		hop := data.drawHop("payments", 4, 0)
		if data.addLog(hop.testInstance, seconds, "request handled", false); seconds < -240 {
			data.addRequest(seconds, hop)
		}
	}
	checkInconclusive(t, data.analyze(t, Request{}))
}

func TestAnalyzeFindsAQueueDelayOfOverHalfAnHour(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addMessages("settlement", -7200, func(seconds float64) float64 {
		return min(2400, max(0.05, 0.95*(seconds+3000)))
	})
	checkCauses(t, data.analyze(t, Request{}), "settlement service map[]")
}

func TestAnalyzeFindsHarmInsideAnOverflowSeries(t *testing.T) {
	for name, testCase := range map[string]struct {
		addRecord    func(data *testTelemetry, seconds float64, isRare, isBad bool)
		expectedText string
	}{
		"operations": {func(data *testTelemetry, seconds float64, isRare, isBad bool) {
			hop := data.drawHop("payments", 1, selectValue(isBad, 0.9, 0.03))
			hop.name = selectValue(isRare, "POST /v1/refunds", "GET /users/"+formatWord(data.IntN(600)))
			data.addRequest(seconds, hop)
		}, "POST /v1/refunds"},
		"hosts": {func(data *testTelemetry, seconds float64, isRare, isBad bool) {
			hop := data.drawHop("payments", 2600, selectValue(isBad, 0.9, 0.03))
			hop.index = selectValue(isRare, 0, hop.index+1)
			data.addRequest(seconds, hop)
		}, "on host payments-0 "},
		"templates": {func(data *testTelemetry, seconds float64, _, isBad bool) {
			data.addLog(testInstance{service: "payments"}, seconds, formatWord(data.IntN(600))+" has wrong password",
				true)
			for range selectValue(isBad, 10, 0) {
				data.addLog(testInstance{service: "payments"}, seconds, "ledger write timed out", true)
			}
		}, "ledger write timed out"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-600, 0, 30) {
				isRare := data.Float64() < 0.02
				testCase.addRecord(data, seconds, isRare, isRare && seconds > -300)
			}
			result := data.analyze(t, Request{Current: newTestWindow(-300, 0), Baseline: newTestWindow(-600, -300)})
			if len(result.Causes) != 1 || !strings.Contains(result.Summary, testCase.expectedText) {
				t.Errorf("causes=%q summary=%q, expected one with %q", formatCauses(result), result.Summary,
					testCase.expectedText)
			}
		})
	}
}

func TestAnalyzeSumsTheCallsOfAllCallersOfADependency(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		otherCount             int
		usualShare, finalShare float64
		expected               string
	}{
		{0, 0, 0.15, "cache.internal dependency map[]"}, {smallScopeSize, 0, 0.15, "cache.internal dependency map[]"},
		{0, 0.08, 0.08, ""},
	} {
		data := newTelemetry()
		data.addHealthyServices(testCase.otherCount, -600)
		for index := range 12 {
			instance := testInstance{service: fmt.Sprint("caller-", index)}
			for seconds := range data.generateTimes(-600, 0, 0.1) {
				hasFailed := data.Float64() < selectValue(seconds > -300, testCase.finalShare, testCase.usualShare)
				call := newHTTPSpan("GET", semconv.KindClient, selectValue(hasFailed, 500, 200))
				call["attr.server.address"] = "cache.internal"
				data.addSpan(instance, data.addRequest(seconds, testHop{testInstance: instance}), call, seconds,
					seconds+0.002)
			}
		}
		checkCauses(t, data.analyze(t, Request{Service: "caller-0"}), testCase.expected)
		checkCauses(t, data.analyze(t, Request{}), testCase.expected)
	}
}
