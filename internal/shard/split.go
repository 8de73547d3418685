package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// codeFenced refuses a batch or a lookup outside a shard's Fence. CallOwner replaces it.
	codeFenced model.Code = "fenced"
	// splitTimeout bounds one attempt, so that a stalled peer does not block the node's other splits.
	splitTimeout    = 2 * flushTimeout
	splitRetryDelay = 200 * time.Millisecond
)

// checkFenceLocked returns codeFenced unless the shard takes the batches with a routing hash.
func (r *replica) checkFenceLocked(hash uint64) error {
	if r.table.Fence.Range.Contains(hash) {
		return nil
	}
	return model.Errorf(codeFenced, "shard=%d is handing the source over to a new shard", r.shard)
}

// CallOwner is CallLeader for route.Shard. If that is split, it waits for the child that gets route.Hash, and calls that.
func (m *Manager) CallOwner(ctx context.Context, route Route, call func(model.ShardID, model.Peer) error) error {
	deadline := time.Now().Add(failoverTimeout)
	for {
		err := m.CallLeader(ctx, route.Shard, func(leader model.Peer) error { return call(route.Shard, leader) })
		if !model.HasCode(err, codeFenced) {
			return err
		}
		for parent := route.Shard; route.Shard == parent; route.Shard = m.options.Catalog.State().LocateHash(route.Hash) {
			if time.Now().After(deadline) {
				return model.Errorf(model.CodeUnavailable, "%s", model.AsError(err).Message)
			}
			if err := admission.Sleep(ctx, cutPollInterval); err != nil {
				return err
			}
		}
	}
}

// getTargetFence returns the Fence that shard has after its current split, if any.
func getTargetFence(state *catalog.State, shard *catalog.Shard) Fence {
	return Fence{cmp.Or(shard.TargetRange, shard.Range), state.GetInitialShardCount()}
}

// needsSplit reports whether the replica leads, and its table or its children have not reached what the catalog states.
func (r *replica) needsSplit() bool {
	state := r.manager.options.Catalog.State()
	shard, lacksLeader := state.GetShard(r.shard), func(child *catalog.Shard) bool { return child.Leader == 0 }
	if shard == nil || shard.IsPending() {
		return false
	}
	hasChildren := shard.TargetRange.Count != 0
	if hasChildren && slices.ContainsFunc(state.ListPendingChildren(r.shard), lacksLeader) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.leader != nil && (hasChildren || shard.Range != r.table.Fence.Range || r.table.IsHandingOver)
}

func (r *replica) startSplitIfDue(ctx context.Context, tasks *sync.WaitGroup) {
	if !r.needsSplit() || !r.isSplitting.CompareAndSwap(false, true) {
		return
	}
	tasks.Go(func() {
		defer r.isSplitting.Store(false)
		err := r.splitShard(ctx)
		if err != nil && admission.Sleep(ctx, splitRetryDelay) == nil {
			r.manager.options.Logger.Info("the split of a shard is postponed", "shard", r.shard, "error", err)
		}
	})
}

// splitShard hands the streams outside the shard's target range over to its children. Any later leader can repeat it.
// A flush raises the next cut, so the flushes order the steps for every epoch:
//   - One that has a stream in a child has all its batches in the parent.
//   - Each has every stream. If it has one in both shards, the copies are equal.
func (r *replica) splitShard(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	r.mutex.Lock()
	leader, currentRange := r.leader, r.table.Fence.Range
	r.mutex.Unlock()
	if err := r.manager.options.Catalog.Sync(ctx); err != nil || !r.needsSplit() {
		return err
	}
	state := r.manager.options.Catalog.State()
	shard := state.GetShard(r.shard)
	fence, children := getTargetFence(state, shard), state.ListPendingChildren(r.shard)
	if len(children) > 0 && children[0].Range.Count != fence.Range.Count {
		return nil // The catalog has changed between the two reads.
	}
	if currentRange == fence.Range { // Senders are waiting for an interrupted split.
		return r.completeSplit(ctx, fence, children)
	}
	// A node fences one shard at a time, so that its flushes wait for no others.
	if err := r.manager.splitSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.manager.splitSlot.Release(1)
	if err := r.commitFence(ctx, leader, fence, children); err != nil {
		return err
	}
	return r.completeSplit(ctx, fence, children)
}

// completeSplit runs the steps that follow the commit of fence.
func (r *replica) completeSplit(ctx context.Context, fence Fence, children []*catalog.Shard) error {
	fenceIndex, err := r.handOverStreams(ctx, fence, children)
	if err != nil {
		return err
	}
	index, err := r.commitCommand(ctx, &Command{HandedOverIndex: fenceIndex})
	if err == nil {
		err = r.flush(ctx)
	}
	if err != nil || len(children) == 0 {
		return err
	}
	return r.manager.options.Catalog.FinishSplit(ctx, catalog.FinishSplitCommand{Shard: r.shard, Range: fence.Range, Index: index})
}

// commitFence first checks that children can take over, and flushes, so that the fenced senders wait only briefly.
// It commits only in the term of leader, because another can have set a later fence since.
func (r *replica) commitFence(ctx context.Context, leader *leaderState, fence Fence, children []*catalog.Shard) error {
	for _, child := range children {
		if err := r.manager.invokeLeader(ctx, child.ID, syncCatalogMethod); err != nil {
			return err
		}
	}
	if err := r.flush(ctx); err != nil {
		return err
	}
	var pendingProposal proposal
	err := r.newNotLeaderError()
	if r.mutex.Lock(); r.leader == leader {
		pendingProposal, err = r.proposeCommandLocked(&Command{Fence: &fence})
	}
	r.mutex.Unlock()
	if err == nil {
		_, err = waitForCommand(ctx, pendingProposal)
	}
	return err
}

// handOverStreams returns the index of fence once each of children has flushed its streams.
func (r *replica) handOverStreams(ctx context.Context, fence Fence, children []*catalog.Shard) (uint64, error) {
	r.mutex.Lock()
	base, headers, index := r.base, r.headers, r.table.Index
	r.mutex.Unlock()
	table := base.Advance(headers, index)
	if table.Fence != fence {
		return 0, fmt.Errorf("shard=%d has fence=%v, expected %v", r.shard, table.Fence, fence)
	}
	if err := r.flush(ctx); err != nil {
		return 0, err
	}
	state := r.manager.options.Catalog.State()
	catalogIndex, recoveryIndex := state.GetIndex(), state.GetShard(r.shard).Recovery.Index
	return table.FenceIndex, admission.ForEach(ctx, len(children), transferConcurrency, func(ctx context.Context, index int) error {
		child := children[index]
		for _, handover := range table.buildHandovers(getTargetFence(state, child), catalogIndex, recoveryIndex) {
			if _, err := r.manager.Commit(ctx, child.ID, Command{Handover: handover}); err != nil {
				return err
			}
		}
		return r.manager.invokeLeader(ctx, child.ID, flushMethod)
	})
}

// restoreFence gives t, which is the table of a recovery, the Fence that it can have lost.
func (t *Table) restoreFence(state *catalog.State, id model.ShardID) {
	shard := state.GetShard(id)
	if shard == nil || shard.IsPending() {
		return
	}
	if fence := getTargetFence(state, shard); fence.Range != t.Fence.Range {
		t.setFence(fence, t.Index)
	}
	if t.IsHandingOver && shard.TargetRange.Count == 0 {
		t.removeFencedStreams(t.Index)
	}
}
