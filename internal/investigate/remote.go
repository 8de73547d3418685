package investigate

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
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
	Services []string
	Windows  windows
	// StepNanos is the resolution of an overview, whose range is Windows.Current.
	StepNanos int64
}

var (
	screenStep   = remoteStep[servicesTask, [][]byte]{"investigate.screen.2", reader.screenServices}
	explainStep  = remoteStep[explainTask, explanation]{"investigate.explain.1", reader.explainAnomaly}
	overviewStep = remoteStep[servicesTask, []ServiceOverview]{"investigate.overview.1", reader.computeOverviews}
)

func (s remoteStep[Task, Outcome]) register(e *Engine) {
	rpc.Register(e.transport, s.method, func(ctx context.Context, request remoteRequest[Task]) (outcome Outcome, err error) {
		defer query.RecoverPanic(&err)
		snapshot, err := e.resolveSnapshot(ctx, request.Tenant, request.Snapshot)
		if err != nil {
			return outcome, err
		}
		return s.run(reader{e, snapshot}, ctx, request.Task)
	})
}

// runOn runs the step on node, or locally if that fails.
func (s remoteStep[Task, Outcome]) runOn(ctx context.Context, r reader, node model.Peer, task Task) (Outcome, error) {
	if r.transport != nil && node.ID != r.transport.Self().ID && r.snapshot.ID != "" {
		request := remoteRequest[Task]{r.snapshot.Tenant, r.snapshot.ID, task}
		outcome, err := rpc.Invoke[remoteRequest[Task], Outcome](ctx, r.transport, node, rpc.Bulk, s.method, request)
		if err == nil || ctx.Err() != nil {
			return outcome, err
		}
		if model.AsError(err).Code == model.CodeUnavailable {
			r.queries.ReportFailure(node.ID)
		}
	}
	return s.run(r, ctx, task)
}

func (r reader) getHomeNode(service string) model.Peer {
	return r.queries.FindHomeNodes(r.snapshot.Tenant, []string{service})[0]
}

// runOnHomeNodes runs step once on each home node of task.Services, and returns one element for each service, in order.
func runOnHomeNodes[Element any](ctx context.Context, r reader, step remoteStep[servicesTask, []Element], task servicesTask) ([]Element, error) {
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
		outcome, err := step.runOn(ctx, r, nodes[index], nodeTask)
		for offset, element := range outcome {
			elements[positions[nodes[index]][offset]] = element
		}
		return err
	})
}
