package consensus

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"syscall"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	methodQuery = "consensus.query"
	// rejoinQueryTicks is the retry interval of a restarted replica's queries.
	rejoinQueryTicks = 4
	// syntheticReplicaID is the sender of the messages that this file steps. No replica has it.
	syntheticReplicaID = math.MaxUint64 / 2
)

type queryRequest struct {
	From  model.Peer
	Stamp stamp
	Group GroupID
}

// queryResponse is zero if the node never had a replica of the group.
type queryResponse struct {
	Term       uint64
	LastEntry  entryID
	Membership membership // Committed.
}

// reportedLog is the last entry that another voter reported.
type reportedLog struct {
	lastEntry     entryID
	lastHeardTick int
}

// rejoin protects a group from a replica whose disk was rolled back without any witness. Such a replica may have
// forgotten a vote or an acknowledged entry, and some other voter has each of those. So it asks all of them, adopts the
// highest term as already voted, and supports no candidate whose log is behind a reported one. A voter that was replaced,
// or is silent for SilenceTimeout, counts as the one tolerated fault.
type rejoin struct {
	isWaiting        bool // The replica neither sends nor steps messages.
	highestTerm      uint64
	newestMembership membership
	isAnswered       map[model.NodeID]bool
	isQueryInFlight  map[model.NodeID]bool
	reportedLogs     map[model.NodeID]reportedLog
}

func (r *replica) startRejoin() {
	r.rejoin = rejoin{
		isWaiting:  r.host.witness.getStamp().BootNumber > 1, // The first boot has nothing to forget.
		isAnswered: map[model.NodeID]bool{}, isQueryInFlight: map[model.NodeID]bool{}, reportedLogs: map[model.NodeID]reportedLog{},
	}
	r.advanceRejoin()
}

// listOtherVoters returns the voters of every membership that may be in effect.
func (r *replica) listOtherVoters() []model.Peer {
	committed, latest, reported := r.store.getMembership(r.store.state.Commit), r.store.getLatestMembership(), r.rejoin.newestMembership
	if reported.Index > committed.Index {
		committed = reported
	}
	voters := committed.listPeers(false)
	if latest.Index >= committed.Index {
		voters = append(voters, latest.listPeers(false)...)
	}
	if contact := r.store.state.Contact; contact.ID != 0 && committed.LastReplicaID < r.store.state.ReplicaID {
		voters = append(voters, contact)
	}
	return slices.DeleteFunc(voters, func(peer model.Peer) bool { return peer.ID == r.host.options.Transport.Self().ID })
}

func (r *replica) tickRejoin() {
	h := r.host
	if r.rejoin.isWaiting && h.tickCount%rejoinQueryTicks == 0 {
		r.advanceRejoin()
	}
	if r.timer.tickCount > 0 && r.timer.tickCount%electionTicks == 0 {
		for _, peer := range r.listOtherVoters() {
			r.sendQuery(peer)
		}
	}
	if len(r.rejoin.reportedLogs) > 0 {
		lastEntry, silenceTicks := r.store.getLastEntryID(), int(h.options.SilenceTimeout/h.getTickInterval())
		maps.DeleteFunc(r.rejoin.reportedLogs, func(_ model.NodeID, reported reportedLog) bool {
			return !lastEntry.isBehind(reported.lastEntry) || (!r.rejoin.isWaiting && h.tickCount-reported.lastHeardTick > silenceTicks)
		})
	}
}

// advanceRejoin queries the voters that have not answered, or ends the wait if there is none.
func (r *replica) advanceRejoin() {
	if !r.rejoin.isWaiting {
		return
	}
	unanswered := r.listUnansweredVoters()
	for _, peer := range unanswered {
		r.sendQuery(peer)
	}
	if len(unanswered) > 0 {
		return
	}
	r.rejoin.isWaiting = false
	r.scheduleEarlyCampaign()
	for node, reported := range r.rejoin.reportedLogs {
		r.rejoin.reportedLogs[node] = reportedLog{lastEntry: reported.lastEntry, lastHeardTick: r.host.tickCount}
	}
	// Raft grants this request unless it has already voted in the term. Either way it cannot vote in it again.
	if term := max(r.rejoin.highestTerm, r.store.state.Term); term > 0 {
		r.step(&pb.Message{
			Type: pb.MsgVote.Enum(), From: new(uint64(syntheticReplicaID)), Term: &term, LogTerm: new(uint64(math.MaxUint64)),
		})
	}
}

func (r *replica) listUnansweredVoters() []model.Peer {
	return slices.DeleteFunc(r.listOtherVoters(), func(peer model.Peer) bool { return r.rejoin.isAnswered[peer.ID] })
}

func (r *replica) sendQuery(peer model.Peer) {
	h := r.host
	if r.rejoin.isQueryInFlight[peer.ID] {
		return
	}
	r.rejoin.isQueryInFlight[peer.ID] = true
	h.goroutines.Go(func() {
		request := queryRequest{From: h.options.Transport.Self(), Stamp: h.witness.getStamp(), Group: r.group.id}
		response, err := rpc.Invoke[queryRequest, queryResponse](h.ctx, h.options.Transport, h.resolvePeer(peer), rpc.Control, methodQuery, request)
		h.inbox.post(func() { r.receiveQueryResponse(peer.ID, response, err) })
	})
}

func (h *Host) handleQuery(ctx context.Context, request queryRequest) (queryResponse, error) {
	if err := h.verifyPeer(ctx, request.From, request.Stamp); err != nil {
		return queryResponse{}, err
	}
	return callOnLoop(ctx, h, func() queryResponse {
		if replica := h.replicas[request.Group]; replica != nil {
			replica.advanceRejoin() // The sender may have just started, and can now answer too.
			replica.processReady()
		}
		store := h.stores[request.Group]
		if store == nil {
			return queryResponse{}
		}
		return queryResponse{Term: store.state.Term, LastEntry: store.getLastEntryID(), Membership: store.getMembership(store.state.Commit)}
	})
}

func (r *replica) receiveQueryResponse(from model.NodeID, response queryResponse, err error) {
	h, state := r.host, &r.rejoin
	delete(state.isQueryInFlight, from)
	if r.isStopped {
		return
	}
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, rpc.ErrNodeReplaced) {
		delete(h.peerTimings, from) // The process is gone, not slow.
	}
	if err != nil && !errors.Is(err, rpc.ErrNodeReplaced) && h.witness.getSilenceDuration(from) < h.options.SilenceTimeout {
		return
	}
	if response.Membership.hasRemoved(r.store.state.ReplicaID) {
		r.remove(response.Membership)
		return
	}
	if response.Membership.Index > state.newestMembership.Index {
		state.newestMembership = response.Membership
	}
	if !state.isWaiting {
		r.commitReportedMembership()
		return
	}
	if err != nil {
		r.logger.Warn("the restarted replica proceeds without a member", "node", from, "error", err)
	}
	state.isAnswered[from], state.highestTerm = true, max(state.highestTerm, response.Term)
	state.reportedLogs[from] = reportedLog{lastEntry: response.LastEntry}
	if len(r.listUnansweredVoters()) == 0 {
		r.advanceRejoin()
	}
}

// commitReportedMembership commits the entry of a membership that a peer knows to be committed. Without it, the
// remaining voters of a dead leader would wait for the vote of a replica that has already applied its own removal.
func (r *replica) commitReportedMembership() {
	r.processReady()
	reported, status := r.rejoin.newestMembership, r.node.BasicStatus()
	if term, _ := r.store.Term(reported.Index); !r.isStopped && term == reported.Term && reported.Index > status.GetCommit() &&
		status.Lead == raft.None {
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(syntheticReplicaID)), Term: status.Term, Commit: &reported.Index})
		_ = r.node.ForgetLeader() // It cannot fail.
	}
}

// admitDuringRejoin reports whether Raft may step a message.
func (r *replica) admitDuringRejoin(from model.NodeID, message *pb.Message) bool {
	if reported, exists := r.rejoin.reportedLogs[from]; exists && message.GetType() != pb.MsgPreVoteResp {
		r.rejoin.reportedLogs[from] = reportedLog{lastEntry: reported.lastEntry, lastHeardTick: r.host.tickCount}
	}
	if message.GetType() == pb.MsgVote || message.GetType() == pb.MsgPreVote {
		return r.canSupportCandidate(entryID{Term: message.GetLogTerm(), Index: message.GetIndex()})
	}
	return !r.rejoin.isWaiting
}

func (r *replica) canSupportCandidate(lastEntry entryID) bool {
	for _, reported := range r.rejoin.reportedLogs {
		if lastEntry.isBehind(reported.lastEntry) {
			return false
		}
	}
	return !r.rejoin.isWaiting
}
