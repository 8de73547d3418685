package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// The shares of a healthy node's processors that one leadership takes, and that its other foreground work takes.
	leadershipCost, followerCost = 0.08, 0.25
	stepDuration                 = 3 * time.Second
)

// leaderSimulation is a fluid model of nodes that lead shards. A node accumulates lag while its work exceeds its speed.
type leaderSimulation struct {
	shards        []*catalog.Shard
	candidates    []Candidate
	speeds        map[model.NodeID]float64 // Default 1.
	lagSeconds    map[model.ShardID]float64
	behindAt      map[model.NodeID]time.Duration
	elapsedTime   time.Duration
	maxLagSeconds float64
	isFixed       bool // No leadership moves.
}

func newLeaderSimulation(t rapid.TB, nodeCount int) *leaderSimulation {
	placed := simulation{nodes: newNodes(nodeCount, 3), groups: make([][]model.NodeID, 4*nodeCount), maxVoterCount: 5}
	placed.converge(t)
	s := &leaderSimulation{
		speeds: map[model.NodeID]float64{}, lagSeconds: map[model.ShardID]float64{},
		behindAt: map[model.NodeID]time.Duration{},
	}
	for index, members := range placed.groups {
		s.shards = append(s.shards, &catalog.Shard{ID: model.ShardID(index), Voters: members, Leader: members[0]})
	}
	for _, node := range placed.nodes {
		s.candidates = append(s.candidates, Candidate{ID: node.ID, CoreCount: 4})
	}
	return s
}

func (s *leaderSimulation) countLeaderships() map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for _, candidate := range s.candidates {
		counts[candidate.ID] = 0
	}
	for _, shard := range s.shards {
		counts[shard.Leader]++
	}
	return counts
}

func (s *leaderSimulation) updateLoad(node *Candidate, leaderCount int) {
	speed := float64(node.CoreCount) / 4
	if factor, exists := s.speeds[node.ID]; exists {
		speed *= factor
	}
	rateRatio, hasLag := max(speed-followerCost, 0)/(leadershipCost*float64(leaderCount)), false
	node.Load.SenderLag = 0
	for _, shard := range s.shards {
		if shard.Leader == node.ID {
			s.lagSeconds[shard.ID] = min(max(s.lagSeconds[shard.ID]+(1-rateRatio)*stepDuration.Seconds(), 0),
				admission.MaxSenderLag.Seconds())
			s.maxLagSeconds, hasLag = max(s.maxLagSeconds, s.lagSeconds[shard.ID]), hasLag || s.lagSeconds[shard.ID] > 0
			node.Load.SenderLag += time.Duration(s.lagSeconds[shard.ID] * float64(time.Second) / float64(leaderCount))
		}
	}
	busy := min((followerCost+leadershipCost*float64(leaderCount))/speed, 1)
	if node.Load.Cause = admission.NotBehind; hasLag || busy == 1 {
		node.Load.Cause, s.behindAt[node.ID], busy = admission.IngestDelay, s.elapsedTime, 1
	}
	node.Load.Busy += (busy - node.Load.Busy) * 0.3
	node.Load.WasBehind = s.behindAt[node.ID] > 0 && s.elapsedTime-s.behindAt[node.ID] < 20*time.Second
	node.SettledTime += stepDuration
}

// run returns the number of transfers.
func (s *leaderSimulation) run(duration time.Duration) (transferCount int) {
	for range duration / stepDuration {
		s.elapsedTime += stepDuration
		counts := s.countLeaderships()
		var transfers []Transfer
		if !s.isFixed { // They follow the loads of the previous step.
			transfers = PlanTransfers(s.shards, s.candidates, func(*catalog.Shard, model.NodeID) bool { return true })
		}
		for index := range s.candidates {
			s.updateLoad(&s.candidates[index], counts[s.candidates[index].ID])
		}
		for _, transfer := range transfers {
			s.shards[slices.IndexFunc(s.shards, func(shard *catalog.Shard) bool {
				return shard.Leader == transfer.Source && slices.Contains(shard.Voters, transfer.Target)
			})].Leader = transfer.Target
			s.candidates[slices.IndexFunc(s.candidates, func(c Candidate) bool { return c.ID == transfer.Target })].SettledTime = 0
		}
		transferCount += len(transfers)
	}
	return transferCount
}

// electAmong gives each shard whose leader fails isRunning a random voter that passes it, if there is one.
func (s *leaderSimulation) electAmong(random *rand.Rand, isRunning func(model.NodeID) bool) {
	for _, shard := range s.shards {
		voters := slices.DeleteFunc(slices.Clone(shard.Voters), func(id model.NodeID) bool { return !isRunning(id) })
		if !isRunning(shard.Leader) && len(voters) > 0 {
			shard.Leader = voters[random.IntN(len(voters))]
		}
	}
}

func (s *leaderSimulation) expectCounts(t *testing.T, phase string, minCount, maxCount int) {
	t.Helper()
	if counts := slices.Sorted(maps.Values(s.countLeaderships())); counts[0] < minCount || counts[len(counts)-1] > maxCount {
		t.Errorf("%s: leader_counts=%v, expected %d to %d", phase, counts, minCount, maxCount)
	}
}

func TestLeadersAreBalancedThroughoutAZoneOutage(t *testing.T) {
	for name, testCase := range map[string]struct {
		speed                            float64
		minLeaderCount, maxTransferCount int
	}{"with room": {1.2, 5, 40}, "saturated": {0.7, 4, 56}} {
		t.Run(name, func(t *testing.T) {
			s := newLeaderSimulation(t, 24)
			var lostNodes []Candidate
			isRunning := func(id model.NodeID) bool { return id%3 != 1 }
			s.candidates = slices.DeleteFunc(s.candidates, func(node Candidate) bool {
				if s.speeds[node.ID] = testCase.speed; !isRunning(node.ID) {
					node.IsRepairing = true
					lostNodes = append(lostNodes, node)
				}
				return !isRunning(node.ID)
			})
			s.electAmong(rand.New(rand.NewPCG(1, 2)), isRunning)
			s.run(time.Minute)
			s.expectCounts(t, "without the zone", testCase.minLeaderCount, 7)
			s.candidates = append(s.candidates, lostNodes...)
			isLagging := slices.ContainsFunc(s.candidates, func(node Candidate) bool { return node.Load.SenderLag > 0 })
			transferCount := s.run(time.Minute)
			if (transferCount > 0) != isLagging {
				t.Errorf("transfer_count=%d while the zone repairs, and is_lagging=%t", transferCount, isLagging)
			}
			for index := range s.candidates {
				s.candidates[index].IsRepairing, s.speeds[s.candidates[index].ID] = false, 1
			}
			if transferCount += s.run(5 * time.Minute); transferCount > testCase.maxTransferCount {
				t.Errorf("transfer_count=%d after the return of a zone with 32 leaderships, expected at most %d",
					transferCount, testCase.maxTransferCount)
			}
			s.expectCounts(t, "after the return", 3, 5)
		})
	}
}

// No node has room, and some are slower or own busier rollups, so equal counts would leave those with a growing lag.
func TestLagIsSharedBetweenUnequalNodesWithoutAZone(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newLeaderSimulation(t, 24), rand.New(rand.NewPCG(seed, 5))
		isRunning := func(id model.NodeID) bool { return id%3 != 1 }
		s.candidates = slices.DeleteFunc(s.candidates, func(node Candidate) bool { return !isRunning(node.ID) })
		for rank, index := range random.Perm(len(s.candidates)) {
			s.speeds[s.candidates[index].ID] = 0.62 + 0.02*float64(rank) // The mean is 5% above the demand.
		}
		s.electAmong(random, isRunning)
		transferCount := s.run(3 * time.Minute)
		if s.maxLagSeconds > 20 || transferCount > 60 {
			t.Errorf("seed=%d: max_lag_seconds=%.0f after transfer_count=%d", seed, s.maxLagSeconds, transferCount)
		}
	}
}

func TestReturnedNodeRelievesALaggingLeaderUnlessItIsSaturated(t *testing.T) {
	shards := []*catalog.Shard{{Leader: 1, Voters: []model.NodeID{1, 2}}, {ID: 1, Leader: 1, Voters: []model.NodeID{1, 2}}}
	load := admission.Load{Cause: admission.SchedulerDelay, WasBehind: true, Busy: 1, SenderLag: 20 * time.Second}
	source := Candidate{ID: 1, CoreCount: 4, Load: load, SettledTime: time.Minute}
	for busy, expectedCount := range map[float64]int{0.7: 1, 1: 0} {
		target := source
		target.ID, target.IsRepairing, target.Load.Busy, target.Load.SenderLag = 2, true, busy, 0
		transfers := PlanTransfers(shards, []Candidate{source, target}, func(*catalog.Shard, model.NodeID) bool { return true })
		if len(transfers) != expectedCount {
			t.Errorf("busy=%v: transfers=%+v, expected %d", busy, transfers, expectedCount)
		}
	}
}

func TestFirstNodesAfterARestartKeepNoExcess(t *testing.T) {
	s := newLeaderSimulation(t, 24)
	s.electAmong(rand.New(rand.NewPCG(1, 2)), func(id model.NodeID) bool { return id <= 9 })
	for index := range s.candidates {
		s.candidates[index].IsRepairing, s.speeds[s.candidates[index].ID] = true, 0.2
	}
	s.run(30 * time.Second)
	s.expectCounts(t, "while all are behind", 1, 7)
}

func TestSlowNodeShedsOnlyWhatItCannotSustain(t *testing.T) {
	s := newLeaderSimulation(t, 6)
	for _, phase := range []struct {
		speed                                float64
		duration                             time.Duration
		minCount, maxCount, maxTransferCount int
	}{
		{1, time.Hour, 4, 4, 0}, {0.6, time.Hour, 4, 4, 0},
		// It sheds more than necessary until its senders have caught up.
		{0.45, 15 * time.Second, 0, 2, 4}, {0.45, 2 * time.Minute, 1, 2, 2}, {0.45, time.Hour, 1, 2, 0},
		{0.1, time.Hour, 0, 0, 2}, {1, 2 * time.Minute, 4, 4, 4},
	} {
		s.speeds[1] = phase.speed
		transferCount := s.run(phase.duration)
		if count := s.countLeaderships()[1]; count < phase.minCount || count > phase.maxCount ||
			transferCount > phase.maxTransferCount {
			t.Errorf("phase=%+v: leader_count=%d after transfer_count=%d", phase, count, transferCount)
		}
	}
}

// The episodes are as on 72 virtual machines: 68 in 10 minutes, with a median of 20 s and a tail of minutes.
func TestLagStaysShortWhileHostsWithholdProcessors(t *testing.T) {
	maxLagSeconds, transferCounts := map[bool]float64{}, map[bool]int{}
	for _, isFixed := range []bool{true, false} {
		s, random, endTimes := newLeaderSimulation(t, 72), rand.New(rand.NewPCG(3, 4)), map[model.NodeID]time.Duration{}
		s.isFixed = isFixed
		for range 10 * time.Minute / (3 * stepDuration) {
			id := model.NodeID(1 + random.IntN(29))
			s.speeds[id] = 0.35 + 0.35*random.Float64()
			endTimes[id] = s.elapsedTime + time.Duration(random.ExpFloat64()*random.ExpFloat64()*float64(50*time.Second))
			transferCounts[isFixed] += s.run(3 * stepDuration)
			maps.DeleteFunc(s.speeds, func(id model.NodeID, _ float64) bool { return endTimes[id] < s.elapsedTime })
		}
		maxLagSeconds[isFixed] = s.maxLagSeconds
	}
	t.Logf("max_lag_seconds=%.0f after transfer_count=%d, and %.0f with fixed leaders",
		maxLagSeconds[false], transferCounts[false], maxLagSeconds[true])
	if maxLagSeconds[false] > 15 || maxLagSeconds[true] < 45 {
		t.Error("expected at most 15 s, and at least 45 s with fixed leaders")
	}
}

func TestTransfersEndForAnyCoreCounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newLeaderSimulation(t, rapid.IntRange(3, 12).Draw(t, "node_count"))
		maxCoreCount := rapid.SampledFrom([]int{4, 8, 64}).Draw(t, "max_core_count")
		for index := range s.candidates {
			s.candidates[index].CoreCount = rapid.IntRange(1, maxCoreCount).Draw(t, "core_count")
		}
		s.expectTransfersToEnd(t)
	})
}

// The small nodes have no capacity, so each shard brings the large one a backlog of many minutes.
func TestTransfersEndAfterInheritedBacklogs(t *testing.T) {
	for _, coreCounts := range [][]int{{1, 1, 5}, {1, 1, 7}, {1, 1, 1, 1, 12}, {1, 1, 1, 1, 7}, {1, 1, 7, 1}} {
		s := newLeaderSimulation(t, len(coreCounts))
		for index, coreCount := range coreCounts {
			s.candidates[index].CoreCount = coreCount
		}
		s.expectTransfersToEnd(t)
	}
}

// hasRoomForAllShards reports whether each shard can get a voter as its leader, such that all nodes keep room and their
// limits. It is a bipartite matching by augmenting paths.
func (s *leaderSimulation) hasRoomForAllShards() bool {
	capacities, assigned := map[model.NodeID]int{}, map[model.NodeID][]*catalog.Shard{}
	for _, node := range buildLeaderStates(s.shards, s.candidates) {
		capacities[node.ID] = min(int(max(0.8*float64(node.CoreCount)/4-followerCost, 0)/leadershipCost), node.getMaxCount())
	}
	var assignShard func(*catalog.Shard, map[model.NodeID]bool) bool
	assignShard = func(shard *catalog.Shard, isVisited map[model.NodeID]bool) bool {
		for _, id := range shard.Voters {
			if isVisited[id] {
				continue
			}
			if isVisited[id] = true; len(assigned[id]) < capacities[id] {
				assigned[id] = append(assigned[id], shard)
				return true
			}
			for index, other := range assigned[id] {
				if assignShard(other, isVisited) {
					assigned[id][index] = shard
					return true
				}
			}
		}
		return false
	}
	return !slices.ContainsFunc(s.shards, func(shard *catalog.Shard) bool { return !assignShard(shard, map[model.NodeID]bool{}) })
}

// expectTransfersToEnd permits lasting transfers only if the nodes lack the room for all shards. They then take turns with
// the shards that none sustains, which limits the lag.
func (s *leaderSimulation) expectTransfersToEnd(t rapid.TB) {
	s.run(10 * time.Minute)
	transferCount, maxCount := s.run(10*time.Minute), 0
	if !s.hasRoomForAllShards() {
		maxCount = 20 * len(s.candidates)
	}
	if transferCount > maxCount {
		t.Fatalf("transfer_count=%d in 10 minutes, expected at most %d, with leader_counts=%v",
			transferCount, maxCount, s.countLeaderships())
	}
}

func TestSuccessorsOfANodeThatMustNotLeadAreSpread(t *testing.T) {
	s := newLeaderSimulation(t, 6)
	s.candidates[1].IsRepairing = true
	isVoter := func(shard *catalog.Shard, id model.NodeID) bool { return slices.Contains(shard.Voters, id) }
	for shard, successor := range ChooseSuccessors(1, s.shards, s.candidates[1:], isVoter) {
		s.shards[shard].Leader = successor
	}
	if counts := s.countLeaderships(); counts[1] != 0 || counts[2] != 4 || slices.Max(slices.Collect(maps.Values(counts))) > 6 {
		t.Errorf("leader_counts=%v, expected 0 on node 1, 4 on the repairing node 2, and at most 6", counts)
	}
}
