package investigate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

var (
	idleLoad       = admission.ClusterLoad{NodeCount: 3}
	overloadedLoad = admission.ClusterLoad{NodeCount: 3, BacklogCount: 1}
	starvedLoad    = admission.ClusterLoad{NodeCount: 3, BehindCount: 2}
)

func TestDeadlineEndsARequestOnlyDuringOverload(t *testing.T) {
	for _, idleDuration := range []time.Duration{0, 2 * requestTimeout, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			const duration, age = 3 * requestTimeout, 25 * time.Second // Earlier attempts count.
			startTime := time.Now()
			getLoad := func() admission.ClusterLoad {
				return selectValue(time.Since(startTime) >= idleDuration, starvedLoad, idleLoad)
			}
			d := &deadlines{searches: &searchQueues{getLoad: getLoad}}
			result, err := runWithDeadline(t.Context(), d, "tenant", startTime.Add(-age), func(ctx context.Context) (*report.Result, error) {
				_ = admission.Sleep(ctx, duration)
				return new(report.Result), nil // A stage that ignored the cancellation would give a partial result.
			})
			expectsResult := idleDuration > duration
			if (result != nil) != expectsResult || !expectsResult && !model.HasCode(err, model.CodeRateLimited) {
				t.Errorf("idle_duration=%s: result=%v error=%v", idleDuration, result, err)
			}
			if expected := min(max(idleDuration, requestTimeout-age), duration); time.Since(startTime) != expected {
				t.Errorf("idle_duration=%s: elapsed=%s, expected %s", idleDuration, time.Since(startTime), expected)
			}
		})
	}
}

func TestOnlyTheOldestOverdueRequestOfATenantIsExempt(t *testing.T) {
	for _, load := range []admission.ClusterLoad{idleLoad, overloadedLoad} {
		synctest.Test(t, func(t *testing.T) {
			d := &deadlines{searches: &searchQueues{getLoad: func() admission.ClusterLoad { return load }}}
			var requests sync.WaitGroup
			endTime := time.Now().Add(2*requestTimeout + time.Millisecond)
			for index, tenant := range []string{"busy", "other", "busy"} {
				time.Sleep(time.Second)
				requests.Go(func() {
					_, err := runWithDeadline(t.Context(), d, tenant, time.Now(), func(ctx context.Context) (*Overview, error) {
						return new(Overview), admission.Sleep(ctx, time.Until(endTime))
					})
					if expectsTimeout := load != idleLoad && index == 2; model.HasCode(err, model.CodeRateLimited) != expectsTimeout {
						t.Errorf("load=%+v index=%d: error=%v, expects_timeout=%t", load, index, err, expectsTimeout)
					}
				})
			}
			requests.Wait()
		})
	}
}

func TestLongRequestFinishesUnlessItDelaysOthersOrTheClusterIsStarved(t *testing.T) {
	for _, testCase := range []struct {
		load           admission.ClusterLoad
		otherDuration  time.Duration
		expectsRefusal bool
	}{
		{overloadedLoad, slowRequestLatency / 2, false},
		{overloadedLoad, 2 * slowRequestLatency, true},
		{starvedLoad, slowRequestLatency / 2, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			const duration, otherCount = 10 * time.Minute, 100
			cluster := newSimulatedCluster()
			cluster.baseLoad = testCase.load
			cluster.startRequest(t, wideRequest, duration, 0)
			for range otherCount {
				time.Sleep(duration / otherCount)
				cluster.startRequest(t, scopedRequest, testCase.otherDuration, 0)
			}
			cluster.requests.Wait()
			delays := cluster.refusalDelays[wideRequest]
			if slices.Equal(delays, []time.Duration{requestTimeout}) != testCase.expectsRefusal ||
				len(cluster.latencies[wideRequest]) == 0 != testCase.expectsRefusal || len(cluster.latencies[scopedRequest]) != otherCount {
				t.Errorf("%+v: refusal_delays=%v, latencies=%v", testCase, delays, cluster.latencies)
			}
		})
	}
}

func TestLongRequestsThatAreRetriedFinishInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, userCount, maxAttemptCount = 3 * time.Minute, 2, 20
		cluster := newSimulatedCluster()
		cluster.baseLoad = overloadedLoad
		var users sync.WaitGroup
		for range userCount {
			time.Sleep(time.Second)
			users.Go(func() {
				for range maxAttemptCount {
					if cluster.runRequest(t, scopedRequest, duration, 0) == nil {
						return
					}
				}
			})
		}
		if users.Wait(); len(cluster.latencies[scopedRequest]) != userCount {
			t.Errorf("latencies=%v, refusal_delays=%v, expected an answer for each user", cluster.latencies, cluster.refusalDelays)
		}
	})
}

func TestDeadlineIncludesTheAttemptsToStoreAResult(t *testing.T) {
	const commitDelay = 2 * requestTimeout
	for _, testCase := range []struct {
		load             admission.ClusterLoad
		age, expectedAge time.Duration // expectedAge is that of a refusal, or zero.
	}{
		{idleLoad, time.Second, 0},
		{overloadedLoad, time.Second, requestTimeout},
		{overloadedLoad, time.Hour, time.Hour + minStoreTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := NewService(ServiceOptions{
				Engine: &Engine{}, GetLoad: func() admission.ClusterLoad { return testCase.load },
				Write: func(ctx context.Context, _ ingest.Request) (ingest.Result, error) {
					return ingest.Result{}, admission.Sleep(ctx, commitDelay)
				},
			})
			receivedAt := time.Now().Add(-testCase.age)
			_, err := service.storeResult(t.Context(), "tenant", new(report.Result), "", receivedAt)
			isRefused := model.HasCode(err, model.CodeRateLimited) && time.Since(receivedAt) == testCase.expectedAge
			if testCase.expectedAge == 0 && err != nil || testCase.expectedAge > 0 && !isRefused {
				t.Errorf("error=%v at age=%s with %+v", err, time.Since(receivedAt), testCase)
			}
		})
	}
}

// Nothing tells an analysis that is stuck from one that needs longer.
func TestKnownBugAnExemptAnalysisHasNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster()
		cluster.baseLoad = overloadedLoad
		cluster.startRequest(t, scopedRequest, model.Day, 0)
		cluster.requests.Wait()
		var violation error
		if len(cluster.refusalDelays[scopedRequest]) == 0 {
			violation = fmt.Errorf("an analysis without progress was not refused: latencies=%v", cluster.latencies)
		}
		knownbugtest.ExpectFailure(t, "investigations_collapse_around_zone_outage", violation)
	})
}
