package investigate

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

func newNamedFilter(signal client.Signal, field, operator string, value any) client.NamedSymptom {
	return client.NamedSymptom{Signal: signal, Filter: []query.Filter{{Field: field, Op: operator, Value: value}}}
}

func (f *analyzedFleet) checkSearchReason(request Request, expected searchReason) {
	f.t.Helper()
	_, reason, err := reader{f.engine, f.getSnapshot()}.projectRequest(f.t.Context(), request)
	if reason != expected || err != nil {
		f.t.Errorf("request=%+v: reason=%q err=%v, expected reason=%q", request, reason, err, expected)
	}
}

// The calls of tax fail and inventory is slow, both from the onset.
func TestANamedSymptomIsProjectedWithTheEpisodeThatCoversIt(t *testing.T) {
	t.Parallel()
	fleet := testFleet{instrumentation: peerNames, window: 4 * time.Minute}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		if sinceOnset >= 0 && request.service == "rates-api" {
			request.isError = fleet.random.IntN(3) == 0
		} else if sinceOnset >= 0 && request.service == "inventory" {
			request.addedMillis = 400
		}
	}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	current, baseline := f.getWindow(time.Minute, 3*time.Minute), f.getWindow(-3*time.Minute, -time.Minute)
	isNamed := func(symptom client.ExplainedSymptom) bool { return symptom.IsNamed }
	for _, testCase := range []struct {
		service, expectedCause string
		symptom                client.NamedSymptom
	}{
		{"storefront", "rates-api", newNamedFilter(client.Traces, "status", query.OpEqual, "error")},
		{"storefront", "inventory", newNamedFilter(client.Traces, "duration_ns", query.OpGreater, "300ms")},
		{"", "inventory", newNamedFilter(client.Traces, "duration_ns", query.OpGreater, "300ms")},
		{"tax", "rates-api", newNamedFilter(client.Logs, "body", query.OpContains, "failed")},
		{"tax", "rates-api", newNamedFilter(client.Traces, "attr.rc", query.OpEqual, 500)},
		{"tax", "rates-api", client.NamedSymptom{Metric: "handled", Labels: `{code="500"}`, Ratio: 2}},
	} {
		request := Request{Service: testCase.service, Symptom: testCase.symptom, Alerts: []string{"Alert"}}
		for _, windows := range [][2]report.Window{{}, {current, baseline}} {
			request.Current, request.Baseline = windows[0], windows[1]
			result := f.project(request)
			cause, impact := result.Causes[0], result.Symptoms[0]
			expectedKind := selectValue(testCase.expectedCause == "inventory", "named", "failures") // As in a search.
			if cause.Service != testCase.expectedCause || impact.Kind != expectedKind ||
				impact.Figure.Current < 5*impact.Figure.Baseline || !slices.ContainsFunc(cause.Explains, isNamed) {
				t.Errorf("request=%+v: cause=%s impact=%+v explains=%+v", request, cause.Service, impact, cause.Explains)
			}
			if !request.Baseline.IsZero() {
				f.checkEvidence(result)
			}
		}
	}
	absent := f.project(Request{
		Service: "tax", Symptom: newNamedFilter(client.Logs, "body", query.OpContains, "quota"), Alerts: []string{"Alert"},
	})
	if checkCauses(t, absent, "rates-api dependency map[]"); slices.ContainsFunc(absent.Causes[0].Explains, isNamed) {
		t.Errorf("explains=%+v, expected no link to the absent symptom", absent.Causes[0].Explains)
	}
}

func TestANamedSymptomThatNoEpisodeCoversIsASearch(t *testing.T) {
	t.Parallel()
	fleet := testFleet{instrumentation: peerNames, window: 6 * time.Minute}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		if sinceOnset >= 0 && request.service == "rates-api" {
			request.addedMillis = 300
		}
	}
	fleet.changeRequests("tax", func(row blocktest.Row, _ bool) {
		if row["time"].(int64) >= fleet.getOnset()+4*minute && fleet.random.IntN(2) == 0 {
			row["attr.country"] = "GB"
		}
	})
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	request := Request{Service: "tax", Symptom: newNamedFilter(client.Traces, "attr.country", query.OpEqual, "GB")}
	f.checkSearchReason(request, reasonNamedSymptom)
}

func TestAnEpisodeThatEndedBeforeAGapOfTheTicksIsProjected(t *testing.T) {
	t.Parallel()
	fleet := testFleet{instrumentation: peerNames, window: 14 * time.Minute, signals: []model.Signal{model.Traces}}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		request.isError = request.isError || request.service == "tax" && sinceOnset >= 0 && sinceOnset < 150*time.Second
	}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	for _, minutes := range []time.Duration{2, 4, 14} {
		f.runTick(minutes * time.Minute)
	}
	request := Request{Service: "storefront", Current: f.getWindow(20*time.Second, 140*time.Second)}
	if f.record.ObservedFromNanos < request.Current.End.UnixNano() {
		t.Fatalf("observed_from=%d, expected a gap after the window", f.record.ObservedFromNanos)
	}
	checkCauses(t, f.project(request), "tax service map[]")
	request.Symptom = newNamedFilter(client.Traces, "status", query.OpEqual, "error")
	checkCauses(t, f.project(request), "tax service map[]")
	f.checkSearchReason(Request{Service: "cart", Current: request.Current}, reasonOtherTime)
}
