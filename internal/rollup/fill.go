package rollup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// minFilledNanos is the length of the missing cells of a read, summed over its plans, from which it rebuilds them. A
// shorter scan takes less time than a wait for the rebuilds of others.
const minFilledNanos = 10 * summary.MinuteNanos

const awaitedStepTimeout = 2 * time.Minute

// fillGaps downloads or rebuilds the gaps that the plans of whole partitions would derive from rows, so that concurrent
// and later reads find them stored. It returns the last result of planScopes. A read of single services scans only
// their rows.
func (b *rebuilder) fillGaps(ctx context.Context, tenant string, planScopes func() [][]cellPlan) ([][]cellPlan, error) {
	plans := planScopes()
	planner := b.planFill(tenant, plans)
	if planner != nil && b.downloads.hasManifests() && len(planner.planJobs(segment.FinestLayers)) > 0 {
		group, demandedCells := planner.group, *planner.demand
		_ = b.runAwaitedStep(ctx, tenant, func(ctx context.Context, _ time.Time) error { // The rows remain as a source.
			return b.downloads.downloadDemand(ctx, group, demandedCells)
		})
		plans = planScopes()
		planner = b.planFill(tenant, plans)
	}
	if planner == nil {
		return plans, nil
	}
	for ctx.Err() == nil && len(planner.planJobs(segment.FinestLayers)) > 0 {
		if err := b.runAwaitedStep(ctx, tenant, planner.fillNewestCells); query.IsUnreadable(err) {
			return nil, err
		} else if err != nil {
			break // The read derives the remaining cells itself, and reports an error that persists.
		}
	}
	return planScopes(), ctx.Err()
}

// planFill returns a planner for the missing cells of plans, or nil if they are few.
func (b *rebuilder) planFill(tenant string, plans [][]cellPlan) *rebuildPlanner {
	var missing []model.TimeRange
	var totalNanos float64
	planner := &rebuildPlanner{rebuilder: b}
	for _, scopePlans := range plans {
		if scopePlans[0].Service != segment.AllServices || scopePlans[0].source == nil {
			continue
		}
		planner.group = append(planner.group, scopePlans[0].source.replica)
		for _, plan := range scopePlans {
			for _, cells := range slices.Concat(plan.missing...) {
				if cells.tables != summary.Metrics {
					missing = append(missing, cells.times)
					totalNanos += float64(cells.times.End) - float64(cells.times.Start)
				}
			}
		}
	}
	if totalNanos < float64(minFilledNanos) {
		return nil
	}
	planner.demand = &demand{tenant, segment.NewTimeSet(missing...).Align(summary.MinuteNanos)}
	return planner
}

// runAwaitedStep calls step, with the start of the wait, while it holds b.rebuildTurn. A step that has begun outlasts
// ctx, so reads whose timeout is shorter than the step still close the gap together.
func (b *rebuilder) runAwaitedStep(
	ctx context.Context, tenant string, step func(context.Context, time.Time) error,
) error {
	suspension, startTime := admission.Suspend(ctx), time.Now()
	defer suspension.Resume()
	b.fillingCount.Add(1)
	defer b.fillingCount.Add(-1)
	if cancel := b.cancelSlowStep.Load(); cancel != nil {
		(*cancel)()
	}
	if err := b.rebuildTurn.Acquire(suspension.GetContext(), tenant, 1); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		defer b.rebuildTurn.Release(tenant, 1)
		stepContext, cancel := context.WithTimeout(context.WithoutCancel(suspension.GetContext()), awaitedStepTimeout)
		defer cancel()
		defer context.AfterFunc(b.lifetime, cancel)()
		result <- callWithRecovery(stepContext, func(ctx context.Context) error { return step(ctx, startTime) })
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func selectAwaitedClass(*rebuildJob, model.TimeRange) admission.Class { return admission.Investigation }

// errFillSkipped states that other rows were unreadable during the wait for rebuilder.rebuildTurn. The cause can
// affect all tenants, whose retry timeouts must then run concurrently instead of in turn.
var errFillSkipped = errors.New("a preceding rebuild could not read its rows")

// fillNewestCells rebuilds the newest cells of p.demand that are still gaps, and removes them from it. It plans again,
// because the preceding holder of p.rebuildTurn has usually rebuilt the same cells.
func (p *rebuildPlanner) fillNewestCells(ctx context.Context, waitStartTime time.Time) error {
	jobs := p.planJobs(segment.FinestLayers)
	switch failure := &p.lastFillFailure; {
	case len(jobs) == 0:
		return nil
	case !failure.time.After(waitStartTime):
	case slices.ContainsFunc(jobs, failure.appliesTo):
		return failure.err
	default:
		return errFillSkipped
	}
	p.peers = p.listPeerReplicas(ctx, p.group)
	if jobs = p.planJobs(segment.FinestLayers); len(jobs) == 0 {
		return nil
	}
	times, err := p.selectNewestTimes(ctx, jobs[0])
	if slices.ContainsFunc(jobs, func(job *rebuildJob) bool { return job.usesRows && job.times.Overlaps(times) }) {
		p.metrics.rowScans.Inc()
	}
	p.demand.times = p.demand.times.Subtract(segment.TimeSet{times})
	for _, job := range jobs {
		for job.times = job.times.Intersect(segment.TimeSet{times}); len(job.times) > 0 && err == nil; {
			attemptedJob := *job
			if err = p.runNextStep(ctx, job, selectAwaitedClass); query.IsUnreadable(err) {
				p.lastFillFailure = fillFailure{job: attemptedJob, time: time.Now(), err: err}
			}
		}
	}
	return err
}

// fillFailure is a job whose rows were unreadable. The reads that waited for it share its error, because each repeat
// would take a retry timeout, for which all later reads wait too.
type fillFailure struct {
	job  rebuildJob
	time time.Time
	err  error
}

// appliesTo reports whether job needs all rows of the failed one.
func (f *fillFailure) appliesTo(job *rebuildJob) bool {
	return job.rebuildSource == f.job.rebuildSource && len(f.job.times.Subtract(job.times)) == 0 &&
		!slices.ContainsFunc(f.job.scopes, func(failedScope scope) bool { return !slices.Contains(job.scopes, failedScope) })
}
