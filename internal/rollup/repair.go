package rollup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// minRepairedNanos is the least age up to which a repair copies. It starts at a whole hour, as the coarsest cells do.
const minRepairedNanos = 30 * summary.MinuteNanos

// repairRecentGaps copies the recent cells that the replicas have missed from the other replicas, newest first. Until
// then those serve all reads, so it has the priority of flushes. Older gaps, and all that need rows, are left to
// rebuildGaps.
func (b *rebuilder) repairRecentGaps(ctx context.Context) error {
	attachCount, newest := b.attachCount.Load(), b.options.Catalog.State().GetNewestEpoch()
	if newest == nil {
		return nil
	}
	times := model.TimeRange{Start: newest.SealedAt - minRepairedNanos, End: summary.ValidTimes.End}
	recent, current := segment.TimeSet{summary.AlignTimes(times, summary.HourNanos)}, b.placement.getAssignment()
	planner := rebuildPlanner{rebuilder: b, group: slices.DeleteFunc(b.listCurrentReplicas(), func(r *replica) bool {
		return current.findRank(r.partition, b.self.ID) >= replicaCount ||
			!b.hasPartitionGapAfter(r.getNewestView().gaps, recent[0].Start)
	})}
	planner.peers = b.listPeerReplicas(ctx, planner.group)
	// A node that has just returned can still list the others as unreachable.
	isRepaired := !slices.ContainsFunc(planner.group, func(r *replica) bool {
		return len(planner.peers[r.partition]) == 0 && slices.ContainsFunc(current.listAssignedNodes(r.partition),
			func(node model.Peer) bool { return node.ID != b.self.ID && b.isNodeUp(node) })
	})
	var err error
	for _, layers := range rebuildStages {
		jobs := slices.DeleteFunc(planner.planJobs(layers), func(job *rebuildJob) bool {
			job.times = job.times.Intersect(recent)
			return job.usesRows || !job.isPartition || len(job.times) == 0
		})
		isRepaired, err = isRepaired && len(jobs) == 0, cmp.Or(err, b.runRepairJobs(ctx, jobs))
	}
	if isRepaired {
		b.repairedAttachCount.Store(attachCount)
	}
	return err
}

// runRepairJobs runs the steps of jobs in turn.
func (b *rebuilder) runRepairJobs(ctx context.Context, jobs []*rebuildJob) (err error) {
	for len(jobs) > 0 {
		job := jobs[0]
		stepErr := b.runAwaitedStep(ctx, "", func(ctx context.Context, _ time.Time) error {
			if job.times = job.times.Intersect(b.findGapTimes(job)); len(job.times) == 0 {
				return nil
			}
			return b.runNextStep(ctx, job, func(*rebuildJob, model.TimeRange) admission.Class { return admission.Flush })
		})
		if ctx.Err() != nil {
			return ctx.Err() // The step can still be running.
		}
		if jobs, err = jobs[1:], cmp.Or(err, stepErr); stepErr == nil && len(job.times) > 0 {
			jobs = append(jobs, job)
		}
	}
	return err
}

// IsCatchingUp reports whether this node has started or returned, and its replicas have not yet reached the newest epoch
// and copied the recent cells that the other replicas have.
func (s *Store) IsCatchingUp() bool {
	return s.options.Catalog.State().GetNewestEpoch() != nil &&
		(!s.isLoaded.Load() || s.isLagAbove(maxResumeLag) || s.repairedAttachCount.Load() != s.attachCount.Load())
}
