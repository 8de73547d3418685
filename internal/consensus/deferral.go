package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// deferralDelay bounds the wait of entries for the second follower, and so the latency that a stalled first
	// follower adds to a commit.
	deferralDelay    = 10 * time.Millisecond
	maxDeferredBytes = 512 << 10
	// undeferredGroup is the catalog's group, whose followers serve the change feed and must not lag.
	undeferredGroup GroupID = 0
)

// deferral is the appends that a leader holds back from one follower. To Raft, that is network delay.
//
// A commit needs one of two followers. The leader sends entries at once to the one that last acknowledged first, and
// in batches to the other, which saves that follower most of its fsyncs. An append without entries only announces
// the commit index, so it waits for the next append or tick. journal/replication-cost.md has the measurements.
type deferral struct {
	messages  []*pb.Message
	sizeBytes int
	// matchIndex is the follower's last acknowledgement in this term, or zero if it last refused an append.
	matchIndex uint64
}

// sendAppend sends or defers a MsgApp.
func (r *replica) sendAppend(message *pb.Message) {
	remote := r.remotes[message.GetTo()]
	if remote == nil {
		return
	}
	deferred := &remote.deferral
	// A newer append has a newer commit index, and fails the same check of the follower's log.
	if count := len(deferred.messages); count > 0 && len(deferred.messages[count-1].GetEntries()) == 0 {
		deferred.messages = deferred.messages[:count-1]
	}
	deferred.messages = append(deferred.messages, message)
	for _, entry := range message.GetEntries() {
		deferred.sizeBytes += len(entry.GetData()) + 1
	}
	switch {
	case r.group.id == undeferredGroup || deferred.matchIndex == 0:
		r.sendDeferred(deferred)
	case len(message.GetEntries()) == 0:
	case message.GetTo() == r.firstFollower || len(r.membership.Members) != 3 || deferred.sizeBytes > maxDeferredBytes:
		r.sendDeferred(deferred)
	case !r.host.isDeferralTimerSet:
		r.host.isDeferralTimerSet = true
		r.host.deferralTimer.Reset(deferralDelay)
	}
}

func (r *replica) sendDeferred(deferred *deferral) {
	for _, message := range deferred.messages {
		r.sendMessage(message)
	}
	clear(deferred.messages)
	deferred.messages, deferred.sizeBytes = deferred.messages[:0], 0
}

// sendAllDeferred sends the deferred entries, and on a tick also the appends without entries.
func (h *Host) sendAllDeferred(isTick bool) {
	for _, r := range h.replicas {
		for _, remote := range r.remotes {
			if isTick || remote.deferral.sizeBytes > 0 {
				r.sendDeferred(&remote.deferral)
			}
		}
	}
}

// recordAppendResponse makes a follower the first one when it acknowledges more than the current one.
func (r *replica) recordAppendResponse(message *pb.Message) {
	deferred := &r.remotes[message.GetFrom()].deferral
	if deferred.matchIndex = 0; message.GetReject() || message.GetTerm() != r.leaderTerm {
		return
	}
	deferred.matchIndex = message.GetIndex()
	if first := r.remotes[r.firstFollower]; first == nil || first.deferral.matchIndex < deferred.matchIndex {
		r.firstFollower = message.GetFrom()
	}
}
