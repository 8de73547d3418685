package investigate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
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
// have more failed calls, or one in a scope that can lack the others. Each of them alone can have too few.
func (a *dependencyStage) examineDependencies(ctx context.Context) error {
	suspectCounts := map[string]int{}
	for service := range a.scope.IterateNotable() {
		for _, peer := range service.SuspectPeers {
			if a.scope.SumRates(model.Traces, a.scope.ResolvePeerName(service.Service, peer)) == 0 {
				suspectCounts[peer]++
			}
		}
	}
	for _, symptom := range a.scope.ListSymptoms() {
		if symptom.IsTraceable() && symptom.Kind == detect.Failures && a.scope.IsClear(symptom) {
			delete(suspectCounts, symptom.Peer)
		}
	}
	maps.DeleteFunc(suspectCounts, func(_ string, callerCount int) bool { return callerCount < 2 && a.isFleetWide })
	peers := slices.SortedFunc(maps.Keys(suspectCounts), func(left, right string) int {
		return cmp.Or(cmp.Compare(suspectCounts[right], suspectCounts[left]), cmp.Compare(left, right))
	})
	symptoms := make([]*detect.Symptom, min(len(peers), maxPooledPeers))
	err := admission.ForEach(ctx, len(symptoms), maxPooledPeers, func(ctx context.Context, index int) (err error) {
		symptoms[index], err = a.examineDependency(ctx, peers[index])
		return err
	})
	for _, symptom := range symptoms {
		if symptom != nil {
			caller := a.scope.EditFindings(symptom.Service)
			caller.Symptoms = append(slices.DeleteFunc(caller.Symptoms, func(other detect.Symptom) bool {
				return other.HasSameSeries(symptom)
			}), *symptom)
		}
	}
	return err
}

// examineDependency returns nil, or a symptom of all calls to peer for the caller in scope with the most failures in it.
func (a *dependencyStage) examineDependency(ctx context.Context, peer string) (*detect.Symptom, error) {
	callers, err := a.listTenantCallers(ctx, func(other summary.Peer) bool { return other.Name == peer })
	if err != nil {
		return nil, err
	}
	callCounts := detect.NewCallCounts(a.scope.Timeline)
	sharesByCaller, err := a.readFailedCalls(ctx, peer, callers, callCounts)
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
		return nil, err
	}
	// The failures of other callers show only that those in scope are no chance.
	const minFailureCount = 2
	var failureCount, excessCount, callCount float64
	for _, caller := range slices.Sorted(maps.Keys(sharesByCaller)) {
		if series := sharesByCaller[caller]; a.scope.Services[caller] == nil {
			delete(sharesByCaller, caller)
		} else {
			calls := series.Sum(symptom.Cells)
			failureCount, callCount = failureCount+calls.Sum, callCount+calls.Weight
			excessCount += calls.Sum - float64(series.Sum(symptom.BaselineCells).GetLevel()*calls.Weight)
		}
	}
	if failureCount < minFailureCount || excessCount < (symptom.Current-symptom.Baseline)*callCount/3 {
		return nil, nil
	}
	countFailures := func(caller string) float64 { return sharesByCaller[caller].Sum(symptom.Cells).Sum }
	symptom.Service = slices.MaxFunc(slices.Sorted(maps.Keys(sharesByCaller)), func(left, right string) int {
		return cmp.Compare(countFailures(left), countFailures(right))
	})
	symptom.Peer = peer
	symptom.BadRate = countFailures(symptom.Service) / a.scope.Timeline.GetDuration(symptom.Cells).Seconds()
	return &symptom, nil
}

// readFailedCalls returns the share of failed calls to peer for the first of services. It adds all
// their calls to callCounts.
func (a *dependencyStage) readFailedCalls(
	ctx context.Context, peer string, services []*detect.Findings, callCounts detect.CallCounts,
) (map[string]changepoint.Series, error) {
	var callers []string
	for _, service := range services {
		callers = append(callers, service.Service)
	}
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
