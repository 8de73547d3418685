package admission

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

func computeFor(duration time.Duration) {
	for startedAt := time.Now(); time.Since(startedAt) < duration; {
		continue
	}
}

// BenchmarkBurstOnABusyNode runs bursts of 8 investigations, each with 60 steps of 50 µs, on four processors. Work
// without a slot takes half of those, as HTTP and Raft do, and a merge takes one. It reports the latency of both.
func BenchmarkBurstOnABusyNode(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	controller := NewController(Options{})
	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	var mutex sync.Mutex
	var burstTimes, otherDelays []time.Duration
	for range 100 {
		group.Go(func() {
			for dueAt := time.Now(); ctx.Err() == nil; {
				dueAt = dueAt.Add(rand.N(30 * time.Millisecond))
				time.Sleep(time.Until(dueAt))
				mutex.Lock()
				otherDelays = append(otherDelays, time.Since(dueAt))
				mutex.Unlock()
				computeFor(300 * time.Microsecond)
			}
		})
	}
	group.Go(func() {
		ctx, _ := controller.Start(ctx, Merge, "")
		_ = Run(ctx, func(ctx context.Context) error {
			for Yield(ctx) == nil {
				computeFor(3 * time.Millisecond)
			}
			return nil
		})
	})
	runStep := func(ctx context.Context, _ int) error {
		return Run(ctx, func(context.Context) error { computeFor(50 * time.Microsecond); return nil })
	}
	for b.Loop() {
		time.Sleep(200 * time.Millisecond)
		startedAt := time.Now()
		_ = ForEach(ctx, 8, 8, func(ctx context.Context, _ int) error {
			ctx, request := controller.Start(ctx, Investigation, "tenant")
			defer request.Finish()
			return ForEach(ctx, 60, 2, runStep)
		})
		burstTimes = append(burstTimes, time.Since(startedAt))
	}
	cancel()
	group.Wait()
	slices.Sort(burstTimes)
	slices.Sort(otherDelays)
	b.ReportMetric(burstTimes[len(burstTimes)/2].Seconds()*1000, "burst-ms")
	b.ReportMetric(otherDelays[len(otherDelays)*99/100].Seconds()*1000, "other-p99-ms")
}
