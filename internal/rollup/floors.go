package rollup

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// layerFloors has, by layer, the time before which cells are neither read nor rebuilt.
type layerFloors [segment.LayerCount]int64

func newLayerFloors() *layerFloors {
	floors := new(layerFloors)
	for layer := range floors {
		floors[layer] = math.MinInt64
	}
	return floors
}

// getFloors returns the floors of the disk limit and of the retention of tenant. Retention removes whole parts, and a
// pinned epoch still has them, so no replica knows the rows before its floor.
func (s *Store) getFloors(tenant string) layerFloors {
	floors, expiredThrough := *s.floors.Load(), s.options.Catalog.State().GetExpiredThrough(tenant)
	for layer := range segment.Layer(segment.LayerCount) {
		if layer.GetTable()&summary.MetricTables != 0 {
			floors[layer] = max(floors[layer], expiredThrough+summary.LookbackNanos)
		} else {
			floors[layer] = max(floors[layer], expiredThrough)
		}
	}
	return floors
}

const dayNanos = 24 * summary.HourNanos

// evictionOrder lists the cells that the disk limit removes, from the first to the last.
var evictionOrder = []struct {
	layers      segment.Layers
	minAgeNanos int64
}{
	{segment.SelectLayers(summary.AllTables, summary.BucketNanos), 2 * summary.HourNanos},
	{segment.SelectLayers(summary.AllTables&^summary.Health, summary.MinuteNanos), 26 * summary.HourNanos},
	{segment.SelectLayers(summary.AllTables&^summary.Health, summary.FiveMinuteNanos), 8 * dayNanos},
	{segment.SelectLayers(summary.Health, summary.MinuteNanos), 8 * dayNanos},
	{segment.GetLayers(summary.AllTables &^ summary.Health), 8 * dayNanos},
	{segment.SelectLayers(summary.Health, summary.FiveMinuteNanos), 8 * dayNanos},
	{segment.StoredLayers &^ segment.SelectLayers(summary.Health, summary.HourNanos), summary.HourNanos},
	{segment.StoredLayers, 0},
}

// eviction is the time and the disk limit of a call of raiseFloors that found the limit exceeded.
type eviction struct{ timeNanos, limitBytes int64 }

// measureDiskBytes returns the usage that the disk limit applies to: the files, and the manifest and the journal of the
// last checkpoint. The caller holds s.maintenanceMutex.
func (s *Store) measureDiskBytes() int64 {
	return s.measureSegments().diskBytes + s.manifestBytes + s.rotatedJournalBytes
}

// raiseFloors evicts the oldest cells of the first element of evictionOrder that has any, if the files exceed their
// limit. It chooses them so that an eighth of the files with such cells is rewritten.
func (s *Store) raiseFloors() {
	epoch := s.options.Catalog.State().GetNewestEpoch()
	if epoch == nil || s.measureDiskBytes() <= s.options.GetDiskBytes() {
		return
	}
	s.lastEviction = eviction{epoch.SealedAt, s.options.GetDiskBytes()}
	for _, class := range evictionOrder {
		var starts []int64
		for _, r := range s.listReplicas() {
			for _, storedSegment := range r.getNewestView().segments {
				for layer, oldest := range storedSegment.OldestByLayer {
					if class.layers.Has(layer) && oldest < epoch.SealedAt-class.minAgeNanos {
						starts = append(starts, oldest)
					}
				}
			}
		}
		if len(starts) == 0 {
			continue
		}
		slices.Sort(starts)
		floors, limit := *s.floors.Load(), epoch.SealedAt-class.minAgeNanos
		floor := min(starts[len(starts)/8]+summary.HourNanos, limit)
		for layer := range class.layers.All() {
			floors[layer] = max(floors[layer], floor)
		}
		s.floors.Store(&floors)
		if floor < limit {
			return
		}
	}
}

// lowerFloors turns the evicted cells into gaps once the files are far below their limit, so that a disk that was full
// for a while gets its rollups back. Under the same limit, the rebuilt cells would be evicted again, so it then waits a
// day.
func (s *Store) lowerFloors(ctx context.Context) {
	state, floors, limitBytes := s.options.Catalog.State(), s.floors.Load(), s.options.GetDiskBytes()
	epoch, evictedTimes := state.GetNewestEpoch(), getTimesBefore(slices.Max(floors[:])).Align(summary.HourNanos)
	if epoch == nil || *floors == *newLayerFloors() || s.measureDiskBytes() >= limitBytes/4 ||
		limitBytes/2 <= s.lastEviction.limitBytes && epoch.SealedAt < s.lastEviction.timeNanos+dayNanos {
		return
	}
	// A merge drops the whole cell that contains a floor, and only the times of parts are known.
	if slices.Min(epoch.OldestUnflushed) < evictedTimes.GetBounds().End {
		return
	}
	replicas := s.listReplicas()
	gaps, _, err := s.listGaps(ctx, state.ListParts(func(*catalog.Part) bool { return true }), replicas)
	if err != nil {
		s.options.Logger.Warn("the evicted rollups are not rebuilt yet", "error", err)
		return
	}
	for _, r := range replicas {
		r.mutex.Lock()
		r.views = slices.Delete(r.views, 0, len(r.views)-1)
		for _, gap := range gaps[r.partition] {
			for layer := range gap.Layers.All() {
				times := gap.Times.Intersect(getTimesBefore(floors[layer]).Align(layer.GetStepNanos()))
				r.addGapsLocked(&segment.Region{Tenant: gap.Tenant, Layers: 1 << layer, Times: times})
			}
		}
		r.mutex.Unlock()
	}
	s.floors.Store(newLayerFloors())
}

// needsTrimming reports whether a file has cells below the floors. Retention advances continuously, so it waits for a
// quarter of the file's time range, or a day.
func (s *Store) needsTrimming(storedSegment *segment.Segment) bool {
	floors := s.floors.Load()
	for layer, oldest := range storedSegment.OldestByLayer {
		if oldest < floors[layer] {
			return true
		}
	}
	for tenant, oldest := range storedSegment.OldestByTenant {
		delayNanos := min(storedSegment.Extents[tenant].GetBounds().End/4-oldest/4, dayNanos)
		if oldest+delayNanos < s.options.Catalog.State().GetExpiredThrough(tenant) {
			return true
		}
	}
	return false
}
