package rollup

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// minFilledNanos is the length of the missing cells of a read, summed over its plans, from which it rebuilds them. A
// shorter scan takes less time than a wait for the rebuilds of others.
const minFilledNanos = 10 * summary.MinuteNanos

// fillGaps rebuilds the gaps that the plans of whole partitions would derive from rows, so that concurrent and later
// reads find them stored. It reports whether plans can be outdated. A read of single services scans only their rows.
func (s *Store) fillGaps(ctx context.Context, tenant string, plans [][]cellPlan) (bool, error) {
	var missing []model.TimeRange
	var totalNanos float64
	planner := rebuildPlanner{Store: s}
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
		return false, nil
	}
	planner.demand = &demand{tenant, segment.NewTimeSet(missing...).Align(summary.MinuteNanos)}
	for len(planner.planJobs(segment.FinestLayers)) > 0 {
		if err := s.fillNewestCells(ctx, &planner); query.IsUnreadable(err) {
			return false, err
		} else if err != nil {
			break // The read derives the remaining cells itself, and reports an error that persists.
		}
	}
	return true, ctx.Err()
}

// fillNewestCells rebuilds the newest cells of planner.demand that are still gaps, and removes them from it. It plans
// only once it holds s.rebuildTurn, because the preceding holder has usually rebuilt the same cells.
func (s *Store) fillNewestCells(ctx context.Context, planner *rebuildPlanner) error {
	startTime, tenant := time.Now(), planner.demand.tenant
	s.fillingCount.Add(1)
	defer s.fillingCount.Add(-1)
	if cancel := s.cancelSlowStep.Load(); cancel != nil {
		(*cancel)()
	}
	if err := s.rebuildTurn.Acquire(ctx, tenant, 1); err != nil {
		return err
	}
	defer s.rebuildTurn.Release(tenant, 1)
	jobs := planner.planJobs(segment.FinestLayers)
	if len(jobs) == 0 {
		return nil
	}
	if failure := s.fillFailures[tenant]; failure.time.After(startTime) && slices.ContainsFunc(jobs, failure.appliesTo) {
		return failure.err
	}
	s.metrics.rowScans.Inc()
	times, err := s.selectNewestTimes(ctx, jobs[0])
	planner.demand.times = planner.demand.times.Subtract(segment.TimeSet{times})
	for _, job := range jobs {
		for job.times = job.times.Intersect(segment.TimeSet{times}); len(job.times) > 0 && err == nil; {
			attemptedJob := *job
			if err = s.runNextStep(ctx, job, true); query.IsUnreadable(err) {
				s.fillFailures[tenant] = fillFailure{job: attemptedJob, time: time.Now(), err: err}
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
