package investigate

import (
	"fmt"
	"maps"
	"math"
	"slices"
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
	"github.com/epochstore/epochstore/internal/semconv"
)

// findSuspects returns the services of the scope of request that need the rows of their history.
func findSuspects(t *testing.T, engine *Engine, snapshot catalog.Snapshot, request Request) *namedStage {
	t.Helper()
	screen := newScreenStage(reader{Engine: engine, snapshot: snapshot}, request)
	if err := screen.screenScope(t.Context()); err != nil {
		t.Fatal(err)
	}
	stage := &namedStage{scopeReader: screen.scopeReader, gaps: screen.gaps}
	if err := stage.findNamedServices(t.Context()); err != nil {
		t.Fatal(err)
	}
	return stage
}

// Every symptom occurs at a steady rate in all services, so that none is negligible.
func TestOnlyAServiceWhoseNamedSymptomHasRisenIsASuspect(t *testing.T) {
	symptoms := []client.NamedSymptom{
		newNamedFilter(client.Traces, "status", query.OpEqual, "error"),
		newNamedFilter(client.Traces, "duration_ns", query.OpGreater, "400ms"),
		newNamedFilter(client.Logs, "severity", query.OpGreaterOrEqual, "error"),
		newNamedFilter(client.Logs, "body", query.OpContains, "quota exhausted"),
		{Metric: "handled", Ratio: 2},
	}
	// The onset is in the rows that the screen scans, before those, or absent.
	for _, age := range []time.Duration{3 * time.Minute, 14 * time.Minute, 0} {
		fleet := testFleet{
			instrumentation: peerNames, window: 12 * time.Minute, sealDelayNanos: 10 * second,
			callees: map[string][]string{"storefront": {"tax"}},
		}
		fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
			share := 0.03
			if request.service == "storefront" && sinceOnset > fleet.window-age && age > 0 {
				share = 0.2
			}
			if fleet.random.Float64() < share {
				request.isError, request.addedMillis, request.logLine = true, 600, "quota exhausted for account 17"
			}
		}
		fleet.generateRows()
		engine, snapshot := fleet.newEngine(math.MaxInt32), fleet.getSnapshot()
		snapshot.Epoch.ClusterVersion = model.MaxClusterVersion
		for _, symptom := range symptoms {
			stage := findSuspects(t, engine, snapshot, Request{Service: "storefront", Symptom: symptom})
			suspects, absent := fmt.Sprint(stage.namedServices), fmt.Sprint(stage.screening.absentServices)
			if age > 0 && (suspects != "[storefront]" || absent != "[tax]") || age == 0 && absent != "[storefront tax]" {
				t.Errorf("age=%s symptom=%v: suspects=%s absent=%s", age, symptom, suspects, absent)
			}
		}
	}
}

func TestTheRequestedServiceDecidesANamedSymptomInALargeScope(t *testing.T) {
	const calleeCount = 2 * smallScopeSize
	fleet := testFleet{instrumentation: peerNames, window: testWindow, signals: []model.Signal{model.Traces}}
	fleet.generateRows()
	var handled []blocktest.Row
	for _, row := range fleet.rows[model.Traces] {
		if row["service"] == "tax" && row["kind"] == semconv.KindServer {
			handled = append(handled, row)
		}
	}
	for index := range 20 * calleeCount { // Each callee has more spans with the symptom than the requested service.
		name, row := fmt.Sprint("callee", index%calleeCount), handled[fleet.random.IntN(len(handled))]
		call, span := maps.Clone(row), maps.Clone(row)
		call["kind"], call["attr.peer.service"], call["status"] = semconv.KindClient, name, 0
		span["service"], span["attr.country"], span["status"] = name, "GB", 0
		fleet.rows[model.Traces] = append(fleet.rows[model.Traces], call, span)
	}
	request := fleet.newRequest("tax")
	request.Symptom.Filter = []query.Filter{{Field: "attr.country", Op: query.OpEqual, Value: "GB"}}
	stage := findSuspects(t, fleet.newEngine(math.MaxInt32), fleet.getSnapshot(), request)
	if !slices.Contains(stage.namedServices, "tax") || len(stage.omissions) > 0 || len(stage.notes) != 1 {
		t.Errorf("services=%v omissions=%q notes=%q, expected tax and only a note", stage.namedServices, stage.omissions,
			stage.notes)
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
	stage := findSuspects(t, fleet.newEngine(math.MaxInt32), fleet.getSnapshot(), request)
	if len(stage.namedServices) != 1 || stage.namedServices[0] != "tax" {
		t.Errorf("services to scan=%v, expected only tax", stage.namedServices)
	}
	if result := fleet.analyzeRows(t, request); len(result.Causes) != 1 || result.Causes[0].Service != "tax" {
		t.Errorf("summary=%q, expected a cause in tax", result.Summary)
	}
	request.Symptom.Filter[0].Value = float64(time.Minute)
	checkCauses(t, fleet.analyzeRows(t, request), "")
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
