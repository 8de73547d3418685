package investigate

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// traceSymptoms follows the symptoms of requests to their origins. For each group of related symptoms it samples the
// services at which the degradation enters and, only if that is inconclusive, whole traces.
func (a *traceStage) traceSymptoms(ctx context.Context) ([]*localize.CallPath, error) {
	groups := a.scope.GroupSymptoms(traceSampleSize)
	if len(groups) > maxSampleCount {
		a.notes = append(a.notes,
			fmt.Sprintf("Only the worst %d of %d groups of symptoms were traced.", maxSampleCount, len(groups)))
	}
	var parts []localize.Group
	var splits []*localize.Split
	isSplit := map[*detect.Symptom]bool{}
	for _, group := range groups[:min(len(groups), maxSampleCount)] {
		split := a.scope.SplitGroup(&group)
		if split == nil {
			parts = append(parts, group)
			continue
		}
		parts, splits = append(parts, split.Parts...), append(splits, split)
		for _, symptom := range group.Symptoms {
			isSplit[symptom] = true
		}
	}
	sampledCallPaths, err := a.traceGroups(ctx, parts)
	if err != nil {
		return nil, err
	}
	callPaths := slices.DeleteFunc(slices.Clone(sampledCallPaths), func(callPath *localize.CallPath) bool {
		return isSplit[callPath.Symptom]
	})
	var inconclusive []localize.Group
	for _, split := range splits {
		joinedCallPaths, isConclusive := split.JoinCallPaths(splits, sampledCallPaths)
		callPaths = append(callPaths, joinedCallPaths...)
		if !isConclusive {
			inconclusive = append(inconclusive, split.GetGroup())
		}
	}
	whole, err := a.traceGroups(ctx, append(inconclusive, a.scope.GroupEscalations(traceSampleSize/2)...))
	if err != nil {
		return nil, err
	}
	callPaths = append(callPaths, whole...)
	untracedGroups := a.scope.GroupUntracedSymptoms(groups[:min(len(groups), maxSampleCount)], callPaths, traceSampleSize)
	ownCallPaths, err := a.traceGroups(ctx, untracedGroups[:min(len(untracedGroups), maxSampleCount)])
	if err != nil {
		return nil, err
	}
	callPaths = append(callPaths, ownCallPaths...)
	releasePaths, err := a.traceHiddenReleases(ctx, callPaths)
	callPaths, unreached := a.scope.RemoveUnreachedNamespaces(append(callPaths, releasePaths...))
	a.refuted = append(a.refuted, unreached...)
	return callPaths, err
}

// traceHiddenReleases returns the own failures of new versions in services whose other failures have callPaths.
func (a *traceStage) traceHiddenReleases(
	ctx context.Context, callPaths []*localize.CallPath,
) ([]*localize.CallPath, error) {
	groups := a.scope.GroupHiddenReleases(callPaths, contrastSampleSize)
	results := make([][]*localize.CallPath, len(groups))
	err := admission.ForEach(ctx, len(groups), readConcurrency, func(ctx context.Context, index int) error {
		result, err := a.traceGroup(ctx, &groups[index])
		results[index] = slices.DeleteFunc(result.CallPaths, func(callPath *localize.CallPath) bool {
			return !a.scope.ConfirmHiddenRelease(callPath)
		})
		return err
	})
	return slices.Concat(results...), err
}

// traceGroups reads one sample for each of groups, and adds the calls in them to the graph.
func (a *traceStage) traceGroups(ctx context.Context, groups []localize.Group) (callPaths []*localize.CallPath, _ error) {
	results := make([]traceResult, len(groups))
	err := admission.ForEach(ctx, len(groups), maxSampleCount, func(ctx context.Context, index int) (err error) {
		results[index], err = a.traceGroup(ctx, &groups[index])
		enlargedGroup, isNeeded := a.scope.EnlargeSample(groups[index], results[index].CallPaths)
		if isNeeded && err == nil {
			results[index], err = a.traceGroup(ctx, &enlargedGroup)
		}
		return err
	})
	for _, result := range results {
		a.scope.Graph.AddCalls(result.Calls)
		callPaths = append(callPaths, result.CallPaths...)
	}
	return callPaths, err
}

// traceGroup returns callPaths in the order of the symptoms of group.
func (a *traceStage) traceGroup(ctx context.Context, group *localize.Group) (traceResult, error) {
	if len(group.Services) == 0 || !a.scope.IsWorthSampling(group) {
		return traceResult{}, nil
	}
	request, symptoms := a.scope.BuildTraceRequest(group)
	task := traceTask{a.selectTraces(group.Services, group.Windows, group.SpanCount), request}
	result, err := traceRead.runOnOwner(ctx, a.reader, slices.Min(group.Services), task)
	for _, callPath := range result.CallPaths {
		callPath.Symptom = symptoms[callPath.SymptomIndex]
		if callPath.Type == localize.OriginDependency && callPath.Peer != "" && callPath.Example.Peer.Name == "" {
			callPath.Peer = a.resolveHost(callPath, group)
		}
		callPath.IsTruncated = callPath.Type == localize.OriginCall && !slices.Contains(group.Services, callPath.Peer)
	}
	slices.SortStableFunc(result.CallPaths, func(left, right *localize.CallPath) int {
		return slices.Index(group.Symptoms, left.Symptom) - slices.Index(group.Symptoms, right.Symptom)
	})
	return result, err
}

// resolveHost returns the dependency that the host in the Peer of callPath stands for. It returns "" if that can be a
// service with spans, which the sample of group lacks.
func (a *traceStage) resolveHost(callPath *localize.CallPath, group *localize.Group) string {
	callees := []string{a.scope.ResolvePeerName(callPath.Service, callPath.Peer)}
	if net.ParseIP(callPath.Peer) != nil {
		callees = append(callees, slices.DeleteFunc(slices.Clone(a.scope.Graph.ListCallees(callPath.Service)), func(name string) bool {
			return slices.Contains(group.Services, name)
		})...)
	}
	if a.scope.SumRates(model.Traces, callees...) > 0 {
		return ""
	}
	return callees[0]
}

type traceTask struct {
	Sample  sampleSelection       `cbor:"1,keyasint"`
	Request localize.TraceRequest `cbor:"2,keyasint"`
}

type traceResult struct {
	CallPaths []*localize.CallPath `cbor:"1,keyasint"`
	Calls     []callgraph.Call     `cbor:"2,keyasint"`
}

func (r reader) traceSample(ctx context.Context, task traceTask) (cbor.RawMessage, error) {
	return r.reduceSample(ctx, task.Sample, task, func(sample *callgraph.Sample) any {
		return traceResult{task.Request.TraceSymptoms(sample), sample.ListCalls()}
	})
}
