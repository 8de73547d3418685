package investigate

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// analyzeRows investigates the rows that f already has.
func (f *testFleet) analyzeRows(t *testing.T, request Request) *report.Result {
	t.Helper()
	result, err := f.newEngine(math.MaxInt32).Analyze(t.Context(), f.getSnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// changeRequests generates the rows of f, and calls change for each server span of service.
func (f *testFleet) changeRequests(service string, change func(row blocktest.Row, isAfterOnset bool)) {
	f.generateRows()
	for _, row := range f.rows[model.Traces] {
		if row["service"] == service && row["kind"] == semconv.KindServer {
			change(row, row["time"].(int64) >= f.getOnset())
		}
	}
}

func TestRejectionsWithoutAnErrorStatusAreASymptom(t *testing.T) {
	for status, expected := range map[int]string{429: "tax service map[]", 404: "storefront service map[]"} {
		fleet := testFleet{instrumentation: peerNames, window: testWindow}
		fleet.changeRequests("tax", func(row blocktest.Row, isAfterOnset bool) {
			if isAfterOnset && fleet.random.IntN(3) == 0 {
				row["attr.http.response.status_code"] = status
			}
		})
		checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), expected)
	}
}

func TestANamedFilterIsASymptom(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 2 * testWindow}
	fleet.changeRequests("cart", func(row blocktest.Row, isAfterOnset bool) {
		row["attr.payment.outcome"] = "approved"
		if fleet.random.IntN(30) == 0 || isAfterOnset && row["attr.country"] == "DE" && fleet.random.IntN(4) > 0 {
			row["attr.payment.outcome"] = "declined"
		}
	})
	request := fleet.newRequest("storefront")
	checkCauses(t, fleet.analyzeRows(t, request), "cart attribute map[country:DE]")
	request.Symptom = client.NamedSymptom{
		Filter: []query.Filter{report.FilterEqual("attr.payment.outcome", "declined")},
	}
	checkCauses(t, fleet.analyzeRows(t, request), "cart attribute map[country:DE]")
	request.Symptom.Filter[0].Field = "attr.misspelled"
	if result := fleet.analyzeRows(t, request); result.Verdict != report.VerdictInconclusive {
		t.Errorf("verdict=%s for a field that no record has, expected %s", result.Verdict, report.VerdictInconclusive)
	}
}

func TestANamedMetricIsASymptom(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow, getGauges: lowerApprovals}
	request := fleet.newRequest("")
	request.Symptom = client.NamedSymptom{Metric: "approval_ratio"}
	checkCauses(t, fleet.analyze(t, request), "tax service map[]")
}

func TestANewInputThatAlwaysFailsIsACause(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow}
	fleet.changeRequests("tax", func(row blocktest.Row, isAfterOnset bool) {
		if isAfterOnset && fleet.random.IntN(5) == 0 {
			row["attr.country"], row["attr.rc"], row["status"] = "GB", 500, semconv.StatusError
		}
	})
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("tax")), "tax attribute map[country:GB]")
}

func TestAConsumerThatFallsBehindIsACause(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 15 * testWindow, signals: []model.Signal{model.Traces}}
	var messages []blocktest.Row
	fleet.changeRequests("cart", func(row blocktest.Row, _ bool) {
		sentNanos, producerID := row["time"].(int64), fleet.random.Int64()
		messages = append(messages, blocktest.Row{
			"time": sentNanos, "service": "cart", "kind": semconv.KindProducer, "name": "send",
			"trace_id": row["trace_id"],
			"span_id":  producerID, "parent_span_id": row["span_id"], "duration_ns": 1000,
		}, blocktest.Row{
			"time": sentNanos + 2000 + max(sentNanos-fleet.getOnset(), 0)/3, "service": "mailer",
			"kind": semconv.KindConsumer,
			"name": "process", "trace_id": row["trace_id"], "span_id": fleet.random.Int64(),
			"parent_span_id": producerID,
			"duration_ns":    1000,
		})
	})
	fleet.rows[model.Traces] = append(fleet.rows[model.Traces], messages...)
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("mailer")), "mailer service map[]")
	checkCauses(t, fleet.analyzeRows(t, Request{Service: "mailer"}), "mailer service map[]")
}

func TestTheCauseIsFoundAtAnyAgeOfTheIncident(t *testing.T) {
	testCase := findScenario("failing canary")
	fleet := testCase.fleet
	fleet.instrumentation, fleet.window, fleet.signals = peerNames, 22*time.Minute, []model.Signal{model.Traces}
	fleet.generateRows()
	lastMinutes := report.NewWindow(model.TimeRange{Start: fleet.getEnd() - 2*minute, End: fleet.getEnd()})
	for _, request := range []Request{{Service: "inventory"}, {Service: "inventory", Current: lastMinutes}} {
		result := fleet.analyzeRows(t, request)
		checkCauses(t, result, testCase.expected)
		if result.Baseline.End.UnixNano() > fleet.getOnset() {
			t.Errorf("baseline=%v ends after onset=%s", result.Baseline, model.Time(fleet.getOnset()))
		}
	}
	fleet.rows[model.Traces] = slices.DeleteFunc(fleet.rows[model.Traces], func(row blocktest.Row) bool {
		return row["time"].(int64) < fleet.getOnset()+10*minute
	})
	result := fleet.analyzeRows(t, Request{Service: "inventory"})
	checkCauses(t, result, testCase.expected)
	if !strings.Contains(result.Summary, "already present") {
		t.Errorf("summary=%q without healthy data, expected no onset", result.Summary)
	}
}

func TestSteadyErrorLogsAreNoSymptomAfterTheStartOfTheData(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 8 * time.Minute, signals: []model.Signal{model.Logs}}
	fleet.applyJob = func(request *testRequest, _ time.Duration) { request.logLine = "cache lookup failed" }
	fleet.generateRows()
	fleet.rows[model.Logs] = slices.DeleteFunc(fleet.rows[model.Logs], func(row blocktest.Row) bool {
		return row["time"].(int64) < testStart+50*second
	})
	checkCauses(t, fleet.analyzeRows(t, Request{}), "")
}

func TestTheImpactFollowsFromItsEvidenceRows(t *testing.T) {
	fleet := findScenario("failing canary").fleet
	fleet.instrumentation, fleet.window = peerNames, testWindow
	result := fleet.analyze(t, fleet.newRequest("storefront"))
	var shares []float64
	for _, evidence := range result.Causes[0].Evidence {
		var rows []struct {
			Group  struct{ Status string }
			Values []float64
		}
		rowsJSON, _ := json.Marshal(evidence.Rows)
		if !strings.Contains(evidence.Summary, "storefront requests") || json.Unmarshal(rowsJSON, &rows) != nil {
			continue
		}
		counts := map[bool]float64{}
		for _, row := range rows {
			counts[row.Group.Status == "error"] += row.Values[0]
		}
		shares = append(shares, report.RoundFigure(counts[true]/(counts[true]+counts[false])))
	}
	if figure := result.Symptoms[0].Figure; !slices.Equal(shares, []float64{figure.Current, figure.Baseline}) {
		t.Errorf("figure=%+v, but the rows give shares=%v", figure, shares)
	}
	if cause := result.Causes[0]; cause.Detail != "null pointer in handler" || cause.ExampleTraceID == "" {
		t.Errorf("detail=%q example_trace_id=%q, expected the error log and a trace", cause.Detail,
			cause.ExampleTraceID)
	}
}

func TestTheOverviewListsHarmedServicesFirst(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 3 * testWindow, applyFault: failWhen(isService("tax"))}
	fleet.generateRows()
	request := OverviewRequest{Times: model.TimeRange{Start: testStart, End: fleet.getEnd()}, Offset: 1, Limit: 2}
	overview, err := fleet.newEngine(math.MaxInt32).GetOverview(t.Context(), fleet.getSnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	if overview.ServiceCount != 4 || overview.UnhealthyCount != 2 || len(overview.Services) != 2 ||
		overview.Services[0].Symptoms[0].Kind != detect.Failures || overview.Services[1].Service != "cart" {
		t.Errorf("overview=%+v, expected the second of 2 failing services and then cart, of 4", overview)
	}
}

func TestAServiceOfTheSameNameInAnotherNamespaceIsOutOfScope(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow, signals: []model.Signal{model.Traces}}
	var unrelatedRows []blocktest.Row
	fleet.changeRequests("tax", func(row blocktest.Row, isAfterOnset bool) {
		span := blocktest.Row{
			"time": row["time"], "service": "tax", "resource.service.namespace": "payroll", "kind": semconv.KindServer,
			"name": "GET /slips", "trace_id": row["trace_id"], "span_id": fleet.random.Int64(),
			"duration_ns": row["duration_ns"],
		}
		if isAfterOnset {
			span["status"] = semconv.StatusError
		}
		unrelatedRows = append(unrelatedRows, span)
	})
	fleet.rows[model.Traces] = append(fleet.rows[model.Traces], unrelatedRows...)
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), "")
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("")), "tax service map[]")
}
