package investigate

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/report"
)

// telemetryEnd is 160 s after a multiple of 5 minutes.
func TestEventsAreDatedToSecondsAtAnyAge(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ release, history float64 }{
		{-320, 1800}, {-1270, 1800}, {-2120, 1800}, {-2150, 120}, {-2080, 120}, {-2010, 120}, {-2230, 200},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(testCase.release-testCase.history, 0, 4) {
				hop := data.drawHop("payments", 8, 0.002)
				if seconds >= testCase.release && hop.index < 2 {
					hop.version, hop.status = "v2", selectValue(data.Float64() < 0.6, 500, 200)
				}
				data.addRequest(seconds, data.drawHop("shop", 2, 0), hop)
			}
			result := data.analyze(t, Request{})
			if err := compareFirstCause(result, "payments release"); err != nil {
				t.Fatal(err)
			}
			events := result.Causes[0].Events
			if len(events) < 2 || events[0].Summary != "Version v2 of payments appears." || slices.ContainsFunc(events, func(event report.Event) bool {
				return math.Abs(float64(event.Time.UnixNano()-convertSeconds(testCase.release))) > 30e9
			}) {
				t.Errorf("events=%v, expected the release and then its effects, within 30 s of %s", events,
					time.Unix(0, convertSeconds(testCase.release)).UTC())
			}
		})
	}
}

func TestAStopOfTelemetryIsDatedToSecondsAtAnyAge(t *testing.T) {
	t.Parallel()
	for _, stop := range []float64{-260, -2060, -2220} {
		data := newTelemetry()
		for seconds := range data.generateTimes(stop-1200, stop, 3) {
			data.addRequest(seconds, data.drawHop("shop", 1, 0))
		}
		data.addHealthyServices(1, stop-1200)
		summary := data.analyze(t, Request{Service: "shop"}).Summary
		text := regexp.MustCompile(`^From \S+ \S+ UTC`).FindString(summary)
		stated, err := time.Parse(time.DateTime+" UTC", strings.TrimPrefix(text, "From "))
		if err != nil || math.Abs(float64(stated.UnixNano()-convertSeconds(stop))) > 20e9 {
			t.Errorf("summary=%q, expected a time within 20 s of %s", summary, time.Unix(0, convertSeconds(stop)).UTC())
		}
	}
}

func TestTheOnsetOfOldSparseFailuresIncludesItsWeakerCells(t *testing.T) {
	t.Parallel()
	const onsetSeconds = -2595
	for _, seed := range []uint64{0, 4, 15, 26} { // In the last three, the first minute has fewer failures by chance.
		data := newSeededTelemetry(seed)
		for seconds := range data.generateTimes(onsetSeconds-2400, -3, 1) {
			data.addRequest(seconds, data.drawHop("gateway", 4, 0), data.drawHop("ledger", 4, selectValue(seconds > onsetSeconds, 0.4, 0.002)))
		}
		result := data.analyze(t, Request{})
		checkCauses(t, result, "ledger service map[]")
		for _, cause := range result.Causes {
			if delay := time.Duration(cause.Onset.UnixNano() - convertSeconds(onsetSeconds)); delay.Abs() > 20*time.Second {
				t.Errorf("seed=%d: onset is late by %s, expected at most 20s", seed, delay)
			}
		}
	}
}
