package coverage

import (
	"cmp"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/shard"
)

// originEnd is a statement, other than its closing batch, that the instance of an origin no longer runs: a lifecycle
// fact, a staleness marker, a newer session or a retirement.
type originEnd struct {
	time int64 // By which it had ended. It is needed only for a stream with watermarks, or with hasBacklog.
	// hasBacklog means that the instance was late while it still ran, so that it can have left undelivered records.
	hasBacklog bool
	// dueTime, if not zero, is LatenessBound ago. The instance has run after it, so records of its last pause can still arrive.
	dueTime int64
}

// applyEnd decides what an end proves about the time since the origin's last progress. After a backlog, that time stays
// unaccounted until its records arrive. Otherwise it is estimated to have none once quietTime reaches LatenessBound.
func (s *originStatus) applyEnd(end originEnd, quietTime time.Duration) {
	s.state, s.endTime = stateEnded, end.time
	switch {
	case end.hasBacklog:
		s.state = stateUnaccounted
	case quietTime < LatenessBound:
	case end.dueTime != 0:
		s.coveredTime = max(s.coveredTime, end.dueTime)
	default:
		s.markClosed()
	}
}

func (s *originStatus) isLateAt(timeNanos int64) bool {
	return s.lateTime != 0 && timeNanos > s.lateTime
}

// getLateTime returns originStatus.lateTime for a stream with declared watermarks. See classifyDeclaration.
func getLateTime(stream *shard.Stream) int64 {
	progressTime := max(stream.Watermark, stream.NewestRecordTime)                                // Its batches arrive in order.
	if !stream.IsDelayed && !stream.IsWatermarkDelayed && stream.Watermark >= stream.ResumeTime { // Its sender can hold the watermark back.
		heldTime := stream.Watermark + int64(maxWatermarkAge-shard.MaxTimelyDelay)
		if stream.Watermark == 0 {
			heldTime = math.MaxInt64
		}
		progressTime = max(progressTime, min(stream.ReceiveTime, heldTime))
	}
	return progressTime + int64(shard.MaxTimelyDelay)
}

// findEndTime returns the earliest time by which stream is known to have ended: its EndTime, or the start of a later
// session. The last batch of stream stands for an unknown start. The result is zero after a closing batch, and if
// stream has run on beside all later sessions.
func (s source) findEndTime(stream *shard.Stream) int64 {
	if stream.IsClosed {
		return stream.EndTime
	}
	endTime := cmp.Or(stream.EndTime, math.MaxInt64)
	for _, other := range s {
		// A restore gives all sessions but the newest one FirstIndex.
		isRestoredSuccessor := other.FirstIndex == stream.FirstIndex && other.Key.Signal == stream.Key.Signal &&
			other.StartTime > stream.StartTime && !stream.IsAnonymous
		if other.Supersedes(stream) || isRestoredSuccessor {
			// Both clocks must agree, because a backlog arrives after that start, and a sender's clock can be ahead.
			if other.StartTime != 0 && stream.ReceiveTime > other.StartTime+int64(shard.MaxTimelyDelay) &&
				max(stream.Watermark, stream.NewestRecordTime) > other.StartTime+int64(shard.MaxTimelyDelay) {
				continue
			}
			startTime := cmp.Or(other.StartTime, stream.ReceiveTime)
			for _, service := range other.Services { // It can replay the backlog. A far older record does not show that.
				if service.FirstTime >= stream.Watermark-int64(LatenessBound) {
					startTime = min(startTime, service.FirstTime)
				}
			}
			endTime = min(endTime, max(startTime, stream.Watermark+int64(shard.MaxTimelyDelay)))
		}
	}
	if endTime == math.MaxInt64 {
		return 0
	}
	return endTime
}

// applySuccessors returns d, which is open again if it has outlasted all later sessions, in its deliveries and in its
// watermark. Sessions are ordered by their first delivery, which can be the late last batch of a former process.
func (d declaration) applySuccessors(sessions []declaration) declaration {
	hasSuccessor := false
	for index := len(sessions) - 1; index >= 0 && d.isSuperseded && !d.hasEndFact; index-- {
		if other := &sessions[index]; other.signal == d.signal && other.firstIndex > d.firstIndex {
			if other.delivery >= d.delivery || other.watermark >= d.watermark {
				return d
			}
			hasSuccessor = true
		}
	}
	if hasSuccessor {
		d.isSuperseded, d.endTime = false, 0
	}
	return d
}

// findEnd returns the time by which a fact or a staleness marker has ended the instance, or zero, and the time until
// which it is known to have run.
func (i *instanceStatus) findEnd() (endTime, ranThrough int64) {
	if markerTime := i.facts.targetEndTime; markerTime != 0 && i.newestTime <= markerTime+int64(shard.MaxTimelyDelay) {
		return markerTime, 0 // The marker follows the samples of its own sender.
	}
	if i.host.hasEndedInstance(i) {
		endTime, ranThrough = i.host.staleTime, i.host.scrapeTime
	}
	if i.hasEndFact() {
		return i.facts.endTime, max(i.facts.ranThrough, min(ranThrough, i.facts.endTime))
	}
	return endTime, ranThrough
}

// applyEnd ends the origins of the instance that have no declarations. If any has a backlog, all can have one.
func (i *instanceStatus) applyEnd(c *epochClock, endTime, ranThrough int64) {
	end := originEnd{time: endTime}
	for _, status := range i.listOpenOrigins() {
		// An origin that pauses is idle, and not late, while its host goes on.
		isIdle := status.isIdle && !status.isContinuous &&
			max(i.host.newestTime, i.host.scrapeTime) > status.activeTime+int64(shard.MaxTimelyDelay)
		end.hasBacklog = end.hasBacklog || i.hasStoppedEarly(status) || !isIdle && status.isLateAt(ranThrough)
	}
	if end.hasBacklog {
		i.markUnaccounted()
	}
	for signal, status := range i.statuses {
		if end.dueTime = c.Silence[signal].Time - int64(LatenessBound); ranThrough <= end.dueTime {
			end.dueTime = 0
		}
		if status != nil && (status.isOpen() || !end.hasBacklog && !status.isFinal()) {
			status.applyEnd(end, i.quietTime)
		}
	}
}
