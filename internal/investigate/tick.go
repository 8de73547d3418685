package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// GetTick returns the tick of an epoch that was sealed at sealedAt, and the seal time from which an epoch has the next.
func GetTick(sealedAt int64) (tickNanos, nextSealNanos int64) {
	tickNanos = getDefaultEnd(sealedAt)
	return tickNanos, tickNanos + summary.BucketNanos + exportDelayNanos
}

// AnalyzeFleet returns the content of the record of the tick of snapshot, which continues previous unless that is nil. It
// returns nil if the tenant has no records up to the tick.
func (e *Engine) AnalyzeFleet(ctx context.Context, snapshot catalog.Snapshot, previous *analysis.Record) (*analysis.Content, error) {
	found, err := reader{e, snapshot}.searchRequest(ctx, Request{}, true)
	if err != nil || found.stage == nil || found.stage.windows.current.End != getDefaultEnd(snapshot.Epoch.SealedAt) ||
		found.analysis.Expiry != "" {
		return nil, err
	}
	stage, outcome := found.stage, &found.analysis
	if err := stage.discoverConsumers(ctx); err != nil {
		return nil, err
	}
	content := &analysis.Content{
		Current: stage.windows.current, Signs: stage.signs, Unexplained: outcome.Unexplained, Ended: outcome.Ended,
		Notes: outcome.Notes, Omissions: outcome.Omissions, TriggerNotes: stage.triggerNotes, Coverage: outcome.Coverage,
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
	content.TrackEpisodes(previous, snapshot.RetainedFrom.GetLatest())
	return content, nil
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
	for _, symptom := range a.scope.ListSymptoms() {
		if isDefinite(symptom) && symptom.Evidence >= detect.ComputeMinEvidence(1) {
			a.signs[symptom.Service] = append(a.signs[symptom.Service], analysis.Sign{
				Times: a.scope.Timeline.GetTimes(symptom.Cells), Evidence: symptom.Evidence, IsOngoing: symptom.IsOngoing,
			})
		}
	}
}
