package investigate

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// changeStage reads the changes that can have triggered incidents.
type changeStage struct{ *screenStage }

// loadChanges sets the Changes of the scope, and the Contrast.Onset of the first few of incidents.
func (a *changeStage) loadChanges(ctx context.Context, incidents []*explain.Incident) error {
	const maxDatedCount = 8
	if !a.followUp.isStanding() {
		incidents = incidents[:min(len(incidents), maxDatedCount)]
	}
	onsets := make([]model.TimeRange, len(incidents))
	err := admission.CallAll(ctx, func(ctx context.Context) error { return a.collectChanges(ctx, incidents) },
		func(ctx context.Context) error {
			return admission.ForEach(ctx, len(incidents), readConcurrency, func(ctx context.Context, index int) (err error) {
				onsets[index], err = a.findExactOnset(ctx, incidents[index])
				return err
			})
		})
	for index := 0; index < len(incidents) && len(a.scope.Changes) > 0; index++ {
		incidents[index].Contrast.Onset = onsets[index]
	}
	return err
}

// collectChanges sets the Changes of the scope.
func (a *changeStage) collectChanges(ctx context.Context, incidents []*explain.Incident) error {
	lookups := a.planLookups(incidents)
	lists := make([]changeList, len(lookups))
	err := admission.ForEach(ctx, len(lookups), readConcurrency, func(ctx context.Context, index int) (err error) {
		lists[index], err = a.readChanges(ctx, lookups[index])
		return err
	})
	if err == nil && len(incidents) > 0 {
		err = a.addChangeNotes(ctx, lookups[0], lists[0])
	}
	for _, list := range lists {
		a.scope.Changes = changes.MergeLists(a.scope.Changes, list.Changes)
	}
	a.scope.Changes = changes.AddVersions(a.scope.Changes, a.listReleases(incidents))
	return err
}

// listReleases returns the rollouts of the services of incidents, and of their callers.
func (a *changeStage) listReleases(incidents []*explain.Incident) (releases []changes.Change) {
	var names []string
	for _, incident := range incidents {
		names = append(append(names, incident.Service), a.scope.Graph.ListCallers(incident.Service)...)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		for _, rollout := range cmp.Or(a.scope.Services[name], &detect.Findings{}).Rollouts {
			if times := rollout.Times; rollout.HasOnset {
				times.End = max(times.End, min(rollout.OthersEnd, times.Start+5*minute))
				releases = append(releases,
					changes.Change{Times: times, Kind: semconv.ChangeRelease, ID: rollout.Version, Services: []string{name}})
			}
		}
	}
	return releases
}

// addChangeNotes records why list, the result of lookup, can lack a trigger. The scope has its own coverage, but
// the scope of a projection can lack a tool that the fleet has.
func (a *changeStage) addChangeNotes(ctx context.Context, lookup changes.Lookup, list changeList) error {
	if list.IsTruncated {
		a.notes = append(a.notes, "Too many records before the onset can be changes, so only the likeliest were read.")
	}
	tools := slices.DeleteFunc(list.Tools, func(name string) bool { return a.scope.Services[name] != nil && !a.followUp.isStanding() })
	if len(tools) == 0 {
		return nil
	}
	times := model.TimeRange{Start: lookup.Times.Start, End: min(lookup.Times.End, a.windows.current.End)}
	entries, err := a.GetCoverage(ctx, a.snapshot, tools, times)
	for _, entry := range entries {
		if entry.Signal == model.Logs && report.IsLate(&entry, times.End) {
			note := report.DescribeLateTool(entry.Service, entry.DeliveredWithoutStops)
			if a.sharedNotes = append(a.sharedNotes, note); a.scope.Services[entry.Service] == nil {
				a.notes = append(a.notes, note)
			}
		}
	}
	return err
}

// planLookups returns a lookup for each of incidents, which depends only on that incident. Without a definite one, it
// returns a cheaper lookup of the current window, for the observations.
func (a *changeStage) planLookups(incidents []*explain.Incident) (lookups []changes.Lookup) {
	for _, incident := range incidents {
		if incident.IsProvisional() && len(incident.Contrast.Separators) == 0 &&
			incident.Contrast.GetEvidence() < changepoint.MinEvidence {
			continue
		}
		lookups = append(lookups, incident.PlanChangeLookup(a.scope))
	}
	if len(lookups) > 0 {
		return lookups
	}
	end := summary.AlignTimes(a.windows.current, summary.FiveMinuteNanos).End
	lookup := changes.Lookup{Times: model.TimeRange{Start: end - int64(explain.MaxTriggerDelay), End: end}}
	if !a.isSmallTenant() {
		lookup.Extent = changes.OnlyRecorded
	}
	return []changes.Lookup{lookup}
}

// findExactOnset dates incident from the times of its first bad records, or returns an empty range.
func (a *changeStage) findExactOnset(ctx context.Context, incident *explain.Incident) (model.TimeRange, error) {
	const maxRecordCount = 400
	symptom := incident.GetSymptom()
	request, service := query.Request{Signal: model.Traces, Fields: []string{"duration_ns"}}, symptom.Service
	switch {
	case !symptom.HasOnset && symptom.Onset.IsEmpty() || incident.IsProvisional():
		return model.TimeRange{}, nil
	case len(incident.CallPaths) > 0:
		request.Filter, service = report.FilterBadSpans(incident.CallPaths[0]), incident.CallPaths[0].Service
	case symptom.Kind == detect.ErrorLogs && symptom.Signal == model.Logs:
		request = query.Request{Signal: model.Logs, Fields: []string{"severity"},
			Filter: append(report.FilterRecords(symptom), report.FilterEqual("service", service))}
	}
	if request.Limit = maxRecordCount; request.Filter == nil {
		return model.TimeRange{}, nil
	}
	onset := a.scope.GetOnset(symptom)
	times := model.TimeRange{Start: onset.Start - 2*minute, End: min(onset.End+minute, a.windows.current.End)}
	step, err := rateStepRead.reduceOnOwner(ctx, a.reader, service, setTimes(request, times), request.Limit)
	if err != nil || step.End <= onset.Start-minute {
		return model.TimeRange{}, err
	}
	return step, nil
}

var rateStepRead = newQueryReduction("investigate.rate_step.1", findRateStep)

// findRateStep returns the time in which the rate of rows rises, or an empty range. They are the first limit in times.
func findRateStep(limit int, times model.TimeRange, rows []query.Row) model.TimeRange {
	if len(rows) == limit {
		times.End = int64(rows[limit-1].Time)
	}
	startTimes := make([]int64, len(rows))
	for index, row := range rows {
		var span struct {
			DurationNanos int64 `json:"duration_ns"`
		}
		if json.Unmarshal(row.JSON, &span) != nil {
			return model.TimeRange{} // A duration beyond 2^53 is a string, and dates nothing.
		}
		startTimes[index] = int64(row.Time) - span.DurationNanos
	}
	slices.Sort(startTimes)
	return attribution.FindRateStep(times, startTimes)
}
