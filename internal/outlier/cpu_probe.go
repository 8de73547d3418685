package outlier

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	probeInterval = 20 * time.Millisecond
	// The fixed computation takes about 8 ms, so it spans several time slices of the kernel. A shorter one, like a timer,
	// would be scheduled ahead of competing processes.
	computationStepCount, computationChunkCount = 2048, 2000
	// A process that has used a third of its processors has delayed the probe by its own work.
	busyDivisor = 3
	// A CPU quota delays nothing once a node has lost its work. A node that is degraded for its CPU therefore runs a
	// load test after loadTestPeriod-1 intervals without delay.
	loadTestPeriod, loadTestDuration = 3, 300 * time.Millisecond
)

// cpuProbe measures the Scheduling and Processor signals.
type cpuProbe struct {
	processorCount int           // At the start of the process. The runtime lowers GOMAXPROCS with a CPU quota.
	maxDelay       time.Duration // The longest wait of a probe since the start of the interval.
	stalls         *stallHistory
}

// Run measures the CPU and updates the report until ctx ends. isDegraded returns the state of this node.
func (r *Recorder) Run(ctx context.Context, isDegraded func() bool) {
	probe := cpuProbe{processorCount: runtime.GOMAXPROCS(0), stalls: &r.stalls}
	wasDelayed, undelayedCount := false, 0
	var previousComputationTime time.Duration
	for ctx.Err() == nil {
		startTime, startCPUTime := time.Now(), readCPUTime()
		var delay time.Duration
		probe.maxDelay = 0
		if undelayedCount++; wasDelayed && undelayedCount%loadTestPeriod == 0 {
			delay = probe.runLoadTest(ctx)
		}
		delay = max(delay, probe.measureDelay(ctx, startTime.Add(intervalDuration)))
		r.addSample(Scheduling, max(delay, 1), 1, 0)
		computationTime := probe.measureComputation()
		r.addSample(Processor, min(computationTime, previousComputationTime), 1, 0) // One of them can span a pause.
		previousComputationTime = computationTime
		r.endInterval(readCPUTime()-startCPUTime, probe.maxDelay)
		minDelay := policies[Scheduling].minLatency
		if delay >= minDelay {
			undelayedCount = 0
		}
		wasDelayed = isDegraded() && (wasDelayed || r.GetReport().getMeasurement(Scheduling).Latency >= minDelay)
	}
}

// measureDelay returns the mean time for which work that arrived until deadline would have waited for a processor.
func (p *cpuProbe) measureDelay(ctx context.Context, deadline time.Time) time.Duration {
	var mean weightedMean
	for time.Now().Before(deadline) && ctx.Err() == nil {
		startTime, startCPUTime := time.Now(), readCPUTime()
		time.Sleep(probeInterval)
		elapsedTime := time.Since(startTime)
		mean.addSample(p.computeDelay(elapsedTime, readCPUTime()-startCPUTime), elapsedTime.Seconds())
		runtime.Gosched() // A timer wakes its goroutine ahead of the run queue.
		p.maxDelay = max(p.maxDelay, time.Since(startTime)-probeInterval)
		p.stalls.addProbe(time.Now())
	}
	return mean.getValue()
}

// computeDelay returns the mean wait during a probe that took elapsedTime, in which the process used cpuTime.
func (p *cpuProbe) computeDelay(elapsedTime, cpuTime time.Duration) time.Duration {
	if busyDivisor*cpuTime >= time.Duration(p.processorCount)*elapsedTime {
		return 0
	}
	stallNanos := float64(elapsedTime - probeInterval)
	return time.Duration(stallNanos / 2 * stallNanos / float64(elapsedTime))
}

// measureComputation returns the duration of the fixed computation. The share of its processors that the process has
// used meanwhile bounds the result, so that interruptions by its own work do not count.
func (p *cpuProbe) measureComputation() time.Duration {
	startTime, startCPUTime, shortestChunkTime := time.Now(), readCPUTime(), intervalDuration
	for range computationChunkCount {
		chunkStartTime := time.Now()
		runComputation()
		shortestChunkTime = min(shortestChunkTime, time.Since(chunkStartTime))
	}
	elapsedTime := time.Since(startTime)
	slowdown := float64(p.processorCount) * float64(elapsedTime) / float64(max(readCPUTime()-startCPUTime, time.Millisecond))
	return min(elapsedTime, time.Duration(max(slowdown, 1)*computationChunkCount*float64(shortestChunkTime)))
}

// runLoadTest returns measureDelay while half of the processors are busy.
func (p *cpuProbe) runLoadTest(ctx context.Context) time.Duration {
	deadline := time.Now().Add(loadTestDuration)
	for range (p.processorCount + 1) / 2 {
		go func() {
			for time.Now().Before(deadline) {
				runComputation()
				runtime.Gosched()
			}
		}()
	}
	return p.measureDelay(ctx, deadline)
}

// computationResult keeps the compiler from removing runComputation.
var computationResult atomic.Uint64

// runComputation is a chain of dependent instructions, whose duration depends on neither caches nor vector units.
func runComputation() {
	state := computationResult.Load()
	for step := range uint64(computationStepCount) {
		state = (state^state>>29)*0xbf58476d1ce4e5b9 + step
	}
	computationResult.Store(state)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
