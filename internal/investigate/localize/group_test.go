package localize

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

func TestOnlyAProvisionalSymptomWithinChanceKeepsASmallSample(t *testing.T) {
	timeline := &changepoint.Timeline{CurrentStart: 5, IsOpen: true}
	for cell := range int64(10) {
		timeline.Cells = append(timeline.Cells,
			model.TimeRange{Start: cell * int64(time.Minute), End: (cell + 1) * int64(time.Minute)})
	}
	findings := &detect.Findings{Service: "payments", CurrentSpanRate: 100}
	findings.Rates[model.Traces] = 100
	scope := &Scope{Timeline: timeline, Services: map[string]*detect.Findings{"payments": findings}}
	for evidence, expectedCount := range map[float64]float64{4: 1250, 12: 5000} {
		symptom := &detect.Symptom{
			Shift: changepoint.Shift{
				Cells: timeline.GetCurrent(), BaselineCells: changepoint.Interval{End: 5}, Evidence: evidence,
			},
			Service: "payments", Kind: detect.Latency, Signal: model.Traces, IsProvisional: true, BadRate: 1,
		}
		group := Group{Symptoms: []*detect.Symptom{symptom}, Services: []string{"payments"}}
		scope.sizeSample(&group, 2500)
		if enlarged, _ := scope.EnlargeSample(group, nil); enlarged.SpanCount != expectedCount {
			t.Errorf("evidence=%g has span_count=%g after a sample without an origin, expected %g",
				evidence, enlarged.SpanCount, expectedCount)
		}
	}
}
