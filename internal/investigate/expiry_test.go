package investigate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// newExpiringTelemetry has 2 hours of all signals, in which payments fails from faultStart. Retention has removed signal
// before expiryEnd, apart from the last 10 minutes of that time of the gateway, which were in another part.
func newExpiringTelemetry(signal model.Signal, expiryEnd, faultStart float64) *testTelemetry {
	data := newTelemetry()
	for seconds := range data.generateTimes(-7200, 0, 1) {
		hop := data.drawHop("payments", 2, selectValue(seconds > faultStart, 0.4, 0.002))
		data.addRequest(seconds, data.drawHop("gateway", 2, 0), hop)
		data.addLog(hop.testInstance, seconds, selectValue(hop.status == 200, "charged", "cannot charge"), hop.status != 200)
		data.addLog(testInstance{service: "gateway"}, seconds, "card declined", true)
	}
	for _, service := range []string{"gateway", "payments"} {
		data.addCounter(testInstance{service: service}, -7200, blocktest.Row{"name": "jobs_total"}, func(float64) float64 { return 10 })
	}
	data.rows[signal] = slices.DeleteFunc(data.rows[signal], func(row blocktest.Row) bool {
		return row["time"].(int64) < convertSeconds(expiryEnd-selectValue(row["service"] == "gateway", 600.0, 0))
	})
	return data
}

func TestAnalyzeTakesNoExpiryForAChange(t *testing.T) {
	const noFault = 1
	for _, signal := range model.Signals {
		for _, testCase := range []struct {
			name                  string
			expiryEnd, faultStart float64
			request               Request
			expectedVerdict       string
		}{
			{"healthy present", -1800, noFault, Request{}, report.VerdictNoAnomaly},
			{"present fault", -1800, -240, Request{}, report.VerdictCauseFound},
			{"expired baseline", -3600, noFault, Request{Current: newTestWindow(-600, 0), Baseline: newTestWindow(-7000, -6400)}, report.VerdictInconclusive},
			{"fault and expired baseline", -3600, -240, Request{Current: newTestWindow(-600, 0), BaselineOffset: "100m"}, report.VerdictCauseFound},
			{"partly expired baseline", -3600, noFault, Request{Current: newTestWindow(-600, 0), Baseline: newTestWindow(-7000, -3300)}, report.VerdictInconclusive},
			{"expiry in the window", -600, noFault, Request{Current: newTestWindow(-1200, 0)}, report.VerdictInconclusive},
			{"partly removed window", -3600, noFault, Request{Current: newTestWindow(-4300, -3700)}, report.VerdictInconclusive},
			{"removed window", -600, noFault, Request{Current: newTestWindow(-6000, -5400)}, report.VerdictInconclusive},
			{"fault in a removed window", -600, -5700, Request{Current: newTestWindow(-6000, -5400)}, report.VerdictCauseFound},
			{"later baseline", -1800, noFault, Request{Current: newTestWindow(-6000, -5400), Baseline: newTestWindow(-600, 0)}, report.VerdictInconclusive},
		} {
			t.Run(fmt.Sprint(signal, "/", testCase.name), func(t *testing.T) {
				t.Parallel()
				engine, snapshot := newExpiringTelemetry(signal, testCase.expiryEnd, testCase.faultStart).newEngine(), getTelemetrySnapshot()
				snapshot.RetainedFrom[signal] = convertSeconds(testCase.expiryEnd)
				for _, testCase.request.Service = range []string{"", "gateway"} {
					result, err := engine.Analyze(t.Context(), snapshot, testCase.request)
					if err != nil {
						t.Fatal(err)
					}
					isStated := slices.ContainsFunc(result.Gaps, func(gap string) bool {
						return strings.Contains(gap, signal.String()+" before") && strings.Contains(gap, "have expired")
					})
					hasOtherCause := slices.ContainsFunc(result.Causes, func(cause report.Cause) bool { return cause.Service != "payments" })
					// Without spans, nothing links the gateway to payments.
					isUnreachable := signal == model.Traces && testCase.faultStart < testCase.expiryEnd && len(result.Causes) == 0 &&
						testCase.request.Service != "" && result.Verdict == report.VerdictInconclusive
					if result.Verdict != testCase.expectedVerdict && !isUnreachable || !isStated || hasOtherCause || len(result.Observations) > 0 {
						t.Errorf("service=%q: verdict=%s summary=%q gaps=%q observations=%v, expected verdict=%s and the expiry",
							testCase.request.Service, result.Verdict, result.Summary, result.Gaps, result.Observations, testCase.expectedVerdict)
					}
				}
			})
		}
	}
}

func TestAnalyzeKeepsTheBaselineOfATenantThatLacksTheExpiredSignal(t *testing.T) {
	t.Parallel()
	snapshot, request := getTelemetrySnapshot(), Request{Current: newTestWindow(-600, 0), Baseline: newTestWindow(-7000, -6400)}
	snapshot.RetainedFrom[model.Traces] = convertSeconds(-3600)
	result, err := newExpiringTelemetry(model.Traces, 3600, -240).newEngine().Analyze(t.Context(), snapshot, request)
	if err != nil || result.Verdict != report.VerdictCauseFound || result.Baseline != request.Baseline {
		t.Errorf("result=%+v error=%v, expected a cause and the requested baseline", result, err)
	}
}

func TestABaselineIsComparedByTheSignalsThatItRetains(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		expired, faulty      model.Signal
		faultyService, scope string
		expected             string
	}{
		{model.Traces, model.Metrics, "payments", "", "payments"},
		{model.Traces, model.Metrics, "payments", "gateway", "payments"},
		{model.Traces, model.Metrics, "reports", "gateway", ""},
		{model.Traces, model.Logs, "payments", "", "payments"},
		{model.Logs, model.Metrics, "payments", "", "payments"},
		{model.Logs, model.Traces, "payments", "gateway", "payments"},
		{model.Metrics, model.Traces, "payments", "", "payments"},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			data, instance := newExpiringTelemetry(testCase.expired, -6600, 1), testInstance{service: testCase.faultyService}
			for seconds := -7200.0; seconds < 0; seconds += 2 {
				switch isFaulty := seconds > -6500; testCase.faulty {
				case model.Metrics:
					data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "kafka_consumergroup_lag", "value": selectValue(isFaulty, 3000.0, 3)})
				case model.Logs:
					data.addLog(instance, seconds, selectValue(isFaulty, "cannot write the journal", "journal written"), isFaulty)
				default:
					data.addRequest(seconds, data.drawHop("gateway", 2, 0), testHop{testInstance: instance, name: "GET /fees", ownMillis: selectValue(isFaulty, 900.0, 20)})
				}
			}
			snapshot := getTelemetrySnapshot()
			snapshot.RetainedFrom[testCase.expired] = convertSeconds(-3600)
			request := Request{Service: testCase.scope, Current: newTestWindow(-600, 0), Baseline: newTestWindow(-7100, -6500)}
			result, err := data.newEngine().Analyze(t.Context(), snapshot, request)
			switch {
			case err != nil:
				t.Fatal(err)
			case testCase.expected == "":
				checkInconclusive(t, result)
			case len(result.Causes) != 1 || result.Causes[0].Service != testCase.expected || strings.Contains(result.Causes[0].Summary, "charged"):
				t.Errorf("summary=%q, expected one cause in %s, without the first retained logs", result.Summary, testCase.expected)
			case result.Baseline != request.Baseline || !strings.Contains(fmt.Sprint(result.Gaps), "have expired"):
				t.Errorf("baseline=%v gaps=%q, expected the given baseline and the expiry", result.Baseline, result.Gaps)
			}
		})
	}
}

func TestASteadyLogIsNoEventAgainstItsExpiredHistory(t *testing.T) {
	t.Parallel()
	for _, retainedFrom := range []float64{-600, -780, -900, -1100} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		for seconds := -5400.0; seconds < 0; seconds += 0.5 {
			if data.addRequest(seconds, data.drawHop("payments", 2, selectValue(seconds > -2400, 0.3, 0))); seconds > retainedFrom {
				data.addLog(instance, seconds, "entry written", false)
			}
		}
		snapshot := getTelemetrySnapshot()
		snapshot.RetainedFrom[model.Logs] = convertSeconds(retainedFrom)
		result, err := data.newEngine().Analyze(t.Context(), snapshot, Request{Current: newTestWindow(-480, 0), Baseline: newTestWindow(-4800, -3000)})
		if err != nil || len(result.Causes) != 1 || strings.Contains(fmt.Sprint(result.Causes[0]), "like it around the onset") {
			t.Errorf("retained_from=%g: summary=%q error=%v, expected one cause without a quoted log", retainedFrom, result.Summary, err)
		}
	}
}
