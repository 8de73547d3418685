package shard

import (
	"sync"
	"time"
)

const (
	// groupCommitInterval divides the wall clock, so that the appends of other nodes can share a follower's fsync.
	// With a commit it stays below TCP's delayed acknowledgement of 40 ms, which would add a packet to each request.
	groupCommitInterval = 30 * time.Millisecond
	// minGroupedStreamInterval is the time since a stream's previous batch from which a batch can be delayed.
	minGroupedStreamInterval = 8 * groupCommitInterval

	// Batches are delayed if the previous arrivalPeriod had minArrivalCount of them.
	arrivalPeriod   = 10 * groupCommitInterval
	minArrivalCount = 90
	// closedLoopPause is the time without delays after senders were found to wait for acknowledgements.
	closedLoopPause = 15 * time.Second
)

// groupCommit delays the proposals of periodic senders until the next multiple of groupCommitInterval, so that they
// share messages and fsyncs. It is safe for concurrent use. journal/group-commit.md has the measurements.
//
// A delay would lower the throughput of senders that send when they get an acknowledgement. Their batches arrive at
// the start of an interval, whereas those of periodic senders arrive evenly.
type groupCommit struct {
	mutex                    sync.Mutex
	isActive                 bool
	periodStart, pausedUntil time.Time
	// The batches of the current arrivalPeriod, and those of them in the second half of an interval.
	arrivalCount, lateArrivalCount int
}

// computeDelay counts a batch that arrives at now, and returns the time for which its proposal can wait.
func (g *groupCommit) computeDelay(now time.Time) time.Duration {
	delay := now.Truncate(groupCommitInterval).Add(groupCommitInterval).Sub(now)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if elapsedTime := now.Sub(g.periodStart); elapsedTime >= arrivalPeriod {
		if g.isActive && 4*g.lateArrivalCount < g.arrivalCount {
			g.pausedUntil = now.Add(closedLoopPause)
		}
		g.isActive = g.arrivalCount >= minArrivalCount && elapsedTime < 2*arrivalPeriod && now.After(g.pausedUntil)
		g.periodStart, g.arrivalCount, g.lateArrivalCount = now, 0, 0
	}
	g.arrivalCount++
	if delay <= groupCommitInterval/2 {
		g.lateArrivalCount++
	}
	if !g.isActive {
		return 0
	}
	return delay
}
