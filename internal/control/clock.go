package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// Clock returns this node's estimate of the cluster time. It is known once IsRegistered is true.
func (c *catalogAccess) Clock() *model.ClusterClock { return &c.clock }

// minClockStepDuration is the time for which a node's clock must stay behind before that counts as a backward step.
const minClockStepDuration = time.Second

// advance returns the successor of h for a message that arrived at now. A delayed heartbeat, such as one that waited
// through a pause of the leader, looks like a backward step of its sender's clock, but the next ones do not confirm it.
func (h receivedHeartbeat) advance(message *heartbeat, now time.Time) receivedHeartbeat {
	next := receivedHeartbeat{receivedAt: now, wallTime: message.WallTime, disk: message.Disk}
	expectedTime := h.wallTime + int64(now.Sub(h.receivedAt))
	if h.wallTime == 0 || time.Duration(expectedTime-message.WallTime) <= model.MaxClockOffset {
		return next
	}
	next.behindSince = h.behindSince
	if next.behindSince.IsZero() || now.Sub(h.receivedAt) > livenessTimeout {
		next.behindSince = now
	}
	if now.Sub(next.behindSince) < minClockStepDuration {
		next.wallTime = expectedTime
	} else {
		next.behindSince = time.Time{}
	}
	return next
}

// clockSample is the wall clocks of the nodes that are up, at one instant.
type clockSample struct {
	timesNanos   []int64
	pendingCount int // Of the nodes whose first heartbeat the leader still expects.
	downCount    int
}

// selectMedian returns, of the sampled times that can be the median of all members' clocks, the nearest to
// referenceNanos. It prefers the time of more clocks if those are half of all, or if isReferenceOld. isDecided is false
// while the pending clocks could change it.
func (s clockSample) selectMedian(referenceNanos int64, isReferenceOld bool) (timeNanos int64, isDecided bool) {
	times := slices.Sorted(slices.Values(s.timesNanos))
	unknownCount := s.pendingCount + s.downCount
	totalCount := len(times) + unknownCount
	lowerIndex, upperIndex := (totalCount-1)/2-unknownCount, totalCount/2
	getDistance := func(timeNanos int64) time.Duration { return time.Duration(timeNanos - referenceNanos).Abs() }
	getSupport := func(timeNanos int64) int {
		start, _ := slices.BinarySearch(times, timeNanos)
		end, _ := slices.BinarySearch(times, timeNanos+1)
		if isReferenceOld || 2*(end-start) >= totalCount {
			return end - start
		}
		return 0
	}
	timeNanos = slices.MinFunc(times[max(lowerIndex, 0):min(upperIndex+1, len(times))], func(left, right int64) int {
		return cmp.Or(getSupport(right)-getSupport(left), cmp.Compare(getDistance(left), getDistance(right)))
	})
	hasMajority := lowerIndex >= 0 && times[lowerIndex] == times[upperIndex]
	return timeNanos, hasMajority || s.pendingCount == 0
}

func (l *leader) sampleClocksLocked(now time.Time) clockSample {
	client := l.replica.client
	ownNanos := client.readWallClock(now)
	sample := clockSample{timesNanos: []int64{ownNanos}}
	for _, node := range l.replica.state.ListNodes() {
		if node.ID == client.Self().ID {
			continue
		}
		if !l.computeStatus(node, now).Up {
			sample.downCount++
			continue
		}
		last := l.heartbeats[node.ID]
		if last.wallTime == 0 {
			sample.pendingCount++
			continue
		}
		// Clocks that agree count as equal, so that the delays of heartbeats add no jitter.
		timeNanos := last.wallTime + int64(now.Sub(last.receivedAt))
		if index := slices.IndexFunc(sample.timesNanos, func(other int64) bool {
			return time.Duration(timeNanos-other).Abs() <= model.MaxClockOffset
		}); index >= 0 {
			timeNanos = sample.timesNanos[index]
		}
		sample.timesNanos = append(sample.timesNanos, timeNanos)
	}
	return sample
}

// computeClusterTimeLocked returns the median wall time, at now, of the members, so that a minority of wrong
// clocks, the leader's included, has no effect. isDecided is false until enough nodes have sent a heartbeat.
func (l *leader) computeClusterTimeLocked(now time.Time) (timeNanos int64, isDecided bool) {
	sample := l.sampleClocksLocked(now)
	if len(sample.timesNanos) == 1 && len(l.replica.group.Status().Voters) > 1 {
		return 0, false
	}
	referenceNanos := l.replica.client.clock.GetLowerBound()
	isReferenceOld := referenceNanos == 0 // After downtime, a clock that has stopped is nearest to the last seal.
	if epoch := l.replica.state.GetNewestEpoch(); isReferenceOld && epoch != nil {
		referenceNanos = epoch.SealedAt
	}
	return sample.selectMedian(referenceNanos, isReferenceOld)
}

// readWallClock returns the time of the local wall clock at now, in Unix nanoseconds.
func (c *catalogAccess) readWallClock(now time.Time) int64 { return now.Add(c.clockOffset).UnixNano() }
