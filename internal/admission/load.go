package admission

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// loadAveragingTime spans the flushes of several shards.
	loadAveragingTime = 8 * time.Second
	// A node has a backlog while minBacklogCount investigations wait for a slot, averaged over backlogAveragingTime.
	minBacklogCount, backlogAveragingTime = 2.5, 2 * time.Second
	// maxBusyWithRoom leaves the processor time for one more of about four shards. Up to 0.87, four-core machines had
	// half of the SchedulerDelay that makes a node behind.
	maxBusyWithRoom      = 0.8
	caughtUpPollInterval = 100 * time.Millisecond
	// MaxSenderLag bounds Load.SenderLag, and the effect of a sender with a wrong clock.
	MaxSenderLag = 5 * time.Minute
)

// Cause is why a node is behind. The values are sent between nodes.
type Cause uint8

// The causes. A lack of processor time also shows as the later ones.
const (
	NotBehind      Cause = iota
	SchedulerDelay       // Runnable goroutines wait, for the process's own work or for what the host withholds.
	IngestDelay          // Batches wait for a CPU slot.
	SyncDelay            // The log's fsyncs are slow.
	FullMemtables
	causeCount
)

var causeNames = [causeCount]string{"none", "scheduler_delay", "ingest_delay", "sync_delay", "full_memtables"}

func (c Cause) String() string {
	if c >= causeCount {
		return "unknown"
	}
	return causeNames[c]
}

// Load is the one measure of how busy a node is. Its zero value is that of an idle node. It is sent between nodes.
type Load struct {
	// The keys 1 and 2 are in the heartbeats of 0.6.0.

	// WaitingCount is the recent number of investigations that wait for a slot.
	WaitingCount float64 `cbor:"3,keyasint,omitempty"`
	Cause        Cause   `cbor:"4,keyasint,omitempty"`
	// WasBehind is true while the node is behind, and for recoveryDuration afterwards.
	WasBehind bool `cbor:"5,keyasint,omitempty"`
	// Busy is the recent share of the processors that ran anything but background work, from 0 to 1. It counts wall time,
	// so it also rises if the processors are slow, or shared with other processes or virtual machines.
	Busy float64 `cbor:"6,keyasint,omitempty"`
	// WakeupDelay is the recent measurement of the Cause SchedulerDelay. A request waits that long after each call.
	WakeupDelay time.Duration `cbor:"7,keyasint,omitempty"`
	// SenderLag is the recent mean of RecordSenderLag. Unlike the other fields, it still differs between saturated nodes.
	// Senders that are late for their own reasons raise it on all nodes.
	SenderLag time.Duration `cbor:"8,keyasint,omitempty"`
}

// IsBehind reports whether the node does not keep up with its writes. It then takes no work that can wait or move.
func (l Load) IsBehind() bool { return l.Cause != NotBehind }

// HasRoom reports whether the node can take another leadership.
func (l Load) HasRoom() bool { return !l.IsBehind() && !l.WasBehind && l.Busy < maxBusyWithRoom }

// HasBacklog reports whether investigations delay each other on the node.
func (l Load) HasBacklog() bool { return l.WaitingCount >= minBacklogCount }

// movingAverage is an exponential moving average.
type movingAverage struct {
	updatedAt time.Duration
	value     float64
}

// addSample applies sample to the time since the last one, and returns the average.
func (a *movingAverage) addSample(now, averagingTime time.Duration, sample float64) float64 {
	if now > a.updatedAt {
		a.value += (sample - a.value) * -math.Expm1(-(now-a.updatedAt).Seconds()/averagingTime.Seconds())
		a.updatedAt = now
	}
	return a.value
}

// GetLoad returns the Load of the node of ctx.
func GetLoad(ctx context.Context) Load { return getScope(ctx).request.controller.GetLoad() }

// GetLoad returns the Load of the node.
func (c *Controller) GetLoad() Load {
	if c == nil {
		return Load{}
	}
	s := c.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waitingCount := float64(s.classes[Investigation].countWaitingRequests())
	load := *c.loads.own.Load()
	load.WaitingCount = s.waitingInvestigations.addSample(s.getTime(), backlogAveragingTime, waitingCount)
	return load
}

// SetLoad replaces the measurements of a LoadMonitor in the result of GetLoad.
func (c *Controller) SetLoad(load Load) {
	c.loads.own.Store(&load)
	c.scheduler.isBehind.Store(load.IsBehind())
}

// RecordSenderLag adds the lag of a live batch that has reached this node as its leader, whether or not it is admitted.
func (c *Controller) RecordSenderLag(lag time.Duration) {
	if c != nil {
		c.loads.senderLags.addSample(min(lag, MaxSenderLag))
	}
}

// lagSum has the samples of RecordSenderLag since the last takeMean.
type lagSum struct {
	mutex sync.Mutex
	total time.Duration
	count int
}

func (s *lagSum) addSample(lag time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total, s.count = s.total+lag, s.count+1
}

func (s *lagSum) takeMean() (mean time.Duration, hasSamples bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mean, hasSamples = s.total/time.Duration(max(s.count, 1)), s.count > 0
	s.total, s.count = 0, 0
	return mean, hasSamples
}

// WaitUntilCaughtUp returns once the node of ctx is not behind, or after maxWait. Its error is that of ctx.
func WaitUntilCaughtUp(ctx context.Context, maxWait time.Duration) error {
	controller := getScope(ctx).request.controller
	if controller == nil || maxWait <= 0 || !controller.scheduler.isBehind.Load() {
		return ctx.Err()
	}
	suspension := Suspend(ctx)
	defer suspension.Resume()
	for deadline := time.Now().Add(maxWait); controller.scheduler.isBehind.Load() && time.Now().Before(deadline); {
		if err := Sleep(suspension.GetContext(), min(caughtUpPollInterval, time.Until(deadline))); err != nil {
			return err
		}
	}
	return nil
}

// loadTable has the last Load of this node and of all nodes.
type loadTable struct {
	own        atomic.Pointer[Load]
	peers      atomic.Pointer[receivedLoads]
	senderLags lagSum
}
