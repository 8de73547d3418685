package admission

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func getCode(err error) model.Code {
	if err == nil {
		return ""
	}
	return model.AsError(err).Code
}

// fillPool starts requests of sizeBytes until one is refused.
func fillPool(
	t *testing.T, c *Controller, class Class, tenant string, signal model.Signal, sizeBytes int64,
) []*Request {
	for requests := []*Request{}; ; {
		_, request := c.StartBatch(t.Context(), class, tenant, signal)
		if err := request.Reserve(sizeBytes); err != nil {
			if getCode(err) != model.CodeRateLimited {
				t.Fatalf("a full pool returned err=%v, expected a rate limit", err)
			}
			return requests
		}
		requests = append(requests, request)
	}
}

func TestFullPoolLeavesMemoryForOtherTenantsSignalsAndHigherClasses(t *testing.T) {
	const poolBytes = 1_000_000
	controller := NewController(Options{MemoryBytes: poolBytes})
	var all []*Request
	for _, class := range []Class{Read, Merge, Investigation, Repair, Upload, Ingest} {
		tenants, signals := []string{"a", "b", "c"}, model.Signals[:]
		if class == Merge || class == Repair {
			tenants = []string{""}
		}
		if class > Upload {
			signals = signals[:1]
		}
		for _, tenant := range tenants {
			for _, signal := range signals {
				requests := fillPool(t, controller, class, tenant, signal, 10)
				if len(requests) < 10 {
					t.Fatalf("class=%s tenant=%s signal=%s has request_count=%d", class, tenant, signal, len(requests))
				}
				all = append(all, requests...)
			}
		}
	}
	if reservedBytes := controller.GetReservedBytes(); reservedBytes > poolBytes {
		t.Errorf("reserved_bytes=%d exceeds the pool", reservedBytes)
	}
	for _, request := range all {
		request.Finish()
		request.Finish()
		_ = request.Reserve(10)
	}
	expectIdle(t, controller)
}

func TestLargeReadsLeaveMemoryForSmallOnesOfTheirTenant(t *testing.T) {
	controller := NewController(Options{MemoryBytes: 1_000_000})
	fillPool(t, controller, Read, "a", 0, 50_000)
	if requestCount := len(fillPool(t, controller, Read, "a", 0, 1000)); requestCount < 10 {
		t.Errorf("request_count=%d, expected at least 10", requestCount)
	}
}

func TestOversizedRequests(t *testing.T) {
	controller := NewController(Options{MemoryBytes: 1000})
	reserve := func(class Class, sizeBytes int64, expected model.Code) *Request {
		t.Helper()
		_, request := controller.Start(t.Context(), class, "a")
		if err := request.Reserve(sizeBytes); getCode(err) != expected {
			t.Errorf("class=%s size_bytes=%d returned err=%v, expected code=%q", class, sizeBytes, err, expected)
		}
		return request
	}
	reserve(Read, 251, model.CodeInvalidArgument)
	small := reserve(Ingest, 10, "")
	reserve(Ingest, 200, "").Finish()
	large := reserve(Ingest, 100, "")
	reserve(Ingest, 5000, model.CodeRateLimited)
	small.Finish()
	large.Finish()
	reserve(Ingest, 5000, "")
}

func TestUseMemoryLimitsConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Options{MemoryBytes: 1000})
		ctx, _ := controller.Start(t.Context(), Investigation, "a")
		var runningCount atomic.Int64
		startedAt := time.Now()
		err := ForEach(ctx, 100, 100, func(ctx context.Context, _ int) error {
			return UseMemory(ctx, 50, func(context.Context) error {
				defer runningCount.Add(-1)
				if count := runningCount.Add(1); count > 4 {
					t.Errorf("running_count=%d, expected at most 4", count)
				}
				time.Sleep(time.Second)
				return nil
			})
		})
		if elapsedTime := time.Since(startedAt); err != nil || elapsedTime != 25*time.Second {
			t.Errorf("err=%v after elapsed=%s, expected none after 25s", err, elapsedTime)
		}
		expectIdle(t, controller)
	})
}

func TestBacklogForWorkingMemoryRefusesNewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Options{MemoryBytes: 1000})
		for range 6 {
			ctx, _ := controller.Start(t.Context(), Read, "a")
			go func() { _ = UseMemory(ctx, 100, func(ctx context.Context) error { return Sleep(ctx, time.Minute) }) }()
		}
		_, request := controller.Start(t.Context(), Read, "a")
		for _, expected := range []model.Code{"", model.CodeRateLimited} {
			time.Sleep(3 * time.Second)
			if err := request.CheckBacklog(); getCode(err) != expected {
				t.Errorf("err=%v, expected code=%q", err, expected)
			}
		}
	})
}

func TestSemaphoreServesAQuietTenantFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore(SemaphoreOptions{
			QueueLimits: IngestQueueLimits, Capacity: 4, GetTenantLimit: func(string) int64 { return 3 },
		})
		outcomes := make(chan string, 20)
		acquire := func(tenant string) {
			go func() { outcomes <- tenant + ":" + string(getCode(semaphore.Acquire(t.Context(), tenant, 1))) }()
			synctest.Wait()
		}
		expectOutcomes := func(expected string) {
			t.Helper()
			synctest.Wait()
			var actual []string
			for len(outcomes) > 0 {
				actual = append(actual, <-outcomes)
			}
			if strings.Join(actual, " ") != expected {
				t.Fatalf("outcomes are %q, expected %q", actual, expected)
			}
		}
		for range 5 {
			acquire("busy")
		}
		acquire("quiet")
		expectOutcomes("busy: busy: busy: quiet:")
		acquire("third")
		semaphore.Release("busy", 1)
		expectOutcomes("third:")
		semaphore.Release("quiet", 1)
		expectOutcomes("busy:")
		time.Sleep(IngestQueueLimits.MaxStandingDelay + 1)
		acquire("busy")
		expectOutcomes("busy:rate_limited")
		time.Sleep(IngestQueueLimits.Timeout)
		expectOutcomes("busy:rate_limited")
		for _, tenant := range []string{"busy", "busy", "busy", "third"} {
			semaphore.Release(tenant, 1)
		}
		if queue := &semaphore.queue; queue.held != 0 || len(queue.tenants) != 0 {
			t.Errorf("after the releases, held=%d and tenants=%v", queue.held, queue.tenants)
		}
	})
}
