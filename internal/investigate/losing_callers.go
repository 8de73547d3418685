package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// callRates is the calls per second to one peer, in the baseline of a symptom and during it.
type callRates struct {
	peer              summary.Peer
	baseline, current float64
}

// findLosingCallers sets the Contrast.LosingCallers of the incidents that are a loss of requests.
func (a *detectionStage) findLosingCallers(ctx context.Context, incidents []*explain.Incident) error {
	for _, incident := range incidents {
		loss := incident.GetSymptom()
		if loss.Kind != detect.Throughput || !loss.HasOnset {
			continue
		}
		callers := a.scope.Graph.ListCallers(incident.Service)
		releasedCallers := slices.DeleteFunc(slices.Clone(callers), func(caller string) bool {
			return a.scope.Services[caller] == nil || len(a.scope.Services[caller].Rollouts) == 0
		})
		if len(releasedCallers) == 0 {
			continue
		}
		ratesByCaller, err := mapRollups(ctx, a.reader, servicesTask{Services: releasedCallers, Layout: a.layout},
			summary.Spans|summary.Operations, func(rollups *summary.Summary) callerRates {
				return callerRates{rollups.Service, measureCallRates(a.scope.Timeline, rollups, loss),
					measureRemainingDemand(a.scope.Timeline, rollups, loss)}
			})
		if err != nil {
			return err
		}
		for _, caller := range ratesByCaller {
			var baseline, current float64
			for _, rates := range caller.rates {
				if a.scope.ResolvePeer(rates.peer) == incident.Service {
					baseline, current = baseline+rates.baseline, current+rates.current
				}
			}
			// If no call names the callee, the loss can only be attributed to a sole caller.
			if baseline == 0 && len(callers) == 1 {
				baseline, current = loss.Baseline, loss.Current
			}
			// Beyond the caller's own demand, the calls must have lost half of the share that the callee has.
			if baseline > 0 && 2*(caller.remainingDemand-current/baseline) >= 1-loss.Current/loss.Baseline {
				incident.Contrast.LosingCallers = append(incident.Contrast.LosingCallers, caller.service)
			}
		}
	}
	return nil
}

type callerRates struct {
	service         string
	rates           []callRates
	remainingDemand float64
}

// measureSpanRate returns the spans per second in interval of cells.
func measureSpanRate(timeline *changepoint.Timeline, cells []summary.SpanCell, interval changepoint.Interval) float64 {
	total := summary.SumSpanCells(cells[interval.First:interval.End])
	return total.GetAdjustedCount() / max(timeline.GetDuration(interval).Seconds(), 1)
}

// measureRemainingDemand returns the share of the requests in rollups that remain during loss, at most 1. It is the least
// share of all requests, and of each operation that is frequent enough to have made half of the lost calls. One that has
// stopped can have been renamed by a release, so the requests of new operations count as its own.
func measureRemainingDemand(timeline *changepoint.Timeline, rollups *summary.Summary, loss *detect.Symptom) float64 {
	var total callRates
	var frequent, stopped []callRates
	var newRate float64
	lastCells := changepoint.Interval{First: (loss.Cells.First + 3*loss.Cells.End) / 4, End: loss.Cells.End}
	for _, operation := range rollups.Operations {
		if operation.Role != semconv.RoleEntry || semconv.IsProbe(operation.Name) {
			continue
		}
		baseline, current := measureSpanRate(timeline, operation.Cells, loss.BaselineCells), measureSpanRate(timeline, operation.Cells, loss.Cells)
		if summary.SumSpanCells(operation.Cells[:(loss.BaselineCells.First+loss.BaselineCells.End+1)/2]).Count == 0 {
			newRate += current
		}
		total.baseline, total.current = total.baseline+baseline, total.current+current
		switch rates := (callRates{baseline: baseline, current: current}); {
		case 2*baseline <= loss.Baseline-loss.Current:
		case measureSpanRate(timeline, operation.Cells, lastCells) == 0:
			stopped = append(stopped, rates)
		default:
			frequent = append(frequent, rates)
		}
	}
	share := 1.0
	if total.baseline > 0 {
		share = min(share, total.current/total.baseline)
	}
	for _, rates := range frequent {
		share = min(share, rates.current/rates.baseline)
	}
	for _, rates := range stopped {
		share = min(share, (rates.current+newRate)/rates.baseline)
	}
	return share
}

// measureCallRates returns the rates of each outbound operation in rollups that names its peer.
func measureCallRates(timeline *changepoint.Timeline, rollups *summary.Summary, loss *detect.Symptom) (rates []callRates) {
	for _, operation := range rollups.Operations {
		if operation.Role == semconv.RoleOutbound && operation.Peer.Name != "" {
			rates = append(rates, callRates{
				operation.Peer, measureSpanRate(timeline, operation.Cells, loss.BaselineCells), measureSpanRate(timeline, operation.Cells, loss.Cells),
			})
		}
	}
	return rates
}
