package ruler

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// evaluationClass lets a tenant's rules take turns with investigations, which would starve admission.Read during an
	// incident. maxTenantEvaluations bounds what they take from those.
	evaluationClass = admission.Investigation
	commitTimeout   = 15 * time.Second
	// retryTimeout is the time for which a transient failure of a query delays its group before it becomes the result.
	retryTimeout = 2 * time.Minute
	// maxBacklog is the age of the oldest missed time that is still evaluated, beyond the wait for data. maxSlowBacklog
	// replaces it for a group that takes over half of its interval, and so would hardly catch up.
	maxBacklog, maxSlowBacklog = time.Hour, 5 * time.Minute
	// deletedGroupInterval separates the evaluations of a deleted group, until its alerts have ended and are delivered.
	deletedGroupInterval = 5 * time.Second
)

// progress is what other goroutines see of a runner. It is immutable.
type progress struct {
	state *groupState // The last that was committed. Nil until it is loaded.
	// The samples of all times before next are stored, at or before position.
	next        time.Time
	nextChanged chan struct{} // Closed once a later progress has another next.
	position    model.LogPosition
	// Only the samples of storedState, which is nil after a load, follow previousPosition.
	previousPosition model.LogPosition
	storedState      *groupState
	advancedAt       time.Time
	lateOrigins      []lateOrigin // Of the last evaluation.
	failure          string       // Why the group does not advance, or its samples were not stored.
}

// runner evaluates one group at each of its times.
type runner struct {
	*Service
	tenant   *tenantRunners
	cancel   context.CancelFunc
	delivery *Delivery
	group    atomic.Pointer[group]
	progress atomic.Pointer[progress]
	// Each channel has room for one signal.
	groupChanged, alertsChanged chan struct{}

	// Only run uses the remaining fields.
	cursor       recordlog.Cursor
	loadedAt     time.Time       // Zero if the record log can have a newer state.
	hasAppended  bool            // Whether with success or not.
	failingSince time.Time       // Of the queries.
	upstream     pendingUpstream // For which the last advance has returned a delay.
	preview      preview
}

func newRunner(service *Service, tenant *tenantRunners, current *group, cancel context.CancelFunc) *runner {
	r := &runner{
		Service: service, tenant: tenant, cancel: cancel, delivery: service.NewDelivery(current.tenant, service.annotate),
		groupChanged: make(chan struct{}, 1), alertsChanged: make(chan struct{}, 1),
	}
	r.group.Store(current)
	r.progress.Store(&progress{advancedAt: service.getTime(), nextChanged: make(chan struct{})})
	return r
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (r *runner) setGroup(current *group) {
	if r.group.Swap(current) != current {
		sendSignal(r.groupChanged)
	}
}

func (r *runner) updateProgress(update func(*progress)) {
	previous := r.progress.Load()
	next := *previous
	if update(&next); !next.next.Equal(previous.next) {
		next.nextChanged = make(chan struct{})
		defer close(previous.nextChanged)
	}
	if r.progress.Store(&next); next.state != previous.state {
		addedBytes := next.state.getSizeBytes() - previous.state.getSizeBytes()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.tenant.resultBytes += addedBytes
	}
}

// run returns when ctx ends, or once a deleted group has ended its series and alerts.
func (r *runner) run(ctx context.Context) (isFinished bool) {
	var notifying sync.WaitGroup
	notifying.Go(func() { r.sendAlerts(ctx) })
	defer notifying.Wait()
	defer r.cancel()
	for failureCount := 0; ctx.Err() == nil; {
		current := r.group.Load()
		delay, err := r.advance(ctx, current)
		if failureCount++; err != nil {
			const maxRetryDelay = 5 * time.Second
			r.updateProgress(func(next *progress) { next.failure = err.Error() })
			delay = min(time.Duration(failureCount)*minPollInterval, maxRetryDelay)
		} else if failureCount = 0; current.isDeleted && r.progress.Load().state.isFinal() {
			return true
		}
		var upstreamChanged <-chan struct{}
		if r.upstream.source != nil {
			upstreamChanged = r.upstream.progress.nextChanged
		}
		select {
		case <-time.After(delay):
		case <-r.groupChanged:
		case <-upstreamChanged:
		case <-ctx.Done():
		}
	}
	return false
}

// advance evaluates the next time of current, or returns how long to wait for it.
func (r *runner) advance(ctx context.Context, current *group) (delay time.Duration, err error) {
	defer admission.RecoverPanic(&err)
	previousUpstream := r.upstream
	r.upstream = pendingUpstream{}
	if r.loadedAt.IsZero() || current.isSuspended {
		if err := r.loadState(ctx, current); err != nil {
			return 0, fmt.Errorf("load the last evaluation: %w", err)
		}
	}
	if current.isSuspended {
		return ResendInterval, nil
	}
	evaluationTime, skippedCount := r.chooseTime(current)
	r.updateProgress(func(next *progress) { next.next = evaluationTime })
	if delay := evaluationTime.Sub(r.getTime()); delay > 0 {
		return min(delay, time.Minute), nil // The clock can step.
	}
	wait := inputWait{r.Service, current, evaluationTime, evaluationTime, r.progress.Load()}
	if r.loadedAt.After(evaluationTime) { // After an outage, senders need time to deliver their backlog.
		wait.deadline = r.loadedAt
	}
	wait.deadline = wait.deadline.Add(r.options.Config.MaxWait)
	if r.upstream = wait.findPendingUpstream(previousUpstream, r.getTime()); r.upstream.source != nil {
		return min(wait.computeRemainingWait(r.upstream.progress, r.getTime()), maxPollInterval), nil
	}
	data, delay, err := wait.poll(ctx)
	if err != nil {
		r.loadedAt = time.Time{}
	}
	if err == nil && delay >= minPreviewWait {
		previewDelay, err := r.fireEarlyAlerts(ctx, current, data.snapshot, evaluationTime)
		return min(delay, previewDelay), err
	}
	if err != nil || delay > 0 {
		return delay, err
	}
	if current.isDeleted && current.set != r.getRuleSet(current.tenant) { // The poll has confirmed a newer catalog.
		return reconcileInterval, nil
	}
	e, startTime := &evaluation{Service: r.Service, inputs: data, group: current, time: evaluationTime}, time.Now()
	state, err := r.evaluate(ctx, e, e.computeState)
	if err != nil {
		r.failingSince = cmp.Or(r.failingSince, startTime)
		return 0, err
	}
	r.failingSince = time.Time{}
	if err := r.commitState(ctx, current, state, data.lateOrigins[:data.ownOriginCount]); err != nil {
		r.loadedAt = time.Time{}
		return 0, fmt.Errorf("store the evaluation: %w", err)
	}
	r.countEvaluations(state, len(current.Rules), skippedCount)
	return 0, nil
}

// chooseTime returns the next time to evaluate, and the number of earlier ones that are too old.
func (r *runner) chooseTime(current *group) (_ time.Time, skippedCount int) {
	state, now := r.progress.Load().state, r.getTime()
	previous, backlog := time.UnixMilli(state.Time), maxBacklog
	if (state.Time == 0 || state.IsDeleted) && current.updatedAt.After(previous) {
		previous = current.updatedAt
	}
	if current.isDeleted {
		next := previous.Add(time.Millisecond)
		if dueTime := r.progress.Load().advancedAt.Add(deletedGroupInterval); state.IsDeleted && dueTime.After(next) {
			next = dueTime
		}
		return next, 0
	}
	if state.Duration > current.Interval/2 {
		backlog = maxSlowBacklog
	}
	next, oldest := current.getTimeAfter(previous), current.getTimeAfter(now.Add(-r.options.Config.MaxWait-backlog-current.Interval))
	if oldest.After(next) {
		return oldest, int(oldest.Sub(next) / current.Interval)
	}
	return next, 0
}

// evaluate gives e its limits, and calls compute with the last committed state. It sets the Backlog of the result, which
// can be nil.
func (r *runner) evaluate(
	ctx context.Context, e *evaluation, compute func(context.Context, *groupState) (*groupState, error),
) (_ *groupState, err error) {
	if err := r.tenant.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.tenant.slots.Release(1)
	defer admission.RecoverPanic(&err)
	defer r.options.Log.Queries.HoldEpoch(e.snapshot)()
	ctx, request := admission.Start(ctx, evaluationClass, e.group.tenant)
	defer request.Finish()
	previous := r.progress.Load().state
	ownBytes := previous.getSizeBytes()
	r.mutex.Lock()
	e.freeBytes = min(maxGroupBytes, max(r.options.MemoryBytes-r.tenant.resultBytes, 0)+ownBytes)
	r.mutex.Unlock()
	e.canRetry = r.failingSince.IsZero() || time.Since(r.failingSince) < retryTimeout
	e.delivered = r.delivery.getDelivered()
	state, err := compute(ctx, previous)
	if err == nil && state != nil {
		state.Backlog = findBacklog(state.listNotifications(), r.delivery.getDelivered())
	}
	return state, err
}

func (r *runner) loadState(ctx context.Context, current *group) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	ctx, request := admission.Start(ctx, evaluationClass, current.tenant)
	defer request.Finish()
	if err := r.options.Log.Sync(ctx, current.getStream()); err != nil {
		return err
	}
	// A search for the records of a new group would read all cold parts. If it has any from before, Append fails.
	var minTime int64
	if !r.hasAppended && !current.isDeleted {
		minTime = current.createdAt
	}
	record, err := r.options.Log.ReadLastSince(ctx, current.getStream(), minTime)
	if err != nil {
		return err
	}
	state, err := decodeState(record)
	if err != nil {
		return err
	}
	r.cursor = record.Cursor
	r.delivery.advanceDelivered(state.getDelivered())
	if err := r.publishState(ctx, current, state, true); err != nil {
		return err
	}
	r.loadedAt = r.getTime()
	return nil
}

func (r *runner) commitState(ctx context.Context, current *group, state *groupState, origins []lateOrigin) (err error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	r.hasAppended = true
	if r.cursor, err = r.options.Log.Append(ctx, current.getStream(), r.cursor, wire.Marshal(state), nil); err != nil {
		return err
	}
	r.updateProgress(func(next *progress) { next.lateOrigins = origins })
	return r.publishState(ctx, current, state, state.hasAlertTransition())
}

// commitEarlyAlerts commits a state that has the time and the samples of the last one.
func (r *runner) commitEarlyAlerts(ctx context.Context, current *group, state *groupState) (err error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	r.hasAppended = true
	if r.cursor, err = r.options.Log.Append(ctx, current.getStream(), r.cursor, wire.Marshal(state), nil); err != nil {
		r.loadedAt = time.Time{}
		return fmt.Errorf("store the early alerts: %w", err)
	}
	r.updateProgress(func(next *progress) { next.state = state })
	sendSignal(r.alertsChanged)
	return nil
}

// publishState sends the alerts of a committed state, and stores its samples.
func (r *runner) publishState(ctx context.Context, current *group, state *groupState, sendsAlerts bool) error {
	if r.updateProgress(func(next *progress) { next.state = state }); sendsAlerts {
		sendSignal(r.alertsChanged)
	}
	result, failure := ingest.Result{Position: r.progress.Load().position}, ""
	if batch := state.buildBatch(); len(batch) > 0 {
		var err error
		result, err = r.options.Log.Write(ctx, ingest.Request{
			Tenant: current.tenant, Signal: model.Metrics, Format: otlp.FormatRemoteWrite1, Body: batch, IsDerived: true,
			Source: model.RuleSourcePrefix + current.key[:1], BatchID: fmt.Sprint(current.key, "-", state.Time),
		})
		switch {
		case err != nil && model.AsError(err).IsRetryable():
			return err
		case model.HasCode(err, model.CodeConflict): // They are stored, and an erasure has since masked the record.
		case err != nil:
			failure = "the samples were refused: " + err.Error()
		case result.RejectedCount > 0:
			failure = fmt.Sprintf("sample_count=%d were rejected: %s", result.RejectedCount, result.RejectedMessage)
		}
	}
	r.updateProgress(func(next *progress) {
		if next.previousPosition, next.storedState = next.position, state; r.loadedAt.IsZero() {
			next.storedState = nil // Its previous owner can have stored samples that are not sealed yet.
		}
		next.position, next.advancedAt, next.failure = result.Position, r.getTime(), failure
	})
	return nil
}

func (r *runner) countEvaluations(state *groupState, ruleCount, skippedCount int) {
	r.evaluations.WithLabelValues("skipped").Add(float64(skippedCount * ruleCount))
	for _, rule := range state.Rules[:ruleCount] {
		outcome := "complete"
		if rule.Error != "" {
			outcome = "failed"
		} else if state.IsIncomplete {
			outcome = "incomplete"
		}
		r.evaluations.WithLabelValues(outcome).Inc()
	}
}
