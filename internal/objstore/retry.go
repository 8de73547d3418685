package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	listPageSize      = 1000
	maxHedgedRequests = 3
	// An attempt times out after baseAttemptTimeout plus the transfer time at minBytesPerSecond.
	baseAttemptTimeout = 10 * time.Second
	minBytesPerSecond  = 2 << 20
	// A read is hedged after twice the median latency plus the transfer time at hedgeBytesPerSecond.
	hedgeBytesPerSecond = 8 << 20
	initialLatency      = 50 * time.Millisecond
	initialBackoff      = 20 * time.Millisecond
	maxBackoff          = 500 * time.Millisecond
	// An endpoint has an outage once all its requests have failed for outageDelay. A client waits for a read, so during
	// an outage a read gets one attempt, of outageAttemptTimeout plus the transfer time.
	outageDelay          = 3 * time.Second
	outageAttemptTimeout = time.Second
	// An outage is forgotten after outageExpiry, so that reads also resume from a store that has become slow.
	outageExpiry  = 30 * time.Second
	readOperation = "read"
)

// ErrMissing accompanies CodeUnavailable when the store still has no such key at the retry timeout.
var ErrMissing = errors.New("the key does not exist")

// retry calls attempt with jittered exponential backoff until it succeeds, access is denied or the retry timeout passes.
// A read also ends during an outage of target.
func (c *Client) retry(ctx context.Context, target *endpoint, operation, key string, sizeBytes int64, attempt func(context.Context) error) error {
	start := time.Now()
	mustFailFast := func() bool { return operation == readOperation && target.outage.isActive(time.Now()) }
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		attemptStart, attemptTimeout := time.Now(), baseAttemptTimeout
		if mustFailFast() {
			attemptTimeout = outageAttemptTimeout
		}
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout+time.Duration(sizeBytes)*(time.Second/minBytesPerSecond))
		err := attempt(attemptContext)
		cancel()
		if err != nil && ctx.Err() != nil {
			return ctx.Err()
		}
		status := minio.ToErrorResponse(err).StatusCode
		// 404 is the answer of a working store about an object that is not yet visible.
		target.outage.observe(attemptStart, time.Now(), err == nil || status == http.StatusNotFound)
		if err == nil {
			return nil
		}
		if status == http.StatusForbidden || time.Since(start) > c.retryTimeout || mustFailFast() {
			if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
				return fmt.Errorf("%w: %w", model.Errorf(model.CodeUnavailable, "object store %s of key=%s failed", operation, key), ErrMissing)
			}
			return model.Errorf(model.CodeUnavailable, "object store %s of key=%s failed: %v", operation, key, err)
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// outageDetector tracks for how long all requests to an endpoint have failed.
type outageDetector struct {
	mutex        sync.Mutex
	lastSuccess  time.Time
	lastFailure  time.Time
	failingSince time.Time // Zero after a success.
}

func (d *outageDetector) observe(attemptStart, attemptEnd time.Time, hasSucceeded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if hasSucceeded {
		d.lastSuccess, d.failingSince = attemptEnd, time.Time{}
		return
	}
	if d.lastFailure = attemptEnd; attemptStart.After(d.lastSuccess) && attemptStart.Sub(d.failingSince) > outageExpiry {
		d.failingSince = attemptStart
	}
}

// isActive measures the outage up to its last failure, because a time without requests is no evidence of one.
func (d *outageDetector) isActive(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lastFailure.Sub(d.failingSince) > outageDelay && now.Sub(d.failingSince) <= outageExpiry
}

// Hedge returns the first successful result of attempt(0) to attempt(attemptCount-1), or the last error. It starts the
// next attempt when one fails or after delay, and cancels the others when it returns.
func Hedge(ctx context.Context, attemptCount int, delay time.Duration, attempt func(ctx context.Context, index int) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		data []byte
		err  error
	}
	results := make(chan result, attemptCount)
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for startedCount, failedCount := 0, 0; ; {
		if index := startedCount; index < attemptCount {
			startedCount++
			timer.Reset(delay)
			go func() {
				data, err := attempt(ctx, index)
				results <- result{data, err}
			}()
		}
		select {
		case <-timer.C:
		case finished := <-results:
			if finished.err == nil {
				return finished.data, nil
			}
			if failedCount++; failedCount == attemptCount {
				return nil, finished.err
			}
		}
	}
}

// latencyEstimator tracks the median time to first byte by stepping 1/16 toward each sample.
// Concurrent updates may overwrite each other, which only slows convergence.
type latencyEstimator struct {
	medianNanos atomic.Int64
}

func (e *latencyEstimator) getMedian() time.Duration {
	if median := e.medianNanos.Load(); median > 0 {
		return time.Duration(median)
	}
	return initialLatency
}

func (e *latencyEstimator) observe(latency time.Duration) {
	median := e.getMedian()
	step := median / 16
	if latency < median {
		step = -step
	}
	e.medianNanos.Store(int64(max(median+step, 5*time.Millisecond)))
}

func (e *latencyEstimator) getHedgeDelay(length int64) time.Duration {
	return 2*e.getMedian() + time.Duration(length)*(time.Second/hedgeBytesPerSecond)
}
