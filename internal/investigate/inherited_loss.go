package investigate

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// canInheritLateLoss reports whether candidate has only lost requests, and its callers seem to have lost theirs too,
// but lack that symptom because their records are late.
func (a *coverageStage) canInheritLateLoss(ctx context.Context, candidate *localize.Candidate) (bool, error) {
	const maxRemainingShare = 1.0 / 3
	loss := candidate.GetSymptom()
	if loss.Kind != detect.Throughput || loss.Signal != model.Traces || loss.GradualVersion != "" ||
		slices.ContainsFunc(candidate.Links, func(link localize.Link) bool { return link.Kind != detect.Throughput && !link.IsProvisional }) {
		return false, nil
	}
	callers := a.scope.Graph.ListCallers(candidate.Service)
	callers = callers[:min(len(callers), maxPooledCallers)]
	if isLate, err := a.hasLateCaller(ctx, callers, loss); !isLate || err != nil {
		return false, err
	}
	share, err := a.measureRemainingRequests(ctx, callers, loss)
	return share <= maxRemainingShare, err
}

// hasLateCaller reports whether loss is recent, and one of callers has no such symptom, but has yet to deliver its time.
func (a *coverageStage) hasLateCaller(ctx context.Context, callers []string, loss *detect.Symptom) (bool, error) {
	if len(callers) == 0 || a.scope.Timeline.GetDuration(loss.Cells) > 2*coverage.LatenessBound {
		return false, nil
	}
	progress, err := a.loadProgress(ctx, callers)
	return slices.ContainsFunc(callers, func(caller string) bool {
		return a.scope.Services[caller] != nil && a.scope.FindSymptom(caller, loss, detect.Throughput) == nil &&
			progress[caller].IsIncomplete[model.Traces] &&
			progress[caller].DeliveredThrough[model.Traces] < a.scope.Timeline.GetTimes(loss.Cells).End
	}), err
}

// measureRemainingRequests returns the request rate of services during loss, as a share of that in its baseline. It
// returns NaN if the baseline has no request.
func (a *coverageStage) measureRemainingRequests(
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
func (a *scopeReader) sumRequests(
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
