package investigate

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const methodProjection = "projection"

// searchReason is why the record of a snapshot does not answer a request. The values are labels of a metric.
type searchReason string

// The reasons. The zero value means that the request is projected.
const (
	reasonNoRecord     searchReason = "no_record"
	reasonNamedSymptom searchReason = "named_symptom"
	reasonOtherTime    searchReason = "other_time"
	reasonNoBaseline   searchReason = "no_baseline"
	reasonUnknownScope searchReason = "unknown_scope"
	reasonNoEpisode    searchReason = "no_episode"
	reasonUnconfirmed  searchReason = "unconfirmed"
	reasonFurtherCause searchReason = "further_cause"
)

// projection answers a request from the record of its snapshot. It searches nothing but suspects, and measures each
// episode in the request's own windows.
type projection struct {
	*coverageStage
	record   *analysis.Record
	episodes []*analysis.Restriction
	// namedSuspects have a change of the request's symptom that no episode covers.
	namedSuspects []suspect
	// reportedWindows are those of the result.
	reportedWindows callgraph.Windows
	health          scopeHealth
}

// loadRecord returns nil if the snapshot has no usable record.
func (r reader) loadRecord(ctx context.Context) (*analysis.Record, error) {
	if r.LoadRecord == nil {
		return nil, nil
	}
	record, isUsable, err := r.LoadRecord(ctx, r.snapshot)
	if !isUsable || r.getRecordAge() > getMaxRecordAge(record) {
		return nil, err
	}
	return record, err
}

// projectRequest returns the result of a valid request, or the reason for which that needs a search.
func (r reader) projectRequest(ctx context.Context, request Request) (*report.Result, searchReason, error) {
	p, reason, err := r.planProjection(ctx, request)
	if p == nil {
		return nil, reason, err
	}
	if reason, err := p.linkNamedSymptom(ctx); reason != "" || err != nil {
		return nil, reason, err
	}
	defer steptimer.EndStep(ctx, "project")
	result, reason, err := p.measureEpisodes(ctx)
	if result != nil && p.hasUnconfirmedNamedSymptom(result) && !p.replacesSearch() {
		return nil, reasonNamedSymptom, nil
	}
	return result, reason, err
}

// planProjection returns the projection of request, or else the reason for which the snapshot has none.
func (r reader) planProjection(ctx context.Context, request Request) (*projection, searchReason, error) {
	record, err := r.loadRecord(ctx)
	if record == nil {
		return nil, reasonNoRecord, err
	}
	p, reason, err := r.newProjection(record, request)
	if p == nil || len(p.episodes) > 0 || !record.IsDelayed || p.replacesSearch() {
		return p, reason, err
	}
	// Once the senders have caught up, the record says little about the health of the fleet.
	tick := getDefaultEnd(r.snapshot.Epoch.SealedAt)
	if end, err := r.findDeliveredEnd(ctx, tick, record); end == tick || err != nil {
		return nil, reasonNoEpisode, err
	}
	return p, "", nil
}

// newProjection selects the windows, the scope and the episodes of request. It reads nothing.
func (r reader) newProjection(
	record *analysis.Record, request Request,
) (_ *projection, reason searchReason, err error) {
	p := &projection{coverageStage: &coverageStage{screenStage: newScreenStage(r, request)}, record: record}
	if p.windows, p.notes, err = resolveWindows(request, record.Current); err != nil {
		return nil, "", err
	} else if !p.hasRetainedWindows() {
		return nil, reasonOtherTime, nil
	}
	var isKnown bool
	if p.scope, isKnown = record.SelectScope(request.Service); !isKnown && !p.replacesSearch() {
		return nil, reasonUnknownScope, nil
	}
	p.isFleetWide, p.windows.retainedFrom = request.Service == "", r.snapshot.RetainedFrom.GetLatest()
	switch p.selectEpisodes(); {
	case p.replacesSearch(), p.isAfterStaleRecord() && len(p.episodes) > 0:
	case !p.hasObservedWindows() && !p.hasEarlierEpisode():
		return nil, reasonOtherTime, nil
	case len(p.episodes) == 0 && !p.canProjectHealth():
		return nil, reasonNoEpisode, nil
	}
	p.selectReportedWindows()
	return p, "", nil
}

// selectReportedWindows completes the windows of the request with those of the first episode.
func (p *projection) selectReportedWindows() {
	p.reportedWindows = p.getReportedWindows(nil, nil)
	if len(p.episodes) > 0 {
		first := p.episodes[0]
		p.reportedWindows = p.getReportedWindows(p.record.GetScope(first.Findings, p.request.Service), first.Diagnosis)
	}
}

// hasRetainedWindows reports whether the current window follows the baseline, and both are retained.
func (p *projection) hasRetainedWindows() bool {
	current, baseline := p.windows.current, p.windows.baseline
	return baseline.End <= current.Start && baseline.Union(current).Start >= p.snapshot.RetainedFrom.GetLatest()
}

// hasObservedWindows reports whether the ticks have searched most of the current window.
func (p *projection) hasObservedWindows() bool {
	current := p.windows.current
	observed := current.Intersect(model.TimeRange{Start: p.record.ObservedFromNanos, End: p.record.Current.End})
	return 2*(observed.End-observed.Start) >= current.End-current.Start
}

// hasEarlierEpisode reports whether a selected episode has ended before the time that the ticks have searched without a
// gap. findSuspects then examines the rest of the scope in the request's windows, which a large one needs a baseline for.
func (p *projection) hasEarlierEpisode() bool {
	return p.windows.current.End <= p.record.Current.End && (!p.isLargeScope() || !p.windows.baseline.IsEmpty()) &&
		slices.ContainsFunc(p.episodes, func(episode *analysis.Restriction) bool {
			return episode.HasEnded && episode.Times.Start < p.record.ObservedFromNanos
		})
}

// hasOwnWindows reports whether the request names a window, so that the figures of the record are not its own.
func (p *projection) hasOwnWindows() bool {
	return !p.request.Current.IsZero() || !p.windows.baseline.IsEmpty()
}

// selectEpisodes selects those with a member in scope that overlap the current window, or else are ongoing.
func (p *projection) selectEpisodes() {
	for _, episode := range p.record.Episodes {
		overlap := p.getAssumedTimes(episode).Intersect(p.windows.current)
		if p.request.Current.IsZero() && episode.HasEnded ||
			!p.request.Current.IsZero() && overlap.End-overlap.Start < summary.BucketNanos {
			continue
		}
		if restricted := episode.Restrict(p.scope); restricted != nil && len(p.episodes) < maxCauses {
			p.episodes = append(p.episodes, restricted)
		}
	}
}

// canProjectHealth reports whether the record can stand for a search that would find no cause. While history is being
// loaded, the record can lack whole services.
func (p *projection) canProjectHealth() bool {
	isHealthyFleet := p.isFleetWide && p.isLargeScope() && p.record.Bounds != nil
	return (isHealthyFleet || !p.isFleetWide && p.canProjectScopeHealth()) &&
		p.windows.current.Start >= p.record.Current.Start && // checkNewestCells examines the time after its end.
		!slices.ContainsFunc(p.record.Coverage, func(entry coverage.Coverage) bool { return entry.HasRecentRecording })
}

func (p *projection) isInRecordWindow() bool {
	return p.windows.current.Intersect(p.record.Current) == p.windows.current
}

func (p *projection) isLargeScope() bool { return len(p.scope.Services) > smallScopeSize }

// planEpisode returns the evidence queries of the episode at rank.
func (p *projection) planEpisode(rank int, readsWholeWindows bool) *report.CausePlan {
	episode, options := p.episodes[rank], p.getPlanOptions(p.reportedWindows)
	isLargeFleet := len(p.record.Fleet.Services) > smallScopeSize
	options.Projection = &report.Projection{
		Baseline: p.findHealthyBaseline(episode), TickNanos: p.record.Current.End,
		ReadsWholeWindows: readsWholeWindows,
		SettlesCounts:     isLargeFleet, SlicesCounts: isLargeFleet && !p.request.Current.IsZero(),
	}
	scope := p.record.GetScope(episode.Findings, p.request.Service)
	plan := report.PlanCause(scope, episode.Diagnosis, options, rank < detailedCauseCount)
	plan.EpisodeID = episode.ID
	return plan
}

func (p *projection) planEpisodes() []*report.CausePlan {
	plans := make([]*report.CausePlan, len(p.episodes))
	for rank := range plans {
		plans[rank] = p.planEpisode(rank, false)
	}
	return plans
}

// findHealthyBaseline returns the part of the request's baseline before episode. It is empty if that is too short.
func (p *projection) findHealthyBaseline(episode *analysis.Restriction) model.TimeRange {
	baseline := p.windows.baseline
	if !baseline.Overlaps(episode.Times) || !episode.Diagnosis.GetSymptom().HasOnset {
		return baseline
	}
	if baseline.End = episode.Times.Start; baseline.End-baseline.Start < report.MinSliceNanos {
		return model.TimeRange{}
	}
	return baseline
}

// measureEpisodes reads the evidence, the coverage and the suspects in one round trip, and builds the result.
func (p *projection) measureEpisodes(ctx context.Context) (*report.Result, searchReason, error) {
	plans := p.planEpisodes()
	var further furtherCauses
	var newest newestChange
	err := admission.CallAll(ctx, steptimer.TimeRead("project_coverage", p.projectCoverage),
		steptimer.TimeRead("project_newest", func(ctx context.Context) (err error) {
			newest, err = p.checkNewestCells(ctx)
			return err
		}),
		steptimer.TimeRead("project_evidence", func(ctx context.Context) error { return p.readConfirmedEvidence(ctx, plans) }),
		steptimer.TimeRead("project_health", p.measureScopeHealth),
		steptimer.TimeRead("project_suspects", func(ctx context.Context) (err error) {
			further, err = p.searchSuspects(ctx)
			return err
		}))
	if err != nil {
		return nil, "", err
	}
	if isHealthy, err := p.isScopeHealthy(ctx); !isHealthy && !p.replacesSearch() || err != nil {
		return nil, reasonNoEpisode, err
	} else if p.health.hasSymptom {
		p.omissions = append(p.omissions, p.scope.Root+" or one of its callees has degraded, and no cause was searched.")
	}
	plans, reason := p.selectConfirmedPlans(plans)
	switch {
	case reason != "":
		return nil, reason, nil
	case further.lacksBaseline && !p.replacesSearch():
		return nil, reasonNoBaseline, nil
	case len(further.plans)+len(newest.services) > 0 && !p.isLargeScope():
		return nil, reasonFurtherCause, nil // A search of the whole scope ranks the causes, and costs little more.
	}
	p.notes, p.omissions = append(p.notes, further.notes...), append(p.omissions, further.omissions...)
	projected := p.buildProjectedAnalysis(append(plans, further.plans...))
	projected.NewestChange = newest.describe()
	result, err := projected.BuildResult()
	if err == nil && len(result.Causes) == 0 && len(p.episodes) > 0 && !p.replacesSearch() {
		return nil, reasonUnconfirmed, nil
	}
	return result, "", err
}

// readConfirmedEvidence runs the queries of plans, and replaces each plan whose slices are too sparse to show its
// fault.
func (p *projection) readConfirmedEvidence(ctx context.Context, plans []*report.CausePlan) error {
	if err := p.runEvidence(ctx, plans); err != nil {
		return err
	}
	var repeatedPlans []*report.CausePlan
	for rank, plan := range plans {
		if !p.isConfirmed(p.episodes[rank], plan) {
			plans[rank] = p.planEpisode(rank, true)
			repeatedPlans = append(repeatedPlans, plans[rank])
		}
	}
	return p.runEvidence(ctx, repeatedPlans)
}

// isConfirmed reports whether the rows of plan show the fault of episode: the current level is worse than that of the
// request's baseline, which does not already have most of the change.
func (p *projection) isConfirmed(episode *analysis.Restriction, plan *report.CausePlan) bool {
	const minShare = 0.5
	figure, isKnown := plan.MeasureFault()
	switch levels := episode.Levels; {
	case !plan.IsCause():
		return false
	case !p.hasOwnWindows() && !episode.IsInferred:
		return true
	case !isKnown || levels == nil || plan.HasFixedWindows():
		return false
	default:
		change := levels.Current - levels.Baseline
		measuredShare := (figure.Current - figure.Baseline) / change
		remainingShare := (levels.Current - figure.Baseline) / change
		return measuredShare >= minShare || measuredShare > 0 && remainingShare >= minShare && !episode.IsInferred
	}
}

// selectConfirmedPlans returns the plans that are confirmed. An unconfirmed one needs a search of a small scope. In a
// large scope it is a note, because one episode must not make every request repeat the analysis.
func (p *projection) selectConfirmedPlans(plans []*report.CausePlan) (confirmed []*report.CausePlan, _ searchReason) {
	for rank, plan := range plans {
		episode := p.episodes[rank]
		_, isKnown := plan.MeasureFault()
		switch service := episode.Diagnosis.Service; {
		case p.isConfirmed(episode, plan):
		case !p.isLargeScope():
			return nil, reasonUnconfirmed
		case episode.IsInferred:
			continue
		case plan.IsCause() && (!isKnown || episode.Levels == nil || plan.HasFixedWindows()):
			p.notes = append(p.notes, "The fault of "+service+" could not be measured in both requested windows.")
		default:
			p.notes = append(p.notes, fmt.Sprintf("%[1]s has degraded at %[2]s, but the windows of the request "+
				"do not differ by that. A request about %[1]s would decide.",
				service, report.FormatClock(episode.Times.Start)))
			continue
		}
		if p.findHealthyBaseline(episode) != p.windows.baseline {
			p.notes = append(p.notes, describeFaultInBaseline(episode.Diagnosis.Service))
		}
		confirmed = append(confirmed, plan)
	}
	return confirmed, ""
}

// projectCoverage sets p.coverage. That of the fleet is the record's, if it has the window: other records were not
// searched.
func (p *projection) projectCoverage(ctx context.Context) error {
	if p.isFleetWide && p.isInRecordWindow() {
		p.coverage = p.record.ClipCoverage(p.windows.current)
		return nil
	} else if err := p.loadCoverage(ctx); err != nil {
		return err
	}
	return p.boundMissingTraffic(ctx)
}

func (p *projection) buildProjectedAnalysis(plans []*report.CausePlan) *report.Analysis {
	record := p.record
	p.addHeldEpochOmission()
	p.addRefusalNotes()
	if p.isFleetWide {
		p.notes, p.omissions = appendDistinct(p.notes, record.Notes), appendDistinct(p.omissions, record.Omissions)
	} else {
		p.notes = appendDistinct(p.notes, record.SharedNotes)
	}
	unsearched := "Faults that began after " + report.FormatClock(record.Current.End) + " were not searched."
	endsAfterRecord := p.windows.current.End > record.Current.End
	if p.isAfterStaleRecord() {
		p.omissions = append(p.omissions, "The standing analysis is delayed. "+unsearched)
	} else if endsAfterRecord && !p.request.Current.IsZero() {
		p.notes = append(p.notes, unsearched)
	}
	selectSymptoms := func(symptoms []*detect.Symptom) []*detect.Symptom {
		return slices.DeleteFunc(slices.Clone(symptoms), func(symptom *detect.Symptom) bool {
			return p.scope.Services[symptom.Service] == nil || !symptom.IsOngoing && p.isMember(symptom.Service) ||
				!p.request.Current.IsZero() && !p.scope.Timeline.GetTimes(symptom.Cells).Overlaps(p.windows.current)
		})
	}
	p.unexplained = selectSymptoms(record.Unexplained)
	projected := p.newAnalysis(p.reportedWindows, plans, selectSymptoms(record.Ended))
	projected.SearchedThroughNanos = record.Current.End
	if len(plans) == 0 && p.isFleetWide {
		projected.Bounds = record.Bounds
	} else if len(plans) == 0 {
		projected.Bounds = p.health.bounds
	}
	if p.hasOwnWindows() && !p.health.isMeasured {
		projected.BoundedTimes = record.Current
	}
	return &projected
}

// isMember reports whether a selected episode has a symptom of service.
func (p *projection) isMember(service string) bool {
	return slices.ContainsFunc(p.episodes, func(episode *analysis.Restriction) bool {
		return episode.HasMember(service)
	})
}

// appendDistinct appends those of added that texts lacks.
func appendDistinct(texts, added []string) []string {
	for _, text := range added {
		if !slices.Contains(texts, text) {
			texts = append(texts, text)
		}
	}
	return texts
}
