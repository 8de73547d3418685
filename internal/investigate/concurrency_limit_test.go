package investigate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestConcurrencyLimitFollowsTheLatencyOnABusyNode(t *testing.T) {
	const requestCount = 100
	for isBusy, expectedCounts := range map[bool][]int{
		true:  {requestCount, 3, 6, 13, 26, 52, requestCount},
		false: {requestCount, requestCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			var limits concurrencyLimits
			latency := maxAnalysisDelay + time.Second
			for round, expectedCount := range expectedCounts {
				var finishes []func(error)
				for len(finishes) < requestCount && limits.checkTenant("tenant") == nil {
					finishes = append(finishes, limits.startAnalysis("tenant", func() bool { return isBusy }))
				}
				if len(finishes) != expectedCount || limits.checkTenant("other") != nil {
					t.Errorf("is_busy=%t round=%d: admitted_count=%d, expected %d and no limit for another tenant",
						isBusy, round, len(finishes), expectedCount)
				}
				time.Sleep(latency)
				for _, finish := range finishes {
					finish(nil)
				}
				latency = time.Second
			}
		})
	}
}
