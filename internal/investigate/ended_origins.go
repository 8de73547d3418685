package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// removeEndedOrigins removes a candidate that has started the degradation of a caller and has recovered, if another one
// continues that degradation. The caller's series has one shift for both, which is sampled at its onset.
func (a *explanationStage) removeEndedOrigins(
	ctx context.Context, candidates []*localize.Candidate,
) (remaining []*localize.Candidate, _ error) {
	if !a.scope.Timeline.IsOpen {
		return candidates, nil
	}
	for _, d := range candidates {
		symptom := d.GetSymptom()
		callees := a.scope.Graph.ListDownstream(symptom.Service)
		laterIndex := slices.IndexFunc(candidates, func(other *localize.Candidate) bool {
			return slices.Contains(callees, other.Service) && other.GetSymptom().Cells.First > symptom.Cells.First
		})
		if laterIndex >= 0 && len(d.CallPaths) > 0 &&
			!slices.ContainsFunc(d.Links, func(link localize.Link) bool { return link.Service == d.CallPaths[0].Service }) {
			totals, err := a.sumRequests(ctx, []string{d.CallPaths[0].Service},
				symptom.BaselineCells, symptom.Cells, a.selectRecoveryCells(candidates[laterIndex].GetSymptom()))
			if err != nil {
				return nil, err
			} else if hasRecovered(d.CallPaths[0].Kind, &totals[0], &totals[1], &totals[2]) {
				continue
			}
		}
		remaining = append(remaining, d)
	}
	return remaining, nil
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

// hasRecovered reports whether the current requests have little of the degradation of kind that those since the onset
// have, and less than a symptom needs.
func hasRecovered(kind detect.Kind, baseline, sinceOnset, current *summary.SpanCell) bool {
	const minRequestCount, maxRemainingShare, maxUsualLatencyRatio = 30, 0.2, 1.35
	measureDegradation := func(requests *summary.SpanCell) float64 {
		if kind == detect.Latency {
			return float64(requests.DurationMicros) / float64(requests.Count)
		}
		return float64(requests.FailureCount+requests.RejectionCount) / float64(requests.Count)
	}
	usual := measureDegradation(baseline)
	threshold := 2*usual + minDegradedShare
	if kind == detect.Latency {
		threshold = maxUsualLatencyRatio * usual
	}
	return current.Count >= minRequestCount && measureDegradation(sinceOnset) > 2*usual && measureDegradation(current) < threshold &&
		measureDegradation(current)-usual < maxRemainingShare*(measureDegradation(sinceOnset)-usual)
}
