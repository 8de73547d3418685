package rollup

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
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

// signalSet has the bit of each of its signals.
type signalSet uint8

const allSignals signalSet = 1<<model.SignalCount - 1

// selectOtherSignals returns the complement of signals, or the empty set if there are none.
func selectOtherSignals(signals ...model.Signal) (others signalSet) {
	for _, signal := range model.Signals {
		if len(signals) > 0 && !slices.Contains(signals, signal) {
			others |= 1 << signal
		}
	}
	return others
}

func (s signalSet) contains(signal model.Signal) bool { return s&(1<<signal) != 0 }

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
// last checkpoint. The caller holds c.maintenanceMutex.
func (c *checkpointer) measureDiskBytes() int64 {
	return c.measureSegments().diskBytes + c.manifestBytes + c.rotatedJournalBytes
}

// raiseFloors evicts the oldest cells of the first element of evictionOrder that has any, if the files exceed their
// limit. It chooses them so that an eighth of the files with such cells is rewritten.
func (c *checkpointer) raiseFloors() {
	epoch := c.options.Catalog.State().GetNewestEpoch()
	if epoch == nil || c.measureDiskBytes() <= c.options.GetDiskBytes() {
		return
	}
	c.lastEviction = eviction{epoch.SealedAt, c.options.GetDiskBytes()}
	for _, class := range evictionOrder {
		var starts []int64
		for _, r := range c.listReplicas() {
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
		floors, limit := *c.floors.Load(), epoch.SealedAt-class.minAgeNanos
		floor := min(starts[len(starts)/8]+summary.HourNanos, limit)
		for layer := range class.layers.All() {
			floors[layer] = max(floors[layer], floor)
		}
		c.floors.Store(&floors)
		if floor < limit {
			return
		}
	}
}

// lowerFloors turns the evicted cells into gaps once the files are far below their limit, so that a disk that was full
// for a while gets its rollups back. Under the same limit, the rebuilt cells would be evicted again, so it then waits a
// day.
func (c *checkpointer) lowerFloors(ctx context.Context) {
	state, floors, limitBytes := c.options.Catalog.State(), c.floors.Load(), c.options.GetDiskBytes()
	epoch, evictedTimes := state.GetNewestEpoch(), getTimesBefore(slices.Max(floors[:])).Align(summary.HourNanos)
	if epoch == nil || *floors == *newLayerFloors() || c.measureDiskBytes() >= limitBytes/4 ||
		limitBytes/2 <= c.lastEviction.limitBytes && epoch.SealedAt < c.lastEviction.timeNanos+dayNanos {
		return
	}
	// A merge drops the whole cell that contains a floor, and only the times of parts are known.
	if slices.Min(epoch.OldestUnflushed) < evictedTimes.GetBounds().End {
		return
	}
	replicas := c.listReplicas()
	gaps, _, err := c.listGaps(ctx, state.ListParts(func(*catalog.Part) bool { return true }), replicas)
	if err != nil {
		c.options.Logger.Warn("the evicted rollups are not rebuilt yet", "error", err)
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
	c.floors.Store(newLayerFloors())
}

// needsTrimming reports whether a file has cells below the floors. Retention advances continuously, so it waits for a
// quarter of the file's time range, or a day.
func (c *checkpointer) needsTrimming(storedSegment *segment.Segment) bool {
	floors := c.floors.Load()
	for layer, oldest := range storedSegment.OldestByLayer {
		if oldest < floors[layer] {
			return true
		}
	}
	state := c.options.Catalog.State()
	for tenant, oldest := range storedSegment.OldestByTenant {
		isDue := func(oldest, expiredThrough int64) bool {
			return oldest+min(storedSegment.Extents[tenant].GetBounds().End/4-oldest/4, dayNanos) < expiredThrough
		}
		expiredTimes, oldestBySignal := state.GetExpiredTimes(tenant), storedSegment.OldestBySignal[tenant]
		if isInternalTenant(tenant) || isDue(oldest, state.GetExpiredThrough(tenant)) ||
			oldestBySignal == nil && isDue(oldest, expiredTimes.GetLatest()) {
			return true
		}
		for signal, oldest := range oldestBySignal {
			if isDue(oldest, expiredTimes[signal]) {
				return true
			}
		}
	}
	return false
}
