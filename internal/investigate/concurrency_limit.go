package investigate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// During overload, a limit falls by one for each targetLatency of an analysis, and rises by one for each faster
	// analysis. It therefore settles where half of them take targetLatency.
	targetLatency    = 2 * time.Second
	minAnalysisLimit = 2
	// limitQueueTimeout is the longest wait for a limit. After one such wait, the queue is no longer than the limit.
	limitQueueTimeout = 10 * time.Second
)

// analysisKind selects a limit. A fleet-wide analysis costs as much as dozens of others, which must not wait for it.
type analysisKind struct {
	tenant      string
	isFleetWide bool
}

// concurrencyLimits adapts the number of analyses that a node coordinates to what an overloaded cluster finishes in
// targetLatency. Requests that arrive at once start before any is slow, so a burst is not limited.
type concurrencyLimits struct {
	isOverloaded func() bool

	mutex sync.Mutex
	kinds map[analysisKind]*concurrencyLimit // Only those that have analyses.
}

type concurrencyLimit struct {
	runningCount int
	limit        int             // Zero until an analysis is slow during overload.
	waiters      []chan struct{} // In arrival order. Closing one starts its analysis.
	hasTimedOut  bool            // A waiter has reached limitQueueTimeout during this overload.
}

// startAnalysis waits for the limit of kind, and counts an analysis until finish, which gets its error. It returns
// CodeRateLimited if the wait is too long.
func (c *concurrencyLimits) startAnalysis(ctx context.Context, kind analysisKind) (finish func(error), err error) {
	state, err := c.acquireTurn(ctx, kind)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var timer *time.Timer
	isSlow, isFinished := false, false
	timer = time.AfterFunc(targetLatency, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isSlow = true; !isFinished {
			c.reduceLimitLocked(state)
			c.grantLocked(state)
			timer.Reset(targetLatency)
		}
	})
	return func(err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		timer.Stop()
		if isFinished = true; model.HasCode(err, model.CodeRateLimited) {
			c.reduceLimitLocked(state)
		} else if err == nil && !isSlow && state.limit > 0 {
			state.limit = min(state.limit+1, maxRunningCount)
		}
		state.runningCount--
		if c.grantLocked(state); state.runningCount == 0 {
			delete(c.kinds, kind)
		}
	}, nil
}

func (c *concurrencyLimits) acquireTurn(ctx context.Context, kind analysisKind) (*concurrencyLimit, error) {
	granted := make(chan struct{})
	state, timeout := c.enqueueWaiter(kind, granted)
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = admission.WaitForClose(waitContext, granted) // The queue tells the outcome, also of a grant beside the timeout.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(state.waiters, granted)
	if index < 0 {
		return state, nil
	}
	if state.waiters = slices.Delete(state.waiters, index, index+1); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	state.hasTimedOut = true
	return nil, model.Errorf(model.CodeRateLimited,
		"investigations overload the cluster's processors, so this node runs at most limit=%d with tenant=%q and is_fleet_wide=%t",
		state.limit, kind.tenant, kind.isFleetWide)
}

// enqueueWaiter returns the limit of kind, and how long to wait for the close of granted.
func (c *concurrencyLimits) enqueueWaiter(kind analysisKind, granted chan struct{}) (*concurrencyLimit, time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.kinds == nil {
		c.kinds = map[analysisKind]*concurrencyLimit{}
	}
	if c.kinds[kind] == nil {
		c.kinds[kind] = &concurrencyLimit{}
	}
	state := c.kinds[kind]
	state.waiters = append(state.waiters, granted)
	if c.grantLocked(state); state.hasTimedOut && len(state.waiters) > state.limit {
		return state, 0
	}
	return state, limitQueueTimeout
}

func (c *concurrencyLimits) grantLocked(state *concurrencyLimit) {
	for len(state.waiters) > 0 {
		if state.limit > 0 && state.runningCount >= state.limit {
			if c.isOverloaded() {
				return
			}
			state.hasTimedOut = false
		}
		close(state.waiters[0])
		state.waiters, state.runningCount = state.waiters[1:], state.runningCount+1
	}
}

func (c *concurrencyLimits) reduceLimitLocked(state *concurrencyLimit) {
	if !c.isOverloaded() {
		return
	}
	if state.limit == 0 || state.limit > state.runningCount {
		state.limit = state.runningCount
	}
	state.limit = max(state.limit-1, minAnalysisLimit)
}
