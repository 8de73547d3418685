package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
)

const (
	maxFeedBytes = 32 << 20
	// feedEntryOverheadBytes accounts for the slice header of a retained entry.
	feedEntryOverheadBytes = 24
	// checkpointInterval is the number of entries between Raft snapshots.
	checkpointInterval = 4096
)

// replica is the consensus.StateMachine of the catalog.
type replica struct {
	client  *catalogAccess
	group   *consensus.Group
	state   *catalog.State
	applied broadcast
	leader  atomic.Pointer[leader] // Nil unless this replica leads.
	tasks   sync.WaitGroup

	checkpointIndex uint64
	encodings       singleflight.Group

	feedMutex sync.Mutex
	feedAfter uint64 // feed[0] has index feedAfter+1.
	feed      [][]byte
	feedBytes int
}

// NewStateMachine returns the state machine of the local replica of CatalogGroup.
func (c *catalogAccess) NewStateMachine(group *consensus.Group) consensus.StateMachine {
	catalogReplica := &replica{client: c, group: group, state: catalog.NewState()}
	catalog.ShareParts(catalogReplica.state, c.state)
	c.replica.Store(catalogReplica)
	return catalogReplica
}

func (r *replica) Apply(index, _ uint64, data []byte, _ any) any {
	result := r.state.Apply(index, data)
	r.appendToFeed(index, slices.Clone(data))
	if index-r.checkpointIndex >= checkpointInterval || r.checkpointIndex < r.state.GetErasureDeletionIndex() {
		r.checkpointIndex = index
		checkpoint := r.state.CreateCheckpoint()
		r.tasks.Go(func() { r.group.Compact(index, checkpoint.Encode()) })
	}
	return result
}

func (r *replica) Restore(index uint64, snapshot []byte) {
	if err := r.state.Restore(snapshot); err != nil {
		panic(fmt.Errorf("restore the catalog at index=%d: %w", index, err))
	}
	r.checkpointIndex = index
	r.feedMutex.Lock()
	defer r.feedMutex.Unlock()
	r.feedAfter, r.feed, r.feedBytes = index, nil, 0
}

func (r *replica) OnLeadershipChange(isLeader bool, term uint64) {
	if previous := r.leader.Swap(nil); previous != nil {
		previous.stop()
	}
	if isLeader {
		ctx, stop := context.WithCancel(context.Background())
		electedLeader := newLeader(r, stop)
		electedLeader.term = term
		r.leader.Store(electedLeader)
		r.tasks.Go(func() { electedLeader.run(ctx) })
	}
	r.applied.notify()
}

func (r *replica) Close() {
	r.OnLeadershipChange(false, 0)
	r.client.replica.CompareAndSwap(r, nil)
	r.tasks.Wait()
}

func (r *replica) appendToFeed(index uint64, entry []byte) {
	r.feedMutex.Lock()
	r.feed = append(r.feed, entry)
	r.feedBytes += len(entry) + feedEntryOverheadBytes
	for r.feedBytes > maxFeedBytes {
		r.feedBytes -= len(r.feed[0]) + feedEntryOverheadBytes
		r.feed[0], r.feed = nil, r.feed[1:]
	}
	r.feedAfter = index - uint64(len(r.feed))
	r.feedMutex.Unlock()
	r.applied.notify()
}

// readFeed returns what follows the index after, which is nothing if the replica is not ahead of it.
func (r *replica) readFeed(after uint64) feedResponse {
	r.feedMutex.Lock()
	if after == 0 || after < r.feedAfter {
		r.feedMutex.Unlock()
		// Followers that start together share one checkpoint, and receive the later commands as log entries.
		checkpoint, _, _ := r.encodings.Do("", func() (any, error) { return r.state.CreateCheckpoint().Encode(), nil })
		return feedResponse{Checkpoint: checkpoint.([]byte)}
	}
	defer r.feedMutex.Unlock()
	return feedResponse{Entries: slices.Clone(r.feed[min(after-r.feedAfter, uint64(len(r.feed))):])}
}

func (r *replica) propose(ctx context.Context, entry []byte) (catalog.Result, error) {
	proposal, err := r.group.Propose(entry, nil)
	if err != nil {
		return catalog.Result{}, err
	}
	result, err := proposal.Wait(ctx)
	if err != nil {
		return catalog.Result{}, err
	}
	return result.(catalog.Result), nil
}
