package investigate

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// countRecorder is a query.CountIndex that records the times of the requests by status, and answers none.
type countRecorder struct {
	mutex sync.Mutex
	times []model.TimeRange
}

func (c *countRecorder) VisitCounts(
	_ context.Context, _ catalog.Snapshot, request query.CountRequest, _ func(string, []query.Count) error,
) ([]model.TimeRange, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Field == query.CountByStatus && request.Signal == model.Traces {
		c.times = append(c.times, request.Times)
	}
	return nil, query.ErrNotIndexed
}

func TestAnAbsentStatusIsCountedOnceByTheIndex(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow}
	fleet.generateRows()
	for _, row := range fleet.rows[model.Traces] {
		delete(row, "status")
	}
	engine, recorder, request := fleet.newEngine(math.MaxInt32), &countRecorder{}, fleet.newRequest("storefront")
	engine.Queries.SetCountIndex(recorder, 0)
	request.Symptom.Filter = []query.Filter{{Field: "status", Op: query.OpEqual, Value: "error"}}
	result, err := engine.Analyze(t.Context(), fleet.getSnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	checkCauses(t, result, "")
	start := model.FloorTime(fleet.getOnset(), 10*second)
	if len(recorder.times) != 1 || recorder.times[0].Start != start {
		t.Errorf("counted times=%v, expected only the current cells from start=%d", recorder.times, start)
	}
}

func TestTheRollupsScreenOutOnlyServicesWithoutSlowSpans(t *testing.T) {
	const threshold = 3 * time.Second
	fleet := testFleet{instrumentation: peerNames, window: testWindow}
	fleet.changeRequests("tax", func(row blocktest.Row, isAfterOnset bool) {
		if row["duration_ns"] = int64(threshold); isAfterOnset && fleet.random.IntN(2) == 0 {
			row["duration_ns"] = int64(threshold) + 1 // No rollup shows this change.
		}
	})
	request := fleet.newRequest("storefront")
	request.Symptom = client.NamedSymptom{
		Filter: []query.Filter{{Field: "duration_ns", Op: query.OpGreater, Value: float64(threshold)}},
	}
	screen := newScreenStage(reader{Engine: fleet.newEngine(math.MaxInt32), snapshot: fleet.getSnapshot()}, request)
	if err := screen.screenScope(t.Context()); err != nil {
		t.Fatal(err)
	}
	named := &namedStage{scopeReader: screen.scopeReader, gaps: screen.gaps}
	if err := named.findNamedServices(t.Context()); err != nil {
		t.Fatal(err)
	}
	if len(named.namedServices) != 1 || named.namedServices[0] != "tax" {
		t.Errorf("services to scan=%v, expected only tax", named.namedServices)
	}
	if result := fleet.analyzeRows(t, request); len(result.Causes) != 1 || result.Causes[0].Service != "tax" {
		t.Errorf("summary=%q, expected a cause in tax", result.Summary)
	}
	request.Symptom.Filter[0].Value = float64(time.Minute)
	checkCauses(t, fleet.analyzeRows(t, request), "")
}

func TestAShareIsNegligibleOnlyIfEveryCellIs(t *testing.T) {
	for name, testCase := range map[string]struct {
		shares   changepoint.Series
		expected bool
	}{
		"no match":    {changepoint.Series{{Weight: 500}, {}}, true},
		"rare match":  {changepoint.Series{{Sum: 1, Weight: 1000}}, true},
		"short burst": {changepoint.Series{{Weight: 1e6}, {Sum: 20, Weight: 100}}, false},
		"few records": {changepoint.Series{{Weight: 10}}, false},
	} {
		if actual := isShareNegligible(testCase.shares); actual != testCase.expected {
			t.Errorf("%s: isShareNegligible=%t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestOnlyStatusesAndLevelsNeedNoScanOfTheBaseline(t *testing.T) {
	a := &scopeReader{scope: &localize.Scope{Timeline: &changepoint.Timeline{}}}
	read := shareRead{grid: summary.NewGrid(model.TimeRange{Start: testStart, End: testStart + hour}, minute)}
	for _, testCase := range []struct {
		signal   client.Signal
		field    string
		expected bool
	}{{client.Traces, "status", true}, {client.Logs, "severity", true}, {client.Logs, "body", false}} {
		filter := []query.Filter{{Field: testCase.field, Op: query.OpEqual, Value: "error"}}
		symptom := client.NamedSymptom{Signal: testCase.signal, Filter: filter}
		shares := a.newShareReader(getNamedSignal(symptom), nil, filter, listSelectiveFilters(symptom))
		if actual := shares.buildRequest([]string{"tax"}, read).IsIndexable(); actual != testCase.expected {
			t.Errorf("field=%s: IsIndexable=%t, expected %t", testCase.field, actual, testCase.expected)
		}
	}
}

func TestAScanOfAMetricIsNotHedgedAfterTheLatencyOfRollups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &Engine{}
		runCall := func(metric string, latency time.Duration) (isLate bool) {
			usual := engine.getUsualLatency(detailStep.method, &servicesTask{Metric: metric})
			stragglers := admission.NewStragglerDetector(1, usual)
			defer stragglers.RecordFinish()
			time.Sleep(latency)
			return stragglers.IsLate()
		}
		runCall("", 10*time.Millisecond)
		runCall("errors_total", time.Second)
		if runCall("errors_total", time.Second) {
			t.Error("a scan of a metric is late after the latency of the previous one")
		}
		if !runCall("", time.Second) {
			t.Error("a read of rollups is not late after 100 times the latency of the previous one")
		}
	})
}
