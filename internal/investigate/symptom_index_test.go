package investigate

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
)

// indexedServiceCount makes a tenant large enough for the symptom index.
const indexedServiceCount = 300

func analyzeWith(t *testing.T, engine *Engine, request Request) *report.Result {
	t.Helper()
	result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// addIndexedFleet adds the requests of [start, end) to a gateway that calls indexedServiceCount services and payments.
func (d *testTelemetry) addIndexedFleet(start, end float64, getFailureShare func(seconds float64) float64) {
	for index := range indexedServiceCount {
		for seconds := start + float64(index%30); seconds < end; seconds += 30 {
			d.addRequest(seconds, d.drawHop("gateway", 1, 0), d.drawHop(fmt.Sprint("healthy-", index), 1, 0))
		}
	}
	for seconds := range d.generateTimes(start, end, 3) {
		d.addRequest(seconds, d.drawHop("payments", 2, getFailureShare(seconds)))
	}
	for seconds := range d.generateTimes(start, end, 0.1) {
		d.addRequest(seconds, d.drawHop("gateway", 1, 0), d.drawHop("payments", 2, 0))
	}
}

func TestTheSymptomIndexDismissesNoDegradedService(t *testing.T) {
	const weekAgo, monthAgo = -7 * 86400, -30 * 86400
	for name, testCase := range map[string]struct{ onset, recovery, baselineStart float64 }{
		"a fault of the last 30 s":             {-30, 0, weekAgo},
		"a fault that ends early":              {-720, -540, weekAgo},
		"a fault that precedes recent records": {-900, 0, monthAgo},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			getShare := func(seconds float64) float64 {
				return selectValue(seconds >= testCase.onset && seconds < testCase.recovery, 0.8, 0)
			}
			data.addIndexedFleet(testCase.baselineStart, testCase.baselineStart+600, getShare)
			data.addIndexedFleet(-900, 0, getShare)
			engine := data.newEngine()
			for _, service := range []string{"", "gateway"} {
				checkCauses(t, analyzeWith(t, engine, Request{
					Service: service, Current: newTestWindow(-780, 0), Baseline: newTestWindow(testCase.baselineStart, testCase.baselineStart+600),
				}), paymentsCause)
			}
			if count := testutil.ToFloat64(engine.examinedServices.WithLabelValues("index")); count < indexedServiceCount {
				t.Errorf("the index has examined service_count=%g, expected at least %d", count, indexedServiceCount)
			}
		})
	}
}

func TestTheSymptomIndexServesAYoungTenant(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addIndexedFleet(-840, 0, func(seconds float64) float64 { return selectValue(seconds >= -540 && seconds < -380, 0.8, 0) })
	engine := data.newEngine()
	checkCauses(t, analyzeWith(t, engine, Request{Current: newTestWindow(-560, 0), Baseline: newTestWindow(-840, -560)}), paymentsCause)
	checkFewScreens(t, engine)
}

// checkFewScreens fails unless the index has dismissed the healthy services of addIndexedFleet.
func checkFewScreens(t *testing.T, engine *Engine) {
	t.Helper()
	if count := testutil.ToFloat64(engine.examinedServices.WithLabelValues("screen")); count > 1 {
		t.Errorf("service_count=%g were screened on the timeline of the request, expected at most 1", count)
	}
}

func TestTheSymptomIndexUsesABaselineInADegradedHour(t *testing.T) {
	hourStart := float64(model.FloorTime(telemetryEnd-30*day, hour)-telemetryEnd) / 1e9
	for name, testCase := range map[string]struct {
		offset, length float64
		hasFailures    bool
	}{
		"start": {0, 300, false}, "middle": {1500, 300, false}, "end": {3300, 300, false},
		"halves of two cells": {1650, 300, false}, "two minutes": {1740, 120, false}, "40 seconds": {1780, 40, true},
		"failures in halves of two cells": {1050, 300, true}, "failures around 70 seconds": {1170, 70, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data, start := newTelemetry(), hourStart+testCase.offset
			data.addHealthyServices(indexedServiceCount, -120)
			for _, times := range [...][2]float64{{hourStart, hourStart + 3600}, {-1200, 0}} {
				for seconds := range data.generateTimes(times[0], times[1], 2) {
					isDegraded := seconds < start || seconds > start+testCase.length
					hop := data.drawHop("payments", 2, selectValue(isDegraded && testCase.hasFailures, 0.5, 0))
					hop.ownMillis = selectValue(isDegraded && !testCase.hasFailures, 120, 20.0)
					data.addRequest(seconds, hop)
				}
			}
			checkCauses(t, data.analyze(t, Request{
				Current: newTestWindow(-600, 0), Baseline: newTestWindow(start, start+testCase.length),
			}), paymentsCause)
		})
	}
}

func TestRequestsShareTheSymptomIndexWithoutChangingResults(t *testing.T) {
	t.Parallel()
	const weekAgo = -7 * 86400
	data := newTelemetry()
	getShare := func(seconds float64) float64 { return selectValue(seconds >= -200, 0.5, 0) }
	data.addIndexedFleet(weekAgo, weekAgo+600, getShare)
	data.addIndexedFleet(-900, 0, getShare)
	engine := data.newEngine()
	countExamined := func() float64 {
		return testutil.ToFloat64(engine.examinedServices.WithLabelValues("index")) +
			testutil.ToFloat64(engine.examinedServices.WithLabelValues("screen"))
	}
	analyzeWith(t, engine, Request{Current: newTestWindow(-600, 0), Baseline: newTestWindow(weekAgo, weekAgo+600)})
	checkFewScreens(t, engine)
	for _, service := range []string{"", "gateway"} {
		request := Request{Service: service, Current: newTestWindow(-430, 0), Baseline: newTestWindow(weekAgo+70, weekAgo+500)}
		previousCount := countExamined()
		actual, expected := analyzeWith(t, engine, request), data.analyze(t, request)
		if checkCauses(t, actual, paymentsCause); !reflect.DeepEqual(actual, expected) {
			t.Errorf("service=%q: result=%+v with a filled index, expected %+v", service, actual, expected)
		}
		if count := countExamined() - previousCount; count > indexedServiceCount/2 {
			t.Errorf("service=%q: service_count=%g were screened again, expected far fewer than %d", service, count, indexedServiceCount)
		}
	}
	// The hour of this baseline has records, but the baseline has none.
	checkInconclusive(t, analyzeWith(t, engine, Request{
		Current: newTestWindow(-800, -400), Baseline: newTestWindow(weekAgo+1200, weekAgo+1800),
	}))
	anomalies, err := engine.ListAnomalies(t.Context(), getTelemetrySnapshot())
	if err != nil || len(anomalies) != 1 || anomalies[0].Service != "payments" {
		t.Errorf("ListAnomalies = %+v, %v, expected only payments", anomalies, err)
	}
}

func TestIndexLayoutsContainTheWindows(t *testing.T) {
	random, sealedAt := rand.New(rand.NewPCG(1, 0)), telemetryEnd+6*second
	drawDuration := func() int64 { return 20*second + random.Int64N(minute<<random.IntN(13)) }
	likelyLayouts := listLikelyLayouts(sealedAt, 0, nil)
	for range 2000 {
		end := sealedAt - drawDuration()
		windows := windowPair{current: model.TimeRange{Start: end - drawDuration(), End: end}}
		if end = windows.current.Start - random.Int64N(2)*drawDuration(); random.IntN(2) == 0 {
			windows.baseline = model.TimeRange{Start: end - drawDuration(), End: end}
		}
		layout := weekPrecision.layOutCells(windows)
		layouts := selectIndexLayouts(layout, sealedAt, 0)
		current, baseline := segment.NewTimeSet(layout.getWindows().current), segment.NewTimeSet(layout.getWindows().baseline)
		for _, indexLayout := range layouts {
			if err := indexLayout.Grids.Validate(); err != nil {
				t.Fatal(err)
			}
			current = current.Subtract(segment.NewTimeSet(indexLayout.getWindows().current))
			for _, grid := range indexLayout.Grids {
				baseline = baseline.Subtract(segment.NewTimeSet(grid.GetTimes()))
			}
		}
		if len(layouts) > 0 && len(current)+len(baseline) > 0 {
			t.Fatalf("windows=%+v: the index lacks current=%v and baseline=%v", windows, current, baseline)
		}
		if sealedAt-windows.current.End < maxRefreshedAgeNanos && len(layouts) > 0 &&
			!slices.ContainsFunc(likelyLayouts, func(likely cellLayout) bool { return reflect.DeepEqual(likely, layouts[0]) }) {
			t.Fatalf("windows=%+v: layout=%+v is not computed ahead", windows, layouts[0])
		}
	}
}
