package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestComputeVoterCount(t *testing.T) {
	// Each letter is the zone of a node. An uppercase one is draining.
	for zones, expected := range map[string]int{
		"aaa": 3, "abca": 3, "aaaaa": 5, "aaabb": 5, "aabbc": 5, "abcde": 5, "aaabc": 3, "aaaaaabc": 3, "aaaabbc": 5,
		"Aaaaa": 4, "AAaaa": 3, "aaaa": 3, "Aabbc": 3, "AAbbcc": 4, "AAAbbbccc": 5,
	} {
		nodes := newNodes(len(zones), 1)
		for index, node := range nodes {
			node.Zone, node.Draining = strings.ToLower(zones[index:index+1]), unicode.IsUpper(rune(zones[index]))
		}
		if actual := ComputeVoterCount(nodes, catalog.RoleHot); actual != expected {
			t.Errorf("zones=%s: voter_count=%d, expected %d", zones, actual, expected)
		}
	}
}

func TestLostNodesDoNotLowerTheVoterCount(t *testing.T) {
	// Each letter is the zone of a node. An uppercase one is lost.
	for zones, expected := range map[string]int{"Aaaaa": 5, "AAaaa": 5, "Aabbc": 5, "AAbbcc": 5, "AAAbbbccc": 5, "Aaabc": 3} {
		nodes := newNodes(len(zones), 1)
		for index, node := range nodes {
			isLost := unicode.IsUpper(rune(zones[index]))
			node.Zone, node.Up, node.Lost = strings.ToLower(zones[index:index+1]), !isLost, isLost
		}
		if actual := ComputeVoterCount(nodes, catalog.RoleHot); actual != expected {
			t.Errorf("zones=%s: voter_count=%d, expected %d", zones, actual, expected)
		}
	}
}

func TestShrinkingKeepsOneRunningVoterInEachZone(t *testing.T) {
	s := &simulation{nodes: newNodes(5, 3), groups: make([][]model.NodeID, 10), maxVoterCount: 5}
	s.converge(t)
	s.nodes[0].Draining, s.nodes[1].Up = true, false
	s.converge(t)
	for _, members := range s.groups {
		if actual, expected := slices.Sorted(slices.Values(members)), []model.NodeID{3, 4, 5}; !slices.Equal(actual, expected) {
			t.Errorf("members=%v, expected %v", actual, expected)
		}
	}
}

func (s *simulation) setFirstZone(isUp, isLost bool) {
	for index := 0; index < len(s.nodes); index += 3 {
		s.nodes[index].Up, s.nodes[index].Lost = isUp, isLost
	}
}

func TestZoneOutageMovesAboutOneReplicaOfAGroupEachWay(t *testing.T) {
	for voterCount, maxMoveCount := range map[int]int{3: 105, 5: 64} {
		t.Run(fmt.Sprint("voter_count=", voterCount), func(t *testing.T) {
			s := &simulation{nodes: newNodes(24, 3), groups: make([][]model.NodeID, 96), maxVoterCount: voterCount}
			s.converge(t)
			for _, isDown := range []bool{true, false} {
				for index := 0; index < len(s.nodes); index += 3 {
					s.nodes[index].Up, s.nodes[index].Lost = !isDown, isDown
				}
				changes := s.converge(t)
				if changes.moveCount > maxMoveCount || changes.roundCount < 10 {
					t.Errorf("is_down=%t: changes=%+v, expected at most %d moves in 10 rounds or more",
						isDown, changes, maxMoveCount)
				}
			}
		})
	}
}

func TestFirstNodeOfAReturningZoneReceivesReplicasOnlyAfterATimeout(t *testing.T) {
	s := &simulation{nodes: newNodes(9, 3), groups: make([][]model.NodeID, 18), maxVoterCount: 5, now: time.Unix(1, 0)}
	s.converge(t)
	for index := 0; index < len(s.nodes); index += 3 {
		s.nodes[index].Up, s.nodes[index].Lost = false, true
	}
	s.converge(t)
	s.checkZones(t, 2)
	s.nodes[0].Up, s.nodes[0].Lost = true, false
	hasLostMember := func(members []model.NodeID) bool { return slices.Contains(members, 4) }
	if s.converge(t); !slices.ContainsFunc(s.groups, hasLostMember) {
		t.Error("node=4 was replaced as soon as another node of its zone returned")
	}
	s.now = s.now.Add(zoneReturnTimeout)
	if s.converge(t); slices.ContainsFunc(s.groups, hasLostMember) {
		t.Error("node=4 was not replaced after zoneReturnTimeout")
	}
	s.checkZones(t, 2)
}

func TestOnlyABusyClusterDelaysTheRepairOfAZone(t *testing.T) {
	for load, expectedDelay := range map[float64]time.Duration{minBusyLoad / 2: time.Minute, minBusyLoad: maxRepairDelay} {
		startTime := time.Unix(1e9, 0)
		s := &simulation{nodes: newNodes(9, 3), groups: make([][]model.NodeID, 18), maxVoterCount: 5, now: startTime, meanLoad: load}
		s.converge(t)
		s.setFirstZone(false, true)
		for moveCount := 0; moveCount == 0 && s.now.Sub(startTime) < time.Hour; moveCount = s.converge(t).moveCount {
			s.now = s.now.Add(time.Minute)
		}
		if delay := s.now.Sub(startTime); delay != expectedDelay {
			t.Errorf("load=%v: delay=%s, expected %s", load, delay, expectedDelay)
		}
	}
}

func TestMonitorThatStartsDuringAnOutageDelaysTheRepair(t *testing.T) {
	s := &simulation{nodes: newNodes(9, 3), groups: make([][]model.NodeID, 18), maxVoterCount: 5, now: time.Unix(1e9, 0)}
	s.converge(t)
	s.setFirstZone(false, true)
	s.zones, s.meanLoad = ZoneMonitor{}, minBusyLoad
	if moveCount := s.converge(t).moveCount; moveCount > 0 {
		t.Errorf("move_count=%d in a busy cluster, expected 0", moveCount)
	}
}
