package investigate

import (
	"context"
	"encoding/json"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

// ownedRead reduces raw rows to a small result on the owner of a service. All investigations of an incident thus share
// the cached rows of one node, whichever nodes coordinate them. Any node computes the same result.
type ownedRead[Task, Result any] struct {
	method string // Ends in a version, which changes with the types or the statistics.
	// run returns an encoded Result.
	run func(r reader, ctx context.Context, task Task) (cbor.RawMessage, error)
}

var (
	traceRead    = ownedRead[traceTask, traceResult]{"investigate.trace.1", reader.traceSample}
	contrastRead = ownedRead[contrastTask, attribution.Contrast]{"investigate.contrast.1", reader.contrastSample}
	queueRead    = ownedRead[queueTask, [2][]localize.Delivery]{"investigate.queue.1", reader.joinDeliveries}
	queryRead    = ownedRead[[]json.RawMessage, [][]query.Row]{"investigate.queries.1", reader.executeQueries}
)

type ownedRequest[Task any] struct {
	Tenant   string `cbor:"1,keyasint"`
	Snapshot string `cbor:"2,keyasint"`
	Task     Task   `cbor:"3,keyasint"`
}

func (o ownedRead[Task, Result]) register(e *Engine) {
	handle := func(ctx context.Context, request ownedRequest[Task]) (_ cbor.RawMessage, err error) {
		defer admission.RecoverPanic(&err)
		snapshot, err := e.ResolveSnapshot(ctx, request.Tenant, request.Snapshot)
		if err != nil {
			return nil, err
		}
		encoded, err := o.run(reader{e, snapshot}, ctx, request.Task)
		if model.HasCode(err, model.CodeUnavailable) {
			// The caller must not take unreadable rows for a failure of this node.
			return nil, model.Errorf(model.CodeMoved, "method=%s: %v", o.method, err)
		}
		return encoded, err
	}
	rpc.Register(e.Transport, o.method, handle)
}

// runOnOwner runs task on the owner of service, also on the standby if that fails or stalls, and lastly on this node.
func (o ownedRead[Task, Result]) runOnOwner(
	ctx context.Context, r reader, service string, task Task,
) (decoded Result, err error) {
	request := ownedRequest[Task]{r.snapshot.Tenant, r.snapshot.ID, task}
	var encoded cbor.RawMessage
	if r.Transport != nil && r.snapshot.ID != "" {
		encoded, err = o.callReplicas(ctx, r, service, request)
	}
	if encoded == nil && !model.HasCode(err, model.CodeRateLimited) {
		encoded, err = o.run(r, ctx, task)
	}
	if err == nil {
		err = wire.Unmarshal(encoded, &decoded)
	}
	return decoded, err
}

// callReplicas returns nil without an error if this node is the replica that should run request.
func (o ownedRead[Task, Result]) callReplicas(
	ctx context.Context, r reader, service string, request ownedRequest[Task],
) (cbor.RawMessage, error) {
	owner := r.Rollups.FindOwners(request.Tenant, []string{service})[0]
	options := admission.HedgeOptions{
		AttemptCount: 2, Delay: time.Second, IsCPUBound: true, // The standby has to read the rows again.
		IsFinal: func(err error) bool { return model.AsError(err).Code != model.CodeUnavailable },
	}
	return admission.Hedge(ctx, options, func(ctx context.Context, attempt admission.Attempt) (cbor.RawMessage, error) {
		node := owner
		if attempt.Index > 0 {
			node = r.Rollups.FindOwners(request.Tenant, []string{service}, owner.ID)[0]
		}
		if r.isLocal(node) {
			return nil, nil
		}
		return invokeReplica[cbor.RawMessage](ctx, r, node, o.method, request)
	})
}

// readKey identifies a read and the exact rows that it covers, so that no cached value is ever stale.
type readKey struct {
	request xxh3.Uint128
	rows    [2]query.RowsID // One for each window.
}

// getEncodedResult returns the encoding of the result of compute, which it shares with all callers of the same key.
func (e *Engine) getEncodedResult(
	ctx context.Context, key readKey, compute func(context.Context) (any, error),
) (cbor.RawMessage, error) {
	return e.results.GetOrCompute(ctx, key, func(ctx context.Context) (encoded cbor.RawMessage, _ int64, _ error) {
		result, err := compute(ctx)
		if err == nil {
			encoded = wire.Marshal(result)
		}
		return encoded, int64(cap(encoded)), err
	})
}

// ClearCaches empties the cache of samples and query results.
func (e *Engine) ClearCaches() {
	e.samples.Clear()
	e.results.Clear()
}
