package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// workload is a request whose goroutines compute until they are cancelled. time.Sleep stands for computation.
type workload struct {
	class                  Class
	tenant                 string
	goroutineCount         int
	minPercent, maxPercent int // The expected share of the slot time.
}

func TestSlotShares(t *testing.T) {
	testCases := map[string][]workload{
		"investigations precede reads":   {{Investigation, "a", 8, 90, 97}, {Read, "a", 100, 3, 10}},
		"merges have a guaranteed share": {{Investigation, "a", 50, 78, 89}, {Merge, "", 4, 11, 22}},
		"merges leave reads a third":     {{Merge, "", 8, 62, 70}, {Read, "a", 8, 30, 38}},
		"investigations precede repair":  {{Repair, "", 8, 7, 17}, {Investigation, "a", 8, 83, 93}},
		"flushes leave a third":          {{Flush, "", 8, 62, 70}, {Investigation, "a", 8, 30, 38}},
		"searches cannot delay analyses": {{Analysis, "a", 8, 62, 70}, {Investigation, "a", 200, 30, 38}},
		"tenants share equally":          {{Read, "a", 100, 45, 55}, {Read, "b", 6, 45, 55}},
		"requests share equally":         {{Read, "a", 100, 40, 60}, {Read, "a", 10, 40, 60}},
	}
	for name, workloads := range testCases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				percents, stepCount := measureShares(t, workloads)
				if stepCount < 11_900 || stepCount > 12_100 {
					t.Errorf("step_count=%d, expected 12,000 from 6 slots", stepCount)
				}
				for index, percent := range percents {
					if load := workloads[index]; percent < load.minPercent || percent > load.maxPercent {
						t.Errorf("workload=%+v has percent=%d", load, percent)
					}
				}
			})
		})
	}
}

func TestInvestigationGetsASlotAtOnceBesideWorkThatNeverYields(t *testing.T) {
	for _, classes := range [][]Class{{Merge}, {Flush}, {Flush, Merge, Repair, Analysis}, {Ingest, Flush}} {
		synctest.Test(t, func(t *testing.T) {
			controller := NewController(Options{ProcessorCount: 4})
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			for _, class := range slices.Repeat(classes, 4) {
				ctx, _ := controller.Start(ctx, class, "")
				group.Go(func() {
					_ = RunEach(ctx, 1e6, func(context.Context, int) error {
						time.Sleep(7 * time.Millisecond)
						return nil
					})
				})
			}
			for range 20 {
				time.Sleep(50 * time.Millisecond)
				ctx, _ := controller.Start(ctx, Investigation, "a")
				startedAt := time.Now()
				if err := Run(ctx, doNothing); err != nil || time.Since(startedAt) > 0 {
					t.Fatalf("beside classes=%v: err=%v after delay=%s", classes, err, time.Since(startedAt))
				}
			}
		})
	}
}

func TestFlushesPrecedeIngest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		percents, stepCount := measureShares(t, []workload{{class: Flush, goroutineCount: 8},
			{class: Ingest, tenant: "a", goroutineCount: 20}, {class: Ingest, tenant: "b", goroutineCount: 20}})
		if percents[0] < 48 || percents[0] > 52 || stepCount < 15_900 {
			t.Errorf("percents=%v of step_count=%d, expected half of 16,000 for flushes", percents, stepCount)
		}
	})
}

// measureShares runs workloads for 2,000 steps on 8 processors.
func measureShares(t *testing.T, workloads []workload) (percents []int, totalCount int) {
	controller := NewController(Options{ProcessorCount: 8})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	stepCounts := make([]int, len(workloads))
	for index, load := range workloads {
		ctx, _ := controller.Start(ctx, load.class, load.tenant)
		compute := func(ctx context.Context) error {
			for Yield(ctx) == nil {
				time.Sleep(time.Millisecond + rand.N(time.Microsecond))
				mutex.Lock()
				stepCounts[index]++
				totalCount++
				mutex.Unlock()
			}
			return ctx.Err()
		}
		for range load.goroutineCount {
			group.Go(func() { _ = Run(ctx, compute) })
		}
	}
	group.Wait()
	expectIdle(t, controller)
	for _, stepCount := range stepCounts {
		percents = append(percents, 100*stepCount/totalCount)
	}
	return percents, totalCount
}

func expectIdle(t *testing.T, controller *Controller) {
	t.Helper()
	s := controller.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasTenants := slices.ContainsFunc(s.classes[:], func(queue classQueue) bool { return len(queue.tenants) > 0 })
	if len(s.holders) > 0 || s.waiterCount > 0 || hasTenants || controller.GetReservedBytes() != 0 {
		t.Errorf("holder_count=%d waiter_count=%d has_tenants=%t reserved_bytes=%d, expected none",
			len(s.holders), s.waiterCount, hasTenants, controller.GetReservedBytes())
	}
}

func doNothing(context.Context) error { return nil }

func TestBlockingInTheOnlySlotDoesNotDeadlock(t *testing.T) {
	runNested := func(ctx context.Context, _ int) error { return Run(ctx, doNothing) }
	testCases := []struct {
		name     string
		block    func(outer, inner context.Context) error
		maxDelay time.Duration
	}{
		{"nested Run", func(_, inner context.Context) error { return Run(inner, doNothing) }, 0},
		{"ForEach", func(_, inner context.Context) error { return ForEach(inner, 9, 3, runNested) }, 0},
		{"RunEach", func(_, inner context.Context) error { return RunEach(inner, 9, runNested) }, 0},
		{"Suspend", func(outer, inner context.Context) error {
			defer Suspend(inner).Resume()
			return Run(outer, doNothing)
		}, 0},
		{"ingest", func(outer, _ context.Context) error {
			ctx, _ := Start(outer, Ingest, "a")
			return ForEach(ctx, 2, 2, runNested)
		}, 0},
		{"higher class", func(outer, _ context.Context) error {
			ctx, _ := Start(outer, Investigation, "a")
			return ForEach(ctx, 2, 2, runNested)
		}, displacementDelay},
		{"outer context", func(outer, _ context.Context) error { return Run(outer, doNothing) }, 0},
		{"outer context of a worker", func(_, inner context.Context) error {
			return CallAll(inner, func(worker context.Context) error {
				return Run(worker, func(context.Context) error { return Run(worker, doNothing) })
			})
		}, 0},
		{"without Suspend", func(outer, _ context.Context) error { return ForEach(outer, 2, 2, runNested) },
			2 * slotLease},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				controller, startedAt := NewController(Options{ProcessorCount: 1}), time.Now()
				outer, _ := controller.Start(t.Context(), Read, "a")
				err := Run(outer, func(inner context.Context) error { return testCase.block(outer, inner) })
				if delay := time.Since(startedAt); err != nil || delay > testCase.maxDelay {
					t.Errorf("err=%v after delay=%s, expected none within %s", err, delay, testCase.maxDelay)
				}
				expectIdle(t, controller)
			})
		})
	}
}

func TestRandomNestingAndCancellationLeakNothing(t *testing.T) {
	controller := NewController(Options{ProcessorCount: 4, MemoryBytes: 1 << 20})
	var runStep func(ctx context.Context, depth int) error
	runStep = func(ctx context.Context, depth int) error {
		next := func(ctx context.Context) error { return runStep(ctx, depth+1) }
		switch choice := rand.IntN(6); {
		case depth == 4:
			return errors.Join(Sleep(ctx, rand.N(time.Millisecond)), Yield(ctx), Reserve(ctx, 100))
		case choice == 0:
			return CallAll(ctx, next, next)
		case choice == 1:
			return UseMemory(ctx, 10_000, next)
		case choice == 2: // Goroutines that share a slot.
			var group sync.WaitGroup
			defer group.Wait()
			group.Go(func() { _ = next(ctx) })
			return next(ctx)
		default:
			return Run(ctx, next)
		}
	}
	_ = ForEach(t.Context(), 2000, 50, func(ctx context.Context, _ int) error {
		ctx, cancel := context.WithTimeout(ctx, rand.N(10*time.Millisecond))
		defer cancel()
		ctx, request := controller.Start(ctx, rand.N(classCount), string(rune('a'+rand.IntN(3))))
		defer request.Finish()
		_ = runStep(ctx, 0)
		return nil
	})
	expectIdle(t, controller)
}

func TestOnlyALastingBacklogRefusesItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Options{ProcessorCount: 1})
		var group sync.WaitGroup
		for range 100 {
			ctx, _ := controller.Start(t.Context(), Read, "busy")
			group.Go(func() {
				_ = RunEach(ctx, 30, func(context.Context, int) error {
					time.Sleep(time.Millisecond)
					return nil
				})
			})
		}
		for _, step := range []struct {
			delay    time.Duration
			tenant   string
			expected model.Code
		}{{time.Second / 2, "busy", ""}, {time.Second, "busy", model.CodeRateLimited}, {0, "quiet", ""},
			{time.Minute, "busy", ""}} {
			time.Sleep(step.delay)
			_, request := controller.Start(t.Context(), Read, step.tenant)
			if getCode(request.CheckBacklog()) != step.expected {
				t.Errorf("step=%+v returned err=%v", step, request.CheckBacklog())
			}
		}
		group.Wait()
	})
}

func TestFewReadsAreAdmittedWhileInvestigationsTakeTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Options{ProcessorCount: 4})
		var group sync.WaitGroup
		defer group.Wait()
		for range slowBacklogRequestCount {
			ctx, _ := controller.Start(t.Context(), Read, "busy")
			waitForOtherNode := func(ctx context.Context) error { return Sleep(ctx, time.Minute) }
			group.Go(func() { _ = CallAll(ctx, waitForOtherNode) })
		}
		expectCode := func(tenant string, expected model.Code) {
			t.Helper()
			time.Sleep(3 * time.Second)
			_, request := controller.Start(t.Context(), Read, tenant)
			if err := request.CheckBacklog(); getCode(err) != expected {
				t.Errorf("tenant=%q got err=%v, expected code=%q", tenant, err, expected)
			}
		}
		expectCode("busy", "")
		ctx, cancel := context.WithCancel(t.Context())
		for range 10 {
			ctx, _ := controller.Start(ctx, Investigation, "busy")
			group.Go(func() {
				_ = RunEach(ctx, 1e6, func(context.Context, int) error {
					time.Sleep(time.Millisecond)
					return nil
				})
			})
		}
		expectCode("busy", model.CodeRateLimited)
		expectCode("quiet", "")
		cancel()
		expectCode("busy", "")
	})
}

func TestForEachReturnsPanicsAndAbortsAsErrors(t *testing.T) {
	for _, count := range []int{1, 10} {
		err := ForEach(t.Context(), count, 4, func(context.Context, int) error { panic("bug") })
		if !model.HasCode(err, model.CodeUnavailable) {
			t.Errorf("count=%d: a panic returned err=%v", count, err)
		}
		err = RunEach(t.Context(), count, func(context.Context, int) error {
			Abort(errors.ErrUnsupported)
			return nil
		})
		if !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("count=%d: Abort returned err=%v", count, err)
		}
	}
}

func BenchmarkUncontendedBatch(b *testing.B) {
	controller := NewController(Options{})
	b.ReportAllocs()
	for b.Loop() {
		ctx, request := controller.StartBatch(b.Context(), Ingest, "tenant", model.Logs)
		if err := errors.Join(request.Reserve(1<<16), Run(ctx, doNothing)); err != nil {
			b.Fatal(err)
		}
		request.Finish()
	}
}

func BenchmarkYield(b *testing.B) {
	ctx, _ := NewController(Options{}).Start(b.Context(), Read, "tenant")
	_ = Run(ctx, func(ctx context.Context) error {
		for b.Loop() {
			_ = Yield(ctx)
		}
		return nil
	})
}

func TestStarvedReadIsRefusedBeforeItsTimeout(t *testing.T) {
	for _, testCase := range []struct {
		investigationCount, stepCount int
		expected                      model.Code
	}{{4, 4000, model.CodeRateLimited}, {4, 500, ""}, {0, 30_000, ""}} {
		synctest.Test(t, func(t *testing.T) {
			controller := NewController(Options{ProcessorCount: 1})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			runSteps := func(class Class, stepCount int) error {
				ctx, _ := controller.Start(ctx, class, "tenant")
				return ForEach(ctx, stepCount, 1, func(ctx context.Context, _ int) error {
					return Run(ctx, func(context.Context) error {
						time.Sleep(3 * time.Millisecond)
						return nil
					})
				})
			}
			for range testCase.investigationCount {
				group.Go(func() { _ = runSteps(Investigation, 1_000_000) })
			}
			err := runSteps(Read, testCase.stepCount)
			if getCode(err) != testCase.expected || ctx.Err() != nil {
				t.Errorf("case=%+v: err=%v", testCase, err)
			}
		})
	}
}

func TestBackfillGetsSpareSlotsAndIsRefusedWithoutThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Options{ProcessorCount: 4})
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		countRefusals := func() (refusalCount int) {
			const batchCount = 200
			results := make(chan error)
			for range batchCount {
				ctx, _ := controller.StartBatch(ctx, Read, "importer", model.Logs)
				go func() {
					results <- Run(ctx, func(context.Context) error { time.Sleep(5 * time.Millisecond); return nil })
				}()
			}
			for range batchCount {
				if model.HasCode(<-results, model.CodeRateLimited) {
					refusalCount++
				}
			}
			return refusalCount
		}
		idleCount := countRefusals()
		investigationContext, _ := controller.Start(ctx, Investigation, "other")
		for range 8 {
			group.Go(func() {
				_ = RunEach(investigationContext, 1e6, func(context.Context, int) error {
					time.Sleep(time.Millisecond)
					return nil
				})
			})
		}
		synctest.Wait()
		if busyCount := countRefusals(); idleCount != 0 || busyCount < 100 {
			t.Errorf("refusals: idle_count=%d busy_count=%d, expected 0 and most of 200", idleCount, busyCount)
		}
	})
}

func TestWithoutQueueingTakesNoSlotUnlessTheNodeIsBehind(t *testing.T) {
	for _, load := range []Load{{}, {Cause: IngestDelay}} {
		controller := NewController(Options{})
		controller.SetLoad(load)
		ctx, request := controller.Start(t.Context(), Investigation, "a")
		err := Run(WithoutQueueing(ctx), func(ctx context.Context) error {
			if hasSlot := getScope(ctx).slot != nil; hasSlot != load.IsBehind() {
				t.Errorf("load=%+v: has_slot=%t", load, hasSlot)
			}
			return nil
		})
		if request.Finish(); err != nil {
			t.Error(err)
		}
	}
}
