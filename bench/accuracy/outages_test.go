package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/bench/accuracy/score"
)

func TestOutagesOfClustersHaveAllTheirCausesAndNoOther(t *testing.T) {
	for family, seed := range map[string]uint64{
		"cluster_wide_database": 2, "cluster_wide_shared_service": 6, "cluster_simultaneous_dependencies": 4,
	} {
		if err := gradeCase(t, "outages", family, seed, score.AllCauses, 1); err != nil {
			t.Error(err)
		}
	}
}

func TestRequestsAboutVictimsOfAWideFaultAreRightProjections(t *testing.T) {
	results, err := runCases(t.Context(), listOneCase(t, "wide", "dns", 1), "", 1)
	if err != nil {
		t.Fatal(err)
	}
	if rate := score.ComputeRate(results, score.AllCauses); rate.Count != rate.Total {
		t.Errorf("measure=%q has rate=%s, expected all", score.AllCauses, rate)
	}
	victims := slices.DeleteFunc(slices.Clone(results), func(r score.Result) bool { return len(r.Label.Causes) == 0 })
	if rate := score.ComputeRate(victims, score.Projected); 10*rate.Count < 9*rate.Total {
		t.Errorf("measure=%q has rate=%s among the victims, expected 90%%", score.Projected, rate)
	}
	if t.Failed() {
		var failures strings.Builder
		t.Log(score.WriteFailures(&failures, results), &failures)
	}
}
