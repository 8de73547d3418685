package investigate

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// limitPatterns match the elements of a requestChange.
var limitPatterns = [...]*regexp.Regexp{
	regexp.MustCompile(`([0-9.]+) points more failures`), regexp.MustCompile(`([0-9.]+) times the latency`),
	regexp.MustCompile(`(\d+)% fewer requests`),
}

// requestChange is the added share of failures, the ratio of the latency, and the lost share of the requests.
type requestChange [3]float64

var noChange = requestChange{0, 1, 0}

// parseLimits returns the last measured and the last detectable limits in summary. One that it does not state is 0.
func parseLimits(summary string) (measured, detectable requestChange) {
	measuredText, detectableText, _ := strings.Cut(summary, "The smallest detectable change")
	for limits, text := range map[*requestChange]string{&measured: measuredText, &detectable: detectableText} {
		for index, pattern := range limitPatterns {
			for _, match := range pattern.FindAllStringSubmatch(text, -1) {
				value, _ := strconv.ParseFloat(match[1], 64)
				limits[index] = value / selectValue(index == 1, 1.0, 100)
			}
		}
	}
	return measured, detectable
}

// boundsCase is a request, and the time of a change of payments. Times are those of testTelemetry.
type boundsCase struct {
	seed               uint64
	request            Request
	end, length, onset float64
	otherServiceCount  int
	// form is "spans", "counters" or "gauges". Metrics have a point every intervalSeconds.
	form            string
	intervalSeconds float64
	// hasEarlierEpisodes repeats the change before the current window, which lets the scan take it for a habit.
	hasEarlierEpisodes bool
}

// drawBoundsCase has each pair of a window and a fleet size in any 15 seeds. Only the largest fleet uses the index.
func drawBoundsCase(seed uint64, form string) boundsCase {
	random := newSeededTelemetry(seed)
	c := boundsCase{
		seed: seed, length: []float64{300, 120, 300, 1800, 4 * 3600}[seed%5], end: -10 * math.Round(8640*random.Float64()),
		otherServiceCount: []int{0, smallScopeSize + 8, largeTenantSize}[seed%3], hasEarlierEpisodes: random.IntN(2) == 0,
		form: form, intervalSeconds: []float64{10, 30, 60}[random.IntN(3)],
	}
	if c.otherServiceCount == 0 {
		c.request.Service = "payments"
	}
	c.onset = c.end - selectValue(c.length > 300, 600+(c.length-600)*random.Float64(), c.length)
	if seed%5 == 0 {
		c.onset -= selectValue(form == "spans", 0, 60.0) // The default window starts at a whole minute.
		return c
	}
	c.request.Current = newTestWindow(c.end-c.length, c.end)
	if random.IntN(2) == 0 {
		c.request.Baseline = newTestWindow(c.end-c.length-4200, c.end-c.length-600*float64(random.IntN(2)))
	}
	return c
}

// requestTotals is the requests of one interval.
type requestTotals struct{ count, failureCount, seconds float64 }

// addMetrics adds the points of the requests in each interval from start.
func (c boundsCase) addMetrics(data *testTelemetry, start float64, intervals []requestTotals) {
	var sums requestTotals
	for index, totals := range intervals {
		addPoint := func(row blocktest.Row) {
			if c.form == "counters" {
				maps.Copy(row, blocktest.Row{"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true})
			}
			data.addRow(model.Metrics, testInstance{service: "payments"}, start+float64(index+1)*c.intervalSeconds-1, row)
		}
		if c.form == "gauges" {
			addPoint(blocktest.Row{"name": "requests_per_second", "value": totals.count / c.intervalSeconds})
			addPoint(blocktest.Row{"name": "request_latency_seconds", "value": totals.seconds / max(totals.count, 1)})
			continue
		}
		sums = requestTotals{sums.count + totals.count, sums.failureCount + totals.failureCount, sums.seconds + totals.seconds}
		addPoint(blocktest.Row{"name": "http_requests_total", "attr.code": "200", "value": sums.count - sums.failureCount})
		addPoint(blocktest.Row{"name": "http_requests_total", "attr.code": "500", "value": sums.failureCount})
		addPoint(blocktest.Row{"name": "http_request_duration_seconds_count", "value": sums.count})
		addPoint(blocktest.Row{"name": "http_request_duration_seconds_sum", "value": sums.seconds})
	}
}

func (c boundsCase) analyze(t *testing.T, change requestChange) *report.Result {
	t.Helper()
	data, start := newSeededTelemetry(c.seed), c.end-c.length
	for index := range c.otherServiceCount {
		for _, seconds := range []float64{start - 900, start - 100, c.end - 100, c.end - 3} {
			data.addRequest(seconds, data.drawHop(fmt.Sprint("healthy-", index), 1, 0))
		}
	}
	// A quarter of the cells must be healthy, although a point of a metric extends an episode by its interval.
	period := selectValue(c.form == "spans", 900, 1500.0)
	intervals := make([]requestTotals, int((c.length+4200)/c.intervalSeconds))
	for seconds := range data.generateTimes(start-4200, c.end, selectValue(c.length < 300, 5, 1.5)) {
		active := noChange
		if c.onset <= seconds && seconds < c.onset+600 {
			active = change
		} else if c.hasEarlierEpisodes && seconds < start && math.Mod(start-seconds, period) > period-300 {
			active = requestChange{change[0], change[1], 0} // Earlier pauses raise the limit of the throughput.
		}
		hop := data.drawHop("payments", 3, 0.01+active[0])
		if hop.ownMillis = 40 * active[1] * math.Exp(0.4*data.NormFloat64()); data.Float64() < active[2] {
			continue
		} else if c.form == "spans" {
			data.addRequest(seconds, hop)
		}
		totals := &intervals[int((seconds-start+4200)/c.intervalSeconds)]
		totals.count, totals.seconds = totals.count+1, totals.seconds+hop.ownMillis/1000
		totals.failureCount += selectValue(hop.status == 200, 0, 1.0)
	}
	if c.form != "spans" {
		c.addMetrics(data, start-4200, intervals)
	}
	return data.analyzeAt(t, selectValue(c.request.Current.IsZero(), c.end, 0), c.request)
}

// analyzeAt is analyze for records that end at endSeconds, under the newest cluster version.
func (d *testTelemetry) analyzeAt(t *testing.T, endSeconds float64, request Request) *report.Result {
	t.Helper()
	snapshot := getTelemetrySnapshot()
	snapshot.Epoch.SealedAt, snapshot.Epoch.ClusterVersion = convertSeconds(endSeconds+6), model.Version060
	result, err := d.newEngine().Analyze(t.Context(), snapshot, request)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestAChangeAboveTheStatedLimitIsNeverNoAnomaly(t *testing.T) {
	const seedCount = 20
	var testCases []boundsCase
	for seed := range uint64(seedCount) {
		if testCases = append(testCases, drawBoundsCase(seed, "spans")); seed%2 == 1 {
			testCases = append(testCases, drawBoundsCase(seed, selectValue(seed%4 == 1, "counters", "gauges")))
		}
	}
	for _, c := range testCases {
		t.Run(fmt.Sprint(c.form, "-", c.seed), func(t *testing.T) {
			t.Parallel()
			healthy := c.analyze(t, noChange)
			checkCauses(t, healthy, "")
			_, limits := parseLimits(healthy.Summary)
			for index, limit := range limits {
				change := noChange
				// The gauges have no failures, and one point can dilute even a total loss beyond detection.
				canBeUnknown := index != 1 && c.form == "gauges" ||
					c.form != "spans" && (index == 2 && c.intervalSeconds > 10 || 2*c.intervalSeconds >= c.length)
				if change[index] = limit; limit == 0 && canBeUnknown {
					continue
				} else if limit == 0 {
					t.Errorf("form=%s: summary=%q, expected a limit of pattern=%q", c.form, healthy.Summary, limitPatterns[index])
				} else if result := c.analyze(t, change); result.Verdict == report.VerdictNoAnomaly {
					t.Errorf("form=%s change=%v: summary=%q, expected another verdict", c.form, change, result.Summary)
				}
			}
			if c.request.Service == "" {
				return
			}
			// A smaller change can be dismissed, but the measured limit then includes it.
			change := requestChange{0, 1.2, 0.2}
			if result := c.analyze(t, change); result.Verdict == report.VerdictNoAnomaly {
				if measured, _ := parseLimits(result.Summary); measured[1] < change[1]/1.05 || measured[2] < change[2] {
					t.Errorf("form=%s change=%v: summary=%q, expected greater limits", c.form, change, result.Summary)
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
	}{{2, 0.2, canaryCause}, {2, 0.002, ""}, {8, 0.08, canaryCause}} {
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
