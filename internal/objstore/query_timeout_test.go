package objstore

import (
	"cmp"
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

func TestQueryWaitsLongerOnlyForAStoreThatIsSlowButWorking(t *testing.T) {
	for probeLatency, expectsSuccess := range map[time.Duration]bool{time.Millisecond: false, 3 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			client, target := &Client{retryTimeout: time.Minute}, &endpoint{}
			request := func(ctx context.Context, operation string, latency time.Duration) error {
				return client.retry(ctx, target, operation, "key", 8, func(ctx context.Context) error {
					return admission.Sleep(ctx, latency)
				})
			}
			if err := request(t.Context(), "put", probeLatency); err != nil {
				t.Fatal(err)
			}
			ctx, query := admission.NewController(admission.Options{}).Start(t.Context(), admission.Read, "tenant")
			defer query.Finish()
			if err := request(ctx, readOperation, 6*time.Second); (err == nil) != expectsSuccess {
				t.Errorf("probe_latency=%s: error=%v, expected success=%t", probeLatency, err, expectsSuccess)
			}
		})
	}
}

func TestQueryLeavesANodeEarlyOnlyAfterRepeatedFailures(t *testing.T) {
	for _, testCase := range []struct {
		latency      time.Duration
		failureCount int
		isOutage     bool
	}{{time.Millisecond, 1000, true}, {time.Millisecond, 4, false}, {2 * time.Second, 1, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, query := admission.NewController(admission.Options{}).Start(t.Context(), admission.Read, "tenant")
			defer query.Finish()
			client, startTime, attemptCount := &Client{retryTimeout: time.Minute}, time.Now(), 0
			err := client.retry(ctx, &endpoint{}, readOperation, "key", 8, func(context.Context) error {
				time.Sleep(testCase.latency)
				if attemptCount++; attemptCount <= testCase.failureCount {
					return syscall.ECONNREFUSED
				}
				return nil
			})
			if IsOutage(err) != testCase.isOutage || (err != nil && time.Since(startTime) > 2100*time.Millisecond) {
				t.Errorf("case=%+v: error=%v after %s", testCase, err, time.Since(startTime))
			}
		})
	}
}

func TestReadsOfASlowStoreResumeRightAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, target := &Client{retryTimeout: time.Minute}, &endpoint{}
		read := func(failure error) error {
			time.Sleep(time.Millisecond)
			return client.retry(t.Context(), target, readOperation, "key", 8, func(ctx context.Context) error {
				return cmp.Or(failure, admission.Sleep(ctx, 1200*time.Millisecond))
			})
		}
		if before, during, after := read(nil), read(syscall.ECONNREFUSED), read(nil); before != nil ||
			!IsOutage(during) || after != nil {
			t.Errorf("errors are %v before, %v during and %v after the outage", before, during, after)
		}
	})
}
