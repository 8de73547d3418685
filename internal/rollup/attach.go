package rollup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// A node keeps a partition that it has lost until the new replicas have copied it, and for a fraction of the time that
// it had it, because only it can serve the pinned epochs of that time without rows.
const (
	handoverDivisor = 8
	maxHandoverTime = time.Hour
)

// maxResumeLag is the lag up to which a replica catches up from the logs even if it could copy another replica.
const maxResumeLag = 15 * time.Second

// tenure is the period for which a partition has been assigned to this node.
type tenure struct{ start, end time.Time }

// updateReplicas creates and drops replicas as the placement demands, and makes those current that are not.
func (f *follower) updateReplicas(ctx context.Context) (err error) {
	f.attachMutex.Lock()
	defer f.attachMutex.Unlock()
	defer func() { f.hasAttachFailed.Store(err != nil) }()
	current, now := f.placement.getAssignment(), time.Now()
	var stale []*replica
	for partition := range Partition(PartitionCount) {
		r, period := f.replicas[partition].Load(), &f.tenures[partition]
		switch {
		case f.needsReplica(current, partition):
			if r == nil {
				r = newReplica(partition)
				f.replicas[partition].Store(r)
			}
			period.end = now
			if period.start.IsZero() {
				period.start = now
			}
		case r == nil || f.isHandedOver(r, current, *period):
			r, *period = nil, tenure{}
			f.replicas[partition].Store(nil)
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
	defer f.notifyProgress()
	for _, group := range groupByEpoch(stale) {
		isResumed, groupErr := f.resumeReplicas(ctx, group)
		if !isResumed && groupErr == nil {
			groupErr = f.attachReplicas(ctx, group)
		}
		err = errors.Join(err, groupErr)
	}
	return err
}

// needsReplica reports whether partition is assigned to this node, or all nodes that rank above it are down. Until
// those are lost, such a replica fills only the gaps that reads need, which would otherwise each scan the rows.
func (f *follower) needsReplica(current assignment, partition Partition) bool {
	rank := current.findRank(partition, f.self.ID)
	return rank < replicaCount || rank < rankedNodeCount && !slices.ContainsFunc(current.ranks[partition][:rank], f.isNodeUp)
}

func (s *replicaSet) isNodeUp(peer model.Peer) bool {
	node := s.options.Catalog.State().GetNode(peer.ID)
	return node != nil && node.Up
}

// isHandedOver reports whether r, which was assigned to this node for period, can be dropped.
func (f *follower) isHandedOver(r *replica, current assignment, period tenure) bool {
	switch elapsedTime := time.Since(period.end); {
	case elapsedTime > maxHandoverTime:
		return true
	case elapsedTime <= period.end.Sub(period.start)/handoverDivisor:
		return false
	}
	successors, completeCount := current.listAssignedNodes(r.partition), 0
	for _, node := range successors {
		if current.getReadiness(r.partition, node.ID) >= replicaLagging {
			completeCount++
		}
	}
	return completeCount == len(successors) || completeCount > 0 && f.assessReplica(r) < replicaLagging
}

// resumeReplicas makes replicas with one position current by summarizing the rows that they have missed. It returns
// false if those rows are no longer in logs or flushes, or if copying their cells from other replicas is cheaper.
func (f *follower) resumeReplicas(ctx context.Context, replicas []*replica) (bool, error) {
	previous, _ := replicas[0].getPosition()
	newest := f.getNewestPosition()
	if newest == nil || newest.Epoch < previous.Epoch || !previous.canReach(newest, catalog.RecentEpochLifetime) ||
		f.shouldCopy(ctx, replicas, previous, newest) {
		return false, nil
	}
	if err := f.catchUp(ctx, replicas, newest); model.HasCode(err, model.CodeGone) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, r := range replicas {
		r.setCurrent(true)
	}
	f.requestRepair() // The process can have stopped during a repair.
	return true, nil
}

// shouldCopy reports whether replicas, which are at previous, are far behind peers that are complete and current. The
// leaders would summarize their flushes again for this node alone. After a restart of all nodes, they do so once for all,
// and the only current peer can be an empty one that a third node has started meanwhile.
func (f *follower) shouldCopy(ctx context.Context, replicas []*replica, previous, newest *position) bool {
	if previous.canReach(newest, maxResumeLag) {
		return false
	}
	peers := f.listPeerReplicas(ctx, replicas)
	isSource := func(peer peerReplica) bool { return !peer.isLagging && !f.hasRecentPartitionGap(peer.gaps) }
	return !slices.ContainsFunc(replicas, func(r *replica) bool { return !slices.ContainsFunc(peers[r.partition], isSource) })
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
func (f *follower) attachReplicas(ctx context.Context, replicas []*replica) error {
	state := f.options.Catalog.State()
	previous, _ := replicas[0].getPosition()
	importCount, epoch := state.CountImports(), state.GetNewestEpoch()
	if epoch == nil || epoch.Number < previous.Epoch {
		return nil
	}
	unflushedSegments, err := f.fetchUnflushedExtents(ctx, previous, epoch)
	if err != nil {
		return err
	}
	// The parts are listed last, so they have all other rows of the epoch that retention has not removed.
	parts := f.listLaterParts(ctx, previous)
	isPending := func(part *catalog.Part) bool {
		return !part.IsOwnFlush() && part.FirstRowEpoch > epoch.Number
	}
	if previous.ImportCount != importCount && slices.ContainsFunc(parts, isPending) {
		return nil // A rebuild before the epoch of an import would omit its rows.
	}
	gaps, horizons, err := f.listGaps(ctx, append(parts, &catalog.Part{Segments: unflushedSegments}), replicas)
	if err != nil {
		return err
	}
	next, discardedTimes := newPosition(epoch, importCount), state.ListDiscardedTimes(previous.Epoch)
	erasures := state.ListRowChanges(previous.Epoch, next.Epoch)
	f.attachCount.Add(1)
	defer f.requestRepair()
	for _, r := range replicas {
		r.counters.raiseHorizons(horizons[r.partition])
		r.forgetRenamedStreams(next)
		r.attachedEpoch.Store(uint64(next.Epoch))
		r.addEpoch(next, nil, slices.Concat(r.discardRows(discardedTimes), r.discardMaskedRows(erasures, next), gaps[r.partition]))
		r.setCurrent(true)
	}
	f.checkpoints.isCheckpointRequested.Store(true) // The journal does not lead from the last checkpoint to next.
	return nil
}
