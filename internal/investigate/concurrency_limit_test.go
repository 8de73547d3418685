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
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

// simulatedCluster shares one processor among its analyses.
type simulatedCluster struct {
	limits       concurrencyLimits
	processor    chan struct{}
	requests     sync.WaitGroup
	basePressure admission.Pressure // Without the analyses.

	mutex                    sync.Mutex
	runningCount             int
	latencies, refusalDelays map[analysisKind][]time.Duration
}

func newSimulatedCluster() *simulatedCluster {
	c := &simulatedCluster{
		processor: make(chan struct{}, 1),
		latencies: map[analysisKind][]time.Duration{}, refusalDelays: map[analysisKind][]time.Duration{},
	}
	c.limits.getPressure = func() admission.Pressure {
		return max(c.basePressure, selectValue(c.addRunning(0) > 1, admission.PressureBacklog, admission.PressureNone))
	}
	return c
}

func (c *simulatedCluster) addRunning(delta int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount += delta
	return c.runningCount
}

func (c *simulatedCluster) startRequest(t *testing.T, kind analysisKind, bucketDelay, cpuTime time.Duration) {
	c.requests.Go(func() { _ = c.runRequest(t, kind, bucketDelay, cpuTime) }) // runRequest records the outcome.
}

// runRequest runs an analysis that waits for bucketDelay, and then needs cpuTime.
func (c *simulatedCluster) runRequest(t *testing.T, kind analysisKind, bucketDelay, cpuTime time.Duration) error {
	const sliceDuration = 10 * time.Millisecond
	startTime, durations := time.Now(), c.refusalDelays
	analysis, err := c.limits.startAnalysis(t.Context(), kind, startTime)
	if err == nil {
		_, err = runWithDeadline(analysis.ctx, startTime, analysis.hasDeadline, func(ctx context.Context) (*struct{}, error) {
			_ = admission.Sleep(ctx, bucketDelay) // The result is the error of ctx.
			c.addRunning(1)
			defer c.addRunning(-1)
			for remaining := cpuTime; remaining > 0 && ctx.Err() == nil; remaining -= sliceDuration {
				c.processor <- struct{}{}
				time.Sleep(sliceDuration)
				<-c.processor
			}
			return nil, ctx.Err()
		})
		analysis.finish(err)
	}
	if err == nil {
		durations = c.latencies
	} else if !model.HasCode(err, model.CodeRateLimited) {
		t.Errorf("error=%v, expected a refusal", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	durations[kind] = append(durations[kind], time.Since(startTime))
	return err
}

func getMedianDuration(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}

func TestOverloadRefusesOnlyTheExcessOfTheExpensiveKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, requestCount = 100 * time.Millisecond, 1200
		cluster, scoped, fleetWide := newSimulatedCluster(), analysisKind{"tenant", false}, analysisKind{"tenant", true}
		for range requestCount { // 2.1 times the capacity.
			cluster.startRequest(t, scoped, 0, interval/10)
			cluster.startRequest(t, fleetWide, 0, 2*interval)
			time.Sleep(interval)
		}
		cluster.requests.Wait()
		if latencies := cluster.latencies[scoped]; len(latencies) != requestCount || slices.Max(latencies) > time.Second {
			t.Errorf("scoped: answer_count=%d, max_latency=%s", len(latencies), slices.Max(latencies))
		}
		// The capacity that the scoped ones leave suffices for 45%.
		if latencies := cluster.latencies[fleetWide]; len(latencies) < requestCount*44/100 || getMedianDuration(latencies) > 3*targetLatency {
			t.Errorf("fleet-wide: answer_count=%d, median_latency=%s", len(latencies), getMedianDuration(latencies))
		}
		if delays := cluster.refusalDelays[fleetWide]; len(delays) == 0 || getMedianDuration(delays) > 0 {
			t.Errorf("refusal_delays=%v, expected mostly immediate refusals", delays)
		}
		time.Sleep(limitLifetime + time.Second)
		cluster.startRequest(t, analysisKind{tenant: "other"}, 0, 0)
		if cluster.requests.Wait(); len(cluster.limits.kinds) != 1 {
			t.Errorf("kinds=%v, expected only that of the last analysis", cluster.limits.kinds)
		}
	})
}

func TestConcurrencyLimitDelaysNeitherBurstsNorWaitsForTheBucket(t *testing.T) {
	const requestCount, cpuTime = 200, 100 * time.Millisecond
	for _, testCase := range []struct {
		name                                      string
		interval, bucketDelay, expectedMaxLatency time.Duration
	}{
		{"burst", 0, 0, requestCount * cpuTime},
		{"slow bucket", 2 * cpuTime, time.Minute, time.Minute + cpuTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, kind := newSimulatedCluster(), analysisKind{tenant: "tenant"}
			for range 2 {
				for range requestCount {
					cluster.startRequest(t, kind, testCase.bucketDelay, cpuTime)
					time.Sleep(testCase.interval)
				}
				cluster.requests.Wait()
			}
			if latencies := cluster.latencies[kind]; len(latencies) != 2*requestCount || slices.Max(latencies) > testCase.expectedMaxLatency {
				t.Errorf("%s: answer_count=%d, max_latency=%s", testCase.name, len(latencies), slices.Max(latencies))
			}
		})
	}
}

func TestRefusedInvestigationPinsNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := NewService(ServiceOptions{Engine: &Engine{}}) // Without Snapshots, a pin would panic.
		service.limits.getPressure = func() admission.Pressure { return admission.PressureBacklog }
		service.limits.kinds = map[analysisKind]*concurrencyLimit{{"tenant", true}: {running: []*analysisTurn{{}}, limit: 1}}
		if _, err := service.Investigate(t.Context(), "tenant", Request{}); !model.HasCode(err, model.CodeRateLimited) {
			t.Errorf("error=%v, expected a refusal", err)
		}
	})
}

// Each burst needs ten times the processor time of analysisTimeout.
func TestBurstsFarAboveTheCapacityStillFinishAnalyses(t *testing.T) {
	for _, hasHighLimit := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const requestCount, cpuTime = 200, 1500 * time.Millisecond
			cluster, kind := newSimulatedCluster(), analysisKind{tenant: "tenant"}
			if hasHighLimit {
				cluster.limits.kinds = map[analysisKind]*concurrencyLimit{kind: {limit: requestCount, finishedAt: time.Now()}}
			}
			for burstIndex := range 3 {
				startTime := time.Now()
				for range requestCount {
					cluster.startRequest(t, kind, 0, cpuTime)
				}
				cluster.requests.Wait()
				answerCount, elapsed := len(cluster.latencies[kind]), time.Since(startTime)
				expectedCount := int(elapsed * 3 / 4 / cpuTime)
				if hasHighLimit && burstIndex == 0 {
					expectedCount = minAnalysisLimit
				}
				if answerCount < expectedCount || elapsed > requestTimeout {
					t.Errorf("has_high_limit=%t burst_index=%d: answer_count=%d in elapsed=%s, expected at least %d",
						hasHighLimit, burstIndex, answerCount, elapsed, expectedCount)
				}
				clear(cluster.latencies)
				time.Sleep(time.Minute)
			}
		})
	}
}

func TestRetryAfterFollowsTheRateOfRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var state concurrencyLimit
		for _, phase := range []struct{ interval, expected time.Duration }{
			{time.Second, time.Second}, {10 * time.Millisecond, limitQueueTimeout}, {time.Second, time.Second},
		} {
			var retryAfter time.Duration
			for range 500 {
				time.Sleep(phase.interval)
				retryAfter = model.AsError(state.refuseAnalysis(analysisKind{})).RetryAfter
			}
			if retryAfter != phase.expected {
				t.Errorf("interval=%s: retry_after=%s, expected %s", phase.interval, retryAfter, phase.expected)
			}
		}
	})
}

// The analyses wait without using a processor, as they do for rollups, the catalog or the bucket.
func TestPressureBoundsAnalysesThatWait(t *testing.T) {
	const requestCount, delay = 2 * initialAnalysisLimit, time.Minute
	for pressure, expectedAnswerCount := range map[admission.Pressure]int{
		admission.PressureNone: requestCount, admission.PressureHigh: initialAnalysisLimit,
		admission.PressureBacklog: 0, admission.PressureStarved: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, kind := newSimulatedCluster(), analysisKind{tenant: "tenant"}
			cluster.basePressure = pressure
			for range requestCount {
				cluster.startRequest(t, kind, delay, 0)
			}
			cluster.requests.Wait()
			delays := slices.Concat(cluster.refusalDelays[kind], []time.Duration{0})
			if count := len(cluster.latencies[kind]); count != expectedAnswerCount || slices.Max(delays) > requestTimeout {
				t.Errorf("pressure=%d: answer_count=%d, expected %d; refusal_delays=%v", pressure, count, expectedAnswerCount, delays)
			}
		})
	}
}

func TestLongAnalysisFinishesBesideOthersUnlessTheClusterIsStarved(t *testing.T) {
	for pressure, expectsAnswer := range map[admission.Pressure]bool{admission.PressureBacklog: true, admission.PressureStarved: false} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 10 * time.Minute
			cluster, kind := newSimulatedCluster(), analysisKind{tenant: "tenant"}
			cluster.basePressure = pressure
			cluster.startRequest(t, kind, duration, 0)
			for range duration / time.Second {
				time.Sleep(time.Second)
				cluster.startRequest(t, kind, 900*time.Millisecond, 0)
			}
			cluster.requests.Wait()
			if isAnswered := slices.Max(cluster.latencies[kind]) == duration; isAnswered != expectsAnswer {
				t.Errorf("pressure=%d: is_answered=%t, refusal_delays=%v", pressure, isAnswered, cluster.refusalDelays[kind])
			}
		})
	}
}

func TestOldestAnalysisIsRefusedOnceOthersAreSlow(t *testing.T) {
	oldestKind := analysisKind{tenant: "tenant", isFleetWide: true}
	for _, otherKind := range []analysisKind{{tenant: "tenant"}, {tenant: "other"}} {
		for otherDuration, expectsRefusal := range map[time.Duration]bool{targetLatency / 2: false, 2 * targetLatency: true} {
			synctest.Test(t, func(t *testing.T) {
				const duration, otherCount = 10 * time.Minute, 100
				cluster := newSimulatedCluster()
				cluster.basePressure = admission.PressureBacklog
				cluster.startRequest(t, oldestKind, duration, 0)
				for range otherCount {
					time.Sleep(duration / otherCount)
					cluster.startRequest(t, otherKind, otherDuration, 0)
				}
				cluster.requests.Wait()
				delays := cluster.refusalDelays[oldestKind]
				if slices.Equal(delays, []time.Duration{analysisTimeout}) != expectsRefusal ||
					len(cluster.latencies[oldestKind]) == 0 != expectsRefusal || len(cluster.latencies[otherKind]) != otherCount {
					t.Errorf("other_kind=%v other_duration=%s: refusal_delays=%v, expects_refusal=%t, other_answer_count=%d",
						otherKind, otherDuration, delays, expectsRefusal, len(cluster.latencies[otherKind]))
				}
			})
		}
	}
}

func TestLongAnalysesThatAreRetriedFinishInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, userCount, maxAttemptCount = 3 * time.Minute, 2, 20
		cluster, kind := newSimulatedCluster(), analysisKind{tenant: "tenant"}
		cluster.basePressure = admission.PressureBacklog
		var users sync.WaitGroup
		for range userCount {
			time.Sleep(time.Second)
			users.Go(func() {
				for range maxAttemptCount {
					if cluster.runRequest(t, kind, duration, 0) == nil {
						return
					}
				}
			})
		}
		if users.Wait(); len(cluster.latencies[kind]) != userCount {
			t.Errorf("latencies=%v, refusal_delays=%v, expected an answer for each user", cluster.latencies[kind], cluster.refusalDelays[kind])
		}
	})
}

// Nothing tells an analysis that is stuck from one that needs longer.
func TestKnownBugAnExemptAnalysisHasNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, kind := newSimulatedCluster(), analysisKind{tenant: "tenant"}
		cluster.basePressure = admission.PressureBacklog
		cluster.startRequest(t, kind, model.Day, 0)
		cluster.requests.Wait()
		var violation error
		if len(cluster.refusalDelays[kind]) == 0 {
			violation = fmt.Errorf("an analysis without progress was not refused: latencies=%v", cluster.latencies[kind])
		}
		knownbugtest.ExpectFailure(t, "investigations_collapse_around_zone_outage", violation)
	})
}
