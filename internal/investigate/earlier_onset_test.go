package investigate

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAFaultHasOneOnsetWhereverTheBaselineEnds(t *testing.T) {
	t.Parallel()
	const onsetSeconds = -400
	data := newPaymentTelemetry(func(seconds float64) float64 { return selectValue(seconds > onsetSeconds, 0.08, 0) })
	searchingEngine, projectingEngine := data.newTickingEngine(), data.newTickingEngine()
	projectingEngine.runTick(t, lastRecordSeconds)
	for _, baseline := range [...][2]float64{{-900, -600}, {-420, -200}, {-600, -300}, {-380, -200}} {
		for _, engine := range [...]*tickingEngine{searchingEngine, projectingEngine} {
			request := Request{Baseline: newTestWindow(baseline[0], baseline[1]), Current: newTestWindow(max(baseline[1], -300), 0)}
			result := engine.investigate(t, request)
			if checkCauses(t, result, "payments service map[]"); len(result.Causes) == 0 {
				continue
			}
			offset := result.Causes[0].Onset.Sub(time.Unix(0, convertSeconds(onsetSeconds)))
			hasGap := strings.Contains(fmt.Sprint(result.Gaps), "began before the end of the baseline")
			if offset.Abs() > 20*time.Second && (hasGap || !result.Causes[0].AlreadyPresent) || hasGap != (baseline[1] > onsetSeconds) {
				t.Errorf("baseline=%v has_record=%t: onset_offset=%s gaps=%q", baseline, engine.record != nil, offset, result.Gaps)
			}
		}
	}
}

func TestARecoveryIsOneObservationThatCoveredRecordsMustShow(t *testing.T) {
	t.Parallel()
	data := newPaymentTelemetry(func(seconds float64) float64 { return selectValue(seconds > -350 && seconds < -60, 0.2, 0) })
	result := data.analyze(t, Request{})
	if result.Verdict != report.VerdictNoAnomaly || len(result.Observations) != 1 || result.Observations[0].Service != "payments" {
		t.Errorf("verdict=%s observations=%+v, expected no_anomaly and one about payments", result.Verdict, result.Observations)
	}
	engine := data.newEngine()
	engine.GetCoverage = func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage, error) {
		return []coverage.Coverage{{
			Service: "payments", Signal: model.Traces, Status: coverage.StatusNotYetDue,
			CoveredThrough: convertSeconds(-90), DeliveredThrough: convertSeconds(0),
		}}, nil
	}
	result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), Request{})
	if err != nil {
		t.Fatal(err)
	}
	checkInconclusive(t, result)
}

func TestAnOngoingFaultPrecedesAGreaterOneThatHasEnded(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 8) {
		data.addRequest(seconds, data.drawHop("ledger", 2, selectValue(seconds > -600 && seconds < -200, 0.8, 0)))
		data.addRequest(seconds, data.drawHop("payments", 2, selectValue(seconds > -230, 0.1, 0)))
	}
	result := data.analyze(t, Request{Baseline: newTestWindow(-1200, -660), Current: newTestWindow(-660, 0)})
	if len(result.Causes) != 2 || result.Causes[0].Service != "payments" {
		t.Errorf("causes=%q, expected payments and then ledger", formatCauses(result))
	}
}

func TestAFaultThatEndedBeforeTheFirstTickIsFoundBesideAnEpisode(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(2*smallScopeSize, -1500)
	for seconds := range data.generateTimes(-1500, 0, 5) {
		data.addRequest(seconds, data.drawHop("ledger", 2, selectValue(seconds > -700 && seconds < -500, 0.5, 0)))
		data.addRequest(seconds, data.drawHop("payments", 2, selectValue(seconds > -460, 0.2, 0)))
	}
	engine := data.newTickingEngine()
	for _, sealSeconds := range [...]float64{-395, -255, -125, 5} {
		engine.runTick(t, sealSeconds)
	}
	result := engine.investigate(t, Request{Current: newTestWindow(-700, -400)})
	if causes := formatCauses(result); !strings.Contains(causes, "ledger") {
		t.Errorf("causes=%q, expected ledger among them", causes)
	}
}
