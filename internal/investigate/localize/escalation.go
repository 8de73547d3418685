package localize

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// maxOnsetDifference is the time by which the onsets of one fault can differ between series.
const maxOnsetDifference = 90 * time.Second

// HaveSameOnset reports whether one fault can have started both first and second.
func (s *Scope) HaveSameOnset(first, second *detect.Symptom) bool {
	firstCell, secondCell := s.Timeline.Cells[first.Cells.First], s.Timeline.Cells[second.Cells.First]
	return time.Duration(max(firstCell.Start-secondCell.End, secondCell.Start-firstCell.End)) <= maxOnsetDifference
}

// HasOtherOnset reports whether symptom is dated well enough to tell that it has not started with other.
func (s *Scope) HasOtherOnset(symptom, other *detect.Symptom) bool {
	return symptom.Z >= minOnsetZ && !s.HaveSameOnset(symptom, other)
}

// CanStartAt is false if symptom is dated well enough to tell that no fault from onsetNanos on has started it.
func (s *Scope) CanStartAt(symptom *detect.Symptom, onsetNanos int64) bool {
	cell := s.Timeline.Cells[symptom.Cells.First]
	return symptom.Z < minOnsetZ || !symptom.HasOnset ||
		time.Duration(max(cell.Start-onsetNanos, onsetNanos-cell.End)) <= maxOnsetDifference
}

// GroupEscalations returns a group for each of the clearest escalations that no callee's degradation starts with.
func (s *Scope) GroupEscalations(maxSpanCount float64) (groups []Group) {
	const maxGroupCount = 8
	for _, name := range s.ListExamined() {
		for index := range s.Services[name].Escalations {
			escalation := &s.Services[name].Escalations[index]
			isInherited := slices.ContainsFunc(s.Graph.ListCallees(name), func(callee string) bool {
				findings := cmp.Or(s.Services[callee], &detect.Findings{})
				return slices.ContainsFunc(slices.Concat(findings.Symptoms, findings.Escalations),
					func(other detect.Symptom) bool {
						return other.Kind == escalation.Kind && other.IsTraceable() && !other.IsProvisional &&
							s.HaveSameOnset(&other, escalation)
					})
			})
			if !isInherited && escalation.Evidence >= detect.ComputeMinEvidence(1) {
				groups = append(groups, Group{Symptoms: []*detect.Symptom{escalation}})
			}
		}
	}
	slices.SortStableFunc(groups, func(left, right Group) int {
		return cmp.Compare(right.Symptoms[0].Z, left.Symptoms[0].Z)
	})
	groups = groups[:min(len(groups), maxGroupCount)]
	for index := range groups {
		groups[index].Services = s.listSampledServices([]string{groups[index].Symptoms[0].Service})
		s.sizeSample(&groups[index], maxSpanCount)
	}
	return groups
}
