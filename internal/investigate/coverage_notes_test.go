package investigate

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
)

// hasGap investigates a healthy service with the coverage entry, and reports whether a gap contains text.
func hasGap(t *testing.T, snapshot catalog.Snapshot, entry coverage.Coverage, text string) bool {
	t.Helper()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 1) {
		data.addRequest(seconds, data.drawHop(entry.Service, 1, 0))
	}
	engine := data.newEngine()
	engine.GetCoverage = func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage, error) {
		return []coverage.Coverage{entry}, nil
	}
	result, err := engine.Analyze(t.Context(), snapshot, Request{Service: entry.Service})
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(result.Gaps, func(gap string) bool { return strings.Contains(gap, text) })
}

func TestGapNamesTheRefusalsOfAnIncompleteSignal(t *testing.T) {
	t.Parallel()
	snapshot := getTelemetrySnapshot()
	snapshot.Epoch.Refusals = []catalog.Refusals{{Key: catalog.RefusalKey{Tenant: snapshot.Tenant, Signal: model.Logs}}}
	for signal, expected := range map[model.Signal]bool{model.Logs: true, model.Traces: false} {
		entry := coverage.Coverage{Service: "tax", Signal: signal, Status: coverage.StatusNotYetDue}
		if actual := hasGap(t, snapshot, entry, "refused batches"); actual != expected {
			t.Errorf("incomplete signal=%s has a gap about refusals: %t, expected %t", signal, actual, expected)
		}
	}
}

func TestGapStatesRefusalsForWhichCoverageNoLongerWaits(t *testing.T) {
	t.Parallel()
	for duration, expected := range map[time.Duration]bool{catalog.MaxRetryAge: false, 2 * catalog.MaxRetryAge: true} {
		snapshot := getTelemetrySnapshot()
		snapshot.Epoch.Refusals = []catalog.Refusals{{
			Key: catalog.RefusalKey{Tenant: snapshot.Tenant, Signal: model.Logs}, Period: catalog.Outage{Start: snapshot.Epoch.LeaseTime - duration},
		}}
		if actual := hasGap(t, snapshot, coverage.Coverage{Service: "tax", Signal: model.Logs, Complete: true}, "refused batches"); actual != expected {
			t.Errorf("refusals of duration=%s have a gap: %t, expected %t", duration, actual, expected)
		}
	}
}

func TestGapAttributesRefusalsOnlyToARefusedTenant(t *testing.T) {
	t.Parallel()
	entry := coverage.Coverage{Service: "tax", Signal: model.Logs, Status: coverage.StatusNotYetDue}
	for tenant, expected := range map[string]string{"tenant": "this tenant's logs", "": "many tenants' logs"} {
		snapshot := getTelemetrySnapshot()
		snapshot.Tenant = "tenant"
		snapshot.Epoch.Refusals = []catalog.Refusals{{Key: catalog.RefusalKey{Tenant: tenant, Signal: model.Logs}}}
		if !hasGap(t, snapshot, entry, expected) {
			t.Errorf("refusals of tenant=%q give no gap with text=%q", tenant, expected)
		}
	}
}

func TestGapNamesLateRecords(t *testing.T) {
	t.Parallel()
	entry := coverage.Coverage{Service: "tax", Signal: model.Logs, Complete: true}
	entry.HasLateRecords = true
	if !hasGap(t, getTelemetrySnapshot(), entry, "the logs of tax have arrived later") {
		t.Errorf("coverage=%+v gives no gap about late records", entry)
	}
}

func TestGapNamesALateOrSilentSourceOfAnotherService(t *testing.T) {
	t.Parallel()
	for expected, entry := range map[string]coverage.Coverage{
		"host-b, and perhaps of other":   {Complete: true, PendingFrom: convertSeconds(-60), LateSource: "host-b"},
		"host-b, have delivered nothing": {Complete: true, SilentSource: "host-b"},
	} {
		entry.Service, entry.Signal = "tax", model.Logs
		if !hasGap(t, getTelemetrySnapshot(), entry, expected) {
			t.Errorf("coverage=%+v gives no gap with text=%q", entry, expected)
		}
	}
}

func TestNoAnomalyHasNoGapAboutUnlistedSignals(t *testing.T) {
	t.Parallel()
	entry := coverage.Coverage{
		Service: "tax", Signal: model.Logs, Status: coverage.StatusNotYetDue, CoveredThrough: convertSeconds(-60),
	}
	if hasGap(t, getTelemetrySnapshot(), entry, "more signals") {
		t.Errorf("coverage=%+v gives a gap about further signals", entry)
	}
}

func TestGapNamesANodeOutageThatCanAffectTheWindow(t *testing.T) {
	t.Parallel()
	entry := coverage.Coverage{Service: "tax", Signal: model.Logs, Complete: true}
	entry.HasNodeOutage = true
	for age, expected := range map[time.Duration]bool{time.Minute: true, -time.Hour: false} {
		snapshot := getTelemetrySnapshot()
		snapshot.Epoch.NodeOutage = &catalog.Outage{Start: snapshot.Epoch.LeaseTime - age}
		if actual := hasGap(t, snapshot, entry, "became unreachable"); actual != expected {
			t.Errorf("an outage with age=%s has a gap: %t, expected %t", age, actual, expected)
		}
	}
}

func TestGapNamesAPossibleLoss(t *testing.T) {
	t.Parallel()
	entry := coverage.Coverage{Service: "tax", Signal: model.Logs, Complete: true}
	entry.HasPossibleLoss = true
	if !hasGap(t, getTelemetrySnapshot(), entry, "quorum recovery") {
		t.Errorf("coverage=%+v gives no gap about the loss", entry)
	}
}

// The origins of payments have covered every window. A stream of another service has delivered through pendingFrom.
func TestPendingStreamOfAnotherServicePermitsNoAnomaly(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 4) {
		data.addRequest(seconds, data.drawHop("payments", 4, 0))
	}
	pendingFrom := convertSeconds(-18)
	for lateSource, expected := range map[string]string{"": "complete", "host-b": "incomplete"} {
		engine := data.newEngine()
		engine.GetCoverage = func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage, error) {
			return []coverage.Coverage{
				{Service: "payments", Signal: model.Traces, Complete: true, PendingFrom: pendingFrom, LateSource: lateSource},
			}, nil
		}
		result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), Request{Service: "payments"})
		if err != nil {
			t.Fatal(err)
		}
		isTrimmed := result.Current.End.UnixNano() == pendingFrom
		if result.Verdict != "no_anomaly" || result.Completeness != expected || isTrimmed != (lateSource == "") {
			t.Errorf("late_source=%q: verdict=%s completeness=%s is_trimmed=%t, expected no_anomaly and %s",
				lateSource, result.Verdict, result.Completeness, isTrimmed, expected)
		}
	}
}
