package localize

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// FindDatingSymptom returns the one of symptoms, which have one cause, that has their median onset by clarity. That of a
// sparse series can be minutes early, and that of a queue minutes late. It returns nil for no symptoms.
func FindDatingSymptom(symptoms []*detect.Symptom) *detect.Symptom {
	const maxTrustedZ = 15
	getClarity := func(symptom *detect.Symptom) float64 {
		return float64(min(symptom.Z, maxTrustedZ) * min(symptom.Z, maxTrustedZ))
	}
	remaining := 0.0
	for _, symptom := range symptoms {
		remaining += getClarity(symptom) / 2
	}
	for _, symptom := range slices.SortedStableFunc(slices.Values(symptoms), func(left, right *detect.Symptom) int {
		return left.Cells.First - right.Cells.First
	}) {
		if remaining -= getClarity(symptom); remaining <= 0 {
			return symptom
		}
	}
	return nil
}

// FindDatingSymptom is the function of that name for the symptoms of the requests of c.
func (c *Candidate) FindDatingSymptom() *detect.Symptom {
	var symptoms []*detect.Symptom
	for _, link := range c.Links {
		if link.HasOnset && (link.Symptom == c.GetSymptom() || link.IsTraceable() && 2*link.Share >= 1) {
			symptoms = append(symptoms, link.Symptom)
		}
	}
	return cmp.Or(FindDatingSymptom(symptoms), c.GetSymptom())
}
