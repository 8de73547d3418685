package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// stallCheckInterval is half the latency that a stalled first follower can add to a commit.
	stallCheckInterval = 5 * time.Millisecond
	maxDeferredBytes   = 512 << 10
	// undeferredGroup is the catalog's group, whose followers serve the change feed and must not lag.
	undeferredGroup GroupID = 0
)

// deferral is the appends that a leader holds back from one follower. To Raft, that is network delay.
//
// A commit needs one of two followers. The leader sends entries at once to the one that last acknowledged first. The
// other gets them as one append per tick, or sooner if the first one stalls. An append without entries only announces
// the commit index, so it waits for the next append or tick. journal/replication-cost.md has the measurements.
type deferral struct {
	message   *pb.Message // Consecutive appends, merged. Nil if there is none.
	sizeBytes int
	// checkedIndex is the last deferred entry at the previous stall check.
	checkedIndex uint64
	// matchIndex is the follower's last acknowledgement in this term, or zero if it last refused an append.
	matchIndex uint64
}

func getLastAppendedIndex(message *pb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.GetEntries()))
}

// sendAppend sends or defers a MsgApp.
func (r *replica) sendAppend(message *pb.Message) {
	remote := r.remotes[message.GetTo()]
	if remote == nil {
		return
	}
	deferralState := &remote.deferral
	if previous := deferralState.message; previous != nil && previous.GetTerm() == message.GetTerm() &&
		getLastAppendedIndex(previous) == message.GetIndex() {
		previous.Entries, previous.Commit = append(previous.Entries, message.GetEntries()...), message.Commit
	} else {
		r.sendDeferred(deferralState)
		// Raft's log shares the array of message.Entries, so an append must copy it.
		deferralState.message, message.Entries = message, slices.Clip(message.GetEntries())
	}
	for _, entry := range message.GetEntries() {
		deferralState.sizeBytes += len(entry.GetData()) + entryOverheadBytes
	}
	switch {
	case r.group.id == undeferredGroup || deferralState.matchIndex == 0:
		r.sendDeferred(deferralState)
	case deferralState.sizeBytes == 0:
	case message.GetTo() == r.firstFollower || len(r.membership.Members) != 3 ||
		deferralState.sizeBytes > maxDeferredBytes:
		r.sendDeferred(deferralState)
	case len(message.GetEntries()) > 0:
		r.host.scheduleStallCheck()
	}
}

func (r *replica) sendDeferred(deferralState *deferral) {
	if deferralState.message != nil {
		r.sendMessage(deferralState.message)
	}
	*deferralState = deferral{matchIndex: deferralState.matchIndex}
}

func (r *replica) sendAllDeferred() {
	for _, remote := range r.remotes {
		r.sendDeferred(&remote.deferral)
	}
}

func (h *Host) scheduleStallCheck() {
	if !h.isStallCheckScheduled {
		h.isStallCheckScheduled = true
		h.stallTimer.Reset(stallCheckInterval)
	}
}

// checkStalledFollowers sends the deferred entries that the first follower has not acknowledged since the previous
// check.
func (h *Host) checkStalledFollowers() {
	h.isStallCheckScheduled = false
	for _, r := range h.replicas {
		if r.leaderTerm == 0 {
			continue
		}
		acknowledgedIndex := r.getFirstFollowerMatch()
		for _, remote := range r.remotes {
			switch deferralState := &remote.deferral; {
			case deferralState.sizeBytes == 0 || getLastAppendedIndex(deferralState.message) <= acknowledgedIndex:
			case deferralState.checkedIndex > acknowledgedIndex:
				r.sendDeferred(deferralState)
			default:
				deferralState.checkedIndex = getLastAppendedIndex(deferralState.message)
				h.scheduleStallCheck()
			}
		}
	}
}

func (r *replica) getFirstFollowerMatch() uint64 {
	if first := r.remotes[r.firstFollower]; first != nil {
		return first.deferral.matchIndex
	}
	return 0
}

// recordAppendResponse makes a follower the first one when it acknowledges more than the current one.
func (r *replica) recordAppendResponse(message *pb.Message) {
	deferralState := &r.remotes[message.GetFrom()].deferral
	deferralState.matchIndex = 0
	if message.GetReject() || message.GetTerm() != r.leaderTerm {
		return
	}
	deferralState.matchIndex = message.GetIndex()
	if r.getFirstFollowerMatch() < deferralState.matchIndex {
		r.firstFollower = message.GetFrom()
		if deferralState.sizeBytes > 0 {
			r.sendDeferred(deferralState)
		}
	}
}
