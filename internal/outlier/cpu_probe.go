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
	// computationStepCount takes about 5 µs.
	computationStepCount = 2048
	// A process that has used a third of its processors has delayed the probe by its own work.
	busyDivisor = 3
	// A CPU quota delays nothing once a node has lost its work. A node that is degraded for its CPU therefore runs a
	// load test after loadTestPeriod-1 intervals without delay.
	loadTestPeriod, loadTestDuration = 3, 300 * time.Millisecond
)

// cpuProbe measures the Scheduling and Processor signals.
type cpuProbe struct {
	processorCount  int           // At the start of the process. The runtime lowers GOMAXPROCS with a CPU quota.
	computationTime time.Duration // The shortest since the start of the interval.
}

// Run measures the CPU and updates the report until ctx ends. isDegraded returns the state of this node.
func (r *Recorder) Run(ctx context.Context, isDegraded func() bool) {
	probe := cpuProbe{processorCount: runtime.GOMAXPROCS(0)}
	wasDelayed, undelayedCount := false, 0
	for ctx.Err() == nil {
		startTime, startCPUTime := time.Now(), readCPUTime()
		var delay time.Duration
		probe.computationTime = intervalDuration
		if undelayedCount++; wasDelayed && undelayedCount%loadTestPeriod == 0 {
			delay = probe.runLoadTest(ctx)
		}
		delay = max(delay, probe.measureDelay(ctx, startTime.Add(intervalDuration)))
		r.addSample(Scheduling, max(delay, 1), 1, 0)
		r.addSample(Processor, max(probe.computationTime, 1), 1, 0)
		r.endInterval(readCPUTime() - startCPUTime)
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
	for previousTime, previousCPUTime := time.Now(), readCPUTime(); previousTime.Before(deadline) && ctx.Err() == nil; {
		time.Sleep(probeInterval)
		cpuTime, now := readCPUTime(), time.Now()
		runComputation()
		p.computationTime = min(p.computationTime, time.Since(now))
		elapsedTime := now.Sub(previousTime)
		mean.addSample(p.computeDelay(elapsedTime, cpuTime-previousCPUTime), elapsedTime.Seconds())
		previousTime, previousCPUTime = now, cpuTime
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
