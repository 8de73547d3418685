package rollup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// A node keeps a partition that it has lost for a fraction of the time that it had it, so that the new replicas can
// copy it. The assignments of a cluster that is starting thus end at once.
const (
	handoverDivisor = 8
	maxHandoverTime = time.Hour
)

// maxResumeLag is the lag up to which a replica catches up from the logs even if it could copy another replica.
const maxResumeLag = 15 * time.Second

// tenure is the period for which a partition has been assigned to this node.
type tenure struct{ start, end time.Time }

// updateReplicas creates and drops replicas as the placement demands, and makes those current that are not.
func (s *Store) updateReplicas(ctx context.Context) (err error) {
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
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	defer s.notifyProgress()
	for _, group := range groupByEpoch(stale) {
		isResumed, groupErr := s.resumeReplicas(ctx, group)
		if !isResumed && groupErr == nil {
			groupErr = s.attachReplicas(ctx, group)
		}
		err = errors.Join(err, groupErr)
	}
	return err
}

// resumeReplicas makes replicas with one position current by summarizing the rows that they have missed. It returns
// false if those rows are no longer in logs or flushes, or if copying their cells from other replicas is cheaper.
func (s *Store) resumeReplicas(ctx context.Context, replicas []*replica) (bool, error) {
	previous, _ := replicas[0].getPosition()
	newest := s.getNewestPosition()
	if newest == nil || newest.Epoch < previous.Epoch || !previous.canReach(newest, catalog.RecentEpochLifetime) ||
		!previous.canReach(newest, maxResumeLag) && len(s.listPeerReplicas(ctx, replicas)) == len(replicas) {
		return false, nil
	}
	if err := s.catchUp(ctx, replicas, newest); model.HasCode(err, model.CodeGone) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, r := range replicas {
		r.setCurrent(true)
	}
	return true, nil
}

func groupByEpoch(replicas []*replica) [][]*replica {
	groups := map[model.EpochNumber][]*replica{}
	for _, r := range replicas {
		current, _ := r.getPosition()
		groups[current.Epoch] = append(groups[current.Epoch], r)
	}
	return slices.Collect(maps.Values(groups))
}

// attachReplicas moves replicas with one position, which can be of any age, to the newest epoch. It summarizes nothing:
// the times of the parts and log entries that can have new rows become gaps.
func (s *Store) attachReplicas(ctx context.Context, replicas []*replica) error {
	state := s.options.Catalog.State()
	previous, _ := replicas[0].getPosition()
	importCount, epoch := state.CountImports(), state.GetNewestEpoch()
	if epoch == nil || epoch.Number < previous.Epoch {
		return nil
	}
	unflushedSegments, err := s.fetchUnflushedExtents(ctx, previous, epoch)
	if err != nil {
		return err
	}
	// The parts are listed last, so they have all other rows of the epoch that retention has not removed.
	parts := state.ListParts(func(part *catalog.Part) bool {
		return previous.Epoch == 0 || part.AllRowsEpoch > previous.Epoch ||
			part.Kind == catalog.Manifest && part.CreatedAt >= previous.LeaseTime
	})
	isPending := func(part *catalog.Part) bool {
		return !part.IsOwnFlush() && part.FirstRowEpoch > epoch.Number
	}
	if previous.ImportCount != importCount && slices.ContainsFunc(parts, isPending) {
		return nil // A rebuild before the epoch of an import would omit its rows.
	}
	gaps, horizons, err := s.listGaps(ctx, append(parts, &catalog.Part{Segments: unflushedSegments}), replicas)
	if err != nil {
		return err
	}
	next, discardedTimes := newPosition(epoch, importCount), state.ListDiscardedTimes(previous.Epoch)
	for _, r := range replicas {
		r.counters.raiseHorizons(horizons[r.partition])
		r.attachedEpoch.Store(uint64(next.Epoch))
		r.addEpoch(next, nil, append(r.discardRows(discardedTimes), gaps[r.partition]...))
		r.setCurrent(true)
	}
	s.isCheckpointRequested.Store(true) // The journal does not lead from the last checkpoint to next.
	return nil
}

// fetchUnflushedExtents describes the unflushed rows of epoch that follow previous.
func (s *Store) fetchUnflushedExtents(
	ctx context.Context, previous *position, epoch *catalog.Epoch,
) (extents []model.Segment, err error) {
	var ranges []epochRange
	for index, shard := range s.options.Catalog.State().ListShards() {
		entries := model.LogRange{Shard: shard.ID, After: shard.FlushedIndex, Through: epoch.Cuts[index]}
		if previous.Cuts != nil {
			entries.After = max(entries.After, previous.Cuts[index])
		}
		if entries.After < entries.Through {
			ranges = append(ranges, epochRange{entries: entries})
		}
	}
	var mutex sync.Mutex
	err = s.callLogHolders(ctx, ranges, nil, func(ctx context.Context, node model.Peer, ranges []epochRange) error {
		receivedSegments, err := rpc.Invoke[[]model.LogRange, []model.Segment](
			ctx, s.options.Transport, node, rpc.Bulk, extentsMethod, listEntries(ranges))
		mutex.Lock()
		defer mutex.Unlock()
		extents = append(extents, receivedSegments...)
		return err
	})
	return extents, err
}
