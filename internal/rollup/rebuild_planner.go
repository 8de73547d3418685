package rollup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

var rebuildStages = []segment.Layers{
	segment.FinestLayers, segment.SelectLayers(storedTables, summary.MinuteNanos),
	segment.SelectLayers(storedTables, summary.FiveMinuteNanos), segment.SelectLayers(storedTables, summary.HourNanos),
}

type rebuildPlanner struct {
	*rebuilder
	group        []*replica
	peers        map[Partition][]peerReplica
	isExhaustive bool
	demand       *demand // If set, it restricts the jobs, and replaces getDueTimes.
}

// demand is the times for which a read waits.
type demand struct {
	tenant string
	times  segment.TimeSet // Whole minutes.
}

func (p *rebuildPlanner) hasJobs() bool {
	return slices.ContainsFunc(rebuildStages, func(layers segment.Layers) bool { return len(p.planJobs(layers)) > 0 })
}

// planJobs returns the jobs for the gaps in layers, the one with the newest cells first.
func (p *rebuildPlanner) planJobs(layers segment.Layers) []*rebuildJob {
	jobs := map[rebuildSource]*rebuildJob{}
	for _, r := range p.group {
		gaps := r.getNewestView().gaps
		for _, gap := range gaps {
			for _, plannedJob := range p.planGap(r.partition, gaps, gap, layers) {
				if job := jobs[plannedJob.rebuildSource]; job == nil {
					jobs[plannedJob.rebuildSource] = plannedJob
				} else {
					job.scopes, job.times = append(job.scopes, plannedJob.scopes...), job.times.Union(plannedJob.times)
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(jobs), func(left, right *rebuildJob) int {
		return cmp.Compare(right.times.GetBounds().End, left.times.GetBounds().End)
	})
}

// gapLayer is one layer of a gap.
type gapLayer struct {
	*segment.Region
	layer segment.Layer
}

func (g gapLayer) alignTimes(times segment.TimeSet) segment.TimeSet {
	return times.Align(max(g.layer.GetStepNanos(), summary.MinuteNanos))
}

// findRetainedCells returns the cells of g above floors.
func (g gapLayer) findRetainedCells(floors *layerFloors) segment.TimeSet {
	return g.alignTimes(g.Times).Subtract(g.findLackingCells(nil, floors, g.layer))
}

// findLackingCells returns the cells that the layer source of a replica with gaps and floors cannot provide.
func (g gapLayer) findLackingCells(gaps segment.Regions, floors *layerFloors, source segment.Layer) segment.TimeSet {
	times := gaps.GetTimes(g.Tenant, g.Service, source).Union(getTimesBefore(floors[source]))
	for _, other := range gaps.SelectTenant(g.Tenant) {
		if g.Service == segment.AllServices && other.Layers.Has(source) {
			times = times.Union(other.Times)
		}
	}
	return g.alignTimes(times)
}

// removePeerRebuilds returns the cells of times that a replica with gaps rebuilds from rows, although peer lacks them too.
// A replica that lacks only some services of a cell rebuilds it for one that lacks all, and otherwise the preferred one.
func (g gapLayer) removePeerRebuilds(times segment.TimeSet, gaps segment.Regions, peer peerReplica) segment.TimeSet {
	peerTimes := g.alignTimes(peer.gaps.GetTimes(g.Tenant, segment.AllServices, g.layer).Union(getTimesBefore(peer.floors[g.layer])))
	ownTimes := g.alignTimes(gaps.GetTimes(g.Tenant, segment.AllServices, g.layer))
	switch {
	case peer.isPreferred:
		return times.Intersect(peerTimes).Subtract(ownTimes)
	case peer.isAssigned:
		return times.Subtract(ownTimes.Subtract(peerTimes))
	}
	return times
}

// planGap returns one job for each source and set of times, with all layers that have them.
func (p *rebuildPlanner) planGap(
	partition Partition, gaps segment.Regions, gap *segment.Region, layers segment.Layers,
) (jobs []*rebuildJob) {
	for layer := range (gap.Layers & layers).All() {
		p.assignSources(partition, gaps, gapLayer{gap, layer}, func(source rebuildSource, times segment.TimeSet) {
			for _, job := range jobs {
				if job.node == source.node && job.usesRows == source.usesRows &&
					job.isUnchecked == source.isUnchecked && slices.Equal(job.times, times) {
					job.layers |= 1 << layer
					return
				}
			}
			source.tenant, source.layers, source.isPartition = gap.Tenant, 1<<layer, gap.Service == segment.AllServices
			jobs = append(jobs, &rebuildJob{source, []scope{{partition, gap.Service}}, times})
		})
	}
	return jobs
}

// assignSources prefers the next finer layer, then another replica, and then the rows.
func (p *rebuildPlanner) assignSources(
	partition Partition, gaps segment.Regions, gap gapLayer, assign func(rebuildSource, segment.TimeSet),
) {
	floors, isFinest := p.getFloors(gap.Tenant), segment.FinestLayers.Has(gap.layer)
	remaining := gap.findRetainedCells(&floors)
	if p.demand != nil {
		if p.demand.tenant != gap.Tenant {
			return
		}
		remaining = remaining.Intersect(p.demand.times)
	} else {
		remaining = remaining.Subtract(gap.alignTimes(p.listChangingTimes(gap.Tenant)))
	}
	takeTimes := func(source rebuildSource, times segment.TimeSet) {
		if len(times) > 0 {
			remaining = remaining.Subtract(times)
			assign(source, times)
		}
	}
	if !isFinest {
		takeTimes(rebuildSource{}, remaining.Subtract(gap.findLackingCells(gaps, &floors, gap.layer-1)))
	}
	for _, peer := range p.peers[partition] {
		lacking := gap.findLackingCells(peer.gaps, peer.floors, gap.layer)
		if gap.Service == segment.AllServices { // A check would read the series index of each part of the history.
			unchecked := remaining.Intersect(gap.alignTimes(peer.unchecked[gap.Tenant]))
			takeTimes(rebuildSource{node: peer.node, isUnchecked: true}, unchecked.Subtract(lacking))
		}
		takeTimes(rebuildSource{node: peer.node}, remaining.Subtract(lacking))
	}
	for _, peer := range p.peers[partition] {
		if !p.isExhaustive && p.demand == nil {
			remaining = gap.removePeerRebuilds(remaining, gaps, peer)
		}
	}
	if !isFinest { // The rest waits for the finer layer, where that is kept.
		remaining = remaining.Intersect(gap.findLackingCells(nil, &floors, gap.layer-1))
	}
	if len(remaining) == 0 {
		return
	}
	// The gaps of one service come from new points, which bounds their cost.
	if p.demand == nil && gap.Service == segment.AllServices {
		remaining = remaining.Intersect(p.getDueTimes(gap.Tenant))
	}
	takeTimes(rebuildSource{usesRows: true}, remaining)
}
