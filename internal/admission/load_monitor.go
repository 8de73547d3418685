package admission

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// The interval between two samples is random, so that they do not follow the period of a CPU quota.
	minSampleInterval, maxSampleInterval = 20 * time.Millisecond, 60 * time.Millisecond
	// timerResolution is how late a timer of an idle process can be.
	timerResolution = 1500 * time.Microsecond
	// A sample counts with at most maxSampleWeight, and at most maxSampleRatio times causePolicy.high, so that one stall
	// of any duration makes no node behind. Saturation does so after 0.6 s.
	maxSampleWeight, maxSampleRatio = 250 * time.Millisecond, 4
	causeAveragingTime              = 2 * time.Second
	// recoveryDuration is the median of the episodes in which a host withholds the processors of a virtual machine.
	recoveryDuration = 20 * time.Second
	// minSyncMemory is how long an fsync describes the disk if no other follows.
	minSyncMemory = time.Second
	// senderLagMemory is how long the last batches describe the senders if no other follows.
	senderLagMemory = 3 * time.Second
)

// causePolicy makes a node behind from when the average of its measurement reaches high, until it falls below low.
type causePolicy struct{ high, low float64 }

var causePolicies = [causeCount]causePolicy{
	SchedulerDelay: {high: 0.025, low: 0.010}, // Seconds.
	IngestDelay:    {high: 0.050, low: 0.020}, // Seconds.
	SyncDelay:      {high: 0.250, low: 0.125}, // Seconds.
	FullMemtables:  {high: 0.5, low: 0.45},    // Of their limit. A shard flushes when those of a node reach a third.
}

// loadSample has the measurements at the end of elapsedTime.
type loadSample struct {
	elapsedTime time.Duration
	values      [causeCount]float64
	busy        float64 // See Load.Busy.
	senderLag   time.Duration
	hasBatches  bool // senderLag is their mean.
}

// loadFilter derives a Load from samples. Its zero value is that of an idle node.
type loadFilter struct {
	elapsedTime, weightSum time.Duration
	averages               [causeCount]movingAverage
	isHigh                 [causeCount]bool
	busy, senderLag        movingAverage
	lastSenderLag          time.Duration // Of the last sample with batches, at the elapsedTime lastBatchAt.
	lastBatchAt            time.Duration
	recoveredAt            time.Duration // The elapsedTime from which Load.WasBehind is false.
}

func (f *loadFilter) addSample(sample loadSample) (load Load) {
	f.elapsedTime += sample.elapsedTime
	f.weightSum += min(sample.elapsedTime, maxSampleWeight)
	for cause := causeCount - 1; cause > NotBehind; cause-- {
		policy := causePolicies[cause]
		value := min(sample.values[cause], maxSampleRatio*policy.high)
		average := f.averages[cause].addSample(f.weightSum, causeAveragingTime, value)
		if f.isHigh[cause] = average >= policy.high || f.isHigh[cause] && average >= policy.low; f.isHigh[cause] {
			load.Cause, f.recoveredAt = cause, f.elapsedTime+recoveryDuration
		}
	}
	load.WakeupDelay = time.Duration(f.averages[SchedulerDelay].value * float64(time.Second))
	if sample.hasBatches {
		f.lastSenderLag, f.lastBatchAt = sample.senderLag, f.elapsedTime
	} else if f.elapsedTime-f.lastBatchAt > senderLagMemory {
		f.lastSenderLag = 0
	}
	load.SenderLag = time.Duration(f.senderLag.addSample(f.elapsedTime, causeAveragingTime, float64(f.lastSenderLag)))
	load.WasBehind = f.elapsedTime < f.recoveredAt
	load.Busy = max(f.busy.addSample(f.elapsedTime, loadAveragingTime, sample.busy), 0)
	return load
}

// LoadMonitor measures the Load of a node. See journal/one-load-signal.md.
type LoadMonitor struct {
	controller    *Controller
	logger        *slog.Logger
	lastSync      atomic.Pointer[syncSample]
	averages      *prometheus.GaugeVec
	behindSeconds prometheus.Counter
}

type syncSample struct {
	latency   time.Duration
	expiresAt time.Time
}

// NewLoadMonitor returns a LoadMonitor for controller. It is idle until Run.
func NewLoadMonitor(controller *Controller, logger *slog.Logger, registerer prometheus.Registerer) *LoadMonitor {
	m := &LoadMonitor{
		controller: controller, logger: logger,
		averages: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "epochstore_admission_load_ratio",
			Help: "Each measurement of the node's load, relative to the one from which the node is behind.",
		}, []string{"cause"}),
		behindSeconds: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "epochstore_admission_behind_seconds_total", Help: "Time for which the node was behind.",
		}),
	}
	registerer.MustRegister(m.averages, m.behindSeconds)
	return m
}

// RecordSync adds the latency of a write and fsync of the log.
func (m *LoadMonitor) RecordSync(latency time.Duration) {
	m.lastSync.Store(&syncSample{latency, time.Now().Add(max(2*latency, minSyncMemory))})
}

// Run updates the Load of the Controller until ctx ends. getMemtableFraction returns the size of the unflushed rows,
// relative to their limit.
func (m *LoadMonitor) Run(ctx context.Context, getMemtableFraction func() float64) {
	var filter loadFilter
	var previous Load
	for ctx.Err() == nil {
		sample := m.controller.scheduler.measureProcessors()
		sample.values[FullMemtables] = getMemtableFraction()
		sample.senderLag, sample.hasBatches = m.controller.loads.senderLags.takeMean()
		if last := m.lastSync.Load(); last != nil && time.Now().Before(last.expiresAt) {
			sample.values[SyncDelay] = last.latency.Seconds()
		}
		load := filter.addSample(sample)
		m.controller.SetLoad(load)
		for cause := NotBehind + 1; cause < causeCount; cause++ {
			m.averages.WithLabelValues(cause.String()).Set(filter.averages[cause].value / causePolicies[cause].high)
		}
		if load.IsBehind() {
			m.behindSeconds.Add(sample.elapsedTime.Seconds())
		}
		if load.WasBehind && !previous.WasBehind {
			m.logger.Info("the node is behind, and defers background work", "cause", load.Cause.String())
		} else if previous.WasBehind && !load.WasBehind {
			m.logger.Info("the node has caught up", "duration_since", recoveryDuration)
		}
		previous = load
	}
}

// measureProcessors sleeps for one interval. The delay of its own wakeup includes all that holds no CPU slot: HTTP,
// Raft, garbage collection, the kernel's network stack, a CPU quota, and the time that the host withholds.
func (s *scheduler) measureProcessors() (sample loadSample) {
	startedAt, interval := time.Now(), minSampleInterval+rand.N(maxSampleInterval-minSampleInterval)
	time.Sleep(interval)
	timerDelay := max(time.Since(startedAt)-interval-timerResolution, 0)
	counts := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(counts)
	otherCount := int64(counts[0].Value.Uint64()+counts[1].Value.Uint64()) - 1
	s.mutex.Lock()
	backgroundCount := s.classes[Repair].held + s.classes[Merge].held + s.classes[ColdMove].held
	for tenant := range s.classes[Ingest].tenants {
		sample.values[IngestDelay] = max(sample.values[IngestDelay], s.classes[Ingest].getStandingDelay(tenant).Seconds())
	}
	s.mutex.Unlock()
	runtime.Gosched() // A timer wakes its goroutine ahead of the run queues.
	sample.elapsedTime = time.Since(startedAt)
	sample.values[SchedulerDelay] = max(sample.elapsedTime-interval-timerResolution, 0).Seconds()
	// No processor was available while the timer was late.
	busy := min(float64(otherCount-backgroundCount)/float64(runtime.GOMAXPROCS(0)), 1)
	sample.busy = (busy*interval.Seconds() + timerDelay.Seconds()) / (interval + timerDelay).Seconds()
	return sample
}
