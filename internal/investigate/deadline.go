package investigate

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// requestTimeout bounds all waits and attempts of a request on all nodes during overload, apart from its wait for coverage.
	// It ends before the rollups forget the epoch of a new snapshot, after which a delayed investigation would need rows and
	// delay the others further.
	requestTimeout = 40 * time.Second
	// minStoreTimeout is the time for storing a result that remains after an analysis of any duration.
	minStoreTimeout = 3 * time.Second
	// slowRequestLatency is the latency from which a request counts as delayed by an overdue one.
	slowRequestLatency = 2 * time.Second
)

// errRequestTimeout is CodeRateLimited, which no layer repeats on another node.
var errRequestTimeout = model.Errorf(model.CodeRateLimited,
	"the request exceeded timeout=%s while the cluster is overloaded; a retry reuses the rebuilt rollups", requestTimeout)

// deadlines ends the overdue requests of a node while the cluster is overloaded. The oldest of a tenant is exempt while the
// node delays no other request, so that one that always needs longer can succeed.
type deadlines struct {
	searches *searchQueues

	mutex        sync.Mutex
	overdue      map[string][]context.Context // By tenant, the oldest first.
	slowAnswerAt time.Time                    // When a request last succeeded after slowRequestLatency.
}

// runWithDeadline returns no result of compute if the deadline ends it, requestTimeout after receivedAt or later.
func runWithDeadline[Result any](
	ctx context.Context, d *deadlines, tenant string, receivedAt time.Time, compute func(context.Context) (*Result, error),
) (*Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(requestTimeout-time.Since(receivedAt), func() {
		defer d.addOverdue(ctx, tenant)()
		cancelOnceDue(ctx, cancel, func() bool { return d.hasDeadline(ctx, tenant) })
	})
	defer timer.Stop()
	result, err := compute(ctx)
	if cause := context.Cause(ctx); cause != nil {
		return nil, cause
	}
	if err == nil && time.Since(receivedAt) > slowRequestLatency {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.slowAnswerAt = time.Now()
	}
	return result, err
}

// cancelOnceDue cancels ctx with errRequestTimeout as soon as hasDeadline is true.
func cancelOnceDue(ctx context.Context, cancel context.CancelCauseFunc, hasDeadline func() bool) {
	for ctx.Err() == nil && !hasDeadline() {
		_ = admission.Sleep(ctx, time.Second) // The loop checks ctx.
	}
	cancel(errRequestTimeout)
}

func (d *deadlines) addOverdue(ctx context.Context, tenant string) (remove func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.overdue == nil {
		d.overdue = map[string][]context.Context{}
	}
	d.overdue[tenant] = append(d.overdue[tenant], ctx)
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.overdue[tenant] = slices.DeleteFunc(d.overdue[tenant], func(other context.Context) bool { return other == ctx })
		if len(d.overdue[tenant]) == 0 {
			delete(d.overdue, tenant)
		}
	}
}

func (d *deadlines) hasDeadline(ctx context.Context, tenant string) bool {
	load, hasDelayedSearch := d.searches.getLoad(), d.searches.hasDelayedSearch()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return load.IsStarved() ||
		load.IsOverloaded() && (d.overdue[tenant][0] != ctx || hasDelayedSearch || time.Since(d.slowAnswerAt) < requestTimeout)
}

// runUntilOverdue cancels store during overload, after requestTimeout from receivedAt and at least minStoreTimeout.
func (d *deadlines) runUntilOverdue(ctx context.Context, receivedAt time.Time, store func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(max(requestTimeout-time.Since(receivedAt), minStoreTimeout), func() {
		cancelOnceDue(ctx, cancel, func() bool { return d.searches.getLoad().IsOverloaded() })
	})
	defer timer.Stop()
	if err := store(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// GetOverview is Engine.GetOverview with a deadline. After restarts, overviews under earlier snapshots need rows in place of
// rollups, and those that have gathered during the fault would delay each other and all reads for minutes.
func (s *Service) GetOverview(ctx context.Context, snapshot catalog.Snapshot, request OverviewRequest) (*Overview, error) {
	return runWithDeadline(ctx, &s.deadlines, snapshot.Tenant, time.Now(), func(ctx context.Context) (*Overview, error) {
		return s.Engine.GetOverview(ctx, snapshot, request)
	})
}
