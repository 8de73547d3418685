package query

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

// coordinator is the state of one request on the node that received it.
type coordinator struct {
	engine  *Engine
	tenant  string
	epoch   *catalog.Epoch
	program *scan.Program
	memory  *admission.Account
	// afterEpoch is ScanRequest.AfterEpoch.
	afterEpoch *catalog.Epoch
	// distinctSpans, unless it is nil, replaces the rows of the epoch.
	distinctSpans []*block.Block
	hasReplicas   bool // For the Result.
}

func (e *Engine) newCoordinator(ctx context.Context, snapshot catalog.Snapshot, program *scan.Program) *coordinator {
	return &coordinator{
		engine: e, tenant: snapshot.Tenant, epoch: snapshot.Epoch, program: program, memory: admission.NewAccount(ctx),
	}
}

// dispatch is Dispatcher.Dispatch for the tenant and program of the request, whose memory the responses count against.
func (c *coordinator) dispatch(ctx context.Context, work dispatch.Task) ([]dispatch.Response, error) {
	work.Tenant, work.Shape = c.tenant, c.program.Encoded
	release, err := c.program.ReserveMemory(ctx)
	defer release()
	if err != nil {
		return nil, err
	}
	responses, err := c.engine.dispatcher.Dispatch(ctx, work,
		func(ctx context.Context, work *dispatch.Task) ([]byte, error) {
			return c.engine.executor.RunTask(ctx, work, c.program)
		})
	for _, response := range responses {
		err = cmp.Or(err, c.memory.Reserve(int64(len(response.Payload))))
	}
	return responses, err
}

// resultKey identifies the result of a task by the exact rows that it reads.
type resultKey struct {
	kind        dispatch.Kind
	tenant      string
	computation xxh3.Uint128 // Of the shape, the ranges and the page.
	units       dispatch.UnitsHash
}

// getResult caches what compute derives from work. All callers with one work.Kind have the same Value.
func getResult[Value any](
	ctx context.Context, c *coordinator, work *dispatch.Task, compute func(context.Context) (Value, int64, error),
) (Value, error) {
	computation := xxh3.Hash128(append(wire.Marshal([]any{work.Ranges, work.Page}), c.program.Encoded...))
	key := resultKey{work.Kind, c.tenant, computation, dispatch.HashUnits(work.Units)}
	cachedValue, err := c.engine.results.GetOrCompute(ctx, key, func(ctx context.Context) (any, int64, error) {
		return compute(ctx)
	})
	value, _ := cachedValue.(Value)
	return value, err
}
