package investigate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/outage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// selectDetailedServices returns the services whose details are read on the finer timeline. In a small scope,
// those are all.
func (a *detectionStage) selectDetailedServices() []string {
	isRequested := func(name string) bool {
		return name == a.scope.Root || slices.Contains(a.namedServices, name) || a.followUp.changes[name] != nil
	}
	if len(a.scope.Services) <= smallScopeSize {
		return a.scope.ListServices()
	}
	getScore := func(name string) float64 {
		if isRequested(name) {
			return math.Inf(1)
		}
		return a.scope.Services[name].Score
	}
	segmentSuspects := a.selectSegmentSuspects()
	names := a.scope.SelectServices(func(service *detect.Findings) bool {
		isSuspect := (service.Score >= detect.MinSuspectScore || slices.Contains(segmentSuspects, service.Service)) &&
			!a.outage.IsRepresented(service.Service)
		return isSuspect || isRequested(service.Service)
	})
	slices.SortStableFunc(names, func(left, right string) int { return cmp.Compare(getScore(right), getScore(left)) })
	if len(names) > maxDetailedServices && getScore(names[maxDetailedServices]) >= 1 {
		a.omissions = append(a.omissions,
			fmt.Sprintf("The health of %d services has moved, and only the worst %d were examined.",
				len(names), maxDetailedServices))
	}
	return names[:min(len(names), maxDetailedServices)]
}

// examineScope replaces the symptoms of the screen with those of the details, on a finer timeline.
func (a *detectionStage) examineScope(ctx context.Context) error {
	if err := a.findTenantStart(ctx); err != nil {
		return err
	}
	a.historyStart = a.getExtent().Start
	baselineEnd, err := a.scoreServices(ctx)
	if err != nil {
		return err
	}
	if len(a.scope.Services) > smallScopeSize {
		a.outage = outage.Divide(a.scope)
	}
	task := a.planDetails(a.selectDetailedServices())
	for service := range a.scope.IterateNotable() {
		service.Symptoms = nil
	}
	lookbackNanos := 2 * (a.windows.current.End - baselineEnd)
	if a.followUp.readsHistory {
		lookbackNanos = max(lookbackNanos, day)
	}
	err = a.examineServices(ctx, task, detailPrecision.extendTo(lookbackNanos).layOutCells(a.windows))
	if err == nil && lookbackNanos <= recurrenceLookbackNanos && a.needsDailyHistory() {
		err = a.examineServices(ctx, task, detailPrecision.extendTo(day).layOutCells(a.windows))
	}
	if times := a.findDilutedStart(); err == nil && !times.IsEmpty() {
		return a.examineServices(ctx, task, a.layout.divideCells(times))
	}
	return err
}

// planDetails returns the task of the detailStep, without its Layout and Progress.
func (a *detectionStage) planDetails(services []string) servicesTask {
	task := servicesTask{
		Services: services, ObservedFromNanos: a.findObservedStart(), MinEvidence: detect.ComputeMinEvidence(len(a.scope.Services)),
	}
	if len(a.scope.Services) > maxDetailedServices {
		task.MinEvidence = detect.ClearEvidence // The symptoms are the same, and scopes of any size share them.
	}
	return task
}

// findDilutedStart returns the first cells of a service whose degradation has begun in them, or before. If they are long,
// they hide its healthy time and the version that has ended it. It returns an empty range if there is no such service.
func (a *detectionStage) findDilutedStart() model.TimeRange {
	timeline := a.scope.Timeline
	history := changepoint.Interval{End: timeline.CurrentStart}
	for _, symptom := range a.scope.ListSymptoms() {
		first := timeline.FindCell(history, a.scope.Services[symptom.Service].Extent.Start)
		cells := changepoint.Interval{First: first, End: first + 2}
		if timeline.IsOpen && first > 0 && cells.End <= history.End && timeline.GetSeconds(first) > 60 && symptom.IsOngoing &&
			(symptom.BaselineCells.IsEmpty() || !symptom.IsProvisional && symptom.Cells.First <= cells.End) {
			return timeline.GetTimes(cells)
		}
	}
	return model.TimeRange{}
}

// examineServices replaces the findings of the services of task, and the timeline, by those of layout.
func (a *detectionStage) examineServices(ctx context.Context, task servicesTask, layout cellLayout) error {
	a.layout = layout
	if task.Layout, a.scope.Timeline = a.layout, a.layout.buildTimeline(); len(task.Services) == 0 {
		return nil
	}
	services, err := a.readDetails(ctx, task)
	for _, service := range services {
		*a.scope.EditFindings(service.Service) = *service
	}
	return err
}

// needsDailyHistory reports whether a symptom is of a kind that follows schedules, and the timeline omits older records.
func (a *detectionStage) needsDailyHistory() bool {
	return a.layout.IsOpen && a.historyStart < a.scope.Timeline.Cells[0].Start &&
		slices.ContainsFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
			return symptom.IsOngoing && (symptom.Kind == detect.Lag && symptom.CanBeChronic ||
				symptom.Kind == detect.Throughput && !symptom.IsSilence() && a.scope.IsClear(symptom))
		})
}

// readDetails runs the detailStep with the request's metric and the progress of the services of task.
func (a *detectionStage) readDetails(ctx context.Context, task servicesTask) (_ []*detect.Findings, err error) {
	if task.Progress, err = a.loadProgress(ctx, task.Services); err != nil {
		return nil, err
	}
	return a.runDetailStep(ctx, task)
}

// findTenantStart sets a.tenantStart if the scope has only logs, which start inside the timeline. A service
// that logs only errors is silent while it is healthy, and only the records of others show that it was observed.
func (a *detectionStage) findTenantStart(ctx context.Context) (err error) {
	if a.scope.Root == "" {
		return nil
	}
	services := a.scope.ListServices()
	times := model.TimeRange{Start: a.scope.Timeline.Cells[0].Start, End: a.getExtent().Start}
	if !times.IsEmpty() && a.scope.SumRates(model.Traces, services...)+a.scope.SumRates(model.Metrics, services...) == 0 {
		a.tenantStart, err = a.findRecordTime(ctx, times, query.OrderAscending)
	}
	return err
}

// findObservedStart returns the time from which the tenant has records, to the precision of a long cell.
func (a *detectionStage) findObservedStart() int64 {
	start := cmp.Or(a.tenantStart, a.getExtent().Start)
	for _, times := range a.scope.Timeline.Cells {
		if times.Contains(start) {
			return times.End
		}
	}
	return 0
}
