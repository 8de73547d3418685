package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The holders of a group are the half of its followers that get whole entries at once. The others usually get only
// headers (header_only.go). The choice affects cost and latency, but not safety. journal/header-only-followers.md has
// the measurements.
const (
	// voterCountWithHolders is the size from which a commit has three copies of each payload. A larger group has no holders
	// either: it has surplus voters, whose removal could leave a minority with the payloads.
	voterCountWithHolders = 5
	holderChoiceTicks     = electionTicks / 4
	// A follower is slow if its latency exceeds slowLatencyFactor times that of a commit, plus slowLatencyMargin. It then
	// ranks last for slowFollowerTicks.
	slowLatencyFactor = 2
	slowLatencyMargin = 5 * time.Millisecond
	slowFollowerTicks = 10 * electionTicks
	// The stall timeout follows the latency that stalledFraction of the holders' acknowledgements exceed, within these
	// bounds. An overloaded cluster thus sends no more payloads than an idle one.
	stalledFraction                  = 0.04
	stallTimeoutStep                 = 0.05
	minStallTimeout, maxStallTimeout = 10 * time.Millisecond, maxLatency
	// maxLatency limits a sample, so that the mean recovers soon after an outage.
	maxLatency = time.Second
	// latencySampleCount is the time constant of the mean, in samples.
	latencySampleCount = 8
)

// appendLatency measures the time from an append with entries to its acknowledgement, for one append at a time.
type appendLatency struct {
	awaited, newest timedIndex // awaited is zero if every append is acknowledged.
	mean            time.Duration
}

func (l *appendLatency) recordAppend(sent timedIndex) {
	if l.newest = sent; l.awaited.index == 0 {
		l.awaited = sent
	}
}

// recordAcknowledgement returns the latency of the awaited append, or zero if index precedes that.
func (l *appendLatency) recordAcknowledgement(index uint64, now time.Time) (sample time.Duration) {
	if l.awaited.index == 0 || index < l.awaited.index {
		return 0
	}
	sample = min(now.Sub(l.awaited.time), maxLatency)
	l.mean = cmp.Or(l.mean, sample) + (sample-cmp.Or(l.mean, sample))/latencySampleCount
	if l.awaited = l.newest; index >= l.newest.index {
		l.awaited = timedIndex{}
	}
	return sample
}

// adjustStallTimeout returns timeout after one step toward the quantile of the latency of holders.
func adjustStallTimeout(timeout, latency time.Duration) time.Duration {
	factor := 1 - stallTimeoutStep*stalledFraction
	if latency > timeout {
		factor += stallTimeoutStep
	}
	return min(max(time.Duration(float64(timeout)*factor), minStallTimeout), maxStallTimeout)
}

// getLatency returns the mean latency of a follower, or the age of its unacknowledged append if that is higher.
func (s *followerState) getLatency(now time.Time) time.Duration {
	switch {
	case s.matchIndex == 0:
		return maxLatency
	case s.latency.awaited.index == 0:
		return s.latency.mean
	default:
		return max(s.latency.mean, now.Sub(s.latency.awaited.time))
	}
}

// PreferHolders permits header-only entries, and orders the voters by their suitability as holders, best first. Every
// node of the cluster must be able to read such entries.
func (g *Group) PreferHolders(rankedVoters []model.NodeID) {
	g.host.inbox.postLazily(func() { g.replica.rankedVoters = rankedVoters })
}

// listFollowersByLatency returns the replica IDs of the other voters, fastest first.
func (r *replica) listFollowersByLatency(now time.Time) []uint64 {
	followers := slices.DeleteFunc(r.membership.listReplicaIDs(false), func(replicaID uint64) bool {
		return replicaID == r.store.state.ReplicaID
	})
	slices.SortStableFunc(followers, func(a, b uint64) int {
		return cmp.Compare(r.remotes[a].getLatency(now), r.remotes[b].getLatency(now))
	})
	return followers
}

func (r *replica) getStallTimeout() time.Duration {
	if r.holders == nil {
		return defaultStallTimeout
	}
	return r.host.holderStallTimeout
}

// clearHolders makes the leader send every entry that exists before the next chooseHolders with its payload.
func (r *replica) clearHolders() { r.holders = nil }

// chooseHolders selects the best-ranked followers that are not slow, if the group can have header-only entries.
func (r *replica) chooseHolders() {
	if r.host.options.Payloads == nil || r.rankedVoters == nil || r.promptFollowers == nil || r.payloadCheck != nil ||
		len(r.membership.Members) != voterCountWithHolders || r.store.getLatestMembership().Index > r.membership.Index {
		r.clearHolders()
		return
	}
	if r.holders == nil {
		r.lastWholeIndex = r.store.getLastIndex()
	}
	now, tickCount, holderCount := time.Now(), r.host.tickCount, len(r.promptFollowers)
	followers := r.listFollowersByLatency(now)
	commitLatency := r.remotes[followers[holderCount-1]].getLatency(now)
	ranks := map[uint64]int{}
	for _, replicaID := range followers {
		remote := r.remotes[replicaID]
		// A follower that catches up acknowledges each append quickly, and as a holder would get its whole backlog.
		if remote.getLatency(now) > slowLatencyFactor*commitLatency+slowLatencyMargin ||
			remote.matchIndex < r.recentCommits[0] {
			remote.slowUntilTick = tickCount + slowFollowerTicks
		}
		if ranks[replicaID] = slices.Index(r.rankedVoters, remote.peer.ID); ranks[replicaID] < 0 {
			ranks[replicaID] = len(r.rankedVoters)
		}
		if tickCount < remote.slowUntilTick {
			ranks[replicaID] = len(r.rankedVoters) + remote.slowUntilTick // The one that was last slow ranks last.
		}
	}
	slices.SortStableFunc(followers, func(a, b uint64) int { return cmp.Compare(ranks[a], ranks[b]) })
	newHolders := slices.DeleteFunc(slices.Clone(followers[:holderCount]), func(replicaID uint64) bool {
		return slices.Contains(r.holders, replicaID)
	})
	for _, replicaID := range newHolders {
		r.sendDueEntries(r.remotes[replicaID]) // The committed ones need no further copy.
	}
	r.holders = followers[:holderCount]
	for _, replicaID := range newHolders {
		r.sendDeferred(r.remotes[replicaID])
	}
}

// listPayloadHolders returns the voters among caughtUp to which the leader sends whole entries.
func (r *replica) listPayloadHolders(caughtUp []model.NodeID) (nodes []model.NodeID) {
	for _, member := range r.membership.Members {
		if !member.IsLearner && member.ReplicaID != r.store.state.ReplicaID && slices.Contains(caughtUp, member.Peer.ID) &&
			(r.holders == nil || slices.Contains(r.holders, member.ReplicaID)) {
			nodes = append(nodes, member.Peer.ID)
		}
	}
	return nodes
}
