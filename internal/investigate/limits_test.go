package investigate

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

func newHealthyFleet() *testFleet {
	fleet := &testFleet{instrumentation: peerNames, window: time.Minute}
	fleet.generateRows()
	return fleet
}

// addSeries adds a point of service every 5 s.
func (f *testFleet) addSeries(service string, buildPoint func(isAfterOnset bool) blocktest.Row) {
	for timeNanos := testStart; timeNanos < f.getEnd(); timeNanos += 5 * second {
		f.addRow(model.Metrics, f.describeHost(service, 0, timeNanos), timeNanos, buildPoint(timeNanos >= f.getOnset()))
	}
}

func (f *testFleet) checkVerdict(t *testing.T, request Request, expected string, expectedText string) {
	t.Helper()
	result, err := f.newEngine(math.MaxInt32).Analyze(t.Context(), f.getSnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	if result.Verdict != expected || !strings.Contains(result.Summary, expectedText) {
		t.Errorf("verdict=%s summary=%q, expected %s with %q", result.Verdict, result.Summary, expected, expectedText)
	}
}

func TestAnalyzeIsInconclusiveIfALimitRemovesTheOutcomesOfAMetric(t *testing.T) {
	verdicts := map[int]string{2: report.VerdictCauseFound, 150: report.VerdictInconclusive}
	for peerCount, expected := range verdicts {
		fleet := newHealthyFleet()
		for index := range 2 * peerCount {
			statusCode := []int{200, 500}[index%2]
			fleet.addSeries("webhooks", func(isAfterOnset bool) blocktest.Row {
				point := blocktest.Row{
					"name": "http.client.request.duration", "unit": "s", "kind": block.Histogram,
					"temporality": block.Delta, "attr.server.address": fmt.Sprint("merchant-", index/2),
					"attr.http.response.status_code": statusCode, "count": 0, "sum": 0.0,
				}
				if isAfterOnset == (statusCode == 500) {
					point["count"], point["sum"] = 50, 1.0
				}
				return point
			})
		}
		fleet.checkVerdict(t, fleet.newRequest(""), expected, "webhooks")
	}
}

func TestAnalyzeStatesTheServicesWithANamedMetricThatItOmits(t *testing.T) {
	for serviceCount, expected := range map[int]string{
		smallScopeSize: report.VerdictCauseFound, smallScopeSize + 1: report.VerdictInconclusive,
	} {
		fleet := newHealthyFleet()
		for index := range serviceCount {
			fleet.addSeries(fmt.Sprintf("gateway-%02d", index), func(isAfterOnset bool) blocktest.Row {
				if isAfterOnset && index == serviceCount-1 {
					return blocktest.Row{"name": "basket_size", "value": 1.0}
				}
				return blocktest.Row{"name": "basket_size", "value": 9.0}
			})
		}
		request := fleet.newRequest("")
		request.Symptom = client.NamedSymptom{Metric: "basket_size"}
		fleet.checkVerdict(t, request, expected, "basket_size")
	}
}

func TestAnalyzeNeverComparesTheCurrentWindowWithItself(t *testing.T) {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, time.Minute
	fleet.generateRows()
	request := fleet.newRequest("")
	for _, delay := range []time.Duration{0, 20 * time.Second} {
		request.Baseline = report.Window{Start: request.Current.Start.Add(delay), End: request.Current.End}
		fleet.checkVerdict(t, request, report.VerdictInconclusive, "baseline")
	}
}

func TestAnalyzeNamesNoCauseInAnEmptyWindowAfterAFault(t *testing.T) {
	fleet := findScenario("host").fleet
	fleet.instrumentation, fleet.window, fleet.signals = peerNames, time.Minute, []model.Signal{model.Metrics}
	fleet.generateRows()
	current := report.NewWindow(model.TimeRange{Start: fleet.getEnd() + 15*second, End: fleet.getEnd() + minute})
	fleet.checkVerdict(t, Request{Current: current}, report.VerdictInconclusive, "")
	unrelatedLog := blocktest.Row{"time": fleet.getEnd() + 30*second, "service": "cron", "body": "started"}
	fleet.rows[model.Logs] = append(fleet.rows[model.Logs], unrelatedLog)
	fleet.checkVerdict(t, Request{Current: current}, report.VerdictInconclusive, "")
}

func TestAnalyzeIsInconclusiveIfOnlyTheCurrentWindowHasTraces(t *testing.T) {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window, fleet.signals = peerNames, time.Minute, []model.Signal{model.Traces}
	fleet.generateRows()
	fleet.rows[model.Traces] = slices.DeleteFunc(fleet.rows[model.Traces], func(row blocktest.Row) bool {
		return row["time"].(int64) < fleet.getOnset()
	})
	fleet.addSeries("storefront", func(bool) blocktest.Row { return blocktest.Row{"name": "build_info", "value": 1.0} })
	for _, service := range []string{"", "storefront"} {
		fleet.checkVerdict(t, fleet.newRequest(service), report.VerdictInconclusive, "baseline has no traces")
	}
}

func TestHealthCellsCoverTheWholeCurrentWindow(t *testing.T) {
	current := model.TimeRange{Start: day + 10*second, End: day + 10*minute + 20*second}
	layout := healthPrecision.layOutCells(windowPair{current: current, baseline: model.TimeRange{Start: hour, End: 2 * hour}})
	timeline := layout.buildTimeline()
	if actual := timeline.GetTimes(timeline.GetCurrent()); actual != current {
		t.Errorf("the cells cover times=%+v, expected %+v", actual, current)
	}
}

func TestAnalyzeReportsAHeldEpochIfItChoosesTheWindow(t *testing.T) {
	fleet := &testFleet{instrumentation: peerNames, window: 10 * time.Minute, sealDelayNanos: second}
	fleet.generateRows()
	engine, snapshot := fleet.newEngine(math.MaxInt32), fleet.getSnapshot()
	for _, testCase := range []struct {
		name            string
		request         Request
		delay           time.Duration
		expectedVerdict string
	}{
		{"within the freshness bound", Request{}, 10 * time.Second, report.VerdictNoAnomaly},
		{"beyond the freshness bound", Request{}, 40 * time.Second, report.VerdictInconclusive},
		{"explicit window", fleet.newRequest(""), 40 * time.Second, report.VerdictNoAnomaly},
	} {
		snapshot.Delay = testCase.delay
		result, err := engine.Analyze(t.Context(), snapshot, testCase.request)
		if err != nil {
			t.Fatal(err)
		}
		hasGap := strings.Contains(strings.Join(result.Gaps, " "), "The snapshot lacks the last")
		if result.Verdict != testCase.expectedVerdict || hasGap != (result.Verdict == report.VerdictInconclusive) {
			t.Errorf("%s: verdict=%s gaps=%q, expected verdict=%s",
				testCase.name, result.Verdict, result.Gaps, testCase.expectedVerdict)
		}
	}
}
