package investigate

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// largeTenantSize exceeds every size at which a search changes its method.
const largeTenantSize = 300

func analyzeWith(t *testing.T, engine *Engine, request Request) *report.Result {
	t.Helper()
	result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// addLargeFleet adds the requests of [start, end) to a gateway that calls largeTenantSize services and payments.
func (d *testTelemetry) addLargeFleet(start, end float64, getFailureShare func(seconds float64) float64) {
	for index := range largeTenantSize {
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

func TestScreenOfALargeTenantMissesNoDegradedService(t *testing.T) {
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
			data.addLargeFleet(testCase.baselineStart, testCase.baselineStart+600, getShare)
			data.addLargeFleet(-900, 0, getShare)
			engine := data.newEngine()
			for _, service := range []string{"", "gateway"} {
				checkCauses(t, analyzeWith(t, engine, Request{
					Service: service, Current: newTestWindow(-780, 0), Baseline: newTestWindow(testCase.baselineStart, testCase.baselineStart+600),
				}), paymentsCause)
			}
		})
	}
}

func TestScreenOfAYoungLargeTenantFindsAnEndedFault(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addLargeFleet(-840, 0, func(seconds float64) float64 { return selectValue(seconds >= -540 && seconds < -380, 0.8, 0) })
	engine := data.newEngine()
	checkCauses(t, analyzeWith(t, engine, Request{Current: newTestWindow(-560, 0), Baseline: newTestWindow(-840, -560)}), paymentsCause)
}

func TestScreenOfALargeTenantUsesABaselineInADegradedHour(t *testing.T) {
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
			data.addHealthyServices(largeTenantSize, -120)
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

func TestRequestsShareFindingsWithoutChangingResults(t *testing.T) {
	t.Parallel()
	const weekAgo = -7 * 86400
	data := newTelemetry()
	getShare := func(seconds float64) float64 { return selectValue(seconds >= -200, 0.5, 0) }
	data.addLargeFleet(weekAgo, weekAgo+600, getShare)
	data.addLargeFleet(-900, 0, getShare)
	engine := data.newEngine()
	analyzeWith(t, engine, Request{Current: newTestWindow(-600, 0), Baseline: newTestWindow(weekAgo, weekAgo+600)})
	for _, service := range []string{"", "gateway"} {
		request := Request{Service: service, Current: newTestWindow(-430, 0), Baseline: newTestWindow(weekAgo+70, weekAgo+500)}
		actual, expected := analyzeWith(t, engine, request), data.analyze(t, request)
		if checkCauses(t, actual, paymentsCause); !reflect.DeepEqual(actual, expected) {
			t.Errorf("service=%q: result=%+v with filled caches, expected %+v", service, actual, expected)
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
