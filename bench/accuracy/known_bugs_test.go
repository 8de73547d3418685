package main

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/bench/accuracy/suite"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

func listOneCase(t *testing.T, suiteName, family string, seed uint64) []suite.Case {
	t.Helper()
	cases, err := suite.List(suite.Options{Suites: []string{suiteName}, Family: "^" + family + "$", FirstSeed: seed, SeedCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	return cases
}

// gradeCase returns an error unless one generated case has the expectedCount, 0 or 1, of measure.
func gradeCase(t *testing.T, suiteName, family string, seed uint64, measure score.Measure, expectedCount int) error {
	t.Helper()
	results, err := runCases(t.Context(), listOneCase(t, suiteName, family, seed), "", 1)
	if err != nil {
		t.Fatal(err)
	}
	rate := score.ComputeRate(results, measure)
	if rate.Total != 1 {
		t.Fatalf("family=%s has case_count=%d with measure=%q, expected 1", family, rate.Total, measure)
	} else if rate.Count != expectedCount {
		return fmt.Errorf("case=%s has measure=%q count=%d, expected %d", results[0].ID, measure, rate.Count, expectedCount)
	}
	return nil
}

// checkSearchHasNoCause returns an error if a search of one generated case, without a standing analysis, has a cause.
func checkSearchHasNoCause(t *testing.T, suiteName, family string, seed uint64) error {
	t.Helper()
	input, _, err := listOneCase(t, suiteName, family, seed)[0].Load()
	if err != nil {
		t.Fatal(err)
	}
	memory, err := store.LoadMemory(input)
	if err != nil {
		t.Fatal(err)
	}
	result, err := memory.Engine.Analyze(t.Context(), memory.Snapshot, input.Request)
	if err != nil {
		t.Fatal(err)
	} else if len(result.Causes) > 0 {
		return fmt.Errorf("family=%s with seed=%d has a false cause: %s", family, seed, result.Summary)
	}
	return nil
}

func TestFixedBugsOfGeneratedCases(t *testing.T) {
	for _, testCase := range []struct {
		suiteName, family string
		seeds             []uint64
		measure           score.Measure
		expectedCount     int
	}{
		{"families", "sudden_loss", []uint64{100, 101, 102, 103}, score.Top1, 1},
		{"families", "recent_loss_in_sparse_points", []uint64{100, 104}, score.Abstention, 1},
		{"large", "services_400", []uint64{75, 11032}, score.FalseCause, 0},
		{"large", "services_400", []uint64{11004, 11033, 11039}, score.Abstention, 0},
	} {
		t.Run(fmt.Sprint(testCase.family, " ", testCase.measure), func(t *testing.T) {
			t.Parallel()
			for _, seed := range testCase.seeds {
				if err := gradeCase(t, testCase.suiteName, testCase.family, seed, testCase.measure, testCase.expectedCount); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func TestKnownBugsOfGeneratedCases(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, "investigation_costlier_customer", gradeCase(t, "triggers", "costlier_requests", 6, score.Mechanism, 1))
	knownbugtest.ExpectFailure(t, "investigation_partial_loss_in_metrics", gradeCase(t, "families", "recent_loss_in_sparse_points", 102, score.Top1, 1))
	knownbugtest.ExpectFailure(t, "investigation_release_drops_calls", gradeCase(t, "families", "release_drops_calls", 103, score.Top1, 1))
	knownbugtest.ExpectFailure(t, "investigation_drift_in_large_fleet", checkSearchHasNoCause(t, "large", "services_400", 11028))
}
