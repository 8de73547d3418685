package investigate

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxPooledPeers limits the dependencies whose calls are summed, and maxPooledCallers the callers of each.
const maxPooledPeers, maxPooledCallers = 8, 64

// examineDependencies tests the calls of all callers together, for each dependency without traces of which several
// have more failed or slow calls, or one in a scope that can lack the others. Each of them alone can have too few.
func (a *dependencyStage) examineDependencies(ctx context.Context) error {
	suspects := a.listSuspectPeers()
	symptoms := make([]*detect.Symptom, min(len(suspects), maxPooledPeers))
	err := admission.ForEach(ctx, len(symptoms), maxPooledPeers, func(ctx context.Context, index int) (err error) {
		symptoms[index], err = a.examineDependency(ctx, suspects[index])
		return err
	})
	for _, symptom := range symptoms {
		if symptom == nil {
			continue
		}
		if symptom.IsSignificant() && a.scope.IsClear(symptom) {
			caller := a.scope.EditFindings(symptom.Service)
			caller.Symptoms = append(slices.DeleteFunc(caller.Symptoms, func(other detect.Symptom) bool {
				return other.HasSameSeries(symptom)
			}), *symptom)
		}
		if symptom.Evidence > 0 && symptom.IsOngoing && !symptom.CanBeChronic {
			a.weakSymptoms = append(a.weakSymptoms, symptom)
		}
	}
	return err
}

// listSuspectPeers returns the dependencies whose pooled calls can decide something, by descending number of callers.
func (a *dependencyStage) listSuspectPeers() []detect.SuspectPeer {
	callerCounts := map[detect.SuspectPeer]int{}
	var decided []detect.SuspectPeer
	for service := range a.scope.IterateNotable() {
		isSlow := false
		for index := range service.Symptoms {
			symptom := &service.Symptoms[index]
			if symptom.IsTraceable() && a.scope.IsClear(symptom) && (symptom.Kind == detect.Failures || !symptom.IsProvisional) {
				decided, isSlow = append(decided, detect.SuspectPeer{Name: symptom.Peer, Kind: symptom.Kind}), isSlow || symptom.Kind == detect.Latency
			}
		}
		for _, peer := range service.SuspectPeers {
			// The traces of a slow service show which of its calls are slow.
			if (peer.Kind != detect.Latency || !isSlow) && a.scope.SumRates(model.Traces, a.scope.ResolvePeerName(service.Service, peer.Name)) == 0 {
				callerCounts[peer]++
			}
		}
	}
	maps.DeleteFunc(callerCounts, func(peer detect.SuspectPeer, callerCount int) bool {
		return slices.Contains(decided, peer) || callerCount < 2 && a.isFleetWide && (peer.Kind == detect.Failures || !a.isSmallTenant())
	})
	return slices.SortedFunc(maps.Keys(callerCounts), func(left, right detect.SuspectPeer) int {
		return cmp.Or(cmp.Compare(callerCounts[right], callerCounts[left]), detect.CompareSuspectPeers(left, right))
	})
}

// examineDependency returns the result of detect.PooledCalls.FindSymptom for the busiest callers of suspect.
func (a *dependencyStage) examineDependency(ctx context.Context, suspect detect.SuspectPeer) (*detect.Symptom, error) {
	callers, err := a.listTenantCallers(ctx, func(other summary.Peer) bool { return other.Name == suspect.Name })
	if err != nil || len(callers) == 0 {
		return nil, err
	}
	task := servicesTask{Layout: a.layout, Argument: wire.Marshal(suspect.Name)}
	for _, caller := range callers[:min(len(callers), maxPooledCallers)] {
		task.Services = append(task.Services, caller.Service)
	}
	encodedCallers, err := pooledCallsStep.runOnOwners(ctx, a.reader, task)
	calls := detect.NewPooledCalls(a.scope.Timeline, suspect)
	for _, data := range encodedCallers {
		err = cmp.Or(err, calls.AddCaller(data))
	}
	return calls.FindSymptom(func(service string) bool { return a.scope.Services[service] != nil }), err
}

var pooledCallsStep = remoteStep[[]byte]{"investigate.pooled_calls.1", reader.sumCallsToPeer}

// sumCallsToPeer returns the result of detect.EncodeCaller for each service of task, whose Argument is the peer.
func (r reader) sumCallsToPeer(ctx context.Context, task servicesTask) ([][]byte, error) {
	var peer string
	if err := wire.Unmarshal(task.Argument, &peer); err != nil {
		return nil, err
	}
	if task.isSmall() {
		ctx = admission.WithoutQueueing(ctx)
	}
	return mapRollups(ctx, r, task, summary.Operations, func(rollups *summary.Summary) []byte {
		return detect.EncodeCaller(rollups, task.Layout.Grids.CountCells(), peer)
	})
}
