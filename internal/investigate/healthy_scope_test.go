package investigate

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// addLargeTenant adds the services of a large tenant, of which inventory calls calleeCount.
func (f *testFleet) addLargeTenant(calleeCount int) {
	for timeNanos := testStart; timeNanos < f.getEnd(); timeNanos += 10 * second {
		for index := range 2*maxProbedServices + 1 {
			name := fmt.Sprint("quiet-", index)
			f.rows[model.Logs] = append(f.rows[model.Logs], blocktest.Row{"time": timeNanos, "service": name, "body": "polled"})
			if index < calleeCount {
				f.rows[model.Traces] = append(f.rows[model.Traces], blocktest.Row{
					"time": timeNanos, "service": "inventory", "kind": semconv.KindClient, "name": "poll",
					"attr.peer.service": name, "duration_ns": int64(time.Millisecond),
				})
			}
		}
	}
}

func TestAHealthyScopeOfManyServicesIsProjected(t *testing.T) {
	t.Parallel()
	fleet := testFleet{instrumentation: peerNames, window: 6 * time.Minute}
	fleet.applyFault = func(request *testRequest, _ *rand.Rand) { request.isError = request.service == "rates-api" }
	fleet.generateRows()
	fleet.addLargeTenant(smallScopeSize)
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	countDetails := func() float64 { return testutil.ToFloat64(f.engine.examinedServices.WithLabelValues("details")) }
	current := f.getWindow(3*time.Minute, 350*time.Second)
	for _, request := range []Request{
		{Service: "cart"}, {Service: "inventory", Current: current},
		{Service: "inventory", Current: current, Baseline: f.getWindow(-5*time.Minute, -2*time.Minute)},
	} {
		previousCount := countDetails()
		result := f.project(request)
		if detailCount := countDetails() - previousCount; result.Verdict != report.VerdictNoAnomaly ||
			!strings.Contains(result.Summary, request.Service+" had at most") || detailCount > maxNearServiceCount {
			t.Errorf("request=%+v: summary=%q, detail_count=%g, expected no_anomaly with limits", request,
				result.Summary, detailCount)
		}
	}
	emptyBaseline := f.getWindow(-3*time.Hour, -2*time.Hour)
	result := f.investigate(Request{Service: "inventory", Current: current, Baseline: emptyBaseline})
	if result.Verdict != report.VerdictInconclusive {
		t.Errorf("verdict=%s for a baseline without records, expected inconclusive", result.Verdict)
	}
}

func TestAScopeOfManyServicesIsSearchedForAFaultThatItsRecordLacks(t *testing.T) {
	const days = 24 * time.Hour
	for name, testCase := range map[string]struct {
		service string
		// The record is of tickAge after the onset, and the rows before the onset move back by historyAge.
		tickAge, historyAge time.Duration
		hasOwnWindow        bool
	}{
		"the root, since the record":          {service: "storefront", tickAge: -15 * time.Second, hasOwnWindow: true},
		"a distant service, since the record": {service: "redis", tickAge: -15 * time.Second, hasOwnWindow: true},
		"older than the timeline of a tick":   {service: "storefront", tickAge: 4 * time.Minute, historyAge: 4 * days},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := testFleet{instrumentation: peerNames, window: 4 * time.Minute}
			fleet.applyFault = delayWhen(isService(testCase.service))
			fleet.generateRows()
			fleet.addLargeTenant(maxSearchedHealthyScopeSize)
			for _, rows := range fleet.rows {
				for _, row := range rows {
					if timeNanos := row["time"].(int64); timeNanos < fleet.getOnset() {
						row["time"] = timeNanos - int64(testCase.historyAge)
					}
				}
			}
			f := newAnalyzedFleet(t, &fleet)
			f.runTick(testCase.tickAge)
			request := Request{Service: "storefront"}
			if testCase.hasOwnWindow {
				request.Current = f.getWindow(-120*time.Second, 60*time.Second)
			}
			p, reason, err := reader{f.engine, f.getSnapshot()}.planProjection(t.Context(), request)
			if p == nil || len(p.episodes) > 0 {
				t.Fatalf("reason=%s, err=%v, expected a record without a sign in the scope", reason, err)
			}
			if result := f.investigate(request); len(result.Causes) != 1 || result.Causes[0].Service != testCase.service {
				t.Errorf("summary=%q, expected the cause %s", result.Summary, testCase.service)
			}
		})
	}
}

func TestAFaintSymptomIsNotSampledInALargeTenant(t *testing.T) {
	t.Parallel()
	for _, isLarge := range []bool{false, true} {
		fleet, callCount := testFleet{instrumentation: peerNames, window: 3 * time.Minute}, 0
		fleet.applyFault = func(request *testRequest, _ *rand.Rand) {
			if request.service == "tax" {
				callCount++
				request.isError = callCount%110 == 0
			}
		}
		if fleet.generateRows(); isLarge {
			fleet.addLargeTenant(0)
		}
		f := newAnalyzedFleet(t, &fleet)
		f.runTick(fleet.window)
		f.engine.ClearCaches()
		previousCount := f.engine.samples.GetStatistics().MissCount
		result := f.investigate(Request{
			Service: "tax", Current: f.getWindow(0, fleet.window), Baseline: f.getWindow(-fleet.window, 0),
		})
		sampleCount := f.engine.samples.GetStatistics().MissCount - previousCount
		if (sampleCount == 0) != isLarge || len(result.Causes) > 0 {
			t.Errorf("is_large=%t: sample_count=%d, summary=%q", isLarge, sampleCount, result.Summary)
		}
	}
}

func TestAFleetWideWindowThatEndsAfterTheRecordIsProjected(t *testing.T) {
	t.Parallel()
	for _, hasFault := range []bool{false, true} {
		fleet := testFleet{instrumentation: peerNames, window: 6 * time.Minute}
		fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
			request.isError = request.isError || hasFault && request.service == "tax" && sinceOnset > 340*time.Second
		}
		fleet.generateRows()
		fleet.addQuietServices()
		f := newAnalyzedFleet(t, &fleet)
		f.runTick(335 * time.Second)
		result := f.project(Request{Current: f.getWindow(4*time.Minute, fleet.window)})
		if (result.Verdict == report.VerdictNoAnomaly) == hasFault {
			t.Errorf("has_fault=%t: verdict=%s, summary=%q", hasFault, result.Verdict, result.Summary)
		}
	}
}
