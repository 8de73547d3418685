package consensus

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// defaultStallTimeout is the latency that a stalled prompt follower adds to a commit of a group without holders.
	defaultStallTimeout = 8 * time.Millisecond
	maxDeferredBytes    = 512 << 10
	// headerTicks is the interval at which a group with holders sends the appends that no commit waits for.
	headerTicks = 4
	// undeferredGroup is the catalog's group, whose followers serve the change feed and must not lag.
	undeferredGroup GroupID = 0
)

// deferral is the appends that a leader holds back from one follower. To Raft, that is network delay.
//
// A commit needs half of the followers. The leader sends entries at once to its holders (holders.go), and to the prompt
// followers: the half that last acknowledged first. The others get one append per tick or, in a group with holders, the
// headers of the committed entries every headerTicks. If a prompt follower stalls, another gets the whole entries. An
// append without entries only announces the commit index, so it waits too. journal/replication-cost.md has the
// measurements.
type deferral struct {
	message   *pb.Message // Consecutive appends, merged. Nil if there is none.
	sizeBytes int
	// awaited is the deferred append whose acknowledgement by the prompt followers the next stall check tests.
	awaited, newest timedIndex
}

// timedIndex is the last index of an append, and the time at which it was deferred or sent.
type timedIndex struct {
	index uint64
	time  time.Time
}

func getLastAppendedIndex(message *pb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.GetEntries()))
}

func measureEntries(entries []*pb.Entry) (sizeBytes int) {
	for _, entry := range entries {
		sizeBytes += len(entry.GetData()) + entryOverheadBytes
	}
	return sizeBytes
}

// sendAppend sends or defers a MsgApp.
func (r *replica) sendAppend(message *pb.Message) {
	to, entries := message.GetTo(), message.GetEntries()
	remote := r.remotes[to]
	if remote == nil {
		return
	}
	// The follower can be replacing a lost copy. It needs the payloads, and Raft repeats the append.
	if slices.ContainsFunc(entries, r.store.isHeaderOnly) {
		r.startPayloadFetch(message.GetIndex())
		r.node.ReportUnreachable(to)
		return
	}
	deferred := &remote.deferral
	if previous := deferred.message; previous != nil && previous.GetTerm() == message.GetTerm() &&
		getLastAppendedIndex(previous) == message.GetIndex() {
		previous.Entries, previous.Commit = append(previous.Entries, entries...), message.Commit
	} else {
		r.sendDeferred(remote)
		// Raft's log shares the array of message.Entries, so an append must copy it.
		deferred.message, message.Entries = message, slices.Clip(entries)
	}
	deferred.sizeBytes += measureEntries(entries)
	switch {
	case r.group.id == undeferredGroup || remote.matchIndex == 0:
		r.sendDeferred(remote)
	case deferred.sizeBytes == 0:
	case r.promptFollowers == nil || slices.Contains(r.promptFollowers, to) || slices.Contains(r.holders, to):
		r.sendDeferred(remote)
	case len(entries) > 0:
		deferred.newest = timedIndex{getLastAppendedIndex(message), time.Now()}
		if _, acknowledgedIndex := r.findSlowestPromptFollower(); deferred.awaited.index <= acknowledgedIndex {
			deferred.awaited = deferred.newest
		}
		r.host.scheduleStallCheck(deferred.awaited.time.Add(r.getStallTimeout()))
		r.limitDeferredBytes(remote)
	}
}

func (r *replica) limitDeferredBytes(remote *remoteReplica) {
	if remote.deferral.sizeBytes > maxDeferredBytes {
		r.sendDueEntries(remote)
	}
}

// sendDueEntries sends the deferred append. In a group with holders, its uncommitted entries stay deferred.
func (r *replica) sendDueEntries(remote *remoteReplica) {
	deferred, commitIndex := &remote.deferral, r.store.state.Commit
	message := deferred.message
	if r.holders == nil || deferred.sizeBytes == 0 || getLastAppendedIndex(message) <= commitIndex {
		r.sendDeferred(remote)
		return
	}
	if commitIndex <= message.GetIndex() {
		return
	}
	committedCount := commitIndex - message.GetIndex()
	prefix := &pb.Message{
		Type: message.Type, From: message.From, To: message.To, Term: message.Term, LogTerm: message.LogTerm,
		Index: message.Index, Commit: message.Commit, Entries: slices.Clip(message.Entries[:committedCount]),
	}
	lastEntry := prefix.Entries[committedCount-1]
	message.Entries, message.Index, message.LogTerm = message.Entries[committedCount:], lastEntry.Index, lastEntry.Term
	deferred.sizeBytes -= measureEntries(prefix.Entries)
	r.transmitAppend(remote, prefix)
}

func (r *replica) sendDeferred(remote *remoteReplica) {
	if message := remote.deferral.message; message != nil {
		r.transmitAppend(remote, message)
	}
	remote.deferral = deferral{}
}

func (r *replica) transmitAppend(remote *remoteReplica, message *pb.Message) {
	if len(message.GetEntries()) > 0 {
		remote.latency.recordAppend(timedIndex{getLastAppendedIndex(message), time.Now()})
		r.removeCommittedPayloads(message)
	}
	r.sendMessage(message)
}

func (r *replica) sendAllDeferred() {
	for _, remote := range r.remotes {
		r.sendDeferred(remote)
	}
}

func (r *replica) tickDeferrals() {
	if r.holders == nil || r.host.leaderTickCount%headerTicks == 0 {
		for _, remote := range r.remotes {
			r.sendDueEntries(remote)
		}
	}
}

func (h *Host) scheduleStallCheck(deadline time.Time) {
	if h.stallCheckTime.IsZero() || deadline.Before(h.stallCheckTime) {
		h.stallCheckTime = deadline
		h.stallTimer.Reset(time.Until(deadline))
	}
}

func (h *Host) checkStalledFollowers() {
	h.stallCheckTime = time.Time{}
	for _, r := range h.replicas {
		if r.leaderTerm != 0 {
			r.replaceStalledFollowers(time.Now())
		}
	}
}

// replaceStalledFollowers sends the deferred entries that prompt followers have not acknowledged in time. With holders,
// one follower gets them for each stalled one, the fastest first, and the next after another timeout.
func (r *replica) replaceStalledFollowers(now time.Time) {
	_, acknowledgedIndex := r.findSlowestPromptFollower()
	timeout, sentCount := r.getStallTimeout(), 0
	for _, replicaID := range r.listFollowersByLatency(now) {
		remote := r.remotes[replicaID]
		deferred := &remote.deferral
		if deferred.sizeBytes == 0 || deferred.newest.index <= acknowledgedIndex {
			continue
		}
		if deferred.awaited.index <= acknowledgedIndex {
			deferred.awaited = deferred.newest
		}
		if now.Sub(deferred.awaited.time) >= timeout {
			if r.holders == nil || sentCount < r.countPromptFollowersBelow(deferred.awaited.index) {
				sentCount++
				r.sendDeferred(remote)
				continue
			}
			deferred.awaited.time = now
		}
		r.host.scheduleStallCheck(deferred.awaited.time.Add(timeout))
	}
}

// resetPromptFollowers defers nothing while the group has a learner, which must catch up and counts for no commit.
func (r *replica) resetPromptFollowers() {
	r.promptFollowers = nil
	if len(r.membership.listReplicaIDs(true)) == 0 {
		r.promptFollowers = make([]uint64, len(r.membership.Members)/2)
	}
}

func (r *replica) getMatchIndex(replicaID uint64) uint64 {
	if remote := r.remotes[replicaID]; remote != nil {
		return remote.matchIndex
	}
	return 0
}

func (r *replica) countPromptFollowersBelow(index uint64) (count int) {
	for _, replicaID := range r.promptFollowers {
		if r.getMatchIndex(replicaID) < index {
			count++
		}
	}
	return count
}

// findSlowestPromptFollower returns an index of promptFollowers and that follower's matchIndex, which is
// math.MaxUint64 if there is none.
func (r *replica) findSlowestPromptFollower() (slowestIndex int, slowestMatch uint64) {
	slowestMatch = math.MaxUint64
	for index, replicaID := range r.promptFollowers {
		if matchIndex := r.getMatchIndex(replicaID); matchIndex < slowestMatch {
			slowestIndex, slowestMatch = index, matchIndex
		}
	}
	return slowestIndex, slowestMatch
}

// recordAppendResponse lets a follower replace a prompt one that has acknowledged less. A holder also replaces a
// follower that is no holder and has acknowledged as much.
func (r *replica) recordAppendResponse(message *pb.Message) {
	from := message.GetFrom()
	remote := r.remotes[from]
	remote.matchIndex = 0
	if message.GetReject() || message.GetTerm() != r.leaderTerm {
		return
	}
	remote.matchIndex = message.GetIndex()
	latency := remote.latency.recordAcknowledgement(remote.matchIndex, time.Now())
	if h := r.host; latency > 0 && slices.Contains(r.holders, from) {
		h.holderStallTimeout = adjustStallTimeout(h.holderStallTimeout, latency)
	}
	if slices.Contains(r.promptFollowers, from) {
		return
	}
	replacedIndex, slowestMatch := r.findSlowestPromptFollower()
	if slowestMatch >= remote.matchIndex {
		replacedIndex = slices.IndexFunc(r.promptFollowers, func(other uint64) bool {
			return slices.Contains(r.holders, from) && !slices.Contains(r.holders, other) &&
				r.getMatchIndex(other) <= remote.matchIndex
		})
	}
	if replacedIndex >= 0 {
		r.promptFollowers[replacedIndex] = from
		if remote.deferral.sizeBytes > 0 {
			r.sendDeferred(remote)
		}
	}
}
