package investigate

import (
	"cmp"
	"context"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// minTrimmedNanos is the shortest part of the current window that a stop can leave by ending the covered time.
const minTrimmedNanos = 30 * second

// boundMissingTraffic applies boundStops to a.coverage, without the services that have stopped for good.
func (a *coverageStage) boundMissingTraffic(ctx context.Context) (err error) {
	a.addAssumptionNotes()
	for index := range a.coverage {
		if entry := &a.coverage[index]; a.hasServiceStopped(entry) {
			entry.OldUnaccountedCount, entry.UnaccountedCount, entry.Unaccounted, entry.Stops = entry.UnaccountedCount, 0, nil, nil
			entry.AcceptStops(a.windows.current)
		}
	}
	a.possiblyStalledServices, err = a.boundStops(ctx, a.coverage, a.windows.current)
	return err
}

// boundStops sets the bound of each stop in coverages, which are those of window. It accepts the stops of each service whose
// bound is at most coverage.MaxMissingShare, and returns the other services.
func (r reader) boundStops(
	ctx context.Context, coverages []coverage.Coverage, window model.TimeRange,
) (stalledServices []string, _ error) {
	if err := r.setStopBounds(ctx, coverages, window); err != nil {
		return nil, err
	}
	isStalled := map[string]bool{}
	for index := range coverages {
		entry := &coverages[index]
		// A recent stop only ends the covered time earlier, unless no other instance delivers the signal.
		if !isStalled[entry.Service] && entry.SumBounds(entry.TimelyCount == 0).MissingShare > coverage.MaxMissingShare {
			isStalled[entry.Service], stalledServices = true, append(stalledServices, entry.Service)
		}
	}
	for index := range coverages {
		if entry := &coverages[index]; entry.UnaccountedCount > 0 && !isStalled[entry.Service] {
			entry.AcceptStops(window)
		}
	}
	return stalledServices, nil
}

func (r reader) setStopBounds(ctx context.Context, coverages []coverage.Coverage, window model.TimeRange) error {
	coveredEnds := map[string]int64{}
	for index := range coverages {
		if entry := &coverages[index]; !entry.Complete {
			coveredEnds[entry.Service] = min(cmp.Or(coveredEnds[entry.Service], window.End), entry.CoveredWithoutStops)
		}
	}
	task := servicesTask{Stops: map[string][]stopTask{}}
	var stops []*coverage.Stop
	for index := range coverages {
		entry := &coverages[index]
		for stopIndex, stop := range entry.Stops {
			if task.Stops[entry.Service] == nil {
				task.Services = append(task.Services, entry.Service)
			}
			covered := model.TimeRange{Start: window.Start, End: coveredEnds[entry.Service]}
			task.Stops[entry.Service] = append(task.Stops[entry.Service],
				stopTask{len(stops), stop, entry.Signal, entry.MeasurableThrough, covered})
			stops = append(stops, &entry.Stops[stopIndex])
		}
	}
	if len(stops) == 0 {
		return nil
	}
	bounds, err := r.runStopStep(ctx, task)
	for _, result := range bounds {
		stop := stops[result.Index]
		stop.Bound, stop.IsUndecided = result.Bound, result.IsUndecided
		stop.IsRecent = stop.IsRecent || result.IsUndecided && stop.Times.Start >= window.Start+minTrimmedNanos
	}
	return err
}

// hasServiceStopped reports whether the service of entry has sent nothing since the coverage.StopHorizon, and neither the
// request nor a caller needs it.
func (a *coverageStage) hasServiceStopped(entry *coverage.Coverage) bool {
	if entry.Status != coverage.StatusUnaccounted || entry.LastStopTime+int64(coverage.StopHorizon) >= a.windows.current.Start {
		return false
	}
	service := a.scope.Services[entry.Service]
	hasRecords := service != nil && service.CurrentRecords != detect.RecordCounts{}
	return !hasRecords && entry.Service != a.scope.Root && len(a.scope.Graph.ListCallers(entry.Service)) == 0
}
