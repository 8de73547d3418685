// Package dispatch divides the rows of a snapshot into units, and runs a task for them on the nodes that hold them.
package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

// Any node can read an object, but after maxNodesPerAttempt failures the object store is the likely cause.
const maxNodesPerAttempt = 3

// Transport is the part of rpc.Transport that queries use.
type Transport interface {
	Self() model.Peer
	GetAvoidanceList() *avoidance.List
	Call(ctx context.Context, to model.Peer, lane rpc.Lane, method string, request []byte) ([]byte, error)
	Handle(method string, handler rpc.Handler)
}

// Options configures a Dispatcher. Every field is required.
type Options struct {
	Transport    Transport
	Catalog      Catalog
	HedgeDelay   time.Duration // The wait before a slow node's task is also sent to another copy.
	RetryTimeout time.Duration // How long a task that fails on every copy is retried.
	Retries      prometheus.Counter
}

// Dispatcher is safe for concurrent use.
type Dispatcher struct {
	options      Options
	placement    *placement
	probeLimiter rate.Sometimes
	latencies    admission.UsualLatencies // Of the tasks of investigations.
}

// NewDispatcher returns a Dispatcher.
func NewDispatcher(options Options) *Dispatcher {
	return &Dispatcher{
		options: options, placement: newPlacement(options.Catalog, options.Transport.GetAvoidanceList()),
		probeLimiter: rate.Sometimes{Interval: probeInterval},
	}
}

// RunFunc executes a task on this node, and returns its payload followed by its statistics.
type RunFunc func(ctx context.Context, work *Task) ([]byte, error)

// fanOut is the state of one Dispatch call.
type fanOut struct {
	*Dispatcher
	runLocal RunFunc
	// outageReportedAt is the time of the first error that passes objstore.IsOutage.
	outageReportedAt *atomic.Pointer[time.Time]
}

// Dispatch runs work on the nodes that hold its units. Each unit belongs to exactly one of the responses.
// After a failure of every copy, it retries until Options.RetryTimeout or objstore.OutageDelay has passed, and once
// more if a probe has found a node that reaches the object store.
func (d *Dispatcher) Dispatch(ctx context.Context, work Task, runLocal RunFunc) (responses []Response, err error) {
	f, startTime := fanOut{d, runLocal, new(atomic.Pointer[time.Time])}, time.Now()
	err = admission.Retry(ctx, d.options.RetryTimeout, func() (canRetry bool, err error) {
		responses, err = f.callNodes(ctx, work, nil)
		hasWaitedForOutage := objstore.IsOutage(err) && time.Since(startTime) >= objstore.OutageDelay
		return err != nil && shouldTryAgain(ctx, err) && !hasWaitedForOutage, err
	})
	// An outage can begin long after the task. A node reports it after half of the delay, and the rest passes here.
	if reportedAt := f.outageReportedAt.Load(); reportedAt != nil && objstore.IsOutage(err) && shouldTryAgain(ctx, err) {
		if remaining := objstore.OutageDelay/2 - time.Since(*reportedAt); remaining > 0 {
			err = admission.Retry(ctx, remaining, func() (canRetry bool, err error) {
				responses, err = f.callNodes(ctx, work, nil)
				return objstore.IsOutage(err) && shouldTryAgain(ctx, err), err
			})
		}
	}
	if objstore.IsOutage(err) && shouldTryAgain(ctx, err) && d.placement.hasNodeWithAccess() {
		responses, err = f.callNodes(ctx, work, nil)
	}
	if err != nil && shouldTryAgain(ctx, err) {
		return nil, fmt.Errorf("%s: %w", unreadableMarker, err)
	}
	return responses, err
}

// unreadableMarker identifies the errors of IsUnreadable, also in the response of another node.
const unreadableMarker = "some rows cannot be read from any copy"

// IsUnreadable reports whether err is that of a Dispatch, on any node, that has used up its copies and its retries.
// Each layer that repeated the work elsewhere would add that time to the wait of the client.
func IsUnreadable(err error) bool {
	return err != nil && model.AsError(err).IsRetryable() && strings.Contains(err.Error(), unreadableMarker)
}

// shouldTryAnotherNode is false for a refusal under overload, which another attempt would make worse.
func shouldTryAnotherNode(ctx context.Context, err error) bool {
	apiError := model.AsError(err)
	return ctx.Err() == nil && (apiError.Code == model.CodeNotFound || apiError.IsRetryable()) &&
		apiError.Code != model.CodeRateLimited
}

// shouldTryAgain is also false once the object store has refused every node that was tried.
func shouldTryAgain(ctx context.Context, err error) bool {
	return shouldTryAnotherNode(ctx, err) && !model.HasCode(err, model.CodeMisconfigured)
}

// callNodes sends each unit to its best node that is not in excludedNodes.
func (f fanOut) callNodes(ctx context.Context, work Task, excludedNodes []model.NodeID) ([]Response, error) {
	if len(work.Units) == 0 {
		return nil, nil
	}
	if len(excludedNodes) >= maxNodesPerAttempt {
		return nil, model.Errorf(model.CodeUnavailable, "node_count=%d could not read %s", len(excludedNodes),
			&work.Units[0])
	}
	candidates := f.placement.listCandidates(excludedNodes)
	unitsByNode := map[model.Peer][]Unit{}
	for index := range work.Units {
		u := &work.Units[index]
		node, exists := f.placement.chooseNode(u, candidates)
		if !exists {
			return nil, model.Errorf(model.CodeUnavailable, "no reachable node has a copy of %s", u)
		}
		unitsByNode[node] = append(unitsByNode[node], *u)
	}
	nodes, responses := slices.Collect(maps.Keys(unitsByNode)), make([][]Response, len(unitsByNode))
	responseMemory := admission.NewAccount(ctx) // Of the responses that wait for the slowest node.
	defer responseMemory.Close()
	var stragglers *admission.StragglerDetector
	if admission.IsInteractive(ctx) && len(excludedNodes) == 0 {
		usual := f.latencies.Get(strconv.Itoa(int(work.Kind)), len(work.Units) > len(nodes))
		stragglers = admission.NewStragglerDetector(len(nodes), usual)
	}
	err := admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) (err error) {
		share := work
		share.Units = unitsByNode[nodes[index]]
		responses[index], err = f.callWithFailover(ctx, nodes[index], share, excludedNodes, stragglers)
		if stragglers != nil {
			stragglers.RecordFinish()
		}
		for _, response := range responses[index] {
			err = cmp.Or(err, responseMemory.Reserve(int64(len(response.Payload))))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(responses...), nil
}

// callWithFailover calls node and, if that fails or is slow, the other copies. It returns the responses of one of them.
// With stragglers, it reads the other copies of files after a tenth of the delay if the call is late.
func (f fanOut) callWithFailover(
	ctx context.Context, node model.Peer, work Task, excludedNodes []model.NodeID, stragglers *admission.StragglerDetector,
) ([]Response, error) {
	var errs [2]error // Of node and of the others.
	// The second node that waits in vain for an object is the last. Each further one would wait as long.
	isSecondColdRead, startTime := len(excludedNodes) > 0 && slices.ContainsFunc(work.Units, f.isCold), time.Now()
	options := admission.HedgeOptions{
		AttemptCount: len(errs), Delay: f.getHedgeDelay(&work), IsCPUBound: true,
		ShouldHedge: func() bool { return !isSecondColdRead },
		IsFinal: func(err error) bool {
			return !shouldTryAnotherNode(ctx, err) ||
				(isSecondColdRead && time.Since(startTime) > 2*f.options.HedgeDelay) ||
				(isSecondColdRead && objstore.IsOutage(err) && time.Since(startTime) > objstore.OutageDelay/2) ||
				(model.HasCode(err, model.CodeMisconfigured) && !f.hasOtherNode(node.ID, excludedNodes))
		},
	}
	if stragglers != nil && !slices.ContainsFunc(work.Units, f.needsItsNode) {
		const earlyDelayDivisor = 10
		options.Delay /= earlyDelayDivisor
		options.ShouldHedge = func() bool { return stragglers.IsLate() || time.Since(startTime) >= f.options.HedgeDelay }
	}
	call := func(ctx context.Context, attempt admission.Attempt) (responses []Response, err error) {
		defer func() { errs[attempt.Index] = err }()
		if attempt.Index > 0 {
			GetStatistics(ctx).Add(CounterRetries, 1)
			f.options.Retries.Inc()
			return f.callNodes(ctx, work, append(slices.Clip(excludedNodes), node.ID))
		}
		responses, err = f.callNode(ctx, node, work)
		if objstore.IsOutage(err) {
			f.outageReportedAt.CompareAndSwap(nil, new(time.Now()))
			f.placement.reportOutage(node.ID)
			f.probeNodes(work.Units)
		}
		// An outage of the object store must not move all other work away from the nodes that report it.
		if err != nil && shouldTryAgain(ctx, err) && !slices.ContainsFunc(work.Units, f.isCold) {
			f.placement.avoided.Avoid(node.ID, avoidance.Failing, avoidance.DefaultDuration)
		}
		return responses, err
	}
	responses, err := admission.Hedge(ctx, options, call)
	if err != nil && shouldTryAgain(ctx, err) {
		return nil, model.Errorf(model.CodeUnavailable, "node=%s: %v", node.Address, joinErrors(errs))
	}
	return responses, err
}

func joinErrors(errs [2]error) error {
	if errs[1] == nil {
		return errs[0]
	}
	return fmt.Errorf("%w; %w", errs[0], errs[1])
}

// hasOtherNode reports whether an object that node has failed to read can be read by another in this attempt.
func (f fanOut) hasOtherNode(node model.NodeID, excludedNodes []model.NodeID) bool {
	return len(excludedNodes)+1 < maxNodesPerAttempt &&
		len(f.placement.listCandidates(append(slices.Clip(excludedNodes), node))) > 0
}

func (f fanOut) isCold(u Unit) bool {
	entry := u.FindEntry(f.options.Catalog.State())
	return entry != nil && f.options.Catalog.State().IsReadFromObject(entry)
}

// needsItsNode reports whether no other node can read u about as fast: it is a log range, cold, or has one copy.
func (f fanOut) needsItsNode(u Unit) bool {
	entry := u.FindEntry(f.options.Catalog.State())
	return u.Part == 0 || entry == nil || len(entry.Locations) < 2 || f.isCold(u)
}

// getHedgeDelay is longer for log ranges: they need no disk, and a follower has to decode the whole range first.
// So it is for objects, whose client hedges each request: only a stalled node is left to avoid.
func (f fanOut) getHedgeDelay(work *Task) time.Duration {
	const longDelayFactor = 4
	if slices.ContainsFunc(work.Units, func(u Unit) bool { return u.Part == 0 || f.isCold(u) }) {
		return longDelayFactor * f.options.HedgeDelay
	}
	return f.options.HedgeDelay
}

func (f fanOut) callNode(ctx context.Context, node model.Peer, work Task) ([]Response, error) {
	var data []byte
	var err error
	if transport := f.options.Transport; node.ID == transport.Self().ID {
		data, err = f.runLocal(ctx, &work)
	} else {
		data, err = transport.Call(ctx, node, rpc.Bulk, TaskMethod, wire.Marshal(&work))
	}
	if err != nil {
		return nil, err
	}
	payload, err := GetStatistics(ctx).MergeTrailer(data)
	return []Response{{work.Units, payload}}, err
}
