package query

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

// RowsID identifies the stored rows that a request reads. A request has the same result under all snapshots of one
// cluster version that give it the same RowsID.
type RowsID struct {
	tenant string
	units  dispatch.UnitsHash
}

// rowsIDKey caches a RowsID, because a plan examines every part of the same hour.
type rowsIDKey struct {
	tenant   string
	epoch    model.EpochNumber
	signal   model.Signal
	services xxh3.Uint128
	times    model.TimeRange
}

// IdentifyRows returns the RowsID of requests for signal in times that select only rows of the sorted services, or any
// if there are none. It calls no other node.
func (e *Engine) IdentifyRows(
	ctx context.Context, snapshot catalog.Snapshot, signal model.Signal, services []string, times model.TimeRange,
) (RowsID, error) {
	c := e.newCoordinator(ctx, snapshot, &scan.Program{Shape: scan.Shape{Signal: signal}, Services: services})
	defer c.memory.Close()
	const keyBytes = 64
	key := rowsIDKey{c.tenant, c.epoch.Number, signal, xxh3.Hash128(wire.Marshal(services)), times}
	return e.rowsIDs.GetOrCompute(ctx, key, func(ctx context.Context) (RowsID, int64, error) {
		plan, err := e.dispatcher.PlanUnits(ctx, c.epoch, c.program.BuildSelector(c.tenant, times))
		return RowsID{c.tenant, dispatch.HashUnits(plan.Units)}, keyBytes, err
	})
}

// ListServices returns the sorted services to which the filter of r restricts it, or nil if it can select any.
func (r *Request) ListServices() ([]string, error) {
	conditions, err := convertFilters(slices.DeleteFunc(slices.Clone(r.Filter), func(filter Filter) bool {
		return filter.Field != kernel.FieldService
	}))
	if err != nil {
		return nil, err
	}
	return scan.ListServices(r.Signal, conditions)
}
