package dispatch

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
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

const (
	// unitBytes is the memory of a Unit with its copies in the tasks of a read.
	unitBytes = 256
	// MaxUnitBytes adds Unit.Archived, which the tasks encode too.
	MaxUnitBytes = unitBytes + 2*catalog.EntryBytes
	// maxUnreservedBytes lets a read with a short plan wait for memory without holding any.
	maxUnreservedBytes = 256 << 10
)

// Plan has the units that hold the selected rows of Times.
type Plan struct {
	Units []Unit
	// RemainingTimes are those of the selector that its Limit has excluded, and Times the others.
	Times, RemainingTimes model.TimeRange

	layout        catalog.Layout
	memory        *admission.Account
	releaseLayout func()
}

// Release ends the reservations of PlanHeldUnits.
func (p *Plan) Release() {
	if p.memory != nil {
		p.memory.Close()
		p.releaseLayout()
	}
}

// PlanHeldUnits is PlanUnits, but reserves the memory of the plan, and keeps its files for a read of any duration. The
// caller must call Release, also after an error.
func (d *Dispatcher) PlanHeldUnits(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (Plan, error) {
	plan, err := d.PlanUnits(ctx, epoch, selector)
	if len(plan.Units) == 0 {
		return plan, err
	}
	sizeBytes := int64(len(plan.Units)) * unitBytes
	for index := range plan.Units {
		if plan.Units[index].Archived != nil {
			sizeBytes += MaxUnitBytes - unitBytes
		}
	}
	plan.memory, plan.releaseLayout = admission.NewAccount(ctx), d.HoldLayout(plan.layout)
	if sizeBytes <= maxUnreservedBytes {
		return plan, nil
	}
	return plan, plan.memory.Reserve(sizeBytes)
}

// HoldLayout keeps the files of layout, and its epoch open to new plans, until release is called.
func (d *Dispatcher) HoldLayout(layout catalog.Layout) (release func()) {
	if holder, canHold := d.options.Catalog.(LayoutHolder); canHold {
		return holder.HoldLayout(layout)
	}
	return func() {}
}

// PlanUnits returns the units that hold the selected rows of epoch.
func (d *Dispatcher) PlanUnits(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (Plan, error) {
	if selector.Times.IsEmpty() {
		return Plan{Times: selector.Times}, nil
	}
	plan, err := d.options.Catalog.BuildPlan(ctx, epoch, selector)
	if err != nil {
		return Plan{}, err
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
	return Plan{Units: units, Times: plan.GetTimes(&selector), RemainingTimes: plan.RemainingTimes, layout: plan.Layout}, nil
}
