package rollup

import (
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// discardRows returns the gaps that replace the cells which can count rows of discardedTimes. It raises the horizons of
// the counters, so that no such row is the predecessor of a later point.
func (r *replica) discardRows(discardedTimes []model.TimeRange) (gaps []*segment.Region) {
	if len(discardedTimes) == 0 {
		return nil
	}
	extents := map[string]model.TimeRange{}
	for _, cells := range r.getNewestView().segments {
		for tenant, times := range cells.Extents {
			extents[tenant] = extents[tenant].Union(times.GetBounds())
		}
	}
	for tenant, extent := range extents {
		var ranges []model.TimeRange
		for _, times := range discardedTimes {
			if times = times.Intersect(extent); !times.IsEmpty() {
				r.counters.raiseHorizons(map[string]int64{tenant: times.End})
				ranges = append(ranges, addSuccessorTimes(times))
			}
		}
		if len(ranges) > 0 {
			times := segment.NewTimeSet(ranges...).Simplify()
			gaps = append(gaps, newGap(tenant, segment.AllServices, summary.AllTables, times))
		}
	}
	return gaps
}
