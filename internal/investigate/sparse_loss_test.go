package investigate

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/report"
)

func TestAnEmptyLastCellIsNoStopOfTelemetry(t *testing.T) {
	t.Parallel()
	for _, end := range []float64{-15, -200} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-2400, -500, 1) {
			data.addRequest(seconds, data.drawHop("payments", 1, 0))
		}
		for seconds := -490.0; seconds < end; seconds += 12 {
			data.addRequest(seconds, data.drawHop("payments", 1, 0))
		}
		data.addHealthyServices(1, -2400)
		if result := data.analyze(t, Request{}); end == -15 {
			checkCauses(t, result, paymentsLoss)
		} else if checkInconclusive(t, result); !strings.Contains(result.Summary, "stopped sending") {
			t.Errorf("summary=%q, expected a stop", result.Summary)
		}
	}
}

// The callee goes silent, and ledger keeps a third of its requests, which enter there.
func TestAReleaseThatStopsItsCallsIsBlamed(t *testing.T) {
	t.Parallel()
	for _, dropsCalls := range []bool{true, false} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1800, 0, 3) {
			hops := []testHop{data.drawHop("shop", 8, 0), data.drawHop("audit", 1, 0), data.drawHop("ledger", 1, 0)}
			if seconds > -700+25*float64(hops[0].index) {
				hops[0].version = "v2"
				hops = hops[:selectValue(dropsCalls, 1, 3)]
			}
			if data.addRequest(seconds, hops...); data.IntN(2) == 0 {
				data.addRequest(seconds, data.drawHop("ledger", 1, 0))
			}
		}
		checkCauses(t, data.analyze(t, Request{}), selectValue(dropsCalls, "shop release map[service.version:v2]", ""))
	}
}

func TestARolloutIsNotBlamedForTheCallsOfAnotherCaller(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3000, 0, 2) {
		hops := []testHop{data.drawHop("shop", 10, 0), data.drawHop("ledger", 1, 0)}
		if seconds > -1500+120*float64(hops[0].index) {
			hops[0].version = "v2"
		}
		if data.Float64() < 0.85 {
			data.addRequest(seconds, hops[0])
			hops[0] = data.drawHop("billing", 1, 0)
			hops = hops[:selectValue(seconds > -600, 1, 2)]
		}
		data.addRequest(seconds, hops...)
	}
	checkCauses(t, data.analyze(t, Request{}), "ledger service map[]")
}

func TestARolloutIsNotBlamedForTheLossOfItsOwnRequests(t *testing.T) {
	t.Parallel()
	for _, hasOtherRoute := range []bool{false, true} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-3600, -1, 3) {
			hops := []testHop{data.drawHop("gateway", 2, 0), data.drawHop("shop", 6, 0), data.drawHop("ledger", 2, 0)}
			if seconds > -900+72*float64(hops[1].index) {
				hops[1].version = "v2"
			}
			if seconds < -700 {
				data.addRequest(seconds, hops...)
			}
			if hops[0].name, hops[1].name = "GET /items", "GET /items"; hasOtherRoute {
				data.addRequest(seconds, hops[:2]...)
				data.addRequest(seconds, hops[:2]...)
			}
			if data.IntN(10) == 0 {
				data.addRequest(seconds, data.drawHop("billing", 1, 0), hops[2])
			}
		}
		if result := data.analyze(t, Request{}); strings.Contains(formatCauses(result), "release") || result.Verdict == report.VerdictNoAnomaly {
			t.Errorf("has_other_route=%t: summary=%q, expected the loss without the release", hasOtherRoute, result.Summary)
		}
	}
}

func TestAReleaseThatDropsItsCallsIsNamedIfItRenamesItsRoute(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3600, -1, 3) {
		hops := []testHop{data.drawHop("gateway", 2, 0), data.drawHop("shop", 6, 0), data.drawHop("ledger", 2, 0)}
		if data.IntN(10) == 0 {
			data.addRequest(seconds, data.drawHop("billing", 1, 0), hops[2])
		}
		if seconds > -700+60*float64(hops[1].index) {
			hops[1].version, hops[1].name, hops = "v2", "POST /v2/pay", hops[:2]
		}
		data.addRequest(seconds, hops...)
	}
	if err := compareFirstCause(data.analyze(t, Request{}), "shop release"); err != nil {
		t.Error(err)
	}
}

func TestARolloutIsNotBlamedForAShiftBetweenItsRoutes(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3600, -1, 6) {
		hops := []testHop{data.drawHop("gateway", 2, 0), data.drawHop("shop", 6, 0), data.drawHop("ledger", 2, 0)}
		if seconds > -900+72*float64(hops[1].index) {
			hops[1].version = "v2"
		}
		if data.IntN(20) == 0 {
			data.addRequest(seconds, data.drawHop("billing", 1, 0), hops[2])
		}
		if data.Float64() > selectValue(seconds < -700, 0.5, 0.05) {
			hops[0].name, hops[1].name, hops = "GET /items", "GET /items", hops[:2]
		}
		data.addRequest(seconds, hops...)
	}
	if result := data.analyze(t, Request{}); strings.Contains(formatCauses(result), "release") {
		t.Errorf("summary=%q, expected no release as a cause", result.Summary)
	}
}

// The release adds a route while the demand for the one that calls ledger falls to a tenth.
func TestARouteThatIsStillServedWasNotRenamed(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-2400, -1, 4) {
		hops := []testHop{data.drawHop("gateway", 2, 0), data.drawHop("shop", 4, 0), data.drawHop("ledger", 2, 0)}
		if seconds > -660+20*float64(hops[1].index) {
			hops[1].version = "v2"
		}
		if seconds > -600 && data.IntN(10) > 0 {
			hops[1].name, hops = "GET /offers", hops[:2]
		}
		data.addRequest(seconds, hops...)
	}
	if result := data.analyze(t, Request{}); strings.Contains(formatCauses(result), "release") {
		t.Errorf("summary=%q, expected no release as a cause", result.Summary)
	}
}
