package shard

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	// failoverTimeout is the time for which a call looks for a leader. It covers an election, and leaves time for the
	// refusal within the 5 s attempt of a stock OpenTelemetry Collector.
	failoverTimeout = 3500 * time.Millisecond
	minRetryDelay   = 5 * time.Millisecond
	maxRetryDelay   = 100 * time.Millisecond
	// slowFailureTime separates the timeout of a silent node from a refusal. The call avoids such a node from then on,
	// so that it finds the new leader instead of waiting for a second timeout.
	slowFailureTime = 500 * time.Millisecond
	// avoidanceTime is the time for which other calls reach such a node only if a replica names it as the leader.
	avoidanceTime = 2 * time.Second
)

// CallLeader runs call for the presumed leader of shard, and for other nodes while the error is CodeNotLeader.
// call returns CodeNotLeader for every failure that it may repeat. Such failures become one CodeUnavailable.
func (m *Manager) CallLeader(ctx context.Context, shard model.ShardID, call func(leader model.Peer) error) error {
	deadline := time.Now().Add(failoverTimeout)
	var silentNodeIDs, triedNodeIDs []model.NodeID
	var reasons []string
	backoff := admission.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}
	for {
		triedNodeIDs = append(triedNodeIDs[:0], silentNodeIDs...)
		target := m.chooseTarget(shard, model.Peer{}, nil)
		firstTarget := target.ID
		if slices.Contains(silentNodeIDs, target.ID) {
			target = m.chooseTarget(shard, model.Peer{}, triedNodeIDs)
		}
		canStart, otherReasons := m.searches.tryStartRound(shard, firstTarget)
		for canStart && target.ID != 0 && time.Now().Before(deadline) {
			startedAt := time.Now()
			err := call(target)
			if !model.HasCode(err, model.CodeNotLeader) {
				if len(triedNodeIDs) > 0 {
					m.setLeaderHint(shard, target)
				}
				if ctx.Err() == nil {
					m.searches.recordAnswer(shard)
				}
				return err
			}
			triedNodeIDs = append(triedNodeIDs, target.ID)
			if time.Since(startedAt) > slowFailureTime {
				silentNodeIDs = append(silentNodeIDs[:0], target.ID)
				m.options.Transport.GetAvoidanceList().Avoid(target.ID, avoidance.Unreachable, avoidanceTime)
			}
			if reason := err.Error(); !slices.Contains(reasons, reason) {
				reasons = append(reasons, reason)
			}
			target = m.chooseTarget(shard, model.AsError(err).Leader, triedNodeIDs)
		}
		if canStart {
			m.searches.recordFailure(shard, firstTarget, strings.Join(reasons, "; "))
		}
		if time.Now().After(deadline) {
			return model.Errorf(model.CodeUnavailable, "shard=%d has no reachable leader: %s",
				shard, cmp.Or(strings.Join(reasons, "; "), otherReasons, "no replica is known"))
		}
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
}

// callAllLeaders invokes a method, whose request is a shard's ID, on the leader of each shard.
func (m *Manager) callAllLeaders(ctx context.Context, method string) error {
	shards := m.options.Catalog.State().ListShards()
	return admission.ForEach(ctx, len(shards), len(shards), func(ctx context.Context, index int) error {
		return m.invokeLeader(ctx, shards[index].ID, method)
	})
}

func (m *Manager) invokeLeader(ctx context.Context, shard model.ShardID, method string) error {
	return m.CallLeader(ctx, shard, func(leader model.Peer) error {
		_, err := rpc.Invoke[model.ShardID, struct{}](ctx, m.options.Transport, leader, rpc.Control, method, shard)
		return AllowRetry(err)
	})
}

func (m *Manager) setLeaderHint(shard model.ShardID, leader model.Peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leaderHints[shard] = leader
}

// chooseTarget returns the likeliest leader of shard that is not in triedNodeIDs, or zero. redirect can be zero.
func (m *Manager) chooseTarget(shard model.ShardID, redirect model.Peer, triedNodeIDs []model.NodeID) model.Peer {
	isCandidate := func(id model.NodeID) bool { return id != 0 && !slices.Contains(triedNodeIDs, id) }
	if isCandidate(redirect.ID) {
		return redirect
	}
	m.mutex.RLock()
	local, hint := m.replicas[shard], m.leaderHints[shard]
	m.mutex.RUnlock()
	if local != nil {
		if leader := local.log.Status().Leader; isCandidate(leader.ID) {
			return leader
		}
	}
	state := m.options.Catalog.State()
	entry := state.GetShard(shard)
	if entry == nil {
		return model.Peer{}
	}
	isReachable := func(id model.NodeID) bool {
		return state.GetNode(id).GetPenalty(m.options.Transport.GetAvoidanceList()) < avoidance.Unreachable
	}
	// Replicas that are all cut off from the catalog still commit, and none is left to redirect to their leader.
	isAnyReachable := slices.ContainsFunc(entry.Voters, isReachable) || slices.ContainsFunc(entry.DesiredNodes, isReachable)
	for _, ids := range [...][]model.NodeID{{hint.ID, entry.Leader}, entry.Voters, entry.DesiredNodes} {
		for _, id := range ids {
			// An unreachable node is still called if another replica redirects to it.
			if node := state.GetNode(id); node != nil && isCandidate(id) && (!isAnyReachable || isReachable(id)) {
				return node.Peer
			}
		}
	}
	return model.Peer{}
}

// AllowRetry gives err the code on which CallLeader repeats a call, unless err is nil or has that or codeFenced.
func AllowRetry(err error) error {
	if err == nil || model.HasCode(err, model.CodeNotLeader) || model.HasCode(err, codeFenced) {
		return err
	}
	return model.Errorf(model.CodeNotLeader, "%v", err)
}
