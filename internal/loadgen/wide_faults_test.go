package loadgen

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/model"
)

func planWideIncident(t *testing.T, fleet *Fleet, scenario Scenario) *Incident {
	t.Helper()
	incident, err := fleet.PlanIncident(IncidentOptions{Scenario: scenario, Onset: model.Time(testStart)})
	requireNoError(t, err)
	return incident
}

func TestWideFaultsReachAThirdOfADeepFleet(t *testing.T) {
	for _, serviceCount := range []int{120, 1000, 4000} {
		fleet := newTestFleet(t, Config{Seed: uint64(serviceCount), ServiceCount: serviceCount, HasDeepGraph: true})
		depths, maxDepth := map[*service]int{}, 0
		for _, current := range fleet.services {
			for _, edge := range current.callers {
				depths[current] = max(depths[current], depths[edge.caller]+1)
			}
			maxDepth = max(maxDepth, depths[current])
		}
		if len(fleet.services) != serviceCount || maxDepth <= levelCount {
			t.Errorf("service_count=%d and depth=%d, expected %d services and a depth above %d",
				len(fleet.services), maxDepth, serviceCount, levelCount)
		}
		for _, scenario := range WideScenarios {
			incident, affectedCount := planWideIncident(t, fleet, scenario), 0
			isFailing := func(s *service) bool { return incident.FailureRates[s.name] > 0 }
			for _, current := range fleet.services {
				if slices.ContainsFunc(current.listScope(), isFailing) {
					affectedCount++
				}
			}
			t.Logf("service_count=%d depth=%d scenario=%s: affected_count=%d", serviceCount, maxDepth, scenario,
				affectedCount)
			if 3*affectedCount < serviceCount {
				t.Errorf("scenario=%s affects %d of service_count=%d", scenario, affectedCount, serviceCount)
			}
		}
	}
}

func TestWideFaultsFailSpansAtTheirStatedRates(t *testing.T) {
	const duration = 30 * time.Second
	fleet := newTestFleet(t, Config{
		Seed: 3, ServiceCount: 80, HostCount: 240, SpansPerSecond: 2000, LogsPerSecond: 1, SeriesPerHost: 1,
		HasDeepGraph: true,
	})
	for _, scenario := range WideScenarios {
		incident := planWideIncident(t, fleet, scenario)
		options := GenerateOptions{Times: newTestTimes(duration), Incidents: []*Incident{incident}, ConstantRate: true}
		streams := collectBatches(t, fleet, options)
		var expectedCount, failureCount, resolverLineCount float64
		for name, rate := range incident.FailureRates {
			// The callers of the identity service have the usual error types.
			if scenario != ScenarioAuthentication || name == identityServiceName {
				expectedCount += rate * duration.Seconds()
			}
		}
		for _, batches := range streams {
			for _, batch := range batches {
				if batch.Service == resolverServiceName && batch.Signal == model.Logs {
					resolverLineCount += float64(batch.RecordCount)
				}
				if batch.Signal == model.Traces && batch.RecordCount > 0 {
					failureCount += countInjectedFailures(t, incident, batch)
				}
			}
		}
		// Retries add failures, and a failed request omits its remaining calls.
		if math.Abs(math.Log(failureCount/expectedCount)) > math.Log(2) {
			t.Errorf("scenario=%s: failure_count=%g, expected about %.0f", scenario, failureCount, expectedCount)
		}
		if (resolverLineCount > 1000) != (scenario == ScenarioDNS) {
			t.Errorf("scenario=%s: resolver_line_count=%g", scenario, resolverLineCount)
		}
		options.Partition = Partition{Index: 1, Count: 8}
		for key, batches := range collectBatches(t, fleet, options) {
			if !cmp.Equal(batches, streams[key], cmp.Comparer(bytes.Equal)) {
				t.Errorf("scenario=%s: stream=%s differs in a partition", scenario, key)
			}
		}
	}
}

// countInjectedFailures counts the spans whose error type is a fault's, and checks them against the ground truth.
func countInjectedFailures(t *testing.T, incident *Incident, batch Batch) (count float64) {
	t.Helper()
	resource := decodeSpans(t, batch)
	for _, record := range resource.ScopeSpans().At(0).Spans().All() {
		errorType, _ := record.Attributes().Get("error.type")
		if record.Status().Code() != ptrace.StatusCodeError || slices.Contains(errorTypes, errorType.Str()) {
			continue
		}
		count++
		if incident.FailureRates[batch.Service] == 0 ||
			!hasAttributes(incident.Causes[0].Attributes, resource.Resource().Attributes()) {
			t.Fatalf("scenario=%s: source=%s has error_type=%s, but is outside the ground truth",
				incident.Scenario, batch.Source, errorType.Str())
		}
	}
	return count
}

func TestWideFaultNeedsADeepGraph(t *testing.T) {
	_, err := newTestFleet(t, Config{}).PlanIncident(IncidentOptions{Scenario: ScenarioDNS})
	if !model.HasCode(err, model.CodeInvalidArgument) {
		t.Errorf("err=%v, expected an invalid argument", err)
	}
}
