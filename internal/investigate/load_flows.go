package investigate

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// Load is followed through maxFlowDepth calls, and at each to the maxFlowCallers busiest callers.
const maxFlowDepth, maxFlowCallers = 16, 32

var flowStep = remoteStep[[]*detect.Flow]{"investigate.flows.1", reader.findFlows}

// findFlows returns the flows of each service of task, whose Argument is the reference of detect.FindFlows.
func (r reader) findFlows(ctx context.Context, task servicesTask) ([][]*detect.Flow, error) {
	var reference changepoint.Shift
	if err := wire.Unmarshal(task.Argument, &reference); err != nil {
		return nil, err
	}
	timeline := task.Layout.buildTimeline()
	return mapRollups(ctx, r, task, summary.Health|summary.Operations, func(rollups *summary.Summary) []*detect.Flow {
		return detect.FindFlows(detect.Input{Timeline: timeline, Summary: rollups, GetMetricTraffic: func() changepoint.Series {
			return metrics.FindTraffic(timeline, rollups)
		}}, &reference)
	})
}

// callersTask selects the services of the tenant that call Callee in Grid.
type callersTask struct {
	Callee string       `cbor:"1,keyasint"`
	Grid   summary.Grid `cbor:"2,keyasint"`
}

var tenantCallersRead = ownedRead[callersTask, []string]{"investigate.tenant_callers.1", reader.findTenantCallers}

func (r reader) findTenantCallers(ctx context.Context, task callersTask) (cbor.RawMessage, error) {
	return r.getEncodedResult(ctx, readKey{request: r.hashWithEpoch(task)}, func(ctx context.Context) (any, error) {
		callers, err := r.listCallers(ctx, task.Grid, func(peer summary.Peer) bool { return isPeerOf(peer, task.Callee) })
		return selectBusiest(callers), err
	})
}

func isPeerOf(peer summary.Peer, callee string) bool {
	return peer.Name == callee || semconv.MatchService(peer.Name, peer.Kind, func(name string) bool { return name == callee }) != ""
}

// selectBusiest returns the names of up to maxFlowCallers of services.
func selectBusiest(services []*detect.Findings) (names []string) {
	slices.SortFunc(services, func(left, right *detect.Findings) int {
		return cmp.Or(cmp.Compare(right.Rates[model.Traces], left.Rates[model.Traces]), cmp.Compare(left.Service, right.Service))
	})
	for _, service := range services[:min(len(services), maxFlowCallers)] {
		names = append(names, service.Service)
	}
	return names
}

// flowTracer follows the requests that reach a component during its symptom upstream, in the rollups.
type flowTracer struct {
	*screenStage
	symptom *detect.Symptom
	flows   map[string][]*detect.Flow // By service, once they have been read.
}

// readFlows adds the flows of services. Those of a service without spans are the rises of its request metrics.
func (t *flowTracer) readFlows(ctx context.Context, services ...string) error {
	reference := t.symptom.Shift
	if reference.BaselineCells.IsEmpty() {
		reference.BaselineCells = changepoint.Interval{End: reference.Cells.First}
	}
	task := servicesTask{Layout: t.layout, Argument: wire.Marshal(&reference)}
	for _, name := range services {
		if _, isRead := t.flows[name]; isRead {
			continue
		}
		t.flows[name] = nil
		service := t.scope.Services[name]
		if service == nil || service.Rates[model.Traces] > 0 {
			task.Services = append(task.Services, name)
		}
		for _, surge := range cmp.Or(service, &detect.Findings{}).Observations {
			if surge.Signal == model.Metrics && localize.Coincide(&surge, t.symptom) {
				t.flows[name] = append(t.flows[name], &detect.Flow{
					Symptom: surge, IsSurge: true, UsualRate: surge.Baseline, AddedWork: surge.Current - surge.Baseline,
				})
			}
		}
	}
	if len(task.Services) == 0 {
		return nil
	}
	results, err := flowStep.runOnOwners(ctx, t.reader, task)
	for _, flow := range slices.Concat(results...) {
		t.flows[flow.Service] = append(t.flows[flow.Service], flow)
	}
	return err
}

// getRequests returns the flow of the requests of service, which is empty if it records none.
func (t *flowTracer) getRequests(service string) *detect.Flow {
	if flows := t.flows[service]; len(flows) > 0 && !flows[0].IsOutbound {
		return flows[0]
	}
	return &detect.Flow{}
}

// listInflows returns the flows of callers to callee. For a caller that records no such call, it returns its requests.
func (t *flowTracer) listInflows(callee string, callers []string) (inflows []*detect.Flow) {
	isConsumer := cmp.Or(t.scope.Services[callee], &detect.Findings{}).IsConsumer
	for _, caller := range callers {
		calls := slices.DeleteFunc(slices.Clone(t.flows[caller]), func(flow *detect.Flow) bool {
			return !flow.IsOutbound || !isPeerOf(flow.Target, callee) && t.scope.ResolvePeer(flow.Target) != callee &&
				(!isConsumer || !isBroker(flow.Target))
		})
		if inflows = append(inflows, calls...); len(calls) == 0 {
			inflows = append(inflows, t.getRequests(caller))
		}
	}
	return inflows
}

// selectCallers returns the busiest of the known callers of callee.
func (t *flowTracer) selectCallers(callee string) []string {
	var known []*detect.Findings
	for _, name := range t.scope.Graph.ListCallers(callee) {
		known = append(known, cmp.Or(t.scope.Services[name], &detect.Findings{Service: name}))
	}
	return selectBusiest(known)
}

// findInflow returns the surge that brings the most added requests to callee, or nil, and the usual rate of all calls.
// The scope has only what its root calls, so the other callers of the tenant are read if it has no such surge.
func (t *flowTracer) findInflow(ctx context.Context, callee string) (_ *detect.Flow, usualRate float64, _ error) {
	callers := t.selectCallers(callee)
	if err := t.readFlows(ctx, callers...); err != nil {
		return nil, 0, err
	}
	requests := t.getRequests(callee)
	inflow, usualRate := selectInflow(t.listInflows(callee, callers), requests)
	if inflow != nil && !inflow.CanBeRetries || t.isFleetWide || !requests.IsSurge && requests.UsualRate > 0 {
		return inflow, usualRate, nil
	}
	end := model.FloorTime(t.scope.Timeline.GetTimes(t.symptom.Cells).End-1, minute)
	others, err := tenantCallersRead.runOnOwner(ctx, t.reader, tenantCallersRead.method, // One node reads the calls of all services.
		callersTask{callee, summary.NewGrid(model.TimeRange{Start: end - minute, End: end + minute}, minute)})
	if err := cmp.Or(err, t.readFlows(ctx, others...)); err != nil {
		return nil, 0, err
	}
	others = slices.DeleteFunc(others, func(name string) bool { return name == callee || slices.Contains(callers, name) })
	inflow, usualRate = selectInflow(t.listInflows(callee, append(callers, others...)), requests)
	return inflow, usualRate, nil
}

func selectInflow(inflows []*detect.Flow, requests *detect.Flow) (best *detect.Flow, usualRate float64) {
	const minShare = 0.3 // Of the added requests of the callee.
	for _, flow := range inflows {
		usualRate += flow.UsualRate
		isMinor := requests.IsSurge && flow.IsOutbound && flow.GetAddedRate() < minShare*requests.GetAddedRate()
		isRefuted := !requests.IsSurge && requests.UsualRate > 0 && !flow.IsOutbound
		if flow.IsSurge && !isMinor && !isRefuted && (best == nil || best.CanBeRetries && !flow.CanBeRetries ||
			best.CanBeRetries == flow.CanBeRetries && flow.AddedWork > best.AddedWork) {
			best = flow
		}
	}
	return best, usualRate
}

// traceFlows returns the attribution.Load.Flows and Growth of component, whose degraded operations have degradedNames.
func (t *flowTracer) traceFlows(
	ctx context.Context, component string, degradedNames []string,
) (flows []*detect.Flow, growth float64, _ error) {
	if t.scope.Services[component] != nil {
		if err := t.readFlows(ctx, append(t.selectCallers(component), component)...); err != nil {
			return nil, 0, err
		}
	}
	for visited := []string{component}; len(visited) <= maxFlowDepth; {
		service := visited[len(visited)-1]
		inflow, usualRate, err := t.findInflow(ctx, service)
		if err != nil {
			return nil, 0, err
		}
		requests := t.getRequests(service)
		for _, flow := range [...]*detect.Flow{requests, inflow} {
			if flow == nil || !flow.IsSurge || slices.Contains(flows, flow) {
				continue
			}
			if flows = append(flows, flow); service == component {
				growth = max(growth, flow.AddedWork/cmp.Or(requests.UsualRate, usualRate, flow.AddedWork))
			}
		}
		if inflow == nil || slices.Contains(visited, inflow.Service) {
			break
		}
		// The caller's own requests account for its calls if they give at least half of the logarithm of the rise.
		const minZ = 3 // Their time is given, so less evidence suffices.
		own := t.getRequests(inflow.Service)
		if !own.IsSurge && own.Z < minZ || own.GetRatio() < math.Sqrt(inflow.GetRatio()) {
			break
		} else if !own.IsSurge {
			own.IsSurge, own.CanBeRetries = true, inflow.CanBeRetries
		}
		visited = append(visited, inflow.Service)
	}
	if len(flows) == 1 && !flows[0].IsOutbound && (flows[0].Service == component && t.symptom.Kind == detect.Lag ||
		flows[0].Baseline == 0 && slices.Contains(degradedNames, flows[0].Name) && len(degradedNames) == 1) {
		// A consumer's own rate is not that of its producers, and nothing shows that fewer new requests are healthy.
		return nil, 0, nil
	}
	flows = trimRetries(flows)
	slices.Reverse(flows)
	return flows, growth, nil
}

// trimRetries removes the retries at the upstream end of flows, which start at the component: those follow its overload.
// If all can be retries, it keeps them up to the first caller.
func trimRetries(flows []*detect.Flow) []*detect.Flow {
	end := len(flows)
	if end == 0 || !flows[end-1].IsOutbound {
		return flows
	}
	for end > 1 && flows[end-1].CanBeRetries {
		end--
	}
	for !flows[end-1].IsOutbound {
		end++
	}
	return flows[:end]
}
