package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxShareRatio bounds the leaderships of a node, relative to its share by cores.
	maxShareRatio = 1.5
	// A node gets its next leadership minSettleTime after the last. One for balance also waits for settleTimePerBusy times
	// its admission.Load.Busy, which shows the effect of the last one only after seconds.
	minSettleTime, settleTimePerBusy = 2 * time.Second, 25 * time.Second
	// A successor can be behind for catchUpTime, because the senders of its new shard have a backlog.
	catchUpTime = 10 * time.Second
	// A node keeps its last leadership for minLastShardTime, because that shard may overload any node.
	minLastShardTime = time.Minute
	// The senders of a leader lag more than those of a node with room from a difference of minLagToRoom. For any other node,
	// the difference must be minLagDifference, and one part in lagDifferenceDivisor of the leader's lag.
	minLagToRoom, minLagDifference, lagDifferenceDivisor = time.Second, 5 * time.Second, 4
	// A node that reaches minSaturatedBusy without any leadership has no lag only because it sustains none.
	minSaturatedBusy = 0.9
	// From minComparedBusy, a successor for balance must be less busy by minBusyDifference, which is about one shard. From
	// minComparedWakeupDelay, it must also have no longer a delay. Equal counts are no aim between unequal nodes.
	minComparedBusy, minBusyDifference, minComparedWakeupDelay = 0.6, 0.1, 4 * time.Millisecond
)

// TransferReason is why a leadership moves. It is a metric label.
type TransferReason string

// The reasons, from the most urgent.
const (
	ReasonExcess  TransferReason = "excess"  // The leader has over maxShareRatio times its share.
	ReasonLag     TransferReason = "lag"     // The leader is behind, and its senders lag more than the successor's.
	ReasonBehind  TransferReason = "behind"  // The leader is behind, and the successor has room.
	ReasonBalance TransferReason = "balance" // The successor still has no more leaderships per core afterwards.
)

// Candidate is a node that can lead shards.
type Candidate struct {
	ID        model.NodeID
	CoreCount int
	Load      admission.Load
	// IsRepairing means that the node has returned, and its rollups are not complete yet. It gets only ReasonLag.
	IsRepairing bool
	// SettledTime is the time since the node got a leadership, or became a candidate.
	SettledTime time.Duration
}

// Transfer asks Source to hand one of its leaderships to Target.
type Transfer struct {
	Source, Target model.NodeID
	Reason         TransferReason
}

type leaderState struct {
	Candidate
	shards []*catalog.Shard
	share  float64 // Of the shards, by cores.
}

func (l *leaderState) getCountPerCore(addedCount int) float64 {
	return float64(len(l.shards)+addedCount) / float64(l.CoreCount)
}

func (l *leaderState) getMaxCount() int { return int(math.Ceil(maxShareRatio * l.share)) }

// getLagStep orders nodes by their lag, coarsely enough that noise does not decide.
func (l *leaderState) getLagStep() time.Duration { return l.Load.SenderLag / minLagDifference }

// PlanTransfers returns at most one Transfer from and one to each of candidates. Every node calls it with nearly the same
// arguments and executes its own, so that several do not choose one target. canTransfer reports whether a voter can
// succeed the leader of a shard now.
//
// A leader that was elected stays unless a TransferReason applies. See journal/one-load-signal.md.
func PlanTransfers(
	shards []*catalog.Shard, candidates []Candidate, canTransfer func(*catalog.Shard, model.NodeID) bool,
) (transfers []Transfer) {
	leaders := buildLeaderStates(shards, candidates)
	isSaturated := 2*countMatches(candidates, func(c Candidate) bool { return c.Load.WasBehind }) > len(candidates)
	targets := map[model.NodeID]*leaderState{}
	for _, leader := range leaders {
		if leader.SettledTime >= minSettleTime {
			targets[leader.ID] = leader
		}
	}
	slices.SortFunc(leaders, func(a, b *leaderState) int {
		return cmp.Or(compareFlags(b.Load.IsBehind(), a.Load.IsBehind()),
			cmp.Compare(b.getLagStep(), a.getLagStep()), cmp.Compare(b.getCountPerCore(0), a.getCountPerCore(0)), cmp.Compare(a.ID, b.ID))
	})
	for _, source := range leaders {
		var best *leaderState
		for _, shard := range source.shards {
			for _, id := range shard.Voters {
				target := targets[id]
				if target != nil && target != source && findReason(source, target, isSaturated) != "" &&
					(best == nil || compareTargets(target, best) < 0) && canTransfer(shard, id) {
					best = target
				}
			}
		}
		if best != nil {
			transfers = append(transfers, Transfer{source.ID, best.ID, findReason(source, best, isSaturated)})
			delete(targets, best.ID)
		}
	}
	return transfers
}

// buildLeaderStates ignores IsRepairing if most candidates have it, as after a restart of all: the first ones to start
// have then won most elections.
func buildLeaderStates(shards []*catalog.Shard, candidates []Candidate) (leaders []*leaderState) {
	isRestart := 2*countMatches(candidates, func(c Candidate) bool { return c.IsRepairing }) > len(candidates)
	leadersByID, totalCoreCount := map[model.NodeID]*leaderState{}, 0
	for _, candidate := range candidates {
		if candidate.IsRepairing = candidate.IsRepairing && !isRestart; !candidate.IsRepairing {
			totalCoreCount += candidate.CoreCount
		}
		leadersByID[candidate.ID] = &leaderState{Candidate: candidate}
		leaders = append(leaders, leadersByID[candidate.ID])
	}
	for _, leader := range leaders {
		leader.share = float64(len(shards)*leader.CoreCount) / float64(totalCoreCount)
	}
	for _, shard := range shards {
		if leader := leadersByID[shard.Leader]; leader != nil {
			leader.shards = append(leader.shards, shard)
		}
	}
	return leaders
}

// findReason returns why source should give target a leadership, or "". If isSaturated, most nodes have been behind, so
// that one of them is no slower than the others.
func findReason(source, target *leaderState, isSaturated bool) TransferReason {
	isBehind := source.Load.IsBehind()
	isFairer := target.getCountPerCore(1) <= source.getCountPerCore(-1)
	evensShares := isFairer && float64(len(source.shards)) > source.share && float64(len(target.shards)) < target.share &&
		(!target.Load.WasBehind || isSaturated && (isBehind || !target.Load.IsBehind()))
	canShed := isBehind && len(target.shards) < target.getMaxCount() &&
		(len(source.shards) > 1 || source.SettledTime >= minLastShardTime)
	switch {
	case evensShares && len(source.shards) > source.getMaxCount() && !target.IsRepairing:
		return ReasonExcess
	case isBehind && source.SettledTime < catchUpTime:
		return ""
	case canShed && canReduceLag(source, target):
		return ReasonLag
	case target.IsRepairing || !target.Load.HasRoom():
		return ""
	case canShed:
		return ReasonBehind
	case isFairer && isLessLoaded(target.Load, source.Load) &&
		target.SettledTime >= minSettleTime+time.Duration(target.Load.Busy*float64(settleTimePerBusy)):
		return ReasonBalance
	}
	return ""
}

// canReduceLag also accepts a target without room, as when a zone is missing. The lags then show which nodes have the least
// capacity for their shards, whether they are slower, have busier shards, or do more other work.
func canReduceLag(source, target *leaderState) bool {
	difference := source.Load.SenderLag - target.Load.SenderLag
	switch {
	case target.Load.HasRoom():
		return difference >= minLagToRoom
	case target.SettledTime < catchUpTime:
		return false
	case len(target.shards) == 0 && target.Load.IsBehind() && target.Load.Busy >= minSaturatedBusy:
		return false
	}
	return difference >= max(minLagDifference, source.Load.SenderLag/lagDifferenceDivisor)
}

func isLessLoaded(target, source admission.Load) bool {
	return (target.Busy < minComparedBusy || target.Busy+minBusyDifference <= source.Busy) &&
		target.WakeupDelay <= max(minComparedWakeupDelay, source.WakeupDelay)
}

// compareTargets orders the successors of one leader, the best first.
func compareTargets(a, b *leaderState) int {
	return cmp.Or(compareFlags(b.Load.HasRoom(), a.Load.HasRoom()), compareFlags(a.Load.IsBehind(), b.Load.IsBehind()),
		cmp.Compare(a.getLagStep(), b.getLagStep()), cmp.Compare(a.getCountPerCore(1), b.getCountPerCore(1)),
		cmp.Compare(a.ID, b.ID))
}

// compareFlags orders false before true.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// ChooseSuccessors returns a successor for each shard of a node that must not lead, unless canTransfer permits none. It
// spreads them over the least loaded of candidates.
func ChooseSuccessors(
	source model.NodeID, shards []*catalog.Shard, candidates []Candidate, canTransfer func(*catalog.Shard, model.NodeID) bool,
) map[model.ShardID]model.NodeID {
	leaders, successors := buildLeaderStates(shards, candidates), map[model.ShardID]model.NodeID{}
	for _, shard := range shards {
		if shard.Leader != source {
			continue
		}
		targets := slices.DeleteFunc(slices.Clone(leaders), func(target *leaderState) bool {
			return target.ID == source || !canTransfer(shard, target.ID)
		})
		if len(targets) == 0 {
			continue
		}
		best := slices.MinFunc(targets, func(a, b *leaderState) int {
			return cmp.Or(compareFlags(a.IsRepairing, b.IsRepairing),
				compareFlags(len(a.shards) >= a.getMaxCount(), len(b.shards) >= b.getMaxCount()), compareTargets(a, b))
		})
		successors[shard.ID], best.shards = best.ID, append(best.shards, shard)
	}
	return successors
}
