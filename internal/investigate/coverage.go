package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// loadCoverage reads the coverage of the current window for the services in scope.
func (a *analysis) loadCoverage(ctx context.Context) (err error) {
	var names []string
	if a.scope.Root != "" {
		names = append(slices.Concat(a.scope.ListServices(), a.absentCallees), a.scope.Root)
		slices.Sort(names)
	}
	a.coverage, err = a.GetCoverage(ctx, a.snapshot, slices.Compact(names), a.windows.current)
	return err
}

// getServiceCoverage returns the coverage of each incomplete signal of services, and perhaps of others. It reads those
// that a.coverage omits, which have no silent origin to retire.
func (a *analysis) getServiceCoverage(ctx context.Context, services []string) ([]coverage.Coverage, error) {
	hasOmissions := func(signalCoverage coverage.Coverage) bool { return signalCoverage.OmittedCount > 0 }
	if len(services) == 0 || !slices.ContainsFunc(a.coverage, hasOmissions) {
		return a.coverage, nil
	}
	coverages, err := a.GetCoverage(ctx, a.snapshot, services, a.windows.current)
	for index := range coverages {
		if listedIndex, isListed := slices.BinarySearchFunc(a.coverage, coverages[index],
			func(left, right coverage.Coverage) int {
				return cmp.Or(cmp.Compare(left.Service, right.Service), cmp.Compare(left.Signal, right.Signal))
			}); isListed {
			coverages[index] = a.coverage[listedIndex]
		}
	}
	return coverages, err
}

// addHeldEpochOmission keeps a chosen window that ends long before the request from getting the verdict no_anomaly.
func (a *analysis) addHeldEpochOmission() {
	if text := a.snapshot.DescribeDelay(); a.request.Current.IsZero() && text != "" {
		a.omissions = append(a.omissions, text)
	} else if text != "" && a.windows.current.End > a.snapshot.Epoch.SealedAt {
		a.notes = append(a.notes, text)
	}
}

// addRefusalNotes names the store's refusals as a reason for incomplete coverage.
func (a *analysis) addRefusalNotes() {
	for _, signal := range model.Signals {
		period, exists := a.snapshot.Epoch.FindRefusals(a.snapshot.Tenant, signal)
		if exists && slices.ContainsFunc(a.coverage, func(entry coverage.Coverage) bool {
			return entry.Signal == signal && !entry.Complete
		}) {
			subject := fmt.Sprintf("this tenant's %s", signal)
			ownRefusals := catalog.Refusals{Key: catalog.RefusalKey{Tenant: a.snapshot.Tenant, Signal: signal}, Period: period}
			if !slices.Contains(a.snapshot.Epoch.Refusals, ownRefusals) { // The period is that of all tenants.
				subject = fmt.Sprintf("many tenants' %s, which can include this tenant's,", signal)
			}
			a.notes = append(a.notes, fmt.Sprintf("The cluster has refused batches of %s with 429 or 503. "+
				"Coverage waits for the retries of those since %s.", subject,
				time.Unix(0, a.snapshot.Epoch.GetStartTime(period)).UTC().Format("15:04:05 UTC")))
		}
	}
}

func (a *analysis) addAssumptionNotes() {
	hasForgottenOrigins := func(signalCoverage coverage.Coverage) bool { return signalCoverage.HasForgottenOrigins }
	if index := slices.IndexFunc(a.coverage, hasForgottenOrigins); index >= 0 {
		a.notes = append(a.notes, fmt.Sprintf("Instances that went silent without closing, such as of %s, are no "+
			"longer tracked. If they still run, their records are missing.", a.coverage[index].Service))
	}
	hasRecentRecording := func(signalCoverage coverage.Coverage) bool { return signalCoverage.HasRecentRecording }
	if index := slices.IndexFunc(a.coverage, hasRecentRecording); index >= 0 {
		a.notes = append(a.notes,
			fmt.Sprintf("The history of new services, such as %s, arrived within the last minute. "+
				"If it was sent out of order, some of it can still be missing.", a.coverage[index].Service))
	}
	hasLateRecords := func(signalCoverage coverage.Coverage) bool { return signalCoverage.HasLateRecords }
	if index := slices.IndexFunc(a.coverage, hasLateRecords); index >= 0 {
		a.notes = append(a.notes, fmt.Sprintf("Within the last hour, records such as the %s of %s have arrived later than "+
			"coverage waits. Others that are as late can be missing.", a.coverage[index].Signal, a.coverage[index].Service))
	}
	a.addNodeOutageNote()
}

func (a *analysis) addNodeOutageNote() {
	if !slices.ContainsFunc(a.coverage, func(entry coverage.Coverage) bool { return entry.HasNodeOutage }) {
		return
	}
	startTime := a.snapshot.Epoch.GetStartTime(*a.snapshot.Epoch.NodeOutage)
	if a.windows.current.End > startTime-int64(coverage.LatenessBound) {
		a.notes = append(a.notes, fmt.Sprintf("A node of the cluster became unreachable at %s. The records of senders "+
			"without watermarks that still retry on that node are missing.", time.Unix(0, startTime).UTC().Format("15:04:05 UTC")))
	}
}

// retireSilentOrigins removes from a.coverage the silent origins whose requests are accounted for. It adds a note for
// each kind of origin that stops counting without such evidence.
func (a *analysis) retireSilentOrigins(ctx context.Context) error {
	a.addAssumptionNotes()
	if err := a.verifyReplacements(ctx); err != nil {
		return err
	}
	task, endedServices := servicesTask{Stops: map[string]instanceStops{}}, []string{}
	for index := range a.coverage {
		signalCoverage := &a.coverage[index]
		stops, exists := task.Stops[signalCoverage.Service]
		switch {
		case signalCoverage.SilentCount == 0:
		case a.hasServiceEnded(signalCoverage):
			signalCoverage.RetireSilent(a.windows.current)
			endedServices = append(endedServices, signalCoverage.Service)
		case exists || len(task.Services) < maxDetailedServices:
			if !exists {
				task.Services, stops.EndTime = append(task.Services, signalCoverage.Service), a.windows.current.End
			}
			stops.IsStrict = true
			stops.addOrigins(signalCoverage)
			task.Stops[signalCoverage.Service] = stops
		}
	}
	if len(endedServices) > 0 {
		a.notes = append(a.notes, fmt.Sprintf(
			"%d services, such as %s, count as ended: they have no callers, and have sent nothing for over an hour.",
			len(slices.Compact(endedServices)), endedServices[0]))
	}
	retiredServices, err := a.retireScaledDownServices(ctx, task)
	if err != nil {
		return err
	}
	return a.retireLongSilentOrigins(ctx, task, retiredServices)
}

// verifyReplacements adds an omission if the instances that count as replaced took their requests with them. A bad
// release can do that too, so the coverage stays as it is, and a cause can still be found.
func (a *analysis) verifyReplacements(ctx context.Context) error {
	task := servicesTask{Stops: map[string]instanceStops{}}
	for _, signalCoverage := range a.coverage {
		times := signalCoverage.ReplacedTimes
		stops, exists := task.Stops[signalCoverage.Service]
		if times.IsEmpty() || times.Start >= a.windows.current.End || !exists && len(task.Services) >= maxDetailedServices {
			continue
		}
		if !exists {
			task.Services = append(task.Services, signalCoverage.Service)
			stops = instanceStops{EndTime: a.windows.current.End, HasUnlistedHosts: true, HasSuccessors: true}
		}
		stops.Times = stops.Times.Union(times)
		stops.limitToDelivered(&signalCoverage)
		task.Stops[signalCoverage.Service] = stops
	}
	if len(task.Services) == 0 {
		return nil
	}
	services, err := a.runStopStep(ctx, task)
	a.possiblyStalledServices = services
	if len(services) > 0 {
		a.omissions = append(a.omissions, fmt.Sprintf("Instances of %s stopped delivering as new ones started, and "+
			"the request rate does not confirm their end. If they still run, their records are missing.",
			slices.Min(services)))
	}
	return err
}

// retireLongSilentOrigins repeats strictTask without IsStrict for the services with an old stop that it did not retire.
func (a *analysis) retireLongSilentOrigins(
	ctx context.Context, strictTask servicesTask, retiredServices []string,
) error {
	task := servicesTask{Stops: map[string]instanceStops{}}
	for _, service := range strictTask.Services {
		stops := strictTask.Stops[service]
		if stops.EndTime-stops.Times.Start >= longSilenceNanos && !slices.Contains(retiredServices, service) {
			stops.IsStrict = false
			task.Services, task.Stops[service] = append(task.Services, service), stops
		}
	}
	services, err := a.retireScaledDownServices(ctx, task)
	if len(services) > 0 {
		a.notes = append(a.notes, fmt.Sprintf("Instances of %d services, such as %s, count as ended after an hour of "+
			"silence. Their share of the requests was too small to confirm it.", len(services), slices.Min(services)))
	}
	return err
}

// retireScaledDownServices returns the services of task whose silent origins it has removed from a.coverage.
func (a *analysis) retireScaledDownServices(ctx context.Context, task servicesTask) ([]string, error) {
	if len(task.Services) == 0 {
		return nil, nil
	}
	services, err := a.runStopStep(ctx, task)
	for index := range a.coverage {
		signalCoverage := &a.coverage[index]
		if signalCoverage.SilentCount > 0 && slices.Contains(services, signalCoverage.Service) {
			signalCoverage.RetireSilent(a.windows.current)
		}
	}
	return services, err
}

// hasServiceEnded reports whether the service of signalCoverage is a finished job, or has been removed with its
// callers.
func (a *analysis) hasServiceEnded(signalCoverage *coverage.Coverage) bool {
	service := a.scope.Services[signalCoverage.Service]
	return signalCoverage.Service != a.scope.Root && !signalCoverage.HasSilentDeclaration &&
		signalCoverage.LastSilentTime+longSilenceNanos <= a.windows.current.Start &&
		(service == nil || service.CurrentRecords == detect.RecordCounts{}) &&
		len(a.scope.Graph.ListCallers(signalCoverage.Service)) == 0
}
