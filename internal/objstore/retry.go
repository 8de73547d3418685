package objstore

import (
	"context"
	"math/rand/v2"
	"net/http"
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
)

// retry calls attempt with jittered exponential backoff until it succeeds, access is denied or the retry timeout passes.
func (c *Client) retry(ctx context.Context, operation, key string, sizeBytes int64, attempt func(context.Context) error) error {
	start := time.Now()
	attemptTimeout := baseAttemptTimeout + time.Duration(sizeBytes)*(time.Second/minBytesPerSecond)
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		if minio.ToErrorResponse(err).StatusCode == http.StatusForbidden || time.Since(start) > c.retryTimeout {
			return model.Errorf(model.CodeUnavailable, "object store %s of key=%s failed: %v", operation, key, err)
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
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
