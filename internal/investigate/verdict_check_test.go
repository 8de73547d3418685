package investigate

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

var limitsPattern = regexp.MustCompile(
	`([0-9.]+) points more failures, ([0-9.]+) times the latency (and|or) (\d+)% fewer requests`)

// requestChange is the added share of failures, the ratio of the latency, and the lost share of the requests.
type requestChange [3]float64

var noChange = requestChange{0, 1, 0}

// parseLimits returns the last limits in summary whose clauses conjunction joins: "and" for the measured ones, and "or"
// for the detectable ones.
func parseLimits(t *testing.T, summary, conjunction string) (limits requestChange) {
	t.Helper()
	for _, match := range limitsPattern.FindAllStringSubmatch(summary, -1) {
		for index, text := range []string{match[1], match[2], match[4]} {
			if value, _ := strconv.ParseFloat(text, 64); match[3] == conjunction {
				limits[index] = value / selectValue(index == 1, 1.0, 100)
			}
		}
	}
	if limits == (requestChange{}) {
		t.Fatalf("summary=%q, expected limits that are joined by %q", summary, conjunction)
	}
	return limits
}

// boundsCase is a request, and the time of a change of payments. Times are those of testTelemetry.
type boundsCase struct {
	seed               uint64
	request            Request
	end, length, onset float64
	otherServiceCount  int
	// hasEarlierEpisodes repeats the change before the current window, which lets the scan take it for a habit.
	hasEarlierEpisodes bool
}

func drawBoundsCase(seed uint64) boundsCase {
	random := newSeededTelemetry(seed)
	c := boundsCase{
		seed: seed, length: []float64{300, 300, 1800, 4 * 3600}[seed%4], onset: -300,
		otherServiceCount: []int{0, smallScopeSize + 8, indexedServiceCount}[seed%3], hasEarlierEpisodes: seed%5 < 3,
	}
	if c.otherServiceCount == 0 {
		c.request.Service = "payments"
	}
	if seed%4 > 0 {
		c.end = -10 * math.Round(8640*random.Float64())
		c.onset = c.end - selectValue(c.length > 300, 600+(c.length-600)*random.Float64(), 300)
		c.request.Current = newTestWindow(c.end-c.length, c.end)
		if random.IntN(2) == 0 {
			c.request.Baseline = newTestWindow(c.end-c.length-4200, c.end-c.length-selectValue(seed%8 < 4, 0, 600.0))
		}
	}
	return c
}

func (c boundsCase) analyze(t *testing.T, change requestChange) *report.Result {
	t.Helper()
	data, start := newSeededTelemetry(c.seed), c.end-c.length
	for index := range c.otherServiceCount {
		for _, seconds := range []float64{start - 900, start - 100, c.end - 200, c.end - 3} {
			data.addRequest(seconds, data.drawHop(fmt.Sprint("healthy-", index), 1, 0))
		}
	}
	for seconds := range data.generateTimes(start-4200, c.end, 1.5) {
		active := noChange
		if c.onset <= seconds && seconds < c.onset+600 {
			active = change
		} else if c.hasEarlierEpisodes && seconds < start && math.Mod(start-seconds, 900) > 600 {
			active = requestChange{change[0], change[1], 0} // Earlier pauses raise the limit of the throughput.
		}
		hop := data.drawHop("payments", 3, 0.01+active[0])
		if hop.ownMillis = 40 * active[1] * math.Exp(0.4*data.NormFloat64()); data.Float64() >= active[2] {
			data.addRequest(seconds, hop)
		}
	}
	return data.analyze(t, c.request)
}

func TestAChangeAboveTheStatedLimitIsNeverNoAnomaly(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := drawBoundsCase(seed)
			healthy := c.analyze(t, noChange)
			checkCauses(t, healthy, "")
			limits := parseLimits(t, healthy.Summary, "or")
			for index, limit := range limits {
				change := noChange
				change[index] = limit
				if result := c.analyze(t, change); result.Verdict == report.VerdictNoAnomaly {
					t.Errorf("change=%v: summary=%q, expected another verdict", change, result.Summary)
				}
			}
			if c.request.Service == "" {
				return
			}
			// A smaller change can be dismissed, but the measured limit then includes it.
			change := requestChange{0, 1.2, 0.2}
			if result := c.analyze(t, change); result.Verdict == report.VerdictNoAnomaly {
				if measured := parseLimits(t, result.Summary, "and"); measured[1] < change[1]/1.05 ||
					measured[2] < change[2] {
					t.Errorf("change=%v: summary=%q, expected greater limits", change, result.Summary)
				}
			}
		})
	}
}

func TestRepeatedOutagesHaveACause(t *testing.T) {
	t.Parallel()
	for lastStart, expected := range map[float64]string{-120: paymentsCause, -260: ""} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-3600, 0, 3) {
			isDown := seconds < -1000 && math.Mod(seconds+3800, 500) < 120 || lastStart <= seconds &&
				seconds < lastStart+120
			data.addRequest(seconds, data.drawHop("payments", 1, selectValue(isDown, 1, 0.001)))
		}
		checkCauses(t, data.analyze(t, Request{Service: "payments"}), expected)
	}
}

func TestAServiceThatHasAlwaysFailedIsNotHealthy(t *testing.T) {
	t.Parallel()
	for _, start := range []float64{-240, -1500} {
		for _, failureShare := range []float64{0, 1} {
			data := newTelemetry()
			data.addHealthyServices(3, -1800)
			for seconds := range data.generateTimes(start, 0, 3) {
				data.addRequest(seconds, data.drawHop("refunds", 1, failureShare))
			}
			for _, service := range []string{"", "refunds"} {
				result := data.analyze(t, Request{Service: service})
				if failureShare == 0 {
					checkCauses(t, result, "")
				} else if checkInconclusive(t, result); !strings.Contains(result.Summary,
					"failed requests of refunds was 100%") {
					t.Errorf("start=%g service=%q: summary=%q, expected the share of failures", start, service,
						result.Summary)
				}
			}
		}
	}
}

func TestAServiceWithOnlyUnknownMetricsIsNotHealthy(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(1, -1200)
	for seconds := -1200.0; seconds < 0; seconds += 15 {
		data.addRow(model.Metrics, testInstance{service: "pricing"}, seconds, blocktest.Row{"name": "spread",
			"value": 3.0})
	}
	checkInconclusive(t, data.analyze(t, Request{Service: "pricing"}))
	result := data.analyze(t, Request{})
	if checkCauses(t, result, ""); !strings.Contains(fmt.Sprint(result.Gaps),
		"pricing are metrics of unknown meaning") {
		t.Errorf("gaps=%q, expected one that names pricing", result.Gaps)
	}
	request := Request{Service: "pricing"}
	request.Symptom.Metric = "spread"
	checkCauses(t, data.analyze(t, request), "")
}

func TestAReleaseInsideTheBaselineIsNotRuledOut(t *testing.T) {
	t.Parallel()
	const canaryCause = "payments release map[service.version:v2]"
	for _, testCase := range []struct {
		hostCount    int
		failureShare float64
		expected     string
	}{{2, 0.2, canaryCause}, {2, 0.002, ""}, {8, 0.08, ""}} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-900, 0, 15) {
			index := data.IntN(8)
			isNew := seconds >= -590 && index < testCase.hostCount
			hop := data.drawHop("payments", 1, selectValue(isNew, testCase.failureShare, 0.002))
			hop.index, hop.version = index, selectValue(isNew, "v2", "v1")
			data.addRequest(seconds, hop)
		}
		result := data.analyze(t, Request{Service: "payments", Current: newTestWindow(-300, 0), BaselineOffset: "5m"})
		checkCauses(t, result, testCase.expected)
		if len(result.RuledOut) > 0 || testCase.expected == "" &&
			!strings.Contains(fmt.Sprint(result.Gaps), "earlier baseline") {
			t.Errorf("case=%+v: ruled_out=%v gaps=%q, expected a doubt about the release", testCase, result.RuledOut,
				result.Gaps)
		}
	}
}
