package rollup

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// laterRowsLifetime is well below catalog.RecentEpochLifetime, for which a replica knows its own changes.
const laterRowsLifetime = 30 * time.Second

// laterRows is the times of the cells that the epochs after a position, up to throughEpoch, can have changed.
type laterRows struct {
	throughEpoch model.EpochNumber
	added        map[string]segment.TimeSet // By tenant.
	discarded    segment.TimeSet            // By a recovery.
}

func (l *laterRows) getTimes(tenant string) segment.TimeSet {
	return l.added[tenant].Union(l.discarded)
}

// laterRowsCache asks the shard leaders once for many positions. The zero value is empty.
type laterRowsCache struct {
	mutex     sync.Mutex
	fetchedAt time.Time
	epoch     model.EpochNumber // Of unflushed.
	unflushed []model.Segment
	results   map[model.EpochNumber]*laterRows
}

func (c *laterRowsCache) findAfter(ctx context.Context, set *replicaSet, previous *position) (*laterRows, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := set.options.Catalog.State()
	if time.Since(c.fetchedAt) > laterRowsLifetime {
		epoch := state.GetNewestEpoch()
		unflushed, err := set.fetchUnflushedExtents(ctx, new(position), epoch)
		if err != nil {
			return nil, err
		}
		c.fetchedAt, c.epoch, c.unflushed, c.results = time.Now(), epoch.Number, unflushed, map[model.EpochNumber]*laterRows{}
	}
	if result := c.results[previous.Epoch]; result != nil {
		return result, nil
	}
	// The parts are listed last, so they have all other rows of c.epoch that retention has not removed.
	ranges := map[string][]model.TimeRange{}
	for _, part := range append(set.listLaterParts(ctx, previous), &catalog.Part{Segments: c.unflushed}) {
		for _, rows := range part.Segments {
			if rows.Signal == model.Metrics {
				rows.Times = addSuccessorTimes(rows.Times)
			}
			ranges[rows.Tenant] = append(ranges[rows.Tenant], rows.Times)
		}
	}
	for _, erasure := range state.ListRowChanges(previous.Epoch, math.MaxUint64) {
		ranges[erasure.Selector.Tenant] = append(ranges[erasure.Selector.Tenant], getMaskedTimes(erasure.ChangedRows)...)
	}
	result := &laterRows{throughEpoch: c.epoch, added: map[string]segment.TimeSet{}}
	for tenant := range ranges {
		result.added[tenant] = segment.NewTimeSet(ranges[tenant]...)
	}
	for _, times := range state.ListDiscardedTimes(previous.Epoch) {
		result.discarded = result.discarded.Union(segment.NewTimeSet(addSuccessorTimes(times)))
	}
	c.results[previous.Epoch] = result
	return result, nil
}

// addSuccessorTimes extends the times of points by those of the points whose increases they can change.
func addSuccessorTimes(times model.TimeRange) model.TimeRange {
	times.End = min(times.End, math.MaxInt64-summary.MaxDependencyNanos) + summary.MaxDependencyNanos
	return times
}
