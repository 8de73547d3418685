package investigate

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// removeInheritedLosses removes the candidates that have only lost requests, and whose callers have lost theirs too.
// The callers lack that symptom if their records are later, or if their loss is no more than a change of the demand.
func (a *analysis) removeInheritedLosses(
	ctx context.Context, candidates []*localize.Candidate,
) (remaining []*localize.Candidate, _ error) {
	const minDemandShare = 1.0 / 3
	for index, candidate := range candidates {
		loss, callers := candidate.GetSymptom(), a.scope.Graph.ListCallers(candidate.Service)
		if index >= maxCandidates || len(callers) == 0 || loss.Signal != model.Traces || loss.GradualVersion != "" ||
			slices.ContainsFunc(candidate.Links, func(link localize.Link) bool {
				return link.Kind != detect.Throughput && !link.IsProvisional
			}) || loss.Kind != detect.Throughput {
			remaining = append(remaining, candidate)
			continue
		}
		share, err := a.measureRemainingRequests(ctx, callers[:min(len(callers), maxPooledCallers)], loss)
		switch {
		case err != nil:
			return nil, err
		case math.IsNaN(share) || share > max(minDemandShare, math.Sqrt(loss.Current/loss.Baseline)):
			remaining = append(remaining, candidate)
		case share > minDemandShare:
			a.notes = append(a.notes, describeLowerDemand(candidate.Service))
			for _, link := range candidate.Links {
				a.refutedSymptoms = append(a.refutedSymptoms, link.Symptom)
			}
		}
	}
	return remaining, nil
}

func describeLowerDemand(service string) string {
	return service + " gets fewer requests, which can be the demand of its callers."
}

// measureRemainingRequests returns the request rate of services during loss, as a share of that in its baseline. It
// returns NaN if the baseline has no request.
func (a *analysis) measureRemainingRequests(
	ctx context.Context, services []string, loss *detect.Symptom,
) (float64, error) {
	totals, err := a.sumRequests(ctx, services, loss.BaselineCells, loss.Cells)
	if totals[0].Count == 0 {
		return math.NaN(), err
	}
	return totals[1].GetAdjustedCount() / totals[0].GetAdjustedCount() *
		a.scope.Timeline.GetDuration(loss.BaselineCells).Seconds() / a.scope.Timeline.GetDuration(loss.Cells).Seconds(), err
}

// sumRequests returns the requests of all services in each of windows.
func (a *analysis) sumRequests(
	ctx context.Context, services []string, windows ...changepoint.Interval,
) ([]summary.SpanCell, error) {
	cellsByService, err := mapRollups(ctx, a.reader, servicesTask{Services: services, Layout: a.layout}, summary.Spans,
		func(rollups *summary.Summary) []summary.SpanCell { return slices.Clone(rollups.Requests) })
	totals := make([]summary.SpanCell, len(windows))
	for _, cells := range cellsByService {
		for index, window := range windows {
			totals[index].Add(new(summary.SumSpanCells(cells[window.First:window.End])))
		}
	}
	return totals, err
}
