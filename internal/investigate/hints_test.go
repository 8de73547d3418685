package investigate

import (
	"context"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
)

type testHints struct{ services []string }

func (h *testHints) Send(_, service string) { h.services = append(h.services, service) }

func (h *testHints) Take(string) []string {
	defer func() { h.services = nil }()
	return h.services
}

// runHintedTicks returns the causes of a tick, of a request about pay, and of the next tick, among 300 other services.
func runHintedTicks(t *testing.T, d *testTelemetry) (first, scoped, second []string) {
	t.Helper()
	d.addHealthyServices(300, -600)
	var record *analysis.Record
	engine, snapshot := d.newEngine(), getTelemetrySnapshot()
	engine.Hints = &testHints{}
	engine.LoadRecord = func(context.Context, catalog.Snapshot) (*analysis.Record, bool, error) {
		return record, true, nil
	}
	runTick := func() []string {
		content, err := engine.SearchFleet(t.Context(), snapshot, record)
		if content == nil {
			t.Fatalf("the tick has no record: err=%v", err)
		}
		record = analysis.NewRecord(content)
		return listOngoingCauses(content)
	}
	first = runTick()
	result, err := engine.Analyze(t.Context(), snapshot, Request{Service: "pay"})
	if err != nil {
		t.Fatal(err)
	}
	for _, cause := range result.Causes {
		scoped = append(scoped, cause.Service)
	}
	return first, scoped, runTick()
}

func TestATickAdoptsTheWeakCanaryThatARequestHasFound(t *testing.T) {
	t.Parallel()
	d := newTelemetry()
	for seconds := range d.generateTimes(-600, 0, 6) {
		hop := d.drawHop("pay", 8, 0.002)
		if hop.ownMillis = 10 + 10*d.ExpFloat64(); seconds >= -90 && hop.index == 0 {
			hop.version, hop.ownMillis = "v2", hop.ownMillis+25
		}
		d.addRequest(seconds, hop)
	}
	first, scoped, second := runHintedTicks(t, d)
	if expected := []string{"pay"}; len(first) > 0 || !slices.Equal(scoped, expected) ||
		!slices.Equal(second, expected) {
		t.Errorf("first=%q, scoped=%q, second=%q, expected no cause until the request has found pay",
			first, scoped, second)
	}
}
