package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// checkGroups fails unless each group has voterCount distinct members, of which no zone has over maxZoneMemberCount.
func (s *simulation) checkGroups(t *testing.T, voterCount, maxZoneMemberCount int) {
	t.Helper()
	for _, members := range s.groups {
		if len(members) != voterCount || len(slices.Compact(slices.Sorted(slices.Values(members)))) != voterCount {
			t.Fatalf("members=%v, expected %d distinct nodes", members, voterCount)
		}
	}
	s.checkZones(t, maxZoneMemberCount)
}

// checkRepair fails if a group has a lost member, although a running node could take its place.
func (s *simulation) checkRepair(t *testing.T, maxZoneMemberCount int) {
	t.Helper()
	runningCounts, capacity := map[string]int{}, 0
	for _, node := range s.nodes {
		if node.Up && runningCounts[node.Zone] < maxZoneMemberCount {
			runningCounts[node.Zone]++
			capacity++
		}
	}
	for _, members := range s.groups {
		expected := min(capacity, len(members))
		if len(s.zones.failureTimes) > 0 && len(members) == catalog.MaxVoterCount {
			expected = min(expected, len(members)-1)
		}
		if actual := countMatches(members, func(id model.NodeID) bool { return s.nodes[id-1].Up }); actual < expected {
			t.Fatalf("members=%v have running_count=%d, expected %d", members, actual, expected)
		}
	}
}

func TestOutagesChangeNeitherTheVoterCountNorTheLimitPerZone(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			nodes, zoneCount, zones := newNodes(3+random.IntN(9), 1), 1+random.IntN(5), map[string]bool{}
			for _, node := range nodes {
				node.Zone = fmt.Sprint(random.IntN(zoneCount))
				zones[node.Zone] = true
			}
			s := &simulation{nodes: nodes, groups: make([][]model.NodeID, 8), maxVoterCount: 5, now: time.Unix(1e9, 0)}
			s.converge(t)
			voterCount := len(s.groups[0])
			maxZoneMemberCount := voterCount
			if voterCount == catalog.MaxVoterCount && len(zones) >= minZoneCount {
				maxZoneMemberCount = 2
			}
			for range 20 {
				target, isZoneEvent, isUp := nodes[random.IntN(len(nodes))], random.IntN(4) == 0, random.IntN(2) == 0
				for _, node := range nodes {
					if node == target || isZoneEvent && node.Zone == target.Zone {
						node.Up, node.Lost = isUp, !isUp
					}
				}
				s.now = s.now.Add(time.Duration(random.Int64N(int64(zoneReturnTimeout))))
				s.converge(t)
				s.checkGroups(t, voterCount, maxZoneMemberCount)
				s.checkRepair(t, maxZoneMemberCount)
			}
		})
	}
}

func TestDrainBesideALostNodeKeepsTheRunningVoters(t *testing.T) {
	s := &simulation{nodes: newNodes(5, 1), groups: make([][]model.NodeID, 10), maxVoterCount: 5}
	s.converge(t)
	drainingNode, lostNode := s.nodes[0], s.nodes[1]
	drainingNode.Draining, lostNode.Up, lostNode.Lost = true, false, true
	checkMembers := func(expected ...model.NodeID) {
		t.Helper()
		s.converge(t)
		for _, members := range s.groups {
			if actual := slices.Sorted(slices.Values(members)); !slices.Equal(actual, expected) {
				t.Fatalf("members=%v, expected %v", actual, expected)
			}
		}
	}
	checkMembers(1, 3, 4, 5)
	shards := []*catalog.Shard{{Voters: s.groups[0], DesiredNodes: s.groups[0]}}
	if blockers := ListDrainBlockers(drainingNode, s.nodes, shards, nil); len(blockers) != 1 {
		t.Errorf("blockers=%q, expected one for the node that is down", blockers)
	}
	lostNode.Draining = true
	checkMembers(3, 4, 5)
}
