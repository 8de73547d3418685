package admission

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Each operation adds tokensPerOperation to the node's budget, and each failed retry, or each hedge, takes one token.
// The refill by time serves a node with few operations.
const (
	tokensPerOperation = 0.1
	retryBurstCount    = 200
	retriesPerSecond   = 100
	hedgeBurstCount    = 16
	hedgesPerSecond    = 2
	// The budget for HedgeOptions.IsCPUBound suffices for a quarter of the nodes being slow. A burst of reads starts all its calls
	// before the first hedge, so the capacity must hold their tokens.
	tokensPerNodeCall, nodeHedgeBurstCount = 0.25, 512
)

// tokenBucket is full when it is created.
type tokenBucket struct {
	capacity, tokensPerSecond float64

	mutex      sync.Mutex
	usedTokens float64
	refilledAt time.Time

	grantedCount, deniedCount atomic.Int64
}

// add deposits tokens. A nil bucket is unlimited.
func (b *tokenBucket) add(tokens float64) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedTokens = max(b.usedTokens-tokens, 0)
}

func (b *tokenBucket) tryTakeToken() bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.usedTokens, b.refilledAt = max(b.usedTokens-now.Sub(b.refilledAt).Seconds()*b.tokensPerSecond, 0), now
	if b.usedTokens+1 > b.capacity {
		b.deniedCount.Add(1)
		return false
	}
	b.usedTokens++
	b.grantedCount.Add(1)
	return true
}

// Sleep waits for duration, with the CPU slot of ctx suspended, or returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	defer Suspend(ctx).Resume()
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Backoff is an exponential delay with jitter. The zero value goes from 20 ms to 500 ms.
type Backoff struct {
	Initial, Max time.Duration

	delay time.Duration
}

// Wait sleeps for the next delay, or returns the error of ctx.
func (b *Backoff) Wait(ctx context.Context) error {
	b.delay = min(cmp.Or(2*b.delay, b.Initial, 20*time.Millisecond), cmp.Or(b.Max, 500*time.Millisecond))
	return Sleep(ctx, b.delay/2+rand.N(b.delay/2+1))
}

// Retry calls attempt until it succeeds or declines a retry, or until timeout has passed since the first call, and
// returns its last error or that of ctx. Each retry waits for a Backoff and for the node's budget. The timeout includes
// the first attempt, so an error that a lower layer has retried for that long is not retried again.
func Retry(ctx context.Context, timeout time.Duration, attempt func() (canRetry bool, err error)) error {
	var budget *tokenBucket
	if controller := getScope(ctx).request.controller; controller != nil {
		budget = &controller.retries
	}
	var backoff Backoff
	deadline := time.Now().Add(timeout)
	for earnedTokens := tokensPerOperation; ; earnedTokens = 1 + tokensPerOperation {
		canRetry, err := attempt()
		if err == nil || !canRetry {
			budget.add(earnedTokens)
			return err
		}
		for hasToken := false; !hasToken; hasToken = budget.tryTakeToken() {
			if time.Now().After(deadline) {
				return err
			}
			if err := backoff.Wait(ctx); err != nil {
				return err
			}
		}
	}
}
