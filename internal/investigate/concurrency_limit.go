package investigate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// During overload, a limit falls by one for each targetLatency of an analysis, and rises by one for each faster
	// analysis. It therefore settles where half of them take targetLatency. Slow ones raise it too, but only
	// under admission.PressureNone.
	targetLatency                          = 2 * time.Second
	minAnalysisLimit, initialAnalysisLimit = 2, 12
	// limitLifetime is how long a limit outlasts its last analysis, so that it applies to the next burst.
	limitLifetime = 5 * time.Minute
	// limitQueueTimeout is the longest wait for a limit. For that long after a refusal, the queue is no longer than
	// the limit.
	limitQueueTimeout = 10 * time.Second
	// preemptionDelay is the time in overload after which the youngest analyses above the limit are canceled, so that
	// the oldest finish before analysisTimeout.
	preemptionDelay = 20 * time.Second
	// The Retry-After of a refusal rises by 1 s for each refusalsPerRetrySecond recent ones.
	refusalsPerRetrySecond = 25
)

var errPreempted = model.Errorf(model.CodeRateLimited,
	"investigations have overloaded the cluster for duration=%s, so this one has yielded to older ones", preemptionDelay)

// analysisKind selects a limit. A fleet-wide analysis costs as much as dozens of others, which must not wait for it.
type analysisKind struct {
	tenant      string
	isFleetWide bool
}

// concurrencyLimits adapts the number of analyses that a node coordinates to what an overloaded cluster finishes in
// targetLatency. A limit applies at all times, because getPressure follows a burst only after seconds.
type concurrencyLimits struct {
	getPressure func() admission.Pressure

	mutex sync.Mutex
	kinds map[analysisKind]*concurrencyLimit // Those that have had analyses within limitLifetime.
	// delayedAt is when an analysis of any kind was last refused by its limit, or succeeded after targetLatency.
	delayedAt time.Time
}

type concurrencyLimit struct {
	limit            int
	running, waiting []*analysisTurn // The oldest first.
	successCount     int
	finishedAt       time.Time // Of the last analysis.
	refusedAt        time.Time // Of the last refusal.
	refusalCount     int       // It halves after each limitQueueTimeout.
	refusalsHalvedAt time.Time
}

// analysisTurn is the position of one analysis in a concurrencyLimit.
type analysisTurn struct {
	granted             chan struct{}
	initialSuccessCount int // concurrencyLimit.successCount at its arrival.
}

// runningAnalysis is the result of startAnalysis.
type runningAnalysis struct {
	ctx context.Context // errPreempted ends it.
	// hasDeadline reports whether overload ends the analysis once it is overdue. The oldest of its kind is exempt while
	// the node delays no other, so that one that always needs longer can succeed beside others.
	hasDeadline func() bool
	finish      func(error)
}

func (c *concurrencyLimits) isOverloaded() bool { return c.getPressure() >= admission.PressureBacklog }

// startAnalysis waits for the limit of kind, and counts an analysis until finish, which gets its error. It returns
// CodeRateLimited if the wait is too long, or would end after requestTimeout from receivedAt.
func (c *concurrencyLimits) startAnalysis(
	ctx context.Context, kind analysisKind, receivedAt time.Time,
) (runningAnalysis, error) {
	turn := &analysisTurn{granted: make(chan struct{})}
	state, err := c.acquireTurn(ctx, kind, turn, requestTimeout-time.Since(receivedAt))
	if err != nil {
		return runningAnalysis{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var timer *time.Timer
	var overloadDuration time.Duration
	isSlow := false
	timer = time.AfterFunc(targetLatency, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		index := slices.Index(state.running, turn)
		if isSlow = true; index < 0 {
			return
		}
		if pressure := c.getPressure(); pressure >= admission.PressureBacklog {
			state.reduceLimit()
			if overloadDuration += targetLatency; overloadDuration >= preemptionDelay && index >= state.limit {
				cancel(errPreempted)
			}
		} else if pressure == admission.PressureNone {
			state.raiseLimit()
			state.grantTurns()
		}
		timer.Reset(targetLatency)
	})
	hasDeadline := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		pressure := c.getPressure()
		return pressure == admission.PressureStarved || pressure == admission.PressureBacklog &&
			(slices.Index(state.running, turn) > 0 || time.Since(c.delayedAt) < requestTimeout)
	}
	return runningAnalysis{ctx, hasDeadline, func(err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		timer.Stop()
		cancel(nil)
		if err == nil {
			if state.successCount++; !isSlow {
				state.raiseLimit()
			} else {
				c.delayedAt = time.Now()
			}
		} else if model.HasCode(err, model.CodeRateLimited) && c.isOverloaded() {
			state.reduceLimit()
		}
		state.running = slices.DeleteFunc(state.running, func(other *analysisTurn) bool { return other == turn })
		state.finishedAt = time.Now()
		state.grantTurns()
	}}, nil
}

func (c *concurrencyLimits) acquireTurn(
	ctx context.Context, kind analysisKind, turn *analysisTurn, maxWait time.Duration,
) (*concurrencyLimit, error) {
	state, timeout := c.enqueueTurn(kind, turn)
	waitContext, cancel := context.WithTimeout(ctx, min(timeout, maxWait))
	defer cancel()
	// The queue tells the outcome, also of a grant beside the timeout.
	_ = admission.WaitForClose(waitContext, turn.granted)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(state.waiting, turn)
	if index < 0 {
		return state, nil
	}
	if state.waiting = slices.Delete(state.waiting, index, index+1); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	// The rest of a burst starts if, at the rate of this wait, all running analyses finish before preemptionDelay.
	if 4*len(state.running) < 7*(state.successCount-turn.initialSuccessCount) {
		state.running = append(state.running, turn)
		return state, nil
	}
	c.delayedAt = time.Now()
	return nil, state.refuseAnalysis(kind)
}

// enqueueTurn returns the limit of kind, and how long to wait for the close of turn.granted.
func (c *concurrencyLimits) enqueueTurn(kind analysisKind, turn *analysisTurn) (*concurrencyLimit, time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.kinds == nil {
		c.kinds = map[analysisKind]*concurrencyLimit{}
	}
	maps.DeleteFunc(c.kinds, func(_ analysisKind, state *concurrencyLimit) bool {
		return len(state.running) == 0 && time.Since(state.finishedAt) > limitLifetime
	})
	if c.kinds[kind] == nil {
		c.kinds[kind] = &concurrencyLimit{limit: initialAnalysisLimit}
	}
	state := c.kinds[kind]
	state.waiting, turn.initialSuccessCount = append(state.waiting, turn), state.successCount
	if state.grantTurns(); time.Since(state.refusedAt) < limitQueueTimeout && len(state.waiting) > state.limit {
		return state, 0
	}
	return state, limitQueueTimeout
}

func (l *concurrencyLimit) grantTurns() {
	for len(l.waiting) > 0 && len(l.running) < l.limit {
		close(l.waiting[0].granted)
		l.waiting, l.running = l.waiting[1:], append(l.running, l.waiting[0])
	}
}

// raiseLimit does nothing while under half of the limit is in use, which says nothing about the capacity.
func (l *concurrencyLimit) raiseLimit() {
	if 2*len(l.running) >= l.limit {
		l.limit++
	}
}

func (l *concurrencyLimit) reduceLimit() {
	l.limit = max(min(l.limit, len(l.running))-1, minAnalysisLimit)
}

// refuseAnalysis returns a refusal whose Retry-After grows with the rate of refusals, which take processors too.
func (l *concurrencyLimit) refuseAnalysis(kind analysisKind) error {
	if time.Since(l.refusalsHalvedAt) > limitQueueTimeout {
		halvingCount := time.Since(l.refusalsHalvedAt) / limitQueueTimeout
		l.refusalCount, l.refusalsHalvedAt = l.refusalCount>>halvingCount, time.Now()
	}
	l.refusalCount, l.refusedAt = l.refusalCount+1, time.Now()
	refusal := model.AsError(model.Errorf(model.CodeRateLimited, "investigations overload the cluster's processors, so "+
		"this node runs at most limit=%d with tenant=%q and is_fleet_wide=%t", l.limit, kind.tenant, kind.isFleetWide))
	refusal.RetryAfter = min(time.Duration(1+l.refusalCount/refusalsPerRetrySecond)*time.Second, limitQueueTimeout)
	return refusal
}
