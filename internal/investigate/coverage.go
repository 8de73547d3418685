package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
)

// loadCoverage reads the coverage of the current window for the services in scope.
func (a *coverageStage) loadCoverage(ctx context.Context) (err error) {
	names := a.listCoveredServices()
	a.coverage, err = readOnce(ctx, func(ctx context.Context) ([]coverage.Coverage, error) {
		return a.GetCoverage(ctx, a.snapshot, names, a.windows.current)
	}, names, a.windows.current)
	return err
}

// listCoveredServices returns the sorted names whose coverage the scope needs, or nil for all.
func (a *coverageStage) listCoveredServices() []string {
	if a.scope.Root == "" {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(append(slices.Concat(a.scope.ListServices(), a.absentCallees), a.scope.Root))))
}

// getServiceCoverage returns the coverage of each incomplete signal of services, and perhaps of others. It reads those
// that a.coverage omits, which have no unaccounted origin.
func (a *coverageStage) getServiceCoverage(ctx context.Context, services []string) ([]coverage.Coverage, error) {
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
func (a *coverageStage) addHeldEpochOmission() {
	if text := a.snapshot.DescribeDelay(); a.request.Current.IsZero() && text != "" {
		a.omissions = append(a.omissions, text)
	} else if text != "" && a.windows.current.End > a.snapshot.Epoch.SealedAt {
		a.notes = append(a.notes, text)
	}
}

// addRefusalNotes names the store's refusals as a reason for incomplete coverage.
func (a *coverageStage) addRefusalNotes() {
	for _, signal := range model.Signals {
		if a.snapshot.Epoch.HasRareRefusals(a.snapshot.Tenant, signal) {
			a.notes = append(a.notes, fmt.Sprintf("The cluster has refused under %g%% of the recent batches of %s with 429 or 503. "+
				"Without watermarks, those that were refused repeatedly can be missing.", 100*catalog.MaxRareRefusalShare, signal))
		}
		period, exists := a.snapshot.Epoch.FindRefusals(a.snapshot.Tenant, signal)
		if exists && a.snapshot.Epoch.LeaseTime-period.Start > catalog.MaxRetryAge {
			a.notes = append(a.notes, fmt.Sprintf("The cluster has refused batches of %s for over %g minutes, which is as long as coverage "+
				"waits. Without watermarks, those of senders that retry for longer can be missing.", signal, catalog.MaxRetryAge.Minutes()))
		} else if exists && slices.ContainsFunc(a.coverage, func(entry coverage.Coverage) bool {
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

// addAssumptionNotes states each reason for which covered time can lack records, with one example.
func (a *coverageStage) addAssumptionNotes() {
	addNote := func(isSelected func(coverage.Coverage) bool, format string) {
		if index := slices.IndexFunc(a.coverage, isSelected); index >= 0 {
			a.notes = append(a.notes, fmt.Sprintf(format, a.coverage[index].Signal, a.coverage[index].Service))
		}
	}
	addNote(func(entry coverage.Coverage) bool { return entry.HasForgottenOrigins },
		"Origins that have long been silent, such as some of the %s of %s, are no longer tracked. "+
			"If their instances still run, their records can be missing.")
	addNote(func(entry coverage.Coverage) bool { return entry.HasRecentRecording },
		"The history of new services, such as the %s of %s, arrived within the last minute. "+
			"If it was sent out of order, some of it can still be missing.")
	addNote(func(entry coverage.Coverage) bool { return entry.HasLateRecords },
		"Within the last hour, records such as the %s of %s have arrived later than coverage waits. "+
			"Others that are as late can be missing.")
	addNote(func(entry coverage.Coverage) bool { return entry.HasStoppedSignal },
		"A running instance has not sent a signal for over 15 minutes that had never paused before, such as the %s of %s. "+
			"Coverage no longer waits for it.")
	a.addNodeOutageNote()
	a.addPendingSourceNotes()
	if slices.ContainsFunc(a.coverage, func(entry coverage.Coverage) bool { return entry.Status == coverage.StatusLost }) {
		a.omissions = append(a.omissions, "A restore, a quorum recovery or a lost copy can have lost acknowledged records of the window.")
	} else if slices.ContainsFunc(a.coverage, func(entry coverage.Coverage) bool { return entry.HasPossibleLoss }) {
		a.notes = append(a.notes, "A restore, a quorum recovery or a lost copy can have lost batches of another time. The window can "+
			"lack those of a backfill or of a wrong clock, and any that the lost nodes acknowledged if they kept running.")
	}
}

// addPendingSourceNotes names a late stream with watermarks that can carry any service next, and a silent one.
func (a *coverageStage) addPendingSourceNotes() {
	if index := slices.IndexFunc(a.coverage, func(entry coverage.Coverage) bool { return entry.LateSource != "" }); index >= 0 {
		entry := &a.coverage[index]
		a.notes = append(a.notes, fmt.Sprintf("The %s of %s, and perhaps of other hosts, have a late watermark of %s. "+
			"The records of instances that have started there since can be missing.",
			entry.Signal, entry.LateSource, time.Unix(0, entry.LateStream.Watermark).UTC().Format("15:04:05 UTC")))
	}
	if index := slices.IndexFunc(a.coverage, func(entry coverage.Coverage) bool { return entry.SilentSource != "" }); index >= 0 {
		a.notes = append(a.notes, fmt.Sprintf("Open streams with watermarks, such as the %s of %s, have delivered nothing for over %g minutes. "+
			"The records of instances that have started there can be missing.",
			a.coverage[index].Signal, a.coverage[index].SilentSource, coverage.LatenessBound.Minutes()))
	}
}

func (a *coverageStage) addNodeOutageNote() {
	if !slices.ContainsFunc(a.coverage, func(entry coverage.Coverage) bool { return entry.HasNodeOutage }) {
		return
	}
	startTime := a.snapshot.Epoch.GetStartTime(*a.snapshot.Epoch.NodeOutage)
	if a.windows.current.End > startTime-int64(coverage.LatenessBound) {
		a.notes = append(a.notes, fmt.Sprintf("A node of the cluster became unreachable at %s. The records of senders "+
			"without watermarks that still retry on that node are missing.", time.Unix(0, startTime).UTC().Format("15:04:05 UTC")))
	}
}

// isStillDue reports whether a wait can let entry cover the current window. It cannot for lost records or unaccounted instances,
// is unlikely to for a source that is far behind, and an open-ended window needs no records that are not yet due.
func (a *coverageStage) isStillDue(entry coverage.Coverage) bool {
	const maxAwaitedLagNanos = 15 * minute
	switch {
	case entry.Complete || entry.Status == coverage.StatusLost:
		return false
	case entry.Status == coverage.StatusLagging:
		return entry.DeliveredWithoutStops > a.windows.current.Start-maxAwaitedLagNanos || entry.TimelyCount == 0
	default:
		return !a.request.Current.IsZero() && !a.request.IsOpenEnded && entry.CoveredWithoutStops < a.windows.current.End
	}
}
