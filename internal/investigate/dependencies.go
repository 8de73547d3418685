package investigate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// maxPooledPeers limits the dependencies whose calls are summed, and maxPooledCallers the callers of each.
const maxPooledPeers, maxPooledCallers = 8, 64

// examineDependencies tests the calls of all callers together, for each dependency without traces of which several
// have more failed calls. Each of them alone can have too few.
func (a *analysis) examineDependencies(ctx context.Context) error {
	suspectCounts := map[string]int{}
	for name, service := range a.scope.Services {
		for _, peer := range service.SuspectPeers {
			if a.scope.SumRates(model.Traces, a.scope.ResolvePeerName(name, peer)) == 0 {
				suspectCounts[peer]++
			}
		}
	}
	for _, symptom := range a.scope.ListSymptoms() {
		if symptom.IsTraceable() && symptom.Kind == detect.Failures && a.scope.IsClear(symptom) {
			delete(suspectCounts, symptom.Peer)
		}
	}
	maps.DeleteFunc(suspectCounts, func(_ string, callerCount int) bool { return callerCount < 2 })
	peers := slices.SortedFunc(maps.Keys(suspectCounts), func(left, right string) int {
		return cmp.Or(cmp.Compare(suspectCounts[right], suspectCounts[left]), cmp.Compare(left, right))
	})
	for _, peer := range peers[:min(len(peers), maxPooledPeers)] {
		if err := a.examineDependency(ctx, peer); err != nil {
			return err
		}
	}
	return nil
}

// examineDependency adds a symptom of all calls to peer to the caller with the most failures in it.
func (a *analysis) examineDependency(ctx context.Context, peer string) error {
	callCounts := detect.NewCallCounts(a.scope.Timeline)
	sharesByCaller, err := a.readFailedCalls(ctx, peer, callCounts)
	shares := make(changepoint.Series, len(a.scope.Timeline.Cells))
	for _, series := range sharesByCaller {
		for cell, sample := range series {
			shares[cell].Sum, shares[cell].Weight = shares[cell].Sum+sample.Sum, shares[cell].Weight+sample.Weight
		}
	}
	symptom := detect.FindCallFailures(a.scope.Timeline, shares)
	// The calls can have stopped, and nothing here tells whether they are only late.
	idleCells := changepoint.Interval{First: symptom.Cells.End, End: len(shares)}
	hasStopped := symptom.MaxIdleDuration > 0 && a.scope.Timeline.GetDuration(idleCells) > symptom.MaxIdleDuration &&
		!callCounts.CanBeBackoff(a.scope.Timeline, symptom.BaselineCells, idleCells)
	if err != nil || !symptom.IsSignificant() || !a.scope.IsClear(&symptom) || hasStopped {
		return err
	}
	countFailures := func(caller string) float64 { return sharesByCaller[caller].Sum(symptom.Cells).Sum }
	symptom.Service = slices.MaxFunc(slices.Sorted(maps.Keys(sharesByCaller)), func(left, right string) int {
		return cmp.Compare(countFailures(left), countFailures(right))
	})
	symptom.Peer = peer
	symptom.BadRate = countFailures(symptom.Service) / a.scope.Timeline.GetDuration(symptom.Cells).Seconds()
	caller := a.scope.Services[symptom.Service]
	caller.Symptoms = append(slices.DeleteFunc(caller.Symptoms, func(other detect.Symptom) bool {
		return other.HasSameSeries(&symptom)
	}), symptom)
	return nil
}

// readFailedCalls returns the share of failed calls to peer for each of its busiest callers in scope. It adds all
// their calls to callCounts.
func (a *analysis) readFailedCalls(
	ctx context.Context, peer string, callCounts detect.CallCounts,
) (map[string]changepoint.Series, error) {
	callers := slices.DeleteFunc(a.scope.ListServices(), func(name string) bool {
		return !slices.ContainsFunc(a.scope.Services[name].Peers, func(other summary.Peer) bool {
			return other.Name == peer
		})
	})
	slices.SortStableFunc(callers, func(left, right string) int {
		return cmp.Compare(a.scope.SumRates(model.Traces, right), a.scope.SumRates(model.Traces, left))
	})
	var mutex sync.Mutex
	sharesByCaller := map[string]changepoint.Series{}
	request := rollup.Request{
		Services: callers[:min(len(callers), maxPooledCallers)], Grids: a.layout.Grids, Tables: summary.Operations,
	}
	err := a.Rollups.Visit(ctx, a.snapshot, request, func(rollups *summary.Summary) error {
		shares := make(changepoint.Series, len(a.scope.Timeline.Cells))
		for _, operation := range rollups.Operations {
			if operation.Role != semconv.RoleOutbound || operation.Peer.Name != peer {
				continue
			}
			for cell := range shares {
				shares[cell].Sum += float64(operation.Cells[cell].FailureCount)
				shares[cell].Weight += float64(operation.Cells[cell].Count)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		sharesByCaller[rollups.Service] = shares
		callCounts.AddOperations(rollups.Operations, peer)
		return nil
	})
	return sharesByCaller, err
}
