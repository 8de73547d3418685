package rollup

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// Epochs before model.Version050 count each of several redundant Prometheus servers, and later ones count them once.
// A cell does not tell whether it has such a series, so at the first later epoch all cells of summary.HealthMetrics
// become unchecked. Before a read uses one, the series indexes of its time name the services with such a series, and
// their cells become gaps. No other service is rebuilt.

const redundantServicesSelector = "rollup.redundant_services.v1"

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
		gaps = append(gaps, newGap(tenant, segment.AllServices, summary.HealthMetrics, times))
	}
	return gaps
}

// mergesServers reports whether redundant Prometheus servers count once under epoch, which is nil without a cluster.
func mergesServers(epoch *catalog.Epoch) bool {
	return epoch == nil || epoch.ClusterVersion >= model.Version050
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
func (r *replica) finishCheck(tenant string, times model.TimeRange, services []string) {
	r.advanceMutex.Lock()
	defer r.advanceMutex.Unlock()
	if r.getUnchecked()[tenant].Overlaps(times) {
		for _, service := range services {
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
	for _, service := range services {
		r.views = slices.Delete(r.views, 0, len(r.views)-1)
		r.addGapsLocked(newGap(tenant, service, summary.HealthMetrics, checked))
	}
	r.unchecked.Store(new(unchecked.withTimes(tenant, unchecked[tenant].Subtract(checked))))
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
		if r := p.store.replicas[selectedScope.Partition].Load(); r != nil && len(r.getUnchecked()) > 0 {
			unchecked = unchecked.Union(r.getUnchecked()[p.snapshot.Tenant])
		}
	}
	if len(unchecked) == 0 {
		return nil
	}
	var ranges []model.TimeRange
	for _, cells := range p.ranges {
		if cells.Layers&segment.GetLayers(summary.HealthMetrics) != 0 {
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
	for _, times := range p.findUncheckedTimes(scopes) {
		services, err := p.listRedundantServices(ctx, times)
		if err != nil {
			return err
		}
		for _, r := range p.store.listReplicas() {
			r.finishCheck(p.snapshot.Tenant, times, services[r.partition])
		}
	}
	return nil
}

// acceptsUnchecked is true for a rebuild, whose result stays unchecked.
func (p *pieceRead) acceptsUnchecked() bool {
	return p.isRebuild || p.copiesUnchecked || !mergesServers(p.snapshot.Epoch)
}

// listRedundantServices returns the services whose cells in times can depend on a series with a replica label.
func (p *pieceRead) listRedundantServices(ctx context.Context, times model.TimeRange) (map[Partition][]string, error) {
	times.Start = max(times.Start, summary.ValidTimes.Start) - summary.MaxDependencyNanos
	services := map[Partition][]string{}
	request := query.ScanRequest{Signal: model.Metrics, Times: times, Selector: redundantServicesSelector}
	return services, p.queries.ScanReduced(ctx, p.snapshot, request, func(partial []byte) error {
		reader := wire.NewReader(partial)
		for len(reader.Remaining()) > 0 {
			service := reader.ReadString()
			if partition := GetPartition(p.snapshot.Tenant, service); !slices.Contains(services[partition], service) {
				services[partition] = append(services[partition], service)
			}
		}
		return reader.Err()
	})
}

func compileRedundantServicesSelector([]byte) (query.Selector, error) {
	return query.Selector{Runs: &query.RunSelector{
		GetDetail: func(series []byte) part.Detail {
			if block.HasReplicaLabel(series) {
				return part.DetailSeries
			}
			return part.DetailNone
		},
		FilterRuns:  func(context.Context, *block.RunTable) {},
		ListColumns: func([]byte) ([]string, bool) { return []string{block.ColumnOrigin}, true },
		Reduce: func(table *block.RunTable, points *block.Block) (partial []byte) {
			var previous []byte
			for _, run := range table.Runs { // The service of a row is not always that of its resource.
				origin := points.FindColumn(block.ColumnOrigin, block.Bytes).GetBytes(int(run.FirstRow))
				if service := block.GetOriginService(origin); !bytes.Equal(service, previous) {
					partial, previous = wire.AppendBytes(partial, service), service
				}
			}
			return partial
		},
	}}, nil
}
