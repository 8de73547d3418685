package main

import (
	"testing"

	"github.com/epochstore/epochstore/bench/accuracy/score"
)

func TestADeadNodeWithFewCallsIsNamed(t *testing.T) {
	t.Parallel()
	// In failed lookups, calls to all nodes are lost.
	for family, seed := range map[string]uint64{"cluster_outage": 22, "cluster_failed_lookups": 9301} {
		if err := gradeCase(t, "cluster", family, seed, score.Top1, 1); err != nil {
			t.Error(err)
		}
	}
}
