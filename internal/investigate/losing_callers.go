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
				return callerRates{rollups.Service, measureCallRates(a.scope.Timeline, rollups, loss)}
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
			// The calls must be nearer to the callee's remaining share than to their usual rate. If none names the callee,
			// the loss can only be attributed to a sole caller.
			if baseline > 0 && 2*current/baseline <= 1+loss.Current/loss.Baseline || baseline == 0 && len(callers) == 1 {
				incident.Contrast.LosingCallers = append(incident.Contrast.LosingCallers, caller.service)
			}
		}
	}
	return nil
}

type callerRates struct {
	service string
	rates   []callRates
}

// measureCallRates returns the rates of each outbound operation in rollups that names its peer.
func measureCallRates(timeline *changepoint.Timeline, rollups *summary.Summary, loss *detect.Symptom) (rates []callRates) {
	for _, operation := range rollups.Operations {
		measureRate := func(cells changepoint.Interval) float64 {
			total := summary.SumSpanCells(operation.Cells[cells.First:cells.End])
			return total.GetAdjustedCount() / max(timeline.GetDuration(cells).Seconds(), 1)
		}
		if operation.Role == semconv.RoleOutbound && operation.Peer.Name != "" {
			rates = append(rates, callRates{operation.Peer, measureRate(loss.BaselineCells), measureRate(loss.Cells)})
		}
	}
	return rates
}
