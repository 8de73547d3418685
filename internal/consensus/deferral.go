package consensus

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// stallCheckInterval is half the latency that a stalled prompt follower can add to a commit.
	stallCheckInterval = 5 * time.Millisecond
	maxDeferredBytes   = 512 << 10
	// undeferredGroup is the catalog's group, whose followers serve the change feed and must not lag.
	undeferredGroup GroupID = 0
)

// deferral is the appends that a leader holds back from one follower. To Raft, that is network delay.
//
// A commit needs half of the followers. The leader sends entries at once to the prompt followers: the half that last
// acknowledged first. The others get them as one append per tick, or sooner if a prompt one stalls. An append without
// entries only announces the commit index, so it waits for the next append or tick. journal/replication-cost.md has the
// measurements.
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
	case slices.Contains(r.promptFollowers, message.GetTo()) || r.promptFollowers == nil ||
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

// checkStalledFollowers sends the deferred entries that a prompt follower has not acknowledged since the previous
// check.
func (h *Host) checkStalledFollowers() {
	h.isStallCheckScheduled = false
	for _, r := range h.replicas {
		if r.leaderTerm == 0 {
			continue
		}
		_, acknowledgedIndex := r.findSlowestPromptFollower()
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

// resetPromptFollowers defers nothing while the group has a learner, which must catch up and counts for no commit.
func (r *replica) resetPromptFollowers() {
	r.promptFollowers = nil
	if len(r.membership.listReplicaIDs(true)) == 0 {
		r.promptFollowers = make([]uint64, len(r.membership.Members)/2)
	}
}

// findSlowestPromptFollower returns an index of promptFollowers and that follower's matchIndex, which is
// math.MaxUint64 if there is none.
func (r *replica) findSlowestPromptFollower() (slowestIndex int, slowestMatch uint64) {
	slowestMatch = math.MaxUint64
	for index, replicaID := range r.promptFollowers {
		var matchIndex uint64
		if remote := r.remotes[replicaID]; remote != nil {
			matchIndex = remote.deferral.matchIndex
		}
		if matchIndex < slowestMatch {
			slowestIndex, slowestMatch = index, matchIndex
		}
	}
	return slowestIndex, slowestMatch
}

// recordAppendResponse lets a follower replace a prompt one that has acknowledged less.
func (r *replica) recordAppendResponse(message *pb.Message) {
	deferralState := &r.remotes[message.GetFrom()].deferral
	deferralState.matchIndex = 0
	if message.GetReject() || message.GetTerm() != r.leaderTerm {
		return
	}
	deferralState.matchIndex = message.GetIndex()
	if index, matchIndex := r.findSlowestPromptFollower(); matchIndex < deferralState.matchIndex &&
		!slices.Contains(r.promptFollowers, message.GetFrom()) {
		r.promptFollowers[index] = message.GetFrom()
		if deferralState.sizeBytes > 0 {
			r.sendDeferred(deferralState)
		}
	}
}
