package dispatch

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// PlanAddedUnits returns the units that hold the selected rows of epoch that earlierEpoch lacks: the log entries
// between their cuts. Merged parts have no log indexes, so it returns CodeGone if a flushed part is already deleted.
func (d *Dispatcher) PlanAddedUnits(
	ctx context.Context, earlierEpoch, epoch *catalog.Epoch, selector catalog.Selector,
) (units []Unit, err error) {
	if earlierEpoch.Number < epoch.RecoveryEpoch {
		return nil, model.Errorf(model.CodeGone, "epoch=%d predates a recovery", earlierEpoch.Number)
	}
	// Only the log ranges are needed, which do not depend on the start. Older parts can be in manifest files.
	logSelector := selector
	logSelector.Times.Start = selector.Times.End - 1
	plan, err := d.options.Catalog.BuildPlan(ctx, epoch, logSelector)
	if err != nil {
		return nil, err
	}
	state := d.options.Catalog.State()
	for index, cut := range epoch.Cuts {
		shard := model.ShardID(index)
		added := model.LogRange{Shard: shard, After: earlierEpoch.Cuts.GetIndex(shard), Through: cut}
		flushedIndex := min(state.GetShard(shard).FlushedIndex, cut)
		if position := slices.IndexFunc(plan.LogRanges, func(logRange model.LogRange) bool {
			return logRange.Shard == shard
		}); position >= 0 && added.After < cut {
			flushedIndex = plan.LogRanges[position].After
			units = append(units, Unit{
				Log:   model.LogRange{Shard: shard, After: max(added.After, flushedIndex), Through: cut},
				Times: model.TimeRange{Start: epoch.OldestUnflushed[shard], End: math.MaxInt64},
			})
		}
		for ; added.After < flushedIndex; added.After = added.Through {
			entry := state.FindCoveragePart(shard, added.After)
			if entry == nil {
				return nil, model.Errorf(model.CodeGone, "the entries of shard=%d after index=%d are merged",
					shard, added.After)
			}
			if added.Through = min(entry.Log.Through, cut); selector.Matches(entry) {
				units = append(units, Unit{Part: entry.ID, Log: added, Times: entry.Times})
			}
		}
	}
	return units, nil
}
