package ingest

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	normalBatchBytes       = 100_000
	normalBatchesPerSecond = 50
	normalLatency          = 2 * time.Millisecond
)

// simulatedShard has a commit latency that triples while more than capacityFactor times the normal rate is admitted.
type simulatedShard struct {
	burstLimiter
	t              *testing.T
	isShared       bool
	capacityFactor float64
	admittedFactor float64       // Smoothed.
	extraLatency   time.Duration // Above capacityFactor.

	isQuietTenantUnaffected bool
}

// sendLoad sends the normal rate of a quiet tenant and factor times that of another, and returns the factor admitted.
func (s *simulatedShard) sendLoad(seconds, factor int) float64 {
	totalCount := 0
	s.delays = cmp.Or(s.delays, new(delayedTenants))
	for range seconds * normalBatchesPerSecond {
		commit := commitSample{sizeBytes: normalBatchBytes, latency: normalLatency, term: 1, isShared: s.isShared}
		if s.admittedFactor > s.capacityFactor {
			commit.latency = 3*commit.latency + s.extraLatency
		}
		if err := s.check("quiet"); err != nil {
			s.t.Fatalf("the quiet tenant got error=%v", err)
		}
		quietCommit := commit
		if s.isQuietTenantUnaffected {
			quietCommit.latency = normalLatency
		}
		s.observeCommit("quiet", quietCommit)
		admittedCount := 0
		for range factor {
			if err := s.check("bursting"); err == nil {
				s.observeCommit("bursting", commit)
				admittedCount++
			} else if getCode(err) != model.CodeRateLimited {
				s.t.Fatalf("the bursting tenant got error=%v", err)
			}
		}
		totalCount += admittedCount
		s.admittedFactor += (float64(admittedCount) - s.admittedFactor) / 4
		time.Sleep(time.Second / normalBatchesPerSecond)
	}
	return float64(totalCount) / float64(seconds*normalBatchesPerSecond)
}

func TestBurstLimiter(t *testing.T) {
	testCases := []struct {
		name                     string
		factor                   int
		capacityFactor           float64
		isShared                 bool
		minExpected, maxExpected float64
	}{
		{"burst without contention", 20, 30, true, 20, 20},
		{"burst of the only tenant", 20, 0, false, 20, 20},
		{"steady load with contention", 1, 0, true, 1, 1},
		{"burst with constant contention", 20, 0, true, 2, 3.5},
		{"burst above the capacity", 20, 8, true, 4, 8},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shard := &simulatedShard{t: t, isShared: testCase.isShared, capacityFactor: 30}
				shard.sendLoad(10, 1)
				shard.capacityFactor = testCase.capacityFactor
				if actual := shard.sendLoad(20, testCase.factor); actual < testCase.minExpected ||
					actual > testCase.maxExpected {
					t.Errorf("admitted_factor=%.1f, expected %.1f to %.1f",
						actual, testCase.minExpected, testCase.maxExpected)
				}
				shard.sendLoad(6*60, testCase.factor)
				if actual := shard.sendLoad(10, testCase.factor); actual != float64(testCase.factor) {
					t.Errorf("after 6 minutes, admitted_factor=%.1f, expected all of %d", actual, testCase.factor)
				}
			})
		})
	}
}

func TestBurstLimitAdmitsABatchOfAnySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &simulatedShard{t: t, isShared: true, capacityFactor: 2}
		shard.sendLoad(10, 1)
		shard.sendLoad(2, 20)
		shard.observeCommit("bursting", commitSample{
			sizeBytes: 100 << 20, latency: time.Second, term: 1, isShared: true,
		})
		refusal := shard.check("bursting")
		if getCode(refusal) != model.CodeRateLimited {
			t.Fatalf("check after a large batch returned error=%v, expected code=%s", refusal, model.CodeRateLimited)
		}
		time.Sleep(model.AsError(refusal).RetryAfter + time.Millisecond)
		if err := shard.check("bursting"); err != nil {
			t.Errorf("check after retry_after returned error=%v", err)
		}
	})
}

func TestNextLeaderLimitsABurstFromItsFirstBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &simulatedShard{t: t, isShared: true, capacityFactor: 8}
		leader.sendLoad(20, 1)
		successor := &simulatedShard{t: t, isShared: true, capacityFactor: 8}
		var history loadHistory
		if err := wire.Unmarshal(wire.Marshal(leader.takeHistory(0)), &history); err != nil {
			t.Fatal(err)
		}
		successor.addHistory(&history)
		if actual := successor.sendLoad(20, 20); actual < 2 || actual > 8 {
			t.Errorf("admitted_factor=%.1f, expected 2 to 8", actual)
		}
	})
}

func TestLastingBurstStaysLimitedWhileItDelaysOtherTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &simulatedShard{t: t, isShared: true, capacityFactor: 8, extraLatency: 2 * maxLastingDelay}
		shard.sendLoad(10, 1)
		shard.sendLoad(10*60, 20)
		if actual := shard.sendLoad(60, 20); actual < 2 || actual > 8 {
			t.Errorf("after 10 minutes, admitted_factor=%.1f, expected 2 to 8", actual)
		}
	})
}

func TestBurstThatDelaysOnlyItselfIsNotLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &simulatedShard{t: t, isShared: true, capacityFactor: 2, extraLatency: time.Second,
			isQuietTenantUnaffected: true}
		shard.sendLoad(10, 1)
		if actual := shard.sendLoad(20, 20); actual != 20 {
			t.Errorf("admitted_factor=%.1f, expected 20", actual)
		}
	})
}

func TestCatchUpExceedsTheRateBeforeTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &simulatedShard{t: t, isShared: true, capacityFactor: 2, extraLatency: 2 * maxLastingDelay}
		shard.sendLoad(60, 1)
		shard.sendLoad(5*60, 0)
		shard.capacityFactor = 0
		if actual := shard.sendLoad(60, 3); actual < 1.8 {
			t.Errorf("admitted_factor=%.1f, expected at least 1.8", actual)
		}
	})
}

func TestLimitIsAtLeastTheFairShareOfWhatTheShardHasStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &simulatedShard{t: t, isShared: true, capacityFactor: 30, extraLatency: 2 * maxLastingDelay}
		shard.sendLoad(60, 1)
		shard.sendLoad(5, 20)
		shard.capacityFactor = 0
		if actual := shard.sendLoad(60, 20); actual < 10 || actual > 11.5 {
			t.Errorf("admitted_factor=%.1f, expected half of 21", actual)
		}
	})
}
