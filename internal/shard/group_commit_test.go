package shard

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestGroupCommitDelaysOnlyFrequentArrivals(t *testing.T) {
	for _, testCase := range []struct {
		name                   string
		meanGap                time.Duration
		minDelayed, maxDelayed int
	}{
		{"1,000 batches per second", time.Millisecond, 19500, 20000},
		{"100 batches per second", 10 * time.Millisecond, 0, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var group groupCommit
			random, now, delayedCount := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0), 0
			for range 20000 {
				now = now.Add(time.Duration(random.ExpFloat64() * float64(testCase.meanGap)))
				delay := group.computeDelay(now)
				if delay == 0 {
					continue
				}
				delayedCount++
				if delay > groupCommitInterval || now.Add(delay).UnixNano()%int64(groupCommitInterval) != 0 {
					t.Fatalf("delay=%s at time=%s does not end with the current interval", delay, now)
				}
			}
			if delayedCount < testCase.minDelayed || delayedCount > testCase.maxDelayed {
				t.Errorf("delayed_count=%d, expected %d to %d", delayedCount, testCase.minDelayed, testCase.maxDelayed)
			}
		})
	}
}

func TestGroupCommitKeepsTheThroughputOfAClosedLoop(t *testing.T) {
	const commitLatency, roundCount = 2 * time.Millisecond, 50000
	for _, senderCount := range []int{1, 8, 64} {
		var group groupCommit
		start := time.Unix(1e9, 0)
		now := start
		for range roundCount {
			var delay time.Duration
			for range senderCount {
				delay = max(delay, group.computeDelay(now))
			}
			now = now.Add(delay + commitLatency)
		}
		if elapsedTime, limit := now.Sub(start), roundCount*commitLatency*103/100; elapsedTime > limit {
			t.Errorf("sender_count=%d took elapsed=%s, expected at most %s", senderCount, elapsedTime, limit)
		}
	}
}
