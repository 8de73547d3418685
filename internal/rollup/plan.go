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
	source  *view // Nil if nothing is stored.
	stored  []storedCells
	missing [][]missingCells // By layerRange. Nil if there are none.
}

type storedCells struct {
	rangeIndex int
	layer      segment.Layer
	times      model.TimeRange
}

// missingCells is cells that must be derived from rows.
type missingCells struct {
	tables          summary.Tables
	times           model.TimeRange
	metricStepNanos int64
}

func (c cellPlan) hasMissingCells() bool { return c.missing != nil }

// planScope returns the plan of selected and, for a partition, one for each service that has gaps of its own. The first
// plan does not apply to those services.
func (p *pieceRead) planScope(selected scope) []cellPlan {
	var views []view
	var floors layerFloors
	if p.store != nil {
		views, floors = p.store.listViews(p.snapshot, selected.Partition)
	}
	if len(views) == 0 {
		return []cellPlan{p.planCells(nil, nil, selected)}
	}
	best := p.planView(&views[0], &floors, selected)
	for index := 1; index < len(views) && slices.ContainsFunc(best, cellPlan.hasMissingCells); index++ {
		plans := p.planView(&views[index], &floors, selected)
		if !slices.ContainsFunc(plans, cellPlan.hasMissingCells) {
			best = plans
		}
	}
	return best
}

// listViews is replica.listViews, with the floors that apply to its result. A floor rises before a view loses cells,
// and falls after a view has gained gaps.
func (s *Store) listViews(snapshot catalog.Snapshot, partition Partition) (views []view, floors layerFloors) {
	for r := s.replicas[partition].Load(); r != nil; {
		previous := s.floors.Load()
		views, floors = r.listViews(snapshot.Tenant, snapshot.Epoch.Number), s.getFloors(snapshot.Tenant)
		if s.floors.Load() == previous {
			break
		}
	}
	return views, floors
}

func (p *pieceRead) planView(source *view, floors *layerFloors, selected scope) []cellPlan {
	plans := []cellPlan{p.planCells(source, floors, selected)}
	if selected.Service != segment.AllServices {
		return plans
	}
	for _, gap := range source.gaps.SelectTenant(p.snapshot.Tenant) {
		usesGap := slices.ContainsFunc(plans[0].stored, func(cells storedCells) bool {
			return gap.Layers.Has(cells.layer) && gap.Times.Overlaps(cells.times)
		})
		if usesGap && gap.Service != plans[len(plans)-1].Service {
			plans = append(plans, p.planCells(source, floors, scope{selected.Partition, gap.Service}))
		}
	}
	return plans
}

// planCells returns the plan of selected in source, which can be nil.
func (p *pieceRead) planCells(source *view, floors *layerFloors, selected scope) cellPlan {
	plan := cellPlan{scope: selected, tenant: p.snapshot.Tenant, source: source}
	for rangeIndex, cells := range p.ranges {
		if source != nil && cells.Layers&^segment.StoredLayers == 0 && cells.Times.Start >= slices.Max(floors[:]) &&
			len(source.gaps.SelectTenant(plan.tenant)) == 0 && !source.segments.Overlaps(plan.tenant, cells.Times) {
			continue // Most partitions of a small tenant are empty.
		}
		for layer := range cells.Layers.All() {
			plan.addLayer(rangeIndex, layer, segment.NewTimeSet(cells.Times), floors)
		}
	}
	return plan
}

// addLayer takes each cell of remaining that overlaps a gap from the next finer layer, and finally from rows.
func (c *cellPlan) addLayer(rangeIndex int, layer segment.Layer, remaining segment.TimeSet, floors *layerFloors) {
	if c.source != nil && segment.StoredLayers.Has(layer) {
		unusable := c.source.gaps.GetTimes(c.tenant, c.Service, layer).Union(getTimesBefore(floors[layer]))
		if len(unusable) > 0 {
			unusable = remaining.Intersect(unusable).Align(layer.GetStepNanos())
		}
		for _, times := range remaining.Subtract(unusable) {
			c.stored = append(c.stored, storedCells{rangeIndex, layer, times})
		}
		remaining = unusable
		if len(remaining) > 0 && !segment.FinestLayers.Has(layer) {
			c.addLayer(rangeIndex, layer-1, remaining, floors)
			return
		}
	}
	for _, times := range remaining {
		for len(c.missing) <= rangeIndex {
			c.missing = append(c.missing, nil)
		}
		c.missing[rangeIndex] = addMissingCells(c.missing[rangeIndex], layer, times)
	}
}

// canPeerHave reports whether another replica can have a missing cell of plan. None has those that retention or a later
// epoch has changed.
func (s *Store) canPeerHave(plan cellPlan) bool {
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

func addMissingCells(missing []missingCells, layer segment.Layer, times model.TimeRange) []missingCells {
	if layer.GetTable() == summary.Metrics { // Its scan selects one metric, so no other table can share it.
		return append(missing, missingCells{summary.Metrics, times, layer.GetStepNanos()})
	}
	for index := range missing {
		if missing[index].times == times && missing[index].tables != summary.Metrics {
			missing[index].tables |= layer.GetTable()
			return missing
		}
	}
	return append(missing, missingCells{layer.GetTable(), times, summary.BucketNanos})
}

func (c cellPlan) visitPieces(
	ctx context.Context, buffer *segment.Buffer, scanned map[scanIdentity]scanResult,
	visit func(rangeIndex int, service string, piece summary.Piece),
) error {
	for _, cells := range c.stored {
		selector := segment.Selector{Tenant: c.tenant, Service: c.Service, Layer: cells.layer, Times: cells.times}
		err := c.source.segments.Read(ctx, selector, buffer, func(service string, piece summary.Piece) {
			visit(cells.rangeIndex, service, piece)
		})
		if err != nil {
			return err
		}
	}
	for rangeIndex, missing := range c.missing {
		for _, cells := range missing {
			result := scanned[scanIdentity{cells, c.Service == segment.AllServices}]
			if c.Service != segment.AllServices {
				result = scanResult{c.Service: result[c.Service]}
			}
			for service, pieces := range result {
				if GetPartition(c.tenant, service) != c.Partition {
					continue
				}
				for _, piece := range pieces {
					visit(rangeIndex, service, piece)
				}
			}
		}
	}
	return nil
}
