package investigate

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// A weak symptom is one that chance explains, unless the attributes of its spans confine it to a small group. About
// one healthy scope in seven has one, and each sample of recent spans reads every node.

// isWeak reports whether only a sample of spans can tell symptom from chance.
func isWeak(symptom *detect.Symptom) bool {
	return symptom.IsTraceable() && symptom.IsProvisional && !symptom.IsSelected && !symptom.IsTooRecent
}

// isFaint reports whether symptom is weak, small against the noise, and no longer than a usual burst. A sample hardly
// ever confirms those. journal/one-round-trip.md has the distributions.
func isFaint(symptom *detect.Symptom) bool {
	const minZ, minMaxEvidence = 2.8, 10
	return isWeak(symptom) && symptom.Z < minZ && symptom.MaxEvidence < minMaxEvidence
}

// hasOnlyWeakSymptoms reports whether the search is of a plain request in a large tenant, and has no other degradation.
func (a *scopeReader) hasOnlyWeakSymptoms() bool {
	return !a.followUp.isStanding() && isLargeTenant(a.tenantSize) && len(a.request.Alerts) == 0 &&
		a.request.Symptom.IsZero() && !slices.ContainsFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return !isWeak(symptom) && !symptom.IsWarning
	})
}

// dismissFaintSymptoms removes the symptoms of each service that has only faint ones, if hasOnlyWeakSymptoms.
func (a *scopeReader) dismissFaintSymptoms() {
	if !a.hasOnlyWeakSymptoms() {
		return
	}
	for service := range a.scope.IterateNotable() {
		if !slices.ContainsFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return isWeak(&symptom) && !isFaint(&symptom)
		}) {
			service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
				return isFaint(&symptom)
			})
		}
	}
}
