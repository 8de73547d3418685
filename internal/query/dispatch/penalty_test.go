package dispatch

import (
	"testing"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/model"
)

func TestScoreOrdersPenaltiesAndPreferences(t *testing.T) {
	descending := []struct {
		penalty     avoidance.Penalty
		isPreferred bool
		shedShare   avoidance.ShedShare
	}{
		{avoidance.None, true, 0}, {avoidance.None, true, 1}, {avoidance.Slow, true, 0}, {avoidance.None, false, 0},
		{avoidance.None, false, 1}, {avoidance.Failing, true, 0}, {avoidance.Degraded, true, 0}, {avoidance.Unreachable, true, 0},
	}
	for key := range uint64(100) {
		previousScore := ^uint64(0)
		for index, next := range descending {
			node := candidate{Peer: model.Peer{ID: model.NodeID(index)}, penalty: next.penalty, shedShare: next.shedShare}
			score := node.computeScore(key, next.isPreferred)
			if score >= previousScore {
				t.Fatalf("key=%d: %+v has score=%x, expected less than %x", key, next, score, previousScore)
			}
			previousScore = score
		}
	}
}
