package explain

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func newTestScope() *localize.Scope {
	scope := &localize.Scope{Timeline: &changepoint.Timeline{}, Services: map[string]*detect.Findings{}}
	for cell := range int64(100) {
		scope.Timeline.Cells = append(scope.Timeline.Cells,
			model.TimeRange{Start: cell * summary.BucketNanos, End: (cell + 1) * summary.BucketNanos})
	}
	return scope
}

// addSymptom adds a clear symptom in a metric of service, from firstCell on.
func addSymptom(scope *localize.Scope, service string, kind detect.Kind, firstCell int) *detect.Symptom {
	if scope.Services[service] == nil {
		scope.Services[service] = &detect.Findings{Service: service}
	}
	findings := scope.Services[service]
	findings.Symptoms = append(findings.Symptoms, detect.Symptom{
		Service: service, Kind: kind, Signal: model.Metrics, Name: string(kind), Severity: 0.7,
		Shift: changepoint.Shift{
			Cells: changepoint.Interval{First: firstCell, End: 100}, Baseline: 10, Current: 500,
			Effect: 20, Z: 30, Evidence: 60, IsOngoing: true, HasOnset: true,
		},
	})
	return &findings.Symptoms[len(findings.Symptoms)-1]
}

func TestLocate(t *testing.T) {
	testCases := []struct {
		name     string
		modify   func(scope *localize.Scope, api, store *detect.Symptom)
		expected string
	}{
		{"a known callee explains its caller",
			func(scope *localize.Scope, _, _ *detect.Symptom) { scope.Graph.AddCall("api", "store") }, "[store]"},
		{"without known calls the greatest excess explains the rest",
			func(_ *localize.Scope, api, store *detect.Symptom) { api.Excess, store.Excess = 100, 300 }, "[store]"},
		{"without request counts the lower latency is the callee",
			func(_ *localize.Scope, api, _ *detect.Symptom) { api.Baseline, api.Current = 40, 2000 }, "[store]"},
		{"a service with few requests cannot slow the median of a busy one",
			func(_ *localize.Scope, api, store *detect.Symptom) { api.SlowedRate, store.SlowedRate = 0.5, 4 }, "[store]"},
		{"of equal numbers of failures the greater share is at the callee", func(_ *localize.Scope, api, store *detect.Symptom) {
			api.Kind, api.Baseline, api.Current, api.Excess, api.Severity = detect.Failures, 0, 0.04, 66, 0.68
			store.Kind, store.Baseline, store.Current, store.Excess = detect.Failures, 0, 0.2, 63
		}, "[store]"},
		{"a much later onset is another incident",
			func(_ *localize.Scope, api, _ *detect.Symptom) { api.Cells.First = 80 }, "[store api]"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			scope := newTestScope()
			testCase.modify(
				scope,
				addSymptom(scope, "api", detect.Latency, 40),
				addSymptom(scope, "store", detect.Latency, 40),
			)
			var services []string
			for _, incident := range Locate(scope, nil, nil, 10) {
				services = append(services, incident.Service)
			}
			if actual := fmt.Sprint(services); actual != testCase.expected {
				t.Errorf("locations=%s, expected %s", actual, testCase.expected)
			}
		})
	}
}

// BenchmarkExplain has an outage of all services of a tree of calls, or of services without known calls.
func BenchmarkExplain(b *testing.B) {
	for _, serviceCount := range []int{8, 256} {
		for _, hasCalls := range []bool{true, false} {
			b.Run(fmt.Sprintf("services=%d/calls=%t", serviceCount, hasCalls), func(b *testing.B) {
				scope := newTestScope()
				for index := range serviceCount {
					for _, kind := range []detect.Kind{detect.Latency, detect.Failures, detect.Throughput, detect.ErrorLogs} {
						addSymptom(scope, fmt.Sprint(index), kind, 40)
					}
					if hasCalls {
						scope.Graph.AddCall(fmt.Sprint(index/3), fmt.Sprint(index))
					}
				}
				for b.Loop() {
					incidents := Locate(scope, nil, nil, 32)
					ChooseMechanisms(scope, incidents)
					SelectCauses(scope, incidents, 0)
				}
			})
		}
	}
}
