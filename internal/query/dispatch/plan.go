package dispatch

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Catalog is the part of control.Client that queries use.
type Catalog interface {
	BuildPlan(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (catalog.Plan, error)
	State() *catalog.State
	Sync(ctx context.Context) error
}

// LayoutHolder is a Catalog that deletes parts.
type LayoutHolder interface {
	HoldLayout(catalog.Layout) (release func())
}

// PlanHeldUnits returns the units that hold the selected rows of the snapshot, and keeps their files for a read of any
// duration. The caller must call release, also after an error.
func (d *Dispatcher) PlanHeldUnits(
	ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector,
) (units []Unit, release func(), err error) {
	units, layout, err := d.PlanLayout(ctx, epoch, selector)
	if len(units) > 0 {
		return units, d.HoldLayout(layout), nil
	}
	return units, func() {}, err
}

// HoldLayout keeps the files of layout, and its epoch open to new plans, until release is called.
func (d *Dispatcher) HoldLayout(layout catalog.Layout) (release func()) {
	if holder, canHold := d.options.Catalog.(LayoutHolder); canHold {
		return holder.HoldLayout(layout)
	}
	return func() {}
}

func (d *Dispatcher) PlanLayout(
	ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector,
) ([]Unit, catalog.Layout, error) {
	if selector.Times.IsEmpty() {
		return nil, catalog.Layout{}, nil
	}
	plan, err := d.options.Catalog.BuildPlan(ctx, epoch, selector)
	if err != nil {
		return nil, catalog.Layout{}, err
	}
	state := d.options.Catalog.State()
	units := make([]Unit, 0, len(plan.Parts)+len(plan.LogRanges))
	for _, logRange := range plan.LogRanges {
		units = append(units, Unit{Log: logRange,
			Times: model.TimeRange{Start: epoch.OldestUnflushed[logRange.Shard], End: math.MaxInt64}})
	}
	for _, plannedPart := range plan.Parts {
		unit := Unit{Part: plannedPart.ID}
		for _, segment := range plannedPart.Segments {
			if segment.Tenant == selector.Tenant &&
				(len(selector.Signals) == 0 || slices.Contains(selector.Signals, segment.Signal)) {
				unit.Times = unit.Times.Union(segment.Times)
			}
		}
		if plannedPart.IsPartial && plannedPart.Kind == catalog.Flushed {
			unit.Log = plannedPart.Log
			unit.Log.Through = epoch.Cuts.GetIndex(plannedPart.Log.Shard)
		} else if plannedPart.IsPartial {
			unit.LastEpoch = epoch.Number
		}
		// Any cold part can move to a manifest file while the query runs.
		if plannedPart.GetTier() == model.Cold || state.GetPart(plannedPart.ID) == nil {
			unit.Archived = plannedPart.Part
		}
		units = append(units, unit)
	}
	return units, plan.Layout, nil
}
