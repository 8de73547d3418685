package rollup

import (
	"context"
	"slices"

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
	if p.store != nil {
		if r := p.store.replicas[selected.Partition].Load(); r != nil {
			views = r.listViews(p.snapshot.Tenant, p.snapshot.Epoch.Number)
		}
	}
	if len(views) == 0 {
		return []cellPlan{p.planCells(nil, selected)}
	}
	best := p.planView(&views[0], selected)
	for index := 1; index < len(views) && slices.ContainsFunc(best, cellPlan.hasMissingCells); index++ {
		if plans := p.planView(&views[index], selected); !slices.ContainsFunc(plans, cellPlan.hasMissingCells) {
			best = plans
		}
	}
	return best
}

func (p *pieceRead) planView(source *view, selected scope) []cellPlan {
	plans := []cellPlan{p.planCells(source, selected)}
	if selected.Service != segment.AllServices {
		return plans
	}
	for _, gap := range source.gaps.SelectTenant(p.snapshot.Tenant) {
		usesGap := func(cells storedCells) bool { return gap.Layers.Has(cells.layer) && gap.Times.Overlaps(cells.times) }
		if gap.Service != plans[len(plans)-1].Service && slices.ContainsFunc(plans[0].stored, usesGap) {
			plans = append(plans, p.planCells(source, scope{selected.Partition, gap.Service}))
		}
	}
	return plans
}

// planCells takes each cell that overlaps a gap from the next finer layer, and finally from rows. source can be nil.
func (p *pieceRead) planCells(source *view, selected scope) cellPlan {
	plan := cellPlan{scope: selected, tenant: p.snapshot.Tenant}
	var floors layerFloors
	if source != nil {
		plan.source, floors = source, p.store.getFloors(plan.tenant)
	}
	for rangeIndex, cells := range p.ranges {
		if source != nil && cells.Layers&^segment.StoredLayers == 0 && cells.Times.Start >= slices.Max(floors[:]) &&
			len(source.gaps.SelectTenant(plan.tenant)) == 0 && !source.segments.Overlaps(plan.tenant, cells.Times) {
			continue // Most partitions of a small tenant are empty.
		}
		for layer := range cells.Layers.All() {
			remaining := segment.NewTimeSet(cells.Times)
			for source != nil && segment.StoredLayers.Has(layer) {
				unusable := source.gaps.GetTimes(plan.tenant, selected.Service, layer).Union(getTimesBefore(floors[layer]))
				if len(unusable) > 0 {
					unusable = remaining.Intersect(unusable).Align(layer.GetStepNanos())
				}
				for _, times := range remaining.Subtract(unusable) {
					plan.stored = append(plan.stored, storedCells{rangeIndex, layer, times})
				}
				remaining = unusable
				if len(remaining) == 0 || segment.FinestLayers.Has(layer) {
					break
				}
				layer--
			}
			for _, times := range remaining {
				if plan.missing == nil {
					plan.missing = make([][]missingCells, len(p.ranges))
				}
				plan.missing[rangeIndex] = addMissingCells(plan.missing[rangeIndex], layer, times)
			}
		}
	}
	return plan
}

func addMissingCells(missing []missingCells, layer segment.Layer, times model.TimeRange) []missingCells {
	index := slices.IndexFunc(missing, func(cells missingCells) bool { return cells.times == times })
	if index < 0 {
		index, missing = len(missing), append(missing, missingCells{0, times, summary.MinuteNanos})
	}
	missing[index].tables |= layer.GetTable()
	if layer.GetTable()&(summary.Metrics|summary.OtherMetrics) != 0 {
		missing[index].metricStepNanos = min(missing[index].metricStepNanos, layer.GetStepNanos())
	}
	return missing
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
