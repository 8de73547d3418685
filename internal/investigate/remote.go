package investigate

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/rpc"
)

// stragglerDelay is the least time after which the part of one node is repeated on its standbys. A host that withholds a
// processor does so for about as long.
const stragglerDelay = 20 * time.Millisecond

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
	// Metric and Change are those of the request's NamedSymptom.
	Change metrics.NamedChange   `cbor:"40,keyasint,omitzero"`
	Metric string                `cbor:"7,keyasint,omitempty"`
	Stops  map[string][]stopTask `cbor:"30,keyasint,omitempty"` // For the stopStep.
	// Queries has the encoded requests of each service, for the evidenceStep.
	Queries map[string][]json.RawMessage `cbor:"31,keyasint,omitempty"`
	// Omitted has the tables that the detailStep need not read for a service.
	Omitted map[string]summary.Tables `cbor:"20,keyasint,omitempty"`
	// MinEvidence is what the scope needs of one symptom.
	MinEvidence float64 `cbor:"22,keyasint,omitempty"`
	// ObservedFromNanos is the time from which the scope has records, or zero if that is unknown.
	ObservedFromNanos int64 `cbor:"23,keyasint,omitempty"`
	// HasOperations makes the healthStep read the operations too, which tell probes from other requests.
	HasOperations bool `cbor:"24,keyasint,omitempty"`
	// OmitsDetails makes the screenStep read only summary.Health.
	OmitsDetails bool `cbor:"25,keyasint,omitempty"`
	// IsOngoing is the bounds.Options.IsOngoing of the boundsStep.
	IsOngoing bool `cbor:"27,keyasint,omitempty"`
	// ListsAllRegressions makes the suspectStep return also the services with a sign, and those whose totals reach
	// MinEvidence, but whose symptoms reach only the threshold of one service.
	ListsAllRegressions bool `cbor:"28,keyasint,omitempty"`
	// isReadOnce keeps the cells from displacing others in the cache of the rollups.
	isReadOnce bool
	// Argument is the task of an ownedRead.
	Argument cbor.RawMessage `cbor:"21,keyasint,omitempty"`
}

// remoteStep is a step that runs on the nodes that own the rollups of its services. Any node computes the same result.
type remoteStep[Element any] struct {
	method string // Ends in a version, which changes with the types or the statistics.
	run    func(r reader, ctx context.Context, task servicesTask) ([]Element, error)
}

var (
	healthStep = remoteStep[*detect.Findings]{"investigate.health.3", reader.examineHealth}
	detailStep = findingsStep{remoteStep[[]byte]{"investigate.details.4",
		examination{"details", reader.examineDetails}.loadFindings}}
	overviewStep = remoteStep[ServiceOverview]{"investigate.overview.3", reader.computeOverviews}
)

func (s remoteStep[Element]) register(e *Engine) {
	rpc.Register(e.Transport, s.method, func(ctx context.Context, task servicesTask) ([]Element, error) {
		snapshot, err := e.ResolveSnapshot(ctx, task.Tenant, task.Snapshot)
		if err := cmp.Or(err, snapshot.CheckRules(catalog.ReadInvestigation)); err != nil {
			return nil, err
		}
		return s.runAsReplica(ctx, reader{e, snapshot}, task)
	})
}

// runAsReplica keeps the caller from taking unreadable rows for a failure of this node.
func (s remoteStep[Element]) runAsReplica(ctx context.Context, r reader, task servicesTask) ([]Element, error) {
	elements, err := s.run(r, ctx, task)
	if model.HasCode(err, model.CodeUnavailable) {
		return nil, model.Errorf(model.CodeMoved, "method=%s: %v", s.method, err)
	}
	return elements, err
}

// runOnOwners runs the step once on each owner of the services of task, and returns the elements in no particular
// order.
func (s remoteStep[Element]) runOnOwners(ctx context.Context, r reader, task servicesTask) ([]Element, error) {
	if len(task.Services)+len(task.Partitions) == 0 {
		task.Partitions = rollup.ListPartitions()
	}
	return readOnce(ctx, func(ctx context.Context) ([]Element, error) {
		return s.dispatchTask(ctx, r, task, stragglerDelay)
	}, s.method, task)
}

// dispatchTask runs each part of task on its owner. It also sends the part of an owner that is unreachable or a
// straggler to the standbys, which are spread over all other nodes, and lastly runs it on this node.
func (s remoteStep[Element]) dispatchTask(
	ctx context.Context, r reader, task servicesTask, hedgeDelay time.Duration,
) ([]Element, error) {
	if r.Transport == nil || r.snapshot.ID == "" {
		return s.run(r, ctx, task)
	}
	task.Tenant, task.Snapshot = r.snapshot.Tenant, r.snapshot.ID
	parts := r.divideTask(task)
	elements := make([][]Element, len(parts))
	stragglers := admission.NewStragglerDetector(len(parts), r.getUsualLatency(s.method, &task))
	err := admission.ForEach(ctx, len(parts), len(parts), func(ctx context.Context, index int) (err error) {
		defer stragglers.RecordFinish()
		var hasStandbys cache.Lazy[bool]
		options := admission.HedgeOptions{
			AttemptCount: 2, Delay: hedgeDelay, IsCPUBound: true,
			IsFinal: func(err error) bool { return !isUnreachable(err) },
			ShouldHedge: func() bool {
				return stragglers.IsLate() && hasStandbys.Get(func() bool { return r.hasStandbys(parts[index]) })
			},
		}
		runAttempt := func(ctx context.Context, attempt admission.Attempt) ([]Element, error) {
			if attempt.Index == 0 {
				return s.runPart(ctx, r, parts[index])
			}
			return s.runOnStandbys(ctx, r, parts[index])
		}
		elements[index], err = admission.Hedge(ctx, options, runAttempt)
		if err != nil && ctx.Err() == nil && !model.HasCode(err, model.CodeRateLimited) && !query.IsUnreadable(err) {
			elements[index], err = s.run(r, ctx, parts[index].servicesTask) // Any node can derive rollups from rows.
		}
		return err
	})
	return slices.Concat(elements...), err
}

// getUsualLatency returns that of the calls of method that are like task. One with a Metric scans rows on all nodes.
// Compared with reads of rollups it would always be late, and its hedge would repeat that scan.
func (e *Engine) getUsualLatency(method string, task *servicesTask) *admission.UsualLatency {
	if task.Metric != "" {
		method += "/metric"
	}
	return e.stepLatencies.Get(method, len(task.Partitions) > 0 || len(task.Services) > smallScopeSize)
}

// hasStandbys reports whether other nodes can run all of part. While a zone is down, most partitions have one replica.
func (r reader) hasStandbys(part *taskPart) bool {
	return !slices.ContainsFunc(r.divideTask(part.servicesTask, part.node.ID), func(other *taskPart) bool {
		return other.node == part.node
	})
}

func (s remoteStep[Element]) runOnStandbys(ctx context.Context, r reader, part *taskPart) ([]Element, error) {
	parts := r.divideTask(part.servicesTask, part.node.ID)
	elements := make([][]Element, len(parts))
	err := admission.ForEach(ctx, len(parts), len(parts), func(ctx context.Context, index int) (err error) {
		elements[index], err = s.runPart(ctx, r, parts[index])
		return err
	})
	return slices.Concat(elements...), err
}

// runPart runs part on its node, and makes this node avoid an unreachable one for a few seconds.
func (s remoteStep[Element]) runPart(ctx context.Context, r reader, part *taskPart) ([]Element, error) {
	if part.node == (model.Peer{}) || part.node.ID == r.Transport.Self().ID {
		return s.runAsReplica(ctx, r, part.servicesTask)
	}
	elements, err := rpc.Invoke[servicesTask, []Element](
		ctx, r.Transport, part.node, rpc.Bulk, s.method, part.servicesTask)
	if err != nil && ctx.Err() == nil && isUnreachable(err) {
		r.Transport.GetAvoidanceList().Avoid(part.node.ID, avoidance.Unreachable, avoidance.DefaultDuration)
	}
	return elements, err
}

func isUnreachable(err error) bool { return model.AsError(err).Code == model.CodeUnavailable }

// taskPart is the services or partitions of a task that one node reads.
type taskPart struct {
	servicesTask
	node model.Peer // Zero if they have no owner.
}

func (r reader) divideTask(task servicesTask, avoidedNodeIDs ...model.NodeID) (parts []*taskPart) {
	partsByNode := map[model.NodeID]*taskPart{}
	getPart := func(node model.Peer) *taskPart {
		if partsByNode[node.ID] == nil {
			part := &taskPart{task, node}
			part.Services, part.Partitions = nil, nil
			parts, partsByNode[node.ID] = append(parts, part), part
		}
		return partsByNode[node.ID]
	}
	for index, node := range r.Rollups.FindPartitionOwners(task.Partitions, avoidedNodeIDs...) {
		part := getPart(node)
		part.Partitions = append(part.Partitions, task.Partitions[index])
	}
	for index, node := range r.Rollups.FindOwners(task.Tenant, task.Services, avoidedNodeIDs...) {
		part := getPart(node)
		part.Services = append(part.Services, task.Services[index])
	}
	for _, part := range parts {
		part.Progress, part.Omitted = selectKeys(task.Progress, part.Services), selectKeys(task.Omitted, part.Services)
		part.Stops, part.Queries = selectKeys(task.Stops, part.Services), selectKeys(task.Queries, part.Services)
	}
	return parts
}

// selectKeys returns the entries of values that have one of keys.
func selectKeys[Value any](values map[string]Value, keys []string) map[string]Value {
	if len(values) == 0 {
		return nil
	}
	selectedValues := map[string]Value{}
	for _, key := range keys {
		if value, exists := values[key]; exists {
			selectedValues[key] = value
		}
	}
	return selectedValues
}
