package investigate

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// measureRecovery sets the Recovery of incident, if it has started the degradation of a caller that another of
// incidents can continue. The caller's series has one shift for both, which is sampled at its onset.
func (a *explanationStage) measureRecovery(ctx context.Context, incident *explain.Incident, incidents []*explain.Incident) error {
	if !a.scope.Timeline.IsOpen || len(incident.CallPaths) == 0 {
		return nil
	}
	symptom, origin := incident.GetSymptom(), incident.CallPaths[0]
	callees := a.scope.Graph.ListDownstream(symptom.Service)
	laterIndex := slices.IndexFunc(incidents, func(other *explain.Incident) bool {
		return slices.Contains(callees, other.Service) && other.GetSymptom().Cells.First > symptom.Cells.First
	})
	if laterIndex < 0 || slices.ContainsFunc(incident.Links, func(link localize.Link) bool { return link.Service == origin.Service }) {
		return nil
	}
	totals, err := a.sumRequests(ctx, []string{origin.Service},
		symptom.BaselineCells, symptom.Cells, a.selectRecoveryCells(incidents[laterIndex].GetSymptom()))
	incident.Recovery = computeRecovery(origin.Kind, &totals[0], &totals[1], &totals[2])
	return err
}

// selectRecoveryCells returns the part of the current window from 30 s after the onset of later, but at least its last
// minute.
func (a *explanationStage) selectRecoveryCells(later *detect.Symptom) changepoint.Interval {
	timeline := a.scope.Timeline
	cells := timeline.GetCurrent()
	cells.First = timeline.FindCell(cells,
		min(timeline.Cells[later.Cells.First].End+30*second, timeline.GetTimes(cells).End-minute))
	return cells
}

// computeRecovery returns the share of one margin of kind that the requests since the onset have, and the current ones
// lack. A few requests can lack it by chance.
func computeRecovery(kind detect.Kind, baseline, sinceOnset, current *summary.SpanCell) float64 {
	if min(baseline.Count, sinceOnset.Count, current.Count) == 0 {
		return 0
	}
	test := detect.FailureTest
	getLevel := func(requests *summary.SpanCell) float64 {
		return float64(requests.FailureCount+requests.RejectionCount) / float64(requests.Count)
	}
	if kind == detect.Latency {
		test = changepoint.Test{MinRatio: test.MinRatio}
		getLevel = func(requests *summary.SpanCell) float64 {
			return float64(requests.DurationMicros) / float64(requests.Count)
		}
	}
	measureEffect := func(requests *summary.SpanCell) float64 {
		return min(max(test.ComputeEffect(getLevel(baseline), getLevel(requests)), 0), 1)
	}
	return max(measureEffect(sinceOnset)-measureEffect(current)-1/math.Sqrt(float64(current.Count)), 0)
}
