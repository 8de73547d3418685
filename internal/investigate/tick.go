package investigate

import (
	"context"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// tickIntervalNanos gives each default window two ticks. The second only checks the newest cells, unless those have a
// young symptom.
const tickIntervalNanos = summary.BucketNanos / 2

// GetTick returns the tick of an epoch that was sealed at sealedAt, and the seal time from which an epoch has the next.
func GetTick(sealedAt int64) (tickNanos, nextSealNanos int64) {
	tickNanos = model.FloorTime(sealedAt-exportDelayNanos, tickIntervalNanos)
	return tickNanos, tickNanos + tickIntervalNanos + exportDelayNanos
}

// AnalyzeFleet returns the content of the record of the tick of snapshot, which follows previous unless that is nil. In
// a large fleet, that is a continuation of previous while its faults go on and no other begins. It returns nil if the
// tenant has stopped sending, or if the tick has nothing to add to previous.
func (e *Engine) AnalyzeFleet(
	ctx context.Context, snapshot catalog.Snapshot, previous *analysis.Record,
) (*analysis.Content, error) {
	return reader{e, snapshot}.analyzeFleet(ctx, previous, true)
}

// SearchFleet is AnalyzeFleet without continuations.
func (e *Engine) SearchFleet(
	ctx context.Context, snapshot catalog.Snapshot, previous *analysis.Record,
) (*analysis.Content, error) {
	return reader{e, snapshot}.analyzeFleet(ctx, previous, false)
}

func (r reader) analyzeFleet(ctx context.Context, previous *analysis.Record, mayContinue bool) (*analysis.Content, error) {
	defaultEnd := getDefaultEnd(r.snapshot.Epoch.SealedAt)
	tick, _ := GetTick(r.snapshot.Epoch.SealedAt)
	isRepeated := mayContinue && tick > defaultEnd && previous != nil && previous.TickNanos == defaultEnd
	end, err := r.findDeliveredEnd(ctx, defaultEnd, previous)
	if err != nil {
		return nil, err
	}
	steptimer.EndStep(ctx, "coverage")
	analyzeThrough := func(ctx context.Context, endNanos int64) (*analysis.Content, error) {
		return r.analyzeWindow(ctx, previous, endNanos, mayContinue)
	}
	// Beside a wide fault, the check of the newest cells would examine each of its victims again. Before a slow search, it
	// would cost more time than the open cell gains.
	if end < defaultEnd || previous != nil && (previous.IsSearchSlow || previous.CountEstablishedVictims() > smallScopeSize) {
		if isRepeated {
			return nil, nil
		}
		return analyzeThrough(ctx, end)
	}
	// The newest cells rarely extend the window, so the usual one is analyzed while they are checked.
	var content *analysis.Content
	var change newestChange
	isSpeculative := !isRepeated && (previous == nil || previous.Current.End < defaultEnd)
	err = admission.CallAll(ctx, func(ctx context.Context) (err error) {
		change, err = r.findNewestChangeOfFleet(ctx, previous)
		isNew := func(service string) bool { return previous == nil || !previous.HasEstablishedFault(service) }
		if !slices.ContainsFunc(change.services, isNew) { // Further series of a known fault keep crossing the threshold.
			change = newestChange{}
		} else if err == nil && change.times.End > end {
			return errLaterEnd
		}
		return err
	}, func(ctx context.Context) (err error) {
		if isSpeculative {
			content, err = analyzeThrough(ctx, end)
		}
		return err
	})
	if errors.Is(err, errLaterEnd) || err == nil && !isSpeculative && !isRepeated {
		steptimer.EndStep(ctx, "newest")
		return analyzeThrough(ctx, max(end, change.times.End))
	}
	return content, err
}

// errLaterEnd cancels the analysis of a window that ends before a young symptom.
var errLaterEnd = errors.New("the newest cells have a young symptom")

// analyzeWindow is analyzeFleet for the default window that ends at end.
func (r reader) analyzeWindow(
	ctx context.Context, previous *analysis.Record, end int64, mayContinue bool,
) (*analysis.Content, error) {
	plan := followUp{tickNanos: end, previous: previous}
	plan.canContinue = mayContinue && previous != nil && len(previous.Fleet.Services) > smallScopeSize &&
		previous.CanContinue(end)
	found, err := r.searchRequest(ctx, Request{}, plan)
	if err != nil || found.stage == nil || found.stage.windows.current.End != end || found.analysis.Expiry != "" {
		return nil, err
	}
	content := found.continuation
	if content == nil {
		if recovered := previous.EndRecoveredEpisodes(found.stage.scope, found.analysis.Ended); recovered != nil {
			return r.analyzeWindow(ctx, recovered, end, false)
		} else if content, err = r.trackEpisodes(ctx, &found, previous); err != nil {
			return nil, err
		}
	}
	content.TickNanos, _ = GetTick(r.snapshot.Epoch.SealedAt)
	content.IsDelayed = end < getDefaultEnd(r.snapshot.Epoch.SealedAt)
	found.stage.setDeliveryGaps(content)
	return content, nil
}

// trackEpisodes returns the outcome of found, the search of a tick, with the episodes of previous or nil.
func (r reader) trackEpisodes(ctx context.Context, found *search, previous *analysis.Record) (*analysis.Content, error) {
	if err := found.stage.discoverConsumers(ctx); err != nil {
		return nil, err
	}
	content := found.buildContent()
	// A lower threshold would prolong each burst.
	missing := slices.DeleteFunc(content.ListMissingEpisodes(previous), (*analysis.Episode).CanBeBurst)
	retests, err := r.retestEpisodes(ctx, previous, missing, content.Current.End)
	if err != nil {
		return nil, err
	}
	content.AdoptCauses(retests)
	content.TrackEpisodes(previous, retests, r.snapshot.RetainedFrom.GetLatest())
	content.TrackBursts(previous)
	content.ExcludeUntrackedFaults(previous)
	content.DateSearch(previous)
	return content, nil
}

// setDeliveryGaps gives content the gaps that follow from the snapshot and the coverage of a.
func (a *coverageStage) setDeliveryGaps(content *analysis.Content) {
	delivery := coverageStage{screenStage: &screenStage{scopeReader: a.scopeReader, gaps: &gaps{}}, coverage: a.coverage}
	delivery.addAssumptionNotes()
	delivery.addHeldEpochOmission()
	delivery.addRefusalNotes()
	var delays []string
	if content.IsDelayed {
		delays = []string{
			"Most senders are late, so only the records before " + report.FormatClock(content.Current.End) + " were searched.",
		}
	}
	content.SetDeliveryGaps(delivery.notes, delivery.omissions, delays)
}

// buildContent returns the outcome of s, whose episodes have no IDs yet.
func (s *search) buildContent() *analysis.Content {
	stage, outcome := s.stage, &s.analysis
	content := &analysis.Content{
		Current: stage.windows.current, Signs: stage.signs, Unexplained: outcome.Unexplained, Ended: outcome.Ended,
		Notes: outcome.Notes, Omissions: outcome.Omissions, SharedNotes: stage.sharedNotes, Coverage: outcome.Coverage,
		Bounds: outcome.Bounds,
	}
	content.SetScope(stage.scope)
	for _, plan := range outcome.Plans {
		if plan.IsCause() {
			content.Episodes = append(content.Episodes, newEpisode(content, plan))
		} else if symptom := plan.GetUnexplainedSymptom(); symptom != nil {
			content.Unexplained = append(content.Unexplained, symptom)
		}
	}
	return content
}

// retestEpisodes searches the service that shows each of the first few of missing, and those of some hints. The evidence
// of a small fault varies around the threshold of the fleet, which pays for a search of all services and so does not
// apply to a known one.
func (r reader) retestEpisodes(
	ctx context.Context, previous *analysis.Record, missing []*analysis.Episode, endNanos int64,
) ([]*analysis.Content, error) {
	const maxRetestCount = 8
	defer steptimer.EndStep(ctx, "retest")
	services := r.takeHints()
	for _, episode := range missing[:min(len(missing), maxRetestCount)] {
		services = append(services, episode.Diagnosis.GetSymptom().Service)
	}
	services = slices.Compact(slices.Sorted(slices.Values(services)))
	retests := make([]*analysis.Content, len(services))
	err := admission.ForEach(ctx, len(retests), len(retests), func(ctx context.Context, index int) error {
		ctx, _ = steptimer.Start(ctx) // The retests are concurrent.
		request := Request{Service: services[index]}
		found, err := r.searchCauses(ctx, request, followUp{tickNanos: endNanos, previous: previous})
		if err == nil && found.stage != nil {
			retests[index] = found.buildContent()
		}
		return err
	})
	return slices.DeleteFunc(retests, func(retest *analysis.Content) bool { return retest == nil }), err
}

// findDeliveredEnd returns tick or, while most senders of every signal of nearly all services of a large fleet are
// late, the time through which the median service has delivered its promptest signal. Every series would otherwise end
// in a loss, which takes many times as long to examine. previous can be nil.
func (r reader) findDeliveredEnd(ctx context.Context, tick int64, previous *analysis.Record) (int64, error) {
	const minLateShare = 0.75
	isLate := func(entry coverage.Coverage) bool {
		return entry.LaggingCount > entry.TimelyCount && entry.DeliveredWithoutStops > 0
	}
	if previous != nil && !previous.IsDelayed && !slices.ContainsFunc(previous.Coverage, isLate) {
		return tick, nil // A delay that has begun since is still too short to matter.
	}
	entries, err := r.GetCoverage(ctx, r.snapshot, nil, model.TimeRange{Start: tick - defaultCurrentNanos, End: tick})
	var lateEnds [model.SignalCount][]int64
	var listedCounts [model.SignalCount]int
	for index := range entries {
		entry := &entries[index]
		if listedCounts[entry.Signal]++; isLate(*entry) {
			lateEnds[entry.Signal] = append(lateEnds[entry.Signal], entry.DeliveredWithoutStops)
		}
	}
	var end int64
	lateCount, serviceCount := 0, 2*smallScopeSize
	if previous != nil { // The entries omit most timely services.
		serviceCount = max(serviceCount, len(previous.Fleet.Services))
	}
	for signal, ends := range lateEnds {
		if float64(len(ends)) < minLateShare*float64(listedCounts[signal]) {
			return tick, err
		} else if slices.Sort(ends); len(ends) > 0 {
			end, lateCount = max(end, ends[len(ends)/2]), max(lateCount, len(ends))
		}
	}
	if float64(lateCount) < minLateShare*float64(serviceCount) {
		return tick, err
	}
	return min(model.FloorTime(end, summary.BucketNanos), tick), err
}

func newEpisode(content *analysis.Content, plan *report.CausePlan) *analysis.Episode {
	episode := &analysis.Episode{Times: plan.GetTimes(), Diagnosis: plan.GetDiagnosis(), Findings: content.Fleet}
	episode.Times.End = content.Current.End
	if figure, isKnown := plan.MeasureFault(); isKnown {
		episode.Levels = &analysis.Levels{Baseline: figure.Baseline, Current: figure.Current}
	}
	return episode
}

// discoverConsumers adds the calls through brokers in a small tenant, where the scope of a producer has its consumers.
func (a *screenStage) discoverConsumers(ctx context.Context) error {
	producers := a.scope.SelectServices(func(service *detect.Findings) bool {
		return slices.ContainsFunc(service.Peers, isBroker)
	})
	if len(producers) == 0 || len(a.scope.Services) > 2*smallScopeSize {
		return nil
	}
	return a.joinTraces(ctx, producers, true)
}

// recordSigns keeps the evidence of the symptoms, before the threshold of the scope removes any.
func (a *detectionStage) recordSigns() {
	a.signs = map[string][]analysis.Sign{}
	for service := range a.scope.IterateNotable() {
		if signs := listSigns(a.scope.Timeline, service); len(signs) > 0 {
			a.signs[service.Service] = signs
		}
	}
}

func listSigns(timeline *changepoint.Timeline, service *detect.Findings) (signs []analysis.Sign) {
	for index := range service.Symptoms {
		if symptom := &service.Symptoms[index]; isDefinite(symptom) && symptom.Evidence >= detect.ComputeMinEvidence(1) {
			signs = append(signs, analysis.Sign{
				Times: timeline.GetTimes(symptom.Cells), Evidence: symptom.Evidence, IsOngoing: symptom.IsOngoing,
			})
		}
	}
	return signs
}
