package admission

import (
	"context"
	"sync/atomic"
	"time"
)

// HedgeOptions configures Hedge.
type HedgeOptions struct {
	AttemptCount int
	Delay        time.Duration // Zero starts an attempt only after a failure.
	// IsCPUBound means that the calls compute on other nodes. Their hedges have a larger budget, but none while the cluster is
	// congested, because they would wait for processors too.
	IsCPUBound bool
	// ShouldHedge is optional. While it returns false, a hedge is postponed by Delay, or by a quarter of the time so far.
	ShouldHedge func() bool
	IsFinal     func(error) bool // Optional. It selects the errors that another attempt cannot avoid.
}

// Attempt is one call that Hedge makes.
type Attempt struct {
	Index int

	hasProgress *atomic.Bool
}

// ReportProgress states that the response has begun to arrive, so that a hedge would only compete for bandwidth.
func (a Attempt) ReportProgress() { a.hasProgress.Store(true) }

// Hedge returns the first successful result of call, or the last error. It starts the next attempt when all earlier
// ones have failed or, within the node's budget, after options.Delay. It cancels the others when it returns.
func Hedge[Result any](
	ctx context.Context, options HedgeOptions, call func(context.Context, Attempt) (Result, error),
) (Result, error) {
	request := getScope(ctx).request
	if options.IsCPUBound && request.controller != nil {
		request.controller.nodeHedges.add(tokensPerNodeCall)
	} else if request.controller != nil {
		request.controller.hedges.add(tokensPerOperation)
	}
	suspension := Suspend(ctx)
	defer suspension.Resume()
	ctx, cancel := context.WithCancel(suspension.GetContext())
	defer cancel()
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, options.AttemptCount)
	var hasProgress atomic.Bool
	var delayElapsed <-chan time.Time
	startedCount, failedCount, startTime := 0, 0, time.Now()
	startAttempt := func() {
		attempt := Attempt{Index: startedCount, hasProgress: &hasProgress}
		startedCount++
		delayElapsed = nil
		if options.Delay > 0 && startedCount < options.AttemptCount {
			delayElapsed = time.After(options.Delay)
		}
		go func() {
			growStack(0)
			var finishedOutcome outcome
			defer func() { outcomes <- finishedOutcome }()
			defer RecoverPanic(&finishedOutcome.err)
			finishedOutcome.result, finishedOutcome.err = call(ctx, attempt)
		}()
	}
	for startAttempt(); ; {
		select {
		case <-delayElapsed:
			switch {
			case hasProgress.Load():
			case (options.ShouldHedge == nil || options.ShouldHedge()) && request.tryHedge(options.IsCPUBound):
				startAttempt()
			default:
				delayElapsed = time.After(max(options.Delay, time.Since(startTime)/4))
			}
		case finishedOutcome := <-outcomes:
			failedCount++
			if finishedOutcome.err == nil || failedCount == options.AttemptCount || ctx.Err() != nil ||
				(options.IsFinal != nil && options.IsFinal(finishedOutcome.err) && failedCount == startedCount) {
				return finishedOutcome.result, finishedOutcome.err
			}
			if failedCount == startedCount {
				hasProgress.Store(false)
				startAttempt()
			}
		}
	}
}

func (r *Request) tryHedge(isCPUBound bool) bool {
	if r.controller == nil {
		return true
	}
	if isCPUBound {
		return !r.controller.GetClusterLoad().IsCongested() && r.controller.nodeHedges.tryTakeToken()
	}
	return r.controller.hedges.tryTakeToken()
}
