package ingest

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

func getCode(err error) model.Code {
	if err == nil {
		return ""
	}
	return model.AsError(err).Code
}

const testRate = 1_000_000

// newLimiters returns limiters whose reports arrive after one millisecond.
func newLimiters(nodeCount int) []*rateLimiter {
	limiters := make([]*rateLimiter, nodeCount)
	for sender := range limiters {
		getRate, getShare := func(string) int64 { return testRate }, func() float64 { return 1 }
		limiters[sender] = newRateLimiter(configuredRateFormat, getRate, getShare, func(report usageReport) {
			for receiver, limiter := range limiters {
				if receiver != sender {
					time.AfterFunc(time.Millisecond, func() { limiter.addReport(report) })
				}
			}
		})
	}
	return limiters
}

func TestRateIsClusterWide(t *testing.T) {
	const seconds, batchBytes = 20, 10_000
	for name, usedNodeCount := range map[string]int{"one node": 1, "all nodes": 5} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiters := newLimiters(5)
				acceptedBytes := 0
				for attempt := range seconds * 2000 { // 20 times the rate.
					if limiters[attempt%usedNodeCount].consume("tenant", model.Logs, batchBytes) == nil {
						acceptedBytes += batchBytes
					}
					time.Sleep(time.Second / 2000)
				}
				time.Sleep(time.Second)
				expected := (seconds + burstSeconds) * testRate
				if acceptedBytes < expected*99/100 || acceptedBytes > expected*101/100 {
					t.Errorf("accepted_bytes=%d, expected %d within 1%%", acceptedBytes, expected)
				}
			})
		})
	}
}

func TestBurstOfOneSignalLeavesRateForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiters(1)[0]
		for step := range 10_000 {
			if step%100 == 0 {
				if err := limiter.consume("tenant", model.Metrics, 20_000); err != nil {
					t.Fatalf("metrics at a fifth of the rate were refused at step=%d: %v", step, err)
				}
			}
			_ = limiter.consume("tenant", model.Logs, 15_000)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
	})
}

func TestBatchAboveTheBurstIsRepaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiters(1)[0]
		if err := limiter.consume("tenant", model.Logs, 8*testRate); err != nil {
			t.Fatal(err)
		}
		err := limiter.check("tenant", model.Logs)
		if getCode(err) != model.CodeRateLimited || model.AsError(err).RetryAfter != 3*time.Second {
			t.Fatalf("check returned error=%#v, expected a rate limit with retry_after=3s", err)
		}
		time.Sleep(3 * time.Second)
		if err := limiter.check("tenant", model.Logs); err != nil {
			t.Errorf("check after retry_after returned error=%v", err)
		}
	})
}

func TestSmallBatchesDoNotStarveABatchAboveTheBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, smallBytes, largeBytes = 600, 20_000, 8 * testRate
		limiter, random := newLimiters(1)[0], rand.New(rand.NewPCG(1, 1))
		var acceptedBytes, largeCount int64
		for range seconds * 100 { // The small batches alone are twice the rate. A large one is sent once a second.
			sizeBytes := int64(smallBytes)
			if random.IntN(100) == 0 {
				sizeBytes = largeBytes
			}
			if limiter.consume("tenant", model.Logs, sizeBytes) == nil {
				acceptedBytes, largeCount = acceptedBytes+sizeBytes, largeCount+sizeBytes/largeBytes
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		limit := int64((seconds+burstSeconds)*testRate + largeBytes)
		if largeCount < 20 || acceptedBytes > limit || acceptedBytes < seconds*testRate {
			t.Errorf("large_count=%d and accepted_bytes=%d, expected at least 20 and %d to %d",
				largeCount, acceptedBytes, seconds*testRate, limit)
		}
	})
}

func TestCheckBackpressure(t *testing.T) {
	testCases := []struct {
		name                        string
		busyBytes, freeDiskBytes    int64
		expectedBusy, expectedQuiet model.Code
	}{
		{"normal", 500, 10_000, "", ""},
		{"flush backlog", 800, 10_000, model.CodeRateLimited, ""},
		{"memtables full", 1000, 10_000, model.CodeRateLimited, model.CodeUnavailable},
		{"disk low", 500, 1300, model.CodeRateLimited, ""},
		{"disk full", 500, 900, model.CodeUnavailable, model.CodeUnavailable},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			backlog := &shard.Backlog{
				LimitBytes: 1000, TotalBytes: testCase.busyBytes + 10,
				BytesByTenant: map[string]int64{"busy": testCase.busyBytes, "quiet": 10},
			}
			disk := catalog.DiskUsage{CapacityBytes: 20_000, UsedBytes: 20_000 - testCase.freeDiskBytes}
			checkTenant := func(tenant string) model.Code {
				return getCode(cmp.Or(checkBackpressure(tenant, backlog, disk),
					new(agePriority).admitBatch(tenant, batchAge{}, measureMemtablePressure(tenant, backlog))))
			}
			busy, quiet := checkTenant("busy"), checkTenant("quiet")
			if busy != testCase.expectedBusy || quiet != testCase.expectedQuiet {
				t.Errorf("codes are busy=%q quiet=%q, expected %q and %q",
					busy, quiet, testCase.expectedBusy, testCase.expectedQuiet)
			}
		})
	}
}

func TestResultsAreStoredWhileMemtablesAreFull(t *testing.T) {
	const tenant, otherTenant = InternalTenantPrefix + "a", InternalTenantPrefix + "b"
	for internalBytes, expected := range map[int64]model.Code{0: "", 30: "", 31: model.CodeUnavailable} {
		backlog := &shard.Backlog{
			LimitBytes: 1000, TotalBytes: 1000 + 2*internalBytes,
			BytesByTenant: map[string]int64{"busy": 1000, tenant: internalBytes, otherTenant: internalBytes},
		}
		if actual := getCode(checkBackpressure(tenant, backlog, catalog.DiskUsage{})); actual != expected {
			t.Errorf("internal_bytes=%d per tenant gives code=%q, expected %q", internalBytes, actual, expected)
		}
	}
}

func TestCongestionWindow(t *testing.T) {
	const baseLatency = 2 * time.Millisecond
	testCases := []struct {
		name                       string
		rateFactor                 int
		latency                    time.Duration
		isShared, isProcessorBound bool
		expectedWindow             int
	}{
		{"burst without contention", 20, baseLatency, true, false, maxWindow},
		{"burst of the only tenant", 20, time.Second, false, true, maxWindow},
		{"steady load with contention", 1, 20 * time.Millisecond, true, true, maxWindow},
		{"steady load on a slow disk", 1, time.Second, true, false, maxWindow},
		{"steady overload", 1, time.Second, true, true, minOverloadWindow},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				window := newCongestionWindow(new(delayedTenants))
				window.isProcessorBound = func() bool { return testCase.isProcessorBound }
				run := func(duration time.Duration, rateFactor int, latency time.Duration) {
					for range duration / (10 * time.Millisecond) {
						window.observeCommit("heavy", int64(rateFactor)*50_000,
							shard.Receipt{CommitLatency: latency, Term: 1}, testCase.isShared)
						window.observeCommit("light", 10_000, shard.Receipt{CommitLatency: latency, Term: 1},
							testCase.isShared)
						time.Sleep(10 * time.Millisecond)
					}
				}
				run(time.Minute, 1, baseLatency)
				run(2*time.Second, testCase.rateFactor, testCase.latency)
				heavy, light := window.tenants["heavy"].window, window.tenants["light"].window
				if heavy != testCase.expectedWindow || light != maxWindow {
					t.Errorf("windows are heavy=%d light=%d, expected %d and %d",
						heavy, light, testCase.expectedWindow, maxWindow)
				}
				if run(2*time.Second, 1, baseLatency); window.tenants["heavy"].window < maxWindow/8 {
					t.Errorf("after the congestion, window=%d", window.tenants["heavy"].window)
				}
			})
		})
	}
}

func TestWindowAdmitsTheUsualRateUnderOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchesPerSecond, overloadLatency = 250, 300 * time.Millisecond
		window := newCongestionWindow(new(delayedTenants))
		window.isProcessorBound = func() bool { return true }
		for _, latency := range []time.Duration{10 * time.Millisecond, overloadLatency} {
			for range 12 * batchesPerSecond {
				window.observeCommit("heavy", 50_000, shard.Receipt{CommitLatency: latency, Term: 1}, true)
				window.bursts.observeCommit("heavy", commitSample{sizeBytes: 50_000, latency: latency, term: 1, isShared: true})
				time.Sleep(time.Second / batchesPerSecond)
			}
		}
		neededCount := int(batchesPerSecond * overloadLatency.Seconds())
		if size := window.tenants["heavy"].window; size < neededCount || size > 2*neededCount {
			t.Errorf("window=%d, expected %d to %d", size, neededCount, 2*neededCount)
		}
	})
}

func TestActiveTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var active activeTenants
		for _, step := range []struct {
			delay                                 time.Duration
			tenant                                string
			expectedIsNewTenant, expectedIsShared bool
		}{{0, "a", true, false}, {0, "a", false, false}, {0, "b", true, true}, {0, "c", false, true},
			{0, "a", false, true}, {activityTimeout, "a", true, false}} {
			time.Sleep(step.delay)
			isNewTenant, isShared := active.add(step.tenant)
			if isNewTenant != step.expectedIsNewTenant || isShared != step.expectedIsShared {
				t.Fatalf("step %+v returned is_new_tenant=%t is_shared=%t", step, isNewTenant, isShared)
			}
		}
	})
}

func TestRetryJitterGrowsWithALastingStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var jitters retryJitters
		for second, expectedFactor := range []time.Duration{1, 1, 1, 2, 4, 8, 8} {
			for range stormRefusalCount {
				jitters.addRefusal("busy")
			}
			busy, quiet := jitters.addRefusal("busy"), jitters.addRefusal("quiet")
			if busy != expectedFactor*baseRetryJitter || quiet != baseRetryJitter {
				t.Errorf("second=%d has jitters busy=%s and quiet=%s", second, busy, quiet)
			}
			time.Sleep(time.Second)
		}
		time.Sleep(4 * time.Second)
		if jitter := jitters.addRefusal("busy"); jitter != baseRetryJitter {
			t.Errorf("after the storm, jitter=%s", jitter)
		}
	})
}

func TestRaisedRateRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rate := int64(1000)
		limiter := newRateLimiter(sustainedRateFormat, func(string) int64 { return rate }, func() float64 { return 1 },
			func(usageReport) {})
		for _, rate = range []int64{1000, 20_000, 1000, 50_000} {
			for signal, rowCount := range map[model.Signal]int64{model.Metrics: 300, model.Logs: 100} {
				if err := limiter.consume("payments", signal, rowCount); err != nil {
					t.Errorf("row_count=%d at rate=%d: %v", rowCount, rate, err)
				}
			}
		}
	})
}
