package investigate

import (
	"context"
	"encoding/json"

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

// runOnOwner runs task on the owner of service. If that fails, it tries the standby, and then this node.
func (o ownedRead[Task, Result]) runOnOwner(
	ctx context.Context, r reader, service string, task Task,
) (decoded Result, _ error) {
	const maxAttemptCount = 2
	request := ownedRequest[Task]{r.snapshot.Tenant, r.snapshot.ID, task}
	for attempt := 0; attempt < maxAttemptCount && r.Transport != nil && r.snapshot.ID != ""; attempt++ {
		node := r.Rollups.FindOwners(request.Tenant, []string{service})[0]
		if node == (model.Peer{}) || node.ID == r.Transport.Self().ID {
			break
		}
		result, err := rpc.Invoke[ownedRequest[Task], Result](ctx, r.Transport, node, rpc.Bulk, o.method, request)
		if err == nil || ctx.Err() != nil || model.HasCode(err, model.CodeRateLimited) {
			return result, err
		}
		if model.AsError(err).Code != model.CodeUnavailable {
			break
		}
		r.Rollups.ReportFailure(node.ID)
	}
	encoded, err := o.run(r, ctx, task)
	if err == nil {
		err = wire.Unmarshal(encoded, &decoded)
	}
	return decoded, err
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
