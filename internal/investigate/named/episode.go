package named

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// maxOnsetDistanceNanos allows for the time that a fault takes to reach a caller, and for the precision of both onsets.
const maxOnsetDistanceNanos = int64(time.Minute)

// GuessKind returns the kind of degradation that the filter of symptom selects, or "".
func GuessKind(symptom client.NamedSymptom) detect.Kind {
	for _, filter := range symptom.Filter {
		switch filter.Field {
		case block.ColumnDuration:
			return detect.Latency
		case block.ColumnStatus, "severity":
			return detect.Failures
		}
	}
	return ""
}

// FindCoveringEpisode returns the index of the only one of episodes that began with change, which is a Suspect, and has
// a member that its service is or calls. It prefers an episode of the service itself, and then one of kind. It returns
// -1 if there is none, or if only traces can tell between several.
func FindCoveringEpisode(
	record *analysis.Record, episodes []*analysis.Restriction, scope *localize.Scope, change Screen, kind detect.Kind,
) int {
	callees, bestIndex, bestRank := scope.Graph.ListDownstream(change.Service), -1, 0
	for index, episode := range episodes {
		findings, reference := record.GetScope(episode.Findings, scope.Root), selectReference(episode, change.Service)
		if episode.IsInferred || findings.Services[change.Service] == nil ||
			!slices.ContainsFunc(callees, episode.HasMember) || !startsWith(change, findings, reference) {
			continue
		}
		rank := 1
		if episode.HasMember(change.Service) {
			rank += 2
		}
		if reference.Kind == kind {
			rank++
		}
		if rank > bestRank {
			bestIndex, bestRank = index, rank
		} else if rank == bestRank {
			bestIndex = -1
		}
	}
	return bestIndex
}

// selectReference returns the strongest symptom of service in episode, or else that of its fault. It prefers one that
// traces lead from, because only their time links the others.
func selectReference(episode *analysis.Restriction, service string) *detect.Symptom {
	for _, needsTraces := range [...]bool{true, false} {
		for _, link := range episode.Diagnosis.Links {
			if link.Service == service && (link.IsTraceable() || !needsTraces) {
				return link.Symptom
			}
		}
	}
	return episode.Diagnosis.GetSymptom()
}

// startsWith reports whether change can have begun with reference, which is on the timeline of findings.
func startsWith(change Screen, findings *localize.Scope, reference *detect.Symptom) bool {
	marginNanos := maxOnsetDistanceNanos + 2*change.Symptom.IntervalNanos
	onset := model.TimeRange{Start: change.Onset.Start - marginNanos, End: change.Onset.End + marginNanos}
	if !change.Symptom.HasOnset {
		onset.Start = 0
	}
	return findings.Timeline.GetTimes(reference.Cells).Overlaps(change.Times) &&
		findings.Timeline.GetOnsetBounds(&reference.Shift).Overlaps(onset)
}

// AddLink returns a copy of episode that has the symptom of change, in the cells of the episode. It is the strongest
// link, as in a search, unless it would then replace the symptom of the fault.
func AddLink(episode *analysis.Restriction, change Screen) *analysis.Restriction {
	symptom, reference := *change.Symptom, selectReference(episode, change.Service)
	symptom.Shift, symptom.Onset = reference.Shift, reference.Onset
	symptom.OnsetBounds, symptom.BeforeOnset = reference.OnsetBounds, reference.BeforeOnset
	symptom.Baseline, symptom.Current = change.Symptom.Baseline, change.Symptom.Current
	linked, diagnosis, candidate := *episode.Episode, *episode.Diagnosis, *episode.Diagnosis.Candidate
	linked.Diagnosis, diagnosis.Candidate = &diagnosis, &candidate
	restriction, links := *episode, episode.Diagnosis.Links
	restriction.Episode = &linked
	for _, index := range [...]int{0, len(links)} {
		candidate.Links = slices.Insert(slices.Clone(links), index, localize.Link{Symptom: &symptom, Share: 1})
		if diagnosis.GetSymptom() == episode.Diagnosis.GetSymptom() {
			return &restriction
		}
	}
	return episode
}

// IsChangeOf reports whether figure has moved in a direction that symptom names.
func IsChangeOf(symptom client.NamedSymptom, figure client.Figure) bool {
	switch {
	case figure.IsBaselineUnknown:
		return figure.Current != 0
	case symptom.Metric == "" || symptom.Ratio > 1:
		return figure.Current > figure.Baseline
	case symptom.Ratio != 0:
		return figure.Current < figure.Baseline
	default:
		return figure.Current != figure.Baseline
	}
}
