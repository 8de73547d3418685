package investigate

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// remoteStep is a step that runs on the home node of a service, where its summaries and results are cached.
// Any node computes the same result.
type remoteStep[Task, Outcome any] struct {
	method string // Ends in a version, which changes with the types or the statistics.
	run    func(r reader, ctx context.Context, task Task) (Outcome, error)
}

type remoteRequest[Task any] struct {
	Tenant, Snapshot string
	Task             Task
}

// servicesTask is the task of a step for several services of one home node.
type servicesTask struct {
	Services  []string
	Windows   windows
	FleetSize fleetSize
	// StepNanos is the resolution of an overview, whose range is Windows.Current.
	StepNanos int64
}

var (
	screenStep   = remoteStep[servicesTask, [][]byte]{"investigate.screen.4", reader.screenServices}
	explainStep  = remoteStep[explainTask, explanation]{"investigate.explain.1", reader.explainAnomaly}
	overviewStep = remoteStep[servicesTask, []ServiceOverview]{"investigate.overview.1", reader.computeOverviews}
)

func (s remoteStep[Task, Outcome]) register(e *Engine) {
	rpc.Register(e.transport, s.method, func(ctx context.Context, request remoteRequest[Task]) (outcome Outcome, err error) {
		defer admission.RecoverPanic(&err)
		snapshot, err := e.resolveSnapshot(ctx, request.Tenant, request.Snapshot)
		if err != nil {
			return outcome, err
		}
		return s.run(reader{e, snapshot}, ctx, request.Task)
	})
}

// invoke runs the step on node. It also reports whether another node might succeed after an error. That is not so
// under overload, which the empty caches of another node would worsen.
func (s remoteStep[Task, Outcome]) invoke(ctx context.Context, r reader, node model.Peer, task Task) (outcome Outcome, canFailOver bool, err error) {
	if r.transport == nil || node.ID == r.transport.Self().ID || r.snapshot.ID == "" {
		outcome, err = s.run(r, ctx, task)
		return outcome, false, err
	}
	request := remoteRequest[Task]{r.snapshot.Tenant, r.snapshot.ID, task}
	outcome, err = rpc.Invoke[remoteRequest[Task], Outcome](ctx, r.transport, node, rpc.Bulk, s.method, request)
	if err == nil || ctx.Err() != nil || model.HasCode(err, model.CodeRateLimited) {
		return outcome, false, err
	}
	if model.AsError(err).Code == model.CodeUnavailable {
		r.queries.ReportFailure(node.ID)
	}
	return outcome, true, err
}

// runOn runs the step on node, or locally if that fails.
func (s remoteStep[Task, Outcome]) runOn(ctx context.Context, r reader, node model.Peer, task Task) (Outcome, error) {
	outcome, canFailOver, err := s.invoke(ctx, r, node, task)
	if canFailOver {
		return s.run(r, ctx, task)
	}
	return outcome, err
}

func (r reader) getHomeNode(service string) model.Peer {
	return r.queries.FindHomeNodes(r.snapshot.Tenant, []string{service})[0]
}

// runOnHomeNodes runs step once on each home node of task.Services, and returns one element for each service, in order.
func runOnHomeNodes[Element any](ctx context.Context, r reader, step remoteStep[servicesTask, []Element], task servicesTask) ([]Element, error) {
	const failoverCount = 2
	return dispatchServices(ctx, r, step, task, failoverCount)
}

// dispatchServices sends the services of a failed node to their next home nodes, where all coordinators share the results.
// After failoverCount failures it runs them locally.
func dispatchServices[Element any](
	ctx context.Context, r reader, step remoteStep[servicesTask, []Element], task servicesTask, failoverCount int,
) ([]Element, error) {
	var nodes []model.Peer
	positions := map[model.Peer][]int{}
	for position, node := range r.queries.FindHomeNodes(r.snapshot.Tenant, task.Services) {
		if positions[node] == nil {
			nodes = append(nodes, node)
		}
		positions[node] = append(positions[node], position)
	}
	elements := make([]Element, len(task.Services))
	return elements, runConcurrently(ctx, len(nodes), func(ctx context.Context, index int) error {
		nodeTask := task
		nodeTask.Services = nil
		for _, position := range positions[nodes[index]] {
			nodeTask.Services = append(nodeTask.Services, task.Services[position])
		}
		outcome, canFailOver, err := step.invoke(ctx, r, nodes[index], nodeTask)
		if canFailOver && failoverCount > 0 {
			outcome, err = dispatchServices(ctx, r, step, nodeTask, failoverCount-1)
		} else if canFailOver {
			outcome, err = step.run(r, ctx, nodeTask)
		}
		for offset, element := range outcome {
			elements[positions[nodes[index]][offset]] = element
		}
		return err
	})
}
