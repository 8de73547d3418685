package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// electLeaders gives each group its first member that is up, and returns the number of groups of each node that is up.
func (s *simulation) electLeaders() map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for _, node := range s.nodes {
		if node.Up {
			counts[node.ID] = 0
		}
	}
	s.leaders = nil
	for _, members := range s.groups {
		leader := members[slices.IndexFunc(members, func(id model.NodeID) bool { return s.nodes[id-1].Up })]
		s.leaders = append(s.leaders, leader)
		counts[leader]++
	}
	return counts
}

func (s *simulation) setFirstZone(isUp, isLost bool) {
	for index := 0; index < len(s.nodes); index += 3 {
		s.nodes[index].Up, s.nodes[index].Lost = isUp, isLost
	}
}

func TestLeadersAreBalancedThroughoutAZoneOutage(t *testing.T) {
	s := &simulation{nodes: newNodes(24, 3), groups: make([][]model.NodeID, 96), maxVoterCount: 5}
	s.converge(t)
	s.setFirstZone(false, false)
	s.electLeaders()
	s.converge(t)
	if counts := s.electLeaders(); computeSpread(counts) > 1 {
		t.Errorf("before the replacement, leader_counts=%v", counts)
	}
	s.setFirstZone(false, true)
	if changes := s.converge(t); changes.electionCount > 0 {
		t.Errorf("the replacement has changes=%+v, expected no election", changes)
	}
	s.setFirstZone(true, false)
	s.groups = PlaceGroups(s.nodes, s.groups, Options{Role: catalog.RoleHot, VoterCount: 5, MoveLimit: 2})
	if counts := s.electLeaders(); computeSpread(counts) > 2 {
		t.Errorf("at the zone's return, leader_counts=%v", counts)
	}
}

// loadSimulation has nodes whose write load grows faster than their work, as that of a nearly saturated machine does.
type loadSimulation struct {
	simulation
	meter      LoadMeter
	random     *rand.Rand
	shardRates []float64 // In bytes per second.
	coreCounts []int
	coreSpeeds []float64
}

const testShardRate, testCoreRate = 10e6, 40e6

func newLoadSimulation(t *testing.T, nodeCount int) *loadSimulation {
	s := &loadSimulation{
		simulation: simulation{
			nodes: newNodes(nodeCount, 3), groups: make([][]model.NodeID, 4*nodeCount), maxVoterCount: 5, now: time.Unix(1, 0),
		},
		random: rand.New(rand.NewPCG(1, 2)), shardRates: slices.Repeat([]float64{testShardRate}, 4*nodeCount),
		coreCounts: slices.Repeat([]int{4}, nodeCount), coreSpeeds: slices.Repeat([]float64{1}, nodeCount),
	}
	s.converge(t)
	return s
}

// runWindows returns the elections in count windows, in each of which every rate and load is wrong by up to 15%.
func (s *loadSimulation) runWindows(t *testing.T, count int) (electionCount int) {
	drawError := func() float64 { return 0.85 + 0.3*s.random.Float64() }
	for range count {
		for index, node := range s.nodes {
			report := LoadReport{CoreCount: s.coreCounts[index], ShardBytes: map[model.ShardID]int64{}}
			for shard, members := range s.groups {
				if members[0] == node.ID {
					rate := s.shardRates[shard] * drawError()
					report.ShardBytes[model.ShardID(shard)] = int64(rate * loadWindow.Seconds())
					report.WriteLoad += rate / s.getCapacity(index)
				}
			}
			report.WriteLoad *= (1 + report.WriteLoad) * drawError()
			s.meter.AddReport(node.ID, report)
		}
		s.now = s.now.Add(loadWindow)
		s.weights = s.meter.UpdateWeights(s.weights, s.nodes, len(s.groups), s.now)
		electionCount += s.converge(t).electionCount
	}
	return electionCount
}

func (s *loadSimulation) getCapacity(index int) float64 {
	return testCoreRate * float64(s.coreCounts[index]) * s.coreSpeeds[index]
}

// computeEfficiency returns the share of the cluster's capacity that is in use when its busiest node saturates.
func (s *loadSimulation) computeEfficiency() float64 {
	utilizations, totalRate, totalCapacity := make([]float64, len(s.nodes)), 0.0, 0.0
	for shard, members := range s.groups {
		utilizations[members[0]-1] += s.shardRates[shard] / s.getCapacity(int(members[0]-1))
		totalRate += s.shardRates[shard]
	}
	for index := range s.nodes {
		totalCapacity += s.getCapacity(index)
	}
	return totalRate / totalCapacity / slices.Max(utilizations)
}

func TestLeadersFollowLoadAndCapacityWithoutOscillation(t *testing.T) {
	for name, change := range map[string]func(s *loadSimulation, index int){
		"slow nodes":  func(s *loadSimulation, index int) { s.coreSpeeds[index] = 0.5 },
		"small nodes": func(s *loadSimulation, index int) { s.coreCounts[index] = 2 },
		"large nodes": func(s *loadSimulation, index int) { s.coreCounts[index] = 16 },
		"busy shards": func(s *loadSimulation, index int) { s.shardRates[index] *= 4 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLoadSimulation(t, 24)
			for index := range 6 {
				change(s, index)
			}
			equalCountEfficiency, initialCount, laterCount := s.computeEfficiency(), s.runWindows(t, 10), s.runWindows(t, 120)
			t.Logf("efficiency=%.2f, and %.2f with equal counts; election_count=%d, and %d in the next hour",
				s.computeEfficiency(), equalCountEfficiency, initialCount, laterCount)
			if s.checkZones(t, 2); s.computeEfficiency() < 0.75 || laterCount > 10 {
				t.Error("expected an efficiency of at least 0.75, and at most 10 later elections")
			}
		})
	}
}

func TestOnlyALastingSlowdownMovesLeaders(t *testing.T) {
	s := newLoadSimulation(t, 6)
	for _, phase := range []struct {
		name                       string
		speed                      float64
		windowCount, expectedCount int
	}{
		{"equal nodes", 1, 20, 4}, {"a short slowdown without saturation", 0.6, 3, 4}, {"its end", 1, 3, 4},
		{"a fast node", 3, 10, 4}, {"a lasting slowdown", 0.3, 4, 1}, {"a short recovery", 1, 10, 1},
		{"a lasting recovery", 1, 11, 4},
	} {
		s.coreSpeeds[0] = phase.speed
		maxElectionCount := 0
		if difference := s.electLeaders()[1] - phase.expectedCount; difference != 0 {
			maxElectionCount = max(difference, -difference) + 1
		}
		electionCount := s.runWindows(t, phase.windowCount)
		if counts := s.electLeaders(); counts[1] != phase.expectedCount || electionCount > maxElectionCount {
			t.Errorf("%+v: leader_counts=%v after election_count=%d, expected at most %d", phase, counts, electionCount, maxElectionCount)
		}
	}
}

func TestPlacementConvergesForAnyWeights(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := simulation{
			nodes:  newNodes(rapid.IntRange(3, 12).Draw(t, "node_count"), 3),
			groups: make([][]model.NodeID, rapid.IntRange(1, 40).Draw(t, "shard_count")), maxVoterCount: 5,
		}
		s.converge(t)
		s.weights = catalog.Weights{
			ShardLoads: map[model.ShardID]float64{}, CoreCounts: map[model.NodeID]int{}, CoreSpeeds: map[model.NodeID]float64{},
		}
		for _, node := range s.nodes {
			s.weights.CoreCounts[node.ID] = rapid.IntRange(1, 64).Draw(t, "core_count")
			s.weights.CoreSpeeds[node.ID] = rapid.Float64Range(minCoreSpeed, 1).Draw(t, "speed")
		}
		for index := range s.groups {
			s.weights.ShardLoads[model.ShardID(index)] = rapid.Float64Range(0.01, 20).Draw(t, "load")
		}
		s.converge(t)
	})
}
