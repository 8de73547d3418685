package investigate

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// lastRecordSeconds is the time of the last request of a young fault. It is in the cell that is open at the seal.
const lastRecordSeconds = 5

// newPaymentTelemetry returns 15 minutes of requests from gateway to payments, which fails the share of getFailureShare.
func newPaymentTelemetry(getFailureShare func(seconds float64) float64) *testTelemetry {
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, lastRecordSeconds, 12) {
		data.addRequest(seconds, data.drawHop("gateway", 2, 0), data.drawHop("payments", 3, getFailureShare(seconds)))
	}
	return data
}

// tickingEngine is an Engine whose snapshots have the record of its last tick.
type tickingEngine struct {
	*Engine
	record *analysis.Record
}

func (d *testTelemetry) newTickingEngine() *tickingEngine {
	engine := &tickingEngine{Engine: d.newEngine()}
	engine.LoadRecord = func(context.Context, catalog.Snapshot) (*analysis.Record, bool, error) {
		return engine.record, engine.record != nil, nil
	}
	return engine
}

func (e *tickingEngine) runTick(t *testing.T, sealSeconds float64) {
	t.Helper()
	snapshot := getTelemetrySnapshot()
	snapshot.Epoch.SealedAt = convertSeconds(sealSeconds)
	content, err := e.AnalyzeFleet(t.Context(), snapshot, e.record)
	if content == nil {
		t.Fatalf("the tick at seal_seconds=%g has no record: err=%v", sealSeconds, err)
	}
	data, err := content.Encode()
	if err == nil {
		e.record, _, err = analysis.Decode(data)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (e *tickingEngine) investigate(t *testing.T, request Request) *report.Result {
	t.Helper()
	result, err := e.Analyze(t.Context(), getTelemetrySnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestAGrossFaultCountsFromItsFirstSecondsUnlessItHasEndedOrRecurs(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		isFailing func(seconds float64) bool
		expected  string
	}{
		"in the open cell":        {func(seconds float64) bool { return seconds > 0 }, "payments service"},
		"in the last closed cell": {func(seconds float64) bool { return seconds > -4 }, "payments service"},
		"ended":                   {func(seconds float64) bool { return seconds > -26 && seconds < -21 }, ""},
		"recurring":               {func(seconds float64) bool { return int(seconds+900)%150 < 5 }, ""},
	} {
		data := newPaymentTelemetry(func(seconds float64) float64 { return selectValue(testCase.isFailing(seconds), 0.4, 0) })
		for _, service := range [...]string{"", "gateway"} {
			result := data.analyze(t, Request{Service: service})
			if causes := formatCauses(result); !strings.HasPrefix(causes, testCase.expected) || (causes == "") != (testCase.expected == "") {
				t.Errorf("case=%q service=%q: causes=%q summary=%q, expected %q", name, service, causes, result.Summary, testCase.expected)
			}
		}
	}
}

func TestAFewFailuresCountAtOnceOnlyInManyServices(t *testing.T) {
	t.Parallel()
	for failingCount, expected := range map[int]bool{1: false, 8: true} {
		data := newTelemetry()
		for index := range 8 {
			for seconds := range data.generateTimes(-180, 0, 40) {
				share := selectValue(index < failingCount && seconds > -10, 0.035, 0)
				data.addRequest(seconds, data.drawHop(fmt.Sprint("service-", index), 1, share))
			}
		}
		if result := data.analyze(t, Request{}); len(result.Causes) > 0 != expected {
			t.Errorf("failing_count=%d: summary=%q, expected has_cause=%t", failingCount, result.Summary, expected)
		}
	}
}

func TestAProjectionAccountsForRecordsThatAreNewerThanItsTick(t *testing.T) {
	t.Parallel()
	data := newPaymentTelemetry(func(seconds float64) float64 { return selectValue(seconds > 0, 0.4, 0) })
	data.addHealthyServices(2*smallScopeSize, -900)
	engine := data.newTickingEngine()
	engine.runTick(t, -15)
	result := engine.investigate(t, Request{})
	if checkInconclusive(t, result); result.SearchedThrough.IsZero() || !strings.Contains(result.Summary, "2 services, such as") {
		t.Errorf("searched_through=%s summary=%q, expected a projection that states the failures", result.SearchedThrough, result.Summary)
	}
	engine.runTick(t, lastRecordSeconds)
	for _, service := range [...]string{"", "gateway"} {
		result := engine.investigate(t, Request{Service: service})
		if checkCauses(t, result, "payments service map[]"); result.SearchedThrough != model.Time(convertSeconds(10)).UTC() {
			t.Errorf("service=%q: searched_through=%s, expected a projection of the open cell", service, result.SearchedThrough)
		}
	}
}

func TestAFleetWithFrequentBurstsNeedsABroaderYoungEpisode(t *testing.T) {
	t.Parallel()
	data, burstStarts := newTelemetry(), []float64{-200, -100, 0}
	for index, start := range burstStarts {
		for seconds := range data.generateTimes(-600, lastRecordSeconds, 12) {
			share := selectValue(seconds > start && seconds < start+5, 0.5, 0)
			data.addRequest(seconds, data.drawHop(fmt.Sprint("service-", index), 2, share))
		}
	}
	data.addHealthyServices(2*smallScopeSize, -600)
	engine := data.newTickingEngine()
	for index, start := range burstStarts {
		engine.runTick(t, start-35)
		engine.runTick(t, start+5)
		if count, expected := len(engine.record.ListOngoingEpisodes()), selectValue(index < 2, 1, 0); count != expected {
			t.Errorf("burst index=%d has episode_count=%d, expected %d", index, count, expected)
		}
	}
	checkInconclusive(t, engine.investigate(t, Request{}))
	checkCauses(t, engine.investigate(t, Request{Service: "service-2"}), "service-2 service map[]")
}
