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

// boundMissingTraffic sets the bound of each stop in a.coverage. It accepts the stops of each service whose bound is at most
// coverage.MaxMissingShare, and makes the others a.possiblyStalledServices.
func (a *analysis) boundMissingTraffic(ctx context.Context) error {
	a.addAssumptionNotes()
	task := servicesTask{Stops: map[string][]stopTask{}}
	var stops []*coverage.Stop
	windows := map[string]model.TimeRange{}
	for index := range a.coverage {
		if entry := &a.coverage[index]; !entry.Complete {
			window := cmp.Or(windows[entry.Service], a.windows.current)
			windows[entry.Service] = model.TimeRange{Start: window.Start, End: min(window.End, entry.CoveredWithoutStops)}
		}
	}
	for index := range a.coverage {
		entry := &a.coverage[index]
		if a.hasServiceStopped(entry) {
			entry.OldUnaccountedCount, entry.UnaccountedCount, entry.Unaccounted, entry.Stops = entry.UnaccountedCount, 0, nil, nil
		}
		for stopIndex, stop := range entry.Stops {
			if task.Stops[entry.Service] == nil {
				task.Services = append(task.Services, entry.Service)
			}
			task.Stops[entry.Service] = append(task.Stops[entry.Service],
				stopTask{len(stops), stop, entry.Signal, entry.MeasurableThrough, windows[entry.Service]})
			stops = append(stops, &entry.Stops[stopIndex])
		}
	}
	if len(stops) > 0 {
		bounds, err := stopStep.runOnOwners(ctx, a.reader, task)
		if err != nil {
			return err
		}
		for _, result := range bounds {
			stop := stops[result.Index]
			stop.Bound = result.Bound
			stop.IsRecent = stop.IsRecent || result.IsUndecided && stop.Times.Start >= a.windows.current.Start+minTrimmedNanos
		}
	}
	isStalled := map[string]bool{}
	for index := range a.coverage {
		entry := &a.coverage[index]
		// A recent stop only ends the covered time earlier, unless no other instance delivers the signal.
		if !isStalled[entry.Service] && entry.SumBounds(entry.TimelyCount == 0).MissingShare > coverage.MaxMissingShare {
			isStalled[entry.Service], a.possiblyStalledServices = true, append(a.possiblyStalledServices, entry.Service)
		}
	}
	for index := range a.coverage {
		if entry := &a.coverage[index]; !isStalled[entry.Service] && (entry.UnaccountedCount > 0 || entry.Status == coverage.StatusUnaccounted) {
			entry.AcceptStops(a.windows.current)
		}
	}
	return nil
}

// hasServiceStopped reports whether the service of entry has sent nothing since the coverage.StopHorizon, and neither the
// request nor a caller needs it.
func (a *analysis) hasServiceStopped(entry *coverage.Coverage) bool {
	if entry.Status != coverage.StatusUnaccounted || entry.LastStopTime+int64(coverage.StopHorizon) >= a.windows.current.Start {
		return false
	}
	service := a.scope.Services[entry.Service]
	hasRecords := service != nil && service.CurrentRecords != detect.RecordCounts{}
	return !hasRecords && entry.Service != a.scope.Root && len(a.scope.Graph.ListCallers(entry.Service)) == 0
}
