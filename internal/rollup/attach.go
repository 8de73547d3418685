package rollup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// A node keeps a partition that it has lost for a fraction of the time that it had it, so that the new replicas can
// copy it. The assignments of a cluster that is starting thus end at once.
const (
	handoverDivisor = 8
	maxHandoverTime = time.Hour
)

// tenure is the period for which a partition has been assigned to this node.
type tenure struct{ start, end time.Time }

// updateReplicas creates and drops replicas as the placement demands, and makes those current that are not.
func (s *Store) updateReplicas(ctx context.Context) error {
	s.attachMutex.Lock()
	defer s.attachMutex.Unlock()
	current, now := s.placement.getAssignment(), time.Now()
	var stale []*replica
	for partition := range Partition(PartitionCount) {
		r, period := s.replicas[partition].Load(), &s.tenures[partition]
		switch rank := current.findRank(partition, s.self.ID); {
		case rank < replicaCount:
			if r == nil {
				r = newReplica(partition)
				s.replicas[partition].Store(r)
			}
			period.end = now
			if period.start.IsZero() {
				period.start = now
			}
		case now.Sub(period.end) > min(period.end.Sub(period.start)/handoverDivisor, maxHandoverTime):
			r, *period = nil, tenure{}
			s.replicas[partition].Store(nil)
		}
		if r == nil {
			continue
		}
		if _, isCurrent := r.getPosition(); !isCurrent {
			stale = append(stale, r)
		}
	}
	if len(stale) == 0 {
		return nil
	}
	ctx, request := admission.Start(ctx, admission.Repair, "")
	defer request.Finish()
	defer s.notifyProgress()
	for _, group := range groupByEpoch(stale) {
		if err := s.attachReplicas(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

func groupByEpoch(replicas []*replica) [][]*replica {
	groups := map[model.EpochNumber][]*replica{}
	for _, r := range replicas {
		current, _ := r.getPosition()
		groups[current.Epoch] = append(groups[current.Epoch], r)
	}
	return slices.Collect(maps.Values(groups))
}

// attachReplicas moves replicas with one position, which can be of any age, to the newest epoch. It fetches only the
// unflushed rows. The times of all parts that can have other new rows become gaps.
func (s *Store) attachReplicas(ctx context.Context, replicas []*replica) error {
	state := s.options.Catalog.State()
	previous, _ := replicas[0].getPosition()
	importCount, epoch := state.CountImports(), state.GetNewestEpoch()
	if epoch == nil || epoch.Number < previous.Epoch {
		return nil
	}
	cuts := make([]uint64, len(epoch.Cuts))
	copy(cuts, previous.Cuts)
	for index, shard := range state.ListShards() {
		cuts[index] = min(max(cuts[index], shard.FlushedIndex), epoch.Cuts[index])
	}
	// The parts are listed last, so they have all rows up to cuts that retention has not removed.
	parts := state.ListParts(func(part *catalog.Part) bool {
		return previous.Epoch == 0 || part.AllRowsEpoch > previous.Epoch ||
			part.Kind == catalog.Manifest && part.CreatedAt >= previous.LeaseTime
	})
	isPending := func(part *catalog.Part) bool {
		return part.Kind != catalog.Flushed && part.FirstRowEpoch > epoch.Number
	}
	if previous.ImportCount != importCount && slices.ContainsFunc(parts, isPending) {
		return nil // A rebuild before the epoch of an import would omit its rows.
	}
	gaps, horizons := listGaps(parts, replicas)
	for _, r := range replicas {
		r.counters.raiseHorizons(horizons)
	}
	step := advance{
		Store: s, group: replicas, cuts: cuts, epochs: []*catalog.Epoch{epoch}, importCount: importCount, gaps: gaps,
	}
	return step.run(ctx)
}

// listGaps returns the cells of each replica in which parts can have rows, and by tenant the end of their points.
func listGaps(parts []*catalog.Part, replicas []*replica) (map[Partition][]*segment.Region, map[string]int64) {
	ranges, horizons := map[serviceKey][]model.TimeRange{}, map[string]int64{}
	for _, part := range parts {
		for _, rows := range part.Segments {
			key := serviceKey{rows.Tenant, segment.AllServices}
			if rows.FirstService == rows.LastService {
				key.service = rows.FirstService
			}
			if rows.Signal == model.Metrics {
				if horizon, found := horizons[rows.Tenant]; !found || rows.Times.End > horizon {
					horizons[rows.Tenant] = rows.Times.End
				}
				rows.Times.End += summary.LookbackNanos // A point changes the increase of its successor.
			}
			ranges[key] = append(ranges[key], rows.Times)
		}
	}
	gaps := map[Partition][]*segment.Region{}
	for key, times := range ranges {
		gap := newGap(key.tenant, segment.AllServices, summary.AllTables, segment.NewTimeSet(times...).Simplify())
		for _, r := range replicas {
			if key.service == segment.AllServices || GetPartition(key.tenant, key.service) == r.partition {
				gaps[r.partition] = append(gaps[r.partition], gap)
			}
		}
	}
	return gaps, horizons
}
