package investigate

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/rpc"
)

// stragglerDelay is the least time after which the part of one node is repeated on its standbys.
const stragglerDelay = 150 * time.Millisecond

// servicesTask selects the rollups of several services.
type servicesTask struct {
	Tenant   string `cbor:"1,keyasint"`
	Snapshot string `cbor:"2,keyasint"`
	// Services, or else all services of Partitions, are read. A task with neither selects the whole tenant.
	Services   []string           `cbor:"3,keyasint,omitempty"`
	Partitions []rollup.Partition `cbor:"4,keyasint,omitempty"`
	Layout     cellLayout         `cbor:"5,keyasint"`
	// Progress has the services whose signals are incomplete.
	Progress map[string]detect.Progress `cbor:"6,keyasint,omitempty"`
	// Metric is that of the request's NamedSymptom.
	Metric string                   `cbor:"7,keyasint,omitempty"`
	Stops  map[string]instanceStops `cbor:"30,keyasint,omitempty"` // For the stopStep.
	// Omitted has the tables that the detailStep need not read for a service.
	Omitted map[string]summary.Tables `cbor:"20,keyasint,omitempty"`
}

// remoteStep is a step that runs on the nodes that own the rollups of its services. Any node computes the same result.
type remoteStep[Element any] struct {
	method string // Ends in a version, which changes with the types or the statistics.
	run    func(r reader, ctx context.Context, task servicesTask) ([]Element, error)
}

var (
	healthStep   = remoteStep[*detect.Findings]{"investigate.health.1", reader.examineHealth}
	detailStep   = remoteStep[*detect.Findings]{"investigate.details.1", reader.examineDetails}
	overviewStep = remoteStep[ServiceOverview]{"investigate.overview.2", reader.computeOverviews}
)

func (s remoteStep[Element]) register(e *Engine) {
	rpc.Register(e.Transport, s.method, func(ctx context.Context, task servicesTask) (_ []Element, err error) {
		defer admission.RecoverPanic(&err)
		snapshot, err := e.ResolveSnapshot(ctx, task.Tenant, task.Snapshot)
		if err != nil {
			return nil, err
		}
		return s.run(reader{e, snapshot}, ctx, task)
	})
}

// runOnOwners runs the step once on each owner of the services of task, and returns the elements in no particular
// order.
func (s remoteStep[Element]) runOnOwners(ctx context.Context, r reader, task servicesTask) ([]Element, error) {
	task.Tenant, task.Snapshot = r.snapshot.Tenant, r.snapshot.ID
	if len(task.Services)+len(task.Partitions) == 0 {
		task.Partitions = rollup.ListPartitions()
	}
	if r.Transport == nil || r.snapshot.ID == "" {
		return s.run(r, ctx, task)
	}
	return s.dispatchTask(ctx, r, task)
}

// dispatchTask runs each part of task on its owner. It also sends the part of an owner that fails or is a straggler to
// the standbys, which are spread over all other nodes.
func (s remoteStep[Element]) dispatchTask(ctx context.Context, r reader, task servicesTask) ([]Element, error) {
	nodes, tasks := r.divideTask(task)
	elements := make([][]Element, len(nodes))
	var finishedCount atomic.Int64
	options := admission.HedgeOptions{
		AttemptCount: 2, Delay: stragglerDelay,
		// While many parts are pending, the standbys are as busy as the owner.
		ShouldHedge: func() bool { return int(finishedCount.Load()) >= len(nodes)*3/4 },
		IsFinal:     func(err error) bool { return model.HasCode(err, model.CodeRateLimited) },
	}
	err := admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) (err error) {
		defer finishedCount.Add(1)
		node, task := nodes[index], tasks[nodes[index]]
		runAttempt := func(ctx context.Context, attempt admission.Attempt) ([]Element, error) {
			if attempt.Index == 0 {
				return s.runOnNode(ctx, r, node, task)
			}
			return s.runOnStandbys(ctx, r, node, task)
		}
		elements[index], err = admission.Hedge(ctx, options, runAttempt)
		if err != nil && ctx.Err() == nil && !options.IsFinal(err) {
			elements[index], err = s.run(r, ctx, task) // Any node can derive the rollups from rows.
		}
		return err
	})
	return slices.Concat(elements...), err
}

func (s remoteStep[Element]) runOnStandbys(
	ctx context.Context, r reader, owner model.Peer, task servicesTask,
) ([]Element, error) {
	nodes, tasks := r.divideTask(task, owner.ID)
	elements := make([][]Element, len(nodes))
	err := admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) (err error) {
		elements[index], err = s.runOnNode(ctx, r, nodes[index], tasks[nodes[index]])
		return err
	})
	return slices.Concat(elements...), err
}

func (s remoteStep[Element]) runOnNode(
	ctx context.Context, r reader, node model.Peer, task servicesTask,
) ([]Element, error) {
	if r.isLocal(node) {
		return s.run(r, ctx, task)
	}
	return invokeReplica[[]Element](ctx, r, node, s.method, task)
}

// isLocal reports whether node is this one, or stands for a partition without an owner.
func (r reader) isLocal(node model.Peer) bool {
	return node == (model.Peer{}) || node.ID == r.Transport.Self().ID
}

// invokeReplica is rpc.Invoke, and makes this node avoid an unreachable one for a few seconds.
func invokeReplica[Response, Request any](
	ctx context.Context, r reader, node model.Peer, method string, request Request,
) (Response, error) {
	response, err := rpc.Invoke[Request, Response](ctx, r.Transport, node, rpc.Bulk, method, request)
	if err != nil && ctx.Err() == nil && model.AsError(err).Code == model.CodeUnavailable {
		r.Rollups.ReportFailure(node.ID)
	}
	return response, err
}

func (r reader) divideTask(
	task servicesTask, avoided ...model.NodeID,
) (nodes []model.Peer, tasks map[model.Peer]servicesTask) {
	tasks = map[model.Peer]servicesTask{}
	addPart := func(node model.Peer, services []string, partitions []rollup.Partition) {
		part := task
		part.Services = slices.Concat(tasks[node].Services, services)
		part.Partitions = partitions
		tasks[node] = part
	}
	for index, node := range r.Rollups.FindOwners(task.Tenant, task.Services, avoided...) {
		addPart(node, task.Services[index:index+1], nil)
	}
	if len(task.Partitions) > 0 {
		for _, share := range r.Rollups.ListShares(avoided...) {
			partitions := slices.DeleteFunc(slices.Clone(share.Partitions), func(partition rollup.Partition) bool {
				_, isSelected := slices.BinarySearch(task.Partitions, partition)
				return !isSelected
			})
			if len(partitions) > 0 {
				addPart(share.Node, nil, partitions)
			}
		}
	}
	return slices.Collect(maps.Keys(tasks)), tasks
}
