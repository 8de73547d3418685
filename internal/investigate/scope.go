package investigate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// smallScopeSize is the number of services up to which the details of all are read.
	smallScopeSize = 64
	// In a larger scope they are read for up to maxDetailedServices whose health has minDetailScore.
	maxDetailedServices = 256
	minDetailScore      = 0.7
)

// screenScope chooses the windows, and reads the health of each service in scope.
func (a *analysis) screenScope(ctx context.Context) error {
	end := model.FloorTime(a.snapshot.Epoch.SealedAt-exportDelayNanos, summary.BucketNanos)
	err := a.screenWindow(ctx, model.TimeRange{Start: end - defaultCurrentNanos, End: end})
	if err != nil || !a.request.Current.IsZero() {
		return err
	}
	if a.getExtent().End < end {
		// The newest record of the whole tenant counts, because a service that has crashed sends none.
		newest, err := a.findNewestTime(ctx, end)
		if err != nil {
			return err
		}
		if newest > 0 && newest < end-summary.BucketNanos {
			end = model.FloorTime(newest+second, summary.BucketNanos)
			if err := a.screenWindow(ctx, model.TimeRange{Start: end - defaultCurrentNanos, End: end}); err != nil {
				return err
			}
		}
	}
	// With little data, the second half is compared with the first.
	if length := end - a.getExtent().Start; length < 2*defaultCurrentNanos && a.windows.baseline.IsEmpty() {
		a.windows.current.Start = model.FloorTime(end-length/2, summary.BucketNanos)
	}
	return nil
}

func (a *analysis) getExtent() (extent model.TimeRange) {
	for _, service := range a.scope.Services {
		extent = extent.Union(service.Extent)
	}
	return extent
}

// findNewestTime returns the time of the tenant's last record before endNanos, or 0.
func (r reader) findNewestTime(ctx context.Context, endNanos int64) (newest int64, _ error) {
	request := query.Request{
		End: model.Time(endNanos), Fields: []string{"service"}, Order: query.OrderDescending, Limit: 1,
	}
	for _, request.Signal = range model.Signals {
		request.Start = model.Time(newest)
		result, err := r.Queries.Execute(ctx, r.snapshot, request)
		if err != nil {
			return 0, err
		}
		for _, row := range result.Rows {
			newest = int64(row.Time)
		}
	}
	return newest, nil
}

func (a *analysis) screenWindow(ctx context.Context, defaultCurrent model.TimeRange) (err error) {
	a.windows, a.notes, err = resolveWindows(a.request, defaultCurrent)
	if err != nil {
		return err
	}
	cells := healthPrecision
	if a.request.Service != "" {
		cells.lookback = append(slices.Clip(cells.lookback), weekResolution)
	}
	screenedWindows := a.windows
	if a.request.Service == "" {
		screenedWindows = screenedWindows.extendToMinute()
	}
	a.layout, a.isFleetWide = cells.layOutCells(screenedWindows), false
	a.scope = &localize.Scope{
		Timeline: a.layout.buildTimeline(), Root: a.request.Service, Services: map[string]*detect.Findings{},
		Deliveries: map[string][2]localize.Delivery{},
	}
	if a.request.Service == "" {
		return a.screenFleet(ctx)
	}
	if err := a.screenDownstream(ctx, []string{a.request.Service}); err != nil {
		return err
	}
	root := a.scope.Services[a.request.Service]
	switch {
	case root == nil:
		return nil
	case root.Rates[model.Traces] == 0:
		return a.widenScope(ctx)
	default:
		return a.discoverCalls(ctx)
	}
}

// widenScope adds the services without traces, because nothing tells which of them a root without traces calls.
func (a *analysis) widenScope(ctx context.Context) error {
	knownFindings := maps.Clone(a.scope.Services)
	if err := a.screenFleet(ctx); err != nil {
		return err
	}
	maps.DeleteFunc(a.scope.Services, func(name string, service *detect.Findings) bool {
		return knownFindings[name] == nil && service.Rates[model.Traces] > 0
	})
	if len(a.scope.Services) > len(knownFindings) {
		a.notes = append(a.notes, a.scope.Root+" has no traces, so all services without traces were examined.")
	}
	return nil
}

func (a *analysis) screenFleet(ctx context.Context) error {
	services, err := healthStep.runOnOwners(ctx, a.reader, servicesTask{Layout: a.layout})
	a.isFleetWide = true
	a.storeFleetHints(services)
	a.scope.SetFleet(services)
	return err
}

// screenDownstream adds those of names that have records, and the services that their peer attributes name.
func (a *analysis) screenDownstream(ctx context.Context, names []string) error {
	knownFindings := map[string]*detect.Findings{}
	for len(names) > 0 {
		if err := a.readHealth(ctx, names, knownFindings); err != nil {
			return err
		}
		var nextNames []string
		for _, name := range names {
			service := knownFindings[name]
			if service != nil && !service.Extent.IsEmpty() && a.scope.Services[name] == nil {
				callees := listCalleeNames(service)
				a.storeHint(name, callees)
				a.scope.Services[name], nextNames = service, append(nextNames, callees...)
			}
		}
		names = nextNames
	}
	a.scope.ConnectPeers()
	return nil
}

// selectDetailedServices returns the services whose details are read.
func (a *analysis) selectDetailedServices() []string {
	names := a.scope.ListServices()
	if len(names) <= smallScopeSize {
		return names
	}
	getScore := func(name string) float64 {
		if name == a.scope.Root || slices.Contains(a.namedServices, name) {
			return math.Inf(1)
		}
		return a.scope.Services[name].Score
	}
	names = slices.DeleteFunc(names, func(name string) bool { return getScore(name) < minDetailScore })
	slices.SortStableFunc(names, func(left, right string) int { return cmp.Compare(getScore(right), getScore(left)) })
	if len(names) > maxDetailedServices {
		a.omissions = append(a.omissions,
			fmt.Sprintf("The health of %d services has moved, and only the worst %d were examined.",
				len(names), maxDetailedServices))
		return names[:maxDetailedServices]
	}
	a.notes = append(a.notes, fmt.Sprintf(
		"Operations, log templates and hosts were examined in the %d services whose totals have moved.", len(names)))
	return names
}

// examineScope replaces the symptoms of the health rollups with those of the details, on a finer timeline.
func (a *analysis) examineScope(ctx context.Context) error {
	task := servicesTask{Services: a.selectDetailedServices()}
	var lookbackNanos int64
	for _, symptom := range a.scope.ListSymptoms() {
		lookbackNanos = max(lookbackNanos, a.windows.current.End-a.scope.Timeline.GetTimes(symptom.BaselineCells).End)
	}
	a.layout = detailPrecision.extendTo(2 * lookbackNanos).layOutCells(a.windows)
	a.scope.Timeline, task.Layout = a.layout.buildTimeline(), a.layout
	for _, service := range a.scope.Services {
		service.Symptoms, service.Observations, service.MissingSpans = nil, nil, model.TimeRange{}
	}
	if len(task.Services) == 0 {
		return nil
	}
	if !a.request.Symptom.IsZero() {
		task.Metric = a.request.Symptom.Metric
	}
	progress, err := a.loadProgress(ctx, task.Services)
	if err != nil {
		return err
	}
	task.Progress, task.MinDeviance = progress, a.scope.ComputeMinTracedDeviance()
	services, err := detailStep.runOnOwners(ctx, a.reader, task)
	for _, service := range services {
		a.scope.Services[service.Service] = service
	}
	return err
}

// removeEndedSymptoms leaves only the harm that is going on, and returns the rest.
func (a *analysis) removeEndedSymptoms() (endedSymptoms []*detect.Symptom) {
	for _, symptom := range a.scope.ListSymptoms() {
		if !symptom.IsOngoing && !symptom.IsProvisional {
			endedSymptoms = append(endedSymptoms, new(*symptom))
		}
	}
	for _, service := range a.scope.Services {
		service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return !symptom.IsOngoing
		})
	}
	return endedSymptoms
}
