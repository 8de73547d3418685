package consensus

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 4096
	maxInflightBytes    = 4 << 20
	maxApplyingBytes    = 8 << 20
)

// remoteReplica is what a replica knows about another one of its group.
type remoteReplica struct {
	followerState
	peer            model.Peer
	lastContactTick int       // Zero if it has sent nothing.
	confirmedAt     time.Time // When this replica sent the last heartbeat that it has answered.
}

// followerState is what a leader knows about a follower. It lasts one leadership.
type followerState struct {
	deferral deferral
	// matchIndex is the follower's last acknowledgement, or zero if it last refused an append.
	matchIndex    uint64
	latency       appendLatency
	slowUntilTick int // See slowFollowerTicks.
}

// replica is the Raft state of a Group. Only the loop uses it.
type replica struct {
	host       *Host
	group      *Group
	store      *logStore
	node       *raft.RawNode
	logger     *slog.Logger
	membership membership // As given to Raft.
	remotes    map[uint64]*remoteReplica
	rejoin     rejoin

	// promptFollowers has a replica ID, or zero, for each follower that a commit needs. See deferral.
	promptFollowers  []uint64
	suspensionPhase  suspensionPhase
	silenceStartTime time.Time // See verifyWitnesses. It is zero unless a suspension is due.

	rankedVoters         []model.NodeID // See PreferHolders. Nil if the group must have no header-only entries.
	isFetchingPayloads   bool
	nextFetchWarningTick int

	isDirty          bool
	isStopped        bool
	timer            electionTimer
	electedAt        time.Time         // Of the last leadership.
	incomingSnapshot *incomingSnapshot // Set while its MsgSnap is stepped.

	// These are zero unless Raft is the leader.
	leaderTerm uint64
	// One for each entry of leaderTerm with user data that is not yet given to the applier.
	proposals         []*Proposal
	desiredVoters     []model.Peer
	transferStartTick int
	progress          commitProgress
	recentCommits     [2]uint64 // The commit index at the last two samples, older first.

	holders        []uint64 // Replica IDs. Nil while every follower gets whole entries.
	lastWholeIndex uint64   // With holders, the entries through it are still sent whole.
	payloadCheck   *payloadCheck
}

func (h *Host) startReplica(store *logStore) *replica {
	id, snapshot := store.state.Group, store.state.Snapshot
	r := &replica{
		host: h, store: store, remotes: map[uint64]*remoteReplica{}, logger: h.options.Logger.With("group", id),
	}
	r.group = &Group{id: id, host: h, replica: r, store: store, status: Status{SnapshotIndex: snapshot.Index}}
	r.group.commitIndex.Store(store.state.Commit)
	node, err := raft.NewRawNode(&raft.Config{
		ID: store.state.ReplicaID, Storage: store, Logger: newRaftLogger(r.logger),
		ElectionTick: 2 * maxElectionTicks, HeartbeatTick: heartbeatTicks, // The timeouts of timeouts.go expire first.
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		StepDownOnRemoval: true,
		MaxSizePerMsg:     maxMessageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
	})
	if err != nil {
		panic(fmt.Errorf("create the Raft node of group=%d: %w", id, err))
	}
	r.node = node
	r.setMembership(snapshot.Membership)
	r.updateRole()
	startApplier(r.group, h.lastAppliers[id], &h.goroutines)
	if snapshot.Index > 0 {
		r.group.applier.queueRestore(snapshot.Index, store.recoveredSnapshot)
		store.recoveredSnapshot = nil
	}
	h.replicas[id], h.lastAppliers[id] = r, r.group.applier
	h.groupMutex.Lock()
	h.groups[id] = r.group
	h.groupMutex.Unlock()
	r.startRejoin()
	r.markDirty()
	return r
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.host.dirtyReplicas = append(r.host.dirtyReplicas, r)
	}
}

// step ignores errors: Raft refuses only messages that are safe to lose, such as responses of former members.
func (r *replica) step(message *pb.Message) {
	_ = r.node.Step(message)
	r.markDirty()
}

func (r *replica) getRemote(replicaID uint64) *remoteReplica {
	if r.remotes[replicaID] == nil {
		r.remotes[replicaID] = &remoteReplica{}
	}
	return r.remotes[replicaID]
}

func (r *replica) receiveMessage(from model.Peer, message *pb.Message) {
	if r.isSuspended(from.ID) || r.store.getLatestMembership().isFenced(message.GetFrom()) {
		return
	}
	h := r.host
	remote := r.getRemote(message.GetFrom())
	remote.peer, remote.lastContactTick = from, h.tickCount+1
	switch message.GetType() {
	case pb.MsgAppResp:
		if !message.GetReject() && message.GetTerm() == r.leaderTerm && message.GetIndex() > r.store.getLastIndex() {
			return // Raft would panic. The sender stops with ErrDiverged.
		}
		r.recordAppendResponse(message)
	case pb.MsgHeartbeatResp:
		r.recordHeartbeatResponse(message)
	case pb.MsgVote:
		r.timer.earlyCampaignTick = 0 // It would disturb this election.
	default:
	}
	if isFromLeader(message) && message.GetTerm() >= r.store.state.Term {
		if match := getHeartbeatMatch(message); match > r.store.getLastIndex() {
			h.fail(fmt.Errorf("%w: group=%d has last_index=%d, but acknowledged index=%d",
				ErrStaleDisk, r.group.id, r.store.getLastIndex(), match))
			return
		}
		if r.store.conflictsWithCommitted(message.GetEntries()) {
			h.fail(fmt.Errorf("group=%d has commit_index=%d: %w", r.group.id, r.store.state.Commit, ErrDiverged))
			return
		}
		r.timer = electionTimer{leaderNode: from.ID}
	}
	if !r.admitDuringRejoin(from, message) {
		return
	}
	if (message.GetType() == pb.MsgApp && h.isBacklogged()) ||
		(message.GetType() == pb.MsgTimeoutNow && !r.canCampaign()) {
		return
	}
	r.step(message)
}

func (r *replica) canCampaign() bool {
	return !r.host.isShuttingDown && !r.host.isDiskStalled.Load() && r.canSupportCandidate(r.store.getLastEntryID())
}

func (r *replica) tick() {
	r.tickRejoin()
	if r.isStopped {
		return
	}
	if r.tickSuspension(); r.isStopped {
		return
	}
	if r.leaderTerm == 0 {
		r.tickFollower()
		return
	}
	r.checkLeaderTimeouts()
	r.tickLeader()
}

// stepProposals gives the queued proposals to Raft. They stay queued while Raft transfers leadership.
func (r *replica) stepProposals() {
	group := r.group
	group.mutex.Lock()
	proposals := group.queuedProposals
	group.queuedProposals, group.isStepPosted = nil, false
	group.mutex.Unlock()
	if len(proposals) == 0 {
		return
	}
	entries := make([]*pb.Entry, len(proposals))
	for index, proposal := range proposals {
		entries[index] = &pb.Entry{Data: proposal.data}
	}
	if r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &r.store.state.ReplicaID, Entries: entries}) != nil {
		group.mutex.Lock()
		group.queuedProposals = append(proposals, group.queuedProposals...)
		group.mutex.Unlock()
		return
	}
	r.proposals = append(r.proposals, proposals...)
	r.markDirty()
}

func (r *replica) processReady() {
	for !r.isStopped && r.node.HasReady() {
		ready := r.node.Ready()
		if ready.SoftState != nil || (ready.HardState != nil && ready.GetTerm() != r.store.state.Term) {
			r.updateRole()
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case pb.MsgStorageAppend:
				r.persist(message)
			case pb.MsgStorageApply:
				r.applyEntries(message)
			case pb.MsgApp:
				r.sendAppend(message)
			case pb.MsgSnap:
				r.sendSnapshot(message)
			default:
				r.sendMessage(message)
			}
		}
	}
}

func (r *replica) updateRole() {
	status := r.node.BasicStatus()
	var leader model.Peer
	if remote := r.remotes[status.Lead]; remote != nil {
		leader = r.host.resolvePeer(remote.peer)
	}
	r.group.updateStatus(func(groupStatus *Status) { groupStatus.Leader, groupStatus.Term = leader, status.GetTerm() })
	isLeader := status.RaftState == raft.StateLeader
	if !isLeader || status.GetTerm() != r.leaderTerm {
		r.endLeadership()
	}
	if isLeader && r.leaderTerm == 0 {
		r.leaderTerm, r.timer = status.GetTerm(), electionTimer{}
		r.progress = commitProgress{tick: r.host.tickCount}
		r.recentCommits = [2]uint64{status.GetCommit(), status.GetCommit()}
		r.electedAt = time.Now() // The first commit of the term, which precedes IsLeader, confirms this time.
		r.group.updateStatus(func(groupStatus *Status) {
			r.group.leaderTerm, groupStatus.ConfirmedAt = r.leaderTerm, r.electedAt
		})
		r.host.metrics.elections.Inc()
		r.logger.Info("the replica became leader", "term", r.leaderTerm)
	}
}

func (r *replica) endLeadership() {
	if r.leaderTerm == 0 {
		return
	}
	group := r.group
	group.mutex.Lock()
	proposals, err := slices.Concat(r.proposals, group.queuedProposals), group.createNotLeaderErrorLocked()
	group.leaderTerm, group.queuedProposals, group.status.IsLeader = 0, nil, false
	group.status.CaughtUp, group.status.PayloadHolders = nil, nil
	group.mutex.Unlock()
	group.applier.queueLeadershipEnd(r.leaderTerm, proposals, err)
	r.leaderTerm, r.proposals, r.desiredVoters, r.payloadCheck = 0, nil, nil, nil
	r.store.prefetches = nil
	r.clearHolders()
	clear(r.promptFollowers)
	for _, remote := range r.remotes {
		remote.followerState = followerState{}
	}
}

// persist handles a MsgStorageAppend. A new commit index alone causes no write; the next entry carries it.
func (r *replica) persist(message *pb.Message) {
	store, h := r.store, r.host
	write := pendingWrite{replica: r, responses: message.GetResponses()}
	if term := message.GetTerm(); term != 0 && (term != store.state.Term || message.GetVote() != store.state.Vote) {
		store.state.Term, store.state.Vote = term, message.GetVote()
		r.postponeCampaign()
		store.saveState()
	}
	if message.GetSnapshot() != nil {
		write.onDurable = r.installIncomingSnapshot()
	}
	store.appendEntries(message.GetEntries(), max(store.state.Commit, message.GetCommit()))
	switch {
	case len(write.responses) == 0:
	case store.lastWritePosition <= h.logStatus.Durable:
		r.deliverResponses(write.responses)
	default:
		write.position = h.appendedPosition
		h.pendingWrites = append(h.pendingWrites, write)
		store.lastWritePosition = write.position // Later responses must not overtake these.
	}
}

func (r *replica) deliverResponses(responses []*pb.Message) {
	if r.isStopped {
		return
	}
	for _, response := range responses {
		if response.GetTo() == r.store.state.ReplicaID {
			r.step(response)
		} else {
			r.sendMessage(response)
		}
	}
}

// applyEntries handles a MsgStorageApply. Membership changes take effect here, ahead of the state machine.
func (r *replica) applyEntries(message *pb.Message) {
	entries, proposalCount, previous := message.GetEntries(), 0, r.membership.Index
	for _, entry := range entries {
		if entry.GetType() == pb.EntryConfChange {
			change, newMembership := mustDecodeMembershipEntry(entry)
			r.node.ApplyConfChange(change)
			r.setMembership(newMembership)
		} else if entry.GetTerm() == r.leaderTerm && len(entry.GetData()) > 0 {
			proposalCount++
		}
	}
	lastIndex := entries[len(entries)-1].GetIndex()
	r.group.commitIndex.Store(max(r.group.commitIndex.Load(), lastIndex))
	r.store.evictCachedEntries(lastIndex)
	r.group.applier.queueEntries(message, slices.Clone(r.proposals[:proposalCount]), r.leaderTerm)
	r.proposals, r.progress = slices.Delete(r.proposals, 0, proposalCount), commitProgress{tick: r.host.tickCount}
	r.host.metrics.appliedEntries.Add(float64(len(entries)))
	for _, remote := range r.remotes { // Deferred entries count toward maxInflightBytes.
		r.limitDeferredBytes(remote)
	}
	switch {
	case r.membership.hasRemoved(r.store.state.ReplicaID):
		r.remove(r.membership)
	case r.membership.Index != previous:
		r.store.saveState()
	}
}

// remove stops the replica and keeps only its ID and the membership that excludes it.
func (r *replica) remove(newer membership) {
	r.logger.Info("the replica was removed from its group", "replica", r.store.state.ReplicaID)
	r.stop()
	delete(r.host.replicas, r.group.id)
	r.host.groupMutex.Lock()
	delete(r.host.groups, r.group.id)
	r.host.groupMutex.Unlock()
	r.store.state.IsRemoved, r.store.state.Commit = true, 0
	r.store.replaceSnapshot(snapshotMetadata{Membership: newer}, false)
}

func (r *replica) stop() {
	r.isStopped = true
	r.group.updateStatus(func(status *Status) { status.Leader = model.Peer{} })
	r.endLeadership()
	r.group.applier.queueStop()
}
