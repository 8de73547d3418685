package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/named"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
)

// linkNamedSymptom adds each change of the request's symptom to the episode that covers it, and ranks that first. Any
// other change needs a search: of a small scope as a whole, and in a large one of its service.
func (p *projection) linkNamedSymptom(ctx context.Context) (searchReason, error) {
	if p.request.Symptom.IsZero() {
		return "", nil
	}
	defer steptimer.EndStep(ctx, "named")
	changes, isDecided, err := p.findNamedChanges(ctx)
	if err != nil || !isDecided && !p.replacesSearch() {
		return reasonNamedSymptom, err
	}
	for _, change := range changes {
		if p.request.Current.IsZero() && !change.Symptom.IsOngoing {
			continue
		}
		rank := named.FindCoveringEpisode(p.record, p.episodes, p.scope, change, named.GuessKind(p.request.Symptom))
		switch {
		case rank >= 0:
			p.episodes[rank] = named.AddLink(p.episodes[rank], change)
		case !p.isLargeScope() || change.Service == p.scope.Root && !p.replacesSearch():
			return reasonNamedSymptom, nil
		case change.Symptom.Evidence >= detect.ComputeMinEvidence(len(p.scope.Services)):
			p.namedSuspects = append(p.namedSuspects, suspect{Service: change.Service, Evidence: change.Symptom.Evidence})
		}
	}
	getRank := func(episode *analysis.Restriction) int {
		if slices.ContainsFunc(episode.Diagnosis.Links, localize.Link.IsRequested) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(p.episodes, func(left, right *analysis.Restriction) int { return getRank(left) - getRank(right) })
	p.selectReportedWindows()
	return "", nil
}

// findNamedChanges returns a Suspect screen for each service in scope whose named symptom has changed. isDecided is
// false if only a search can tell.
func (p *projection) findNamedChanges(ctx context.Context) (changes []named.Screen, isDecided bool, _ error) {
	stage := &namedStage{scopeReader: new(*p.scopeReader), gaps: p.gaps}
	if err := stage.findNamedServices(ctx); err != nil {
		return nil, false, err
	}
	stage.layout, stage.namedServices = detailPrecision.layOutCells(p.windows), nil
	stage.scope = &localize.Scope{
		Timeline: stage.layout.buildTimeline(), Root: p.scope.Root, Services: map[string]*detect.Findings{},
	}
	for _, screen := range stage.screening.suspects {
		if screen.Outcome == named.Suspect {
			changes = append(changes, screen)
			continue
		}
		stage.namedServices = append(stage.namedServices, screen.Service)
		stage.scope.Services[screen.Service] = &detect.Findings{
			Service: screen.Service, Rates: p.scope.Services[screen.Service].Rates,
		}
	}
	var suspects []string
	if len(stage.namedServices) > 0 {
		var err error
		if suspects, err = stage.examineNamedFilter(ctx); err != nil {
			return nil, false, err
		}
	}
	for index, screen := range changes {
		if changes[index].Symptom = new(*screen.Symptom); p.request.Symptom.Metric == "" {
			stage.nameSymptom(changes[index].Symptom)
		}
	}
	for _, symptom := range stage.scope.ListSymptoms() {
		changes = append(changes, named.NewSuspect(stage.scope.Timeline, symptom))
	}
	if len(changes)+len(stage.namedServices)+len(stage.screening.absentServices) == 0 {
		stage.addUnmatchedOmission()
	}
	// Without a cause, a search also compares the suspects with their older rows.
	return changes, len(p.episodes) > 0 || len(suspects) == 0, nil
}

// hasUnconfirmedNamedSymptom reports whether the evidence of result lacks a change that only a proxy has shown.
func (p *projection) hasUnconfirmedNamedSymptom(result *report.Result) bool {
	return !p.request.Symptom.IsZero() && slices.ContainsFunc(result.Symptoms, func(symptom report.Symptom) bool {
		return symptom.Kind == string(detect.Named) && !named.IsChangeOf(p.request.Symptom, symptom.Figure)
	})
}
