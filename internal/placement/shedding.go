package placement

import (
	"maps"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// sheddingInterval covers a transfer, and its effect on the load. Each costs an election, and the new leader decodes
	// the unflushed log, so a node takes leaderships back more slowly.
	sheddingInterval, restoringInterval = 30 * time.Second, time.Minute
	// minOverloadTime exceeds the time for which a new leader decodes, or several flushes coincide.
	minOverloadTime = 10 * time.Second
	// From minUrgentOverload, minOverloadTime and sheddingInterval are divided by urgencyDivisor.
	minUrgentOverload, urgencyDivisor = 1.3, 2
	// A node has room for another leadership if it would stay below maxRestoringOverload.
	maxRestoringOverload = 0.85
)

// LeaderShedder moves leaderships away from the nodes that their share overloads, such as those with older processors
// while a zone is down. The zero value is ready for use.
type LeaderShedder struct {
	nodes map[model.NodeID]sheddingState
}

type sheddingState struct {
	shedCount int
	changedAt time.Time
	// When the overload was last below 1, and when the node last had no room for another leadership.
	normalAt, busyAt time.Time
}

func (s sheddingState) isSheddingDue(overload float64, now time.Time) bool {
	divisor := time.Duration(1)
	if overload >= minUrgentOverload {
		divisor = urgencyDivisor
	}
	return now.Sub(s.normalAt) >= minOverloadTime/divisor && now.Sub(s.changedAt) >= sheddingInterval/divisor
}

// UpdateShedCounts returns Options.ShedCounts. overloads is from admission.ComputeOverloads, and leaders has the current
// leader of each group. A node keeps its last leadership.
func (s *LeaderShedder) UpdateShedCounts(
	overloads map[model.NodeID]float64, leaders []model.NodeID, now time.Time,
) map[model.NodeID]int {
	if s.nodes == nil {
		s.nodes = map[model.NodeID]sheddingState{}
	}
	maps.DeleteFunc(s.nodes, func(id model.NodeID, _ sheddingState) bool {
		_, exists := overloads[id]
		return !exists
	})
	shedCounts := map[model.NodeID]int{}
	for id, overload := range overloads {
		state, exists := s.nodes[id]
		if overload < 1 || !exists {
			state.normalAt = now
		}
		leaderCount := countMatches(leaders, func(leader model.NodeID) bool { return leader == id })
		if overload*float64(leaderCount+1) >= maxRestoringOverload*float64(max(leaderCount, 1)) {
			state.busyAt = now
		}
		switch {
		case state.isSheddingDue(overload, now) && leaderCount > 1:
			excessCount := int(math.Ceil(float64(leaderCount) * (1 - maxRestoringOverload/overload)))
			state.shedCount, state.changedAt = min(state.shedCount+excessCount, max(len(leaders)/len(overloads)-1, 0)), now
		case now.Sub(state.busyAt) >= restoringInterval && state.shedCount > 0:
			state.shedCount, state.busyAt = state.shedCount-1, now
		}
		s.nodes[id], shedCounts[id] = state, state.shedCount
	}
	return shedCounts
}
