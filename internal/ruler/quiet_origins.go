package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	// A host or an origin has a rate if it has logged in minRateStepCount steps of the rateWindow before a stop.
	rateStep, rateWindow, minRateStepCount = 5 * time.Second, time.Hour, 6
	// Evaluations wait coverage.LatenessBound for a silent origin, and then catch up. With quietHoldDuration, its alert
	// still fires for longer than Alertmanager's default group_wait.
	quietHoldDuration = coverage.LatenessBound + time.Minute
	// sparseHoldDuration is the time for which the silence of an origin holds alerts if its host has had no rate.
	sparseHoldDuration = 15 * time.Minute
	// quietCheckTimeout limits the queries for the origins of one rule. Those that remain count as late.
	quietCheckTimeout = 5 * time.Second
)

// hasOnlyLogsStopped reports whether no other signal of the unaccounted log origin source is known to have stopped.
func hasOnlyLogsStopped(coverages []coverage.Coverage, entry *coverage.Coverage, source string) bool {
	isSource := func(origin coverage.SourceProgress) bool { return origin.Source == source }
	for index := range coverages {
		if other := &coverages[index]; other.Service == entry.Service && other.Signal != model.Logs &&
			(other.UnaccountedCount > len(other.Unaccounted) || slices.ContainsFunc(other.Unaccounted, isSource)) {
			return false
		}
	}
	return true
}

// logActivity is what the logs of a host show of one of its origins that has stopped.
type logActivity struct{ hasRate, hasHostRate, hasHostContinued bool }

// isQuiet reports whether the origin is more likely to have nothing to log than to be late, silence after its stop.
func (a logActivity) isQuiet(silence time.Duration) bool {
	if a.hasHostContinued { // With a rate, it can have a sender of its own.
		return !a.hasRate && silence >= quietHoldDuration || silence >= coverage.StopHorizon
	}
	return !a.hasHostRate && silence >= sparseHoldDuration
}

// checkQuiet reports whether the silence of origin is no reason to hold an alert. It is false after an error.
func (f *lateOriginFinder) checkQuiet(ctx context.Context, origin lateOrigin) bool {
	isQuiet, isChecked := f.isQuiet[origin]
	if !origin.canBeQuiet || isChecked {
		return isQuiet
	}
	if f.isQuiet == nil {
		f.isQuiet, f.quietDeadline = map[lateOrigin]bool{}, time.Now().Add(quietCheckTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, f.quietDeadline)
	defer cancel()
	activity, err := f.measureActivity(ctx, origin)
	f.isQuiet[origin] = err == nil && activity.isQuiet(f.getQueryTime().Sub(time.Unix(0, origin.stop.Start)))
	return f.isQuiet[origin]
}

type activityKey struct {
	tenant string
	origin lateOrigin
}

func (f *lateOriginFinder) measureActivity(ctx context.Context, origin lateOrigin) (logActivity, error) {
	isOfHost := query.Filter{Field: "host", Op: query.OpEqual, Value: origin.host}
	isOfService := query.Filter{Field: "service", Op: query.OpEqual, Value: origin.service}
	countSteps := func(ctx context.Context, times model.TimeRange, filters ...query.Filter) (int, error) {
		result, err := f.options.Log.Queries.Execute(ctx, f.snapshot, query.Request{
			Signal: model.Logs, Start: model.Time(times.Start), End: model.Time(max(times.Start, times.End)),
			Filter: filters, Step: rateStep.String(), Aggregates: []query.Aggregate{{Op: query.OpCount}},
			Limit: minRateStepCount,
		})
		if err != nil {
			return 0, err
		}
		return len(result.Rows), nil
	}
	activity, err := f.activities.GetOrCompute(ctx, activityKey{f.group.tenant, origin},
		func(ctx context.Context) (_ logActivity, sizeBytes int64, _ error) {
			const overheadBytes = 256
			times, filters := model.TimeRange{Start: origin.stop.End - int64(rateWindow), End: origin.stop.End}, []query.Filter{}
			if origin.host != "" {
				filters = append(filters, isOfHost)
			}
			ownCount, err := countSteps(ctx, times, append(filters, isOfService)...)
			hostCount := ownCount
			if err == nil && ownCount < minRateStepCount && origin.host != "" {
				hostCount, err = countSteps(ctx, times, isOfHost)
			}
			return logActivity{hasRate: ownCount >= minRateStepCount, hasHostRate: hostCount >= minRateStepCount},
				int64(overheadBytes + 2*len(origin.name)), err
		})
	if err != nil || origin.host == "" {
		return activity, err
	}
	// The last records of a host arrive together, so only those well after the stop show that it has continued.
	startTime := max(f.getQueryTime().Add(-f.group.Interval).UnixNano(), origin.stop.End+int64(time.Minute))
	isOfService.Op = query.OpNotEqual
	laterTimes := model.TimeRange{Start: startTime, End: f.snapshot.Epoch.SealedAt}
	laterCount, err := countSteps(ctx, laterTimes, isOfHost, isOfService)
	activity.hasHostContinued = laterCount > 0
	return activity, err
}
