package investigate

import (
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/rpc"
)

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
	Metric string `cbor:"7,keyasint,omitempty"`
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

// runOnOwners runs the step once on each owner of the services of task, and returns the elements in no particular order.
func (s remoteStep[Element]) runOnOwners(ctx context.Context, r reader, task servicesTask) ([]Element, error) {
	task.Tenant, task.Snapshot = r.snapshot.Tenant, r.snapshot.ID
	if len(task.Services)+len(task.Partitions) == 0 {
		task.Partitions = rollup.ListPartitions()
	}
	if r.Transport == nil || r.snapshot.ID == "" {
		return s.run(r, ctx, task)
	}
	return s.dispatchTask(ctx, r, task, true)
}

// dispatchTask sends the part of a failed node to its standbys if canUseStandby, and otherwise runs it locally. An
// overloaded node has not failed: a node without its rollups would only add load.
func (s remoteStep[Element]) dispatchTask(
	ctx context.Context, r reader, task servicesTask, canUseStandby bool,
) ([]Element, error) {
	nodes, tasks := r.divideTask(task)
	elements := make([][]Element, len(nodes))
	err := admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) (err error) {
		node, task := nodes[index], tasks[nodes[index]]
		if node == (model.Peer{}) || node.ID == r.Transport.Self().ID {
			elements[index], err = s.run(r, ctx, task)
			return err
		}
		elements[index], err = rpc.Invoke[servicesTask, []Element](ctx, r.Transport, node, rpc.Bulk, s.method, task)
		if err == nil || ctx.Err() != nil || model.HasCode(err, model.CodeRateLimited) {
			return err
		}
		if canUseStandby && model.AsError(err).Code == model.CodeUnavailable {
			r.Rollups.ReportFailure(node.ID)
			elements[index], err = s.dispatchTask(ctx, r, task, false)
		} else {
			elements[index], err = s.run(r, ctx, task)
		}
		return err
	})
	return slices.Concat(elements...), err
}

func (r reader) divideTask(task servicesTask) (nodes []model.Peer, tasks map[model.Peer]servicesTask) {
	tasks = map[model.Peer]servicesTask{}
	addPart := func(node model.Peer, services []string, partitions []rollup.Partition) {
		part := task
		part.Services = slices.Concat(tasks[node].Services, services)
		part.Partitions = partitions
		tasks[node] = part
	}
	for index, node := range r.Rollups.FindOwners(task.Tenant, task.Services) {
		addPart(node, task.Services[index:index+1], nil)
	}
	if len(task.Partitions) > 0 {
		for _, share := range r.Rollups.ListShares() {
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
