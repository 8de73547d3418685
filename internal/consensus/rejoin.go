package consensus

import (
	"context"
	"errors"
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
	// lostVoterTermGap is the number of terms that a replica skips if a lost voter can have been in terms that it has
	// forgotten. If that disk returns, no entry of it then has the term and index of a different entry of the group.
	lostVoterTermGap = 1 << 10
)

// maxEntryID is behind no entry.
var maxEntryID = entryID{Term: math.MaxUint64}

type queryRequest struct {
	From  model.Peer
	Stamp stamp
	Group GroupID
}

// report is the state of a replica. It is zero if the node never had a replica of the group.
type report struct {
	Term             uint64
	LastEntry        entryID
	Membership       membership // Committed.
	LatestMembership membership
	// IsCallerLost means that the group may have continued without entries that only the caller has.
	IsCallerLost bool `cbor:",omitempty"`

	isOfLostDisk bool // The report is empty for that reason.
}

// rejoin protects a group from a replica whose disk was rolled back unnoticed. Such a replica may have forgotten a vote
// or an acknowledged entry, which the other members of that quorum have. So it collects the reports of enough voters to
// include one of every quorum, adopts the highest term as already voted, and supports no candidate that may lack a
// committed entry. No timeout replaces a report: only isProvenIntact does, or the loss of the voter's disk,
// which is then the one tolerated disk fault.
type rejoin struct {
	isWaiting        bool // The replica neither sends nor steps messages.
	highestTerm      uint64
	newestMembership membership   // Committed.
	votersOnDisk     []model.Peer // The other voters that the replica knew at its start.
	isQueryInFlight  map[model.NodeID]bool
	isUnreachable    map[model.NodeID]bool
	reports          map[model.NodeID]report // Nil once the replica has everything that it may have forgotten.
}

func (r *replica) startRejoin() {
	r.rejoin = rejoin{isQueryInFlight: map[model.NodeID]bool{}, isUnreachable: map[model.NodeID]bool{}}
	if r.host.witness.getStamp().BootNumber == 1 { // The first boot has nothing to forget.
		r.completeRejoin()
		return
	}
	// A new replica waits too, because an old disk may have forgotten that it existed.
	r.rejoin.isWaiting, r.rejoin.reports = true, map[model.NodeID]report{}
	r.rejoin.votersOnDisk = r.listKnownVoters()
	r.advanceRejoin()
	r.publishRejoinStatus()
}

// isProvenIntact reports whether the replica has forgotten nothing since its last completed rejoin. The volatileStamp
// proves that for the boots on this machine. It does not cover a copy of the directory that ran elsewhere between them,
// so a peer must also have been running since: it would have the copy's stamp, and would not have verified this boot.
func (r *replica) isProvenIntact() bool {
	return r.store.state.RejoinedBoot >= max(r.host.volatileStamp.record.FirstIntactBoot, r.host.firstWitnessedBoot)
}

// hasVoterReport reports whether another voter of the membership on disk has accepted this boot. A copy of the
// directory needs the reports of both, which persistPeerBoot precedes, so neither accepts the original afterwards.
// A voter that has joined since may never have had contact with the copy.
func (r *replica) hasVoterReport() bool {
	return r.rejoin.reports == nil || slices.ContainsFunc(r.rejoin.votersOnDisk, func(voter model.Peer) bool {
		peerReport, exists := r.rejoin.reports[voter.ID]
		return exists && !peerReport.isOfLostDisk
	})
}

// knowsCurrentVoters reports whether the known memberships can be the group's. They are outdated if they predate this
// replica, or if the disks of all their other voters are lost.
func (r *replica) knowsCurrentVoters() bool {
	voters := r.listKnownVoters()
	return r.knowsOwnAddition() && (len(voters) == 0 || slices.ContainsFunc(voters, func(voter model.Peer) bool {
		return !r.rejoin.reports[voter.ID].isOfLostDisk
	}))
}

func (r *replica) completeRejoinIfPossible() {
	if r.rejoin.reports == nil || !r.canSupportCandidate(r.store.getLastEntryID()) {
		return
	}
	r.processReady() // The vote of endWaitIfPossible must precede RejoinedBoot in the log.
	if !r.isStopped {
		r.completeRejoin()
	}
}

func (r *replica) completeRejoin() {
	r.rejoin.reports, r.store.state.RejoinedBoot = nil, r.host.witness.getStamp().BootNumber
	r.store.saveState()
	r.publishRejoinStatus()
}

// listPossibleMemberships returns the newest committed membership that is known, and then the proposed ones after it.
func (r *replica) listPossibleMemberships() []membership {
	committedMembership := r.store.getMembership(r.store.state.Commit)
	if r.rejoin.newestMembership.Index > committedMembership.Index {
		committedMembership = r.rejoin.newestMembership
	}
	proposedMemberships := []membership{r.store.getLatestMembership()}
	for _, peerReport := range r.rejoin.reports {
		proposedMemberships = append(proposedMemberships, peerReport.LatestMembership)
	}
	proposedMemberships = slices.DeleteFunc(proposedMemberships, func(other membership) bool {
		return other.Index <= committedMembership.Index
	})
	return append([]membership{committedMembership}, proposedMemberships...)
}

// knowsOwnAddition reports whether a known membership is at least as new as the one that added this replica.
func (r *replica) knowsOwnAddition() bool {
	return slices.ContainsFunc(r.listPossibleMemberships(), func(possible membership) bool {
		return possible.LastReplicaID >= r.store.state.ReplicaID
	})
}

// listKnownVoters returns the other voters of every membership that may be in effect.
func (r *replica) listKnownVoters() (voters []model.Peer) {
	for _, possible := range r.listPossibleMemberships() {
		for _, peer := range possible.listPeers(false) {
			if peer.ID != r.host.options.Transport.Self().ID && !containsNode(voters, peer.ID) {
				voters = append(voters, peer)
			}
		}
	}
	return voters
}

// listOtherVoters returns listKnownVoters and, if those are outdated, the last leader or candidate that made contact.
func (r *replica) listOtherVoters() []model.Peer {
	voters, contact := r.listKnownVoters(), r.store.state.Contact
	if contact.ID != 0 && !containsNode(voters, contact.ID) && !r.knowsCurrentVoters() {
		voters = append(voters, contact)
	}
	return voters
}

// mayBeAhead reports whether node has no report, or one with an entry after lastEntry.
func (s *rejoin) mayBeAhead(node model.NodeID, lastEntry entryID) bool {
	peerReport, exists := s.reports[node]
	return !exists || lastEntry.isBehind(peerReport.LastEntry)
}

// mayHaveCommittedAfter reports whether this replica and the voters that may be ahead of lastEntry form a quorum.
func (r *replica) mayHaveCommittedAfter(lastEntry entryID) bool {
	if r.rejoin.reports == nil {
		return false
	}
	self := r.host.options.Transport.Self().ID
	return slices.ContainsFunc(r.listPossibleMemberships(), func(possible membership) bool {
		voters, aheadCount := possible.listPeers(false), 0
		for _, voter := range voters {
			if voter.ID == self || r.rejoin.mayBeAhead(voter.ID, lastEntry) {
				aheadCount++
			}
		}
		isSoleVoter := len(voters) == 1 && voters[0].ID == self
		return aheadCount > len(voters)/2 && !isSoleVoter
	})
}

func (r *replica) tickRejoin() {
	state := &r.rejoin
	if state.isWaiting && r.host.tickCount%rejoinQueryTicks == 0 {
		r.advanceRejoin()
	}
	// A voter that was added during the rejoin must report while it runs: after its failure, no election could end.
	isReportDue := state.reports != nil && r.host.tickCount%electionTicks == 0
	isLeaderSilent := r.timer.tickCount > 0 && r.timer.tickCount%electionTicks == 0
	if isReportDue || isLeaderSilent {
		r.sendQueries()
	}
	r.completeRejoinIfPossible()
	if state.reports != nil {
		r.publishRejoinStatus()
	}
}

func (r *replica) publishRejoinStatus() {
	state := &r.rejoin
	awaitedVoters := slices.DeleteFunc(r.listOtherVoters(), func(peer model.Peer) bool {
		return state.reports == nil || !state.isUnreachable[peer.ID] ||
			!state.mayBeAhead(peer.ID, r.store.getLastEntryID())
	})
	r.group.updateStatus(func(status *Status) {
		status.AwaitedVoters, status.IsRejoining = awaitedVoters, state.reports != nil
	})
}

// advanceRejoin ends the wait if the reports suffice, and otherwise queries the voters.
func (r *replica) advanceRejoin() {
	r.endWaitIfPossible()
	if r.rejoin.isWaiting {
		r.sendQueries()
	}
}

func (r *replica) endWaitIfPossible() {
	if !r.rejoin.isWaiting || !r.knowsCurrentVoters() || r.mayHaveCommittedAfter(maxEntryID) {
		return
	}
	r.rejoin.isWaiting = false
	r.scheduleEarlyCampaign()
	// Raft grants this request unless it has already voted in the term. Either way it cannot vote in it again.
	if term := max(r.rejoin.highestTerm, r.store.state.Term); term > 0 {
		r.step(&pb.Message{
			Type: pb.MsgVote.Enum(), From: new(uint64(syntheticReplicaID)), Term: &term,
			LogTerm: new(uint64(math.MaxUint64)),
		})
	}
}

func (r *replica) sendQueries() {
	h := r.host
	for _, peer := range r.listOtherVoters() {
		if r.rejoin.isQueryInFlight[peer.ID] {
			continue
		}
		r.rejoin.isQueryInFlight[peer.ID] = true
		h.goroutines.Go(func() {
			peerReport, err := h.fetchReport(peer, r.group.id)
			h.inbox.post(func() { r.receiveReport(peer.ID, peerReport, err) })
		})
	}
}

// fetchReport returns the report of peer, or an empty one if its disk is lost.
func (h *Host) fetchReport(peer model.Peer, group GroupID) (report, error) {
	request := queryRequest{From: h.options.Transport.Self(), Stamp: h.witness.getStamp(), Group: group}
	peerReport, err := rpc.Invoke[queryRequest, report](
		h.ctx, h.options.Transport, h.resolvePeer(peer), rpc.Control, methodQuery, request)
	if err == nil {
		return peerReport, nil
	}
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, rpc.ErrNodeReplaced) {
		h.inbox.post(func() { delete(h.peerTimings, peer.ID) }) // The process is gone, not slow.
	}
	if h.isNodeLost(peer.ID) {
		return report{isOfLostDisk: true}, nil
	}
	return report{}, err
}

func (h *Host) handleQuery(ctx context.Context, request queryRequest) (report, error) {
	if err := h.verifyPeer(ctx, request.From, request.Stamp); err != nil {
		return report{}, err
	}
	if err := h.persistPeerBoot(ctx, request.From.ID, request.Stamp); err != nil {
		return report{}, err
	}
	return callOnLoop(ctx, h, func() report {
		// The caller may have just started, and can now respond to methodQuery too.
		replica := h.replicas[request.Group]
		if replica != nil && replica.rejoin.mayBeAhead(request.From.ID, maxEntryID) {
			replica.advanceRejoin()
		}
		localReport := h.createReport(request.Group)
		localReport.IsCallerLost = h.isNodeLost(request.From.ID)
		return localReport
	})
}

func (h *Host) createReport(group GroupID) report {
	if replica := h.replicas[group]; replica != nil {
		replica.processReady()
	}
	store := h.stores[group]
	if store == nil {
		return report{}
	}
	return report{
		Term: store.state.Term, LastEntry: store.getLastEntryID(),
		Membership: store.getMembership(store.state.Commit), LatestMembership: store.getLatestMembership(),
	}
}

func (r *replica) receiveReport(from model.NodeID, peerReport report, err error) {
	state := &r.rejoin
	delete(state.isQueryInFlight, from)
	if err != nil && r.isProvenIntact() && r.hasVoterReport() {
		peerReport, err = report{}, nil
	}
	if peerReport.isOfLostDisk && !r.isProvenIntact() {
		peerReport.Term = r.store.state.Term + lostVoterTermGap
	}
	state.isUnreachable[from] = err != nil
	if r.isStopped || err != nil {
		return
	}
	if peerReport.Membership.hasRemoved(r.store.state.ReplicaID) {
		if !peerReport.IsCallerLost { // A lost node keeps its entries for CheckDivergence.
			r.remove(peerReport.Membership)
		}
		return
	}
	if peerReport.Membership.Index > state.newestMembership.Index {
		state.newestMembership = peerReport.Membership
	}
	if state.reports != nil {
		// The entries that the voter has added since an earlier report were committed without the previous boot.
		if earlier, exists := state.reports[from]; exists && earlier.LastEntry.isBehind(peerReport.LastEntry) {
			peerReport.LastEntry = earlier.LastEntry
		}
		state.reports[from], state.highestTerm = peerReport, max(state.highestTerm, peerReport.Term)
	}
	if state.isWaiting {
		r.endWaitIfPossible()
	} else {
		r.commitReportedMembership()
	}
	r.completeRejoinIfPossible()
}

// commitReportedMembership commits the entry of a membership that a peer knows to be committed. Without it, the
// remaining voters of a dead leader would wait for the vote of a replica that has already applied its own removal.
func (r *replica) commitReportedMembership() {
	r.processReady()
	reportedMembership, status := r.rejoin.newestMembership, r.node.BasicStatus()
	if term, _ := r.store.Term(reportedMembership.Index); !r.isStopped && term == reportedMembership.Term &&
		reportedMembership.Index > status.GetCommit() && status.Lead == raft.None {
		r.step(&pb.Message{
			Type: pb.MsgHeartbeat.Enum(), From: new(uint64(syntheticReplicaID)),
			Term: status.Term, Commit: &reportedMembership.Index,
		})
		_ = r.node.ForgetLeader() // It cannot fail.
	}
}

// admitDuringRejoin reports whether Raft may step a message.
func (r *replica) admitDuringRejoin(from model.Peer, message *pb.Message) bool {
	isFromCandidate := message.GetType() == pb.MsgVote || message.GetType() == pb.MsgPreVote
	if r.rejoin.isWaiting && (isFromLeader(message) || isFromCandidate) {
		r.store.state.Contact = from // The leader that created the replica may be gone.
	}
	if isFromCandidate {
		return r.canSupportCandidate(entryID{Term: message.GetLogTerm(), Index: message.GetIndex()})
	}
	return !r.rejoin.isWaiting
}

func (r *replica) canSupportCandidate(lastEntry entryID) bool {
	return !r.rejoin.isWaiting && !r.mayHaveCommittedAfter(lastEntry)
}
