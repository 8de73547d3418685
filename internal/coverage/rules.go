package coverage

import (
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// continuousLatenessBound replaces LatenessBound for metrics, and for other origins that have never paused.
	continuousLatenessBound = 15 * time.Minute
	// maxRetryAge is the time for which an OpenTelemetry Collector retries a request before it drops it.
	maxRetryAge = catalog.MaxRetryAge
	// maxPipelineDelay is the age of arriving records above which an origin lags. Tail sampling holds spans for 30 s.
	maxPipelineDelay = 35 * time.Second
	// maxWatermarkAge is the age of a watermark above which its stream lags. An agent holds its watermark back by
	// LatenessBound for an idle application, and stops it for progress.ReorderBound after a restart.
	maxWatermarkAge = LatenessBound + progress.ReorderBound + shard.MaxTimelyDelay
	// LateRecordMemory is the time for which a late record shows that others can be late too.
	LateRecordMemory = time.Hour
)

// classifyDeclaration trusts the watermark, and waits for the stream until it ends. An open stream counts as running.
func (c *epochClock) classifyDeclaration(d *declaration) originStatus {
	watermark, clockLead := d.watermark, c.Reported.getClockLead(d.watermark, d.delivery)
	if clockLead > 0 {
		watermark = c.Reported.getWallTime(d.delivery) - int64(LatenessBound)
	}
	age := c.Reported.getAge(watermark)
	status := originStatus{
		coveredTime: watermark, newestTime: watermark, activeTime: c.Reported.getWallTime(d.delivery),
		state: stateCurrent, isDeclared: true, isDelivering: c.Reported.Tick.Sub(d.delivery) <= shard.MaxTimelyDelay,
		hasLateRecords: c.Reported.isRemembered(d.lateDelivery), clockLead: clockLead, lateTime: d.lateTime,
	}
	switch {
	case d.isClosed && d.endTime == 0, d.endTime != 0 && d.endTime <= watermark && !status.isDelivering:
		status.markClosed()
	case d.isClosed: // An operator has accepted that its last records can be missing.
		status.applyEnd(originEnd{time: d.endTime}, LatenessBound)
	case d.endTime != 0 && (!status.isDelivering || !d.isSuperseded && !status.isLateAt(d.endTime)):
		status.applyEnd(originEnd{time: d.endTime, hasBacklog: status.isLateAt(d.endTime)}, c.Silence[d.signal].Tick.Sub(d.delivery))
	case age <= shard.MaxTimelyDelay:
	case !status.isDelivering:
		status.markOverdue(stateLagging, shard.MaxTimelyDelay)
	case d.isDelayed || age > maxWatermarkAge:
		status.state = stateLagging
	}
	return status
}

func (c clock) isRemembered(lateDelivery progress.Tick) bool {
	return lateDelivery != 0 && c.Tick.Sub(lateDelivery) < LateRecordMemory
}

// classifyFutureOrigin classifies an origin whose newest record hides its progress. Only its deliveries are known, so the
// longest bounds apply.
func (c clock) classifyFutureOrigin(origin *progress.Progress) originStatus {
	quietTime, deliveryTime := c.Tick.Sub(origin.LastDelivery), min(c.getWallTime(origin.LastDelivery), c.Time)
	status := originStatus{
		coveredTime: deliveryTime - int64(LatenessBound), newestTime: deliveryTime - int64(LatenessBound),
		activeTime: deliveryTime, state: stateCurrent, clockLead: c.getClockLead(origin.NewestTime, origin.LastDelivery),
		isIdle: quietTime >= continuousLatenessBound, isDelivering: quietTime <= shard.MaxTimelyDelay,
	}
	if origin.HasClosure() || origin.HasTargetEnded() { // Later deliveries have not cleared these.
		status.applyEnd(originEnd{}, quietTime)
	} else if quietTime >= LatenessBound {
		status.markOverdue(stateUnaccounted, LatenessBound-shard.MaxTimelyDelay)
	}
	return status
}

// isBackfill reports whether all records of origin can have been uploaded at once.
func isBackfill(origin *progress.Progress) bool {
	return origin.LastDelivery.Sub(origin.FirstDelivery) < progress.ReorderBound && !origin.AdvancesInRealTime()
}

// getQuietTime returns the time since the origin was last known to run. A backfill does not show that it still does.
func (c clock) getQuietTime(origin *progress.Progress) time.Duration {
	if origin.LastDelivery == 0 { // Releases before 0.3.0 stored no delivery times.
		return c.getAge(origin.NewestTime)
	}
	quietTime := c.Tick.Sub(origin.LastDelivery)
	if isBackfill(origin) {
		initialAge := time.Duration(origin.GetFirstReceiveTime() - origin.NewestTime)
		return max(quietTime, min(c.getAge(origin.NewestTime), initialAge+c.Tick.Sub(origin.FirstDelivery)))
	}
	return quietTime
}

// getFirstArrivalTime returns the lower of two times, because either can come from a wrong clock.
func (c clock) getFirstArrivalTime(origin *progress.Progress) int64 {
	return min(origin.GetFirstReceiveTime(), c.getWallTime(origin.FirstDelivery))
}

// getSettledTime returns a time before which no request of origin can still be in backoff, or zero. That is the newest
// record time that it had delivered progress.ReorderBound ago.
func (c clock) getSettledTime(origin *progress.Progress) int64 {
	tick := c.Tick - progress.ToTick(progress.ReorderBound)
	knownTick := max(tick, origin.GetOldestKnownTick())
	newestTime := origin.GetNewestTimeBefore(knownTick)
	if newestTime == 0 || origin.FirstDelivery >= tick {
		return 0
	}
	newestTime = min(newestTime, c.getWallTime(knownTick+1)) // It can come from a clock that was ahead.
	if knownTick > c.Tick {                                  // It can have sent a backlog since c stopped.
		newestTime -= int64(maxRetryAge)
	}
	return newestTime - int64(knownTick.Sub(tick))
}

// isRecording reports whether service has only backfills, of which one starts maxRetryAge before its arrival.
// Any other backfill is the backlog of a sender whose first deliveries failed, and whose retries are out of order.
func (c clock) isRecording(service *serviceView) bool {
	hasOldRecord := false
	for _, member := range service.instances {
		for signal := range member.origins {
			origin := &member.origins[signal]
			// getSettledTime can omit the first delivery until then.
			if origin.LastDelivery.Sub(origin.FirstDelivery) > progress.ReorderBound+progress.PeriodDuration {
				return false
			}
			hasOldRecord = hasOldRecord ||
				(!origin.IsZero() && c.getFirstArrivalTime(origin)-origin.GetFirstTime() >= int64(maxRetryAge))
		}
	}
	return hasOldRecord
}

// classifyOrigin classifies an origin without declarations by its own records. isRecording describes its service. The state
// of an overdue one is provisional: stateLagging at first, and stateUnaccounted after LatenessBound.
func (c clock) classifyOrigin(signal model.Signal, origin *progress.Progress, isRecording bool) originStatus {
	if c.getClockLead(origin.NewestTime, origin.LastDelivery) > 0 {
		return c.classifyFutureOrigin(origin)
	}
	quietTime, settledTime, pace := c.getQuietTime(origin), c.getSettledTime(origin), measureCadence(signal, origin)
	status := originStatus{
		newestTime: origin.NewestTime, activeTime: c.Time - int64(quietTime), state: stateCurrent,
		isContinuous: signal == model.Metrics || origin.IsContinuous(origin.NewestTime), isRegular: pace.isRegular,
		isDelivering: quietTime <= maxPipelineDelay || signal == model.Metrics && quietTime <= pace.interval+shard.MaxTimelyDelay,
	}
	isAwaitingRetries := c.setCoveredTime(&status, origin, settledTime, isRecording)
	var arrivalDelay time.Duration
	if !isBackfill(origin) {
		arrivalDelay = time.Duration(c.getWallTime(origin.LastDelivery) - origin.NewestTime)
	}
	if !pace.isRegular { // Otherwise the next record is expected, and nothing after the newest one has been delivered.
		status.dueTime = c.Time - int64(arrivalDelay)
	}
	isDelayed := arrivalDelay > maxPipelineDelay
	switch {
	case isAwaitingRetries:
	case status.isContinuous:
		status.isIdle = quietTime >= continuousLatenessBound
	case quietTime >= LatenessBound:
		status.isIdle = true
	default: // After a stall, the newest records of a continuous origin can arrive first.
		status.isIdle = !isDelayed && !origin.IsContinuous(min(status.coveredTime, origin.NewestTime))
	}
	// A sparse origin needs no other signal of its host while quietTime is within its interval.
	isSparse := status.isIdle && !isDelayed && pace.isSparse
	isWithinInterval := quietTime < pace.interval+LatenessBound
	keepsCadence := isSparse && isWithinInterval && c.hasSettledCadence(origin, settledTime)
	if keepsCadence {
		// c.Time or origin.NewestTime can come from a wrong clock.
		now := min(c.Time, origin.NewestTime+int64(quietTime+maxPipelineDelay))
		status.coveredTime = max(status.coveredTime, now-int64(LatenessBound))
	}
	maxPause := min(pace.maxPause, pace.interval+LatenessBound-shard.MaxTimelyDelay)
	status.lateTime = status.activeTime + int64(maxPause+shard.MaxTimelyDelay)
	if isDelayed {
		status.lateTime -= int64(arrivalDelay)
	}
	switch {
	case origin.HasClosure():
		status.markClosed()
	case origin.HasTargetEnded(): // The marker follows its own samples.
		status.applyEnd(originEnd{}, quietTime)
	case keepsCadence && quietTime >= LatenessBound:
		status.markIdle()
	case !isWithinInterval:
		status.markOverdue(stateUnaccounted, maxPause)
	case quietTime > pace.maxPause+shard.MaxTimelyDelay:
		status.markOverdue(stateLagging, pace.maxPause)
	case isDelayed:
		status.state = stateLagging
	}
	return status
}

// setCoveredTime sets the time that origin covers by its own records, and status.isOrderAssumed. It reports whether the
// origin began with a backlog of which older requests can still be in backoff.
func (c clock) setCoveredTime(
	status *originStatus, origin *progress.Progress, settledTime int64, isRecording bool,
) (isAwaitingRetries bool) {
	backfillTime := c.getFirstArrivalTime(origin) - int64(progress.ReorderBound)
	status.coveredTime = max(min(origin.GetFirstTime(), backfillTime), settledTime)
	isNew := !isRecording && settledTime == 0
	canHaveRefusedRequest := (c.IsStalled || c.IsRefusing) && origin.LastDelivery >= c.Tick
	switch {
	case isNew && origin.GetFirstTime() < backfillTime:
		status.coveredTime -= int64(LatenessBound) // The requests in backoff are the oldest of the backlog.
		return true
	case isNew: // Its first delivery can have overtaken a request too.
		status.coveredTime = min(status.coveredTime, origin.GetFirstTime()-int64(progress.ReorderBound))
	case isRecording && status.coveredTime < backfillTime && !canHaveRefusedRequest:
		status.coveredTime = max(status.coveredTime, min(origin.FindGap(LatenessBound), backfillTime))
		status.isOrderAssumed = true
	}
	return false
}

// hasSettledCadence reports whether the age of settledTime is within the intervals of the records through settledTime.
// Later records do not count, because they can have overtaken the requests of an outage.
func (c clock) hasSettledCadence(origin *progress.Progress, settledTime int64) bool {
	return settledTime == 0 || settledTime == origin.NewestTime ||
		c.getAge(settledTime) < origin.GetLongestIntervalThrough(settledTime)+LatenessBound
}

// cadence is how regularly an origin has sent.
type cadence struct {
	interval  time.Duration // The longest between two of its recent records.
	maxPause  time.Duration // The longest that chance explains, or progress.Unbounded.
	isRegular bool          // Its next record is expected.
	isSparse  bool          // It has no metrics, and pauses are usual for it.
}

func measureCadence(signal model.Signal, origin *progress.Progress) cadence {
	result := cadence{interval: origin.GetLongestInterval(), maxPause: progress.Unbounded, isRegular: origin.IsRegular()}
	// A short pause in dense records, as for a restart, makes no further one likely.
	isDense := result.interval <= time.Minute && origin.GetMaxPauseAtRecentRate() <= result.interval
	result.isSparse = signal != model.Metrics && result.interval > shard.MaxTimelyDelay && !isDense
	switch {
	case signal != model.Metrics && result.isRegular:
		result.maxPause = max(min(origin.GetMaxPause(), origin.GetMaxPauseAtRecentRate()), result.interval)
	case signal != model.Metrics:
		result.maxPause = max(origin.GetMaxPause(), result.interval)
	case time.Duration(origin.NewestTime-origin.GetFirstTime()) > shard.MaxTimelyDelay:
		// The second collection shows the interval. SDKs and scrapers lose single collections.
		result.isRegular, result.maxPause = true, 2*result.interval
	}
	return result
}
