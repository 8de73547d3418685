package main

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/loadgen"
)

// The seeds are fixed and the engine is deterministic, so a failure is a change in behavior.
func TestAccuracyOnSmallFleets(t *testing.T) {
	faultCount := len(loadgen.FaultScenarios)
	for _, testCase := range []struct {
		suite           string
		caseCount       int
		minPassedCounts map[string]int
	}{
		{"incidents", 2 * faultCount, map[string]int{
			"top-1": 2*faultCount - 4, "harmless release passed over": 2 * faultCount,
		}},
		{"controls", 12, map[string]int{"no_anomaly": 11}},
		{"skew", faultCount, map[string]int{
			"skewed: not no_anomaly": faultCount, "skewed: harmless release passed over": faultCount,
		}},
	} {
		t.Run(testCase.suite, func(t *testing.T) {
			outcomes, err := runSuite(t.Context(),
				options{
					suite: testCase.suite, size: "small", caseCount: testCase.caseCount, firstSeed: 1, workerCount: 4,
					day: fixedDay,
				})
			if err != nil {
				t.Fatal(err)
			}
			for name, minCount := range testCase.minPassedCounts {
				if passedCount, totalCount := countPassed(outcomes, "", name); passedCount < minCount {
					var failures strings.Builder
					err := writeFailures(&failures, outcomes, false)
					t.Errorf("check=%q passed in %d of %d cases, expected at least %d (err=%v):\n%s", name, passedCount,
						totalCount, minCount, err, &failures)
				}
			}
		})
	}
}
