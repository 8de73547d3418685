package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/coverage"
)

const (
	// watermarkHold is how long the watermark stands still after a restart or a refusal, during which applications
	// resend older records. It is the default maximum backoff of OpenTelemetry exporters.
	watermarkHold = 30 * time.Second
	// processRetention is the idle time after which a process no longer holds the watermark back.
	processRetention = time.Hour
)

// storeClock follows the time of the cluster, from the Date header of acknowledgements and the monotonic clock.
type storeClock struct {
	mutex                 sync.Mutex
	storeTime, observedAt time.Time
	latestStoreTime       time.Time // At observedAt, by the node whose clock has been furthest ahead.
}

func (c *storeClock) observeTime(storeTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !storeTime.IsZero() {
		c.latestStoreTime = c.latestStoreTime.Add(time.Since(c.observedAt))
		if c.observedAt.IsZero() || storeTime.After(c.latestStoreTime) {
			c.latestStoreTime = storeTime
		}
		c.storeTime, c.observedAt = storeTime, time.Now()
	}
}

// estimateTime returns Unix nanoseconds. isKnown is false before the first acknowledgement.
func (c *storeClock) estimateTime() (timeNanos int64, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.storeTime.Add(time.Since(c.observedAt)).UnixNano(), !c.storeTime.IsZero()
}

// getMaxRecordTime returns the newest record time that the store accepts. Before the first acknowledgement, it uses
// this host's clock. A node whose clock is behind both this host's and an earlier response does not lower it.
func (c *storeClock) getMaxRecordTime() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.storeTime.IsZero() {
		return time.Now().Add(maxClockSkew).UnixNano()
	}
	elapsedTime := time.Since(c.observedAt)
	confirmedHostTime := min(time.Now().UnixNano(), c.latestStoreTime.Add(elapsedTime).UnixNano())
	return max(c.storeTime.Add(elapsedTime).UnixNano(), confirmedHostTime) + int64(maxClockSkew)
}

// collectProcessTimes returns the newest record time of each service and process.
func collectProcessTimes(records *block.Records) map[string]int64 {
	newestTimes := map[string]int64{}
	for rows := range records.OriginRows() {
		origin := block.ParseOrigin(rows.Origin)
		identity := block.ParseIdentity(origin.Resource)
		key := origin.Service + "\x00" + string(identity.AppendProcess(nil))
		newestTimes[key] = max(newestTimes[key], slices.Max(rows.Times))
	}
	return newestTimes
}

type processProgress struct {
	newestTime int64 // Of its last request.
	receivedAt time.Time
}

// watermarkTracker derives the watermark of one signal from what the host's processes have sent. The store trusts a
// watermark for ever, so none is derived from this host's clock alone, and none outlives the agent process.
type watermarkTracker struct {
	delay     time.Duration
	clock     *storeClock
	startedAt time.Time
	holdUntil time.Time
	processes map[string]processProgress
	watermark int64
}

func newWatermarkTracker(delay time.Duration, clock *storeClock) *watermarkTracker {
	return &watermarkTracker{delay: delay, clock: clock, startedAt: time.Now(), processes: map[string]processProgress{}}
}

func (w *watermarkTracker) holdWatermark() { w.holdUntil = time.Now().Add(watermarkHold) }

// observeRequest takes the result of collectProcessTimes for a request that is in the spool.
func (w *watermarkTracker) observeRequest(newestTimes map[string]int64) {
	for key, newestTime := range newestTimes {
		w.processes[key] = processProgress{newestTime, time.Now()}
	}
}

// advanceWatermark returns the watermark in Unix nanoseconds, or 0 if none is known.
func (w *watermarkTracker) advanceWatermark() int64 {
	now := time.Now()
	storeTime, isKnown := w.clock.estimateTime()
	// storeTime comes from the Date header, which is rounded down by up to 1 s.
	clockTime := min(now.UnixNano(), storeTime+int64(time.Second))
	candidate, hasIdleProcess := clockTime-int64(w.delay), false
	for key, process := range w.processes {
		switch idleTime := now.Sub(process.receivedAt); {
		case idleTime > processRetention:
			delete(w.processes, key)
		case idleTime > coverage.LatenessBound:
			hasIdleProcess = true
		default:
			candidate = min(candidate, process.newestTime-int64(w.delay))
		}
	}
	if hasIdleProcess || len(w.processes) == 0 || now.Sub(w.startedAt) < coverage.LatenessBound {
		candidate = min(candidate, clockTime-int64(coverage.LatenessBound))
	}
	if isKnown && !now.Before(w.holdUntil) {
		w.watermark = max(w.watermark, candidate)
	}
	return w.watermark
}
