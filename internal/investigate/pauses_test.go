package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeTakesNoPauseOfChronicFailuresForTheBaseline(t *testing.T) {
	for _, pauseStart := range []float64{-960, -780, -660, -420} {
		t.Run(fmt.Sprint(pauseStart), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(pauseStart-600, 0, 10) {
				isPaused := pauseStart < seconds && seconds < pauseStart+100
				data.addRequest(seconds, data.drawHop("payments", 1, selectValue(isPaused, 0, 0.04)))
			}
			checkCauses(t, data.analyze(t, Request{Service: "payments"}), "")
		})
	}
}

func TestAnalyzeFindsARelapseOfAFewFailures(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3600, 0, 5) {
		isOutage := -1800 < seconds && seconds < -600 || seconds > -420
		data.addRequest(seconds, data.drawHop("payments", 1, selectValue(isOutage, 0.06, 0)))
	}
	checkCauses(t, data.analyze(t, Request{Service: "payments"}), paymentsCause)
}

func TestAnalyzeTakesNoBackoffForARecovery(t *testing.T) {
	for idleSeconds, expected := range map[float64]string{50: paymentsCause, 150: paymentsCause, 600: ""} {
		t.Run(fmt.Sprint(idleSeconds), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1500, 0, 8) {
				hop := data.drawHop("payments", 1, selectValue(seconds > -idleSeconds-60, 1.0, 0))
				if data.IntN(4) > 0 {
					hop.name, hop.status = "GET /status", 200
				} else if seconds > -idleSeconds {
					continue
				}
				data.addRequest(seconds, hop)
			}
			checkCauses(t, data.analyze(t, Request{Service: "payments"}), expected)
		})
	}
}

func TestAnalyzeDistinguishesABackoffFromAFailover(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1200, 0, 2) {
			hop := data.drawHop("payments", 1, 0)
			request, isIdle := data.addRequest(seconds, hop), seconds > -100
			call := newHTTPSpan("POST", semconv.KindClient, selectValue(seconds > -220 && !isIdle, 500, 200))
			call["attr.server.address"] = selectValue(isIdle, "b.example.com", "a.example.com")
			if hasFailover || !isIdle {
				data.addSpan(hop.testInstance, request, call, seconds+0.001, seconds+0.005)
			}
		}
		if result := data.analyze(t, Request{}); (result.Verdict == report.VerdictNoAnomaly) != hasFailover {
			t.Errorf("has_failover=%t has verdict=%s and summary=%q", hasFailover, result.Verdict, result.Summary)
		}
	}
}
