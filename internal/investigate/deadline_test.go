package investigate

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

func TestDeadlineEndsAnAnalysisOnlyBesideOthers(t *testing.T) {
	for _, aloneDuration := range []time.Duration{0, 2 * analysisTimeout, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			const analysisDuration = 3 * analysisTimeout
			startTime := time.Now()
			delaysOthers := func() bool { return time.Since(startTime) >= aloneDuration }
			result, err := runWithDeadline(t.Context(), startTime, delaysOthers, func(ctx context.Context) (*report.Result, error) {
				_ = admission.Sleep(ctx, analysisDuration)
				return new(report.Result), nil // A stage that ignored the cancellation would give a partial result.
			})
			expectsResult := aloneDuration > analysisDuration
			if (result != nil) != expectsResult || !expectsResult && !model.AsError(err).IsRetryable() {
				t.Errorf("alone_duration=%s: result=%v error=%v", aloneDuration, result, err)
			}
			if expected := min(max(aloneDuration, analysisTimeout), analysisDuration); time.Since(startTime) != expected {
				t.Errorf("alone_duration=%s: elapsed=%s, expected %s", aloneDuration, time.Since(startTime), expected)
			}
		})
	}
}

func TestDeadlineEndsAnOverviewBesideAnotherOfItsTenantDuringOverload(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			service := Service{limits: concurrencyLimits{getPressure: func() admission.Pressure {
				return selectValue(isOverloaded, admission.PressureBacklog, admission.PressureNone)
			}}}
			var requests sync.WaitGroup
			for index, tenant := range []string{"busy", "other", "busy"} {
				time.Sleep(time.Second)
				requests.Go(func() {
					_, err := service.runOverview(t.Context(), tenant, func(ctx context.Context) (*Overview, error) {
						return new(Overview), admission.Sleep(ctx, 2*analysisTimeout)
					})
					if expectsTimeout := isOverloaded && index == 0; model.HasCode(err, model.CodeRateLimited) != expectsTimeout {
						t.Errorf("is_overloaded=%t index=%d: error=%v, expects_timeout=%t", isOverloaded, index, err, expectsTimeout)
					}
				})
			}
			requests.Wait()
		})
	}
}

func TestDeadlineCountsEarlierAttempts(t *testing.T) {
	for age, expected := range map[time.Duration]time.Duration{0: analysisTimeout, 25 * time.Second: 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := runWithDeadline(t.Context(), startTime.Add(-age), func() bool { return true },
				func(ctx context.Context) (*report.Result, error) { return nil, admission.Sleep(ctx, time.Hour) })
			if elapsed := time.Since(startTime); elapsed != expected || !model.HasCode(err, model.CodeRateLimited) {
				t.Errorf("age=%s: error=%v after elapsed=%s, expected a refusal after %s", age, err, elapsed, expected)
			}
		})
	}
}

func TestDeadlineIncludesTheAttemptsToStoreAResult(t *testing.T) {
	const commitDelay = 15 * time.Second // Only the last attempt waits that long.
	for _, testCase := range []struct {
		pressure         admission.Pressure
		age, expectedAge time.Duration // expectedAge is that of a refusal, or zero.
	}{
		{admission.PressureNone, time.Second, 0},
		{admission.PressureBacklog, time.Second, requestTimeout},
		{admission.PressureBacklog, time.Hour, time.Hour + minStoreTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := NewService(ServiceOptions{
				Engine: &Engine{},
				Write: func(ctx context.Context, _ ingest.Request) (ingest.Result, error) {
					return ingest.Result{}, admission.Sleep(ctx, commitDelay)
				},
			})
			service.limits.getPressure = func() admission.Pressure { return testCase.pressure }
			receivedAt := time.Now().Add(-testCase.age)
			_, err := service.storeResult(t.Context(), "tenant", new(report.Result), receivedAt)
			isRefused := model.HasCode(err, model.CodeRateLimited) && time.Since(receivedAt) == testCase.expectedAge
			if testCase.expectedAge == 0 && err != nil || testCase.expectedAge > 0 && !isRefused {
				t.Errorf("error=%v at age=%s with %+v", err, time.Since(receivedAt), testCase)
			}
		})
	}
}
