package localize

import (
	"iter"
	"maps"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// Most services of a fleet have only record counts, rates and peers. The others are notable: those
// with detect.Findings.HasScreeningSigns in SetFleet, and the results of EditFindings.

// EditFindings returns the findings of service, which must be in s. Symptoms and details can be added only through it.
// It is not safe for concurrent use.
func (s *Scope) EditFindings(service string) *detect.Findings {
	if s.notable != nil {
		s.notable[service] = s.Services[service]
	}
	return s.Services[service]
}

// AddSymptom appends symptom to the findings of its service, and returns the stored copy.
func (s *Scope) AddSymptom(symptom detect.Symptom) *detect.Symptom {
	findings := s.EditFindings(symptom.Service)
	findings.Symptoms = append(findings.Symptoms, symptom)
	return &findings.Symptoms[len(findings.Symptoms)-1]
}

// IterateNotable is IterateFindings, but can omit the services that are not notable.
func (s *Scope) IterateNotable() iter.Seq[*detect.Findings] {
	if s.notable != nil {
		return maps.Values(s.notable)
	}
	return maps.Values(s.Services)
}

// SelectNotable is SelectServices for an isSelected that accepts only notable services.
func (s *Scope) SelectNotable(isSelected func(*detect.Findings) bool) []string {
	return selectNames(s.IterateNotable(), isSelected)
}
