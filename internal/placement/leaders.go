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
)

// TransferReason is why a leadership moves. It is a metric label.
type TransferReason string

// The reasons, from the most urgent.
const (
	ReasonExcess  TransferReason = "excess"  // The leader has over maxShareRatio times its share.
	ReasonBehind  TransferReason = "behind"  // The leader is behind.
	ReasonBalance TransferReason = "balance" // The successor still has no more leaderships per core afterwards.
)

// Candidate is a node that can lead shards.
type Candidate struct {
	ID        model.NodeID
	CoreCount int
	Load      admission.Load
	// IsRepairing means that the node has returned, and its rollups are not complete yet.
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
		if !leader.IsRepairing && leader.SettledTime >= minSettleTime {
			targets[leader.ID] = leader
		}
	}
	slices.SortFunc(leaders, func(a, b *leaderState) int {
		return cmp.Or(compareFlags(b.Load.IsBehind(), a.Load.IsBehind()),
			cmp.Compare(b.getCountPerCore(0), a.getCountPerCore(0)), cmp.Compare(a.ID, b.ID))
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
	switch {
	case evensShares && len(source.shards) > source.getMaxCount():
		return ReasonExcess
	case isBehind && source.SettledTime < catchUpTime:
		return ""
	case isBehind && target.Load.HasRoom() && len(target.shards) < target.getMaxCount() &&
		(len(source.shards) > 1 || source.SettledTime >= minLastShardTime):
		return ReasonBehind
	case target.SettledTime < minSettleTime+time.Duration(target.Load.Busy*float64(settleTimePerBusy)):
		return ""
	case len(target.shards) == 0 && target.Load.IsBehind(): // It sustains no leadership, and would return this one.
		return ""
	case isBehind && evensShares: // No node has room, as without a zone.
		return ReasonBehind
	case isFairer && target.Load.HasRoom():
		return ReasonBalance
	}
	return ""
}

// compareTargets orders the successors of one leader, the best first.
func compareTargets(a, b *leaderState) int {
	return cmp.Or(compareFlags(b.Load.HasRoom(), a.Load.HasRoom()), compareFlags(a.Load.IsBehind(), b.Load.IsBehind()),
		cmp.Compare(a.getCountPerCore(1), b.getCountPerCore(1)), cmp.Compare(a.ID, b.ID))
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
