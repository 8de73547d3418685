package coverage

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// ReorderBound is the time for which later requests of a sender can be ahead of an earlier one. It is the longest
	// default backoff of an OpenTelemetry Collector, 45 s, and the timeout of one attempt.
	ReorderBound = 50 * time.Second
	// continuousLatenessBound replaces LatenessBound for metrics, and for other origins that have never paused.
	continuousLatenessBound = 15 * time.Minute
	// maxRetryAge is the time for which an OpenTelemetry Collector retries a request before it drops it.
	maxRetryAge = catalog.MaxRetryAge
	// maxPipelineDelay is the age of arriving records above which an origin lags. Tail sampling holds spans for 30 s.
	maxPipelineDelay = 35 * time.Second
	// maxWatermarkAge is the age of a watermark above which its stream lags. An agent holds its watermark back by
	// LatenessBound for an idle application, and stops it for ReorderBound after a restart.
	maxWatermarkAge = LatenessBound + ReorderBound + shard.MaxTimelyDelay
	// maxTickSkew bounds the difference between the delivery times that two nodes assign at one moment.
	maxTickSkew = 2 * time.Second
	// LateRecordMemory is the time for which a late record shows that others can be late too.
	LateRecordMemory = time.Hour
)

// judgement is the effect of one origin on any window. Times are Unix nanoseconds.
type judgement struct {
	instance    *instance
	coveredTime int64
	newestTime  int64 // Of its records, or its declared watermark.
	// dueTime is the time up to which its records would have arrived, had it sent any.
	dueTime    int64
	state      originState
	isDeclared bool
	isIdle     bool // The absence of records means that it has none, if its host is live.
	isQuiet    bool // It has had no delivery for longer than is timely.
	// isHostActive means that the host of a silent origin still delivers, so that the origin has not stopped with it.
	isHostActive bool
	isReplaced   bool // It has ended only because its instance has a successor.
	// isOrderAssumed means that coveredTime holds only if its backfill was sent in order.
	isOrderAssumed bool
	hasLateRecords bool // See Assumptions.HasLateRecords.
}

type originState uint8

// The states, in the order of the listing.
const (
	stateLagging originState = iota
	stateSilent
	stateEnding // There is evidence that it has ended, but its last records can still arrive.
	stateCurrent
	stateIdle
	stateRetired
	stateUnlisted // Its instance has not sent this signal yet, or a declaring source has taken the origin over.
)

// getDeliveredTime returns the time before which the absence of a record of the origin is evidence.
func (j *judgement) getDeliveredTime() int64 {
	switch j.state {
	case stateCurrent:
		return max(j.newestTime, j.coveredTime, j.dueTime)
	case stateLagging, stateSilent, stateEnding:
		return max(j.newestTime, j.coveredTime)
	case stateUnlisted:
		if j.isDeclared {
			return j.coveredTime
		}
	}
	return math.MaxInt64
}

func (j *judgement) isOpen() bool { return j.state != stateRetired && j.state != stateEnding }

func (j *judgement) retire() {
	j.state, j.coveredTime, j.isOrderAssumed = stateRetired, math.MaxInt64, false
}

// end records evidence that the origin has ended. It is retired once it has been quiet for LatenessBound.
func (j *judgement) end(quietTime time.Duration) {
	if quietTime >= LatenessBound {
		j.retire()
	} else if j.state != stateRetired {
		j.state = stateEnding
	}
}

// judgeDeclaration trusts the watermark, and waits for the stream until it ends.
func (c *epochClock) judgeDeclaration(d *declaration) judgement {
	watermark := d.watermark
	if c.Reported.isAfterDelivery(watermark, d.delivery) {
		watermark = c.Reported.getWallTime(d.delivery) - int64(LatenessBound)
	}
	quietTime, age := c.Reported.Tick.Sub(d.delivery), c.Reported.getAge(watermark)
	j := judgement{
		coveredTime: watermark, newestTime: watermark,
		state: stateCurrent, isDeclared: true, isQuiet: quietTime > shard.MaxTimelyDelay,
		hasLateRecords: c.Reported.isRemembered(d.lateDelivery),
	}
	switch {
	case d.isClosed:
		j.retire()
	case d.isSuperseded && j.isQuiet:
		j.end(c.Silence[d.signal].Tick.Sub(d.delivery))
	case age <= shard.MaxTimelyDelay:
	case quietTime >= LatenessBound:
		j.state = stateSilent
	case j.isQuiet || d.isDelayed || age > maxWatermarkAge:
		j.state = stateLagging
	}
	return j
}

func (c clock) isRemembered(lateDelivery progress.Tick) bool {
	return lateDelivery != 0 && c.Tick.Sub(lateDelivery) < LateRecordMemory
}

// judgeFutureOrigin judges an origin whose newest record hides its progress. Only its deliveries are known, so the
// longest bounds apply.
func (c clock) judgeFutureOrigin(origin *progress.Progress) judgement {
	quietTime, deliveryTime := c.Tick.Sub(origin.LastDelivery), min(c.getWallTime(origin.LastDelivery), c.Time)
	j := judgement{
		coveredTime: deliveryTime - int64(LatenessBound), newestTime: deliveryTime - int64(LatenessBound),
		state: stateCurrent, isIdle: quietTime >= continuousLatenessBound, isQuiet: quietTime > shard.MaxTimelyDelay,
	}
	if origin.HasClosure() || origin.HaveAllSeriesEnded() { // Later deliveries have not cleared these.
		j.end(quietTime)
	} else if quietTime >= LatenessBound {
		j.state = stateSilent
	}
	return j
}

// isBackfill reports whether all records of origin can have been uploaded at once.
func isBackfill(origin *progress.Progress) bool {
	return origin.LastDelivery.Sub(origin.FirstDelivery) < ReorderBound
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
// record time that it had delivered ReorderBound ago.
func (c clock) getSettledTime(origin *progress.Progress) int64 {
	tick := c.Tick - progress.ToTick(ReorderBound)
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
			if origin.LastDelivery.Sub(origin.FirstDelivery) > ReorderBound+progress.PeriodDuration {
				return false
			}
			hasOldRecord = hasOldRecord ||
				(!origin.IsZero() && c.getFirstArrivalTime(origin)-origin.GetFirstTime() >= int64(maxRetryAge))
		}
	}
	return hasOldRecord
}

// judgeOrigin judges an origin without declarations by its own records. isRecording describes its service.
func (c clock) judgeOrigin(signal model.Signal, origin *progress.Progress, isRecording bool) judgement {
	if c.isAfterDelivery(origin.NewestTime, origin.LastDelivery) {
		return c.judgeFutureOrigin(origin)
	}
	backfillTime := c.getFirstArrivalTime(origin) - int64(ReorderBound)
	j := judgement{
		coveredTime: min(origin.GetFirstTime(), backfillTime), newestTime: origin.NewestTime, state: stateCurrent,
	}
	settledTime := c.getSettledTime(origin)
	j.coveredTime = max(j.coveredTime, settledTime)
	isAwaitingRetries := !isRecording && settledTime == 0 && origin.GetFirstTime() < backfillTime
	switch {
	case isAwaitingRetries:
		j.coveredTime -= int64(LatenessBound) // The requests in backoff are the oldest of the backlog.
	case !isRecording && settledTime == 0: // Its first delivery can have overtaken a request too.
		j.coveredTime = min(j.coveredTime, origin.GetFirstTime()-int64(ReorderBound))
	case isRecording && j.coveredTime < backfillTime && (!c.IsStalled && !c.IsRefusing || origin.LastDelivery < c.Tick):
		j.coveredTime = max(j.coveredTime, min(origin.FindGap(LatenessBound), backfillTime))
		j.isOrderAssumed = true
	}
	quietTime, interval := c.getQuietTime(origin), origin.GetLongestInterval()
	maxPause, isRegular := progress.Unbounded, origin.IsRegular()
	if signal != model.Metrics {
		maxPause = max(origin.GetMaxPause(), interval)
	} else if time.Duration(origin.NewestTime-origin.GetFirstTime()) > shard.MaxTimelyDelay {
		// The second collection shows the interval. SDKs and scrapers lose single collections.
		isRegular, maxPause = true, 2*interval
	}
	var arrivalDelay time.Duration
	if !isBackfill(origin) {
		arrivalDelay = time.Duration(c.getWallTime(origin.LastDelivery) - origin.NewestTime)
	}
	if !isRegular { // Otherwise the next record is expected, and nothing after the newest one has been delivered.
		j.dueTime = c.Time - int64(arrivalDelay)
	}
	isDelayed := arrivalDelay > maxPipelineDelay
	j.isQuiet = quietTime > shard.MaxTimelyDelay
	switch {
	case isAwaitingRetries:
	case signal == model.Metrics || origin.IsContinuous(origin.NewestTime):
		j.isIdle = quietTime >= continuousLatenessBound
	case quietTime >= LatenessBound:
		j.isIdle = true
	default: // After a stall, the newest records of a continuous origin can arrive first.
		j.isIdle = !isDelayed && !origin.IsContinuous(min(j.coveredTime, origin.NewestTime))
	}
	if signal != model.Metrics && isRegular {
		maxPause = min(maxPause, max(origin.GetMaxPauseAtRecentRate(), interval))
	}
	// A sparse origin needs no other signal of its host while it keeps its own cadence. Its unsettled records are no
	// evidence of that, because they can have overtaken the requests of an outage.
	isSparse := signal != model.Metrics && j.isIdle && !isDelayed &&
		quietTime < interval+LatenessBound && interval > shard.MaxTimelyDelay &&
		(settledTime == 0 || settledTime == origin.NewestTime ||
			c.getAge(settledTime) < origin.GetLongestIntervalThrough(settledTime)+LatenessBound)
	if isSparse {
		// c.Time or origin.NewestTime can come from a wrong clock.
		now := min(c.Time, origin.NewestTime+int64(quietTime+maxPipelineDelay))
		j.coveredTime = max(j.coveredTime, now-int64(LatenessBound))
	}
	switch {
	case origin.HasClosure():
		j.retire()
	case origin.HaveAllSeriesEnded():
		j.end(quietTime)
	case isSparse && quietTime >= LatenessBound:
		j.state = stateIdle
	case quietTime >= interval+LatenessBound:
		j.state = stateSilent
	case isDelayed, quietTime > maxPause+shard.MaxTimelyDelay:
		j.state = stateLagging
	}
	return j
}
