package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

// coordinator is the state of one request on the node that received it.
type coordinator struct {
	engine  *Engine
	tenant  string
	epoch   *catalog.Epoch
	program *program
	memory  *admission.Account
}

func (e *Engine) newCoordinator(ctx context.Context, snapshot catalog.Snapshot, compiled *program) *coordinator {
	if e.options.Transport == nil {
		snapshot.Epoch = memoryEpoch
	}
	return &coordinator{
		engine: e, tenant: snapshot.Tenant, epoch: snapshot.Epoch, program: compiled, memory: admission.NewAccount(ctx),
	}
}

// response is the result of a task for some of its units.
type response struct {
	units   []unit
	payload []byte
}

// dispatch runs work on the nodes that hold its units. Each unit belongs to exactly one of the responses.
// After a failure of every copy, it retries until Options.RetryTimeout has passed.
func (c *coordinator) dispatch(ctx context.Context, work task) (responses []response, err error) {
	work.Tenant = c.tenant
	work.Shape, work.program = c.program.encoded, c.program
	err = admission.Retry(ctx, c.engine.options.RetryTimeout, func() (canRetry bool, err error) {
		responses, err = c.callNodes(ctx, work, nil)
		return err != nil && shouldTryAgain(ctx, err) && c.engine.options.Transport != nil, err
	})
	for _, received := range responses {
		err = cmp.Or(err, c.memory.Reserve(int64(len(received.payload))))
	}
	return responses, err
}

// shouldTryAgain is false for a refusal under overload, which another attempt would make worse, and for one by
// the object store, which every node would get.
func shouldTryAgain(ctx context.Context, err error) bool {
	classified := model.AsError(err)
	return ctx.Err() == nil && (classified.Code == model.CodeNotFound || classified.IsRetryable()) &&
		classified.Code != model.CodeRateLimited && classified.Code != model.CodeMisconfigured
}

// callNodes sends each unit to its best node that is not in excluded.
func (c *coordinator) callNodes(ctx context.Context, work task, excluded []model.NodeID) ([]response, error) {
	if len(work.Units) == 0 {
		return nil, nil
	}
	if c.engine.options.Transport == nil {
		return c.callNode(ctx, model.Peer{}, work)
	}
	// Any node can read an object, but after this many failures the object store is the likely cause.
	const maxNodesPerAttempt = 3
	if len(excluded) >= maxNodesPerAttempt {
		return nil, model.Errorf(model.CodeUnavailable, "node_count=%d could not read %s", len(excluded), &work.Units[0])
	}
	candidates := c.engine.placement.listCandidates(excluded)
	unitsByNode := map[model.Peer][]unit{}
	for index := range work.Units {
		u := &work.Units[index]
		node, found := c.engine.placement.chooseNode(u, candidates)
		if !found {
			return nil, model.Errorf(model.CodeUnavailable, "no reachable node has a copy of %s", u)
		}
		unitsByNode[node] = append(unitsByNode[node], *u)
	}
	nodes, responses := slices.Collect(maps.Keys(unitsByNode)), make([][]response, len(unitsByNode))
	err := admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) (err error) {
		share := work
		share.Units = unitsByNode[nodes[index]]
		responses[index], err = c.callWithFailover(ctx, nodes[index], share, excluded)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(responses...), nil
}

func (u *unit) String() string {
	if u.Part != 0 {
		return fmt.Sprintf("part=%d", u.Part)
	}
	return fmt.Sprintf("shard=%d entries=(%d, %d]", u.Log.Shard, u.Log.After, u.Log.Through)
}

// callWithFailover calls node and, if that fails or is slow, the other copies. It returns the responses of one of them.
func (c *coordinator) callWithFailover(
	ctx context.Context, node model.Peer, work task, excluded []model.NodeID,
) ([]response, error) {
	var errs [2]error // Of node and of the others.
	options := admission.HedgeOptions{
		AttemptCount: len(errs), Delay: c.getHedgeDelay(&work), IsCPUBound: true,
		IsFinal: func(err error) bool { return !shouldTryAgain(ctx, err) },
	}
	call := func(ctx context.Context, attempt admission.Attempt) (responses []response, err error) {
		defer func() { errs[attempt.Index] = err }()
		if attempt.Index > 0 {
			GetStatistics(ctx).add(CounterRetries, 1)
			c.engine.metrics.retries.Inc()
			return c.callNodes(ctx, work, append(slices.Clip(excluded), node.ID))
		}
		responses, err = c.callNode(ctx, node, work)
		// An outage of the object store must not move all other work away from the nodes that report it.
		isArchived := func(u unit) bool { return u.Archived != nil }
		if err != nil && shouldTryAgain(ctx, err) && !slices.ContainsFunc(work.Units, isArchived) {
			c.engine.placement.reportFailure(node.ID)
		}
		return responses, err
	}
	responses, err := admission.Hedge(ctx, options, call)
	if err != nil && shouldTryAgain(ctx, err) {
		return nil, model.Errorf(model.CodeUnavailable, "node=%s: %v; %v", node.Address, errs[0], errs[1])
	}
	return responses, err
}

// getHedgeDelay is longer for log ranges: they need no disk, and a follower has to decode the whole range first.
// So it is for objects, whose client hedges each request: only a stalled node is left to avoid.
func (c *coordinator) getHedgeDelay(work *task) time.Duration {
	const longDelayFactor = 4
	state := c.engine.options.Catalog.State()
	if slices.ContainsFunc(work.Units, func(u unit) bool {
		entry := u.findEntry(state)
		return u.Part == 0 || entry != nil && entry.GetTier() == model.Cold
	}) {
		return longDelayFactor * c.engine.options.HedgeDelay
	}
	return c.engine.options.HedgeDelay
}

func (c *coordinator) callNode(ctx context.Context, node model.Peer, work task) ([]response, error) {
	var encoded []byte
	var err error
	if transport := c.engine.options.Transport; transport == nil || node.ID == transport.Self().ID {
		encoded, err = c.engine.runTask(ctx, &work)
	} else {
		encoded, err = transport.Call(ctx, node, rpc.Bulk, taskMethod, wire.Marshal(&work))
	}
	if err != nil {
		return nil, err
	}
	payload, err := GetStatistics(ctx).mergeTrailer(encoded)
	return []response{{work.Units, payload}}, err
}
