package localize

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// SelectSymptoms applies detect.SelectSymptoms to the services of s.
func (s *Scope) SelectSymptoms() {
	services := make([]*detect.Findings, 0, len(s.Services))
	for _, name := range s.ListServices() {
		services = append(services, s.Services[name])
	}
	s.MinEvidence = detect.SelectSymptoms(services, len(services))
}

// IsClear reports whether symptom is beyond chance by itself.
func (s *Scope) IsClear(symptom *detect.Symptom) bool {
	return symptom.IsSelected || symptom.Evidence >= cmp.Or(s.MinEvidence, detect.ComputeMinEvidence(len(s.Services)))
}

// removeWeakLinks keeps chance shifts from describing a candidate that has clear symptoms. Weak failures that start
// with those are likely to be a part of them.
func (s *Scope) removeWeakLinks(candidate *Candidate) {
	worst := candidate.Links[0].Symptom
	isChance := func(symptom *detect.Symptom) bool {
		return symptom != worst && !symptom.IsSignificant() && s.IsClear(worst) &&
			(symptom.Kind != detect.Failures || IsLocal(worst) || !Coincide(symptom, worst) ||
				!s.HaveSameOnset(symptom, worst))
	}
	candidate.Links = slices.DeleteFunc(candidate.Links, func(link Link) bool { return isChance(link.Symptom) })
	candidate.CallPaths = slices.DeleteFunc(candidate.CallPaths, func(callPath *CallPath) bool { return isChance(callPath.Symptom) })
}
