package investigate

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// hasUnknownCallees reports whether the peer attributes of a service show that they omit a service that it calls.
func (a *screenStage) hasUnknownCallees(service *detect.Findings) bool {
	isUnresolved := func(peer summary.Peer) bool {
		callee := a.scope.ResolvePeer(peer)
		return peer.Kind == semconv.PeerAddress && a.scope.Services[callee] == nil || a.scope.CanHideCalls(callee)
	}
	hasDegradation := hasDefiniteSymptom(service)
	return service.HasUnnamedCalls || len(service.Peers) == 0 && (service.HasCalls || hasDegradation) ||
		hasDegradation && slices.ContainsFunc(service.Peers, isUnresolved)
}

func isBroker(peer summary.Peer) bool { return peer.Kind == semconv.PeerMessaging }

func hasDefiniteSymptom(service *detect.Findings) bool {
	return slices.ContainsFunc(service.Symptoms, func(symptom detect.Symptom) bool { return !symptom.IsProvisional })
}

// hasNamedCalls reports whether any peer attribute in scope names a service with traces.
func (a *screenStage) hasNamedCalls() bool {
	for service := range a.scope.IterateFindings() {
		for _, peer := range service.Peers {
			if a.scope.SumRates(model.Traces, a.scope.ResolvePeer(peer)) > 0 {
				return true
			}
		}
	}
	return false
}

// hasNamedCallsInTenant is hasNamedCalls for all services of a small tenant, around the end of the current window.
func (a *screenStage) hasNamedCallsInTenant(ctx context.Context) (bool, error) {
	times := model.TimeRange{Start: a.windows.current.End - minute, End: a.windows.current.End}
	services, err := a.Rollups.Read(ctx, a.snapshot, rollup.Request{
		Partitions: rollup.ListPartitions(), Grids: summary.Grids{summary.NewGrid(times, minute)},
		Tables: summary.Activity | summary.Peers,
	})
	var peers []summary.Peer
	isTraced := map[string]bool{}
	for _, service := range services {
		peers = append(peers, service.Peers...)
		isTraced[service.Service] = slices.ContainsFunc(service.Activity, func(cell summary.ActivityCell) bool {
			return cell.SpanCount > 0
		})
	}
	return slices.ContainsFunc(peers, func(peer summary.Peer) bool {
		return semconv.MatchService(peer.Name, peer.Kind, func(name string) bool { return isTraced[name] }) != ""
	}), err
}

// discoverCalls adds the calls that no peer attribute states, and the services that they reach.
func (a *screenStage) discoverCalls(ctx context.Context) error {
	if err := a.discoverTracedCalls(ctx); err != nil {
		return err
	}
	return a.discoverHiddenCalls(ctx)
}

// discoverTracedCalls fetches some traces of the services whose callees are unknown, and adds the services that they reach.
// Such a fetch searches the spans of all services, so in a large tenant it covers only seconds.
func (a *screenStage) discoverTracedCalls(ctx context.Context) error {
	tracedServices := a.scope.SelectNotable(func(service *detect.Findings) bool {
		return service.Rates[model.Traces] > 0 && (!a.isFleetWide || len(service.Symptoms) > 0)
	})
	var names, producers []string
	for _, name := range tracedServices {
		if service := a.scope.Services[name]; a.hasUnknownCallees(service) {
			names = append(names, name)
		} else if !a.isFleetWide && slices.ContainsFunc(service.Peers, isBroker) {
			producers = append(producers, name)
		}
	}
	hasNamedCalls := a.hasNamedCalls()
	if len(tracedServices) == 0 || len(names)+len(producers) == 0 && hasNamedCalls {
		return nil
	}
	var err error
	isSmall := a.isSmallTenant()
	if isSmall && !hasNamedCalls && !a.isFleetWide &&
		!hasDefiniteSymptom(a.scope.Services[a.scope.Root]) {
		hasNamedCalls, err = a.hasNamedCallsInTenant(ctx) // If so, the healthy root is a leaf.
	}
	if (isSmall || a.isFleetWide) && !hasNamedCalls {
		names = tracedServices // The fleet may record no client spans between its services.
	} else if isSmall {
		names = append(names, producers...) // No attribute names a consumer.
	}
	if err != nil || len(names) == 0 {
		return err
	}
	if err := a.joinTraces(ctx, names, isSmall); err != nil || a.isFleetWide {
		return err
	}
	if err := a.joinStalledTraces(ctx, isSmall); err != nil {
		return err
	}
	return a.screenDownstream(ctx, slices.DeleteFunc(a.scope.Graph.ListDownstream(a.scope.Root),
		func(name string) bool {
			return a.scope.Services[name] != nil
		}))
}

// joinTraces adds the calls in a few traces of services to the graph. A failing service can stop calling its callees,
// so traces from before the symptoms count too.
func (a *screenStage) joinTraces(ctx context.Context, services []string, isSmall bool) error {
	spanCount, task := newCallsTask(isSmall)
	timeline := a.scope.Timeline
	reference := &detect.Symptom{Shift: changepoint.Shift{
		Cells: timeline.GetCurrent(), BaselineCells: changepoint.Interval{End: timeline.CurrentStart},
	}}
	if symptoms := a.scope.ListSymptoms(); len(symptoms) > 0 {
		reference = symptoms[0]
	}
	rate := a.scope.SumRates(model.Traces, services...)
	task.Sample = a.selectTraces(services, a.scope.SelectWindows(reference, rate, spanCount), spanCount)
	if err := a.addCalls(ctx, task); err != nil || isSmall || len(services) < task.TraceCount/2 {
		return err
	}
	// So few traces omit most calls among so many services. A sample of their own spans needs no search of all others.
	sample := a.selectTraces(services, a.scope.SelectWindows(reference, rate, traceSampleSize), traceSampleSize)
	result, err := traceRead.runOnOwner(ctx, a.reader, services[0], traceTask{Sample: sample})
	a.scope.Graph.AddCalls(result.Calls)
	return err
}

// joinStalledTraces adds the calls to a few services outside the scope whose traces have stalled, from their last
// traces. Newer ones cannot show that the scope calls them.
func (a *screenStage) joinStalledTraces(ctx context.Context, isSmall bool) error {
	const maxServiceCount, sampledNanos = 8, 10 * second
	coverages, err := a.ListStalledTraces(ctx, a.snapshot, a.windows.current)
	coverages = slices.DeleteFunc(coverages, func(entry coverage.Coverage) bool {
		hasStopped := entry.Status == coverage.StatusUnaccounted && entry.TimelyCount == 0 &&
			entry.LastStopTime >= a.windows.current.Start-int64(coverage.StopHorizon)
		isFarBehind := entry.Status == coverage.StatusLagging &&
			entry.DeliveredThrough <= max(a.windows.current.Start, a.snapshot.Epoch.SealedAt-int64(coverage.LatenessBound))
		return entry.Signal != model.Traces || !hasStopped && !isFarBehind || entry.DeliveredThrough <= 0 ||
			slices.Contains(a.scope.Graph.ListDownstream(a.scope.Root), entry.Service)
	})
	slices.SortStableFunc(coverages, func(left, right coverage.Coverage) int {
		return cmp.Compare(right.DeliveredThrough, left.DeliveredThrough)
	})
	for index := 0; index < min(len(coverages), maxServiceCount) && err == nil; index++ {
		_, task := newCallsTask(isSmall)
		end := coverages[index].DeliveredThrough + 1
		task.Sample[1] = spanSelection{
			Services: []string{coverages[index].Service}, Times: model.TimeRange{Start: end - sampledNanos, End: end},
			Share: 1,
		}
		err = a.addCalls(ctx, task)
	}
	return err
}

func (a *screenStage) addCalls(ctx context.Context, task callsTask) error {
	calls, err := callsRead.runOnOwner(ctx, a.reader, task.Sample[1].Services[0], task)
	a.scope.Graph.AddCalls(slices.Concat(calls[:]...))
	return err
}

// newCallsTask returns a task without its Sample, and the number of spans that this needs.
func newCallsTask(isSmallTenant bool) (spanCount float64, _ callsTask) {
	if isSmallTenant {
		return 3000, callsTask{TraceCount: 64, MaxNanos: hour}
	}
	return 300, callsTask{TraceCount: 16, MaxNanos: 2 * second}
}

// callsTask selects up to TraceCount traces in each window of Sample, which end within MaxNanos.
type callsTask struct {
	Sample     sampleSelection `cbor:"1,keyasint"`
	TraceCount int             `cbor:"2,keyasint"`
	MaxNanos   int64           `cbor:"3,keyasint"`
}

// traceSelection is a result of callgraph.SelectTraces.
type traceSelection struct {
	IDs   []string
	Times model.TimeRange
}

// selectCallTraces returns the traces of each window of task. They stay cached after the far larger sample is evicted.
func (r reader) selectCallTraces(ctx context.Context, task callsTask) (selections [2]traceSelection, _ error) {
	encodedSelections, err := r.reduceSample(ctx, task.Sample, task, func(sample *callgraph.Sample) any {
		var selections [2]traceSelection
		for index, spans := range [...][]*callgraph.Span{sample.Baseline, sample.Current} {
			isDistant := func(span *callgraph.Span) bool {
				return time.Duration(span.EndNanos-spans[0].EndNanos).Abs() > time.Duration(task.MaxNanos/2)
			}
			selection := &selections[index]
			selection.IDs, selection.Times = callgraph.SelectTraces(slices.DeleteFunc(slices.Clone(spans), isDistant), task.TraceCount)
		}
		return selections
	})
	if err == nil {
		err = wire.Unmarshal(encodedSelections, &selections)
	}
	return selections, err
}

// findCalls returns the calls in the whole traces of each window of task.
func (r reader) findCalls(ctx context.Context, task callsTask) (cbor.RawMessage, error) {
	selections, err := r.selectCallTraces(ctx, task)
	if err != nil {
		return nil, err
	}
	var calls [2]cbor.RawMessage
	err = admission.ForEach(ctx, len(calls), len(calls), func(ctx context.Context, index int) error {
		traceIDs, times := selections[index].IDs, selections[index].Times
		rows, err := r.identifyRows(ctx, model.Traces, nil, times)
		if err != nil {
			return err
		}
		key := readKey{xxh3.Hash128(wire.Marshal([]any{traceIDs, times})), [2]rowsID{rows}}
		calls[index], err = r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
			blocks, err := r.scanSpans(ctx, times, []query.Filter{report.FilterIn("trace_id", traceIDs)})
			return (&callgraph.Sample{Current: callgraph.JoinSpans(blocks, times)}).ListCalls(), err
		})
		return err
	})
	return wire.Marshal(calls), err
}
