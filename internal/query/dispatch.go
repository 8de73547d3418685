package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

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
	program *program // Nil for summaries and service listings.
	memory  *memoryAccount
}

func (e *Engine) newCoordinator(snapshot catalog.Snapshot, compiled *program) *coordinator {
	if e.options.Transport == nil {
		snapshot.Epoch = memoryEpoch
	}
	return &coordinator{engine: e, tenant: snapshot.Tenant, epoch: snapshot.Epoch, program: compiled, memory: e.memory.newAccount()}
}

// response is the result of a task for some of its units.
type response struct {
	units   []unit
	payload []byte
}

// dispatch runs work on the nodes that hold its units. Each unit belongs to exactly one of the responses.
// It retries until Options.RetryTimeout has passed since the first failure of every copy.
func (c *coordinator) dispatch(ctx context.Context, work task) ([]response, error) {
	const initialBackoff, maxBackoff = 20 * time.Millisecond, 500 * time.Millisecond
	work.Tenant = c.tenant
	if c.program != nil {
		work.Shape, work.program = c.program.encoded, c.program
	}
	var deadline time.Time
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		responses, err := c.callNodes(ctx, work, nil)
		if err == nil {
			for _, received := range responses {
				err = cmp.Or(err, c.memory.reserve(int64(len(received.payload))))
			}
			return responses, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(c.engine.options.RetryTimeout)
		}
		if !shouldTryAgain(ctx, err) || c.engine.options.Transport == nil || time.Now().After(deadline) {
			return nil, err
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// shouldTryAgain is false for a refusal under overload, which another attempt would make worse.
func shouldTryAgain(ctx context.Context, err error) bool {
	classified := model.AsError(err)
	return ctx.Err() == nil && (classified.Code == model.CodeNotFound || classified.IsRetryable()) && classified.Code != model.CodeRateLimited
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
	var mutex sync.Mutex
	var responses []response
	group, ctx := errgroup.WithContext(ctx)
	for node, units := range unitsByNode {
		share := work
		share.Units = units
		group.Go(func() error {
			received, err := c.callWithFailover(ctx, node, share, excluded)
			mutex.Lock()
			defer mutex.Unlock()
			responses = append(responses, received...)
			return err
		})
	}
	err := group.Wait()
	return responses, err
}

func (u *unit) String() string {
	if u.Part != 0 {
		return fmt.Sprintf("part=%d", u.Part)
	}
	return fmt.Sprintf("shard=%d entries=(%d, %d]", u.Log.Shard, u.Log.After, u.Log.Through)
}

// callWithFailover calls node and, if that fails or is slow, the other copies. It returns the responses of one of the two.
func (c *coordinator) callWithFailover(ctx context.Context, node model.Peer, work task, excluded []model.NodeID) ([]response, error) {
	callOthers := func(ctx context.Context) ([]response, error) {
		GetStatistics(ctx).add(CounterRetries, 1)
		c.engine.metrics.retries.Inc()
		return c.callNodes(ctx, work, append(slices.Clip(excluded), node.ID))
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedgeResponses []response
	var hedgeErr error
	isHedgeSent := make(chan bool, 1) // Receives once the hedge has ended or is declined.
	hedgeTimer := time.AfterFunc(c.getHedgeDelay(&work), func() {
		if !c.engine.tryAcquireHedgeSlot() {
			isHedgeSent <- false
			return
		}
		hedgeResponses, hedgeErr = callOthers(callContext)
		<-c.engine.hedgeSlots
		if isHedgeSent <- true; hedgeErr == nil {
			cancel()
		}
	})
	responses, err := c.callNode(callContext, node, work)
	hasTimerFired := !hedgeTimer.Stop()
	if err == nil || !shouldTryAgain(ctx, err) {
		return responses, err
	}
	// An outage of the object store must not move all other work away from the nodes that report it.
	if callContext.Err() == nil && !slices.ContainsFunc(work.Units, func(u unit) bool { return u.Archived != nil }) {
		c.engine.placement.reportFailure(node.ID)
	}
	var othersErr error
	if hasTimerFired && <-isHedgeSent {
		responses, othersErr = hedgeResponses, hedgeErr
	} else {
		responses, othersErr = callOthers(ctx)
	}
	if othersErr != nil && shouldTryAgain(ctx, othersErr) {
		return nil, model.Errorf(model.CodeUnavailable, "node=%s: %v; %v", node.Address, err, othersErr)
	}
	return responses, othersErr
}

// tryAcquireHedgeSlot fails on signs of overload, which a hedge would increase: local waiters, or many slow tasks.
func (e *Engine) tryAcquireHedgeSlot() bool {
	if e.scheduler.hasWaiters() {
		return false
	}
	select {
	case e.hedgeSlots <- struct{}{}:
		return true
	default:
		return false
	}
}

// getHedgeDelay is longer for log ranges: they need no disk, and a follower has to decode the whole range first.
// So it is for the summaries of many services, which take seconds even on a healthy node.
func (c *coordinator) getHedgeDelay(work *task) time.Duration {
	const longDelayFactor, minLargePieceCount = 4, 1000
	if len(work.Services)*len(work.Units) >= minLargePieceCount || slices.ContainsFunc(work.Units, func(u unit) bool { return u.Part == 0 }) {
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
		if err == nil && work.isCompressed() {
			encoded, err = s2.Decode(nil, encoded)
		}
	}
	if err != nil {
		return nil, err
	}
	payload, err := GetStatistics(ctx).mergeTrailer(encoded)
	return []response{{work.Units, payload}}, err
}
