package main

import (
	"testing"

	"github.com/epochstore/epochstore/bench/accuracy/score"
)

func TestCausesNameTheChangedNeighbour(t *testing.T) {
	cases := listCases(t, "^(neighbour_release_|change_of_client|change_of_whole_flag)", "triggers")
	results, err := runCases(t.Context(), cases, "", 4)
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range results {
		if !result.Grade.Checks[score.Mechanism] {
			t.Errorf("case=%s does not name %v: %.800s", result.ID, result.Label.Causes, result.Report)
		}
	}
}
