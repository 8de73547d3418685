package analysis

import (
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

func TestAWeakCauseIsAdoptedOnlyWithAReleaseOrAClearSeparator(t *testing.T) {
	release := &detect.Rollout{HasOnset: true}
	for name, c := range map[string]struct {
		attribution.Diagnosis
		expected bool
	}{
		"whole service":      {attribution.Diagnosis{}, false},
		"weak separator":     {attribution.Diagnosis{Separator: &attribution.Separator{Deviance: 12}}, false},
		"clear separator":    {attribution.Diagnosis{Separator: &attribution.Separator{Deviance: 60}}, true},
		"release":            {attribution.Diagnosis{Rollout: release}, true},
		"coincident release": {attribution.Diagnosis{Rollout: release, IsOnlyCoincident: true}, false},
	} {
		symptom := &detect.Symptom{Shift: changepoint.Shift{IsOngoing: true, HasOnset: true, Evidence: 6}}
		c.Candidate = &localize.Candidate{Links: []localize.Link{{Symptom: symptom}}}
		if actual := CanAdopt(&c.Diagnosis, 4000); actual != c.expected {
			t.Errorf("%s: CanAdopt() = %t, expected %t", name, actual, c.expected)
		}
	}
}
