package agent

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/progress"
)

const (
	// watermarkHold is how long the watermark stands still after a restart, a stall or a refusal, during which applications
	// resend older records.
	watermarkHold = progress.ReorderBound
	// maxReconnectDelay is the longest default delay between the connection attempts of a gRPC client: 120 s and 20% jitter.
	maxReconnectDelay = 144 * time.Second
	// maxStallDuration is the longest stall of the agent that does not count as a restart.
	maxStallDuration = 20 * time.Second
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

// processList has the processes that have sent any signal within processRetention. It is safe for concurrent use.
type processList struct {
	mutex      sync.Mutex
	receivedAt map[string]time.Time
}

func newProcessList() *processList { return &processList{receivedAt: map[string]time.Time{}} }

func (l *processList) addProcess(key string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.receivedAt[key] = time.Now()
}

func (l *processList) countProcesses() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(l.receivedAt, func(_ string, at time.Time) bool { return now.Sub(at) > processRetention })
	return len(l.receivedAt)
}

type processProgress struct {
	newestTime int64 // Of its last request.
	receivedAt time.Time
}

// watermarkTracker derives the watermark of one signal from what the host's processes have sent. The store trusts a
// watermark for ever, so none is derived from this host's clock alone, and none outlives the agent process.
type watermarkTracker struct {
	delay        time.Duration
	clock        *storeClock
	startedAt    time.Time
	holdUntil    time.Time
	runningAt    time.Time                  // The last call of observeRunning, or zero.
	processes    map[string]processProgress // Those that have sent this signal within progress.LatenessBound.
	allProcesses *processList               // Shared by the signals, because a process can first send one at any time.
	watermark    int64
}

func newWatermarkTracker(delay time.Duration, allProcesses *processList) *watermarkTracker {
	return &watermarkTracker{
		delay: delay, clock: &storeClock{}, startedAt: time.Now(), processes: map[string]processProgress{},
		allProcesses: allProcesses,
	}
}

func (w *watermarkTracker) holdWatermark() { w.holdAfterDowntime(0) }

// holdAfterDowntime also awaits the gRPC clients that could not connect for downtime. Their delay grows by a factor of
// 1.6, so it stays below the time for which they have failed. A clock that was set back gives a negative downtime.
func (w *watermarkTracker) holdAfterDowntime(downtime time.Duration) {
	if deadline := time.Now().Add(watermarkHold + min(downtime.Abs(), maxReconnectDelay)); deadline.After(w.holdUntil) {
		w.holdUntil = deadline
	}
}

// observeRunning records that the agent can accept requests. Once called, it must be repeated within maxStallDuration.
func (w *watermarkTracker) observeRunning() {
	w.holdAfterStall()
	w.runningAt = time.Now()
}

// holdAfterStall keeps the time in which the agent could not accept requests from counting as the silence of its processes.
func (w *watermarkTracker) holdAfterStall() {
	if !w.runningAt.IsZero() && time.Since(w.runningAt) > maxStallDuration {
		w.holdWatermark()
	}
}

// observeRequest takes the result of collectProcessTimes for a request that is in the spool.
func (w *watermarkTracker) observeRequest(newestTimes map[string]int64) {
	for key, newestTime := range newestTimes {
		w.processes[key] = processProgress{newestTime, time.Now()}
		w.allProcesses.addProcess(key)
	}
}

// advanceWatermark returns the watermark in Unix nanoseconds, or 0 if none is known.
func (w *watermarkTracker) advanceWatermark() int64 {
	now := time.Now()
	w.holdAfterStall()
	storeTime, isKnown := w.clock.estimateTime()
	// storeTime comes from the Date header, which is rounded down by up to 1 s.
	clockTime := min(now.UnixNano(), storeTime+int64(time.Second))
	candidate := clockTime - int64(w.delay)
	for key, process := range w.processes {
		if idleTime := now.Sub(process.receivedAt); idleTime > progress.LatenessBound {
			delete(w.processes, key)
		} else { // Its next record can be up to LatenessBound later than its last one was.
			delay := min(w.delay, max(w.delay, progress.LatenessBound)-idleTime)
			candidate = min(candidate, process.newestTime-int64(delay))
		}
	}
	hasIdleProcess := len(w.processes) < max(w.allProcesses.countProcesses(), 1)
	if hasIdleProcess || now.Sub(w.startedAt) < progress.LatenessBound {
		candidate = min(candidate, clockTime-int64(progress.LatenessBound))
	}
	if isKnown && !now.Before(w.holdUntil) {
		w.watermark = max(w.watermark, candidate)
	}
	return w.watermark
}
