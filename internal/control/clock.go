package control

import (
	"slices"
	"time"
)

// maxClockOffset is the largest difference between two nodes' clocks that the delay of a heartbeat can explain.
const maxClockOffset = 5 * time.Second

// computeClockOffset returns how far the sender's clock is ahead of the receiver's, or zero within maxClockOffset.
func computeClockOffset(sentNanos int64, receivedAt time.Time) time.Duration {
	if offset := time.Duration(sentNanos - receivedAt.UnixNano()); offset.Abs() > maxClockOffset {
		return offset
	}
	return 0
}

// computeClusterTimeLocked returns the median wall time, at now, of the nodes that are up, so that a minority of wrong
// clocks, the leader's included, has no effect. Of two middle values it takes the one nearer to referenceNanos.
func (l *leader) computeClusterTimeLocked(now time.Time, referenceNanos int64) int64 {
	times := []int64{now.UnixNano()}
	for id, last := range l.heartbeats {
		age := now.Sub(last.receivedAt)
		if last.wallTime != 0 && age < livenessTimeout && id != l.replica.client.Self().ID {
			times = append(times, now.UnixNano()+int64(computeClockOffset(last.wallTime+int64(age), now)))
		}
	}
	slices.Sort(times)
	lower, upper := times[(len(times)-1)/2], times[len(times)/2]
	if referenceNanos-lower > upper-referenceNanos {
		return upper
	}
	return lower
}

// convertReportTimeLocked returns report.ReportedAt on the cluster's clock, which reads clusterTime at now.
func (l *leader) convertReportTimeLocked(report ShardReport, now time.Time, clusterTime int64) int64 {
	receivedAt := time.Unix(0, clusterTime).Add(-now.Sub(l.heartbeats[report.Leader].receivedAt))
	// A time in the past stays: a delayed report must not vouch for the time of its delay.
	return report.ReportedAt - int64(max(computeClockOffset(report.ReportedAt, receivedAt), 0))
}

// estimateClusterTime returns now, or the time of the newest seal if the two differ by over maxClockOffset.
func (c *Client) estimateClusterTime(now time.Time) int64 {
	if epoch := c.state.GetNewestEpoch(); epoch != nil {
		now = now.Add(computeClockOffset(epoch.SealedAt, now))
	}
	return now.UnixNano()
}
