package main

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/suite"
)

func listCases(t *testing.T, familyPattern string, suites ...string) []suite.Case {
	t.Helper()
	cases, err := suite.List(suite.Options{Suites: suites, Family: familyPattern, FirstSeed: 1, SeedCount: 1})
	if err != nil || len(cases) == 0 {
		t.Fatalf("case_count=%d, err=%v", len(cases), err)
	}
	return cases
}

// The cases and the engine are deterministic, so a failure is a change in behavior.
func TestRatesOnFirstSeed(t *testing.T) {
	results, err := runCases(t.Context(), listCases(t, "", "families", "triggers", "null", "late"), "", 4)
	if err != nil {
		t.Fatal(err)
	}
	for _, limit := range []struct {
		measure            score.Measure
		minShare, maxShare float64
	}{
		{score.Top1, 0.87, 1},
		{score.Mechanism, 0.83, 1},
		{score.FalseCause, 0, 0.025},
		{score.Doubt, 1, 1},
		{score.Onset, 0.9, 1},
		{score.Counts, 0.95, 1},
	} {
		rate := score.ComputeRate(results, limit.measure)
		if share := float64(rate.Count) / float64(rate.Total); !(share >= limit.minShare && share <= limit.maxShare) {
			t.Errorf("measure=%q has rate=%s, expected %g to %g", limit.measure, rate, limit.minShare, limit.maxShare)
		}
	}
	spuriousCount := 0
	for _, result := range results {
		spuriousCount += result.Grade.SpuriousCount
	}
	if maxCount := score.ComputeRate(results, score.Top1).Total / 20; spuriousCount > maxCount {
		t.Errorf("spurious_count=%d, expected at most %d", spuriousCount, maxCount)
	}
	if index := slices.IndexFunc(results, func(r score.Result) bool { return r.EvidenceError != "" }); index >= 0 {
		t.Errorf("case=%s: %s", results[index].ID, results[index].EvidenceError)
	}
	if t.Failed() {
		var failures strings.Builder
		t.Log(score.WriteFailures(&failures, results), &failures)
	}
}

// Paired comparisons need the same records in every run.
func TestCasesAreReproducible(t *testing.T) {
	for _, c := range listCases(t, "^(bad_release|database_lock|node_drain)$", "families", "triggers", "null") {
		firstInput, firstLabel, firstErr := c.Load()
		input, label, err := c.Load()
		if firstErr != nil || err != nil || !reflect.DeepEqual(input, firstInput) || !reflect.DeepEqual(label, firstLabel) {
			t.Errorf("case=%s differs between two loads: labels %v and %v, errors %v and %v", c.ID, firstLabel, label, firstErr, err)
		}
	}
}

func TestFaultsForOneRequestAttributeStaySeparateCauses(t *testing.T) {
	results, err := runCases(t.Context(), listCases(t, "^two_faults_with_one_value$", "families"), "", 1)
	if err != nil {
		t.Fatal(err)
	}
	if rate := score.ComputeRate(results, score.Mechanism); rate.Count != 1 {
		t.Errorf("measure=%q has rate=%s, expected both causes", score.Mechanism, rate)
	}
}
