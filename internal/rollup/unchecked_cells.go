package rollup

import (
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Two cluster versions change how points are summarized: see mergesServers and normalizesPoints. A cell does not tell
// whether a change affects it, so at the first epoch of such a version all cells of pointTables become unchecked.
// Before a read uses one, listAffectedServices names the affected services of its time, and their cells become gaps.
// No other service is rebuilt.

// pointTables is the stored tables to which points contribute.
const pointTables = summary.Activity | summary.Instances | summary.HealthMetrics

// uncheckedTimes has, by tenant, the times of the unchecked cells. It is immutable.
type uncheckedTimes map[string]segment.TimeSet

// withTimes returns a copy of u in which tenant has times.
func (u uncheckedTimes) withTimes(tenant string, times segment.TimeSet) uncheckedTimes {
	updated := uncheckedTimes{}
	maps.Copy(updated, u)
	if updated[tenant] = times; len(times) == 0 {
		delete(updated, tenant)
	}
	return updated
}

// listGaps returns the unchecked cells.
func (u uncheckedTimes) listGaps() (gaps []*segment.Region) {
	for tenant, times := range u {
		gaps = append(gaps, newGap(tenant, segment.AllServices, pointTables, times))
	}
	return gaps
}

// mergesServers reports whether redundant Prometheus servers count once under epoch, which is nil without a cluster.
func mergesServers(epoch *catalog.Epoch) bool {
	return epoch == nil || epoch.ClusterVersion >= model.Version050
}

// normalizesPoints reports whether the rules of summary.WithSentPoints have ended under epoch, which can be nil.
func normalizesPoints(epoch *catalog.Epoch) bool {
	return epoch == nil || epoch.ClusterVersion >= model.Version060
}

// pointRules is equal for the epochs under which equal points have equal cells.
type pointRules struct{ mergesServers, normalizesPoints bool }

func getRules(epoch *catalog.Epoch) pointRules {
	return pointRules{mergesServers(epoch), normalizesPoints(epoch)}
}

// selectPointRules returns the flag of summary.Build for a result of normalizesPoints.
func selectPointRules(isNormalized bool) summary.Tables {
	if isNormalized {
		return 0
	}
	return summary.WithSentPoints
}

// forgetRenamedStreams precedes the points of next. With normalizesPoints, each stream gets another ID.
func (r *replica) forgetRenamedStreams(next *position) {
	if current, _ := r.getPosition(); current.NormalizesPoints != next.NormalizesPoints {
		r.counters.forgetAllPoints()
	}
}

// markAllUncheckedLocked includes the gaps, which a running rebuild fills by the earlier rule.
func (r *replica) markAllUncheckedLocked() {
	unchecked, newest := uncheckedTimes{}, r.getNewestLocked()
	addTimes := func(tenant string, times segment.TimeSet) {
		bounds := addSuccessorTimes(times.GetBounds()).Union(unchecked[tenant].GetBounds())
		unchecked[tenant] = segment.NewTimeSet(bounds).Align(summary.MinuteNanos)
	}
	for _, cells := range newest.segments {
		for tenant, times := range cells.Extents {
			addTimes(tenant, times)
		}
	}
	for _, gap := range newest.gaps {
		addTimes(gap.Tenant, gap.Times)
	}
	r.unchecked.Store(&unchecked)
}

// markUnchecked states that times of tenant receive unchecked cells of another replica.
func (r *replica) markUnchecked(tenant string, times segment.TimeSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if unchecked := r.getUnchecked(); len(times) > 0 {
		r.unchecked.Store(new(unchecked.withTimes(tenant, unchecked[tenant].Union(times))))
	}
}

// forgetUncheckedLocked removes the times of expired rows, whose cells no read uses.
func (r *replica) forgetUncheckedLocked(state *catalog.State) {
	for tenant, times := range r.getUnchecked() {
		expired := getTimesBefore(model.FloorTime(max(state.GetExpiredThrough(tenant), summary.ValidTimes.Start), summary.HourNanos))
		if retained := times.Subtract(expired); !slices.Equal(retained, times) {
			r.unchecked.Store(new(r.getUnchecked().withTimes(tenant, retained)))
		}
	}
}

func (r *replica) getUnchecked() uncheckedTimes { return *r.unchecked.Load() }

// finishCheck turns the unchecked cells of services in times into gaps, and accepts those of the other services.
func (r *replica) finishCheck(snapshot catalog.Snapshot, times model.TimeRange, services affectedServices) {
	r.advanceMutex.Lock()
	defer r.advanceMutex.Unlock()
	tenant := snapshot.Tenant
	if !r.canCheckUnder(snapshot.Epoch) {
		return
	}
	if r.getUnchecked()[tenant].Overlaps(times) {
		for service := range services {
			r.counters.forgetPointsBefore(serviceKey{tenant, service}, times.End)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unchecked := r.getUnchecked()
	checked := unchecked[tenant].Intersect(segment.TimeSet{times})
	if len(checked) == 0 {
		return
	}
	for service, tables := range services {
		r.views = slices.Delete(r.views, 0, len(r.views)-1)
		r.addGapsLocked(newGap(tenant, service, tables, checked))
	}
	r.unchecked.Store(new(unchecked.withTimes(tenant, unchecked[tenant].Subtract(checked))))
}

// canCheckUnder is false for an epoch with other rules than r, whose check would miss affected services.
func (r *replica) canCheckUnder(epoch *catalog.Epoch) bool {
	current, _ := r.getPosition()
	return current.NormalizesPoints == normalizesPoints(epoch)
}

// listUncheckedGaps returns the cells of partition that the read may not use until checkCells has checked them.
func (p *pieceRead) listUncheckedGaps(partition Partition) []*segment.Region {
	if r := p.store.replicas[partition].Load(); r != nil && !p.acceptsUnchecked() {
		times := r.getUnchecked()[p.snapshot.Tenant]
		if slices.ContainsFunc(p.ranges, func(cells layerRange) bool { return times.Overlaps(cells.Times) }) {
			return uncheckedTimes{p.snapshot.Tenant: times}.listGaps()
		}
	}
	return nil
}

// findUncheckedTimes returns the times in which the read would use unchecked cells of this node.
func (p *pieceRead) findUncheckedTimes(scopes []scope) (unchecked segment.TimeSet) {
	for _, selectedScope := range scopes {
		r := p.store.replicas[selectedScope.Partition].Load()
		if r != nil && len(r.getUnchecked()) > 0 && r.canCheckUnder(p.snapshot.Epoch) {
			unchecked = unchecked.Union(r.getUnchecked()[p.snapshot.Tenant])
		}
	}
	if len(unchecked) == 0 {
		return nil
	}
	var ranges []model.TimeRange
	for _, cells := range p.ranges {
		if cells.Layers&segment.GetLayers(pointTables) != 0 {
			ranges = append(ranges, cells.Times)
		}
	}
	return unchecked.Intersect(segment.NewTimeSet(ranges...).Align(summary.FiveMinuteNanos))
}

// checkCells checks the cells of this node that the read of scopes uses, in all partitions.
func (p *pieceRead) checkCells(ctx context.Context, scopes []scope) error {
	if p.acceptsUnchecked() || len(p.findUncheckedTimes(scopes)) == 0 {
		return nil
	}
	if err := p.store.checkTurn.Acquire(ctx, "", 1); err != nil {
		return err
	}
	defer p.store.checkTurn.Release("", 1)
	for _, remaining := range p.findUncheckedTimes(scopes) {
		for !remaining.IsEmpty() { // A day bounds the memory of a check, and the work that a timeout discards.
			times := model.TimeRange{Start: remaining.Start, End: min(remaining.End, remaining.Start+dayNanos)}
			services, err := p.listAffectedServices(ctx, times)
			if err != nil {
				return err
			}
			for _, r := range p.store.listReplicas() {
				r.finishCheck(p.snapshot, times, services[r.partition])
			}
			remaining.Start = times.End
		}
	}
	return nil
}

// acceptsUnchecked is true for a rebuild, whose result stays unchecked, and for a read that uses no point.
func (p *pieceRead) acceptsUnchecked() bool {
	return p.isRebuild || p.copiesUnchecked || !mergesServers(p.snapshot.Epoch) ||
		p.omittedSignals.contains(model.Metrics)
}
