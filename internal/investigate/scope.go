package investigate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	// smallScopeSize is the number of services up to which the details of all are read.
	smallScopeSize = 64
	// In a larger scope they are read for up to maxDetailedServices whose health has detect.MinSuspectScore.
	maxDetailedServices = 256
)

// screenScope chooses the windows, and reads the health of each service in scope.
func (a *screenStage) screenScope(ctx context.Context) error {
	end := cmp.Or(a.followUp.tickNanos, a.followUp.endNanos, getDefaultEnd(a.snapshot.Epoch.SealedAt))
	err := a.screenWindow(ctx, end, 0)
	if err != nil || a.expiry.hasNoWindow {
		return err
	} else if !a.request.Current.IsZero() {
		return a.shortenLongWindow(ctx)
	}
	if a.getExtent().End < end {
		// The newest record of the whole tenant counts, because a service that has crashed sends none.
		newest, err := a.findNewestTime(ctx, end)
		if err != nil {
			return err
		}
		if newest > 0 && newest < end-summary.BucketNanos {
			silence := time.Duration(end - newest)
			end = model.FloorTime(newest+second, summary.BucketNanos)
			// The partial cell of the newest record would be a loss of spans, but it can hold all points of a scrape.
			var searchEnd int64
			if a.scope.SumRates(model.Traces, a.scope.ListServices()...) == 0 {
				searchEnd = model.FloorTime(newest, summary.BucketNanos) + summary.BucketNanos
			}
			if err := a.screenWindow(ctx, end, searchEnd); err != nil || a.expiry.hasNoWindow {
				return err
			}
			if silence > coverage.LatenessBound {
				a.omissions = append(a.omissions, fmt.Sprintf(
					"The tenant has no record of the last %s, so the time before its newest one was examined.",
					silence.Round(time.Second)))
			}
		}
	}
	start, predictedStart := selectDefaultStart(a.getExtent().Start, end), a.predictDefaultStart(end)
	isNear := a.followUp.previous != nil && max(start-predictedStart, predictedStart-start) <= minute
	if start == predictedStart || isNear || !a.windows.baseline.IsEmpty() {
		return nil
	}
	a.windows.current.Start = start
	return a.screenHealth(ctx)
}

// selectDefaultStart returns the start of the default window of a scope whose records begin at firstNanos. With little
// data, the second half is compared with the first.
func selectDefaultStart(firstNanos, endNanos int64) int64 {
	if length := endNanos - firstNanos; length < 2*defaultCurrentNanos {
		return model.FloorTime(endNanos-length/2, summary.BucketNanos)
	}
	return endNanos - defaultCurrentNanos
}

// predictDefaultStart is selectDefaultStart before the screen. It saves the ticks of a new tenant a second one.
func (a *scopeReader) predictDefaultStart(endNanos int64) int64 {
	var extent model.TimeRange
	if previous := a.followUp.previous; previous != nil {
		for _, service := range previous.Fleet.Services {
			extent = extent.Union(service.Extent)
		}
	}
	return selectDefaultStart(min(extent.Start, endNanos-2*minute), endNanos)
}

// needsShorterWindow reports whether screenScope replaces the default window, because the scope has little data.
func (a *scopeReader) needsShorterWindow() bool {
	current := a.windows.current
	return a.request.Current.IsZero() && a.windows.baseline.IsEmpty() && current.End-current.Start == defaultCurrentNanos &&
		current.End-a.getExtent().Start < 2*defaultCurrentNanos
}

func (a *scopeReader) getExtent() (extent model.TimeRange) {
	for service := range a.scope.IterateFindings() {
		extent = extent.Union(service.Extent)
	}
	return extent
}

// shortenLongWindow moves the start of a current window that has all records of the scope, and no baseline, to after
// the first of those. Its cells are then short enough to show an onset.
func (a *screenStage) shortenLongWindow(ctx context.Context) error {
	windows, extent := a.windows, a.getExtent()
	if !windows.baseline.IsEmpty() || extent.IsEmpty() ||
		extent.Start < model.FloorTime(windows.current.Start, minute) {
		return nil
	}
	first, err := a.findRecordTime(ctx, extent, query.OrderAscending)
	length := min(extent.End, windows.current.End) - first
	if err != nil || first == 0 || length < 2*minute {
		return err
	}
	windows.current.Start = model.FloorTime(first+min(max(length/8, minute), defaultBaselineNanos), summary.BucketNanos)
	a.windows, a.omissions = windows, append(a.omissions,
		"No record precedes the current window, so its first records were the baseline, and were not examined.")
	return a.screenHealth(ctx)
}

// findNewestTime returns the time of the tenant's last record before endNanos, or any time in the last cell if that has one. The
// rollups of its busiest service usually show that, without a query of every node.
func (a *scopeReader) findNewestTime(ctx context.Context, endNanos int64) (int64, error) {
	if a.record != nil && len(a.record.Fleet.Services) > 0 {
		busiest := slices.MaxFunc(a.record.Fleet.Services, func(left, right *detect.Findings) int {
			return cmp.Compare(left.Rates[model.Traces], right.Rates[model.Traces])
		})
		grid := summary.NewGrid(model.TimeRange{Start: endNanos - summary.BucketNanos, End: endNanos}, summary.BucketNanos)
		services, err := callerStep.runOnOwners(ctx, a.reader,
			servicesTask{Services: []string{busiest.Service}, Layout: cellLayout{Grids: summary.Grids{grid}}})
		if err != nil || len(services) > 0 && services[0].Rates[model.Traces] > 0 {
			return grid.StartNanos, err
		}
	}
	return a.findRecordTime(ctx, model.TimeRange{End: endNanos}, query.OrderDescending)
}

// findRecordTime returns the time of the tenant's first record of times in the given order, or 0.
func (r reader) findRecordTime(ctx context.Context, times model.TimeRange, order string) (timeNanos int64, _ error) {
	request := setTimes(query.Request{Fields: []string{"service"}, Order: order, Limit: 1}, times)
	for _, request.Signal = range model.Signals {
		result, err := r.Queries.Execute(ctx, r.snapshot, request)
		if err != nil {
			return 0, err
		}
		for _, row := range result.Rows {
			if timeNanos = int64(row.Time); order == query.OrderDescending {
				request.Start = row.Time
			} else {
				request.End = row.Time + 1
			}
		}
	}
	return timeNanos, nil
}

func (a *screenStage) screenWindow(ctx context.Context, defaultEnd, searchEnd int64) (err error) {
	a.omissions = nil
	a.windows, a.notes, err = resolveWindows(a.request,
		model.TimeRange{Start: a.predictDefaultStart(defaultEnd), End: defaultEnd})
	if err != nil {
		return err
	}
	a.windows.searchEnd, a.windows.hiddenSignals = searchEnd, a.followUp.hiddenSignals
	if a.windows, a.expiry, err = a.excludeExpiredTimes(ctx, a.windows); err != nil || a.expiry.hasNoWindow {
		return err
	}
	a.noteExpiredHistory()
	return a.screenHealth(ctx)
}

// screenHealth finds the scope, and reads its health in a.windows.
func (a *screenStage) screenHealth(ctx context.Context) error {
	if err := a.describeTenant(ctx); err != nil {
		return err
	}
	a.maskEndedFaults()
	a.layout, a.isFleetWide, a.isLarge, a.absentCallees = weekPrecision.layOutCells(a.windows), false, false, nil
	if a.request.Service == "" {
		a.layout = healthPrecision.layOutCells(a.windows.extendToMinute())
	}
	a.scope = &localize.Scope{
		Timeline: a.layout.buildTimeline(), Root: a.request.Service, Services: map[string]*detect.Findings{},
		Deliveries: map[string][2]localize.Delivery{},
	}
	if a.request.Service == "" {
		return a.screenFleet(ctx)
	}
	a.startReadAhead(ctx)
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

// maskEndedFaults leaves out the wide episodes that are over, unless the request is about their time or has a baseline.
func (a *screenStage) maskEndedFaults() {
	current := a.windows.current
	endNanos := current.End
	if !a.windows.baseline.IsEmpty() {
		return
	} else if !a.request.Current.IsZero() {
		endNanos = current.Start
	}
	a.windows.explainedTimes = cmp.Or(a.record, a.followUp.previous).ListExplainedTimes(endNanos)
	for _, times := range a.windows.explainedTimes {
		if times.End > current.Start+summary.BucketNanos {
			a.notes = appendDistinct(a.notes, []string{fmt.Sprintf(
				"A fault of many services lasted from about %s to %s. Only a request about that time examines it.",
				report.FormatClock(times.Start+summary.BucketNanos),
				report.FormatClock(times.End-summary.BucketNanos))})
		}
	}
}

// widenScope adds the services without traces, because nothing tells which of them a root without traces calls.
func (a *screenStage) widenScope(ctx context.Context) error {
	knownFindings := maps.Clone(a.scope.Services)
	if err := a.screenFleet(ctx); err != nil {
		return err
	}
	a.scope.RemoveServices(func(name string, service *detect.Findings) bool {
		return knownFindings[name] == nil && service.Rates[model.Traces] > 0
	})
	if len(a.scope.Services) > len(knownFindings) && !a.windows.hiddenSignals[model.Traces] {
		a.notes = append(a.notes, a.scope.Root+" has no traces, so all services without traces were examined.")
	}
	return nil
}

func (a *screenStage) screenFleet(ctx context.Context) error {
	a.isFleetWide, a.isLarge = true, a.tenantSize > 2*smallScopeSize
	services, err := a.runScreen(ctx, nil)
	a.scope.SetFleet(services)
	return err
}

// screenDownstream adds those of names that have records, and the services that their peer attributes name.
func (a *screenStage) screenDownstream(ctx context.Context, names []string) error {
	knownFindings := map[string]*detect.Findings{}
	a.isLarge = a.isLarge || a.isRecordedScopeLarge(names)
	for len(names) > 0 {
		if err := a.readHealth(ctx, names, knownFindings); err != nil {
			return err
		}
		var nextNames []string
		for _, name := range names {
			service := knownFindings[name]
			if service != nil && a.scope.Services[name] == nil {
				a.scope.Services[name], nextNames = service, append(nextNames, listCalleeNames(service)...)
			} else if a.scope.Services[name] == nil {
				a.absentCallees = append(a.absentCallees, name)
			}
		}
		names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nextNames))), func(name string) bool {
			return a.scope.Services[name] != nil
		})
		// A peer can stand for several names, and many are of no service.
		if !a.isLarge && (len(a.scope.Services) > smallScopeSize || len(names) > maxDetailedServices) {
			a.isLarge, names = true, append(a.scope.ListServices(), names...)
			clear(a.scope.Services)
			clear(knownFindings)
		}
	}
	a.scope.ConnectPeers()
	return nil
}

// isRecordedScopeLarge reports whether a new scope of names has over smallScopeSize services in the record.
func (a *screenStage) isRecordedScopeLarge(names []string) bool {
	isAbsent := func(name string) bool { return a.record.GetService(name) == nil }
	return a.record != nil && len(a.scope.Services) == 0 &&
		len(slices.DeleteFunc(listRecordedCallees(a.record, names), isAbsent)) > smallScopeSize
}

// readHealth adds to knownFindings the health of those of names that it lacks. It saves round trips by adding what they call
// according to the record, directly or not.
func (a *screenStage) readHealth(ctx context.Context, names []string, knownFindings map[string]*detect.Findings) error {
	var services []string
	for _, name := range listRecordedCallees(a.record, names) {
		if _, isKnown := knownFindings[name]; !isKnown && a.scope.Services[name] == nil {
			knownFindings[name], services = nil, append(services, name)
		}
	}
	if len(services) == 0 {
		return nil
	}
	findings, err := a.runScreen(ctx, services)
	for _, service := range findings {
		knownFindings[service.Service] = service
	}
	return err
}

// listCalleeNames returns the service names for which the peers of service can stand.
func listCalleeNames(service *detect.Findings) (names []string) {
	for _, peer := range service.Peers {
		semconv.MatchService(peer.Name, peer.Kind, func(name string) bool {
			if name != "" {
				names = append(names, name)
			}
			return false
		})
	}
	return slices.Compact(names)
}
