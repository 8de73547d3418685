package model

import (
	"sync/atomic"
	"time"
)

// MaxClockOffset is the largest difference between two clocks that the delay of a message can explain.
const MaxClockOffset = 5 * time.Second

// clockStepDelay exceeds the time from a step of most wall clocks to the first reading that shows it.
const clockStepDelay = 10 * time.Second

// ClusterClock is a node's estimate of the cluster time, the median of the nodes' wall clocks. It adds monotonic time
// to its last reading. It is safe for concurrent use. A nil ClusterClock trusts the local wall clock.
type ClusterClock struct {
	reading atomic.Pointer[clockReading]
}

type clockReading struct {
	timeNanos  int64
	receivedAt time.Time
	// localFastAt is when the local clock counts as fast, if all readings until then are behind it. Zero if this is not.
	localFastAt time.Time
}

// SetTime stores a reading of the cluster time that was taken before the call.
func (c *ClusterClock) SetTime(timeNanos int64) {
	reading, previous := &clockReading{timeNanos: timeNanos, receivedAt: time.Now()}, c.reading.Load()
	switch {
	case reading.receivedAt.UnixNano()-timeNanos <= int64(MaxClockOffset):
	case previous == nil:
		reading.localFastAt = reading.receivedAt
	case previous.localFastAt.IsZero():
		reading.localFastAt = reading.receivedAt.Add(clockStepDelay)
	default:
		reading.localFastAt = previous.localFastAt
	}
	c.reading.Store(reading)
}

// GetUpperBound returns the later of GetTime and the local wall time, which can have stepped forward with all others.
// It ignores the local clock once readings have shown that this is fast.
func (c *ClusterClock) GetUpperBound() int64 {
	timeNanos := c.GetTime().UnixNano()
	if c != nil {
		reading := c.reading.Load()
		if reading != nil && !reading.localFastAt.IsZero() && !reading.receivedAt.Before(reading.localFastAt) {
			return timeNanos
		}
	}
	return max(timeNanos, time.Now().UnixNano())
}

// IsKnown reports whether GetTime is independent of the local wall clock.
func (c *ClusterClock) IsKnown() bool { return c == nil || c.reading.Load() != nil }

// GetLowerBound returns a cluster time that has passed, in Unix nanoseconds, or zero before the first reading.
func (c *ClusterClock) GetLowerBound() int64 { return c.extrapolateTo(time.Now()) }

func (c *ClusterClock) extrapolateTo(now time.Time) int64 {
	if c == nil || !c.IsKnown() {
		return 0
	}
	reading := c.reading.Load()
	return reading.timeNanos + int64(now.Sub(reading.receivedAt))
}

// GetTime returns the local wall time, or the estimate if the two differ by over MaxClockOffset. The result has no
// monotonic reading.
func (c *ClusterClock) GetTime() time.Time {
	now := time.Now()
	estimate := c.extrapolateTo(now)
	if estimate != 0 && time.Duration(estimate-now.UnixNano()).Abs() > MaxClockOffset {
		return time.Unix(0, estimate)
	}
	return now.Round(0)
}
