package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var errInjected = errors.New("injected failure")

func TestRetriesStayWithinTheBudgetAndRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount, outageSeconds = 2000, 5
		ctx, _ := NewController(Options{}).Start(t.Context(), Read, "a")
		var failureCount atomic.Int64
		startedAt := time.Now()
		err := ForEach(ctx, operationCount, operationCount, func(ctx context.Context, _ int) error {
			return Retry(ctx, 10*time.Second, func() (bool, error) {
				time.Sleep(10 * time.Millisecond)
				if time.Since(startedAt) > outageSeconds*time.Second {
					return false, nil
				}
				failureCount.Add(1)
				return true, errInjected
			})
		})
		retryCount, recovery := failureCount.Load()-operationCount, time.Since(startedAt)-outageSeconds*time.Second
		if err != nil || retryCount > retryBurstCount+outageSeconds*retriesPerSecond || recovery > 2*time.Second {
			t.Errorf("err=%v failed_retry_count=%d recovery=%s", err, retryCount, recovery)
		}
	})
}

func TestHedge(t *testing.T) {
	const operationCount = 1000
	testCases := []struct {
		name                         string
		callFirst                    func(context.Context, Attempt) error
		minExtraCount, maxExtraCount int64
	}{
		{"slow", func(ctx context.Context, _ Attempt) error { return Sleep(ctx, time.Second) }, 90, 140},
		{"slow with progress", func(ctx context.Context, attempt Attempt) error {
			attempt.ReportProgress()
			return Sleep(ctx, time.Second)
		}, 0, 0},
		{"failing", func(context.Context, Attempt) error { return errInjected }, operationCount, operationCount},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, _ := NewController(Options{}).Start(t.Context(), Read, "a")
				var extraCount atomic.Int64
				call := func(ctx context.Context, attempt Attempt) (int64, error) {
					if attempt.Index == 0 {
						return 0, testCase.callFirst(ctx, attempt)
					}
					return extraCount.Add(1), nil
				}
				err := ForEach(ctx, operationCount, 100, func(ctx context.Context, _ int) error {
					_, err := Hedge(ctx, HedgeOptions{AttemptCount: 3, Delay: 100 * time.Millisecond}, call)
					return err
				})
				count := extraCount.Load()
				if err != nil || count < testCase.minExtraCount || count > testCase.maxExtraCount {
					t.Errorf("err=%v and extra_attempt_count=%d", err, count)
				}
			})
		})
	}
}

func TestPostponedHedgeChecksLessOftenOverTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checkCount := 0
		options := HedgeOptions{AttemptCount: 2, Delay: 20 * time.Millisecond, ShouldHedge: func() bool {
			checkCount++
			return false
		}}
		_, err := Hedge(t.Context(), options, func(ctx context.Context, _ Attempt) (bool, error) { return true, Sleep(ctx, time.Minute) })
		if err != nil || checkCount < 10 || checkCount > 50 {
			t.Errorf("check_count=%d error=%v, expected 10 to 50 checks", checkCount, err)
		}
	})
}

func TestHedgeWaitsForShouldHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		options := HedgeOptions{
			AttemptCount: 2, Delay: time.Second,
			ShouldHedge: func() bool { return time.Since(startedAt) >= 3*time.Second },
		}
		delay, err := Hedge(t.Context(), options, func(ctx context.Context, attempt Attempt) (time.Duration, error) {
			if attempt.Index == 0 {
				<-ctx.Done()
			}
			return time.Since(startedAt), ctx.Err()
		})
		if err != nil || delay != 3*time.Second {
			t.Errorf("the hedge started after delay=%s with error=%v, expected 3s", delay, err)
		}
	})
}
