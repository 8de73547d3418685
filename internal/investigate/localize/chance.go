package localize

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// SelectSymptoms applies detect.SelectSymptoms to the services of s.
func (s *Scope) SelectSymptoms() {
	var services []*detect.Findings
	for _, name := range s.ListExamined() {
		services = append(services, s.Services[name])
	}
	s.MinEvidence = detect.SelectSymptoms(services, len(s.Services))
}

// IsClear reports whether symptom is beyond chance by itself.
func (s *Scope) IsClear(symptom *detect.Symptom) bool {
	return symptom.IsSelected || symptom.Evidence >= cmp.Or(s.MinEvidence, detect.ComputeMinEvidence(len(s.Services)))
}
