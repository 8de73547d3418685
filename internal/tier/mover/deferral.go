package mover

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// Work waits for nodes that are behind for at most maxDeferralMergeDelays times MergeDelay, and maxDeferral. That spans
	// a zone outage of some minutes and the catch-up after it.
	maxDeferralMergeDelays, maxDeferral = 9, 9 * time.Minute
	// maxJobPause leaves a paused merge the time to commit within catalog.ReservationLifetime.
	maxJobPause = 2 * time.Minute
	// The cluster catches up once more than one node in nodesPerBehindNode is behind or down, and any is behind. The others
	// could not do all merges then, and the reads and copies of those would load the nodes that are behind.
	nodesPerBehindNode = 3
)

// deferralTracker knows since when each node, and the cluster, has been behind. Each node has one, so that a new planner
// continues the bounds. It is safe for concurrent use.
type deferralTracker struct {
	maxDuration time.Duration

	mutex           sync.Mutex
	behindSince     map[model.NodeID]time.Time // Of the nodes with admission.Load.WasBehind.
	catchingUpSince time.Time                  // Zero unless the cluster catches up.
}

func (t *deferralTracker) observeNodes(ctx context.Context, nodes []*catalog.Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	behindSince, now := map[model.NodeID]time.Time{}, time.Now()
	var workerCount, behindCount, downCount int
	for _, node := range nodes {
		load := admission.GetPeerLoad(ctx, node.ID)
		if load.WasBehind {
			if behindSince[node.ID] = t.behindSince[node.ID]; behindSince[node.ID].IsZero() {
				behindSince[node.ID] = now
			}
		}
		if node.IsEligible(catalog.RoleHot | catalog.RoleWarm) {
			// A node that has just caught up can still be sent the backlog of its senders.
			if workerCount++; load.IsBehind() || load.WasBehind && !t.catchingUpSince.IsZero() {
				behindCount++
			}
		} else if !node.Up && !node.Draining && node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0 {
			workerCount, downCount = workerCount+1, downCount+1
		}
	}
	t.behindSince = behindSince
	if behindCount == 0 || nodesPerBehindNode*(behindCount+downCount) <= workerCount {
		t.catchingUpSince = time.Time{}
	} else if t.catchingUpSince.IsZero() {
		t.catchingUpSince = now
	}
}

// getClusterDeferral returns for how much longer all work that can wait is deferred, and whether the cluster catches up.
func (t *deferralTracker) getClusterDeferral() (remaining time.Duration, isCatchingUp bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getRemainingLocked(t.catchingUpSince), !t.catchingUpSince.IsZero()
}

// getNodeDeferral returns for how much longer a node defers its own work whenever it is behind.
func (t *deferralTracker) getNodeDeferral(id model.NodeID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getRemainingLocked(t.behindSince[id])
}

func (t *deferralTracker) getRemainingLocked(since time.Time) time.Duration {
	if since.IsZero() {
		return t.maxDuration
	}
	return max(t.maxDuration-time.Since(since), 0)
}

// waitWhileBehind delays the next step of a scrub.
func (m *Mover) waitWhileBehind(ctx context.Context) error {
	return admission.WaitUntilCaughtUp(ctx, m.deferrals.getNodeDeferral(m.NodeID))
}

func (p *planner) observeLoads(ctx context.Context) {
	p.deferrals.observeNodes(ctx, p.Catalog.State().ListNodes())
	if p.isCatchingUp() {
		p.metrics.isDeferring.Set(1)
	} else {
		p.metrics.isDeferring.Set(0)
	}
}

func (p *planner) isCatchingUp() bool {
	_, isCatchingUp := p.deferrals.getClusterDeferral()
	return isCatchingUp
}

// computeMaxFlushAge returns the age from which the merge of a flushed part no longer waits. It is lower if flushes would
// take too much of the free disk space until then. Backups do not depend on it, because they upload flushed parts.
func (p *pass) computeMaxFlushAge(flushedParts []*catalog.Part) time.Duration {
	maxAge := p.options.MergeDelay + p.deferrals.maxDuration
	if len(flushedParts) == 0 {
		return maxAge
	}
	allowedGrowth := float64(p.placement.ComputeFreeBytes()) / float64(max(earlyMergeSpaceDivisor*sumSizes(flushedParts), 1))
	return time.Duration(min(float64(maxAge), allowedGrowth*float64(p.leaseTime-flushedParts[0].CreatedAt)))
}

// computeAllowedDelay returns for how long the merge of inputs can wait for nodes that are behind.
func (p *pass) computeAllowedDelay(class jobClass, inputs []*catalog.Part) time.Duration {
	if len(p.compactions) > 0 || slices.ContainsFunc(inputs, p.Catalog.State().IsAwaitedByErasure) {
		return 0
	}
	if class.reason == reasonFlushed {
		return p.maxFlushAge - (p.leaseTime - inputs[0].CreatedAt)
	}
	remaining, _ := p.deferrals.getClusterDeferral()
	return remaining
}

// isMoveDeferred reports whether a move waits for the cluster, or for executor unless that is zero. No move waits that
// adds durability, frees a disk, or that a backup, a drain or a compaction needs.
func (p *pass) isMoveDeferred(cause reason, entry *catalog.Part, executor model.NodeID) bool {
	canWait := cause == reasonAge || cause == reasonRebalance || cause == reasonRefill && entry.HasObject()
	if !canWait || len(p.compactions) > 0 {
		return false
	}
	remaining, isCatchingUp := p.deferrals.getClusterDeferral()
	return isCatchingUp && remaining > 0 || p.placement.IsBehind(executor) && p.deferrals.getNodeDeferral(executor) > 0
}
