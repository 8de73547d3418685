package loadgen

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/model"
)

func TestEveryScenarioHasItsCausesInScope(t *testing.T) {
	for seed := range uint64(150) {
		serviceCount := []int{4, 5, 12, 40, 79, 130}[seed%6]
		fleet := newTestFleet(t, Config{
			Seed: seed, ServiceCount: serviceCount, HostCount: serviceCount * (3 + int(seed%13)),
		})
		names := map[string]bool{}
		for _, info := range fleet.ListServices() {
			if names[info.Name] || !(info.RequestRate > 0) {
				t.Fatalf("seed=%d: service %+v is a duplicate or idle", seed, info)
			}
			names[info.Name] = true
		}
		for _, scenario := range slices.Concat(FaultScenarios, ControlScenarios) {
			incident, err := fleet.PlanIncident(IncidentOptions{
				Scenario: scenario, Seed: seed, Onset: model.Time(testStart),
			})
			requireNoError(t, err)
			scope := fleet.ListScope(incident.SymptomService)
			for _, info := range fleet.ListServices() {
				if slices.Contains(scope, info.Name) {
					scope = append(scope, info.Dependencies...)
				}
			}
			isOutOfScope := func(cause Cause) bool { return !slices.Contains(scope, cause.Service) }
			if (len(incident.Causes) > 0) != slices.Contains(FaultScenarios, scenario) ||
				slices.ContainsFunc(incident.Causes, isOutOfScope) {
				t.Errorf("seed=%d, scenario=%s: causes=%v, scope=%v", seed, scenario, incident.Causes, scope)
			}
		}
	}
}

// spanTotals accumulates the spans on one side of a comparison.
type spanTotals struct{ count, errorCount, durationNanos float64 }

func (s spanTotals) isWorseThan(other spanTotals) bool {
	return s.errorCount/s.count > other.errorCount/other.count+0.05 ||
		s.durationNanos/s.count > 1.5*other.durationNanos/other.count
}

func hasAttributes(expected map[string]string, sources ...pcommon.Map) bool {
	for key, value := range expected {
		if !slices.ContainsFunc(sources, func(source pcommon.Map) bool { return source.AsRaw()[key] == value }) {
			return false
		}
	}
	return true
}

func TestGroundTruthAttributesSeparateBadSpansFromGoodSpans(t *testing.T) {
	for index, scenario := range []Scenario{
		ScenarioCanaryRelease, ScenarioBadHost, ScenarioBadZone, ScenarioAttributeValue,
	} {
		fleet := newTestFleet(t, Config{Seed: uint64(index), ServiceCount: 6, SeriesPerHost: 1, LogsPerSecond: 1})
		incident, err := fleet.PlanIncident(IncidentOptions{
			Scenario: scenario, Onset: model.Time(testStart - int64(rolloutDuration)),
		})
		requireNoError(t, err)
		cause, totals := incident.Causes[0], map[bool]*spanTotals{true: {}, false: {}}
		for _, batches := range collectBatches(t, fleet,
			GenerateOptions{Times: newTestTimes(2 * time.Minute), Incidents: []*Incident{incident}}) {
			for _, batch := range batches {
				if batch.Signal != model.Traces || batch.Service != cause.Service || batch.RecordCount == 0 {
					continue
				}
				resource := decodeSpans(t, batch)
				for _, record := range resource.ScopeSpans().At(0).Spans().All() {
					side := totals[hasAttributes(cause.Attributes, resource.Resource().Attributes(),
						record.Attributes())]
					if record.Kind() == ptrace.SpanKindServer {
						side.count++
						side.durationNanos += float64(record.EndTimestamp() - record.StartTimestamp())
						if record.Status().Code() == ptrace.StatusCodeError {
							side.errorCount++
						}
					}
				}
			}
		}
		if !totals[true].isWorseThan(*totals[false]) {
			t.Errorf("%s: spans with %v have totals=%+v, and the others %+v",
				scenario, cause.Attributes, totals[true], totals[false])
		}
	}
}

func TestScenarioChangesExpectedSignals(t *testing.T) {
	fleet := newTestFleet(t, Config{Seed: 5, ServiceCount: 5, SeriesPerHost: 1})
	options := GenerateOptions{Times: newTestTimes(25 * time.Second)}
	withoutIncident := collectBatches(t, fleet, options)
	for _, scenario := range append(FaultScenarios, ScenarioNone) {
		var incident *Incident
		for seed := uint64(0); incident == nil || len(incident.HarmlessReleases) > 0; seed++ {
			var err error
			incident, err = fleet.PlanIncident(IncidentOptions{
				Scenario: scenario, Seed: seed, Onset: model.Time(testStart),
			})
			requireNoError(t, err)
		}
		options.Incidents = []*Incident{incident}
		var isChanged [model.SignalCount]bool
		streams := collectBatches(t, fleet, options)
		for key, batches := range withoutIncident {
			if !cmp.Equal(batches, streams[key], cmp.Comparer(bytes.Equal)) {
				isChanged[batches[0].Signal] = true
			}
		}
		expected := [model.SignalCount]bool{true, true, true}
		switch scenario {
		case ScenarioNone:
			expected = [model.SignalCount]bool{}
		case ScenarioMetricsOnly:
			expected = [model.SignalCount]bool{model.Metrics: true}
		case ScenarioNewLogTemplate, ScenarioMissingLogTemplate:
			expected = [model.SignalCount]bool{model.Logs: true}
		default:
		}
		if isChanged != expected {
			t.Errorf("%s: changed metrics, traces, logs = %s, expected %s",
				scenario, fmt.Sprint(isChanged), fmt.Sprint(expected))
		}
	}
}
