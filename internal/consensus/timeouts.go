package consensus

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// This file replaces the fixed timeouts of Raft. An overloaded node sends and receives late, and an election adds to
// its load, so each timeout follows the delays recently seen from the peer. See journal/election-timeouts.md.
const (
	electionTicks    = 20 // The timeout of a peer that is not delayed.
	maxElectionTicks = 10 * electionTicks
	// behindElectionTicks is the least timeout of a peer that is behind. Its first long stall would otherwise end all its
	// leaderships at once, before any gap has raised its timeout.
	behindElectionTicks = 3 * electionTicks
	heartbeatTicks      = 2
	// timeoutGapFactor is the timeout as a multiple of the recent gaps between the envelopes of a peer.
	timeoutGapFactor = 3
	gapMemoryTicks   = 20 * electionTicks
	// maxTicksPerSchedulerRound makes a timeout outlast the run queue waits of one heartbeat and its response.
	maxTicksPerSchedulerRound = 3
)

// schedulerProbe measures the wait in the global run queue of Go. A timer wakes the loop ahead of that queue, while the
// goroutines that read messages wait in it. Without the probe, a starved node would time out peers whose heartbeats are
// already in its socket buffers.
type schedulerProbe struct {
	isQueued        atomic.Bool
	queuedTickCount int
}

// isDelayed is called once per tick, and reports whether that tick must not count toward any timeout.
func (p *schedulerProbe) isDelayed() bool {
	if p.isQueued.CompareAndSwap(false, true) {
		p.queuedTickCount = 0
		go func() {
			runtime.Gosched()
			p.isQueued.Store(false)
		}()
	}
	p.queuedTickCount++
	return p.queuedTickCount > maxTicksPerSchedulerRound
}

type envelopeGap struct{ endTick, tickCount int }

// peerTiming measures the silences of one boot of a peer.
type peerTiming struct {
	bootID          uint64
	lastContactTick int
	longGaps        []envelopeGap // Those that can raise the timeout, oldest first.
	timeoutTicks    int
	isStopping      bool // See methodStopping.
}

// recordEnvelope uses the second longest gap, because one partition or pause says nothing about the next minute.
func (p *peerTiming) recordEnvelope(tick int) {
	gapTicks, gapCount := min(tick-p.lastContactTick, p.timeoutTicks), len(p.longGaps)
	p.lastContactTick = tick
	p.longGaps = slices.DeleteFunc(p.longGaps, func(gap envelopeGap) bool { return tick-gap.endTick > gapMemoryTicks })
	if gapTicks*timeoutGapFactor > electionTicks {
		p.longGaps = append(p.longGaps, envelopeGap{endTick: tick, tickCount: gapTicks})
	} else if len(p.longGaps) == gapCount {
		return
	}
	var longest, secondLongest int
	for _, gap := range p.longGaps {
		longest, secondLongest = max(longest, gap.tickCount), max(secondLongest, min(longest, gap.tickCount))
	}
	p.timeoutTicks = min(max(secondLongest*timeoutGapFactor, electionTicks), maxElectionTicks)
}

func (h *Host) recordEnvelope(from model.NodeID, bootID uint64) {
	timing := h.peerTimings[from]
	if timing == nil || timing.bootID != bootID {
		timing = &peerTiming{bootID: bootID, lastContactTick: h.tickCount, timeoutTicks: electionTicks}
		h.peerTimings[from] = timing
	}
	timing.recordEnvelope(h.tickCount)
}

// forgetTimingIfGone restores the shortest timeout of a node if the error of a call shows that its process has ended.
func (h *Host) forgetTimingIfGone(node model.NodeID, err error) {
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, rpc.ErrNodeReplaced) {
		h.inbox.post(func() { delete(h.peerTimings, node) })
	}
}

func (h *Host) getTimeoutTicks(node model.NodeID) int {
	timing := h.peerTimings[node]
	switch {
	case timing == nil:
		return electionTicks
	case h.options.IsNodeBehind != nil && h.options.IsNodeBehind(node):
		return max(timing.timeoutTicks, behindElectionTicks)
	}
	return timing.timeoutTicks
}

// electionTimer counts ticks since the last message of a leader.
type electionTimer struct {
	leaderNode   model.NodeID
	tickCount    int
	campaignTick int // Zero until the timeout has passed.
	// earlyCampaignTick is the one campaign of a restarted replica that does not wait for the timeout, or zero.
	earlyCampaignTick int
	hasYielded        bool // See yieldFirstCampaign.
}

// scheduleEarlyCampaign lets a group whose voters have all restarted elect a leader at once. The voters campaign in the
// order of the membership, to avoid a split vote. A voter that has a leader ignores the pre-vote.
func (r *replica) scheduleEarlyCampaign() {
	const ticksPerVoter = 3
	rank := slices.Index(r.store.getLatestMembership().listReplicaIDs(false), r.store.state.ReplicaID)
	if rank >= 0 && r.timer.leaderNode == 0 {
		r.timer.earlyCampaignTick = r.timer.tickCount + 1 + rank*ticksPerVoter
		r.group.applier.wakeIfQueued() // Raft does not campaign before the membership entries are applied.
	}
}

// postponeCampaign gives the current election time to finish. The first retries are short, to resolve a split vote
// quickly, and later ones are long enough for slow disks.
func (r *replica) postponeCampaign() {
	delayTicks := r.host.getTimeoutTicks(r.timer.leaderNode)
	if r.timer.tickCount < 3*delayTicks {
		delayTicks /= 2
	}
	r.timer.campaignTick = r.timer.tickCount + delayTicks + rand.IntN(delayTicks)
}

// yieldFirstCampaign postpones the first campaign after a start, if this node already leads more than its share. After a
// restart of all, the first nodes would otherwise win three times their share, and have to decode all those logs.
func (r *replica) yieldFirstCampaign() (isPostponed bool) {
	const yieldTicks, minLeaderCount = 2 * electionTicks, 3
	timer, leaderCount := &r.timer, 0
	if timer.leaderNode != 0 || timer.hasYielded || !r.canCampaign() {
		return false
	}
	for _, other := range r.host.replicas {
		if other.leaderTerm != 0 {
			leaderCount++
		}
	}
	if leaderCount < minLeaderCount || leaderCount*len(r.membership.Members) <= len(r.host.replicas) {
		return false
	}
	timer.hasYielded, timer.campaignTick, timer.earlyCampaignTick = true, timer.tickCount+yieldTicks, 0
	return true
}

// chooseCampaignDelay returns the ticks from the timeout of the leader to the first campaign. The ranges do not overlap, so
// the winner is a node that is not behind and then a holder, if there is one. It has to decode the unflushed log.
func (r *replica) chooseCampaignDelay() int {
	const rankTicks = electionTicks * 2 / 5
	// recentEntryCount ignores the older entries of a holder that was replaced for a while.
	const recentEntryCount = 1024
	rank, h, lastIndex := 0, r.host, r.store.getLastIndex()
	after := max(lastIndex, recentEntryCount) - recentEntryCount
	entryCount := int(lastIndex - max(after, r.store.firstIndex-1))
	if 4*len(r.store.listHeaderOnlyEntries(after, recentEntryCount)) > entryCount {
		rank++
	}
	if h.options.IsNodeBehind != nil && h.options.IsNodeBehind(h.options.Transport.Self().ID) {
		rank += 2
	}
	return rank*rankTicks + rand.IntN(rankTicks)
}

func (r *replica) tickFollower() {
	timer, state := &r.timer, &r.store.state
	timer.tickCount++
	hasTimedOut := timer.tickCount >= r.host.getTimeoutTicks(timer.leaderNode)
	if hasTimedOut {
		r.markDirty()
		_ = r.node.ForgetLeader() // It cannot fail. The replica now answers other candidates.
		if timer.campaignTick == 0 {
			timer.campaignTick = timer.tickCount + r.chooseCampaignDelay()
		}
	}
	isPreferredFirstLeader := state.Term == bootstrapTerm && state.ReplicaID == 1
	isSoleVoter := timer.leaderNode == 0 && slices.Equal(r.membership.listReplicaIDs(false), []uint64{state.ReplicaID})
	isDue := (hasTimedOut && timer.tickCount >= timer.campaignTick) || timer.tickCount == timer.earlyCampaignTick
	isDue = isDue && !r.yieldFirstCampaign()
	if (isDue || ((isPreferredFirstLeader || isSoleVoter) && r.node.BasicStatus().RaftState != raft.StateCandidate)) &&
		r.canCampaign() {
		r.markDirty()
		r.postponeCampaign()
		_ = r.node.Campaign() // It cannot fail.
	}
}

// checkLeaderTimeouts aborts a slow transfer, and steps down when a majority is silent or proposals cannot
// commit, as on full disks. Only the end of its term answers the proposers.
func (r *replica) checkLeaderTimeouts() {
	h, selfID := r.host, r.store.state.ReplicaID
	if r.node.BasicStatus().LeadTransferee != raft.None && h.tickCount-r.transferStartTick > electionTicks {
		r.node.TransferLeader(selfID)
	}
	activeSurplus := 0
	for _, member := range r.membership.Members {
		switch {
		case member.IsLearner:
		case member.ReplicaID == selfID ||
			h.tickCount-r.getRemote(member.ReplicaID).lastContactTick <= h.getTimeoutTicks(member.Peer.ID)*3/2:
			activeSurplus++
		default:
			activeSurplus--
		}
	}
	if len(r.proposals) == 0 {
		r.progress = commitProgress{tick: h.tickCount}
	} else if r.hasSentPendingBytes() {
		r.progress.tick = h.tickCount
	}
	commitTimeoutTicks := maxElectionTicks
	if h.logStatus.WriteError != nil {
		commitTimeoutTicks = electionTicks
	}
	if activeSurplus <= 0 || h.tickCount-r.progress.tick > commitTimeoutTicks {
		for range 2 { // The first check marks every follower inactive, and the second steps down.
			r.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
		}
	}
}

// commitProgress measures the progress of a leader toward its next commit.
type commitProgress struct {
	tick int // The last at which entries were applied, backlogs shrank or no proposal was pending.
	// backlogs has what was queued for each follower once the commit was late. It excludes later frames, so that
	// appends which a follower keeps dropping are no progress.
	backlogs     []rpc.Backlog
	pendingBytes int64 // Of backlogs, at the last tick.
}

// hasSentPendingBytes reports whether the entries of a late commit are still being transferred, which a step-down would
// only restart.
func (r *replica) hasSentPendingBytes() bool {
	h, progress := r.host, &r.progress
	if progress.backlogs == nil && h.tickCount-progress.tick > electionTicks {
		for _, remote := range r.remotes {
			backlog := h.options.Transport.GetBacklog(h.resolvePeer(remote.peer), r.getAppendLane())
			progress.backlogs = append(progress.backlogs, backlog)
		}
	}
	previousBytes := progress.pendingBytes
	progress.pendingBytes = 0
	for _, backlog := range progress.backlogs {
		progress.pendingBytes += backlog.GetUnsentBytes()
	}
	return progress.pendingBytes < previousBytes
}
