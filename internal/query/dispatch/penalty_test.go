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
	}{
		{avoidance.None, true}, {avoidance.Slow, true}, {avoidance.None, false}, {avoidance.Failing, true},
		{avoidance.Degraded, true}, {avoidance.Unreachable, true},
	}
	for key := range uint64(100) {
		previousScore := ^uint64(0)
		for index, next := range descending {
			node := candidate{Peer: model.Peer{ID: model.NodeID(index)}, penalty: next.penalty}
			score := node.computeScore(key, next.isPreferred)
			if score >= previousScore {
				t.Fatalf("key=%d: %+v has score=%x, expected less than %x", key, next, score, previousScore)
			}
			previousScore = score
		}
	}
}
