package consensus

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wal"
)

const (
	// The limits on proposals that are not yet applied. Each admits one more proposal of any size.
	maxGroupProposedBytes = 64 << 20
	maxHostProposedBytes  = 256 << 20
	proposalOverheadBytes = 256
)

// Status describes a replica.
type Status struct {
	Leader        model.Peer // Zero if unknown.
	IsLeader      bool       // True between OnLeadershipChange(true) and the loss of leadership.
	Term          uint64
	SnapshotIndex uint64 // ReadEntries can read after this index.
	AppliedIndex  uint64
	CommitIndex   uint64
	Voters        []model.Peer
	Learners      []model.Peer
	// ConfirmedAt is, while IsLeader, a recent time before which no later leader can have committed an entry.
	ConfirmedAt time.Time
	// CaughtUp lists, on the leader only, the members that respond and have nearly all committed entries.
	CaughtUp []model.NodeID
	// PayloadHolders lists those followers among CaughtUp that get whole entries, and so can lead without a fetch.
	PayloadHolders []model.NodeID
	// AwaitedVoters lists the unreachable voters that keep the replica from rejoining.
	AwaitedVoters []model.Peer
	IsRejoining   bool // The replica has restarted, and cannot yet support every candidate.
	IsDiskStalled bool // See Host.IsDiskStalled.
}

// Group is the local replica of a Raft group. Its methods are safe for concurrent use.
type Group struct {
	id            GroupID
	host          *Host
	replica       *replica // Only tasks on the loop use it.
	store         *logStore
	applier       *applier
	appliedIndex  atomic.Uint64
	commitIndex   atomic.Uint64
	proposedBytes atomic.Int64
	// isHeartbeatPosted is set while the loop has a task that calls sendExtraHeartbeat.
	isHeartbeatPosted atomic.Bool
	fetchMutex        sync.Mutex // Held by fetchPayloads.

	mutex             sync.Mutex
	status            Status
	lacksSecondVoter  bool        // After a Recovery.
	leaderTerm        uint64      // The term in which Raft is the leader, or zero.
	queuedProposals   []*Proposal // Not yet given to Raft.
	isStepPosted      bool        // The loop has a task that gives them to Raft.
	pendingCompaction *compaction // The newest request, until its file is written.
}

// Proposal is an entry that awaits its Apply.
type Proposal struct {
	data   []byte
	local  any
	result any
	err    error
	done   chan struct{}
}

// Wait returns the result of Apply. After an error the entry may still commit.
func (p *Proposal) Wait(ctx context.Context) (any, error) {
	select {
	case <-p.done:
		return p.result, p.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ID returns the ID of the group.
func (g *Group) ID() GroupID { return g.id }

// Propose appends nonempty data to the log, in call order, without blocking. The log has a copy, so the caller can
// reuse data once Wait has returned a result.
// The error is CodeNotLeader, with the leader if known, or CodeUnavailable under backpressure or a full disk.
// Within one leadership, no accepted proposal is skipped.
func (g *Group) Propose(data []byte, local any) (*Proposal, error) {
	return g.ProposeWithin(data, local, 0)
}

// ProposeWithin is Propose, except that the entry can wait for maxDelay, to share messages and fsyncs with others.
func (g *Group) ProposeWithin(data []byte, local any, maxDelay time.Duration) (*Proposal, error) {
	proposal := &Proposal{data: data, local: local, done: make(chan struct{})}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case len(data) == 0:
		return nil, model.Errorf(model.CodeInvalidArgument, "proposal to group=%d has no data", g.id)
	case !g.status.IsLeader:
		return nil, g.createNotLeaderErrorLocked()
	case g.lacksSecondVoter:
		return nil, model.Errorf(model.CodeUnavailable,
			"group=%d has one voter since its recovery, and accepts nothing until another node has a replica", g.id)
	case g.host.isDiskStalled.Load():
		return nil, model.Errorf(model.CodeUnavailable, "the leader of group=%d cannot write to its disk", g.id)
	case g.proposedBytes.Load() > maxGroupProposedBytes || g.host.proposedBytes.Load() > maxHostProposedBytes:
		return nil, model.Errorf(model.CodeUnavailable,
			"replication is behind: group=%d has proposed_bytes=%d and its node has %d",
			g.id, g.proposedBytes.Load(), g.host.proposedBytes.Load())
	}
	g.addProposedBytes(len(data) + proposalOverheadBytes)
	g.queuedProposals = append(g.queuedProposals, proposal)
	switch h := g.host; {
	case g.isStepPosted:
	case maxDelay == 0:
		g.isStepPosted = true
		h.inbox.post(g.replica.stepProposals)
	case h.hasDelayedProposals.CompareAndSwap(false, true):
		time.AfterFunc(maxDelay, func() { h.inbox.post(h.stepDelayedProposals) })
	}
	return proposal, nil
}

func (h *Host) stepDelayedProposals() {
	h.hasDelayedProposals.Store(false)
	for _, r := range h.replicas {
		r.stepProposals()
	}
}

func (g *Group) addProposedBytes(byteCount int) {
	g.proposedBytes.Add(int64(byteCount))
	g.host.proposedBytes.Add(int64(byteCount))
}

func (g *Group) completeProposal(proposal *Proposal, result any, err error) {
	g.addProposedBytes(-len(proposal.data) - proposalOverheadBytes)
	proposal.data, proposal.local, proposal.result, proposal.err = nil, nil, result, err
	close(proposal.done)
}

func (g *Group) createNotLeaderErrorLocked() error {
	err := model.AsError(model.Errorf(model.CodeNotLeader, "node=%s does not lead group=%d",
		g.host.options.Transport.Self().ID, g.id))
	err.Leader = g.status.Leader
	return err
}

// ReadEntries calls visit for every applied index in (after, through], with nil data for Raft's own entries.
// The data is never header-only. The error is CodeMoved if the range was compacted, and CodeUnavailable while no peer
// can replace a corrupt or header-only entry.
func (g *Group) ReadEntries(after, through uint64, visit func(index, term uint64, data []byte) error) error {
	if commitIndex := g.commitIndex.Load(); through > commitIndex {
		return model.Errorf(model.CodeUnavailable, "group=%d has commit_index=%d, below through=%d",
			g.id, commitIndex, through)
	}
	for index := after + 1; index <= through; {
		entry, err := g.store.readEntry(index)
		if errors.Is(err, wal.ErrReleased) && g.host.ctx.Err() == nil {
			continue // The entry was copied forward or compacted during the read.
		}
		if isCorruption(err) {
			entry, err = g.store.repairEntry(index)
		}
		if err == nil && g.store.isHeaderOnly(entry) {
			if err = g.fetchPayloads(g.host.ctx, index); err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		if err := visit(index, entry.GetTerm(), getUserData(entry)); err != nil {
			return err
		}
		index++
	}
	return nil
}

func getUserData(entry *pb.Entry) []byte {
	if entry.GetType() != pb.EntryNormal || len(entry.GetData()) == 0 {
		return nil
	}
	return entry.GetData()
}

// Status returns the state of the replica. It is cheap. The caller must not modify the slices.
func (g *Group) Status() Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	status := g.status
	status.AppliedIndex, status.CommitIndex = g.appliedIndex.Load(), g.commitIndex.Load()
	status.IsDiskStalled = g.host.IsDiskStalled()
	return status
}

func (g *Group) updateStatus(update func(*Status)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update(&g.status)
}

// Reconfigure makes a leader change the voters to desiredVoters, in the background, until its leadership ends.
// A leader that is not in desiredVoters transfers leadership once the new voters are promoted.
func (g *Group) Reconfigure(desiredVoters []model.Peer) {
	desiredVoters = slices.Clone(desiredVoters)
	g.host.inbox.postLazily(func() {
		if g.replica.leaderTerm != 0 {
			g.replica.desiredVoters = desiredVoters
		}
	})
}

// TransferLeadership asks a leader to hand over to a voter, if that voter is caught up.
func (g *Group) TransferLeadership(to model.NodeID) {
	g.host.inbox.post(func() {
		if g.replica.leaderTerm != 0 {
			g.replica.yieldLeadership([]model.Peer{{ID: to}})
		}
	})
}
