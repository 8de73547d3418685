package investigate

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeDoesNotClearAnAlertThatItHasNotEvaluated(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(1, -1200)
	checkCauses(t, data.analyze(t, Request{}), "")
	result := data.analyze(t, Request{Alerts: []string{"ApprovalRateLow"}})
	if checkInconclusive(t, result); !strings.Contains(result.Summary, "ApprovalRateLow") {
		t.Errorf("summary=%q, expected the name of the alert", result.Summary)
	}
}

// checkWindows fails unless the windows of result are disjoint, and contain the evidence of its first cause.
func checkWindows(t *testing.T, result *report.Result) {
	t.Helper()
	if !result.Baseline.Start.Before(result.Baseline.End) || result.Baseline.End.After(result.Current.Start) {
		t.Errorf("baseline=%v, expected a window before current=%v", result.Baseline, result.Current)
	}
	for _, evidence := range result.Causes[0].Evidence {
		var request query.Request
		if err := json.Unmarshal(evidence.Query, &request); err != nil {
			t.Fatal(err)
		}
		if strings.HasSuffix(evidence.Summary, "the baseline.") && request.End.UTC().After(result.Baseline.End) ||
			strings.HasSuffix(evidence.Summary, "the anomaly.") && request.Start.UTC().Before(result.Current.Start) {
			t.Errorf("evidence=%q covers %s to %s, outside baseline=%v and current=%v",
				evidence.Summary, request.Start, request.End, result.Baseline, result.Current)
		}
	}
}

// newCanary returns a service that has 2 healthy minutes, and from then on a version that fails 20% of its requests.
func newCanary(releaseSeconds float64) *testTelemetry {
	data := newTelemetry()
	for seconds := range data.generateTimes(releaseSeconds-120, 0, 10) {
		hop := data.drawHop("payments", 4, 0)
		if hop.index == 0 && seconds > releaseSeconds {
			hop.version, hop.status = "v2", selectValue(data.Float64() < 0.2, 500, 200)
		}
		data.addRequest(seconds, hop)
	}
	return data
}

func TestAnalyzeEndsTheDefaultBaselineBeforeTheRelease(t *testing.T) {
	for _, releaseSeconds := range []float64{-1330, -1380, -1410, -2050} {
		t.Run(fmt.Sprint(releaseSeconds), func(t *testing.T) {
			t.Parallel()
			result := newCanary(releaseSeconds).analyze(t, Request{})
			if checkCauses(t, result, "payments release map[service.version:v2]"); t.Failed() {
				return
			}
			if checkWindows(t, result); result.Baseline.End.UnixNano() > convertSeconds(releaseSeconds) ||
				!result.Causes[0].Figures[0].IsBaselineUnknown {
				t.Errorf("baseline=%v summary=%q, expected no v2 in the baseline", result.Baseline, result.Causes[0].Summary)
			}
		})
	}
}

func TestAnalyzeMeasuresInsideTheWindowsThatItReports(t *testing.T) {
	t.Parallel()
	data := newCanary(-900)
	for _, startSeconds := range []float64{-3600, -1000, -930, -300} {
		result := data.analyze(t, Request{Current: newTestWindow(startSeconds, 0)})
		if checkCauses(t, result, "payments release map[service.version:v2]"); len(result.Causes) == 0 {
			continue
		}
		if checkWindows(t, result); !strings.Contains(result.Summary, "2027-01-05 10:0") {
			t.Errorf("summary=%q, expected the date of the onset", result.Summary)
		}
	}
}

func TestAnalyzeMeasuresTheCallsPerRequestToTheNamedPeer(t *testing.T) {
	t.Parallel()
	data, web := newTelemetry(), testInstance{service: "web"}
	for seconds := range data.generateTimes(-900, 0, 2) {
		// The calls to ledger replace calls to cache, so the number of all calls stays the same.
		isLoaded := seconds > -240
		callSeconds := selectValue(isLoaded, 0.1, 0.01)
		request := data.addSpan(web, nil, newHTTPSpan("GET /", semconv.KindServer, 200), seconds, seconds+5*callSeconds)
		for index := range 4 {
			start, call := seconds+float64(index)*callSeconds, newHTTPSpan("GET", semconv.KindClient, 200)
			call["attr.peer.service"] = selectValue(isLoaded || index == 0, "ledger", "cache")
			if data.addSpan(web, request, call, start, start+callSeconds); call["attr.peer.service"] == "ledger" {
				data.addSpan(testInstance{service: "ledger"}, call, newHTTPSpan("GET /", semconv.KindServer, 200),
					start+1e-4, start+callSeconds*(0.9+0.09*data.Float64()))
			}
		}
	}
	result := data.analyze(t, Request{})
	if checkCauses(t, result, "web traffic map[]"); !t.Failed() &&
		!strings.Contains(result.Causes[0].Summary, "to ledger rose from 1/request to 3.9") {
		t.Errorf("summary=%q, expected the calls to ledger", result.Causes[0].Summary)
	}
}

func TestAnalyzeGivesEvidenceForAFlagInSpanEvents(t *testing.T) {
	for _, isInInnerSpan := range []bool{false, true} {
		t.Run(fmt.Sprint("in an inner span=", isInInnerSpan), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, 0, 3) {
				hop, variant := data.drawHop("fraud", 2, 0), selectValue(seconds > -240 && data.IntN(3) == 0, "v2", "v1")
				hop.ownMillis = selectValue(variant == "v2", 400.0, 20)
				span := data.addRequest(seconds, hop)
				if isInInnerSpan {
					span = data.addSpan(hop.testInstance, span, blocktest.Row{"name": "score", "kind": semconv.KindInternal},
						seconds, seconds+hop.ownMillis/4000)
				}
				span["extra"] = encodeFlagEvent(t, "risk_model", variant)
			}
			snapshot := getTelemetrySnapshot()
			result, err := data.newEngine().Analyze(t.Context(), snapshot, Request{})
			if err != nil {
				t.Fatal(err)
			}
			if checkCauses(t, result, "fraud attribute map[feature_flag.risk_model:v2]"); !t.Failed() &&
				!slices.ContainsFunc(result.Causes[0].Figures, func(figure report.Figure) bool {
					return strings.HasSuffix(figure.Name, "with feature_flag.risk_model=v2") && figure.Current >= 100
				}) {
				t.Errorf("figures=%v, expected the duration with the flag", result.Causes[0].Figures)
			}
		})
	}
}

func encodeFlagEvent(t *testing.T, flag, variant string) []byte {
	t.Helper()
	newAttribute := func(key, value string) *commonpb.KeyValue {
		return &commonpb.KeyValue{Key: key, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: value}}}
	}
	extra, err := proto.Marshal(&tracepb.Span{Events: []*tracepb.Span_Event{{
		Name: "feature_flag.evaluation", Attributes: []*commonpb.KeyValue{
			newAttribute("feature_flag.key", flag), newAttribute("feature_flag.result.variant", variant),
		},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	return extra
}
