package investigate

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// analysisTimeout bounds an analysis with the wait for its turn.
	analysisTimeout = 30 * time.Second
	// requestTimeout bounds all waits and attempts of a request on all nodes, apart from its wait for coverage. It ends
	// before the rollups forget the epoch of a new snapshot, after which a delayed investigation would need rows and
	// delay the others further.
	requestTimeout = limitQueueTimeout + analysisTimeout
	// minStoreTimeout is the time for storing a result that remains after an analysis of any duration.
	minStoreTimeout = 3 * time.Second
)

// errAnalysisTimeout is CodeRateLimited, which no layer repeats on another node.
var errAnalysisTimeout = model.Errorf(model.CodeRateLimited,
	"the analysis exceeded timeout=%s while the cluster is overloaded; a retry reuses the rebuilt rollups", analysisTimeout)

// runWithDeadline cancels analyze once it hasDeadline and has run for analysisTimeout, or requestTimeout has passed
// since receivedAt, and then returns no result. So an investigation that always needs longer, or waits for the bucket,
// can succeed.
func runWithDeadline[Result any](
	ctx context.Context, receivedAt time.Time, hasDeadline func() bool, analyze func(context.Context) (*Result, error),
) (*Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := cancelWhenOverdue(ctx, cancel, min(analysisTimeout, requestTimeout-time.Since(receivedAt)), hasDeadline)
	defer timer.Stop()
	result, err := analyze(ctx)
	if cause := context.Cause(ctx); cause != nil {
		return nil, cause
	}
	return result, err
}

// cancelWhenOverdue cancels ctx with errAnalysisTimeout at the first time after timeout at which hasDeadline is true.
func cancelWhenOverdue(
	ctx context.Context, cancel context.CancelCauseFunc, timeout time.Duration, hasDeadline func() bool,
) *time.Timer {
	return time.AfterFunc(timeout, func() {
		for ctx.Err() == nil && !hasDeadline() {
			_ = admission.Sleep(ctx, time.Second) // The loop checks ctx.
		}
		cancel(errAnalysisTimeout)
	})
}

// runOverview is runWithDeadline among the overviews of tenant. After restarts, those under earlier snapshots need rows in
// place of rollups, and the ones that have gathered during the fault would delay each other and all reads for minutes.
func (s *Service) runOverview(
	ctx context.Context, tenant string, compute func(context.Context) (*Overview, error),
) (*Overview, error) {
	s.overviews.addCount(tenant, 1)
	defer s.overviews.addCount(tenant, -1)
	hasDeadline := func() bool {
		return s.limits.getPressure() == admission.PressureStarved || s.overviews.hasSeveral(tenant) && s.limits.isOverloaded()
	}
	return runWithDeadline(ctx, time.Now(), hasDeadline, compute)
}

// GetOverview is Engine.GetOverview with a deadline.
func (s *Service) GetOverview(ctx context.Context, snapshot catalog.Snapshot, request OverviewRequest) (*Overview, error) {
	return s.runOverview(ctx, snapshot.Tenant, func(ctx context.Context) (*Overview, error) {
		return s.Engine.GetOverview(ctx, snapshot, request)
	})
}

type tenantCounts struct {
	mutex  sync.Mutex
	counts map[string]int // By tenant.
}

func (d *tenantCounts) addCount(tenant string, delta int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.counts == nil {
		d.counts = map[string]int{}
	}
	if d.counts[tenant] += delta; d.counts[tenant] == 0 {
		delete(d.counts, tenant)
	}
}

func (d *tenantCounts) hasSeveral(tenant string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.counts[tenant] > 1
}
