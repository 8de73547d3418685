package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
)

const (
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

// rejoin protects a group from a replica whose disk was rolled back unnoticed. Such a replica may have forgotten a vote
// or an acknowledged entry, which the other members of that quorum have. So it collects the reports of enough voters to
// include one of every quorum, adopts the highest term as already voted, and supports no candidate that may lack a
// committed entry. No timeout replaces a report: only isProvenIntact or a suspension does, or the loss of the
// disks of all other members of that quorum.
type rejoin struct {
	isWaiting        bool // The replica neither sends nor steps messages.
	highestTerm      uint64
	newestMembership membership   // Committed.
	votersOnDisk     []model.Peer // The other voters that the replica knew at its start.
	isQueryInFlight  map[model.NodeID]bool
	isUnreachable    map[model.NodeID]bool
	reports          map[model.NodeID]report // Nil once the replica has everything that it may have forgotten.
	suspendedVoters  []model.Peer            // See confirmSuspension.
	startTick        int
	fenceTerm        uint64 // See fenceMissingVoters.
}

// SetFirstNewGroup states that no node had a replica of a group from id upward when this boot began. The caller must know
// that from the other nodes, not from this disk.
func (h *Host) SetFirstNewGroup(id GroupID) { h.firstNewGroup.Store(&id) }

// hasNothingToForget reports whether no earlier boot can have had a replica of the group id.
func (h *Host) hasNothingToForget(id GroupID) bool {
	firstNewGroup := h.firstNewGroup.Load()
	return h.witness.getStamp().BootNumber == 1 || firstNewGroup != nil && id >= *firstNewGroup && !h.IsRolledBack()
}

func (r *replica) startRejoin() {
	r.rejoin = rejoin{isQueryInFlight: map[model.NodeID]bool{}, isUnreachable: map[model.NodeID]bool{}}
	if r.host.hasNothingToForget(r.group.id) {
		r.completeRejoin()
		return
	}
	// A new replica of an older group waits too, because an old disk may have forgotten that it existed.
	r.rejoin.isWaiting, r.rejoin.reports = true, map[model.NodeID]report{}
	r.rejoin.votersOnDisk, r.rejoin.startTick = r.listKnownVoters(), r.host.tickCount
	r.advanceRejoin()
	r.publishRejoinStatus()
}

// isProvenIntact reports whether the replica has forgotten nothing since its last completed rejoin. The volatileStamp
// proves that for the boots on this machine. It does not cover a copy of the directory that ran elsewhere between them,
// so a peer must also have been running since: it would have the copy's stamp, and would not have verified this boot.
func (r *replica) isProvenIntact() bool {
	return !r.host.mayHaveForgotten(r.group.id) &&
		r.store.state.RejoinedBoot >= max(r.host.volatileStamp.record.FirstIntactBoot, r.host.firstWitnessedBoot)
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

// mayHaveCommittedAfter reports whether this replica can have formed a quorum for an entry after lastEntry that only
// other voters still have. The quorum can include lost disks, if it also has a voter that may be ahead of lastEntry.
func (r *replica) mayHaveCommittedAfter(lastEntry entryID) bool {
	state, self := &r.rejoin, r.host.options.Transport.Self().ID
	return state.reports != nil && slices.ContainsFunc(r.listPossibleMemberships(), func(possible membership) bool {
		var aheadVoters []model.Peer
		voters, forgetfulCount := possible.listPeers(false), 0
		for _, voter := range voters {
			switch peerReport := state.reports[voter.ID]; {
			case voter.ID == self || peerReport.isOfLostDisk:
				forgetfulCount++
			case state.mayBeAhead(voter.ID, lastEntry):
				aheadVoters = append(aheadVoters, voter)
			case peerReport.IsRolledBack:
				forgetfulCount++
			}
		}
		if !containsNode(voters, self) {
			forgetfulCount = 0
		}
		return forgetfulCount+len(aheadVoters) > len(voters)/2 && !containsAllNodes(state.suspendedVoters, aheadVoters)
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
	hasLostQuorum := r.hasLostQuorum()
	awaitedVoters := slices.DeleteFunc(r.listOtherVoters(), func(peer model.Peer) bool {
		if hasLostQuorum && state.reports[peer.ID].isOfLostDisk {
			return false
		}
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
	if !r.rejoin.isWaiting || !r.knowsCurrentVoters() || r.mayHaveCommittedAfter(maxEntryID) || r.hasLostQuorum() {
		return
	}
	if missingVoters := r.listMissingVoters(); len(missingVoters) > 0 && r.rejoin.fenceTerm == 0 {
		r.fenceMissingVoters(missingVoters)
		return
	}
	r.recordUnverifiedLoss()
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

// listMissingVoters returns the voters without a report that can hold a forgotten vote or acknowledgement of this
// replica.
func (r *replica) listMissingVoters() (missingVoters []model.Peer) {
	self := r.host.options.Transport.Self().ID
	for _, possible := range r.listPossibleMemberships() {
		if voters := possible.listPeers(false); containsNode(voters, self) {
			missingVoters = append(missingVoters, slices.DeleteFunc(voters, func(voter model.Peer) bool {
				_, hasReport := r.rejoin.reports[voter.ID]
				return hasReport || voter.ID == self || containsNode(r.rejoin.suspendedVoters, voter.ID)
			})...)
		}
	}
	return missingVoters
}

// fenceMissingVoters collects the reports again, in a term beyond those of missingVoters. One of them can be a leader or
// a candidate that has a forgotten response of this replica, and completes its quorum with a voter that has already
// reported. The new term costs an election, so isProvenIntact first gets electionTicks to make it unnecessary.
func (r *replica) fenceMissingVoters(missingVoters []model.Peer) {
	state := &r.rejoin
	if r.host.tickCount-state.startTick < electionTicks ||
		slices.ContainsFunc(missingVoters, func(voter model.Peer) bool { return !state.isUnreachable[voter.ID] }) {
		return
	}
	state.fenceTerm = max(state.highestTerm, r.store.state.Term) + lostVoterTermGap
	clear(state.reports)
	r.sendQueries()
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
		r.confirmSuspension()
	}
	if state.isWaiting {
		r.endWaitIfPossible()
	} else {
		r.recordUnverifiedLoss()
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
		r.stepSyntheticHeartbeat(status.GetTerm(), reportedMembership.Index)
	}
}

// stepSyntheticHeartbeat makes the replica a follower without a leader in term.
func (r *replica) stepSyntheticHeartbeat(term, commitIndex uint64) {
	r.step(&pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(uint64(syntheticReplicaID)), Term: &term, Commit: &commitIndex,
	})
	_ = r.node.ForgetLeader() // It cannot fail.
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
