package investigate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestConcurrencyLimitBeginsWithATimeoutAndEndsWithFastAnalyses(t *testing.T) {
	const requestCount = 100
	for firstError, expectedCounts := range map[error][]int{
		errAnalysisTimeout: {requestCount, 3, 6, 12, 25, 50, requestCount},
		nil:                {requestCount, requestCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			var limits concurrencyLimits
			latency, err := analysisTimeout, firstError
			for round, expectedCount := range expectedCounts {
				var finishes []func(error)
				for len(finishes) < requestCount && limits.checkTenant("tenant") == nil {
					finishes = append(finishes, limits.startAnalysis("tenant"))
				}
				if len(finishes) != expectedCount || limits.checkTenant("other") != nil {
					t.Errorf("first_error=%v round=%d: admitted_count=%d, expected %d and no limit for another tenant",
						firstError, round, len(finishes), expectedCount)
				}
				time.Sleep(latency)
				for _, finish := range finishes {
					finish(err)
				}
				latency, err = time.Second, nil
			}
		})
	}
}
