package admission

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Virtual time has no run queue, so this shows the concurrency and its limit. BenchmarkShareOnASaturatedNode has the gain.
func TestInvestigationsOfANodeThatIsBehindShareSeveralSlotsWithinTheirGuarantee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		controller := NewController(Options{ProcessorCount: 4})
		controller.SetLoad(Load{Cause: SchedulerDelay})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var runningCount, maxCount, stepCount atomic.Int64
		var workers sync.WaitGroup
		for index := range 16 {
			workers.Go(func() {
				repeatWork(ctx, controller, Ingest, string(rune('a'+index)), func() { time.Sleep(time.Millisecond) })
			})
			workers.Go(func() {
				repeatWork(ctx, controller, Investigation, "tenant", func() {
					if count := runningCount.Add(1); count > maxCount.Load() {
						maxCount.Store(count)
					}
					time.Sleep(time.Millisecond)
					runningCount.Add(-1)
					stepCount.Add(1)
				})
			})
		}
		workers.Wait()
		if slotCount := float64(stepCount.Load()) / float64(duration.Milliseconds()); maxCount.Load() < 4 ||
			slotCount < 0.7 || slotCount > 0.85 {
			t.Errorf("max_count=%d and mean slot_count=%.2f, expected at least 4 and about 0.75", maxCount.Load(), slotCount)
		}
	})
}

func repeatWork(ctx context.Context, controller *Controller, class Class, tenant string, work func()) {
	ctx, request := controller.Start(ctx, class, tenant)
	defer request.Finish()
	for ctx.Err() == nil {
		_ = Run(ctx, func(context.Context) error { // Only the end of ctx or a refusal fails it.
			work()
			return nil
		})
	}
}

// BenchmarkShareOnASaturatedNode reports the share of the computation that investigations get beside ingest, while goroutines
// without a slot fill the run queues, as those of HTTP and Raft do.
func BenchmarkShareOnASaturatedNode(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	controller := NewController(Options{})
	controller.SetLoad(Load{Cause: SchedulerDelay})
	ctx, cancel := context.WithCancel(b.Context())
	var stepCounts [2]atomic.Int64
	computeStep := func(counter *atomic.Int64) {
		value := uint64(1)
		for range 200_000 {
			value = value*6364136223846793005 + 1442695040888963407
		}
		counter.Add(int64(min(value|1, 1)))
	}
	var workers sync.WaitGroup
	for range 400 {
		workers.Go(func() {
			for ; ctx.Err() == nil; runtime.Gosched() {
				computeStep(&stepCounts[0])
			}
		})
	}
	for range 50 {
		workers.Go(func() { repeatWork(ctx, controller, Ingest, "", func() { computeStep(&stepCounts[0]) }) })
		workers.Go(func() { repeatWork(ctx, controller, Investigation, "tenant", func() { computeStep(&stepCounts[1]) }) })
	}
	for b.Loop() {
		time.Sleep(100 * time.Millisecond)
	}
	cancel()
	workers.Wait()
	b.ReportMetric(100*float64(stepCounts[1].Load())/float64(stepCounts[0].Load()+stepCounts[1].Load()), "percent")
}
