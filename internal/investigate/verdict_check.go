package investigate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

var boundsStep = remoteStep[[]byte]{"investigate.bounds.1", examination{"bounds", reader.examineBounds}.loadFindings}

// boundsPrecision has cells of 10 s in a default window, which show whether a change has ended.
var boundsPrecision = precision{36, []resolution{
	{10 * second, 0}, {minute, 25 * minute}, {5 * minute, recurrenceLookbackNanos},
}, false}

// examineBounds returns entries whose findings are an encoded bounds.Result.
func (r reader) examineBounds(ctx context.Context, task servicesTask) ([]findingsEntry, error) {
	timeline := task.Layout.buildTimeline()
	return mapRollups(ctx, r, task, bounds.Tables, func(rollups *summary.Summary) findingsEntry {
		options, progress := bounds.Options{Timeline: timeline, IsOngoing: task.IsOngoing},
			task.Progress[rollups.Service]
		for signal, isIncomplete := range progress.IsIncomplete {
			if options.DeliveredThrough[signal] = r.snapshot.Epoch.SealedAt; isIncomplete {
				options.DeliveredThrough[signal] = min(progress.DeliveredThrough[signal], r.snapshot.Epoch.SealedAt)
			}
		}
		series := append(bounds.ListSpanSeries(options, rollups),
			metrics.ListBoundedSeries(timeline, rollups)...)
		result := bounds.Measure(options, append(series, bounds.ListLogSeries(rollups, series)...))
		var current summary.ActivityCell
		for cell := timeline.CurrentStart; cell < len(timeline.Cells); cell++ {
			current.Add(&rollups.Activity[cell])
		}
		result.Service = rollups.Service
		result.IsUntested = current.PointCount > 0 && current.SpanCount+current.LogCount == 0 &&
			len(rollups.HealthMetrics) == 0
		return findingsEntry{service: rollups.Service, findings: wire.Marshal(&result)}
	})
}

// checkVerdict returns the result of measureBounds and, if the cells after a default window have a young symptom, the
// end of a window that includes them.
func (a *coverageStage) checkVerdict(ctx context.Context) (results []*bounds.Result, newestEndNanos int64, err error) {
	var change newestChange
	err = admission.CallAll(ctx, func(ctx context.Context) (err error) {
		results, err = a.measureBounds(ctx)
		return err
	}, func(ctx context.Context) (err error) {
		if a.request.Current.IsZero() && a.followUp.endNanos == 0 && !a.followUp.isStanding() {
			change, err = a.findNewestChangeOfScope(ctx, a.windows.current.End)
		}
		return err
	})
	if change.times.End > getDefaultEnd(a.snapshot.Epoch.SealedAt) {
		newestEndNanos = change.times.End
	}
	return results, newestEndNanos, err
}

// measureBounds returns the bounds.Result of each service in scope that has records, sorted by service. It reads the
// request's own windows, whatever the screen and the index have decided.
func (a *coverageStage) measureBounds(ctx context.Context) ([]*bounds.Result, error) {
	if len(a.scope.Services) == 0 {
		return nil, nil
	}
	task := a.planBounds()
	results := map[string]*bounds.Result{}
	if err := a.readBounds(ctx, task, results); err != nil {
		return nil, err
	}
	// Few services have a change, and only those need their coverage: late records look like lost ones.
	var changed []string
	for _, name := range slices.Sorted(maps.Keys(results)) {
		if len(results[name].Changes)+len(results[name].Pauses) > 0 {
			changed = append(changed, name)
		}
	}
	progress, err := a.loadProgress(ctx, changed)
	if err == nil && len(progress) > 0 {
		task.Services, task.Progress = slices.Sorted(maps.Keys(progress)), progress
		err = a.readBounds(ctx, task, results)
	}
	if err != nil {
		return nil, err
	}
	sortedResults := slices.SortedFunc(maps.Values(results), func(left, right *bounds.Result) int {
		return cmp.Compare(left.Service, right.Service)
	})
	return sortedResults, a.removeRouteMixes(ctx, task.Layout, sortedResults)
}

func (a *coverageStage) planBounds() servicesTask {
	task := servicesTask{Layout: boundsPrecision.layOutCells(a.windows), IsOngoing: a.request.Current.IsZero()}
	if a.scope.Root != "" {
		task.Services = a.scope.ListServices()
	}
	return task
}

// removeRouteMixes removes the changes of a mean or a rate in a metric, on the cells of layout, that the shares of its routes
// mostly account for. It reads the points of at most maxCandidates changes.
func (a *coverageStage) removeRouteMixes(ctx context.Context, layout cellLayout, results []*bounds.Result) error {
	var symptoms []*detect.Symptom
	for _, result := range results {
		for _, change := range slices.Concat(result.Changes, result.Pauses) {
			if change.Routes != nil && len(symptoms) < maxCandidates {
				change.Routes.Service, symptoms = result.Service, append(symptoms, change.Routes)
			}
		}
	}
	stage := verificationStage{new(*a.scopeReader), a.gaps}
	stage.scope = &localize.Scope{Timeline: layout.buildTimeline(), Services: a.scope.Services}
	err := admission.ForEach(ctx, len(symptoms), readConcurrency, func(ctx context.Context, index int) error {
		return stage.weighRouteMix(ctx, symptoms[index])
	})
	isMix := func(change bounds.Change) bool { return change.Routes != nil && change.Routes.Effect < 0.5 }
	for _, result := range results {
		result.Changes, result.Pauses = slices.DeleteFunc(result.Changes, isMix), slices.DeleteFunc(result.Pauses, isMix)
	}
	return err
}

func (a *coverageStage) readBounds(ctx context.Context, task servicesTask, results map[string]*bounds.Result) error {
	encodedResults, err := boundsStep.runOnOwners(ctx, a.reader, task)
	for index := 0; index < len(encodedResults) && err == nil; index++ {
		result := &bounds.Result{}
		if err = wire.Unmarshal(encodedResults[index], result); a.scope.Services[result.Service] != nil {
			results[result.Service] = result
		}
	}
	return err
}

// followUp is what a second detection does differently, after the first has found no cause.
type followUp struct {
	// changes has the gross changes of each service. Its details are read, whatever its screen shows.
	changes map[string][]bounds.Change
	// readsHistory extends the reads of raw records to older times.
	readsHistory bool
	// hiddenSignals is expiry.baselineSignals, and firstScope the scope that all signals have given.
	hiddenSignals signalSet
	firstScope    *localize.Scope
	// tickNanos is the end of the window of a standing analysis, or 0 for the search of a request.
	tickNanos int64
	// endNanos, if not 0, is the end of the default window of a request whose newest cells have a young symptom.
	endNanos int64
	// previous is the record before that of a standing analysis, or nil. With canContinue, it can replace the search.
	previous    *analysis.Record
	canContinue bool
}

// isStanding reports whether the search is that of a tick, so that any of its causes can be the first of a projection.
func (f *followUp) isStanding() bool { return f.tickNanos != 0 }

// planFollowUp returns a followUp, and whether it can find a cause that the detection of a has not.
func (a *coverageStage) planFollowUp(results []*bounds.Result) (_ followUp, isUseful bool) {
	next := followUp{
		changes: map[string][]bounds.Change{}, readsHistory: a.hasUnreadHistory, tickNanos: a.followUp.tickNanos,
		endNanos: a.followUp.endNanos, previous: a.followUp.previous,
	}
	for _, result := range results {
		for _, change := range result.Changes {
			next.changes[result.Service] = result.Changes
			service := a.scope.Services[result.Service]
			isUseful = isUseful || change.Kind == detect.Failures || !service.HasDetails
		}
	}
	return next, isUseful || next.readsHistory
}

// confirmGrossFailures restores the evidence of the failures that are a gross change, which the scan can have taken for
// a recurrence or for noise. No harmless hypothesis explains those.
func (a *detectionStage) confirmGrossFailures() {
	for _, symptom := range a.scope.ListSymptoms() {
		if symptom.Kind != detect.Failures || symptom.Effect < 1 || symptom.HasSamplingChange ||
			a.scope.IsClear(symptom) ||
			a.scope.Timeline.GetDuration(symptom.Cells) < time.Minute {
			continue
		}
		if slices.ContainsFunc(a.followUp.changes[symptom.Service], func(change bounds.Change) bool {
			return symptom.Host == change.Host && a.isSameChange(symptom, &change)
		}) {
			symptom.SetEvidence(max(detect.ClearEvidence, detect.ComputeMinEvidence(len(a.scope.Services))))
			symptom.IsProvisional = false
		}
	}
}

// removeRefutedChanges removes the changes that the sums of rollups show, but finer or further records do not: the
// routes of a metric, the sampling weights of spans, the namespace that the root calls, or the same time of earlier
// days. Their limits remain.
func (a *coverageStage) removeRefutedChanges(results []*bounds.Result) {
	for _, result := range results {
		isRefuted := func(change bounds.Change) bool {
			return slices.ContainsFunc(a.refuted, func(symptom detect.Symptom) bool {
				return symptom.Service == result.Service && a.isSameChange(&symptom, &change)
			})
		}
		result.Changes = slices.DeleteFunc(result.Changes, isRefuted)
		result.Pauses = slices.DeleteFunc(result.Pauses, isRefuted)
	}
}

// isSameChange reports whether symptom, which is of the service of change, has its records or a part of them at that
// time.
func (a *coverageStage) isSameChange(symptom *detect.Symptom, change *bounds.Change) bool {
	return symptom.Kind == change.Kind && symptom.Signal == change.Signal && !symptom.IsOutbound &&
		(symptom.Name == change.Name || change.Signal == model.Traces) &&
		(symptom.Host == "" || symptom.Host == change.Host) &&
		a.scope.Timeline.GetTimes(symptom.Cells).Overlaps(change.Times)
}
