package investigate

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

func TestHasUnseenCallee(t *testing.T) {
	testCases := []struct {
		name                      string
		signal                    model.Signal
		laggingCount, timelyCount int
		expected                  bool
	}{
		{"metrics of one instance lag", model.Metrics, 1, 3, false},
		{"metrics of most instances lag", model.Metrics, 3, 1, true},
		{"spans of one instance lag", model.Traces, 1, 3, true},
		{"another signal lags", model.Logs, 4, 0, false},
	}
	a := &coverageStage{screenStage: newScreenStage(reader{}, Request{})}
	a.scope = &localize.Scope{
		Timeline: &changepoint.Timeline{Cells: []model.TimeRange{{Start: hour, End: 2 * hour}}},
		Services: map[string]*detect.Findings{"cart": {}},
	}
	a.scope.Graph.AddCall("cart", "inventory")
	symptom := &detect.Symptom{Service: "cart", Signal: model.Metrics, Kind: detect.Latency}
	symptom.Cells = changepoint.Interval{End: 1}
	candidate := &localize.Candidate{Service: "cart", Links: []localize.Link{{Symptom: symptom}}}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			a.coverage = []coverage.Coverage{{
				Service: "inventory", Signal: testCase.signal, Status: coverage.StatusLagging,
				LaggingCount: testCase.laggingCount, TimelyCount: testCase.timelyCount,
			}}
			if actual := a.hasUnseenCallee(candidate, a.coverage); actual != testCase.expected {
				t.Errorf("hasUnseenCallee() = %t, expected %t", actual, testCase.expected)
			}
		})
	}
}

func TestEachAssumptionAddsANote(t *testing.T) {
	for expected, assumptions := range map[string]coverage.Assumptions{
		"logs of job, are no longer tracked":    {HasForgottenOrigins: true},
		"logs of job, arrived":                  {HasRecentRecording: true},
		"logs of job. Coverage no longer waits": {HasStoppedSignal: true},
	} {
		a := &coverageStage{screenStage: newScreenStage(reader{}, Request{})}
		a.coverage = []coverage.Coverage{{Service: "job", Signal: model.Logs, Assumptions: assumptions}}
		if a.addAssumptionNotes(); len(a.notes) != 1 || !strings.Contains(a.notes[0], expected) {
			t.Errorf("notes=%q, expected one with %q", a.notes, expected)
		}
	}
}
