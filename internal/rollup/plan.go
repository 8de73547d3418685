package rollup

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// cellPlan tells where the cells of a scope are. Each cell is in exactly one element of stored or missing.
type cellPlan struct {
	scope
	tenant  string
	source  *view // The first view. Nil if nothing is stored.
	stored  []storedCells
	missing [][]missingCells // By layerRange. Nil if there are none.
}

type storedCells struct {
	source     *view
	rangeIndex int
	layer      segment.Layer
	times      model.TimeRange
}

// missingCells is cells that must be derived from rows.
type missingCells struct {
	tables    summary.Tables
	times     model.TimeRange
	stepNanos int64
}

func (c cellPlan) hasMissingCells() bool { return c.missing != nil }

// planScope returns the plan of selectedScope and, for a partition, one for each service that has gaps of its own. The
// first plan does not apply to those services. references is nil if the caller reads no cell.
func (p *pieceRead) planScope(selectedScope scope, references *segment.References) []cellPlan {
	var views []view
	var floors layerFloors
	if p.store != nil {
		unchecked := p.listUncheckedGaps(selectedScope.Partition) // A check adds gaps to the views before it ends.
		views, floors = p.store.listViews(p.snapshot, selectedScope.Partition, p.omittedSignals, references)
		for index := range views {
			views[index].gaps = views[index].gaps.Add(unchecked...)
		}
	}
	plans := []cellPlan{p.planCells(views, &floors, selectedScope)}
	for index := 0; index < len(views) && selectedScope.Service == segment.AllServices; index++ {
		for _, gap := range views[index].gaps.SelectTenant(p.snapshot.Tenant) {
			usesGap := slices.ContainsFunc(plans[0].stored, func(cells storedCells) bool {
				return cells.source == &views[index] && gap.Layers.Has(cells.layer) && gap.Times.Overlaps(cells.times)
			})
			if usesGap && !slices.ContainsFunc(plans, func(plan cellPlan) bool { return plan.Service == gap.Service }) {
				plans = append(plans, p.planCells(views, &floors, scope{selectedScope.Partition, gap.Service}))
			}
		}
	}
	return plans
}

// listViews is replica.listViews, with the floors that apply to its result. A floor rises before a view loses cells,
// and falls after a view has gained gaps. While the disk is stalled, there are no views.
func (s *replicaSet) listViews(
	snapshot catalog.Snapshot, partition Partition, omittedSignals signalSet, references *segment.References,
) (views []view, floors layerFloors) {
	for r := s.replicas[partition].Load(); r != nil && !s.directory.IsStalled(); {
		previous := s.floors.Load()
		views = r.listViews(snapshot.Tenant, snapshot.Epoch.Number, references)
		floors = s.getReadFloors(snapshot.Tenant, omittedSignals)
		if s.floors.Load() == previous {
			break
		}
	}
	return views, floors
}

// planCells returns the plan of selectedScope in views, which can be empty.
func (p *pieceRead) planCells(views []view, floors *layerFloors, selectedScope scope) cellPlan {
	plan := cellPlan{scope: selectedScope, tenant: p.snapshot.Tenant}
	if len(views) > 0 {
		plan.source = &views[0]
	}
	for rangeIndex, cells := range p.ranges {
		if source := plan.source; source != nil && cells.Layers&^segment.StoredLayers == 0 &&
			cells.Times.Start >= slices.Max(floors[:]) && len(source.gaps.SelectTenant(plan.tenant)) == 0 &&
			!source.segments.Overlaps(plan.tenant, cells.Times) {
			continue // Most partitions of a small tenant are empty.
		}
		for layer := range cells.Layers.All() {
			remaining, stepNanos := segment.NewTimeSet(cells.Times), layer.GetStepNanos()
			for index := 0; index < len(views) && len(remaining) > 0 && segment.StoredLayers.Has(layer); index++ {
				remaining = plan.addStoredCells(&views[index], rangeIndex, layer, remaining, floors)
				layer = segment.GetFinestLayer(layer.GetTable()) // remaining is whole cells only of that layer.
			}
			for _, times := range remaining {
				for len(plan.missing) <= rangeIndex {
					plan.missing = append(plan.missing, nil)
				}
				plan.missing[rangeIndex] = addMissingCells(plan.missing[rangeIndex], layer.GetTable(), times, stepNanos)
			}
		}
	}
	return plan
}

// addStoredCells takes each cell of remaining from layer or, if it overlaps a gap, from the next finer one. It returns
// the cells that the finest layer lacks too.
func (c *cellPlan) addStoredCells(
	source *view, rangeIndex int, layer segment.Layer, remaining segment.TimeSet, floors *layerFloors,
) segment.TimeSet {
	unusable := source.gaps.GetTimes(c.tenant, c.Service, layer).Union(getTimesBefore(floors[layer]))
	if len(unusable) > 0 {
		unusable = remaining.Intersect(unusable).Align(layer.GetStepNanos())
	}
	for _, times := range remaining.Subtract(unusable) {
		c.stored = append(c.stored, storedCells{source, rangeIndex, layer, times})
	}
	if len(unusable) == 0 || segment.FinestLayers.Has(layer) {
		return unusable
	}
	return c.addStoredCells(source, rangeIndex, layer-1, unusable, floors)
}

// canPeerHave reports whether another replica can have a missing cell of plan. None has those that retention or a later
// epoch has changed.
func (s *replicaSet) canPeerHave(plan cellPlan) bool {
	if plan.source == nil {
		return true
	}
	lacking := getTimesBefore(slices.Max(s.floors.Load()[:]))
	for _, gap := range plan.source.replica.getNewestView().gaps.SelectTenant(plan.tenant) {
		lacking = lacking.Union(gap.Times)
	}
	isLacking := func(cells missingCells) bool { return lacking.Overlaps(cells.times) }
	return slices.ContainsFunc(slices.Concat(plan.missing...), isLacking)
}

// addMissingCells adds times, in which a read needs table at stepNanos. Short ranges are derived as buckets, so that one
// scan serves all steps. The buckets of a long one could exceed the memory of the read.
func addMissingCells(
	missing []missingCells, table summary.Tables, times model.TimeRange, stepNanos int64,
) []missingCells {
	if table == summary.Metrics { // Its scan selects one metric, so no other table can share it.
		return append(missing, missingCells{summary.Metrics, times, stepNanos})
	}
	inner := getInnerTimes(times, stepNanos)
	if uint64(inner.End-inner.Start) <= uint64(summary.HourNanos) {
		return addMissingTable(missing, missingCells{table, times, summary.BucketNanos})
	}
	for _, edge := range (segment.TimeSet{times}).Subtract(segment.TimeSet{inner}) {
		missing = addMissingTable(missing, missingCells{table, edge, summary.BucketNanos})
	}
	return addMissingTable(missing, missingCells{table, inner, stepNanos})
}

func addMissingTable(missing []missingCells, added missingCells) []missingCells {
	for index, cells := range missing {
		if cells.times == added.times && cells.stepNanos == added.stepNanos && cells.tables != summary.Metrics {
			missing[index].tables |= added.tables
			return missing
		}
	}
	return append(missing, added)
}

// listScannedCells returns the missing cells, with the adjacent and overlapping ones of different ranges joined.
func (c cellPlan) listScannedCells() (joinedCells []missingCells) {
	if c.missing == nil {
		return nil
	}
	ranges := map[missingCells][]model.TimeRange{}
	for _, cells := range slices.Concat(c.missing...) {
		key := missingCells{tables: cells.tables, stepNanos: cells.stepNanos}
		ranges[key] = append(ranges[key], cells.times)
	}
	for key := range ranges {
		for _, times := range segment.NewTimeSet(ranges[key]...) {
			joinedCells = append(joinedCells, missingCells{key.tables, times, key.stepNanos})
		}
	}
	return joinedCells
}

func (m missingCells) overlaps(other missingCells) bool {
	return m.tables == other.tables && m.stepNanos == other.stepNanos && m.times.Overlaps(other.times)
}

func (c cellPlan) visitPieces(
	ctx context.Context, buffer *segment.Buffer, scannedResults map[scanIdentity]scanResult,
	visit func(rangeIndex int, service string, piece summary.Piece),
) error {
	for _, cells := range c.stored {
		selector := segment.Selector{Tenant: c.tenant, Service: c.Service, Layer: cells.layer, Times: cells.times}
		err := cells.source.segments.Read(ctx, selector, buffer, func(service string, piece summary.Piece) {
			visit(cells.rangeIndex, service, piece)
		})
		if err != nil {
			return err
		}
	}
	joinedCells := c.listScannedCells()
	for rangeIndex, missing := range c.missing {
		for _, cells := range missing {
			scannedCells := joinedCells[slices.IndexFunc(joinedCells, cells.overlaps)]
			result := scannedResults[scanIdentity{scannedCells, c.Service == segment.AllServices}]
			if c.Service != segment.AllServices {
				result = scanResult{c.Service: result[c.Service]}
			}
			for service, pieces := range result {
				if GetPartition(c.tenant, service) != c.Partition {
					continue
				}
				for _, piece := range appendSelectedPieces(nil, pieces, cells.tables, cells.times) {
					visit(rangeIndex, service, piece)
				}
			}
		}
	}
	return nil
}
