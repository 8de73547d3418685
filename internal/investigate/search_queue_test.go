package investigate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// requestKind is the turn that a simulated request takes.
type requestKind string

const (
	cheapRequest  requestKind = "cheap"
	scopedRequest requestKind = "scoped"
	wideRequest   requestKind = "wide"
)

// simulatedCluster is one node that shares one processor among its requests.
type simulatedCluster struct {
	searches  searchQueues
	deadlines deadlines
	processor chan struct{}
	requests  sync.WaitGroup
	baseLoad  admission.ClusterLoad // If set, it replaces the load of the requests.

	mutex                    sync.Mutex
	runningCount             int
	latencies, refusalDelays map[requestKind][]time.Duration
}

func newSimulatedCluster() *simulatedCluster {
	c := &simulatedCluster{
		processor: make(chan struct{}, 1),
		latencies: map[requestKind][]time.Duration{}, refusalDelays: map[requestKind][]time.Duration{},
	}
	c.deadlines.searches, c.searches.getLoad = &c.searches, func() admission.ClusterLoad {
		if c.baseLoad.NodeCount > 0 {
			return c.baseLoad
		}
		return admission.ClusterLoad{NodeCount: 1, BacklogCount: selectValue(c.addRunning(0) > 2, 1, 0)}
	}
	return c
}

func (c *simulatedCluster) addRunning(delta int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount += delta
	return c.runningCount
}

func (c *simulatedCluster) startRequest(t *testing.T, kind requestKind, bucketDelay, cpuTime time.Duration) {
	c.requests.Go(func() { _ = c.runRequest(t, kind, bucketDelay, cpuTime) }) // runRequest records the outcome.
}

// runRequest runs a request that takes its turn, waits for bucketDelay, and then needs cpuTime.
func (c *simulatedCluster) runRequest(t *testing.T, kind requestKind, bucketDelay, cpuTime time.Duration) error {
	const sliceDuration = 10 * time.Millisecond
	startTime, durations := time.Now(), c.refusalDelays
	ctx, releaseEntry, err := c.searches.admitRequest(t.Context(), "tenant", string(kind), startTime)
	if err == nil {
		defer releaseEntry()
		ctx, endTurn := c.searches.startTurn(ctx, "tenant", string(kind), nil)
		_, err = runWithDeadline(ctx, &c.deadlines, "tenant", startTime, func(ctx context.Context) (*struct{}, error) {
			defer endTurn()
			if kind != cheapRequest {
				if err := waitForTurn(ctx, selectValue(kind == wideRequest, 4000, 1)); err != nil {
					return nil, err
				}
			}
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
	for _, lightKind := range []requestKind{cheapRequest, scopedRequest} {
		synctest.Test(t, func(t *testing.T) {
			const interval, requestCount = 100 * time.Millisecond, 3000
			cluster := newSimulatedCluster()
			for range requestCount { // 2.1 times the capacity.
				cluster.startRequest(t, lightKind, 0, interval/10)
				cluster.startRequest(t, wideRequest, 0, 2*interval)
				time.Sleep(interval)
			}
			cluster.requests.Wait()
			if latencies := cluster.latencies[lightKind]; len(latencies) != requestCount || slices.Max(latencies) > time.Second {
				t.Errorf("kind=%s: answer_count=%d, max_latency=%s", lightKind, len(latencies), slices.Max(latencies))
			}
			// The capacity that the light ones leave suffices for 45%.
			latencies := cluster.latencies[wideRequest]
			if len(latencies) < requestCount*44/100 || getMedianDuration(latencies) > 2*maxStandingWait {
				t.Errorf("wide: answer_count=%d, median_latency=%s", len(latencies), getMedianDuration(latencies))
			}
			if delays := cluster.refusalDelays[wideRequest]; len(delays) == 0 || getMedianDuration(delays) > 0 {
				t.Errorf("refusal_delays=%v, expected mostly immediate refusals", delays)
			}
			time.Sleep(overloadMemory + time.Second)
			cluster.startRequest(t, scopedRequest, 0, 0)
			if cluster.requests.Wait(); len(cluster.searches.queues) > 2 {
				t.Errorf("queues=%v, expected only those of the last search", cluster.searches.queues)
			}
		})
	}
}

func TestBurstIsNeitherRefusedNorSlowedByTheQueue(t *testing.T) {
	const requestCount, cpuTime = 200, 140 * time.Millisecond
	oneSlowNode := admission.ClusterLoad{NodeCount: 24, BacklogCount: 1, BehindCount: 1}
	for name, testCase := range map[string]struct {
		load                                     admission.ClusterLoad
		bucketDelay, cpuTime, expectedMaxLatency time.Duration
	}{
		"processor": {cpuTime: cpuTime, expectedMaxLatency: requestCount * cpuTime},
		// The searches wait without a processor, as they do for rollups or the bucket.
		"waits beside a slow node": {load: oneSlowNode, bucketDelay: 5 * time.Second, expectedMaxLatency: 25 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newSimulatedCluster()
			cluster.baseLoad = testCase.load
			for range 2 {
				for range requestCount {
					cluster.startRequest(t, scopedRequest, testCase.bucketDelay, testCase.cpuTime)
				}
				cluster.requests.Wait()
			}
			latencies := cluster.latencies[scopedRequest]
			if len(latencies) != 2*requestCount || slices.Max(latencies) > testCase.expectedMaxLatency {
				t.Errorf("%s: answer_count=%d, max_latency=%s", name, len(latencies), slices.Max(latencies))
			}
		})
	}
}

// Each burst needs ten times the processor time of maxTurnWait.
func TestBurstsFarAboveTheCapacityStillFinishSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, cpuTime = 200, 1500 * time.Millisecond
		cluster := newSimulatedCluster()
		for burstIndex := range 3 {
			startTime := time.Now()
			for range requestCount {
				cluster.startRequest(t, scopedRequest, 0, cpuTime)
			}
			cluster.requests.Wait()
			answerCount, elapsed := len(cluster.latencies[scopedRequest]), time.Since(startTime)
			if expectedCount := int(elapsed * 3 / 4 / cpuTime); answerCount < expectedCount || elapsed > requestTimeout {
				t.Errorf("burst_index=%d: answer_count=%d in elapsed=%s, expected at least %d", burstIndex, answerCount, elapsed, expectedCount)
			}
			clear(cluster.latencies)
			time.Sleep(time.Minute)
		}
	})
}

func TestBusyClusterRunsOnlyTheMinimumOfSearches(t *testing.T) {
	for _, load := range []admission.ClusterLoad{{NodeCount: 2, BacklogCount: 1}, {NodeCount: 2, BehindCount: 1}} {
		for kind, expected := range map[requestKind]time.Duration{scopedRequest: 2 * time.Second, wideRequest: 4 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				cluster := newSimulatedCluster()
				cluster.baseLoad = load
				for range 4 {
					cluster.startRequest(t, kind, time.Second, 0)
				}
				if cluster.requests.Wait(); slices.Max(cluster.latencies[kind]) != expected {
					t.Errorf("load=%+v kind=%s: latencies=%v, expected up to %s", load, kind, cluster.latencies[kind], expected)
				}
			})
		}
	}
}

func TestWaitAtTheEntryCountsEarlierAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		searches := searchQueues{
			getLoad: func() admission.ClusterLoad { return starvedLoad },
			queues:  map[searchKind]*searchQueue{{"tenant", stageEntry}: {searchKind: searchKind{"tenant", stageEntry}, running: []*searchTurn{{}, {}}}},
		}
		receivedAt := time.Now().Add(-maxTurnWait / 2)
		_, _, err := searches.admitRequest(t.Context(), "tenant", "", receivedAt)
		if age := time.Since(receivedAt); age != maxTurnWait || !model.HasCode(err, model.CodeRateLimited) {
			t.Errorf("error=%v at age=%s, expected a refusal at %s", err, age, maxTurnWait)
		}
	})
}

func TestCheapRequestsFarAboveTheCapacityStillFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, cpuTime, duration = 20 * time.Millisecond, 200 * time.Millisecond, 2 * time.Minute
		cluster := newSimulatedCluster()
		for range duration / interval {
			cluster.startRequest(t, cheapRequest, 0, cpuTime)
			time.Sleep(interval)
		}
		cluster.requests.Wait()
		if count, expected := len(cluster.latencies[cheapRequest]), int(duration/cpuTime/2); count < expected {
			t.Errorf("answer_count=%d, expected at least %d", count, expected)
		}
	})
}

// listOldTurns returns the waiting turns of a queue that refuses after an overload.
func listOldTurns(service string) []*searchTurn {
	return slices.Repeat([]*searchTurn{{service: service, enqueuedAt: time.Now().Add(-maxTurnWait)}}, minRefusingCount)
}

func TestShortQueueRefusesNothingAfterAnOverload(t *testing.T) {
	turns := listOldTurns("")
	for _, waiting := range [][]*searchTurn{turns, turns[1:]} {
		queue := searchQueue{refusedAt: time.Now(), waiting: waiting}
		if expected := len(waiting) == minRefusingCount; queue.isRefusing() != expected {
			t.Errorf("waiting_count=%d: is_refusing=%t, expected %t", len(waiting), queue.isRefusing(), expected)
		}
	}
}

func TestRefusedInvestigationPinsNoSnapshot(t *testing.T) {
	service := NewService(ServiceOptions{Engine: &Engine{}}) // Without Snapshots, a pin would panic.
	service.searches.queues = map[searchKind]*searchQueue{
		{"tenant", stageWide}: {refusedAt: time.Now(), waiting: listOldTurns("")},
	}
	if _, err := service.Investigate(t.Context(), "tenant", Request{}); !model.HasCode(err, model.CodeRateLimited) {
		t.Errorf("error=%v, expected a refusal", err)
	}
}

// All queues refuse. Half of the requests of payments fail from second -200, and tax is healthy.
func TestOnlyExpensiveSearchesTakeATurn(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 4) {
		data.addRequest(seconds, data.drawHop("payments", 4, selectValue(seconds > -200, 0.5, 0)))
		data.addRequest(seconds, data.drawHop("tax", 4, 0))
	}
	engine := data.newEngine()
	for service, expectsTurn := range map[string]bool{"tax": false, "payments": true, "": true} {
		waiting := listOldTurns("other")
		searches := searchQueues{queues: map[searchKind]*searchQueue{
			{"tenant", stageScoped}: {refusedAt: time.Now(), waiting: waiting}, {"tenant", stageLarge}: {refusedAt: time.Now(), waiting: waiting},
		}}
		if err := searches.checkWaitingSearches("tenant", service); err != nil {
			t.Fatal(err)
		}
		ctx, endTurn := searches.startTurn(t.Context(), "tenant", service, nil)
		_, err := engine.Analyze(ctx, getTelemetrySnapshot(), Request{Service: service})
		if endTurn(); model.HasCode(err, model.CodeRateLimited) != expectsTurn || !expectsTurn && err != nil {
			t.Errorf("service=%q: error=%v, expects_turn=%t", service, err, expectsTurn)
		}
	}
}

func TestRetryAfterFollowsTheRateOfRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue searchQueue
		for _, phase := range []struct{ interval, expected time.Duration }{
			{time.Second, time.Second}, {10 * time.Millisecond, maxRetryAfter}, {time.Second, time.Second},
		} {
			var retryAfter time.Duration
			for range 500 {
				time.Sleep(phase.interval)
				retryAfter = model.AsError(queue.refuseSearch(searchKind{})).RetryAfter
			}
			if retryAfter != phase.expected {
				t.Errorf("interval=%s: retry_after=%s, expected %s", phase.interval, retryAfter, phase.expected)
			}
		}
	})
}

func TestSearchesYieldToAnOverdueAnalysis(t *testing.T) {
	for _, testCase := range []struct {
		stage                       searchStage
		backlogCount, expectedCount int
	}{{stageWide, 1, 0}, {stageWide, 0, 1}, {stageScoped, 1, 1}, {stageScoped, 0, 4}, {stageEntry, 1, 4}} {
		synctest.Test(t, func(t *testing.T) {
			searches := searchQueues{
				getLoad: func() admission.ClusterLoad {
					return admission.ClusterLoad{NodeCount: 1, BacklogCount: testCase.backlogCount}
				},
				isAnalysisOverdue: func(string) bool { return true },
			}
			var grantedCount atomic.Int64
			var requests sync.WaitGroup
			for range 4 {
				requests.Go(func() {
					if searches.newTurn("tenant", "").wait(t.Context(), testCase.stage) == nil {
						grantedCount.Add(1)
					}
				})
			}
			if requests.Wait(); grantedCount.Load() != int64(testCase.expectedCount) {
				t.Errorf("case=%+v has granted_count=%d", testCase, grantedCount.Load())
			}
		})
	}
}

func TestASearchWaitsOnlyBehindThoseOfASimilarCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		searches := searchQueues{getLoad: func() admission.ClusterLoad { return starvedLoad }}
		var requests sync.WaitGroup
		startSearch := func(duration, expectedWait time.Duration, serviceCounts ...int) {
			requests.Go(func() {
				startTime := time.Now()
				ctx, endTurn := searches.startTurn(t.Context(), "tenant", "", nil)
				defer endTurn()
				for _, serviceCount := range serviceCounts {
					if err := waitForTurn(ctx, serviceCount); err != nil {
						t.Error(err)
					}
				}
				if wait := time.Since(startTime); wait != expectedWait {
					t.Errorf("service_counts=%v: wait=%s, expected %s", serviceCounts, wait, expectedWait)
				}
				time.Sleep(duration)
			})
			synctest.Wait()
		}
		startSearch(10*time.Second, 0, 4000)
		startSearch(time.Second, 10*time.Second, 100, 100*degradedServiceCost) // It gives up its cheaper turn.
		startSearch(time.Second, 0, 100)
		startSearch(time.Second, 0, degradedServiceCost)
		requests.Wait()
	})
}

func TestABurstAfterAnOverloadIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 200
		cluster := newSimulatedCluster()
		for range requestCount {
			cluster.startRequest(t, scopedRequest, 0, time.Second)
		}
		cluster.requests.Wait()
		refusalCount := len(cluster.refusalDelays[scopedRequest])
		for range requestCount { // They arrive within 10 s, and take 20 s.
			time.Sleep(50 * time.Millisecond)
			cluster.startRequest(t, scopedRequest, 0, 100*time.Millisecond)
		}
		cluster.requests.Wait()
		if count := len(cluster.refusalDelays[scopedRequest]); refusalCount == 0 || count != refusalCount {
			t.Errorf("refusal_count=%d after the overload and %d after the burst, expected no more", refusalCount, count)
		}
	})
}
