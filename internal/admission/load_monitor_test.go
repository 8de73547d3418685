package admission

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestBehindHasHysteresisAndIgnoresOneStall(t *testing.T) {
	var filter loadFilter
	for _, step := range []struct {
		name                   string
		delay, duration        time.Duration
		expectsBehind, hasRoom bool
	}{
		{"short delays", 15 * time.Millisecond, time.Minute, false, true},
		{"no delay", 0, 10 * time.Second, false, true},
		{"one stall", time.Minute, time.Minute, false, true},
		{"saturation", 100 * time.Millisecond, time.Second, true, false},
		{"the same short delays", 15 * time.Millisecond, time.Minute, true, false},
		{"just caught up", 0, 5 * time.Second, false, false},
		{"recovered", 0, recoveryDuration, false, true},
	} {
		var load Load
		sample := loadSample{elapsedTime: minSampleInterval + step.delay}
		sample.values[SchedulerDelay] = step.delay.Seconds()
		for elapsedTime := time.Duration(0); elapsedTime < step.duration; elapsedTime += sample.elapsedTime {
			load = filter.addSample(sample)
		}
		if load.IsBehind() != step.expectsBehind || load.HasRoom() != step.hasRoom {
			t.Errorf("step=%+v: load=%+v", step, load)
		}
	}
}

func startMonitor(t *testing.T, controller *Controller, getMemtableFraction func() float64) *LoadMonitor {
	monitor := NewLoadMonitor(controller, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	var group sync.WaitGroup
	group.Go(func() { monitor.Run(t.Context(), getMemtableFraction) })
	t.Cleanup(group.Wait)
	return monitor
}

func TestEachCauseMakesANodeBehindUntilItEnds(t *testing.T) {
	for _, cause := range []Cause{IngestDelay, SyncDelay, FullMemtables} {
		synctest.Test(t, func(t *testing.T) {
			controller := NewController(Options{ProcessorCount: 4})
			faultContext, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			monitor := startMonitor(t, controller, func() float64 {
				if cause == FullMemtables && faultContext.Err() == nil {
					return 0.7
				}
				return 0.33
			})
			for range 100 {
				ctx, _ := controller.Start(faultContext, Ingest, "a")
				go func() {
					for cause == IngestDelay && ctx.Err() == nil {
						_ = Run(ctx, func(context.Context) error { time.Sleep(5 * time.Millisecond); return nil })
					}
				}()
			}
			for cause == SyncDelay && Sleep(faultContext, 2*time.Second) == nil {
				monitor.RecordSync(2 * time.Second)
			}
			<-faultContext.Done()
			duringFault := controller.GetLoad()
			time.Sleep(10 * time.Second)
			if load := controller.GetLoad(); duringFault.Cause != cause || load.IsBehind() || !load.WasBehind {
				t.Errorf("cause=%s: load=%+v during the fault, and %+v after it", cause, duringFault, load)
			}
		})
	}
}

func TestWorkWithoutASlotMakesANodeBehind(t *testing.T) {
	controller := NewController(Options{})
	startMonitor(t, controller, func() float64 { return 0 })
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for range 10 * runtime.GOMAXPROCS(0) {
		go func() {
			for !isStopped.Load() {
				_ = time.Now()
			}
		}()
	}
	waittest.WaitUntil(t, time.Minute, "the node is behind and busy", func() bool {
		load := controller.GetLoad()
		return load.Cause == SchedulerDelay && load.Busy > 0.1
	})
}

func TestPausingWorkWaitsWhileBehindUntilItsDeadline(t *testing.T) {
	for behindTime, expectedTime := range map[time.Duration]time.Duration{
		0: time.Second, 10 * time.Second: 11 * time.Second, time.Hour: 61 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			controller, startedAt := NewController(Options{ProcessorCount: 1}), time.Now()
			controller.SetLoad(Load{Cause: IngestDelay})
			defer time.AfterFunc(behindTime, func() { controller.SetLoad(Load{}) }).Stop()
			ctx, _ := controller.Start(t.Context(), Merge, "")
			err := RunEach(WithPauses(ctx, time.Minute), 1000, func(context.Context, int) error {
				time.Sleep(time.Millisecond)
				return nil
			})
			if elapsedTime := time.Since(startedAt); err != nil || elapsedTime.Round(time.Second) != expectedTime {
				t.Errorf("behind_time=%s: err=%v after %s, expected %s", behindTime, err, elapsedTime, expectedTime)
			}
			expectIdle(t, controller)
		})
	}
}

func TestPeerLoadsArriveAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, expected := NewController(Options{}), Load{Cause: SyncDelay, WasBehind: true, Busy: 0.5, WaitingCount: 3}
		encodedLoads := EncodeLoads(map[model.NodeID]Load{1 << 63: expected, 2: {}})
		controller.SetPeerLoads(encodedLoads)
		controller.SetPeerLoads(encodedLoads[:len(encodedLoads)-1])
		if actual := controller.GetPeerLoad(1 << 63); actual != expected || !controller.GetPeerLoad(3).HasRoom() {
			t.Errorf("load=%+v, expected %+v, and room on an unknown node", actual, expected)
		}
		time.Sleep(maxPeerLoadAge)
		if actual := controller.GetPeerLoad(1 << 63); actual != (Load{}) {
			t.Errorf("load=%+v without heartbeats, expected none", actual)
		}
	})
}
